# K28: checks that were loosened after they had failed

**How it showed.** By reading the history of the tests. There were 19. A second reader has judged those that are called *wrong before*, [below](#a-second-reading).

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
| 14 | a full disk; a stale committee | wrong before; open | An order whose slot cannot be noted on the disk could use a pad twice after a restart. A client from which both relays hide the committee says `unknown`: that is O9 |
| 15 | findings that were mended | wrong before | Only an omission can be mended, and only once what was missing has come and been verified (`Report::standing`). The colluders' slot never gets one, and exactly that one must stand |
| 16 | the size of a full-size run | no fault test | It is a record of a cost, and has risen again with the fixes for leaks |
| 17 | a maker's return | as strict as P43 | P43 allows a slot more for each sixteen missed. That allows about four slots before them, and the check five seconds |
| 18 | daemons that were struck; orders turned away | **strict** | Mended with the first fixes: `orders_are_taken`, and `answers_come_in_time` |
| 19 | `check.py --same-traffic` | **strict** | Every slot of every node and relay must be the same to the byte, each in its own place. A machine so busy that proofs are shared out fails it, as their crews then depend on timing. **Its one run so far failed:** with 40 traders and 8 slots, one relay sent 447 messages in the last slot, not 470. The check was wrong there. A process of clients leaves once either relay has sent it the last fingerprints, which are one message for each account, and 23 is one process of 20 traders and the 3 makers. So in the last slot alone a relay may now send up to one fewer for each account. That is from the code, and the run has not been repeated |

**A dead node's fine after an outage.** `check.py` and `silence_is_slashed` ask for it after a gap of some 15 slots, and since K2 it can take 52 beats. They are right, and stay: P70 says that a gap over the tolerance costs a tenth, and P71 leaves out only
the outage itself. A node that is dead for under 52 beats after an outage, and then comes back, pays nothing. That is left of K2.

## A second reading
By reading alone, and by somebody who wrote none of the changes.

| # | verdict |
| --- | --- |
| 2 | Confirmed, for slots that cannot be finished by their deadlines. It also excuses those that could be with under a slot to spare, so it is still looser than it need be |
| 6 | Confirmed that the old check was wrong. The new one is not as strict: it asks nothing of a lie that lasts under three slots, nor, without `catch_all`, of most lies once three nodes are struck. So it is open |
| 7 | Confirmed. A quitter can do just what an honest node with short gaps does, and P70 fines only a gap over the tolerance |
| 10 | Confirmed. 24 runs need 31.2 s, and the bound comes from the prices, and not from what the scheduler achieved |
| 11 | Confirmed. Nothing promises slot 31. `trading_resumes` does apply to this plan, and the test still asks for the parent and the proof |
| 14 | The full disk is confirmed: P36 promises cover. **The reason for the stale committee is rejected.** The validators certify the verdict, and it says `below_floor`, so `refused` would be no guess. The client says `unknown` because it cannot read the rest of that result. That is a loss since 53b2917, though of no guarantee: two relays that hide the committee can as well hide the verdict. It is open, with O9 |
| 15 | Confirmed. If the colluders' finding were ever called mended, it would be missing from those that the test expects |
| 17 | **Rejected as argued.** The sentence in `making.md` came in 6ce59ad, with the check's allowance and after the failures, so it cannot vouch for it. The check does hold the daemon to P43, to within a slot, and a client takes only sixteen slots at once. So it stays, as a cost that was found, and not as a check that was wrong |
