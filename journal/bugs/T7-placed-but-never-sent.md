# T7, O3: placed was said of an order that was never sent

When the journal could not be written, or the records were slow, cover went in the order's place, and the desk took the cover's receipts for the order's. O3 is the same bug. `scripts/daemon_faults.py PROGRAM full-disk` shows it
on real processes, as does the outside scenario `full-disks`.

Receipts now count only for the one try that is out, after the client has said that it put the order in that slot's packet, and until it says that the order did not go. That state is in memory alone, so no later life has it.
The test is `receipts_for_cover_do_not_place_an_order_that_the_client_did_not_send`. The fix cost nothing. [O1](O1-filled-called-unfilled.md) has the rest of the desk's mechanism.
