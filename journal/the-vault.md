# Real tokens, in a vault on an EVM chain

The contract and the signer's side are [a draft](drafts/vault/README.md). The ledger has none of this yet.

## The problem
Balances and bonds are numbers that are tied to nothing, so a fine costs nobody money. A contract cannot read the ledger: certificates are Ed25519 on BLAKE3, which the EVM has no precompile for. Nor would that do, as a certificate says only that nodes signed. Only an auditor checks the proofs.

## The design
Each of the four validators' operators runs a signer, with its own auditor, chain node and secp256k1 key. The custodian runs one too.

- **In.** The vault numbers each deposit and bond. Signers read them in final blocks. The ledger takes each once, in order, on two witnesses of four, and credits or refuses it. A refused one goes back to its payer.
- **Out.** Three signers and the custodian sign a payment, and anybody brings it. The vault pays each voucher's id once. Each signs only when its own auditor vouches for every slot up to the debit, every arrival on the ledger is the chain's, and the vault holds all that the ledger owes.
- **Bonds.** Three signers state what is left. They wait for no audit, since a false proof is fined just when the audit fails.
- **The end.** The vault records which venue it serves, and moves to a successor on the same signatures as a payment. With no successor it is closed, and then given the Merkle root of all that is owed. Claims need no signer.

| question | options | chosen, and why |
| --- | --- | --- |
| do signatures name the venue? | no, so that they outlast a succession; yes | yes. A successor applies void transfers again, and two successors can be made from one estate. With the venue on the chain, only one is ever paid for. Ids name none, so what was paid stays paid |
| what a signer stores | a journal of what it signed; nothing | nothing. An empty disk is then no special case. It signs a statement again until that is done in a final block, which also covers a reorganisation and new signers |
| where the payout address is | in the contract; on the ledger | the ledger. The contract would need a transaction for each of 40,000 accounts, and the same keys could admit a new one and pay that |
| paying | credit the payee, who pulls; send | send, one payment to a transaction, so a blocked address holds up only itself. A credit that cannot be undone would leave the cap only a delay |
| a payment over the cap | refuse; pay in parts | parts, whose terms must be the first one's. Refunds and final balances cannot be made smaller by their owners |
| refunds and the cap | shared; none; their own | their own. If shared, a stranger could stop all withdrawals with deposits to no account |
| winding up | one step; close, then list | two. A payment that is signed and still out would otherwise race the list |
| a lost custodian's key | stuck; signers replace it | signers, after 28 days in which it can veto. It cannot veto a change that it signed, so a thief cannot keep the seat |
| tests of the contract | forge; revm from Rust | revm, with anvil for the node's side. forge needs a native solc, and npm's is WebAssembly |

**A wrong first idea** was to leave what had been paid off the final list. The list then changed with the first claim, and whoever had not saved it could not make it again. It now has every debit that the ledger remembers, and the contract refuses those that are paid.

## What the ledger must gain
`LedgerView`, in the draft's `views.rs`, is all that a signer reads.

1. **A term that names the vault:** its chain and address, or none for a bank. A successor keeps it.
2. **A payout address at admission,** 20 bytes, neither zero nor the vault's. Estates carry it. Older accounts give one once, signed by the owner and the custodian. A withdrawal's payee must be `Payee::ON_FILE`. Changing an address needs a delay, and is not designed.
3. **A 32-byte name for each account,** which deposits give. It must outlast a change of keys, and a typing error must name nobody.
4. **A validator's transaction that witnesses arrivals,** by the rule of the draft's `Tally`. Refuse one for an unknown account or holding, or past `Holding::bound`. Estates carry the next number. Take none once winding up. With a vault, refuse the custodian's `Deposit`.
5. **Bonds by arrival.** A seat needs an accepted bond of `terms.bond` for its key. One that gets no seat is released in time. **A released bond must never be staked again,** as `Bond::inherited` does now: its tokens may be gone. Sitting operators need a way to post theirs.
6. **Withdrawals kept until they are paid.** Keep the whole 32-byte id (a bank sees 16), the account, the amount and the slot, until it is audited and two witnesses have seen it paid in a final block. Keep voided ones. Forget none once winding up. With a vault, issue no bank voucher, or one withdrawal is paid in both places.
7. **Totals.** `Ledger::total` already means the right thing. A venue that has balances pays them in with `payIn` first, and settles its bank vouchers.
8. **A record that the venue is wound up,** and will have no successor. Today only the custodian knows.
9. **An export of the view by the auditor.** `vouched_before` is the first slot for which `Report::vouches_for` fails. It needs every arrival's verdict, so the auditor keeps those, and the ledger need not. The signer checks only the sums of final balances, so the auditor must open them itself.

## What it costs
Gas on revm, least to most over the tests: deposit 120,000 to 171,000, payment 125,000 to 178,000, refund 172,000 to 181,000, slashing 108,000, claim 89,000 to 132,000. The contract is 20,785 bytes of code to deploy.

- **There is no exit without signers.** If two lose their keys, the tokens are stuck. The custodian can hold payments up, and by a pause slashings too.
- Three signers and the custodian can take twice the cap each day. Three signers alone can seize or release every bond at once, and replace a custodian that does not watch the chain for 28 days.
- One large withdrawal can use the cap for days, while others wait.
- **The chain ties accounts to wallets, and claims publish final balances,** which until then were hidden. The manual must say so before anybody deposits.
- A surplus that the custodian paid in hides a minted amount of that size, and comes out only through a corrected final list. Tokens that are sent without a call are lost.
