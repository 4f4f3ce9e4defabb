# When deposits and withdrawals apply

A withdrawal takes effect only if the hidden balance covers it. It must not be possible to spend the same money on a
trade in the same slot, and the verdict must not be opened in the run, since a liar's error could steer another secret
into it.

| option | why not |
| --- | --- |
| after the trades | the check is 8 rounds, and they would all be added to the end of the run |
| beside the trades, against the opening balance | a trader could withdraw and spend the same cash |
| **before the trades** | chosen: those 8 rounds run beside the search for lanes, and add none at full size |

So liveness and the funds check see the balance after the slot's transfers. A maker that withdraws too much has no live
quotes in that very slot, and a deposit can be traded on at once.

Transfers are checked side by side. Two on one balance would have to be checked one after the other, so a slot takes at
most one for each balance, and the ledger holds the others back. 32 transfers cost 1,280 words.

The verdicts are the outcome of a party whose keys are public. So they come out with the nonces, after the result is final.

The price is paid by small venues, where lanes are found quickly and everything waits for the transfers: the smallest
market takes nearly as many rounds as the full one ([the circuit](../docs/circuit.md#a-slot) has both).
