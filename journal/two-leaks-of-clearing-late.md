# Two leaks that clearing in the next run brought

## A refused withdrawal stopped its maker's quotes
A withdrawal is set aside for a slot, as one more need. One that was then refused had been larger than the balance, so everybody learnt that its maker had no live quote on it in a known slot.

It now takes the transfers' own test first, on all that the maker can spend or has held back. That is its balance without the pending fills. If it fails, the quotes need leave no room, and a bit in the state makes the next result refuse it. It costs no round, and under a millisecond.

| not taken | why |
| --- | --- |
| a public verdict from the first test | a pass and then a refusal would show that the maker had just traded |
| no bit, and only the next result's test | a pending gain could let it pass or not, by what the quotes withheld |
| testing the cleared balance | the makers' search ends ten rounds after the quotes are judged |

**What is left.** If the balance covers it without the pending fills and not with them, it stops the quotes as a paid one would, and is refused. To be paid for certain, it must be set aside before those fills are known. A refusal no longer says that this happened. A test is expected to fail.

It costs makers this: what a fill brings in can be withdrawn only once they have been told of it.

## A maker's viewing key opened the fills before its epochs
An epoch's first result reports the last fills of the one before, under the new keys.

| option | verdict |
| --- | --- |
| a last slot without quotes | it can be refused. Barring makers until one is final costs every rotation some slots of trading |
| the maker sends a pad for its next report | packets two thirds longer, and about 1% more work in every slot |
| the old packet's own pad, kept in the state | 0.5%, but a restored or carried maker would need an old epoch's keys to read a report |
| **a viewing key that lacks one result** | taken. No word of the circuit or the traffic changes |

A maker's outcome masks now come from a leaf for each tape, in a tree of eight levels of hashes. `viewing-key` gives the siblings along the path of that one result, and the ledger notes which tape that was. It is eight hashes for each of a maker's keys on a tape. Traders' outcomes have no tree.

Such a key cannot be checked against the maker's public key, as a whole one can. Each proof's fingerprint still checks it. So whatever it reads wrongly counts as a false key, and never against the venue. The quotes of the slot that is left out are listed as unproved. A key for all of a maker's epochs, which is the default, stays whole.
