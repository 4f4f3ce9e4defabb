# custody 11: `accept` freed another's `rekey` without showing it

**Found by** outside testing of the custodian's tools.

**How it showed.** It said that the ledger had forgotten an instruction that was a second old.

**Cause and fix.** It described only transfers. It now describes new keys too, from the same list that holds payments up. **Test:** `an_accepted_new_key_is_described`.

## The report's leads
These were true by reading, and are mended. Only the first has a test, in `an_accounts_new_key_that_these_books_did_not_give_holds_up_payments_as_a_deposit_does`.
- The custodian's own `rekey`, if cut short, counted as a thief's. The books now note it before it is sent.
- A command said nothing of a `floor` or a `halt` that another copy of the key had just given. It now warns.
- `veto` with a key that had been replaced waited out another key's notice. It says `TOO LATE` at once.
- `status` and `consent` printed a new operator's address with its control characters.
- A consent that a mail program had wrapped was refused with no cause. It is now read.
