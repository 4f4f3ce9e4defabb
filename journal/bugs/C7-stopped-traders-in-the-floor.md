# C7's floor: traders whose orders the relays had stopped still counted

**Who found it, and how it showed.** A review of [C3's fix](C3-a-pad-used-twice.md). Relays kept the ledger's progress from a trader, and passed on its packets. It sent only cover, so they could leave one suspect alone among any floor.

**Cause.** The floor counted packets, whether or not they could be orders.

**Fix.** A trader that is not cleared for a slot marks its cover as idle, by adding the modulus to two words. That is nothing in the field, so no run, proof or reader changes, and no message grows. Tags and receipts cover it. A slot is below the floor if it has some packets that are not idle, and fewer than the floor.
It is still run, on no packets, as only a result clears a trader. A slot with only idle packets is served as before, so a venue opens as it did.

Silence in its place was weighed. A trader that has just started, or has passed over a slot, must get a packet into a result, and relays can keep it in that state.

**What the mark shows.** That a trader has just started, is displaced, or has heard of no progress. Its relays knew that, and now everybody does, as with [an absence](C9-absences-name-a-trader.md). Halts, holds and slow disks are not marked.

**Tests.** `a_trader_whose_orders_the_relays_have_stopped_does_not_count_towards_the_floor`, which was expected to fail. It now has just the floor of traders, and demands the refusal. `only_a_traders_row_can_be_idle_and_the_root_shows_it`.

**Cost.** A rule. A venue with just its floor of traders refuses orders for the few slots that one of them takes to be cleared after a restart.

**A second way.** An outside reading of this fix found another way. Relays keep back one slot's nonces, so the client is behind and its daemon takes no order, but the fence goes on watching, and the cover is not marked. Now a client with no makers holds its orders back, and marks its cover, while it is behind. `a_trader_that_the_relays_keep_behind_does_not_count_towards_the_floor` had been expected to fail.
Being behind depends only on which slots have come, which no order moves, and its position tells the relays as much. The mark makes it public. Cost: an embedder that gave orders while `Behind` has them declined.

**What is left,** by reading. Relays that release each outcome just before the client is behind stop a resting order for up to seven slots at a time, with no mark. Marking those would stop every order whenever one result is late.
