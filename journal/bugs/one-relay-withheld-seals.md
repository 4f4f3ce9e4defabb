# One relay kept a trader's packets idle, or its halt unconfirmed

**Found by** outside testing of the core (core 1 and 2). With late verdicts, a first relay that left out the seals' certificates had 45 of 56 packets go idle. One that left out the paths in paused slots kept three halts of three unconfirmed.

**Cause.** The client turned to its other relay only for what it needs to *report* a slot.

**Fix.** Two more things count as the first relay's failure.
- On the last two beats before a freeze, the packet would be idle for want of the references, the receipts, or the seal and path of the slot before last. Calling then, and not at the freeze, saves that very packet if the other relay is near.
- A slot for which it sent a packet that was not idle is sealed and refused, and comes without the seal or the path. It waits for the others, as one without receipts does.

**Why no order shows.** Both follow from what relays have delivered, and from the idle mark, which is public. The call leaves on a beat, as any other does. The second is for every such packet, with a new brake or without.

The first does not count while the other relay is late, or has offered slots that the client lacks. So a narrow path is not filled with copies. The other choice was to have a standby relay offer late seals. That is a new message in every slow slot, and would not cover the receipts.

**Tests.** `a_first_relay_that_withholds_what_a_packet_needs_while_verdicts_are_late_keeps_no_order_out`, and `a_first_relay_that_withholds_the_paths_of_paused_slots_keeps_no_word_unconfirmed`. Each also shows that a sound relay causes no call.

**Cost.** When the ledger stalls, or seals come over a slot late, traders are served by both relays until four slots after that, and for longer if it recurs. In the report's venue, whose verdicts take 1.7 slots, that was so for over half of the time before any relay withheld anything. It doubles those traders' bytes. It was not measured at full size. [That has since been mended](slow-seals-called-on-both-relays.md).
