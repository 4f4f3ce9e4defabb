# KN3b: displaced nodes never took their seats back

**How it showed.** In outside testing of [KN3's fix](KN3-a-standby-costs-the-bond.md). Two validators were down, and meanwhile the nodes were restarted twice. The dead lives' notices landed after the new ones, all seven gave up their seats, and every slot was refused until they were restarted.

**Cause.** A node claimed its seat again after three missed beats, and there is no beat with under three receipts, or before the opening.

**Fix.** It goes by the receipts that the seat owes, or by the ledger's time while no slot is sealed.

**Test.** `a_node_takes_the_seat_back_though_no_other_signs_or_the_venue_has_not_opened`. The case that showed it, with a paused validator, passed (one run).
In another run a liar and an equivocator lost their bonds, a dead node a tenth, and nobody else anything.

**Cost.** Before the opening, two processes with one key take the seat from each other once in a tolerance.
