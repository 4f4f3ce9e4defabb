# The adversaries, and what came of each

A list as it stood at cdf23398, with the faults that were planted to see that the tests of the traps can fail, and how sieges and prices were drawn.

## Adversaries
Each is a file in `crates/sim/src/adversary` that wraps an honest core. All but the feigned zero, the `quitter` and those so marked are drawn in schedules, and each has a named test in
`crates/sim/tests/venue`.

| who | file | what it does | what comes of it |
| --- | --- | --- | --- |
| node | `liar` | wrong shares in a run, a making or a slot proof; a feigned zero in a making | whole bond |
| node | `tampered` | spoils the balances and believes itself. Its triple runs on from them, or ends with other words than it does. Drawn with `--tampered` | whole bond for any wrong share in a full crew's run, or in a triple's that it finishes, once five others are back |
| all seven nodes | `colluder` | mint cash, and then post the false proof, keep its nonces back, or never prove the slot. On real processes only, in `cli/tests/runbook/collusion.rs` | nobody is paid. A false proof costs its signers their bonds, and halts the venue |
| node | `two_faced` | right shares to some peers, wrong ones to others | whole bond |
| node | `equivocator`, `double_voter` | two receipts; two results | whole bond |
| node | `miscounter`, `procrastinator`, `sneak` | one wrong result; made-up answers to demands, late; a lie in a triple's run, which it then stalls. Drawn with `--forging` | whole bond |
| node | `forger` | roots that are too short, drawn with `--forging`; a header for another transcript, drawn with `--cornered`; wrong roots, not drawn | whole bond for the first |
| node | `flatterer` | true receipts to the validators, and others to the relays. Not drawn | whole bond, on a relay's evidence or a client's |
| relay | `accomplice` | shows clients a flatterer's receipts, hides the sealed ones, and drops all evidence. Not drawn | the clients call the validators |
| client | `bystander` | brings no evidence. Not drawn | if every relay and client is so, a flatterer keeps its bond |
| node | `smudger` | signs columns that do not parse | its bond |
| node | `shirker` | gives receipts, and nothing else | a tenth, and another for each six minutes of unanswered calls |
| node | `quitter` | gives up on every job, and admits an absence for every demand | a tenth, once it has missed half of 60 tolerances and does not rest. If it does rest, as an honest node would, nothing |
| node | `hound` | keeps its part in runs from a victim, and demands its header at once. Drawn in `Plan::flickering` | the victim loses nothing |
| node | `forgetter`, `shuffler`, `slanderer` | says that it has lost a run's words; keeps honest nodes out of makings; says that others spoilt a sheet. Not drawn | no bond. Trading goes on while five honest nodes are up |
| relay, node | `tantaliser` | passes a packet to three nodes only, of which two give the ledger their receipts too late. Not drawn | the order expires, and nobody pays |
| node | `snubber` | keeps its part from one peer in each job | left out of makings |
| node | `dragger` | is prompt with the ledger, and late in all jobs or in one kind. Two may take turns, or be late towards the same honest member. One may choose 4 s after the close whether a slot is to happen. Drawn in sieges | costs no slot, and no bond |
| node | `recuser` | gives up on every inquiry into its own lie. Drawn in sieges | whole bond, once five others are back |
| node | `dawdler` | asks for no permit, or a wrong one, or never reports | left out of makings and proofs |
| node | `squanderer` | has an opening counted, and falls silent | the same, and five others finish the proof if openings are short |
| node | `accuser` | false reports of spoiling, and false wrong-tape evidence | one replay, and no more is taken from it |
| node | `framer` | forged and mismatched evidence, replayed notices, demands at any moment | the victim has no absence |
| validator | `censor`, `time_warper` | leaves out a node; false times | the others vote against its blocks, or the next leader makes up for them |
| validator | `smuggler` | puts unchecked transactions in blocks | the ledger skips them |
| trader | `scribbler`, `splitter` | junk with good tags; different packets to different relays and nodes | answered by the rules, or missed |
| maker | `mad_maker` | packets that are out of bounds or malformed, or differ from node to node | dropped, or matched as sealed. Junk costs only its maker's quotes |
| any | `withholder`, `garbler`, `flooder` | sends nothing; flips bits; repeats and replays | costs others no slot |

## The traps
[security.md](../docs/security.md#traps) says what stops each. Each has an adversary that mounts it on the whole venue. Those of the `trap_` tests are not drawn in
schedules. They pool what they learn (`loot.rs`), and the test holds that against the truth.

| trap | adversary | what it does | test | fails if |
| --- | --- | --- | --- | --- |
| 1 | `two_faced` | tells the two others of a triple different things | `a_liar_that_tells_the_peers_in_its_triple_different_things_loses_its_bond` | |
| 2 | `tilter` | adds errors to wires in a triple, and keeps every opened word | `trap_2_…`: no gate's words lean, with orders or without | the flag is opened without its secret sign † |
| 3 | `peeker` | votes and proves in a triple, keeps back its last word, and has a relay collect nonces | `trap_3_…`: it has none of a slot that it stalled | nodes release for a candidate † |
| 4 | `accuser` | reports used tapes as spoilt, to have their seeds shown | `a_flood_of_false_reports_and_evidence_costs_one_replay_and_no_slot` | |
| 5 | `squanderer` | has openings counted, and wastes them | `two_nodes_that_squander_openings_keep_no_result_unproved` | |
| 6 | `transplanter` | hands in one proof for every slot | `trap_6_…`: neither the ledger nor the verifier takes it for anything else | the challenges leave out the job † |
| 7 | `framer`, and old or empty disks | replays a node's old away notices | `two_nodes_and_a_validator_cannot_get_an_honest_node_slashed_or_run_up_its_absences`, `a_node_comes_back_from_any_disk` | a restart draws the same entropy |
| 8 | `provoker` | as both relays, keeps back something different in each slot | `trap_8_…`: every link carries the same, whatever the orders | a client sends again when its order has no receipt (`fretter`) |
| 9 | `baiter` | as both relays, passes a packet on, hides its receipts, and forges a refusal | `trap_9_…`: the order is unknown, and then filled once | an order with no receipts is reported as missed |
| 10 | `liar` | feigns a zero in a making | `a_node_that_feigns_bad_luck_to_stop_the_making_of_tapes_loses_its_bond` | |
| 11 | `subtracter` | has a triple's run done again, and compares the words | `trap_11_…`: no two states share words | a failed attempt's tape goes back into the stock † |

A fault marked † was put into the source once, by hand, and the test failed. The other three are planted by tests.
- Trap 11 cannot arise as first described, as no run writes under another tape's masks. The `subtracter` tries the nearest thing.
- The `tilter`'s errors are fixed, and its test sees only a lean of about a quarter. The `transplanter` moves a true proof, and does not search for a false
  one that meets its own challenges. The tests below are sharper on both.

| trap | also mounted by | in |
| --- | --- | --- |
| 1. two transcripts on a tape | `two_disjoint_triples_never_yield_two_results` | sim |
| | `a_liar_in_a_triple_cannot_split_it_onto_two_transcripts` | mpc |
| 2. an opening that is not uniform | `opened_words_look_uniform_whatever_errors_came_before` | matching |
| | `errors_that_cancel_do_not_tilt_an_opened_flag` | circuit |
| 3. outcomes before the result is final | `nonces_wait_for_the_result`, `the_nonces_of_a_refused_slot_are_never_released` | node |
| | `a_triples_result_is_not_final_and_no_nonce_is_taken_until_it_is_proved`, `only_what_a_quorum_certified_is_taken` | ledger |
| | `a_partys_key_and_some_of_its_masks_do_not_give_away_the_nonce` | mpc |
| 4. a used tape's seeds | `only_a_tape_that_never_entered_the_stock_can_be_void_and_it_never_does` | ledger |
| 5. a column too many | `a_commitment_whose_padding_is_used_up_is_never_opened_again` | ledger |
| 6. a challenge that does not cover everything | `a_slot_proof_cannot_be_moved_and_its_first_challenge_covers_the_whole_statement`, `each_challenge_covers_every_message_before_it` | proof |
| 7. amnesia | `a_node_that_forgets_what_it_signed` | sim |
| | `a_restarted_trader_never_uses_a_pad_twice` | client |
| | `a_validator_that_has_forgotten_an_open_vote_does_not_vote_even_if_it_is_needed` | consensus |
| 8. a client that behaves differently with an order | `every_link_carries_the_same_trace_with_orders_and_without_when_processes_fail` | sim |
| | `the_traffic_and_the_disk_are_the_same_whatever_the_orders_and_their_outcomes` | client |
| 9. "not placed" is not "will not fill" | `an_order_with_no_receipt_is_unknown_until_its_slot_is_heard_of_and_may_have_filled` | client |
| 10. rare words | `a_zero_square_or_unit_ends_the_making_and_blames_nobody`, `all_ones_is_drawn_again_and_not_read_as_zero` | mpc |
| 11. a mask used twice | `only_a_tapes_own_seeds_unmask_its_state` | mpc |

## Evidence files
| promise | test |
| --- | --- |
| nothing about any order | `evidence.rs`: a file is as long with orders as without, and holds no pad, outcome mask or flag. A wrong share's polynomial opens to words that look uniform. A wrong tape's evidence is the same bytes, and its seeds are of no tape that served |
| under 1 MB | real files, with headers and shares made as long as the engine allows: 838 KB for a wrong share, 135 KB for a wrong tape, under 5 KB for two receipts or results, and at most 241 KB for silence. In `crates/proof`, a blank of the full size: 319 KB. None is made by a full-size venue |
| `quillmark verify` | `crates/cli/tests/verify.rs` runs the program on fifteen kinds of file, reads its words, and has it refuse 19 alterations of each |

## Sieges
Those faults are brief and many, and look for wrong answers. A siege (`--sieges`) is one trouble that lasts, and looks for a venue that stops trading.
It has the least stock with which that must not happen (`Plan::least_stock`), and a slot more for each in which only three or four nodes are left.

| seed mod 8 | what happens |
| --- | --- |
| 0 to 2 | two nodes are late on every link, drag some kind of job, take turns, take a last look, or otherwise obstruct, for 2.5 times the stock. Delays are from 20 ms to 8 s |
| 3, 4 | three nodes are split from four, at any moment of a slot, at once or one by one. Another split may follow |
| 5 | four nodes are away, and return one by one. One of the other three may lie meanwhile, and give up on every inquiry |
| 6 | three to seven nodes, the ledger, or everything is down for 15 s to 10 minutes, and returns at once or bit by bit |
| 7 | up to four operators are replaced, while up to two of those who stay obstruct |

A drawn schedule with a long silence has a tolerance of two slots, so that it is fined after twelve beats. A validator and a relay may fail briefly in a siege as well, and in one siege of four the keys are rotated every 20 to 40 slots. In `Plan::flickering` one node has gap after gap under the tolerance, while two others demand its headers and replay its notices: `FLICKERING=0..60 cargo test --release --test venue however_they_recur` draws sixty.
In `Plan::cornered` two or four nodes are away, and one of the rest lies: after false alarms or spoilt runs, beside a second liar, in its vote, in a sheet, or in a making that is cut short. Another may replay notices, or answer demands late. CI draws six.
`liveness.rs`, `takeovers.rs` and `silence.rs` in `tests/venue` have a named test for each way in which the venue was once stopped. One of them, in which a node is 2 s
late for 1,000 slots, takes minutes, and runs only with `-- --ignored`.

## When work takes time
The simulated market is tiny, and by itself costs nothing. A plan with `Costs` charges each job and chore what it took at 40,000 traders, and
has the workers of a machine slow each other down. That shows whether the rules let a venue keep up, and does not predict a wait.
`keeping_up.rs` runs the faults of the replays so. Every schedule is also run with costs (`--costs`), so that slots overlap.
Those prices are of an early build, and leave little time to spare: a healthy run takes about all of its slot. They excuse a refusal only where [no scheduler could keep up](liveness-checks.md#machines-that-are-too-slow). `--main-job` has the prices of
[the main job](earlier-figures.md#the-main-job) as it was last measured, which was before the circuit grew. Three in four of `--sieges --costs` have those too. CI has named tests at those prices, and draws no schedules at them.
