# K28: checks that were loosened after they had failed

**How it showed.** By reading the history of the tests. There were 19. A second reader has judged those that are called *wrong before*, [below](#a-second-reading).

| # | check | state | how, or why |
| --- | --- | --- | --- |
| 1 | the pinned `--costs` seeds | open | They are K5's expected failures |
| 2 | `overpriced` | wrong before, and **strict** | Machines that need over a slot for each run fall behind without bound, so no scheduler meets every deadline. It now excuses no more slots than the best one would refuse, which serves each that can end by its very deadline. The margin of one slot only says which those may be |
| 3 | `is_understocked` | **strict** | It excused any slot that was never tried. Now the ledger must really have lacked a tape or sheet for it, or three or four nodes be left with stock that they cannot prove with. `a_needless_refusal_is_noticed_however_small_the_stock` plants five reasons |
| 4 | `awaits_release` | cannot | Two nodes must not be able to release a result, so a third must act. If it does so while the slot can still be refused, a refused slot's outcomes can be read. If it waits until the verdict cannot be taken back, it may stop just then. Only nonces that the validators held in trust would get round that, and nothing would keep them from releasing a refused slot's. `a_result_or_a_refusal_comes_within_the_bound_though_five_nodes_stop_at_the_verdict` is expected to fail |
| 5 | `has_run_tampered` | **strict**, given witnesses | A triple's unfinished run counts again, as one lie under 6 |
| 6 | an offender must have had the chance | wrong before, and **strict**, given witnesses | A plan to lie is no lie if no job ran. The record now has each false header, and [one is enough](#one-lie-is-enough), however many nodes are down. `a_single_lie_that_goes_unpunished` plants four |
| 7 | a node that quits every job | wrong before, and open | An honest node with short gaps misses 15 runs too, and must lose nothing. What is left has `a_node_that_quits_every_run_pays_in_the_end_though_it_rests` |
| 8 | a gap of just twelve beats | **strict** | Ending the gap at the very close was tried, and failed once the schedules were redrawn: the receipt races with the seal, and the gap is 11.5 s against a tolerance of 10. The test now has both ends, and at the close allows a fine only in a seal that lacks the receipt |
| 9 | a run of 4.8 s | [mended since](K66-a-run-cut-short.md) | It is given up at 4.6 s, to save the next slot. Until a run ends, nothing tells it from one that never will, so wherever that moment lies before the deadline, some run just misses it. `a_run_that_would_end_just_before_its_deadline_keeps_its_slot` was expected to fail |
| 10 | an overloaded venue | wrong before, and **strict** | 24 runs of 1.3 s do not fit in 28 s, so it cannot refuse nothing. It must now serve as many as `least_run_ms` leaves time for: 15, and not 12 |
| 11 | a squanderer among three | wrong before | Asked for slot 31 again, it fails: the first result is in 34. The stock of 24 has run out when five are back in slot 29, and a corrupt member may hold up a making for five slots. So 31 is the luck of the first crew. The promise is 30 s, which `trading_resumes` asks of this run |
| 12 | the limit on openings | **strict** | `the_worst_that_two_nodes_can_do_takes_just_nine_openings` reaches the ninth, asks that there be no tenth, and that every result be proved. A spoilt guarded proof still needs five nodes, by the rule |
| 13 | leaving before the outcome | **strict** | The case was restored with the first fixes |
| 14 | a full disk; a stale committee | wrong before; open | An order whose slot cannot be noted on the disk could use a pad twice after a restart. A client from which both relays hide the committee says `unknown`: that is O9. To report such a slot unread would let the relays choose which fingerprints a client never checks, and they could still hide the verdict. It was not tried. `a_slot_below_the_floor_is_reported_so_though_both_relays_hide_the_new_committee` is expected to fail |
| 15 | findings that were mended | wrong before | Only an omission can be mended, and only once what was missing has come and been verified (`Report::standing`). The colluders' slot never gets one, and exactly that one must stand |
| 16 | the size of a full-size run | no fault test | It is a record of a cost, and has risen again with the fixes for leaks |
| 17 | a maker's return | looser than P43, by a slot | P43 allows about four slots, and one more for each sixteen missed. The check allows five seconds and the same, and since [C3](C3-a-pad-used-twice.md) a start does take about five. Without the slot for each sixteen it would ask a client to read any absence at once, which none can. `a_maker_quotes_again_in_the_fourth_slot_after_its_start` is expected to fail |
| 18 | daemons that were struck; orders turned away | **strict** | Mended with the first fixes: `orders_are_taken`, and `answers_come_in_time` |
| 19 | `check.py --same-traffic` | **strict** | Every slot of every node and relay must be the same to the byte, each in its own place. A machine so busy that proofs are shared out fails it, as their crews then depend on timing. **Its one run so far failed:** with 40 traders and 8 slots, one relay sent 447 messages in the last slot, not 470. The check was wrong there. A process of clients leaves once either relay has sent it the last fingerprints, which are one message for each account, and 23 is one process of 20 traders and the 3 makers. So in the last slot alone a relay may now send up to one fewer for each account. [It has passed since](#the-same-traffic) |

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

Checks 2, 5 and 6 were tightened after that, and yet another reader judged them. Neither change is looser anywhere.
- 2 excuses only some of the slots that it did. `a_refusal_that_slow_machines_had_just_enough_time_to_avoid` plants a refusal on each side of the new bound.
- 5 and 6 only add grounds on which the whole bond is asked for. Where one displaces the check of silence, that asked for less.

## Disks and memory
The check from outside, `disks_stay_flat`, failed in a long run and was replaced by `servers_stay_flat`. Somebody who wrote neither has compared them, by reading.
- The old one was wrong. It asked for a flat disk a minute after `keep_minutes`, but nodes keep proofs for twice the stock's slots longer (`upkeep::prune`).
- The new one is as strict wherever the old one was right: the same tenth, from the same moment for all but proofs, and for the whole disk once it is full. It also judges validators' disks, and memory.
- Until then only the *slots* with proofs are counted, and not their bytes. So a run says nothing of the whole disk unless it lasts three minutes beyond that.
- A record from before the change has no weights, so it gets no verdict. The run that failed also grew by 250 MB *after* it was full, as two nodes came back. The change does not explain that, and only a new long run can clear it.

## One lie is enough
Checks 5 and 6 were first made as strict as P11: any false header, receipt or vote that a node signs must cost its bond. That ran on the 214 schedules among the first 120 plain, `--tampered` and `--forging` ones in which the old check asked less.
Four failed, `--forging` 0, 72, 95 and 115, each for a wrong vote in a triple, which is [K9](K9-lies-that-keep-the-bond.md). No false header went free.

No venue could keep that for ever, as all who heard a lie may die before they read it. So the check that stays asks for **witnesses**: four of a full crew, or the rest of a whole one, who took part in that round and whom nothing befell from that job on.
It asks nothing of a triple's run that followed a lost one, nor of a sheet made by five. Two receipts need one of them in a seal, a wrong vote needs four honest ones, and both need a ledger that did not stall. All that was asked before is still asked.

## The same traffic
At 943016f, on four cores of a busy machine, with a peak of 50, and no orders against 50 a slot.

| traders, makers, assets | slots | outcome |
| --- | --- | --- |
| 4,000, 120, 32; and 1,000, 120, 32 | of 1 s; of 3 s | The cores were saturated, and both were stopped in their idle runs |
| 400, 12, 4 | 60 of 1.5 s | **Fails.** Both runs fell behind and refused slots, the idle one too, and nodes differ from slot 3 on |
| 400, 12, 4 | 24 of 5 s | **Passes.** The two `traffic.csv` have the same 216 rows, to the byte, the last slot's too. 791 of 1,200 orders filled |

So it has not yet passed with 4,000 traders since it was made strict.

## Tests that are gone
Ten names have gone since f2952bd. They were judged by somebody who wrote none of the changes.

| the old test | went in | its successor | verdict |
| --- | --- | --- | --- |
| `a_venue_whose_runs_outlast_their_slots_still_serves_half_of_them` | 0d21a3b | `…_serves_as_many_as_it_has_time_for` | Loose. Stricter now: 15 and not 12. That comes from the prices, so the floor of 12 was put back beside it |
| `absences_from_half_the_slots_are_free_and_a_gap_that_was_fined_is_not_counted_again` | 28c48bf | `absences_are_free_and_a_gap_that_was_fined_is_not_fined_again` | Only renamed |
| `an_inquiry_lasts_until_a_member_of_the_failed_crew_is_convicted` | aada3da | `an_inquiry_runs_its_course_whoever_is_convicted_meanwhile` | Wrong: it asked for what let [a second liar](L6c-the-second-liar.md) go free. As strict, and it still asks that the inquiry end |
| `an_order_that_a_crash_kept_back_is_tried_again_once_its_slot_shows_cover` | 6816151 | `an_order_that_a_crash_kept_back_ends_once_its_slots_show_cover` | Wrong: a backup that lacks a stop looks like that crash, so an order that was called `unfilled` could trade. The retry is a [recorded cost](O1-filled-called-unfilled.md). The successor did not ask for the order's reason, and now does |
| `neither_a_second_chance_nor_a_saboteur_among_three_costs_more_than_it_may` | 76a41cf | `a_second_chance_costs_no_more_than_it_may`, `a_saboteur_among_three_costs_no_more_than_it_may` | Right. It was split, with the same two plans. The second was expected to fail for a time, and no longer is |
| `none_of_a_nodes_last_1024_away_notices_can_be_replayed_and_no_more_are_remembered` | 28c48bf | `no_away_notice_is_taken_twice_whatever_its_date_and_the_next_can_always_be_dated` | Wrong: it asked that the oldest [could be replayed](L7-replayed-away-notices.md). Stricter on replays, but it had lost the bound on what is remembered, which is now back |
| `sending_only_away_notices_is_silence_in_the_end_however_they_are_spaced` | 28c48bf | `sending_only_away_notices_costs_nothing_and_every_slot_shows_as_an_absence_however_they_are_spaced`, `an_away_notice_buys_one_tolerance_and_no_more` | Wrong by P8: an honest node whose [gaps are all short](O6a-gaps-that-recur.md) sends the same. No successor can be as strict. Its claim lives on in `a_node_that_sends_only_away_notices_pays_in_the_end`, which is expected to fail |
| `ties_between_makers_do_name_the_one_on_the_best_rung` | 5a8f6ea | `ties_do_not_name_a_maker_who_is_on_the_best_rung_in_each_of_3000_slots`, `without_the_makers_keys_ties_name_it_within_a_minute` | Wrong: it pinned a leak. The first asks the opposite, of the real circuit, and the second keeps the attack |
| `under_half_a_percent_of_orders_are_busy_at_the_peak` | 9e9c05e | `no_order_is_busy_at_the_peak` | Right. Stricter now: none, in the same four venues |
| `without_the_blocks_keys_ties_name_it_within_a_minute_or_two` | 9e9c05e | `without_the_lanes_keys_ties_name_it_within_a_minute_or_two` | Only renamed |

## Floods that are run by hand
Nine tests in `cli/tests/hostile` were ignored, until [venues had cores of their own](../ci.md#cores-of-their-own). Each one's fix was taken out, and these tests, which CI runs with no venue, then failed.

| by hand | what was put back | what failed |
| --- | --- | --- |
| the two `one_false_certificate` | a check of the certificate for each seal | `a_false_certificate_is_checked_once_however_many_seals_it_announces` |
| `one_frame_from_an_archive` | any frame is decoded | `an_archive_that_is_called_cannot_have_its_caller_decode_what_it_did_not_ask_for` |
| `a_strangers_frame` | the same | `a_kind_or_a_length_that_the_sender_may_not_send_is_never_decoded` |
| `a_stranger_who_asks_for_proofs` | no budget for all guests | `guests_that_never_read_hold_one_budget_between_them` |
| the three `a_stranger_who_floods_two_validators` | one queue for everybody | `a_flood_of_guests_or_from_one_peer_costs_the_others_about_as_long_as_their_own_letters_take`, `a_listed_peers_message_passes_all_that_guests_have_waiting` |
| `idle_connections_to_the_validators` | no call is taken while every place is | `idle_connections_make_way_for_a_listed_peer` |

The lesser parts of those fixes, such as the guests' own threads, were not taken out.
