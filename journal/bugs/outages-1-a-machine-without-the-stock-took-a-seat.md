# outages 1: a machine without the stock took a triple's seat, and the stock was burnt

**Found by** outside testing of the servers through outages, at 671bc2d0.

**How it showed.** Three nodes were left, and one's standby, which had the seat, was down for 35 s. The first machine took the seat. It had the keys and no tape, signed in time, and so kept the other out. Failed runs used up every tape. After a rotation it had no keys either, and kept the other out for a minute.

**Cause.** Beside under three nodes, a machine took a seat if it had *ever* had keys. And a node asked for a place in crews whether or not it could get a tape.

**Fix.** A machine now judges what it could do with the seat (`node/src/standby.rs`).
- With a sound disk, and either three other nodes at work or its own keys and every tape of the working stock, it takes the seat at once.
- If it could only save the bond, hand keys to other seats' standbys, or try to fetch, it gives the other machine half a vacancy more. That is 45 s in all, and the first fine comes at 52.
- Otherwise it leaves the seat alone.

A node that has no tape, has asked every peer for one in vain, and has under three others at work beside it signs late, unless five are heard. So no triple is named with it, and the seat falls vacant again. Other seats' standbys count it all the same, as it has keys to hand over.

**Options.** To demand the whole stock always was simpler. But three seats with keys and no tapes can bring two standbys in, and five nodes make stock again. That rule would have locked them out for good.

**Tests.** `a_machine_that_lacks_the_stock_leaves_a_triples_seat_to_the_one_that_has_it` and `a_machine_that_has_taken_a_triples_seat_without_the_stock_spends_none_and_loses_the_seat_again`.

**A bug of the first fix.** It lacked "unless five are heard". Nodes that came back in turn from old backups then waited for each other for good, with all seven up. The review found that by reading, and `nodes_that_come_back_in_turn_without_the_stock_make_it_anew_once_they_are_five` showed it.

**Cost.** Until it has asked its two peers, such a node is in the triple, so a few tapes can still be spent. A small venue's tapes are not sliced, and can be fetched from two: its takeover now comes 15 s later.

## A takeover that failed waited past the fine
By reading. A machine that took a seat and died kept the other out for the doubled wait of 60 s, and the first fine comes after 52. The doubling is for a machine that is getting ready, and that one is heard. So a seat that has been silent for a vacancy is vacant whatever the doublings. `a_machine_that_dies_as_it_takes_over_keeps_the_other_out_no_longer_than_any_dead_one` shows it. The older test of the doubling used a silent seat, and now uses one that excuses itself, with the same bounds.

**Why it is safe.** A takeover still needs the operator's key and a seat that was unserved for a whole vacancy. It fines nobody, and that two machines never sign for one place rests on their away notices alone.
