# A second reading of the early start, short corrections, panels and the vault

A model that had written none of it read the changes from 0571569f to 28f48890, as merged. Most was read at 45fe0490. It ran only its own seven tests, and 60 of the ledger's on the scheduler and proofs.

**It found no leak, no tape or pad that is used twice, and no second payment.** That is by one reading, and is no proof.

## What it found
| finding | shown by | state |
| --- | --- | --- |
| **A deep reserve weakened each rotation more than its text suggested.** The bound in epochs is unchanged. But a theft in 8 hours of 28 counted on both days, and any one of four such thefts is enough. So at random times, two seats on one day and two on the next read the balances about three times in four, and before once in 60 | reckoning. `a_routine_rotation_is_still_double_and_the_custodian_can_cut_it_short_with_two_epochs_that_no_thief_has` shows the bound, and the window of twice the stock | the deep reserve is now off by default |
| **Overtime was free.** Nine accounts, or 0.2% of all, could hold every slot for 250 ms past its close, and order about 285 ms after the makers had quoted. They saw no secret, only later prices elsewhere | reading | each account now has credit for four slots, and then one in 32. So 32 such crowds, or relays that spend honest accounts' credit, still can |
| **A lag came before a dispute.** A first proof went to a triple with no laggard, though all of those had failed. With three honest nodes taken for laggards, each has a corrupt member | `two_nodes_that_have_three_others_taken_for_laggards_do_not_get_every_first_proof`: of 100 slots, 74 had their proofs held up, and now 30 do | fixed |
| **Short corrections undid an argument of the deep reserve.** One or two nodes may keep none of its tapes, as any three include one that does. But no node of seven now keeps a whole tape | `a_node_that_keeps_none_of_the_reserve_trades_on_it_with_two_that_were_spared_the_same_slice`: 13 slots in a row were refused, from where the working stock ended. With two other peers the same plan passes | [open](../docs/known-issues.md) |
| **Relays can show a published spread to one trader,** by delaying its page for the rest. They cannot forge one | reading | a [known limit](../docs/security.md#known-limits), beside dropping packets, which is stronger |

## What held
| change | why it is sound, as read |
| --- | --- |
| the early start, with overtime | the lottery's lock opens only when every honest node has signed, and a node that has signed takes no packet. A node that is still in overtime therefore keeps it shut, or is left out of a seal. How long a slot waits follows from who has sent, and not from what |
| with the reserve | booking marks a tape as assigned for good. Only a tape that is not can be set aside or put back, and a predecessor's is assigned |
| with the pace, panels and measures | keeping a booking drafts the attempt again and compares all of it but the transfers, which nothing else can take meanwhile |
| with standbys | a takeover ends the life, and the next needs a new claim. It signs from the slot after its mark, and skips a booking from before that. Lock keys are fresh in each slot |
| short corrections | `r` is a uniform quadratic, so `w * q - r` is a uniform sharing of the product whatever `q` is. Each slice's hash is in every member's transcript. `gcd((p-3)/4, p-1) = 1`, so the opener gains no lie |
| rate 1/2 | only the threshold moved. The queries and the padding follow from the same formulas: `0.75^201` and 17 bits of work give 100.4, and nine openings need 1,809 of 1,824 coefficients |
| VAES streams | the same keys and counters. A draw that is no word goes back to the old path. The tests compare both paths only on a processor that has the instructions |
| refused withdrawals | the bit is in a word that a maker's transfer no longer uses. The next run reads it only for a withdrawal of that balance, and the queue keeps those in order |
| panels, delistings, successors | pending fills name makers and not places, and the next run clears them without a panel or a reference |
| the vault | a payment needs three signers' own audits up to the debit, and their own chain's arrivals. A successor's report inherits what was not verified as a gap. Statements name the venue, and ids do not. A batch holds no measure or epoch, which is all that an auditor looks for in instructions |
| the scheduler's larger crews | lags only order the crews of five, so at most 22 fail, as before |

## Restated tests
No promise in `docs/promises.md` was reworded to be weaker. P250 narrows P54, P55 and P66 to slots that are announced to be served, which with no calendar and five nodes is all.

| tests | verdict |
| --- | --- |
| the fault plans that now run `by_seals` | as strict, but they no longer took the usual path. Splits and power cuts had successors. Full disks, two disjoint triples and a demanded header now have too, in `sim/tests/venue/early.rs`, and pass. The plan with a framing validator and a paused victim has none |
| a sheet that is made again | its fault is longer only so that the case arises. The assertions are the same |
| transfers when traders have gone home, and two of the ledger's | looser by one slot, and only after a booking. That is the design's stated cost |
| a set-aside withdrawal's verdict | still exact, under a rule that has changed |
| `check.py`'s bound on the deadline | looser in slots under 500 ms: 2.5 s, where it was five slots |
| a crew that is overdue and then forgiven | its one case has become two, and the old plan is now the one in which the slow member is left out for eight slots |
| the vault's run on real processes | three corrections of the test's own mistakes. The last also added a condition to the manual's steps for a succession |
| a wiped node beside three hoarders | **not as strict:** its outage comes at 15 s, and not 5. The old plan showed a real cost of short corrections, and is kept as an expected failure |
| `blackbox.py`'s `pulls` | stricter of the pull, which nobody repeats now. It no longer asks a restored maker to stay halted. It has not passed |
| the schedules that refuse slots | five, as before, but three are other seeds. Why those refuse was not looked into |
| leads, waves of writes, viewing keys, slices | as strict |

Two tests of collusion forged the wrong gate after panels came. CI found that, and this reading did not.

## Not read
- The kernels' arithmetic, `alloc`, and the algebra of the new folds. Their tests compare them with the plain forms.
- `net`'s windows, and the relays' rounds of writes.
- The desk, FIX, Python, units and blocks, and their restated tests.
- The calendar, and what clients and makers do in a pause.
- The vault's command line and trial, and the custodian's batches over HTTP. The contracts were read once, and that is no audit.
- Whether leaving a laggard out for up to 128 slots leaves the triples that include it with no stock. A run on real processes suggested that, and the working stock is only 120.
