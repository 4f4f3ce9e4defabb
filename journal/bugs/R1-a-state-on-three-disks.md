# R1: what a triple had traded was only on its three disks

**How it showed.** A tester of the nodes and the ledger found it, with real processes. Four nodes were killed, and the other three filled an order.
- Everything then stopped. The last resort refused the shares of the four, though no disk was lost: "none of these operators has the last state on its disk".
- Or the three lost their `data/`, and all seven were started. Four had kept their keys, which the runbook said was enough. Every slot was refused, and the last resort failed with all seven shares.

**Cause.** A full crew's result takes five votes, so that any three nodes include one with the new state. A triple's takes three, and its masked state went nowhere else. The ledger has only the hash.

**What can be had.** Three nodes must be able to finish alone, so no fourth node can be waited for. Only the validators are sure to be up when a result becomes final, so only they could give a guarantee.
They would have to take 6.4 MB a slot, and put it on disk, before they vote for the verdict. That adds to a triple's wait, and redraws every simulated schedule with a triple in it. It was not tried.

**Fix, in part.** An archive fetches each state that a triple leaves (`archive/src/states.rs`), from when the result is a candidate, so that the proof gives it a start on the verdict.
`last-resort balances --archive` reads it there if no share has it, and checks it as it does a share's. A masked state is no secret: two corrupt nodes have it anyway. Its length and the choice of whom to ask depend on no order.
A guest asks by an alias of the hash. A replaced operator is a guest too, and by the hash it would be sent a state in every slot. So no node's own fetch has another answer than before, and the simulator, which has no archive, plays the same schedules.

**Tests.** `an_archive_keeps_the_last_state_of_a_triple_and_a_restart_does_not_lose_it` and `a_guest_is_served_the_last_state_of_a_triple_by_its_alias` fail without the fix.
`it_fetches_no_state_of_a_full_crew_and_deletes_those_that_no_halt_can_go_back_to` bounds it. The command's part is shown only on real processes, by `scripts/money/state_of_a_triple.py`, which CI does not run.

**Cost.** Nothing while full crews trade. While a triple does, its members send each archive one state a slot between them, or more if they take over a second to answer. The archive waits for each write, and keeps as many as a node does, about 770 MB.
Those sizes are reckoned from f2952bd's. It has not been run at 40,000 traders.

**What is left.** `the_balances_outlast_the_disks_of_a_triple_that_has_traded_alone` has no archive, and is expected to fail.
- Nothing waits for the copy. If no archive has it when the three disks are lost, the balances are lost too.
- Nodes do not fetch from an archive. So with the copy the balances can be read and paid out, but the venue does not trade again.
- By a tester's reading, and not run: guests that flood a node share its eight answers with the archive, and an archive whose link carries less than a state a slot may keep none.

A tester of the fix got the right balances from the archive's copy three times of three: with a kill at the moment of a fill, a restart of the archive, a rotation, and an archive that came back late.
