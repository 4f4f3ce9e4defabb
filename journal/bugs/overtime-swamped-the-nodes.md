# Overtime swamped the nodes' cores

**Found by** reading the trace of a healthy full-size run. A quarter of its slots were signed as overtime ran out, 255 ms after the close. Nearly all of those lost their early start, and they were the slowest 1%.

**A wrong guess.** We had blamed the 30 ms between the relays' last batch and the nodes' end. But in most of those slots the relays had finished by 110 ms. It was the nodes that read those batches late:

| ms from a relay's last batch until a node had read it | median | 90% |
| --- | ---: | ---: |
| without overtime, seven nodes | 6 to 29 | 16 to 88 |
| in overtime | 32 to 154 | 106 to 296 |

**Cause.** In overtime each of 16 relays sends a batch every 10 ms. For each one a node listed all 40,000 accounts of its last table again, to find the missing, and then made a whole pass over its duties and its stock. Its core could not keep up, so its timer cut the table at a different batch on each node.
Nodes also told the relays of those delays, which then lengthened every trader's lead for dozens of slots.

**Fix.** The list of the missing is made once in a slot, and only shrinks. A batch causes no pass. It asks for one at the table's end, and only if it has moved that. The rule for when a table ends is the same.

**What it gains.** In the next full-size run a node read a relay's last batch of overtime after 4 to 15 ms in the median, and 12 to 23 at 90%. That is as without overtime. In a slot that was signed at 245 ms, the run then usually began at 265, and not at 450 to 730.

**Test.** `no_batch_of_overtime_costs_a_pass_but_the_one_that_ends_the_table`.

**Cost.** None that we know of.
