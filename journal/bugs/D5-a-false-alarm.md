# D5: a daemon took one of its own packets for another's, and raised the alarm

**How it showed.** In one of the desk's 10,000 drawn schedules, that of trader 41 in venue 66. It ended with "slot 13 holds a packet of trader 41 that this client did not send: another has its keys, or three or more nodes are corrupt". Nobody had its keys, and all nodes were honest.

**Cause.** Two lives of a client can [send for one slot](C3-a-pad-used-twice.md), though never two orders. A client that remembered a packet took any other in that slot for a stranger's, without looking at its salt.

**Fix.** Another packet is the client's own if it has the client's salt. The exception is an order in a slot for which this life is cleared, as no earlier life can have sent that.

**Cost.** A thief who has a copy of the journal as well as the keys now raises no alarm by cover, nor by an order in a slot from before the daemon's last start. In those slots a forged packet passes once in 2^18 tries.

**Test.** `no_daemon_takes_its_own_packet_for_anothers` plays that venue. It fails without the fix.
