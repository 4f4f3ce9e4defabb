# A succession hid a standby, or a lost folder, from the hold

**Found by** outside testing of the operators' tools.

**How it showed.** A trader halted and revoked a token at a standby, and went back to its first folder at a succession. It was not held, and that token's order filled.

**Cause.** `succeed --ledger` took the slots in without their cover's editions, and without the folder's `brakes`. They then counted as read.

**Fix.** It has both. Records that a succession begins no longer pass for those of format 2, whose earlier slots are taken as their own.

**Test.** `a_standby_that_ran_at_a_predecessor_holds_the_desk_at_the_successor`, which failed before.

**Cost.** `succeed --ledger` writes `brakes`.

**Left.** A trader that passes over the warning, and leaves out `--ledger`, takes dated ids. No archive can supply those slots later, so a hold would need a person at every daemon that had stopped before the venue did. The programs of formats 1 and 2 tell of no cover.
