# D5: a daemon took one of its own packets for another's, and raised the alarm (open)

**How it showed.** In one of the desk's 10,000 drawn schedules, that of trader 41 in venue 66. It ended with "slot 13 holds a packet of trader 41 that this client did not send: another has its keys, or three or more nodes are corrupt". Nobody had its keys, and all nodes were honest.

**The cause has not been found,** nor whether it came with the fixes of [C3](C3-a-pad-used-twice.md) and [D4](D4-an-id-that-a-backup-lacks.md). No fix was tried.

**Test.** `no_daemon_takes_its_own_packet_for_anothers` is expected to fail.
