# A1: a maker's history listed a quote again when slots were proved out of order

**How it showed.** On a loaded machine `hidden_orders_are_matched_settled_and_proved_while_a_node_is_killed` found one line too many in a maker's history: slot 1 repeated slot 0's quote. The line was true.

**Cause.** The viewer lists what changed since the slot before, and compared with the last slot that it had read. It reads a slot once that is proved, and a killed prover had put slot 0's proof after slot 1's.

**Fix.** Quotes are compared when a slot is sealed, which happens in order. It costs one more pad for each slot that is viewed.

**Test.** `a_makers_history_lists_only_changes_of_its_quotes_though_slots_are_proved_out_of_order`, on virtual time. It fails without the fix.

**What that fix broke.** If a history ended while a slot had a result and no nonces, and a later slot had been read, a quote that changed in the first was listed in neither. A slot's quotes need no nonces, so they are now
listed though the slot is not read. `a_makers_history_lists_the_quotes_of_a_slot_that_cannot_be_read_if_a_later_one_rests_on_them` fails without that.
