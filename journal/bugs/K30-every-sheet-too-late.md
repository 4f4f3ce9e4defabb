# K30: a venue that had run out of sheets made every one too late

**How it showed.** In CI, with seven venues on one machine. The one in `runbook/upgrade.rs` filled no order in four minutes. It had all its tapes, no sheet, five jobs open, and slots that were refused for their deadline.
Its logs were not kept, so it is not known how long its makings took. A staged ledger whose makings take seven slots ends in the same state, for good, though it makes a sheet in every slot.

**Cause.** A sheet was always made for the first slot that lacked one. Once there were none, that was the next slot, whose deadline came before the sheet. And the slots that waited for theirs counted as a
venue that is behind, which looks only half as far ahead.

**Fix.** The scheduler times the makings of sheets. If the quickest of the last three would be too late for the first slot that lacks one, it takes the first that closes after one would be ready, or else the last. It then looks the whole way ahead.
The choice alone did not mend a venue with a stock of five.

**Test.** `a_venue_that_has_run_out_of_sheets_trades_again_though_each_takes_longer_than_the_deadline`. Before, it refused every slot.

**Cost.** The ledger's rules and state. The slots that are passed over are refused at once, for want of stock. A making that takes over nine slots is still given up, so machines that slow serve nothing.
