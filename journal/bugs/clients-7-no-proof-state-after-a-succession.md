# clients 7b: a maker's unproved fill has no proof state at the successor

**Found by** outside testing of the clients and connectors, at f41fdff8. **It is open.**

**How it shows.** The export's `proof` is empty, where the manual says `unchecked`.

**Cause.** A succession forgets which slots were unproved, and a maker's fill keeps no proof state of its own.

**A fix to try.** Mark those slots `unchecked` as the records are carried over. Calling every such empty cell `unchecked` may be wrong for older fills that were proved.

**Test.** `a_makers_fill_whose_proof_never_came_is_exported_as_unchecked_at_the_successor` is expected to fail.
