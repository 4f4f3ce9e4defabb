# T9: after a large transfer the cash shown was a sum that the account never had

**How it showed.** 50,000,000.00 was deposited, and the cash rose by 42,949,672.94.

**Cause.** The venue states cash in two words, in two slots. A word from before a transfer was joined to one from after it. The client was not
told of transfers, and guessed at them from which word had moved.

**A fix that failed.** A better guess mended one transfer, and not two in the two slots. No guess can be right: if a sum is there whenever one word is
stated, and gone whenever the other is, the words are those of a balance that never moves.

**Fix.** A result's verdict names the balances that had a transfer in it. A tally forgets such a balance until it has been stated again. So what it
shows is the balance after the last slot. It also no longer adds a fill to a balance that a transfer has made old.

**Tests.** `a_tally_shows_no_cash_that_the_account_never_had` and `a_tally_shows_only_the_present_balances_however_transfers_fall`.

**Cost.** The protocol changes: a result's verdict is 4 bytes longer, and up to 7 more for each transfer. Transfers were public on the ledger already.
After a transfer that balance is null for up to `assets + 2` results, where the old one was shown. A rule with `inventory` does not quote an asset meanwhile.
