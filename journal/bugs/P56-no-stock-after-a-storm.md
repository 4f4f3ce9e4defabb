# P56: after a storm on slow cores the stock did not come back

**Part of it is [left](#what-is-left).** Both fixes below are in.

**How it showed.** In [r76](../outside-checks.md#the-runs), at 60905de, with keys rotated every 20 slots, the stock ran out during the faults and was still empty 66 s after the last. Slots were served as their tapes were made,
and two were refused after the 30 s that are allowed. No answer was wrong.

    BLACKBOX_TRADERS=12 scripts/blackbox.py target/release/quillmark --scenario storm --seed 80101 --seconds 150 --heavy

The same command passed at db712a6 and at 8fc1f51, where it had 11 faults and not 13.

**Cause.** The machines had next to no time to spare. Their stock fell from 25 to 15 in twelve seconds before any node was struck, and makings still ran over their allowance long after the last fault.
The simulator shows the same signs on such machines, for two reasons in `ledger/src/scheduling/background.rs`.

1. With no stock, slots wait for their tapes. That counts as being behind, and a venue that is behind opens one tape a slot and no more. So it stays as late as it is.
2. An epoch that is running out makes a few spare tapes, for attempts that fail, and those come before the next epoch's first. So each rotation makes such a venue later, until a slot misses its deadline.

That r76 had just these causes is inferred, as its blocks were not kept. Its last two refusals came some slots before a rotation, and the second reason does not explain them.

**What was tried.** (1) A wait for a tape is no strain. (2) No spares are made while a slot waits for a tape. Here the stock is 12, four nodes are away until slot 14, and there are 75 slots. With no fault, none of these machines refuses a slot in that time.

| ms for a tape, and a run | | before | no rotation | fix 1 | fix 2 | both |
| --- | --- | --- | --- | --- | --- | --- |
| 2,400 and 200 | slots refused after 20 | 38, 41, 49, 70 | none | 38, 41, 44 | none | none |
| 2,200 and 400 | the same | 41, 50, 69 | 70 | 41, 63, 69 | 61 | none |
| 1,400 and 600 | tapes at the end | 0 | 7 | 2 | 1 | 3 |

On the first two the stock stays empty, whatever is done. The first fix acts whenever slots wait for tapes, and was not run on the drawn schedules. The second left 96 of them just as they were. Neither has been run on real processes.

**Cost.** If one of an epoch's last attempts fails while the stock is empty, its slot waits for another tape to be made.
The ledger's rules changed, and at first [no known answer showed it](K25b-a-rule-that-no-answer-reached.md).

**Tests.** `slow_machines_that_rotate_their_keys_refuse_no_slot_half_a_minute_after_the_stock_ran_out` is the first row, and fails without the fix.
`machines_whose_runs_are_slow_too_refuse_no_slot_half_a_minute_after_the_stock_ran_out` is the second.

**Later.** The first cause showed at full size too: with a stock of 0, half-idle machines made one tape a slot for 40 slots, and every order waited 4 s. So the window now takes tapes under strain, while there are no more of them than waiting slots.
The second test had by then stopped failing without that, once a run took 28 rounds and its newest tape, and is an ordinary test. The fix has not been run at full size.

## What is left
Those tests pass with no margin. On such machines the stock stays empty and clients wait up to 4 s, so any small delay costs slots. Here runs take 400 ms, and one node pauses for 1.5 s in slot 46.

| ms for a tape | slots refused after 20: the outage alone | the pause alone | both |
| --- | --- | --- | --- |
| 2,000 | not run | none | 1 |
| 2,300 | none | none | 5, with rotations or without |

Our first thought was just slower machines, but at 2,800 ms they refuse slots with no fault at all, which is another matter.
`slow_machines_lose_no_slot_to_one_nodes_pause_half_a_minute_after_their_stock_ran_out` is the second row, and is expected to fail. Only refusing slots on purpose could refill such a stock. That was not tried.
