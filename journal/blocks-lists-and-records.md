# Blocks, lists and the export of fills

## The problem
An order for 45,000 lots got `no_quote`, as no maker quoted that band, and nothing added slices up. A user's own loop does not survive a crash. The daemon's history had no trade time, a maker's no time at all, and nothing gave a mark-out.

Nothing under "passed over" was built.

## One mechanism
A block is a list of one leg, and each slice is an ordinary order with one try. So the blotter's argument covers every slice, and the client never hears of parents. As with an order, only the life that took a parent sends any of it.

That stops a second sending, but not a wrong answer. A backup from after the first slice would say "stopped, 100 of 250" when 200 had filled, and the trader would buy the rest again. One from before the parent would take its id anew.
A packet holds only a 12-bit label of its order's id. So **each slice's id is searched for until it has its parent's label,** about 4,096 hashes, on the office's thread. Found orders with that label are then the parent's.

Passed over:
- *Giving a slice its parent's label outright.* It needs no search, but the slice's own id would then be called `not_found` after a restore.
- *Going on after a restart.* The records may lack a cancel.
- *Holding only slices to `order_lots` and `order_value`.* A block would be a way round them.
- *Parents over FIX,* by MaxFloor and partial fills. It is wanted, and is not done: every report there assumes one fill for an order.

**What it costs.** Another lost fill of the same asset and side, in the parent's slots, is counted as its own for one id in 4,096. `found` says how many lots rest on that.

## The export
Mark-outs need every slot's references, and fetching some for chosen fills would name them. They go in a sparse file, 137 bytes a slot, that is never synced. A shelf in the records was passed over, as it would make a transaction of every idle slot.
The export reads a snapshot on another thread, so it holds up no order. It reads the whole history, as found and resting orders are in no order of time.

## What was run
- Drawn schedules: 120 traders worked blocks and kept resending old ones, through crashes and restores. None filled more than its size, or than it said. 26 ended with slices that a backup lacked. The traffic was an idle daemon's, message for message.
  The capture test on real processes has no blocks or cancels yet.
- A running venue: 25,000 lots went in three slices after one `no_quote`, in 3.9 s. A block killed with `kill -9` ended with the 21 lots that the balance showed. The page sent and cancelled one at 390 px.
- 61 variants of a list: none was misread, 24 gave the same preview, and the rest were refused with the cause, or by the harness's own quoting. `3000.0` and a column of remarks are taken since.
- 100,000 fills were read, written as 35 MB of JSON and parsed again in 0.99 s, once, on a loaded machine, against a target of 5 s. That leaves out the socket and the CSV. A history of many such days takes longer.

## Review
A model that did not write this read it, and found that the export ignored the records' gaps: a daemon that lacked slots printed a short table, and exited with 0. It refuses now, and `--partial` is for slots that never come.
