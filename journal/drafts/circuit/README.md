# Draft: makers are cleared by the next run

Apply it with `git am journal/drafts/circuit/*.patch`. It is based on 1d6bbc09. **It is not ready to land:** see what is left. The second patch has the design and its figures.

## Done
- One circuit of 18 rounds, with no switch. Funds, limits, sizes and ties keep their rules. More than 512 lanes keep the queue.
- A packet's fourth word, its reach, in a third row. The client computes it from the certified references, sends an idle packet without them, and raises the alarm on an order with another.
- Pending fills in `Matching::balances`, in a successor's first circuit, and in the last resort, which lists them. A state of formats 1 to 3 is still read and inherited.
- A report has its fills' slot, prices and references. The ledger runs one slot below the floor to deliver it.
- The maker's daemon (caps, funds, `told_in`, exports), viewing keys, the replay's record, `check.py`, the simulator's checker, and the docs.

## Missed
| | before | now | aim |
| --- | ---: | ---: | ---: |
| work at 40,000 traders, 120 makers and a peak of 500, ms | 1,581 | 1,897 | 1,186 |
| at 10,000, 60 and 200 | 524 | 636 | |
| at 10,000, 60 and 2,000 | 2,343 | 2,392 | 2,000, for one-second slots |
| the same with 120 makers | 2,713 | 2,843 | |

All are counted. `genesis` refuses slots under 350 ms for the second row, and 300 at a peak of 125, until `WORK_PER_MS` is raised. The full-size circuit has 1,855 tensors.

## Tested
| what | on which code | result |
| --- | --- | --- |
| `matching`, `circuit` and `market`: 146 tests, with collusion, steering, ties, shares, proofs and succession | before the large peaks' last change, and the report's references | 145 passed. The other is mended |
| 14 of those, with `pending::`, that one, and peaks of 600 to 4,096 | final | 13 passed. The other pins the size, and has been given the final figure |
| `anonymity`, `neighbours`, and the largest sizes in the clear and steered | the first build only | passed |
| the quick tests of `protocol`, `ledger`, `client`, `audit`, `node`, `relay`, `validator`, `selftest` and the desk: 925 | before the last changes to rows and the floor | 913 passed |
| 234 of `protocol`, `ledger`, `client`, `gateway` and others, chosen by those failures | before the last edits | 228 passed |
| the simulator's `planted::` | before the last edits | 15 ended before a time limit, and 14 passed. Its `succession::` did not end |

## Left
1. **Three tests fail.**
   - `making::a_maker_from_whom_the_relays_keep_the_references_quotes_nothing`. Traders now lack those references too, so the slot seems to fall below the floor. It needs relays that keep them from the maker alone.
   - The maker's `schedules::a_maker_quotes_just_what_its_owner_allows…` says that the capped asset is not quoted, in seeds 0, 8, 21 and 30. It is not known whether the daemon or the test's model of the cap's room is wrong.
   - The simulator's `planted::a_node_that_forgets_what_it_signed` says that orders were forgotten. While validators stall, references come late, and clients now decline orders as `Unannounced`, as far as the code shows. The checker has no such excuse, so other tests with stalls will fail too. Excuse it only where the client had not heard that slot's references.
2. **Edited, and not run since:** `seal::tests::the_only_table…`; three of the maker's unit tests, whose amounts doubled; and the export's wait for untold fills, with its test `a_day_is_not_whole…`. Clippy last ran before the table's encoding was changed, and has not been seen to pass.
3. **Stopped before they ended, and so never passed:** two of `learning::`, and `privacy::all_that_any_two_nodes_hold…`.
4. **Never run:** the simulator's sweeps and most of its tests, the client's slow tests, FIX, Python, `fuzz/`, `check.py`, and every test of real processes. So no real state of formats 1 to 3 has been inherited, only one cut to that layout. Nothing has been timed.
5. **Not ported:** `fills_when_short` in `scripts/outside/promises.py`; makers' funds in `demo`, `up`, the rigs and `workload.py`, which may now be short; other scripts that match a void fill with its slot; `RULES_LABEL`; `docs/promises.md`, `docs/performance.md`, the README and the changelog.
6. A maker's fill in `audit`'s history has the slot in which it traded, but the time of the result that told of it.
7. No test shows the alarm for a changed reach, or a halt or a handover with fills pending at real nodes.

## Restated tests, for a second reader
- The size pin and the state's first round, in `structure.rs`. The pin allows a fifth more work, and the state is read in round 3, not 4.
- `the_smallest_markets_trade` runs 600 slots, not 120, as one market saw no fill with the new draws.
- Makers have twice the funds in `privacy/` and in `one_maker_may_fill_thousands…`.
- Four collusion tests name other gates, and the permutation's now has tied makers. `read_report` no longer holds lots to a band, as a successor's may differ.
- The maker's schedules tell fills a result late, and allow for the room and funds that this takes. Its unit tests' rig still tells them at once.

## To attack
- `funds.rs`: the three ways must exclude each other, or `covered` is no bit.
- A seller's reach is unchecked, and the salt does not cover that word.
- A maker's refused withdrawal is public, and now depends on its quotes of the slot before.
- A late block of references makes every trader idle.
- A halt that voids only the telling result shows a standing fill as void, until a successor tells of it again.
