# Desk 1 and record 1: a backup of a running daemon did not open

**Found by** outside testing of the trader's daemon, and of the whole system under load.

**How it showed.** With an order working, 8 of 8 and 12 of 12 slow copies of `data/` gave "All roots are corrupted". The outside check had hidden it, by pausing the daemon for each copy.

**Cause.** redb reuses pages, so the header that was copied first named pages that had since changed.

**Fix.** [The records are an append-only log](../records-as-a-log.md), which has the options and the cost. The outside check copies daemons as they run. Backups that are already spoilt stay so.

**Tests.** `a_copy_made_in_any_order_among_writes_has_all_that_was_written_before_it_began`, and the rest of `store/tests.rs`, which opens real records of formats 1 and 2. They need the new store, so they were not run on the old one.
The outside scripts `backup_of_a_running_daemon.py` and `slow_backup.py` pass. On real processes, a FIX session of f41fdff8 went on under the new program, and had its fill resent under its old number.
