# M15b: a maker whose disk had been full restarted halted

**How it showed.** Run r167 of [the check from outside](../outside-checks.md), scenario `full-disks`. The maker said that its records lacked its packet of slot 15, and quoted nothing until `rule reset`.

**Cause.** When the records fail, the client goes on sending, so that nothing shows on the wire. Its journal is overwritten in place, which a full disk allows, so those are real packets with no fills.
Three packets that the records lack are how [a rolled-back snapshot](M15-a-makers-backup.md) is found out.

| option | why not |
| --- | --- |
| stop sending | the relays would see the write fail, and a fill's write is the likeliest to |
| note the failure on disk | the disk is full |
| excuse any packet that has no fills and names a known edition | a maker that ran pulled on one snapshot sends just those, and a newer snapshot knows that edition too |
| have those packets name one fixed number | a pull just before the failure would be in no packet, and a snapshot from before it would quote again |
| **have them name the complement of the last stored edition** | chosen |

Only the last was built.

**Fix.** A daemon whose records have failed takes no call, so nothing that it confirms can follow. It calls back the quotes that the client holds, and has the packets name that *mirror* (`Quoter::give_up`). Records that have had
the edition treat those packets as if the daemon had crashed before them. To any others, one such packet is proof that they are old. Fills are read from the slots as after any crash, so the caps hold.

**Tests.** `a_maker_whose_disk_was_full_quotes_again_after_a_restart_and_keeps_its_cap` and `a_maker_whose_records_fail_calls_back_the_quotes_that_nobody_could_pull` failed without it.
`one_packet_from_after_the_disk_failed_shows_that_a_snapshot_lacks_a_pull` holds with it and without. On a trial venue a maker's records were made to fail with `prlimit --fsize=8192`. It was killed 26 slots later,
and quoted again with no reset.

**Cost.** No change of format, and no write. An unknown edition passes for a known one twice as often: at most once in 65,000.

**What is left.** A daemon that is killed after its disk has *hung* for three slots has named no mirror, so it still halts, on the safe side. That was not tried.
A pull that was refused because the records had failed is not in force after the restart, like one that found the daemon down.
