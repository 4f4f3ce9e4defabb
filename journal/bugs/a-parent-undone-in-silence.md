# A venue's halt undid a filled block with no event

**Found by** reading, in a review of the desk's design.

**How it showed.** A block that had ended read `stopped` after a halt, with the revision that had said `filled`. No stream told of that.

**Cause.** Its state was worked out when it was asked for, and only working parents were published.

**Fix.** The pass that makes fills void also publishes their parents. **Test.** `a_halt_that_undoes_a_filled_block_tells_of_it`. **Cost.** None.
