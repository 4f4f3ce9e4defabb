# `Etc/GMT+2` and `UTC2` were taken, and mean two hours behind

**Found by** reading (X12), and shown by outside testing (stress 6).

**Cause.** Only a sign after a leading UTC or GMT was refused. POSIX rules and the `Etc/` names all count hours westwards, so `CET+1` and `MSK+3` were taken too.

**Fix.** No `Etc/` name with an offset is taken. A rule is taken only if some place in the database has each of its offsets under the same abbreviation, or the offset is zero. So `JST-9` and a rule with new dates still pass.

**Test.** `no_zone_is_taken_whose_sign_people_read_the_other_way`.

**Cost.** A place that changes its offset needs a numeric rule such as `<+05>-5` until the database has it.
