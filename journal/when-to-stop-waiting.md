# When to stop waiting for packets

## The problem
The slowest 1% at full size were the slots whose overtime ran out. Most of that was [the nodes' own doing](bugs/overtime-swamped-the-nodes.md). With that mended, 9 of 47 healthy slots were still signed 220 ms or more after the close. In four of those the run began at 375 to 450 ms and not 265. We take it that a relay's last batch came too late for some nodes, so that the tables differed.
The median lead was 250 ms, and only 0.06% of packets were missed.

## The method
In that run, one trader in 29 logged its lead and when it sent, and its relays logged when each packet came. So each packet has a delay, from the planned send to the quicker relay:

| | half | 90% | 95% | 99% | 99.8% |
| --- | ---: | ---: | ---: | ---: | ---: |
| ms until the simulated trader sent | 3 | 32 | 67 | 157 | 252 |
| ms until a relay had it | 21 | 82 | 130 | 227 | 374 |

So the hop is 11 ms, and most of the rest is a queue on the traders' own machine, whose 2,500 clients read the last slot's outcomes at the same time.

We replayed those delays under each rule, and added that run's times from a run's start to the outcome. **It is a model, of 46 slots of one run.** It has one relay for everybody, its tables always agree, and delays do not depend on the leads.

| the lead | the wait past the close | median lead | missed | slowest 1%, from the call |
| --- | --- | ---: | ---: | ---: |
| a fading peak, as before | 220 ms, as before | 260 | 0.05% | 2,539 |
| the same | 170 | 260 | 0.08% | 2,516 |
| the same | 100 | 260 | 0.18% | 2,472 |
| the same | 170, while a miss is worth ten slots | 260 | 0.20% | 2,459 |
| the same | 170, while it is worth three | 260 | 0.35% | 2,434 |
| **all but 2 of 32 slots** | **170** | 245 | 0.10% | **2,504** |
| all but 2 of 32 | 170, ten slots | 245 | 0.20% | 2,451 |
| all but 4 of 32 | 170, ten slots | 215 | 0.29% | 2,447 |
| all but 8 of 32 | 170, ten slots | 185 | 0.41% | 2,448 |
| the median | 170, ten slots | 155 | 0.55% | 2,444 |
| the median | 170, three slots | 155 | 0.92% | 2,562 |

On 88 later slots of that run, which we had not looked at and which were calmer, the chosen rules gave 2,318 ms against 2,357, and missed 0.20% against 0.06%. The lead's rule alone gained nothing there.

## What we chose
- **Relays stop at 170 ms, and nodes still at 250.** A last batch then has 80 ms, and not 30. By itself that gains 23 ms in the model, and 110 or more in each slot whose tables would have differed. Slots of 400 ms or less are as before.
- **The lead leaves out the worst two of 32 slots,** but always covers the latest. That gains about 10 ms here. It matters more after a stall of all relays or nodes: in an earlier run three such lengthened the median lead by 80 to 140 ms, for twenty slots each.

Both follow from when packets came, which is the same for cover as for an order.

## At full size
One run before and one after, of the same plan's slots 12 to 58. The machines and much other code differed, so this shows no change by itself.

| | median lead | runs that began 300 ms or more after the close | orders missed, of 23,500 |
| --- | ---: | ---: | ---: |
| before | 245 | 5 | 8 |
| after | 232 | 1 | 10 |

The run after also had the next rule.

## Taken out: waiting less for a small crowd
**A crowd must be greater the longer it is waited for:** 0.5% of a relay's accounts at 50 ms, and 1% at 100. Or else 0.1% must come in each 10 ms. By itself that gains 57 ms in the model, which lacks the second rule and the slowest of 16 relays, so expect less. With slots of a second, that changes nothing at a relay of 500 accounts or fewer.

It doubles the misses in the model, and missed slots are what lets a maker name a trader who keeps asking. We had not weighed that, and a review did. So it is only [a patch](greater-crowds.patch).

## What did not help
**A shorter lead.** We had expected 100 ms from it. But a slot waits for its stragglers either way, so what the lead loses, overtime gains, until it is cut off and packets are missed. Only the sum of the two counts, and it is set by the traders' machines.

**A cheaper client.** Its profile is flat: the core is 28%, the links' tasks 45%, of which the kernel's send is 12, and no function of ours has over 4%. From the verdict, nodes release at 9 ms, relays queue answers at 30, and a tenth of the orders have theirs at 51. The median's 88 and the last's 290 are again the queue of 625 clients on each thread.

## What it costs
In the model 0.1% of packets are missed where 0.06% were, and more on worse hosts. That helps the same guess, in proportion. A stall that ends between 160 and 210 ms after the close now loses its packets. A trader's lead changes more often.
