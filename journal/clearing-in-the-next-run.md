# From 28 rounds to 18: makers are cleared by the next run

**The problem.** A round takes about 12.6 ms between nodes that are 20 ms apart, and a run had 28. The last eight only found whose quote an order took, which its trader is never told.
Seven more turned a limit into a number of rungs, and moved the orders into their secret order.

**The result is 18 rounds, and 15 from state to state in place of 24. It costs a fifth more work, where the aim was a quarter less.** Every figure is counted by `costs`. None is timed.

| traders, makers, peak | rounds | run, millions of words | tape | `Cost::work`, ms | shortest slot, ms |
| --- | --- | --- | --- | --- | --- |
| 10,000, 60, 200 | 28 to 18 | 1.72 to 2.22 | 3.40 to 4.17 | 524 to 636 | 300 to 350 |
| 40,000, 120, 500 | 28 to 18 | 5.30 to 6.52 | 9.87 to 12.10 | 1,581 to 1,897 | 800 to 950 |
| 10,000, 60, 2,000 | 37 to 38 | 6.28 to 7.70 | 13.46 to 15.72 | 2,343 to 2,392 | 1,200 to 1,200 |

Beyond 512 lanes the queue stays, and no round is saved. The last row first had 34 rounds and 2,672 ms. Sending each order's asset to its seat, so that only its own lots travel, and its reach to the queue by rows alone, together took off 280 ms for four rounds.
So 2,000 orders do not fit one-second slots, as they did not before.

## The changes
The three that save rounds were built together, so their rounds are read off the longest chain, and their work off the stages, at full size.

| change | rounds | work, ms |
| --- | ---: | --- |
| the next run finds the makers | about 5 fewer | 64 for a second count of each rung, 32 to leave and load the state, 57 more in the searches and reports |
| the client sends its reach, and the circuit checks a buyer's last rung against its limit | with the next, about 5 fewer | 25 saved, and 67 more in decoding and the tests |
| up to 512 lanes are ranked in pairs, while their funds are tested | | 221 for the ranks and their order, against 141 |

An earlier prototype had 18 rounds for 1,878 ms. It made a buyer fund the ladder's top, and its reports had no prices. Today's rule of funds is kept here at about the same work.

- **Pairs in one gate.** The lanes are a ring of an odd number of tiles, each compared with the half that follows. Reach and the queue's row are one one-hot, so a pair needs no wire for its tie.
- **A buyer's last rung** is the same comparison as a seller's lots. It is a round behind the cash, whose verdicts join it as digits.
- **Reports stand alone.** They carry the price, slot and references of the fills. A maker that was absent, restored or carried to a successor has none of those. It costs about 20 ms.
- **Whose a ticket is, is fixed in its own slot's state.** Otherwise a halt that voids the next result could change the maker.
- **An unfilled order leaves zeros** in the pending fills, so the last resort shows the custodian no more of it than before.

## What failed, or was not worth it
| idea | why not |
| --- | --- |
| the reach in the packet's three words | with guards it needs 34 bits in one word, or leaves no room for more assets |
| the circuit finds the reach | three more rounds, on paper |
| a whole third row for the reach | tables grew by half, and two tests of a checkpoint's size failed. The encoding now leaves out the row's two zeros |
| running a slot below the floor after every served one | it took the last spare opening in two tests of the ledger. It is now run only if a maker's packet was read |
| other shapes: 4 to 16 benches, stretches of 2 or 8, blocks of 64 to 256, two or four groups | the best was 1% cheaper at any of the three sizes |
| three digits for a size; the quotes' powers from their check; packed names | each under 1%, on paper. Not built |

The profile is flat. At full size the traders' table, seats and admission are 570 ms, the quotes 415, and the lanes most of the rest. No change that keeps the market's rules was found for a quarter of that.

## What was wrong with the first build
| found by reading | cure |
| --- | --- |
| The public verdict on a maker's withdrawal depended on what its last quotes withheld. It told of quotes, and could refuse money that the maker had | The result before sets the amount aside, as one more public need in the test of liveness. If the quotes are live the withdrawal is covered. If not, nothing is withheld. So the verdict is the old circuit's, a result later, for no word |
| A result on an old spare sheet could leave a new maker out, and its report was the only one of that maker's fills | A slot on a spare reads no maker that the reserve lacks, and the ledger admits no attempt that leaves out a maker with fills pending |
| After an outage, a maker's new key could be told of its old key's last fills | The maker is barred when the notice ends, and the key changes after the next result |
| A false proof grew past the 16 MB that validators took, at sizes that `genesis` had allowed | They take 18.75. With 19, a checkpoint with four of them outgrew a frame at 160,000 traders |

Three other ways to judge the withdrawal were given up. Testing the cleared balance needs the makers' search first, which is 15 rounds. Leaving out the maker's packet for a slot shows that it had no quotes. Leaving it to the daemon is only a warning.

**A wrong guess:** that needing the references would cost traders slots. A client with secrets already waits for the seal of the slot before last, whose header repeats them, and the simulator's checker now excuses no such client.
Only clients without secrets, which load tests use, had never waited. They send cover, and not an idle packet, so that no slot falls below the floor. And relays pass on an announcement whose seal is late, so they lose no order to that.

**Still open:** a maker's viewing key opens the fills of the result before its first epoch. A slot without quotes before each rotation would not end that, as it can be refused.

## Cuts
On separate machines with slow cores the first build's stock ran out at 500 ms slots, where the old circuit's held. These followed. Each row has those above it. All are counted, and none is timed.

| cut | 40,000, 120, 500 | 10,000, 60, 200 | 10,000, 60, 2,000 |
| --- | ---: | ---: | ---: |
| the first build, ms | 1,897 | 636 | 2,392 |
| a packet's words, and the two limbs of cash, reach the lanes in one product | -5 | 0 | -1 |
| long one-hots are products of two short ones, where there is a round for it | -5 | 0 | -72 |
| many lanes wait for the last test of funds, and need no three ways | 0 | 0 | -58 |
| a rung's first powers come from the tape of its check | -9 | -5 | -5 |
| over 1,024 comparisons are joined in two rounds, and not over 2,048 | 0 | -3 | -14 |
| a cost has six bits below its point, and a size three digits | -15 | -6 | +9 |
| the shuffled fills are weighed by doubling | -4 | -2 | -2 |
| **work** | **1,859** | **620** | **2,249** |
| **the tape, millions of words** | 12.10 to 11.71 | 4.17 to 3.97 | 15.72 to 14.09 |
| **rounds** | 18 | 18 | 38 to 41 |

That is 2 to 6%, where 37% was wanted at full size, and 16% for 2,000 orders in one-second slots. A peak of 822 at 40,000 traders, which format 1 allowed, fits again.

| not built | what it would save at 10,000, 60 and 200 |
| --- | --- |
| writing a pass's matrices once | nothing: the copy is made in any case |
| a transfer's lane as two digits | 2 ms, for a 19th round |
| four or five benches in place of six | 3 to 5 ms |
| packing the benches' counts before their product; a test for zero that compares no digits | about 3 ms and 1, on paper |
| the price by selection, a round after the search | about 15 ms on paper, for a 19th round |

No cheaper way was found to rank pairs: the product of two comparisons needs six powers of a mask, or three more gates.

## What it costs users
- A maker hears of its fills a result later, needs twice its worst case to quote in every slot, and needs cap room for one more slot.
- A maker's withdrawal takes a result longer.
- A seller's reach is not held to its limit, as it can harm only itself.
- The last resort shows the custodian the last slot's quotes.

## What the new timing showed in the simulator
- **An old flaw in the scheduler.** A run that was given up as its turn came was timed at zero. That became the quickest of the last three, so the next doomed run went on to its deadline, and cost two more slots. Such a run is no longer timed.
- **Seed 259 left `refusals.txt`, and 213, 364 and 439 came in.** All have runs of 700 ms or more. The first is a liar among three, the second five slow nodes on a lossy network, and the third a change of epoch with no time to spare. None is refused by a rule of clearing. Other changes of timing landed with this one, and we did not tell them apart.
- **A venue that runs out of stock refuses twenty slots in a row to catch up,** also the last few of an epoch whose tapes then lapse. One test's plan is within a tape of that.
