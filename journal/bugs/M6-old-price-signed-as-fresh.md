# M6: after a stall the price source signed an old price as fresh

**How it showed.** `scripts/money/stale_price_signed_as_fresh.py` pauses two validators, and then stops the feed. When the ledger went on, a maker
sold on a price that was 77 s old, where its rule allowed 10 s.

**Cause.** The ledger reckons a reference's age from the slot that it is signed for. A price that waited, behind unanswered transactions or
for the ledger's schedule, had no time of its own, and was signed for whichever slot was open at last.

**Fix.** A price is signed for the slot in which it was read (`cli/src/operate/unsigned.rs`). Dropping a price after a slot or two would also have done,
but would lose the only price of a command that is slow to reach the ledger. Three other ways to make a price look new went with it:
- A line may have waited in the pipe, or the file, while the process was stopped. It is now dated by the look before the one that found it.
- A fast clock signs for a slot that is yet to come, and the ledger keeps the price until then. Nothing is signed while the clock is ahead of
  the ledger's, and a price's date is the earlier of what the wall clock and the monotonic clock say.
- All times before the opening belong to slot 0. A price that is over a slot older than that slot's signing is dropped.

**Tests.** Those in `unsigned.rs`, and `a_line_that_waited_in_the_pipe_is_dated_before_it_was_written`.

**Cost.** With a clock that is ahead by over a slot and over a second, there are no references, and so no quotes. The same goes for a source that has never had a block
within that time of its making. A clock that is ahead by less can still take that much off a price's age.

**What a review found.** The ledger takes one update for a slot, so a price whose slot was used went with the first free one. After a pause the source may sign in between
lines that waited together, and each then took a slot later than the last. A price now goes with its own slot or the next, or is dropped and counted as a failure.
`lines_that_waited_together_do_not_each_take_a_later_slot` shows it. It was not seen on real processes.
The script had also come to pass for another reason: a daemon takes no order just after a stall. It now waits until its order is taken, and requires that it ends unfilled.

A second review found that a line was dated by its last byte. A feed that hung in the middle of one, and died long after, had it signed as new. It is now as old as its first (`a_line_is_as_old_as_its_first_byte`).
