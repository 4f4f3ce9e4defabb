# A restored maker held itself after `rule reset`

**Found by** outside testing of the clients, in five restores of five, with no fault. `confirm-brakes` did not help, as the next slot held it again.

**Cause.** A start notes the edition with which the last life ended, so that later ones of that run count as another folder's. It did so after the halt for a restore had begun this life's own run, and so closed that at its first edition.

**Fix.** `Anchor::end_last_run` comes before anything that makes an edition.

**Test.** `a_maker_that_is_restored_from_its_latest_backup_is_not_held_for_its_own_packets_after_the_reset` failed before. The older tests had reported no packet from after the reset. The script that showed it exited with 0, in one run.

**Cost.** None.
