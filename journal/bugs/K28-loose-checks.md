# K28: checks that were loosened after they had failed

**How it showed.** By reading the history of the tests. There were 19. No second reader has yet confirmed those that are called *wrong before*.

| # | check | state | how, or why |
| --- | --- | --- | --- |
| 1 | the pinned `--costs` seeds | open | They are K5's expected failures |
| 2 | `overpriced` | wrong before, in part | Machines that need over a slot for each run fall behind without bound, so no scheduler meets every deadline. Its margin of one slot is still loose: see 9 |
| 3 | `is_understocked` | **strict** | It excused any slot that was never tried. Now the ledger must really have lacked a tape or sheet for it, or three or four nodes be left with stock that they cannot prove with. `a_needless_refusal_is_noticed_however_small_the_stock` plants five reasons |
| 4 | `awaits_release` | open | Two nodes must not be able to release a result, and a verdict is never taken back. `a_result_or_a_refusal_comes_within_the_bound_though_five_nodes_stop_at_the_verdict` is expected to fail |
| 5 | `has_run_tampered` | not reached | Asked of a triple's unfinished run too, it now passes `--tampered 158`, for which it was narrowed. No more schedules were tried, so it stays |
| 6 | an offender must have had the chance | wrong before, and now too wide | A plan to lie is no lie if no job ran. Without the three slots and the two nodes, 109 of 111 plain schedules pass. In 18 and 64 every slot of the fault was refused. The right check would record each false message, and was not reached |
| 7 | a node that quits every job | wrong before, and open | An honest node with short gaps misses 15 runs too, and must lose nothing. What is left has `a_node_that_quits_every_run_pays_in_the_end_though_it_rests` |
| 8 | a gap of just twelve beats | **strict** | Ending the gap at the very close was tried, and failed once the schedules were redrawn: the receipt races with the seal, and the gap is 11.5 s against a tolerance of 10. The test now has both ends, and at the close allows a fine only in a seal that lacks the receipt |
| 9 | a run of 4.8 s | open | It is given up at 4.6 s, to save the next slot. `a_run_that_would_end_just_before_its_deadline_keeps_its_slot` is expected to fail |
| 10 | an overloaded venue | wrong before, and **strict** | 24 runs of 1.3 s do not fit in 28 s, so it cannot refuse nothing. It must now serve as many as `least_run_ms` leaves time for: 15, and not 12 |
| 11 | a squanderer among three | wrong before | Asked for slot 31 again, it fails: the first result is in 34. The stock of 24 has run out when five are back in slot 29, and a corrupt member may hold up a making for five slots. So 31 is the luck of the first crew. The promise is 30 s, which `trading_resumes` asks of this run |
| 12 | the limit on openings | **strict** | `the_worst_that_two_nodes_can_do_takes_just_nine_openings` reaches the ninth, asks that there be no tenth, and that every result be proved. A spoilt guarded proof still needs five nodes, by the rule |
| 13 | leaving before the outcome | **strict** | The case was restored with the first fixes |
| 14 | a full disk; a stale committee | wrong before | An order whose slot cannot be noted on the disk could use a pad twice after a restart. A client from which both relays hide the committee cannot check the verdict, so `refused` would be a guess: that is O9 |
| 15 | findings that were mended | wrong before | Only an omission can be mended, and only once what was missing has come and been verified (`Report::standing`). The colluders' slot never gets one, and exactly that one must stand |
| 16 | the size of a full-size run | no fault test | It is a record of a cost, and has risen again with the fixes for leaks |
| 17 | a maker's return | wrong before | `making.md` promised a slot more for each sixteen missed, and so does P43. That allows about four slots before them, and the check five seconds |
| 18 | daemons that were struck; orders turned away | **strict** | Mended with the first fixes: `orders_are_taken`, and `answers_come_in_time` |
| 19 | `check.py --same-traffic` | **strict** | Every slot of every node and relay must be the same to the byte, each in its own place. A machine so busy that proofs are shared out fails it, as their crews then depend on timing. **Its one run so far failed:** with 40 traders and 8 slots, 71 of 72 rows were the same, and one relay sent 447 messages in the last slot, not 470. Probably traders had their last proof from the other relay and left. That is not shown, and not mended |

**A dead node's fine after an outage.** `check.py` and `silence_is_slashed` ask for it after a gap of some 15 slots, and since K2 it can take 52 beats. They are right, and stay: P70 says that a gap over the tolerance costs a tenth, and P71 leaves out only
the outage itself. A node that is dead for under 52 beats after an outage, and then comes back, pays nothing. That is left of K2.
