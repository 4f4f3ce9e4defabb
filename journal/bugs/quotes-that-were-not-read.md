# A maker was told that its quotes were live in slots that did not read them

**Found by** the record's checker (record 3). After an outage four nodes used spare sheets that were older than a new maker. Orders within its ask ended `no_quote`, while its activity had no gap, and an audit listed its quotes.

**Cause.** An attempt bars such a maker, and the verdict had only the roster, which covers it.

**Fix.** `Verdict::Result` has `unread_makers`, and `Verdict::leaves_out` answers for every reader. The client gives no quotes for such a slot, so `in_force`, the caps and the untold slots follow. The activity has the reason. The viewer lists a slot's quotes at its verdict and not at its seal, as only the attempt that gave the result says who was read.

**Why it is safe.** No rule of admission changes. The field is a function of the settled attempt, whose `barred` is public and was hashed into the run's inputs already. No node signs it, so none can pay for it. A list and not a count, as frozen makers and those between keys are barred too.

**Tests.** `three_nodes_trade_after_an_outage_though_the_reserve_lacks_a_maker_that_has_quoted` holds each verdict against its attempt. `a_maker_is_told_of_a_slot_that_did_not_read_its_quotes` has the daemon's side. The viewer's side has no test of its own.

**Cost.** Four bytes in each result's verdict, and two for each such maker.
