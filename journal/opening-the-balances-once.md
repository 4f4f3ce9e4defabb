# Opening the balances once

**The problem.** A trader waits for every word that a run opens: about 53 ns each, at 8 bytes a word and 150 MB/s. The
traders' table is 1,360,000 words. The first design opens it twice: once to bring it under this run's masks, since only
then can lanes select from it, and once to write the new balances. That was 2.7 million of its 5.8 million words.

**Why it is hard.** The two openings could be one gate, `old table + seats * changes`, if it were put off until the next
run. But that product is laid out in the old blocks, the selection that follows is laid out in the new blocks, and only a
map that is fixed in advance may stand between a gate and a factor. A fresh lottery is not fixed in advance.

| option | words a trader | why not |
| --- | ---: | --- |
| load, and later rewrite | 68 | the cost |
| write the state under the next tape's masks | 34 | ties two tapes to one attempt, and still needs the deal before the seal |
| blocks that never change, or change by a public schedule | 40 | neighbours could be chosen, or known ahead; the market promises a lottery at the seal |
| blocks as lines in a plane, with the slope drawn by lottery | 40 | only 631 deals: four accounts on a line through a victim share its block once in 631 slots |
| carry each trader's change as an amount and a code, and expand its powers | 49 | more words, and five more rounds before transfers can be checked |
| **shuffle the old blocks, and the places in each; the new blocks are the columns** | **40** | chosen |

These are counts from the designs. Only the last was built. Its 40 words are the table's 34, and the seats and changes
loaded again (4 and 2.1). The stage measures 1,605,240 words, against 2,720,000 for two openings: about 59 ms less.

The lottery's freedom is all in maps that come before the gate, and the step from rows to columns is fixed. Any trader
is equally likely to get any place, and either of two is equally likely to come first. What is lost is that block-mates
of one slot are kept apart in the next. With the same traders asking in every slot, the busy rate stays under 0.5% at
each of four sizes (`tests/market/lottery.rs`).

**What it costs.** A deal depends on the one before, so the ledger keeps a public seating of 4 bytes a trader, and moves
it on with each result, in 0.4 ms. Reading a balance out of a state takes a short sum.

**Not built.** This stage needs no packet. If the deal and the transfers were fixed one slot early, and an attempt could
start before its seal, it would leave the wait altogether: 39% of the words. That changes when the lottery is drawn, so
it is a change to the market's rules as well as to the ledger.

Since then the table has stopped waiting for the transfers, and travels while the orders are being read: see
[a cheaper circuit](a-cheaper-circuit.md).
