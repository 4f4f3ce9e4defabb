# A review of the faster triples

A reviewer that had written none of it read these changes as merged at e62d74a9. It looked for a leak, a liar that goes free, an honest node that pays, a fork and a hang.
**It found no leak, fork or hang, and no way to make an honest node pay.** It found one old way for a liar to go free, which the usual reserve widens. All is by reading: the only tests that it ran were the 15 of `qm-mpc` that match `triple`, which passed.

## Finds
**1. A silent lie goes free in a long outage. Open.** One of three nodes sends a wrong share, and then stalls the run before anybody sees it spoilt. That run is played again only once five nodes are back and the working stock is full, and it is forgotten after 60 tolerances and one for each job that waits (`prune_failures`), which is about ten minutes.
The rule is [old, and was chosen](bugs/K9-lies-that-keep-the-bond.md), and a test pins it. But three nodes used to trade for two minutes by default, and now trade for a day, so in a long outage nearly every such lie lapses. No answer is wrong, and the liar reads nothing, as the run has no nonces.
`docs/known-issues.md` lacked this case, and now has it. A cure is to count only the time in which five nodes are linked. It was not tried: it changes the ledger's rules, and how long nodes keep a failed run's keys and records.

**2. The places for such runs no longer match the stock. Open.** `failures.rs` says that there is a place for each tape, so that a liar cannot use them up first. They are also bounded by 64 MB, and a run holds at least 32 bytes for each trader. So the usual reserve of 3,600 outnumbers them from about 600 traders on, where a stock of 120 did so only from about 16,000.
A run that falls with its parent takes a place too. The known issue now names the bound in bytes.

## What held
| change | what was tried against it |
| --- | --- |
| [locks](a-triples-hops.md) | A split of the honest two: a token needs a key that only its owner and one peer have, and goes with that peer's one readiness. Nothing is opened, filed or recorded before three checked signatures. Asks and records give only rounds that were entered. A shut header is the promised one, so a demand or an inquiry signs no second. The seed is fresh for each session. Unopened texts are bounded, and what is dropped is asked for |
| pieces ahead | A piece has only gates that are ready in the round that it travels behind, and no such gate reads the state before the transcript has it. So it is the same on every continuation, an inquiry's too. A wrong one fails its header's hashes before a word is used |
| [a run behind an open run](three-nodes-keep-pace.md) | A triple gets only the state that the ledger has, once. A failed run that still follows has read none, and one that was told its state is an ordinary one, as the ledger orders the two events. The failed job keeps its parent's tape in stock, and so that epoch's keys, for the masks and the lottery. A member that holds has signed no readiness, so it owes no header. A try is given back once, though `fail` and `abandon_attempts` call each other |
| a proof fetched early | All three reports must agree, and a validator gives its word only for what the ledger names |
| the schedule | `latest` bounds relayed gates as `place` sets them, so no gate passes the last round. The state and the outcomes are laid out by tensor and not by round, so a predecessor's state still fits |
| checkpoints by roots | A table's root covers every row, its name adds the layout, and decoding refuses padding and rows that do not fit. Outcomes are named with their length, and each result in the state was checked against its claim. A root is never read from the wire |
| [tables by their changes](tables-by-their-changes.md) | A changed table is known only by the root that it is found to have. A hostile base costs one more request. The length shows only who was late |
| a seal as an announcement | The slot that bounds a later life holds its packet, so no earlier life saw that seal. It saw the one before at most, which the bound already allowed for. Receipts alone still clear no order |
| whole tapes | A correction is `p + r`, and `r` hides `p` from any two nodes, the spared ones too. Slices are pooled only under the same name |
| the usual reserve | A rotation prunes it with its epoch. `Pacing::is_full` is now false by default, which starts the list of served slots in `silence.rs`. Unless slots are paused or skipped, that gives the same window of absences |

## Tests that were changed
| test | verdict |
| --- | --- |
| the two in `takeovers.rs` that now search for their pause | As strict. Every run that is tried must keep all promises, and the assertions are the same |
| `blame.rs`, `runs.rs`, `binding.rs` and `showing.rs`, with taps | As strict for what is opened. A tap shows only what its sender has unlocked, so what tokens alone open rests on `a_member_that_tells_the_others_different_words_can_open_no_later_part_or_piece`. The simulator's adversaries never open a lock with tokens |
| `a_crowd_that_does_not_come_...` | As strict: a window of 30 ms, about the new end of overtime |
| `a_triple_whose_runs_just_outlast_their_slots_...` | **Not comparable.** Its runs cost 700 ms and not 550, but one bound on waits rose from 3,200 ms to 3,500 |
| the ledger's `a_deposit_that_a_changed_final_block_has_moved_back_is_credited_once` | **Weaker by itself.** It now hands the ledger a blank, and so does not reach the fix. The vault's `signer.rs` does, with a stand-in for the ledger |
| `a_cancel_over_fix_acts_on_any_disk`, and those of blocks and restores | They follow the new answers. The daemon with no ledger has a test of its own |

## Not checked
Nothing ran in the simulator or on real processes, and no attack was built. The scheduler's new thresholds were read only for blame. Not read: the restarted relay, the fourth validator's fetch, the spread backlog, overtime, the backlog after an outage, and the code of the FIX, vault and format 2 fixes.
