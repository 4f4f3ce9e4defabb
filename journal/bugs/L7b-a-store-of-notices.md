# L7b: one validator could draw any number of away notices from a starting node

**How it showed.** By reading the fix for [L7](L7-replayed-away-notices.md), and then on the node's bench. For a moment after a start only a corrupt validator heard the node, and showed it each of its notices as soon as it had signed it.
The validator kept a hundred, and later posted one a second. The node was in 1 seal of 30. It lost no bond.

**Cause.** A node that is shown a notice of its own dates the next one later, and sends that at once. So it signed one for each round trip, where it had signed one each half tolerance. Any that no honest validator took could be posted later.

**Fix.** It heeds each validator at most once in half a tolerance (`Life::recall`). No rule or message has changed.

**What it cost.** If its only validator shows it a notice that is out of date, it is unheard for half a tolerance more. A corrupt one can still keep two notices, and not one, for each half tolerance in which no other hears the node.

**Test.** `one_validator_cannot_draw_a_store_of_notices_from_a_node_and_keep_it_away_with_them`, which failed without the fix.
