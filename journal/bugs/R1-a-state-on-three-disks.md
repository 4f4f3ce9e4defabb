# R1: what a triple had traded was only on its three disks

**Fixed.** No triple's result is final until a quorum of validators has its state on disk.

**How it showed.** Outside testing of the nodes and the ledger found it, with real processes. Four nodes were killed, and the other three filled an order.
- Everything then stopped. The last resort refused the shares of the four, though no disk was lost: "none of these operators has the last state on its disk".
- Or the three lost their `data/`, and all seven were started. Four had kept their keys, which the runbook said was enough. Every slot was refused, and the last resort failed with all seven shares.

**Cause.** A full crew's result takes five votes, so that any three nodes include one with the new state. A triple's takes three, and its masked state went nowhere else. The ledger has only the hash.

**What can be had.** Three nodes must be able to finish alone, so no fourth node can be waited for. Only the validators are sure to be up when a result becomes final, so only they can give a guarantee.
A masked state is no secret: two corrupt nodes have it anyway. It is 8.7 MB at 40,000 traders.

## Options
| option | what came of it |
| --- | --- |
| An archive fetches each state, and nothing waits | Built first, and in 5c40f285. Outside testing got the right balances from its copy three times of three. But with no archive, or a slow one, they were still lost. Nodes did not fetch from it, so the venue never traded again. Guests had to ask by an alias of the hash, as a replaced operator is a guest too, and they shared eight answers with any flood. Deleted. A format-1 archive's copies are still read |
| A validator votes for a block with a triple's proof reports only once it has the state | The design that we started from. Not built, for two reasons found by reading. A voter must then wait inside consensus, so two members that give the state to the leader alone cost the whole ledger a view of 500 ms in each such turn. And the first report starts a timer of two thirds of a slot for the others, which a fetch from a mute member (750 ms at full size) outlasts |
| Validators sign on the ledger that they have it, and the verdict needs a quorum of those | Not built. It takes a new transaction, a block more, and a rule for a proved candidate whose state never comes |
| Each member sends the state to every validator unasked | Not built. No fetch can be held up, but by reckoning a member sends 35 MB a slot, against 12 MB on average |
| **Validators fetch it and say so, and a member asks for the proof's permit only after a quorum has** | Built |

The last rests on what right answers already rest on: one of any three nodes is honest, and a permit needs all three. Three colluders can skip it, but they could also have claimed a hash that is not their state's, which no other option catches.
Consensus and the ledger's rules do not change, so the simulator runs the real rule, with no model of it.

The wait is at the permit, and not at the last report, for two reasons. No opening is spent on a result that cannot be kept. And no member can report before the permit, so none can start the timer against the others.

A quorum is asked for, where two of four would leave one honest copy. The last resort takes any three validators' folders, and with a quorum those always include an honest one that has it.

**Fetching** is `protocol/src/fetching.rs`, for nodes and validators alike. A validator first asks whoever sent the last state, so a mute member is waited for once. One whose ledger is over ten seconds old asks nobody, or a restart would fetch every state that it passes.

## Tests
- `the_balances_outlast_the_disks_of_a_triple_that_has_traded_alone` was expected to fail, and passes unchanged.
- `the_venue_trades_again_after_a_triple_loses_its_disks_at_its_verdict` wipes the three and a validator a millisecond after a verdict.
- `a_triple_has_no_final_result_while_only_half_of_the_validators_keep_its_state` is the one that needs the wait itself, and fails with only that taken out. Its first version counted results over the whole run, and found five: they became final, rightly, once the validators behaved again.
- `a_dead_validator_and_members_that_withhold_the_state_cost_a_triple_no_slot`, and `the_traffic_is_the_same_with_orders_and_without_when_a_triple_loses_its_disks`.
- `validator/src/tests/states.rs` has false and damaged copies, the limit on answers, and the bound on the disk.
- On real processes, `scripts/money/state_of_a_triple.py` gets the balances and then trades again. With 5c40f285 it fails. CI does not run it.

Four of the simulator's tests of handovers then failed: a replaced operator is a guest of the validators, and asked them for a state, which their shells did not read. They now read it, and give no answer.
Two more, each tied to one draw of delays, changed their outcome. They did so with the wait taken out too, so it was the new draw. Of 84 schedules from new seeds (48 plain, 24 at the main job's costs, 12 sieges), none broke a promise.

## Cost
Nothing while full crews trade. While a triple does, each validator takes a state a slot: 70 Mbit/s at full size, and 280 from one member if all four have settled on it. A validator keeps up to about 1 GB of them.
Those are reckoned. It was run once with room for 40,000 traders, on four cores and with slots of 7 s. One validator was dead, the other three each kept states of 8,710,980 bytes, and the venue traded again
after the triple's disks were wiped. What the wait adds to a triple's slot at that size has not been timed.

## What is left
- Each member must reach a quorum of validators, where one was enough. With one validator dead and a member's link to another down, that triple finishes nothing. That is [mended since](#a-member-that-reaches-too-few-validators).
- A triple's *proofs* are on its disks, in the relays' memory, and in an archive once that has fetched them. If all are lost, auditors report a gap, which a person must accept.
- If the three nodes and three validators all lose their disks, the state is gone. An archive's copy would have survived that.
- A state of over 256 MB fits in no message, and a triple then finishes nothing. A tape of that venue would not fit either.

## A second reading, and trials on real processes
By outside testing. Two small venues ran under load on four cores, once each, with every order and answer recorded and checked. In both, the last balances matched the fills, nobody was fined, and the archive verified.

| while a triple traded | orders |
| --- | --- |
| a validator killed, back with an empty disk, or frozen; a member cut from one validator | a fill in every second |
| the triple's disks and a validator's wiped just after a fill, and all validators killed | fills again within 3 s |
| four nodes left, and one of them cut from two validators | 4 of 30 refused |
| three nodes left, and one of them cut from two validators | **no fill until the cut healed** |
| one validator's `fsync` takes 1 s | none of 21 refused |
| every validator's takes 20 ms | 2 of 22 refused |
| every validator's takes 60 ms, and the triple's disks are then wiped | 2 of 15 filled, and fills again within 3 s of the restart |

The fourth row is the first limit above, seen. It takes four nodes down and two validators out of one member's reach, and it costs slots and no answer. No cure was tried.

**Slow disks at the validators cost a triple more than they did.** On the same plan 5c40f285 refused none of 23 at 20 ms, and filled 11 of 16 at 60 ms. That is one run of each, and many other commits lie between them.
Our guess, not traced, is the writing of the state, which starts only after the candidate's block and comes before the permit's. Fetching from the first vote on would hide it, and was not tried.

Read, and not run: a corrupt validator can ask a node for a state without pause, four at a time, as a corrupt node already could. A false `Kept` counts once, and a quorum then still has two honest copies.

The tests that replaced the archive's had lost four things, which are back:
- A copy that outlasts a restart when nobody else has one: `validators_that_all_restart_still_serve_the_last_state_and_ask_nobody_for_it`.
- Deleting what was fetched in the same life: `a_validator_that_never_restarts_deletes_the_states_that_it_has_fetched`.
- Reading an archive's copy, which nothing writes any more: `a_triples_state_in_an_archive_of_format_1_is_read`.
- Refusing a changed copy in the last resort, in `scripts/money/state_of_a_triple.py`. It also passes over one validator's changed copy for another's.

## A member that reaches too few validators
The simulator can cut one link (`Harm::CutFrom`). With one validator dead and one member cut from another, a triple refused all 8 slots until the cut healed.

| option | what came of it |
| --- | --- |
| members pass the validators' word to each other | not built: it fails if all three lack the same validators |
| a validator says, unsigned, that a quorum has the state, and a member believes two | not built: a member must still reach two |
| **each validator signs its word, and sends its colleagues' along with its own** | built. No slot is refused, even if all three members reach just one validator. The longest wait was 0.7 to 2.1 s |

A validator takes from a colleague only that colleague's own word, so a corrupt one cannot displace another's. The member checks each signature. A word can be played again after its validator has lost its disk, but it names one attempt's state, and a member already remembered it for that long.
**It costs** a signature at each validator and four checks at each member, for each slot of a triple. A cut-off member learns of the others up to 200 ms later. It has not run on real processes.
`a_triple_whose_members_cannot_reach_a_quorum_of_validators_loses_no_slot` fails if a member counts only the sender's own word.

## Slow disks, in the simulator
At the main job's prices a triple lost no slot with hops of consensus of 130 ms and writes of 240 ms, nor with writes of a second. So the losses at 60 ms a sync were **not reproduced**, and their cause is still a guess.
With writes of 2.5 s it finished nothing: its members called the first proof stalled, by nobody, and the ledger ended it.
`validators_that_take_a_slot_to_write_each_state_cost_a_triple_no_slot` passes, and `three_nodes_serve_some_slots_though_the_validators_take_over_two_slots_to_write_each_state` is expected to fail. No cure was tried.

**A cure was then tried, and taken out** ([the patch](R1b-attempt.patch)). A member did not call a proof stalled while it waited only for the validators, and a validator wrote no state of an attempt that had failed.
With writes of 2.5 s the triple's first slot got its result, where none had. The next six were still refused: each state waited behind an older one that was already too late, and after two such failures the triple had to rest.
That one slot would have passed the test, and would not have mended the bug. A cure needs the scheduler to refuse some slots at once while states are slow. The losses at 60 ms a sync were not traced.
