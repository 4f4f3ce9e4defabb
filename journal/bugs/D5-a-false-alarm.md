# D5: a daemon took one of its own packets for another's, and raised the alarm

**How it showed.** In one of the desk's 10,000 drawn schedules, that of trader 41 in venue 66. It ended with "slot 13 holds a packet of trader 41 that this client did not send: another has its keys, or three or more nodes are corrupt". Nobody had its keys, and all nodes were honest.

**Cause.** Two lives of a client can [send for one slot](C3-a-pad-used-twice.md), though never two orders. A client that remembered a packet took any other in that slot for a stranger's, without looking at its salt.

**Fix.** Other cover is the client's own if it has the client's salt. Another order still raises the alarm.

**A fix that failed.** At first an order with that salt passed too, until the life was cleared. But a thief who had the keys and the journal could send first in every slot, keep the life from being cleared, and trade with no alarm.

**Cost.** Such a thief now raises no alarm by cover alone.

**What is left,** by reading, and with no test. The alarm is still false if the earlier life's packet was an order, or if the later life has an empty folder, and so another salt key.

**Test.** `no_daemon_takes_its_own_packet_for_anothers` plays that venue. It fails without the fix.
