# D5: a daemon took one of its own packets for another's, and raised the alarm

**How it showed.** In one of the desk's 10,000 drawn schedules, that of trader 41 in venue 66. It ended with "slot 13 holds a packet of trader 41 that this client did not send: another has its keys, or three or more nodes are corrupt". Nobody had its keys, and all nodes were honest.

**Cause.** Two lives of a client can [send for one slot](C3-a-pad-used-twice.md), though never two orders. A client that remembered a packet took any other in that slot for a stranger's, without looking at its salt.

**Fix.** Other cover is the client's own if it has the client's salt. Another order still raises the alarm.

**A fix that failed.** At first an order with that salt passed too, until the life was cleared. But a thief who had the keys and the journal could send first in every slot, keep the life from being cleared, and trade with no alarm.

**Cost.** Such a thief now raises no alarm by cover alone.

**Test.** `no_daemon_takes_its_own_packet_for_anothers` plays that venue. It failed without the fix, though later changes have redrawn its schedules.

## An earlier order, or another salt
**How it showed.** By reading, and then in the test below. The alarm was still false if the earlier life's packet was an order, or if the later life had an empty folder, and so another salt key. That went for makers too.

**Fix.** Two clocks that both send are at most the leeway and three slots apart. So a life works out, by its own clock and as it first sends, the last slot that an earlier one can have sent for, and no thief can move that.
An order with its salt passes only up to there, and not from the slot that it is cleared for. A new salt key is held against packets only after there, but for orders in slots that it is cleared for.

**Cost.** For up to eight slots after a start, a thief who has the journal as well and keeps the life from being cleared raises no alarm, just as while the daemon was down. Its orders are listed as `found:`.
With an empty folder that goes for a thief of the keys alone.

**Tests.** `no_life_raises_the_alarm_for_what_an_earlier_one_sent_for_the_same_slot`, `a_thief_who_has_the_journal_too_and_sends_first_in_every_slot_raises_the_alarm_within_eight` and
`a_thiefs_order_raises_the_alarm_from_the_first_slot_that_the_owner_is_cleared_for`.

**What a review found.** A maker with a new journal let another's quotes pass for all those slots, even the ones that it was cleared for, in which no earlier life can have quoted. Those now raise the alarm, as orders do:
`so_do_forged_quotes_though_the_makers_journal_is_new`.

**What cannot be mended.** A backup from before a journal was lost takes the packets in between for a thief's: they were made with the account's keys and without its journal, which is just what a thief's are.
`a_backup_from_before_a_lost_journal_raises_no_alarm` is expected to fail.

So does a life on an old or empty disk whose clock is slow, while both relays show it a ledger that is as old: `a_life_that_is_shown_an_earlier_ones_past_raises_no_alarm`. That test's one run is both stories.
Read as a replay, its alarm is false. Read as it is played, a live venue in which another with the keys gets into every slot first, it is the alarm that the owner is promised, and the client hears the same bytes.
The two differ only in whether the ledger is fresh. The client's one fresh thing is its own packet, which is just what the thief keeps out. So no client can mend this with today's messages.

A new one could. The client would have the validators sign a nonce with their height, and raise the alarm only for later results. Relays that kept the answer back would hide a thief, but they can do that already, by keeping back the results.
That has not been tried. The false alarm is the safe one, and such a daemon cannot trade meanwhile in any case.
