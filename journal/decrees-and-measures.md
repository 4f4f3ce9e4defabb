# Decrees and measures

## The problem
At 5c40f285 no key but a node's could be replaced. A second `prices` with the stolen key won slots, and a maker sold 100 lots at 97.05 against a true 100.00. A trader who lost its key had its balance stuck until the venue ended.
An asset could be halted only by starving its feed, which took 30 slots and failed `status --check` for good. A succession mends all of these, but stops the venue and needs every party.

## Who signs
| option | verdict |
| --- | --- |
| more of the custodian's numbered instructions, signed by another key | a thief of the custodian's key could take each number first, and an offline signer cannot race |
| a quorum of validators or operators | their keys are online, and each step needs several people |
| one offline key, with numbers of its own | chosen. It is optional, so that a description from the release still works |

The thief's 64 slots of prices ahead are dropped with the old price key, and so are its standing prices: no quote is better than a false one. A new custodian drops the open notices of new keys. Queued deposits stay, as the books already hold payments for those.
The estate carries the revoked keys. Otherwise a successor founded from the old description, which is the natural thing to do, would have given a stolen key its post back.

## Freezing
| option | verdict |
| --- | --- |
| only the nodes drop its packets | no rule that an auditor could check, and it fails for a node that is behind |
| the ledger strips them from the seal | relays and clients match a slot's table against the receipts' roots, so each would need a second table |
| both: nodes drop them, and the attempt marks the account absent | chosen. The second half costs a client one line: an order that is answered as cover was missed |

It begins two slots after the open one, so an order that was placed before the instruction is still served.

## A new key
Pads and masks are agreed between an account's key and an epoch's, and the stock already holds masks under the old one. So the key changes with an epoch that is appointed after the notice. That also makes "opens nothing earlier" need no further rule.
MAC keys are not by epoch. Making them so would have let the old key trade for another `stock_slots`. Barring the account for that time reuses the freeze, and is what one wants of a stolen key. Nodes agree all MAC keys again, one multiplication an account beside the new epoch's fifteen.

The notice has a term of its own. The floor's hour is far too short for an owner who is away. Slots that an outage skips do not count.
A veto is a command, and the daemon does not send one by itself: an owner who changes a stolen key still runs the old daemon.
Letting the trustee override a veto would free an account whose thief keeps vetoing. It was left out, as the owner can withdraw from a frozen account, and it would let two keys take any balance.

## Telling clients
Clients read no blocks. The floor's notice is repeated with every verdict, but this one can be 7 KB, and goes to 40,000 traders. It comes with every eighth verdict, and never at a venue that has had no measure.
Which key an account has in an epoch is in the committee's own announcement. A relay can hide a verdict, but a client cannot read a slot without its committee, so it never unmasks an outcome with the wrong key.

Daemons that have lost both relays could ask the validators by themselves. But then any outage of the relays would have 40,000 daemons download a checkpoint each. So that is a command.

## What was run
The ledger's rules, the client's part and the daemon's notices have tests on virtual time, and seven real nodes in lockstep serve an account through a change of key.
On real processes the specimen of format 1 was succeeded with a trustee, and each command was given. That found that a founding account's daemon refused its new key, as the client checked it against the genesis file.


## Under faults
`Plan::with_emergencies` takes a drawn schedule and adds a halt, a freeze, new keys for all of one client's accounts, and three decrees. Thieves go on using the two keys that were replaced.
A notice lasts at least 16 slots, so the faults are put off by 0 to 16 slots, mostly to when it ends. Old seeds keep their plans. Beside every usual promise, a run must show no reference for the halted asset,
no packet read from the frozen account, nothing of a thief's, and at the end the new keys taking part.

The first 40 schedules, of about ten processor-seconds each, found no fault in the venue. They found three in our plan and checks:
- A new custodian drops open notices, as it should, so that decree waits until the notice is over.
- A barred trader whose cover a node has let in is told `cover`, and not `missed`. It cannot tell, and an order is `missed`.
- In seed 29 an outage ran past the new epoch's first slot. The old client had taken orders for slots that only the new keys hear of, and the check called them forgotten. The change of keys is a crash with an empty disk, and is judged as one.

The relay in a decree only moves, as a simulated machine has one key. A veto is not drawn.
