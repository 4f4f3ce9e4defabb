# A block that gets done

## The problem
A block of 45,000 lots met two no-quotes, sent 28 slices of 100, and ended 6% done. Nothing was paced, a restart ended a block, and FIX could not send one.

## Sizes
After a miss the next slice drops a band, as before. A larger band is now tried again after 1, 2, 4 and then 8 fills, and a fill there starts the count afresh. Trying after every fill was passed over: against makers who never quote the larger band it wastes every other slice, and each slice is one more slot in which the trader asks.
The same block, with the same two misses, now fills whole in ten slices (`slices_grow_back_after_two_that_found_no_quote`).

## Time
A spread block cuts the first 80% of its time into equal parts, and one share is due at a random moment of each. Moments that are drawn over the whole time were passed over, as they bunch, and can leave most of the block to its end.
A schedule alone is not enough. If only the smallest band is quoted, the last share needs more slices than there are slots left. So all of it is due once the slices that it needs, at the size that is filling and at six slots each, would pass the end.

On virtual time, with verdicts two slots late, makers who quote up to 100, 1,000 or 10,000 lots and miss one slice in five, and blocks that they could fill in a third of the time: 24 of 24 ended 100% done, half of them spread. The makers there are a model, and blocks nearer to the makers' capacity were not tried.

## Going on after a restart
[It was passed over once](blocks-lists-and-records.md), as the records may lack a cancel. Two rules now make it safe.

- **Count before every slice.** A parent acts only once it has read every slot in which another life may have run, and has counted the fills with its label. One rule covers a crash, a restore, a standby and a succession. A daemon that is out of touch therefore shows a parent as `unknown`, since a standby may be working it.
- **A stop is retired on the ledger,** as a cancelled id is, and the parent ends only once a seal has that. Older records find the label in a result, or learn from the last word that they may lack one, and stop.

The first guess was to retire the parent's own label. But a slice that misses its slot retires that too, so one miss would have ended the block at the next start. The stop has a label of its own.
Parents in records of formats 1 to 3 retired no stop, so a restart still ends them.

**What it costs.** With no archive, a daemon that was away for longer than the relays keep slots cannot go on. And a restore from before any id that was still owed stops a block that nobody had cancelled.

## FIX
A block is one order with partial fills. Each fill keeps its slice's ExecID, so an engine books it once even if a restore turns it into a found order. A drop copy, which hears of slices, therefore has that ExecID with OrdStatus 2 where the sender has 1.
