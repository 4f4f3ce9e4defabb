# A payment that was repeated from another folder paid again, and a moved deposit was credited twice

**Found by** reading. Both had been left, as needing another contract. Neither fix changes the contract or the ledger's rules.

## A repeat from another folder
The contract keeps no reference, but the chain keeps each transaction, and a contract passes over data after its arguments. So a reference is now 32 such bytes, derived from it and the wallet's key. A repeat reads the vault's logs backwards, and compares each like payment's sender and data.

It looks again after its allowance is mined. The other folder's payment is then either in a block, or uses up that allowance first.

**Cost.** One read of the logs for each 1,000 blocks, back to the first arrival with the same terms. A deposit with new terms reads none. A `pay-in` reads back to the deployment. A node that has dropped those blocks gets a refusal, and nothing is sent. A reference that comes from another folder with other terms is another payment.

**Tests.** The two `..._from_another_copy_of_the_folder_is_made_once`, which were expected to fail.

## A moved deposit
If [A] became [X, A] after the ledger took A, it took A again. The earlier reading was that a moved deposit looks like a second one. It does, but that need not be told: if the ledger has credited an A that the chain lacks, the next A on the chain pays for it, whichever it is.

So witnesses give a blank under that number, which the ledger refuses as it would any deposit of nothing. The lists are [A, blank] and [X, A], and the usual correction matches A, returns X, and owes nothing for the blank. A moved bond stays staked in the same way.

**Why it is safe.** A blank moves no tokens, and needs three witnesses as any arrival does. Signers match by value as before, so an arrival that got a wrong blank matches nothing, and goes back to its payer. A deposit gets one only while the vault lacks its amount, as the false one may have been refunded in a block that was undone too, or made good. A witness that cannot rebuild the ledger's list now gives no arrival at all.

**Tests.** `a_deposit_that_a_changed_final_block_has_moved_back_costs_the_custodian_nothing` began from a ledger that had credited it twice, which no fix could mend. It now has the ledger take what a witness gives. The ledger's `..._is_credited_once` was given the deposit itself again, and is now given the blank. Neither runs real witnesses. One run of `vault/tests/crashes.py` did, with its changed block made to move a deposit: the ledger took a blank, nothing was paid in, and the vault was wound up exactly. That variant is not in the tests.

**Cost.** A blank stays among the ledger's debts. Deposits wait while signers lack `arrivals.jsonl`.

**Left.** Three witnesses whose auditors have yet to see the first credit give A itself. A daemon stops at a changed final block until it is restarted, so their auditors would have to lag by that long, or have just gone back to their checkpoints.

**Cannot.** A deposit that is removed for good stays credited. It may have been traded or withdrawn, so to take it back would only move the loss to a customer who did nothing.
