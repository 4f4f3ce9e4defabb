# Prices carry their own time, and a trader knows its ladder

## The problem
Three faults had one cause: somebody guessed how old a price was, or which price a slot would have.

| who guessed | from what | what went wrong |
| --- | --- | --- |
| the price source | a file's time of modification, a pipe's time of access, and the agreement of the last five arrivals | A feed whose files all came an hour late was signed as fresh. In a file that was added to, a line over two minutes old was signed again in every slot, and an order filled on it |
| a trader | the lack of a separate message that said "old" | Its two relays could drop that message |
| a desk | the reference of the last result | A sale came to 1,039.70 under a limit of 1,005 |

The source's guesses had been mended five times (`bugs/`), and two tests still expected to fail. A slow clock and a late file cannot be told apart from outside.

## What was built
- **A line states when its price was seen.** The source signs each price with its age in whole slots, and the ledger adds the slots since. How a line arrives no longer matters, so `price_file.rs` and the dating of pipes are gone.
- **A verdict has its references' ages.** The separate message, and `has_old`, are gone.
- **A header that seals or ends slot N has the references of N+2,** until that is sealed. The fence already makes a trader wait for one of those two before it may order in N+2. So it knows its ladder with no new message, signature or wait, and no relay can part the two.
- **A sale goes with a ceiling.** The desk values it at the ladder's highest bid, and gives the try the highest price that its limits leave. At the freeze the client sends cover if the slot's certified ladder reaches higher.

## Options
**The age in the transaction.** It had one slot for all its prices, and the ledger takes one price for an asset and a slot. Signing a late price for the slot in which it was seen needs a transaction for each age. It also loses a price whose slot has been signed for, unless that is moved to the next, and so made to look newer. An age for each price costs four bytes, between the source and the ledger only.

**The bytes for each client.** These are reckoned from the encodings. A verdict had 4 + 4n bytes of references, for n assets.

| form | added to a verdict's header | 32 assets | 128 |
| --- | --- | ---: | ---: |
| ages as a second list, in the verdict and in the announcement | 29 + 12n | 413 | 1,565 |
| a price's 26 bits and 6 of age in one word (built) | 17 + 4n | 145 | 529 |

An age of 63 or more takes four bytes more, so every age is exact. Numbers of varying length would be shorter still for low prices, but a header's length would then move with the market, which blurs the capture test. A verdict's own references could be left out, as the trader had them two slots before. It would then not stand alone, for a daemon that starts or reads an archive.

**Who holds a sale to its limit.**

| option | why not |
| --- | --- |
| The desk calls the try back when the references come | A race: an office that waits for its disk lets the sale go |
| The desk hands the try over only once it has the references | Safe, and the simplest. But each such sale then waits for a turn of the office between a certificate and the freeze, which is little time in short slots. Two relays that deliver at the last moment could also keep those sales out, while their packets still counted towards the floor |
| A second bound in the packet | An order that declines too good a quote breaks the rule that rank n takes ticket n |
| A ceiling that the client checks (built) | |

Under `day_value` the tries that are out share the room, so each counts at its ceiling. Until its references come, that is 1% above its value, if there is room. After a larger rise the office must raise it in time, or that try is cover.

**Lines in the future.** They are refused beyond a second, which allows for rounded times. A refusal alone is not enough: in a file that is added to, a line dated an hour ahead would pass an hour later. So only lines that the file lacked at the last look are read. A source that restarts at just that hour still takes it: a feed that misdates its prices cannot be seen through.

## What it costs
- Every feed must add a time, and keep its clock true. A slow clock was forgiven, and now makes prices look older.
- A sale within 0.34% to 1.35% of a limit on value is refused, by its band, on the usual ladder.
- The bytes above, in each slot. Makers now get a verdict's certificate at once, as it has an announcement, and not together with the nonces.
