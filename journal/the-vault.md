# Real tokens, in a vault on an EVM chain

[The manual](../docs/vault.md) says how to use it.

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

## The ledger's part
A venue that names no vault reaches none of it.

| question | options | chosen, and why |
| --- | --- | --- |
| who credits a deposit | the custodian, with witnesses' consents; witnesses alone | witnesses. The other way needs the custodian's key online, and a way to gather consents |
| witnesses' keys | the validators'; the signers' auditors', named in the genesis file | the auditors'. They have a folder and a link to the ledger already, and no validator's key goes near a chain node |
| a deposit's number | the next instruction's; numbers of its own, from 2^48 | its own. Operators consent to a new epoch under an instruction's number, so any stranger's deposit would have voided their consents |
| how a signer checks the arrivals | the auditor keeps each verdict; the ledger keeps a running hash, and the refusals | the hash. An auditor that skips to a checkpoint would have lost verdicts. The price is that the hash is written twice, as `vault/` shares no crate with the rest |
| what the ledger keeps | the vouchers' records, for longer; a map of debts | debts. Records are pruned in order, so one blocked address would have stopped all pruning |
| the vault's first venue | given at deployment; handed on from a constant | handed on. The genesis file names the vault, so its hash comes later. That step also checks the opening balances |
| founders' bonds | signers wait for them; the ledger does not open without them | the ledger. Otherwise a successor's newcomer could hold shares with nothing at stake |
| a released bond at a successor | stake what was left; a whole new one | a whole new one. With the old figure, the vault would have taken the earlier fine a second time |
| the address | part of the admission; an instruction of its own | its own, so that founding and older accounts take the same path. Until then deposits are refunded |
| winding up | a record on the ledger; each member says so | each member, as the ledger may be dead. Each opens the operators' shares itself |

**Wrong at first.** An auditor that restarts goes back to its last checkpoint. Its view then lacked a debit that the others had paid, and the daemon told of a shortfall, which a custodian might have paid in for. It held payments rightly. The alarm now needs a current view.

## How signatures travel
Each daemon serves its own over HTTP, and fetches the others' for just the statements that it has signed too. They need no secrecy and prove themselves, so there is no TLS. The ledger could have carried them, but a halted or dead venue must still pay out.

## Tests
Before the ledger's part, 22 faults were put into the contract and 9 into the signer, one at a time, and the tests caught each. The model's histories seldom reach a claim, and never change the terms.

`vault/tests/venue.py` takes a real venue from its founding to the last claim. It passed in 445 s on five shared cores, with 71 kills. Three earlier runs failed by its own mistakes: it read the wrong stream, moved daemons without their missed slots, and stopped the venue in mid-rotation. In that last run every member rightly refused to follow the successor, but no daemon said why, which it now does. In the first run that passed, one payment took 70 s, as restarts were slow and a carrier kept no signature of a member that had since died. It now keeps them, and the test then passed in 254 s, with 31 kills.

`vault/tests/trial.py` passed once, and on a later program failed once, on cores that builds had filled: the proof of the debit's slot came five seconds before the test gave up. It was not run again.

Never run: a real chain or token, and any load on the vault. Not built: HTTPS to a chain node, a custodian that is a contract (the vault takes one, and `gather` does not), signing a corrected final list, changing an account's address, and any way on after the ledger has taken a false arrival.

## What it costs
Gas on revm, least to most over the tests: deposit 120,000 to 171,000, payment 125,000 to 178,000, refund 172,000 to 181,000, slashing 108,000, claim 89,000 to 132,000. The contract is 20,785 bytes of code to deploy.

- **There is no exit without signers.** If two lose their keys, the tokens are stuck. The custodian can hold payments up, and by a pause slashings too.
- Three signers and the custodian can take twice the cap each day. Three signers alone can seize or release every bond at once, and replace a custodian that does not watch the chain for 28 days.
- One large withdrawal can use the cap for days, while others wait.
- **The chain ties accounts to wallets, and claims publish final balances,** which until then were hidden.
- A surplus that the custodian paid in hides a minted amount of that size, and comes out only through a corrected final list. Tokens that are sent without a call are lost.
