# A successor's `status` listed no earlier slashing

**Who found it, and how it showed.** The outside carry-over. A node had a smaller bond at the successor, and nothing in `status` said why.

**Cause.** `status` listed the ledger's own slashings. The earlier ones are in the estate.

**Fix.** It lists `Ledger::penalties`, from which the next estate takes them too.

**Test.** `a_successor_lists_its_predecessors_slashings` failed without it.

**Cost.** None. The console still lists only its own venue's, with their evidence.
