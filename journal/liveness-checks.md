# Asking that the venue keeps trading

**The problem.** Twenty thousand drawn schedules passed while one late node could have 106 slots in a row refused, and an outage of 105 s could end the
venue. The simulator asked only that answers were right, and that the venue recovered once all faults were over. Its faults lasted at most 18 s, none was a
node that is slow and not dead, and a refusal was always an acceptable answer. `check.py` asked for a share of results, and waived that under grave faults.

## When is a refusal excused?
| option | why, or why not |
| --- | --- |
| a share of slots must trade | it cannot tell one slot that an attacker voids at will from bad luck, and that one slot is a free option |
| by the ledger's own reason, or its view of who is healthy | the thing under test would write its own excuse |
| **by what the plan struck** | chosen. It uses nothing that the venue says, and is the same rule in the simulator, `check.py` and the outside test |

So a slot is judged by the worst moment from 30 s before its close until its deadline. Five sound nodes refuse nothing, three or four may lose two slots at a
takeover, and after anything worse trading resumes in 30 s. The simulator adds two excuses, as its plans can ask for what no operator should: a stock under the
least that the documents allow, and machines with no time to spare. We first held sieges to the promise at the prices of `Costs::FULL_SIZE`, and they failed widely. Their timelines showed a
run of 1,229 ms in a one-second slot before any fault had begun, so no scheduler could have made up for wasted work. Those runs still keep every other promise, and refusals are judged at the main job's measured prices.

Sieges then found a case that no scheduler can meet. With two or three operators being replaced, and a saboteur among those who stay, four to six slots were lost. A node that answers
can be found out only by naming it in a triple, and waiting. Counting every new triple as a takeover would have excused a split in which the wrong triples are tried for ever.
So two more slots are allowed only for each different triple that held a node which the plan made corrupt or late.

## A second family of schedules
We could have made the existing schedules longer. That would have changed what every old seed means, and spent most of the time on faults that are over
at once. Sieges are drawn apart: one trouble each, for 2.5 times the stock, with the least stock that must do.

The attackers that adapt read the ledger's jobs, which anybody can. Two of them aim at a scheduler that marks links. One pair takes turns, so that one of them always
has a clean record. The other is late only towards one honest member, so that dropping that member looks cheaper than dropping both attackers.

Of the 14 named tests, 13 failed before the scheduler and the rules of silence were replaced. The one that passed has two nodes whose *receipts* are late too,
by 0.7 and 2 s: they miss the seal, and so are left out of crews. The harm is done by a node that is prompt wherever the ledger looks.

## Making a real process late
| option | why, or why not |
| --- | --- |
| `tc netem` | the most faithful, but it needs root, and some kernels lack it, as the one that we tested on did |
| hold whole messages in the node | misses heartbeats and handshakes, which is where a slow link cost an honest node half its bond |
| **a delay line behind each socket** | chosen. It delays every byte, TLS included. Only a node that the plan makes late has one, so the usual path is unchanged |

It cannot delay the kernel's answer to a call, or its acknowledgements. `scripts/machines.py judge` takes faults that were made from outside for that reason.

## The outside test's network
Each process has a network namespace, and the test routes between them. A partition is a routing rule into a device that counts and drops. One shared loopback with
a packet filter would be simpler, but needs `nft`, and tells processes apart by their group ids.
