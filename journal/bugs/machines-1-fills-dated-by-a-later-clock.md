# Machines 1 and 3: a set-back of the ledger's time misdated fills

**Found by** outside testing of clocks.

**How it showed.** After a set-back and a restore, three fills moved to yesterday's export, and 60,000 traded under a `day_value` of 35,000. After the servers had started in 1970, every later fill was dated an hour late, and `data/slots` was a sparse file of 246 GB.

**Cause.** The records had one origin, the close of slot 0 by the latest schedule, and dated every slot from it. It was also cut off at 1970.

**Fix.** The client reports the set-back in each verdict's certificate. `line/calendar.rs` keeps each origin, with a sign, and the first slot that is known to have it. An unread slot could have either of two, so it counts as part of every day that it may be in.
That alone would have let one old gap spoil every day for as long as the time was set back, which can be 57 years. So days that began after the daemon heard of the latest origin go by that origin only. `quillmark missed` passes the set-back on for a predecessor's slots.

Storing a time with each fill would have mended the export, but not the question of which unread slots are today's.

**Tests.** `a_set_back_moves_no_earlier_fill_out_of_its_day_and_no_later_one` and `verdicts_in_any_order_date_each_slot_by_its_own_set_back`. `set_back_misdates_fills.py` and `clocks_from_1970.py` pass.

**What is left.** Fills that f41fdff8 has misdated keep their times. So do a predecessor's that an older program reads, as it names no set-back. `missed` takes the ledger's set-back as of a slot's proof, so it misdates a result whose proof came only after one. Validators still follow their clocks back to 1970.
