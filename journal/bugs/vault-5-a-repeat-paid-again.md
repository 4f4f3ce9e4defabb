# `deposit`, `bond` and `pay-in` paid again when repeated

**Found by** reading (K12). Each run took a new nonce, even after one that ended in doubt. A surplus `pay-in` is stuck.

**Fix.** A payment has a name: its `--reference`, or else its terms. Its transaction's hash is on disk before the node has it, and a repeat pays only if that failed or was dropped. With no reference, a deposit or bond is also looked for among the vault's arrivals, which holds from any copy of the wallet. A repeat with no reference of a payment that was reported fails, as two alike may be meant, and a script must not take that for paid.

**Not chosen:** references in the contract. That holds from any copy in every case, but not for a vault that is already deployed. So a reference, or a `pay-in`, that is repeated from another folder pays again.

**Tests.** `a_payment_in_that_is_repeated_is_made_once`, `a_deposit_that_was_killed_in_doubt_is_made_once_whether_it_was_mined_or_dropped`, `a_deposit_that_was_undone_or_refunded_can_be_made_again`.

**Cost.** With no reference, one call for each 512 arrivals that the vault has had.

**Later:** [what this left](vault-9-a-moved-deposit-and-another-folder.md) was mended.
