# F7: a fill that a backup lacks gets no Trade Cancel at a later halt (open)

**How it shows.** A tester of the fixes to the clients' doors saw it once, on real processes. A FIX order fills after a backup is taken. The backup is put back, and a halt undoes the fill. The session gets no Trade Cancel,
and the ClOrdID's status stays 9, "may have filled". The `found:` order that its Text names is `void`, as it should be.

**Cause.** The backup has neither the ClOrdID, nor the session that sent it, nor the fill's ExecID. A found order has only a short label, which one id in 4,096 shares.

**What was tried.** No fix. A Trade Cancel needs what the backup lacks. The status could say that the found order is void, but only once every found order with that label is, and the records keep just the last under that name.

**Test.** `the_id_of_a_fill_that_a_backup_lacks_is_told_that_a_halt_has_undone_it`, which is expected to fail. It shows the desk's answer, from which FIX makes its status.
