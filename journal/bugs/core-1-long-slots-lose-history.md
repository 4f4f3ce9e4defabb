# Core 1: with long slots, validators pruned early

**Who found it, and how it showed.** Outside testing of the core servers. With slots of 10 s and `keep_minutes = 5`, an archive that was away for 250 s lacked about 2,340 blocks for good.

**Cause.** Each checkpoint was counted as 30 slots. One also comes every 2,048 blocks, which is about 105 s.

**Fix.** A snapshot's name has the seals since the one before, in a field that was always 0. Seals alone would keep for ever the blocks of a venue that has not opened, so a stretch with none ages by the clock, by at most 30 slots.

**Test.** `history_is_kept_for_its_slots_though_they_last_ten_seconds`, and `history_whose_names_do_not_give_its_age_is_read_and_kept` for old disks. The first version counted one stretch too many, which the older test of pruning caught.

**Rerun.** The script that showed it passes: no block is missing, and the audit verifies.

**Cost.** Older snapshots count as no age, so after an upgrade a validator keeps up to twice `keep_minutes`, once.
