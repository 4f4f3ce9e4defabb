# clients 7b: a maker's unproved fill has no proof state at the successor

**Found by** outside testing of the clients and connectors, at f41fdff8.

**How it showed.** The export's `proof` was empty, where the manual says `unchecked`.

**Cause.** A succession forgot which slots were unproved, and a maker's fill keeps no proof state of its own.

**Fix.** Those slots are marked `unchecked` in the transaction that carries the records over. Calling every such empty cell `unchecked` would be wrong for older fills that were proved.

**Test.** `a_makers_fill_whose_proof_never_came_is_exported_as_unchecked_at_the_successor`, which was an expected failure.

**Cost.** None.
