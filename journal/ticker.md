# Quotes for every trader

The ticker went when quotes were [sealed](sealed-quotes.md).

**The problem.** A trader's daemon fetched the sealed rules, and priced them itself. For 120 makers and 32 assets those are 219 KB (57 bytes a
rule), so a relay served only 256 traders in a slot, and the rest had no quotes. A trader may get 5,000 bytes from a relay in a slot, and 4,331
were taken. It cannot ask for the one asset that it cares about, as that is the very thing that the venue hides.

| option | bytes from a relay, for one trader in one slot | why not |
| --- | ---: | --- |
| the rules, by a subscription chosen at start-up | 219,000 | 8.8 GB/s for 40,000 traders, and as much again from each one's second relay. Subscribing also marks a trader as active |
| the rules, a piece in each slot | 600 | a whole set takes six minutes, and makers reprice every second |
| the best prices, on the relay's word | 1,152 | a relay could steer a trader's limit, and it is trusted for nothing else |
| the best prices, certified, every fifth slot | 1,600 in that slot | stale, and over the bound in one slot of five |
| **the best prices, certified, half from each relay** | **568** | |

Only the last was built and measured. The others are arithmetic.

**The choice.** The ledger takes the best price in each book when it gives a slot's verdict, and names the hashes of the two halves in that header, which
a trader checks anyway. So quotes need no certificate of their own, and no more signatures are checked. A trader already uses two relays, so it has all
32 assets in every slot. The halves change places by the clock, and one relay alone gives every asset in two slots. Prices are packed at 26 bits: at 32 a slot would
have come to 4,995 bytes, with no room for the next field in a header. It is **4,899 bytes in 9 messages**
(`at_full_size_a_trader_gets_under_5_kb_from_each_relay_in_a_slot`).

It goes out a quarter slot before the close, with the fingerprints, and so is not in a trader's wait. There is nothing to switch on.

**The price.** The minimum over makers is now taken by the ledger, and so by every validator, node, relay and auditor, and no longer by the trader. For 3,840 rules that takes 0.3 ms (best of 200), and it is in the block that gives the verdict. A trader
picks its asset, side and band locally, and sees no depth behind the best price. Whoever wants the rules can follow the ledger. Makers still get them, to price their fills.
