# K9e: a wrong share in a sheet that just five made kept the bond

**How it showed.** With two nodes away, a third sent a wrong share in the making of each sheet. It paid nothing when they were back.

**Cause.** Four witnesses are too few, and only runs and proofs were played again.

**Fix.** A sheet that is spoilt among fewer than seven waits for an inquiry, as a stalled run does, and for a node that was not among its makers. That node has its own shares of the same pads, so it is the fifth witness. Sheets have 16 places of their own on each node's word.

**Why no secret is opened, and no honest node pays.** A sheet's making opens one list of shares, the response, which its own kit hides. An inquiry sends its shares of that only if all the makers signed that they were ready on the same transcript.
So it is the response that they opened, or had agreed to, and there is no second. It stops before the permit, so no column is opened, and no seed is revealed. The transcript covers the job, the keys and all the roots. An honest maker on it has the true share, and one on another cannot be accused.

**Tests.** `a_wrong_share_in_a_making_by_just_five_costs_the_bond`, which was expected to fail, and `no_honest_node_is_convicted_when_the_sheets_that_it_helped_to_make_are_played_again`. `--cornered` draws it.

**Cost.** The ledger's rules. A false alarm about a sheet now costs up to two inquiries, once the stock is full. While no other node comes, it keeps its epoch's keys for ten minutes or more.

**What is left.** The same lie late in a tape, or in a join: `a_tape_or_a_join_that_is_spoilt_among_just_five_is_played_again_with_the_other_two` is expected to fail. Neither was tried. For a tape, an inquiry would have to take the degree-4 rounds from a replay.
For a join, the ledger would have to keep the commitment as it stood.
