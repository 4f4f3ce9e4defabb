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
`forged_quotes_raise_the_alarm_though_the_makers_journal_is_new`.

**What cannot be mended.** A backup from before a journal was lost takes the packets in between for a thief's: they were made with the account's keys and without its journal, which is just what a thief's are.
`a_backup_from_before_a_lost_journal_raises_no_alarm` is expected to fail.

## A slow clock, and a replay
**How it showed.** In a test, a life on an old or empty disk had a clock that was 22 s slow, and both relays replayed what they had told the life before. It raised the alarm for that life's packets.

**Cause.** It worked out by its own clock how far an earlier life can have sent, and nothing could move that.

**What does not work.** The one fresh thing of a client's that the ledger certifies is its own packet, and a thief who sends first keeps just that out. So through its relays the owner of such a thief hears the same bytes as this life.

**Fix.** No nonce is needed, as any later certificate shows that the clock was slow, whoever brings it.
1. Until a seal has held its own packet, a life dates its start again by each certificate. That moves nothing unless its clock was over two slots behind the ledger.
2. If a result has another life's packet in place of its own meanwhile, it calls the validators once, and asks for their latest certificates (`Latest`). A slot that could raise the alarm waits until that call ends.

If no validator answers, the clock is believed and the alarm is raised. So whoever cuts a daemon off from them hides no thief. The call follows from which packet the slot holds, which the relays know, and not from what is in it.

**Tests.** `a_life_that_is_shown_an_earlier_ones_past_raises_no_alarm` failed without the fix. It had been one run that stood for a replay and for a thief alike, as its validators were no further on than its relays.
That run must raise the alarm, and is now `such_packets_raise_the_alarm_if_the_validators_have_got_no_further`. The new one replays what the relays really said, in a venue that has gone on.
`a_thief_of_the_keys_who_sends_first_in_every_slot_raises_the_alarm_whether_or_not_a_validator_answers` holds the true alarm to its eight slots.

**Cost.** One more message, which validators of an earlier release do not know. One call of two slots, in a life that finds another's packet at its start, and results can wait up to three slots for it.
If the ledger's time leaps before a life's first packet is sealed, it counts as having started that much later.

**What is left.** Each of these is just what the owner of a thief can hear.
- A life that can reach no validator: `a_replayed_past_raises_no_alarm_in_a_life_that_can_reach_no_validator` is expected to fail. One that dies before it has learnt the time leaves a journal that is like a backup from before the loss.
- A life whose clock is put right after it has begun to send, and before it has learnt the time. At first that was mended too, by taking the step for no time at all. But a suspension is the same step, and a thief's packets in it then passed:
  `a_thief_who_sends_while_the_owners_machine_is_suspended_just_after_its_start_raises_the_alarm`.
  `a_replayed_past_raises_no_alarm_in_a_life_whose_clock_is_put_right_after_it_has_begun_to_send` is expected to fail.
- A life that only [receipts](C3-a-pad-used-twice.md) have cleared, as its first slot was refused at the deadline, while the relays hid that the ledger and the earlier life were ahead. The earlier life's last order raises the alarm.
  To let that pass would let a thief's pass too: `an_earlier_lifes_order_raises_no_alarm_if_the_first_slot_was_refused_only_at_the_deadline` is expected to fail.
