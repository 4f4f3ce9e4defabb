# KN9: a halted venue kept honest operators' bonds for ever

**Who found it, and how it showed.** A reading of the known issues against the promises. `status` would never say `released` for anybody who had a seat at the halt.

**Cause.** A bond's lock began when its operator left the last epoch, and a halted venue starts no more.

**Fix.** A halt starts every lock: `challenge_slots`, and then the usual 60 tolerances. An operator that has a seat in a successor stakes its bond again, or nothing could be taken from it there.

The other half of KN9 is a decision. A node that is silent when it is replaced loses its whole bond, as the requirements say. The map of the code said "up to half", and is corrected.

**Test.** `a_replaced_operators_bond_is_released_with_every_node_off_but_only_by_a_ledger_that_runs`, which used to demand the bug.

**Cost.** A false proof that is brought over twelve minutes after the halt takes no further bond. A change of the ledger's rules.
