# The open bugs: their tests, and why each is open

[The known issues](../../docs/known-issues.md) tell users of these bugs. This list is for whoever takes one on. Each test runs in CI and, unless its row says otherwise, is expected to fail. The names in brackets are those of [the promises](../../docs/promises.md), or of [the bugs' files](README.md).

## Where the requirements ask for more than this design gives
| required | what happens | why | test |
| --- | --- | --- | --- |
| a result within a bound, or a refusal | `unknown`, while the ledger or both relays are out of reach (O9) | the slot may have been decided, so a refusal could be a wrong answer | `a_result_or_a_refusal_comes_within_the_bound_while_the_ledger_is_down` |
| any three can finish | only while the stock lasts: two minutes by default. With `deep_reserve`, every slot for an hour and then one in 19 for a day | a product of shares takes five nodes. Three would need another kind of preprocessing: possible, and not tried | `any_three_nodes_finish_every_slot_however_long_they_are_alone` |
| nothing confirmed is lost | the balances are, if five nodes lose their keys at once | whatever could rebuild the keys could read everything | none |
| nobody learns that a trader asked | relays that drop chosen traders, with a maker, name one of 40,000 who keeps asking in 16 slots (C7) | whoever can cut a trader off can watch its fills stop | `relays_that_drop_chosen_traders_cannot_name_one_that_keeps_asking` |
| a node that computes wrongly is caught | not if it does only what an honest node can be made to seem to do | [no protocol could punish these](../../docs/security.md#what-costs-no-bond-and-why) | `a_node_that_keeps_its_part_in_every_job_from_a_peer_pays` |

## Open bugs
**Left** is what remains of a bug after a fix. **Cannot** means that no fix is possible, as the row or its file in the journal argues.

### The vault
| what happens | state | test |
| --- | --- | --- |
| A changed final block that removes a deposit leaves it credited. The custodian bears that | [cannot](vault-9-a-moved-deposit-and-another-folder.md): the credit may have been traded or withdrawn | `a_deposit_that_a_changed_final_block_has_replaced_costs_the_custodian_nothing` |
| By reading, a deposit that a changed final block has moved is credited twice if three witnesses speak from views that lack its first credit | [left](vault-9-a-moved-deposit-and-another-folder.md): a sighting would have to name the arrivals before it | `a_moved_deposit_is_credited_once_though_three_witnesses_lag` |
| Once a large payment has taken the daily cap, others wait up to a day, and longer if its owner brings each part first | [left](vault-7-smaller-faults.md): it takes another contract | `a_small_payment_does_not_wait_for_a_cap_that_a_large_one_has_taken`, `a_small_payment_waits_a_day_at_most_though_each_part_of_a_large_one_is_brought_first` |
| `bond` pays into the vault that its genesis file names, though that serves another venue. The bond goes back when that venue lets it lapse, or is wound up | [left](vault-7-smaller-faults.md): the vault's program cannot hash a genesis file | `no_bond_is_paid_into_a_vault_that_serves_another_venue` |
| Sustained dust for one balance delays its owner's transfers by 64 slots, and sends its deposits back | [left](vault-8-dust-held-everybody-up.md): a run may already have a queued transfer, so none is added to | `sustained_dust_delays_an_owners_withdrawal_by_only_a_few_slots`, `an_owners_deposit_is_credited_under_sustained_dust` |
| Balances that 671bc2d0 credited as another token's asset are not moved | [left](vault-3-a-token-tied-by-its-place.md) | none |
| A false arrival that a venue of format 4 took stops the vault until its line is written in `arrivals.jsonl` by hand | [left](vault-2-a-false-arrival-locked-it.md): that format's auditors noted none | none |
| By reading, once a successor has moved to a vault, `status` may not show the bonds that the bank still holds | open: the ledger keeps one bond for each operator | none |

### Restores and standbys
| what happens | state | test |
| --- | --- | --- |
| A snapshot of the file system, or a declared standby, undoes a brake whose answer was `not_saved` | cannot: nothing outside that disk has it | `a_halt_that_the_ledger_has_yet_to_confirm_outlasts_a_snapshot` |
| A maker that lacks no confirmed brake quotes again by itself after a snapshot is rolled back, and after any restore if it has `standby = true`. A backup that is copied over a folder whose `brakes` has not been written since counts as a snapshot (P155) | cannot: they look just like a crash or a failover | `a_maker_that_lacks_no_confirmed_brake_is_held_after_a_snapshot_or_a_restore_beside_a_declared_standby` |
| A standby that holds, and whose packets always reach the relays first, keeps the running daemon from trading until one is stopped. That one says so in `trouble` | left: it never sees the other's packets | none |
| A block stops at a hand-back, at a failover to a copy from before the last restart, and after a restore that makes the daemon hold, though nobody cancelled it (P281) | [left](a-block-came-back-with-the-hand-back.md): the other daemon may have said that it had ended | none |
| A tool that opens `records` anew for each part can make a copy that is refused as damaged | left | none |
| After a sequence reset or a restore a FIX report can come again, with PossResend (P39) | cannot: the daemon does not know what the engine has read | none |
| An order that never reached the market can lose its `reason` in a restore (O7) | cannot | `a_backup_gives_an_order_that_was_not_served_the_reason_that_it_was_told` |
| A backup from before a lost journal raises a false alarm for the packets in between. So does a daemon on an old or empty disk whose clock is slow, if both relays replay its past and it can reach no validator, or its clock is put right before it has asked one. So does one whose first slot is refused at the deadline, if the relays hide that the ledger and its earlier life were ahead (D5) | cannot: each looks just like a thief | `a_backup_from_before_a_lost_journal_raises_no_alarm`, `a_replayed_past_raises_no_alarm_in_a_life_that_can_reach_no_validator`, `a_replayed_past_raises_no_alarm_in_a_life_whose_clock_is_put_right_after_it_has_begun_to_send`, `an_earlier_lifes_order_raises_no_alarm_if_the_first_slot_was_refused_only_at_the_deadline` |

### Orders and doors
| what happens | state | test |
| --- | --- | --- |
| A FIX cancel acts at once, but its answer waits if the disk first stalls on that session's own messages | one fix failed: it repeated reports after a plain crash | `a_cancel_over_fix_is_answered_though_the_write_that_hangs_is_its_own_sessions` |
| A FIX mass cancel acts at once, but has only a News while the ledger is out of reach, even with no block here (P131) | [cannot](a-resent-order-outlasted-a-cancel-of-all.md): a standby may be working one | `a_mass_cancel_over_fix_acts_and_has_only_a_news_while_the_daemon_is_out_of_touch`, which passes, shows it |
| An order that no slot served stays `unknown` while its daemon is held or cut off, or no seal has noted its ending (P5, P26) | [cannot](endings-told-before-the-ledger.md): until then a standby could take its id | none |
| A halt acts at once, but is saved and answered only after earlier calls | [left](cancelled-orders-written-again-and-again.md) | none |
| `fills --date` has days of UTC, and not the venue's trading days | [left](the-desk-ignored-the-venues-hours.md): its callers' books rest on them | none |
| After damage to `records.index`, later calls say that the disk failed. A restart mends it | [left](a-damaged-index-hid-an-id.md) | none |
| A block can trade between a restart and the Logon that brings a queued mass cancel | [left](fix-cancels-that-missed-a-block.md): nothing has told the daemon yet | none |
| The blocks of a token that was revoked under format 4 go on, if the records lack their cancel (P134) | [cannot](a-revoked-tokens-block-resumed.md): that format's file does not say whether its work was to be kept | none |
| A slice that is found after a restore has OrdStatus 2 if the records lack its block, and may have 1 if they have yet to read an earlier slice's slot, whatever its ExecID had (P376) | [left](a-slices-fill-had-two-statuses.md): no packet says that it is a slice, or the last | `a_slice_is_found_with_the_status_that_its_fill_had_though_the_backup_lacks_its_block` |
| A block that ended before any slice is gone from the page after a reload | [left](pages-five-untruths.md): the daemon lists only working parents | none |
| A token that may trade can be first to use a SenderCompID that no token is named after. The engine that it was meant for is then refused (KN18) | left: that looks just like a desk that has changed its token | `an_engine_gets_its_sender_comp_id_though_its_token_has_another_name_and_came_second` |
| Two nodes and the relays can keep a placed order out of its slot. It ends as `expired`, on certified evidence, and nobody pays (N7) | cannot | `a_placed_order_is_not_missed_unless_a_node_pays_for_it` |
| An order in slots that only an archive has is `unknown` until after later results (D2) | cannot | `a_fill_that_only_an_archive_has_is_told_before_later_results` |
| A daemon whose clock was two to four seconds fast, and is put right, takes orders or quotes only up to eight seconds later. It sits out the slots that it had sent for or reserved (C3) | left: not tried | `a_life_that_follows_one_with_a_fast_clock_and_has_its_disk_is_served_as_soon_as_any` |
| A maker quotes again five slots after its start, and not four. A client from which both relays hide a new committee says `unknown` of a slot that was below the floor (K28) | left: not tried | `a_maker_quotes_again_in_the_fourth_slot_after_its_start`, `a_slot_below_the_floor_is_reported_so_though_both_relays_hide_the_new_committee` |
| A spreadsheet that opens the export may read an id such as `0012` as a number | cannot, without changing the id for programs | `the_csv_has_no_id_that_a_spreadsheet_takes_for_a_number` |
| A fill that f41fdff8 misdated after a set-back of the ledger's time keeps that time. One that `succeed --ledger` reads is misdated if its proof came after a set-back (machines 1) | left | none |
| A relay and the price source pass over `archives`, and any role but a node or validator passes over `keep_minutes = 12`. The custodian's and auditors' commands do not check their settings against their role | left: the manual of f41fdff8 allowed the first, and its `up` wrote the second | `a_relay_refuses_every_setting_that_it_has_no_use_for` |
| By reading, the thresholds of `BondAtRisk`, a reference's usual age and the jump guard's window count slots, and so last a quarter as long in slots of 250 ms. A validator that stands aside still reports that it votes | open | none |
| The genesis file fixes the zone's rule and the holidays, and nothing compares them with a later database | open: only a succession changes them | none |

### Money
| what happens | state | test |
| --- | --- | --- |
| With `--no-other-share`, or with three old backups given as validators' data, the last resort can lack results that no copy, archive, book or share's node has (M4, Q1) | cannot | none |
| With `--no-other-copy` or `--lost-validators`, a result that was only pledged is still refused until `seen-*` is moved aside | cannot | none |
| Books that 671bc2d0 left with a false `taken` are refused until a backup is put back | [left](books-6-an-answer-to-another-request.md): they look just like those of a ledger that was rolled back | none |
| A voucher that the ledger has forgotten cannot get a newer second auditor's signature, so it is paid by hand, under its id | [left](books-7-a-forgotten-voucher-failed-its-check.md): auditors sign only what the ledger keeps | none |
| `voucher --offline` cannot check an asset that was listed later | [left](books-3-the-payer-was-misinformed.md): no signature ties its place to its symbol | none |
| A thief's listing stays, and so does a delisting whose notice has run out | [left](books-4-a-thiefs-delisting.md): a listing can have deposits at once, and daemons keep its symbol | none |
| Over 512 deposits for one balance delay the rest of a batch | left: a slot applies one transfer to each balance | none |
| A deposit's reference has no limit on its length | open | none |
| By reading, a custodian's auditor that has lost `audit/` can need longer to catch up at full size than the venue waits for it, so slots are refused meanwhile, unless a second auditor runs | left: it must verify every slot again, unless a person accepts them | none |
| A state that a halt could go back to is lost if all seven nodes' disks are changed within `backlog_slots` of its result, or if two archives that every node names both lose or withhold it | left: to copy each state at once would cost 8.7 MB a slot for each archive | none |
| Lost books cannot get back a predecessor's verdict that was given and forgotten within one of the archive's segments, which takes over 1,000 verdicts in one. They are then refused as lacking it | left: an earlier format's program reads only whole segments | `lost_books_get_a_predecessors_verdict_that_was_given_and_forgotten_within_one_segment` |

### The ledger
| what happens | state | test |
| --- | --- | --- |
| A seal is 500 ms late if two of its leader's links stall | [a patch](two-stalled-links-lose-a-view.md) has not run on real processes | `links_to_two_validators_that_stall_for_a_retransmission_cost_no_whole_view` |
| Validators with old disks start a second history if three operators vouch for backups, or all four are put back, and no node that they hear has a later block (V5) | cannot | `a_quorum_with_old_disks_waits_though_it_is_vouched_for_and_five_nodes_know_no_better`, `the_ledger_is_not_founded_again_if_every_validators_backup_is_from_before_the_first_block` |
| A node takes a long second history for the true one if running copies of all the nodes, or their receipts played again, have signed for it, and no two validators that it reaches still know their own block at the height where it stopped: they have since lost their disks too, or lie, or some 160 million blocks have passed (V5) | cannot, as a node with an old disk must go on by itself on just that evidence | `a_node_takes_no_part_in_a_fork_that_all_have_signed_though_the_validators_have_since_lost_their_disks` |
| A validator with an old journal can vote twice, beside a corrupt colleague and a partition (KN5) | cannot among four | none |
| Two running validators with one key count as a corrupt one (KN3) | left: not tried | none |
| After a power cut of the nodes too, three validators wait for the fourth or for their operators' word (KN15) | cannot: tried, and a restored site then lost results | `a_quorum_with_old_disks_waits_though_nobody_who_knows_better_is_up`, which passes, shows the wait |
| After three validators' bad links heal, the ledger can stand for over 30 s if the fourth is lost just then (core 12) | left: 39 s once on real links, after a fix | none: on virtual time it takes 21 s at most |
| A validator that lets a block through every two seconds, or sends each at the last moment, still costs up to 500 ms in its turns. An honest one on a bad link looks the same (K13) | left | `a_validator_that_sends_a_block_only_now_and_then_is_soon_skipped` |

### History
| what happens | state | test |
| --- | --- | --- |
| While no archive runs, one or two nodes, or one validator of four, that run out of room before the rest stop no trading. Each halts once its disk is full, and a node is then fined for silence | open | `no_packet_is_taken_while_two_nodes_have_no_room` |
| An archive cannot read a predecessor's record of an earlier format. It finds holes and damaged proofs there, and any change since it first saw the record. Other earlier damage, a proof that it or its peer never had, or a false copy from a peer, is found only by an audit | open | `an_archive_that_is_filled_from_one_which_never_had_a_proof_of_an_earlier_format_misses_it` |
| A node neither mends nor counts a damaged tape or proof of a past slot, and finds damage that comes while it runs only when it uses the file | open | none |

### Succession
| what happens | state | test |
| --- | --- | --- |
| A successor can admit an account's first key again, if that was replaced at a venue of format 2 or 3, or one that 671bc2d0 has succeeded | left: those estates lack the key | `an_accounts_replaced_key_is_not_admitted_after_an_estate_of_format_3` |
| `--lost-validators` allows a rival successor, which cannot be ruled out without stranding venues. `accept_unfinished` trusts the signers (KN6) | open | none |
| If a venue of format 4 or earlier crashed before any validator had stored its last certificate, no viewing key exports that block's fills (emergencies 5) | left: only that format's program reads its blocks, and it takes none without a certificate. `succeed` and `audit` say so | none |
| No successor can change the bond. A venue of format 2 that has already raised it fines its older operators less for silence, or not at all | open | none |
| Until a venue of format 1 or 2 is upgraded, its own program makes its viewing keys, and leaves out an old epoch whose committee the archive has lost | open | none |

### Leaks
| what happens | state | test |
| --- | --- | --- |
| Relays that keep back an outcome, and release it before the daemon is behind, stop a resting order's tries meanwhile. Its cover still counts towards the floor (C7) | left: a mark would have to stop all orders whenever one result is late | `a_trader_whose_outcome_the_relays_delay_does_not_count_towards_the_floor` |
| A fill names a trader to its maker if, by the public deposits, nobody else could afford it (C8) | not tried. It would take hidden deposits | `a_fill_does_not_name_the_only_trader_that_could_afford_it` |
| A maker names a trader who keeps asking by the slots that it happens to miss, with no relay's help: one of 40,000 in about 2,000 slots, if each misses one in 1,000 (C9) | cannot, as with C7 | `a_trader_that_keeps_asking_is_not_named_by_the_slots_that_it_happens_to_miss` |
| A relay sees that a daemon's records were over eight slots behind at a crash (C10), or took over 250 ms to open (stress 6) | left | none |
| If the validators take over 5 s to answer, a daemon whose settings name a newly listed asset calls its relays later than others (P6) | [left](a-start-showed-a-limit.md) | none |
| While two daemons run with one key, relays can tell whether one lacks a brake of the other's, as it then hangs up. A maker's reached cap is such a brake. An order is none | left: a held daemon that stayed would keep the other from trading | `relays_cannot_tell_whether_one_of_two_daemons_lacks_a_brake` |
| An owner with as many accounts as the peak can tell whether anybody else asked, though not who (C2) | cannot | `as_many_accounts_as_the_peak_cannot_tell_whether_anybody_else_asked` |
| By reckoning, a maker's balances show one bit about an order's lane in one fill of 8,000. [No use of that is known](../attack-review.md) | left: not tried | none |
| A maker's withdrawal that its balance covered, but for fills that it had not yet been told of, stops its quotes for a slot as if it were to be paid, and is then refused | cannot, in 18 rounds: those fills are cleared after the quotes are judged | `a_withdrawal_that_only_pending_fills_leave_uncovered_changes_no_word_but_its_verdict` |
| A stolen token can still halt, pull or cancel, from a socket that is closed at once. It also works through a proxy, or from another machine with `--allow-remote` (T12) | left | none |
| Whoever has a copy of a node's `key` is still handed its seat's secrets. `KeysHandedOver` fires (KN10) | open | none |
| A node that is down keeps a spare key, which with its `key` [opens the epochs that it missed](../../docs/security.md#a-node-that-is-down), though the others have erased them (R2) | cannot, while any three operators must be able to give the balances | none |

### Bonds
| what happens | state | test |
| --- | --- | --- |
| A node that reaches no validator and no peer is fined, with only `LedgerStalled` | cannot | `an_honest_node_that_reaches_nobody_keeps_its_bond` |
| By reading, a node or standby that restarts while it reaches no validator is fined if no peer is at the address that the genesis file lists, or if it joined later and its clock is behind its last notices (K2d) | [left](outages-3-and-4-a-standby-was-only-a-guest.md) | none |
| A faulty release that differs only in work which the self-test does not reach can cost an honest node its bond (K25) | left: a test shows only what it runs | none |
| A false proof is too long to bring to the ledger in a successor that keeps room for over about 250,000 traders, by a reckoning that predates today's larger circuit. The custodian's auditor still refuses it | left: it needs [longer blocks and frames](../what-a-word-costs.md#larger-venues) | `a_successor_that_keeps_room_for_280_000_traders_can_be_brought_a_false_proof` |
| A node that sends only away notices, or only late receipts, pays nothing. An honest one with short gaps looks the same (O6a) | cannot | `a_node_that_sends_only_away_notices_pays_in_the_end`, `a_node_that_sends_only_late_receipts_pays_in_the_end` |
| A node that quits every run, and then stays out of a seal as it must, pays nothing. An honest one whose links fail for a moment in each run looks the same (K24) | cannot | `a_node_that_quits_every_run_pays_in_the_end_though_it_rests` |
| A node that is dead for under five tolerances and two beats pays nothing, and an outage of the ledger starts that count again. An honest one that must call again on a slow link looks the same (K2) | cannot, if the network was down. If only the validators were: not tried | `a_node_that_is_dead_for_longer_than_the_tolerance_pays_though_an_outage_came_first`, `a_dead_node_pays_though_the_ledger_has_an_outage_every_few_tolerances` |
| A late wrong share in a tape or join by just five keeps the bond (K9e) | left: not tried | `a_tape_or_a_join_that_is_spoilt_among_just_five_is_played_again_with_the_other_two` |
| A lie in a making that is cut short keeps the bond, if the stock then stays low, or the nodes busy, for a minute (K9d) | left | `a_liar_in_a_making_that_is_cut_short_is_named_though_the_stock_then_stays_low_for_a_minute` |
| A lie keeps the bond if its evidence is brought only after a witness has left. The same bytes could frame an honest node (K9f) | cannot, while nodes sign with their identity keys | `evidence_stands_though_one_of_its_witnesses_has_left_since` |
| A header for another transcript keeps the bond, and so does a wrong commitment to a sheet that is never opened (K9) | cannot | `a_header_for_another_transcript_costs_the_bond`, `a_wrong_commitment_to_a_sheet_costs_the_bond_though_it_is_never_opened` |
| A liar among three is not looked into if it first makes 64 MB of runs fail (about 65 at full size), more runs than the stock holds, or 16 proofs. With four honest nodes it can go on for ever, and the ledger's state is finite (L6b) | left | `every_run_of_a_triple_is_played_again_though_its_liar_has_the_stock_filled_meanwhile` |
| A liar among three that stalls its run before anybody sees the lie is not looked into, unless five nodes are back and the working stock is full in about ten minutes. With a deep reserve three trade for far longer | [open](../review-of-the-faster-triples.md#finds) | `runs_of_triples_that_only_stalled_are_played_again_twice_at_most_and_wait_for_ten_minutes_and_their_turn` pins the limit |
| A liar is not looked into once about a hundred jobs of full size await inquiries (128 MB), unless a node that has no alarm waiting reports it (L6e) | left. It is the price of a checkpoint that fits in a message | `a_second_alarm_gets_its_inquiry_however_long_the_failed_jobs_are` |

### Refused slots
| what happens | state | test |
| --- | --- | --- |
| One 32-core machine of family 25 has almost no time to spare for all of a venue of 40,000 traders and 500 orders, so on a busy host it refuses about 25 slots in a row, again and again. It [also refused some](../the-cost-of-format-4.md) on a quiet one, beside its auditor (KN14) | left: it [needs a cheaper slot](../riding-out-overload.md#what-needs-a-cheaper-slot) | `the_full_size_run_is_no_larger_than_when_a_whole_venue_kept_up_on_one_machine` |
| One-second slots [can be refused](../../docs/performance.md) on busy hosts, and at 100,000 traders on 8-core nodes, where `genesis` names 1,500 ms (C1b). The test shows only one cause, a larger run | left | `the_full_size_run_is_no_larger_than_when_a_whole_venue_kept_up_on_one_machine` |
| At 40,000 traders on separate machines 20 ms apart, three nodes that were alone refused 5 slots of 66, and 16 of 22 beside a slow host. Their runs keep up, but their proofs take up to 4.5 s, and stall (P14, P55) | [open](../fewer-bytes-at-full-size.md#under-faults) | none: `three_alone.rs` passes. The plan `peak` shows it |
| In another, 487 of 500 orders were not served 33 slots after all servers were started again, and 23 results came to lack proofs (P56) | open in part: [relays](limits-a-relay-read-before-it-served.md) and [checkpoints](limits-a-checkpoint-stalled-a-seal.md) are mended. The nodes have little room to catch up | none |
| On hosts that withhold much of several nodes' cores, makings go from crew to crew, and the stock can [still fall](../a-stock-that-holds.md) until slots are refused | left: one or two slow hosts are got round | none |
| A node whose writes take one to three slots is healthy (P60). With two nodes down, a third whose disk cannot write a slot's files in a slot leaves four, who make no stock | left: [late writes](../waiting-out-a-stall.md#a-slow-disk-among-five) no longer stop the makings | none |
| A tape that was made in the last eight slots is not yet whole anywhere. If one of three nodes has just lost its disk, that triple may lose it | left: [older tapes are whole](../catching-up.md#whole-tapes) | none |
| Nodes that were away join the stock gradually, once it is full. If four others fail meanwhile, three can use only what `status` shows (O4, K12) | two more fixes failed | `three_nodes_can_use_the_whole_stock_soon_after_two_of_them_were_away` |
| Makings leave out a slow host. On uneven hosts once a crew has failed, or with a stock under 118 s, they can leave out others too, until some three have no stock at all. `StockLow` fires, and if four nodes then fail every slot can be refused, as 21 were at full size (P55, P67) | left: [stalls on even hosts are got over](../catching-up.md#the-stock-for-any-three), and three more cures failed | `any_three_keep_their_stock_on_uneven_hosts_though_a_crew_has_failed` |
| A triple whose proofs outlast its slots can lose a chain of four (P55) | [left](../three-nodes-keep-pace.md#the-queue): not tried | `sixty_slots_after_three_nodes_were_alone_the_backlog_is_gone_and_the_stock_is_rising`, which passes, allows those refusals |
| Three nodes that are alone answer late, and refuse some slots, while the validators' links cannot carry a state and a proof in each slot | cannot, if a result is to outlast the three's disks | `three_nodes_trade_on_once_links_that_were_too_slow_for_their_proofs_have_healed`, which passes, shows it |
| Three nodes that are alone lose slots if the validators' disks are slow, as each slot waits for two writes there. When it waited for one, at 60 ms a sync, 2 of 15 orders filled (R1) | one fix failed. It is the price of a result that outlasts the three's disks | `three_nodes_serve_some_slots_though_the_validators_take_over_two_slots_to_write_each_state` |
| On machines far slower than those measured, a triple's saboteur can cost three slots. On any, two saboteurs among five can cost over two, and one that gives up can have another node suspected (H2) | left | `a_saboteur_among_three_costs_two_slots_at_most_on_the_slowest_machines_too`, `a_saboteur_among_four_cannot_pass_its_blame_by_giving_up`, `the_one_sound_triple_among_five_is_found_in_time_whichever_two_hold_up_the_others` |
| Three or four nodes stop until five are back if their proofs fail twice after the permit on a tape that only five made, or once in each triple of four nodes, or if a corrupt member stalls just the proofs that open the balances (K11) | left | `three_nodes_trade_again_after_failed_proofs_on_a_tape_that_only_five_made`, `four_nodes_trade_again_after_the_proofs_of_all_their_triples_have_failed`, `three_nodes_trade_again_after_one_of_them_has_spoilt_only_first_proofs` |
| A triple that is alone, and whose failed proofs have left the balances one opening to spare, keeps that for a slot. So while nobody trades the last result stays unproved, until the stock is gone or a fourth node is back (K11c) | left | `a_triple_proves_the_last_result_after_its_rest_though_one_opening_is_left_to_spare` |
| Machines that need about a slot for each run refuse more slots than they must (K5) | left. Not seen at [measured speeds](../turning-rules-off.md#prices) | `five_slow_nodes_on_a_lossy_network_lose_no_more_slots_than_they_must`, and the listed seeds of `schedules_of_mixed_faults_keep_every_promise_when_slots_overlap`, which [expects their refusals](../../docs/testing.md#schedules-that-refuse-slots) |
| A new maker's fills can stop three or four nodes, until five are back, if every spare sheet that covers it lapses in a refused slot. There are at least eight (P108) | left: only the next result tells that maker of its fills | none |
| An order that was taken before a ration was announced still gives up after 48 slots with no try, and says why. A daemon that starts needs three slots that trade, which is a minute at the usual ration, and hours if the reserve was shallow | left | none |
| A rotation that is not routine discards the reserve. Three nodes that are left just as one of its epochs is announced have too little to last a day, at any pace | left: keys that may be stolen matter more | `three_nodes_outlast_a_day_from_just_after_such_an_epoch_is_announced` |
| If an outage reaches into a new epoch that was announced before it, three or four nodes have only that epoch's stock (P55) | left: not tried | `three_nodes_use_the_whole_stock_after_an_outage_that_began_in_a_rotation` |
| A result that five nodes stop before releasing is `unknown`. [Its check](K28-loose-checks.md), and a few others, are still looser than they were (K28) | cannot | `a_result_or_a_refusal_comes_within_the_bound_though_five_nodes_stop_at_the_verdict` |

### Memory, links and logs
| what happens | state | test |
| --- | --- | --- |
| The memory that a node's work needs is reckoned, so a burst can pass the bound. No node of full size has been held at its bound (KN14) | left: [free memory](limits-a-node-kept-its-free-memory.md) is now measured, and given back | none. `scripts/overload.py` measures it |
| While nodes that were long away join the stock, a node's memory can be 11% and a validator's disk 18% above their level, where the check allows a tenth. [They go back](P86-a-burst-of-joins.md) within minutes (P86). The test shows only the disk | not tried | `a_validators_disk_stays_within_a_tenth_while_nodes_that_were_away_join_the_stock` |
| Strangers at a guest's own address, or at as many addresses as there are places, can keep a trader, the custodian or an auditor out. From any address they can use up the rates that a server's guests share. Named archives are safe from both (N4) | left | `strangers_who_say_nothing_cannot_take_every_guests_place` |
| By reading, an archive has no rate for its guests, and a node or relay that keeps calling again can draw 100 MB/s from a validator. A faulty validator can have each of the others hold over 256 MB of its proposals | open | none |
| An archive that is silent for over 20 s while an auditor catches up from it can leave `proof_missing` findings for a person to accept | left: a silent archive must not stop an audit | none |

### Checks
| what happens | state | test |
| --- | --- | --- |
| One replay's `audit` exited with 1, on a record that `check.py` passed. Its message was lost | left: by reading, the replay [had stopped before its last proofs](../a-stock-that-holds.md#the-audit-that-failed), which is mended. That was not seen, so a false proof is not ruled out | none |
