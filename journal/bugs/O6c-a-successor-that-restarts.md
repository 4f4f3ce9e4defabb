# O6c: a successor was fined for the time that it took to catch up

**How it showed.** On the node's bench. An operator that had replaced another was restarted at once, took 30 s to read as far as its appointment, and lost a tenth. An operator of the genesis file lost nothing.
Nor need it take so long: whatever a checkpoint takes to come was added to each gap.

**Cause.** Every life starts from the genesis file, where a successor has no seat. An away notice names a seat, so it sent none.

**Fix.** While a node has no seat and is behind the ledger, it signs a notice for each of the seven, and again each half tolerance (`Life::knock`). The ledger takes the one for its seat, if it has one. They only excuse it.
Its right to sign still comes from a notice with a fresh nonce. We thought of keeping the seat on the disk, but that can be lost.

**What it cost.** At such a start each validator refuses six or seven short notices for each link that comes up, and the ledger takes one more. No format changes.

**Test.** `a_successor_that_has_yet_to_read_of_its_seat_is_not_silent_while_it_catches_up`, which fails without the fix.
