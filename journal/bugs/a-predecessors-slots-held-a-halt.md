# A trader at a successor traded while it lacked slots that may show a halt (KN2)

**Found by** reading. It took dated ids, though a standby may have been halted in the predecessor's last slots.

**Cause.** Slots that no archive can supply were left out of the hold for [unread slots](unread-slots-held-a-halt.md), as an earlier key's are.

**Fix.** They count if this folder has run at the predecessor. `succeed --ledger`, `--latest-records` or `confirm-brakes` ends the hold.

**Tests.** `a_desk_that_lacks_a_predecessors_slots_takes_no_order_as_they_may_show_a_halt` had been expected to fail. `a_standby_that_ran_at_a_predecessor_holds_the_desk_at_the_successor` supplied one slot of four, and now supplies all. It was not tried on real processes.

**Cost.** One more command for a trader that stopped before the venue's last result, and has no copy of the ledger.

**What is left.** Packets of formats 1 and 2 name no folder.
