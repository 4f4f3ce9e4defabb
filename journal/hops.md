# Hops around the run

**Problem.** Around a run's 34 hops there were 15 more, and nobody could say where one slot's time had gone. So [the trace](../docs/trace.md) came first. It charges each round's wait to the peer whose message ended it, so the charges add up, and a dead node
that the run never needed is charged nothing.

Real processes, 100 traders, 20 ms round trips on every link (`scripts/wan`), four cores. The median of 20 slots, in one run each:

| ms | before | pledges, relays' certificates and a clear way |
| --- | ---: | ---: |
| close to the seal's proposal | 26 | 25 |
| proposal to the nodes' having the seal | 52 | 27 |
| close to the run's start | 96 | 67 |
| the run | 411 | 410 |
| result's proposal to the nodes' release | 52 | 27 |
| result's proposal to the relays' certificate | 52 | 54 |
| run's end to the client | 111 | 100 |
| the wait; the slowest | 618; 640 | 577; 607 |

## Pledges
be665ae signed a block's header with the vote to finalise it. Since then three things have come to rest on "a header is signed only once its block and its finalization are on disk": the last resort, `HowFar`, and the rule that a validator
which is shown a later certificate does not vote. With the last, a certificate from early signatures could stop the ledger for good: the block might be finalised only through a child, for which nobody would vote.

| option | hops saved | why not |
| --- | ---: | --- |
| sign the header with the vote | 2 | the above; a view in each block; executing each block ahead |
| signatures straight to every follower, once final | 1 | |
| act on the notarisation | 3 | not final: two tables could meet on one tape |
| **unsigned pledges to nodes, and signatures straight to relays** | 2 | chosen |

A node needs to *know* that a block is final, and never to *show* it. Its links are authenticated, so a pledge needs no signature, and the node executes the block itself. The view goes in the pledge, which closes the hole that be665ae
found (votes from two skipped views adding up). Relays do need a certificate, but only when the nonces come, a hop after the nodes act.

It costs: a node runs one block beyond what it can check against a certified header, so a program that disagrees halts a block later. Its mark on disk is written once more, when the certificate comes.

**A wrong guess.** The relays' certificate should have come a hop sooner, and in the run above it did not. From a result's pledge until consensus gave it as final took 26 ms there, against 16 for a seal, which hid the hop. We have not found why.

## A clear way
be665ae kept 120 ms clear, whatever the links. Now the stretch is twice the time that the leader's own last block took to reach its pledge, so it is next to nothing on near links. We could not measure a gain by itself: a small venue has few other blocks.

## Not waiting for the slowest node
be665ae sealed as soon as five receipts agreed, and had the ledger presume that the other two were up. We did not build that again. Today's rules on silence read the seal: a node that stays out of seals which can spare it is fined,
a call binds only a node that is in them, and the evidence files quote them. An honest node that is 40 ms away would be fined, or a corrupt one freed, unless all of that learnt a second kind of presence.

The seal is left whole instead, and the wait is taken away at both ends:
- **Receipts leave early.** Nothing can change a table once every relay's last batch is in, about 48 ms before the close. be665ae turned this down, as it would move the close. So the leader still waits for the close. On virtual time a node that is 40 ms late then delays
  the seal by nothing, where it did by 40 ms, and at 20 ms round trips the run starts a hop sooner. With a relay down, receipts go at the close.
- **A node that five receipts have all just ceased to hear is not waited for.** That spares the seal after a crash its 250 ms. A machine that vanishes is noticed only after 800 ms, so it can still cost that. One that goes on signing is waited for again.

A node that is later than that, or hostile, still delays every seal by up to 200 ms.

## At full size
40,000 traders on separate machines, at 20 ms round trips, in the median. The runs themselves also changed between the two, and the machines were others.

| ms | with the trace alone | with all of the above but the last rule |
| --- | ---: | ---: |
| from the close until a node has the seal | 104 | 56 |
| from the nodes' votes to the client | 150 | 123 |

One seal of the 50 was proposed 407 ms late. One validator was then running 90 ms behind, on a host that stole its time, and the next in turn proposed. So its view probably timed out.

## From the fifth vote to the verdict
The verdict took 65 ms from the vote, for four hops of 10. These are the traces of runs e and f of [the fast venue](where-the-time-goes.md), of 140 slots each. A step ends when the third server has taken it.

| ms | median, e and f | 90% | 99% | beyond the hop |
| --- | ---: | ---: | ---: | --- |
| the fifth vote reaches the leader | 11, 11 | 13, 13 | 17, 14 | |
| **the leader waits for its turn** | 1, 5 | 16, 25 | 27, 33 | another block is under way |
| its proposal reaches the voters | 14, 14 | 17, 16 | 25, 33 | the block, with its outcomes |
| they pledge | 15, 15 | 16, 16 | 20, 17 | two synced votes |
| the nodes act | 15, 15 | 17, 17 | 18, 18 | executing the block |
| they release | 3, 3 | 5, 5 | 8, 8 | the mark goes to disk |
| the relays have nonces and a certificate | 15, 16 | 17, 18 | 24, 20 | the certificate is the later by a few ms |

The last column is from reading the code, and was not timed. No step but the leader's wait has over 6 ms to give. The seal's 60 ms are no longer waited for, as [the run starts before it](starting-before-the-seal.md).

The clear way misses about half of the time, as it expects a result just when the last one came, and runs differ by more than a lap. **Not built:** a word from each node three rounds before its run ends, on which leaders would hold other blocks back. By this table it would save under 5 ms in the median slot and about 20 in one slot of ten, and it would redraw every pinned schedule.

## Left
- A pledge is used only once the block before has its certificate. Pledging every block would lift that.
- A node can now vote before some validator has executed the block that opened its run. That validator takes no note of a bare vote then, so it would not accuse a wrong one.
- Tables and outcomes still cross consensus, though every validator has them.
- A dead validator costs 200 ms if its turn comes in the half second before it is skipped.
