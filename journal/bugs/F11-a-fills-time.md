# F11: a fill's TransactTime was when it was reported

**How it showed.** Outside testing logged out before a fill, and on again 25 s later. The fill had the time of the Logon. After midnight it would be booked on the wrong day.

**Options.** The time at which the daemon heard of the fill is as wrong after a restart, and the time at which it took the order can be 32 slots early. The slot's close is the same for both sides, and in any copy of the records.

**Fix.** A fill, and the status of a filled order, have the close of the slot. The records keep when slot 0 closed, so a daemon that has not reached the venue since its start knows it too.

**Test.** `a_fill_has_the_time_of_its_slot_whenever_it_is_told`.

**What it cost.** Records of format 1 lack that time until the venue is first reached, and till then a fill has the time at which its order was taken.
If the ledger's time is set back between a fill and its report, the fill is dated by the corrected schedule.
