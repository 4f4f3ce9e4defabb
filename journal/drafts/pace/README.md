# The pace: a draft

Two patches on 906bcca3, for `git am -3`. Neither is in the product. The first has the code, tests and manual, and the second the journal's entry, which gives the reasons and needs a row in `journal/README.md`.

## Done
- **`[pace]` in a description:** hours, a zone, holidays, and for how long three nodes make their stock last. Without it every slot is served, as today.
- **The ledger** announces with a slot's references whether it trades, clears or pauses, and makes stock only for the first two.
- **Clients, desks and makers** keep orders and quotes out of the others. HTTP, Python, the command line, FIX and the pages say when an order is due. `status` says how long any three nodes could go on.

Read first: `protocol/src/pace.rs`, `ledger/src/registry/turns.rs`, `ledger/src/scheduling/rationing.rs`, and `Strides` in `account/src/mark/claim.rs`.

## Tested
On 906bcca3 only clippy has run. The rest ran on main as it was just after the circuit of 18 rounds, at about 75383b65.

| | |
| --- | --- |
| new tests: `-E 'test(/pace/)'` | pass. They have equal traffic across a change of pace, two liars, 32 queued orders, restarts, a new client's balances, desks under drawn faults, and a day of three nodes from each phase of a rotation. One is an expected failure: see below |
| ledger without its models, protocol, selftest, client, admin, the desk's unit tests and first schedules, the maker without its schedules, the simulator's `reserve::` and `health::`, `other_builds` | pass, but for two that failed for main's own changes, which 68e3bd1e and 04ebc72f mend: `the_longest_honest_messages_are_taken_at_every_size_of_venue` and `a_build_with_any_one_label_changed_refuses_to_join_and_names_both_versions` |
| `scripts/durability/pace.py`, `closed 60` and `outage 180` | every order filled, in one run each, with two traders |
| **never run** | the rest of the simulator, sweeps, `refusals.txt`, the group `venues`, the tests of the node, validator, relay, audit, FIX, HTTP and Python, and `fuzz/`. No page was opened, and no test reads FIX's new Text |

The day is on the staged ledger, with slots of 30 s and a stock of 480, and not in the simulator. Few of the new tests have been seen to fail without their code. Nobody has reviewed any of it.

**Existing checks that changed,** each the same as before for a venue with no pace:
- `desk/tests/schedules/checks.rs` multiplies its bounds on waits by the stride.
- The simulator excuses a slot that was announced not to trade, and an order that was declined for one. It has a new check, that the pace has a cause. It gives an order for the next slot that trades.
- `Announced` takes 24 and 36 bytes in its test, and not 22 and 34.

## Left
1. **The default reserve is still 120, and not rationed.** The manual names no size for a node's disk. Before 14,400 can be the default:
   - a node reads the whole reserve at each change of it (`Shelves::review`), and a checkpoint holds all of it;
   - `opening_stock_slots` follows `stock_slots`, so the venue would open after hours. If it opened sooner, `StockLow` and nodes' `/health` would fail until half was made, as after any rotation that is not routine;
   - filling it doubles the makings for four hours, which the wait for a fill has not been timed beside.
2. **If slots' attempts are booked before their seals,** book one only if `cx.service(slot) == Service::Trading`. A booking works out `below_floor` by itself, so it would otherwise run a clearing slot on its packets.
3. **A rotation that is not routine discards the reserve,** so three nodes that are left just as it is announced do not last a day. That is the expected failure.
4. **The known answers** have no venue with a pace, so two builds that read a calendar differently would both start. Add one to `selftest/src/script.rs`.
5. A routine rotation of a deep reserve still takes `stock_slots` slots. Outside the hours it throws most of those tapes away.
6. An order that was taken before an outage was announced keeps its patience of 48 slots, so a long ration can end it unfilled. It then says why. A daemon that starts waits for up to three slots that trade.
7. Markouts are probably blank where their slot was paused. `replay` and `capture` have no pace, so neither bytes nor time were measured, nor half an hour under load.
8. The promises need rows for the pace. P54 and P66 say that no slot is refused, which holds as written only for a venue with no calendar.
