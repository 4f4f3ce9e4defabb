# M15: a maker that was put back from a backup quoted again, though it had been pulled

**How it showed.** A backup, a pull, and a start on the backup (`scripts/money/maker_on_a_backup.py`). A streamed stop or cap, and a jump, were lost in the same way.

**Cause.** Nothing but the records knows of a stop, and a daemon took whatever records it found for its latest.

**Fix.** A maker sends a packet in every slot, pulled or not, and reads every slot that it missed before it quotes. Its records now keep the slots in which it ran on them. If the venue shows it three packets of its own
from other slots, it halts until `rule reset`. It does so too if nobody can show it the slots that it was away for (`gateway/src/maker/quoter.rs`). One packet is no proof: a crash can come between sending it and the write.

**Tests.** `a_pull_outlasts_a_backup_from_before_it`, which was expected to fail, `so_it_does_if_the_daemon_crashes_before_it_has_caught_up_or_is_never_shown_those_slots`,
`a_daemon_that_has_lost_its_folder_halts_when_it_is_shown_its_earlier_packets`, and `a_daemon_on_its_latest_records_or_on_its_first_is_not_halted`.

**Cost.** The records have a new field, and one more write a slot. A maker needs a reset after any restore, after three slots on a failed or stuck disk and a restart, and after an absence that neither a relay nor an
archive covers in time. The check from outside now gives that reset, as an operator would.

**What is left.** Both tests are expected to fail.
- A backup from the daemon's last three slots (`a_pull_outlasts_a_backup_from_the_daemons_last_moment`). If it dies before its next packet, nothing outside its folder differs from a crash just before the pull. Only
  a reset after every start would cover that, and then no maker would come back from a crash by itself.
- With no folder at all, it quotes until it is shown its earlier packets, as a first start looks the same (`a_daemon_that_has_lost_its_folder_quotes_nothing_before_that_either`).
