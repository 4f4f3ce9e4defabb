# A price before committing

## The problem
`quotes` showed dashes until a trader had fills of its own. Asking a maker would show what the trader means to do, so every daemon must be sent the same table.

## Through the ledger
| design | why not |
| --- | --- |
| relays gather makers' indications and send a table | a relay could show one trader a tempting price of its own, and a maker who works with it would know whose the next fill is. Makers' signatures do not help, as that maker signs both versions. Clients also lack the keys of makers who joined later |
| the whole table with a verdict, every few slots | 1 KB at 128 assets, on top of 4.5 KB, in the one message that traders wait for |
| **a page of eight assets with each proof** | taken |

A page is 74 bytes, which by reckoning is 1.6% of what a relay sends a trader in a slot, whatever the number of makers or assets. It is in the certificate of a proof, which relays spread over a slot, and shares a verdict's only when both fall in one block. There is none while no maker publishes. 32 assets are refreshed in 4 slots, and 128 in 16. Neither bytes nor time were measured at full size.

A maker's transaction goes every ten seconds, in a slot that follows from its number, and causes no block of its own.

## What is published
The first idea was a switch that publishes the rule's own quotes. But those follow inventory, caps and funds, and so follow fills: the table would show that somebody had just bought. So a maker states a separate spread, and no pull, cap, skew or balance changes it. The price is that a maker who has pulled goes on indicating, and the table says that it is not firm.

Nothing holds a maker to its indication. It is signed and public, so a custodian can see who publishes what.
