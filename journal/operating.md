# Commands for parties who do not trust each other

The staged venues make every key from one seed. A real one needs each party to keep its own, and to act on the ledger's
word alone. These choices were reasoned, and only the chosen side of each was built.

**Everybody makes the genesis file.** One party could send it round, but a file of hex keys cannot be checked by reading.
So `genesis` is a pure function of a short description and the public keys, and running it on a file that was sent
compares the two.

**A consent does not carry its instruction.** The obvious file holds the instruction and the owner's signature, and the custodian
countersigns it. That has the custodian sign bytes that a stranger chose. Here it types the account and the amount, and
the signature must fit. The cost is in the protocol: a consent names an instruction number, so it is used once, but it
lapses if the custodian sends anything else first. A counter for each account would mend that.

**Commands run the ledger, and not a client.** A client sees only headers, and a relay's word on a rejection. The next
number, the reason for a rejection and a withdrawal's verdict are all in the ledger's state. Validators gave a guest every
block that they kept, up to 4,096, so `Follow(0)` now asks for the snapshot first. A command reads on to a block made
after it started. Anything less, and the second of two quick commands could pick a number that the first had used.

**A price is signed once.** Repeating the last price would keep a dead feed fresh for ever, and makers would be picked off.

## The demonstration
A script by slot number was never built: on a shared machine nothing takes the time that it should. Each act waits for
the ledger to show its effect.

- The first version killed four nodes as soon as the liar was caught, with a stock of 8. On a busy machine, with
  one-second slots, all five orders after that were refused. The reason was not printed. The likely one is that the
  pause and the lie had spoilt the stock, and three nodes can make none. It now keeps [24](first-use.md), waits until 7 are in hand, and
  prints the reason for a refusal.
- A node's traffic is not the same in every slot of a busy machine. In that run node0 sent 480 messages and 3,990,058
  bytes in the order's slot and two idle ones, and 474 and 3,989,236 in a third idle one. So the act asks that the order's slot equal
  an idle neighbour to the byte, prints all four, and tries another order if none does. It is an illustration:
  `quillmark capture` is the test.

## Tried by hand
With 200 MB disks filled under a running node and validator, both stopped and named the file. With room made, both
came back, and the node had 5 absences and its whole bond. A node that lost its epoch key sat out 36 slots unslashed,
and served again after a rotation. A node that was still answering was replaced. With two validators down, `status` and
`/health` said so, and a deposit went through once one was back.

## What the units and alerts were tried with
Run as the user `quillmark` under `strace`, each unit's command wrote only in its own folder, and opened only the kinds of socket that its unit allows.
The alert rules were loaded into Prometheus against a live venue, where `ProcessDown`, `Unhealthy`, `NodeSilent`, `SlotsRefused` and `ReferenceStale` fired. `Slashed` fires in `promtool`, on the series of a node that was down for eleven minutes.
