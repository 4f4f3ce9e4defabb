# Q4: an archive that started with its clock over a week fast dropped proofs for good

**How it showed.** Outside testing of the operator's tools restarted an archive with its clock eight days fast, and put that right after 15 seconds. Every gauge was then well, but its audit failed for missing proofs that the nodes still had. No restart fetched them.

**Cause.** The archive judged by its own clock which proofs were too old to fetch, both as it copied blocks and as it read its stored lists. [V7](V7-a-clock-that-was-ahead.md) allowed for a step while it ran, and not for a clock that was wrong from the start.

**Fix.** Age is counted in the ledger's seals, as expiry counts it. A list of wanted proofs holds its number of seals, and a filler goes by the record's last block. The allowance for steps is gone.

**Tests.** `an_archive_that_starts_with_its_clock_a_year_fast_drops_no_proof`, and `proofs_that_have_expired_by_the_ledger_are_not_wanted_for_a_hole` for what must not change.

**A false alarm that the fix caused.** Outside testing of the operator's fixes filled an empty archive from a whole one, at a venue older than proofs are kept. It was soon whole, but `proofs_missing` stayed above a hundred. An empty record knows no number of seals, so the archive wanted every proof of the first blocks that it took before it jumped, and counted each when nobody had it. Now a proof that has expired by the time that it is given up is neither counted nor set aside. The test is `a_proof_that_has_expired_since_it_was_wanted_is_not_missing`.

**Left open, and mended with [X5](X5-expired-proofs-called-missing.md).** A list was as young as its segment's last block. If the line of expiry falls inside a segment that an archive catches up on, the expired proofs in it still count as missing: 9 and 20 in two of four new archives, at a venue that kept proofs for 60 slots. A restart clears the count once the whole list has expired. A number of seals for each proof would mend it, and was not tried. Each block now has a list of its own: `an_expired_proof_is_not_missing_though_its_segment_has_proofs_that_are_still_kept`.

**Cost.** The format of the lists in `wanted/` and `missing/`: an archive cannot read older ones. One that reaches too few validators, and follows another archive through history that is older than proofs are kept, asks for those proofs in vain. So does an empty one, for its first blocks.
