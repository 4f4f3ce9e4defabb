# Upgrade 4: `fills` exited with 0 on a day that it lacked

**Found by** outside testing of upgrades, at f41fdff8.

**How it showed.** A daemon that had lost its `data/` at a successor exported a predecessor's day as a header alone.

**Cause.** New records knew no earlier venue, and dated its slots by the new schedule. So no slot fell in that day.

**Fix.** Records learn their predecessor's calendar from the genesis file when they open. That venue may have had a predecessor too, so a day before it is whole only if slot 0 has been read.

**Test.** `records_that_were_begun_at_a_successor_export_no_earlier_day_as_whole`.

**Cost.** Such records also refuse a day from before the first venue, until `succeed --ledger` has filled them.

**Still owed.** The new tests were not run without the fix. The script that showed it [has passed since](../checks-still-owed.md).
