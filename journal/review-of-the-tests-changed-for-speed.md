# A second reading of the tests that changed for speed

It covers what came after 2812b92b: the older tests that were changed, the two promises to users, and the documents. The reader wrote none of it. **It is by reading alone:** nothing was compiled, and no test was run.

## Tests
No test was dropped without a successor, and none that passed is now expected to fail. The changes that are not listed only follow a new type or message.

| test | the change | verdict |
| --- | --- | --- |
| `a_crowd_that_does_not_come_…`, in the simulator | nodes sign at 170 to 200 ms, and not 220 to 250 | As narrow, and it follows [a design](when-to-stop-waiting.md). But the venue now outlasts less: see [below](#missed-packets). The tests that a stall to 150 ms loses nothing are unchanged |
| two of `takeovers.rs`, with `pause_beside_a_liar` | the pause is searched for, in up to twelve steps | As strict. The old plan is still the first, every plan that is run must keep every promise, and the situation must arise. Nobody has put the old bugs back, to see that the new timings catch them |
| `hostile_schedules` | 16 seeds, and not 12, with the same least counts | More is checked for safety. The counts only show that situations arose, and are a quarter easier for each seed. Its commit gives no reason |
| `one_slow_run_costs_at_most_its_own_slot` | a run of 4.8 s keeps its slot, and one of 5.1 s is added | Stricter |
| `only_the_triple_that_made_a_candidate_runs_on_it…` | a run behind an open run is no longer refused | The rule [changed](three-nodes-keep-pace.md#a-run-behind-an-open-run). `a_triple_runs_one_slot_ahead_and_only_behind_itself` bounds the new one |
| six expected failures: two of paying twice, two of slices, a run just before its deadline, and hosts that stall | they now must pass | The same plans, and as much or more is asked. Uneven hosts have a new expected failure |
| `a_deposit_that_…_has_moved_back_costs_the_custodian_nothing` | it takes what a witness gives, and must pass | Stricter: it adds a second deposit that is alike, and empties the vault |
| `a_deposit_that_…_has_moved_back_is_credited_once` | it hands the ledger the blank itself | **Weaker.** No rule of the ledger's changed, so it would have passed before. Its old body shows [what is left of the bug](bugs/vault-9-a-moved-deposit-and-another-folder.md), and is back as an expected failure: `a_moved_deposit_is_credited_once_though_three_witnesses_lag` |
| `a_cancel_over_fix_acts_on_any_disk` | its daemon has a ledger | As strict on disks, and the old daemon has a test of its own. But that one's mass cancel gets only a News, though it has no block. P131 now says so |
| the dead link, and three of blocks, over FIX | a rejection or a report comes later, or a fill has another status | Each had pinned the bug, and each still asks for the whole answer. The queued mass cancel's report may now come at any time in 50 slots. `a_mass_cancel_has_its_report_only_once_…` allows two |
| `bare_receipts_are_sealed_once_…` | the second signer is asked sooner | As strict. It pins both turns |
| `genesis`'s bounds | a peak of 822 is refused | The advice is still held at both edges, and a successor's exemption is unchanged |
| `lived_in.py` | a backup from format 2 must hold | It asks for the hold, and then for all that it did |
| the engine's liars, and the fuzzers | they read and send a triple's parts through a tap | As strict. Shares under a lock count towards the check of two transcripts |

**The simulator.** Its old prices are unchanged, and a triple pays for each round once. `witnesses` now also asks for the bond of a liar in a run that follows, and the wire has two new checks. There are two gaps, which only `mpc/tests/mpc/triples.rs` and the engine's other tests can cover:
- Its corrupt nodes send their parts in the clear, so none misuses a lock.
- In a triple's round of which some went ahead, its `Liar` signs for no list that it could show. That is a cruder lie than before.

**A patch.** [The longer wait for leaders](bugs/two-stalled-links-lose-a-view.md) changes a fault test, which stays as strict. It asks for as many blocks, for growth wherever the delay reaches the timeout, and for none below.

## Missed packets
[The shorter wait](when-to-stop-waiting.md) missed 0.20% of packets in its model, where 0.06% were, and that was counted only as lost service. But a trader who keeps asking is named by the slots that it misses (C9), so by reckoning that would take a third as long.
Its rule for small crowds was then taken out. What stays misses 0.10% in the model, which still helps that guess.

## What users have
| change | what was found |
| --- | --- |
| checkpoints' encoding | `succeed` deletes an auditor's `place` unread, and sets a validator's data aside. The old program reads old records. We found no path on which the new one decodes an old checkpoint |
| `renews_reserve` | It takes no bytes unless it is set, so old genesis files keep their hashes. A test pins that |
| new fields in daemons' records | Each has a default |
| a reserve by default, as it stood at 3342933a | A successor that named no stock got it. That was no weaker term, and it opened on 120 slots as before. The changelog lacked the ration, and that new accounts miss slots in an outage |
| whole tapes | A named or deep stock takes up to a third more disk than it did. The changelog lacked that |
| `genesis`'s bounds | A successor of the same size and slots is exempt, whatever its cores or links |
| `1.125` | Only files and typed text are checked, and no stored record. But such a `limits.toml` or rule file stops its daemon, and `succeed --check` gives no warning. The changelog now says so, and names a description's balances too |
| mass cancels | They can wait with no block working. The changelog now says so |

## Documents
`docs/circuit.md` had the old shortest slots. The new ones are worked out from the counts that `costs` gives, by `shortest_slot_ms`'s formula. P129 was still marked as broken, by a bug that is mended. The lists of open bugs lacked a mass cancel's wait, and a triple's loss of a chain to slow proofs.
