# Work on speed that is built, and held back

Nothing that is for speed goes in until no fault that the venue should ride out costs it a slot. That is not yet so: on a machine with no time to spare, a rotation or a split still has slots refused.
So the work below is in the history, as commit be665ae, and not in the tree. Its journal entries and documents are there too.
Its fixes of bugs have since been taken, the makers' secret order among them, and much else has changed, so reverting 2a63ba1, the commit that took it out, no longer restores it cleanly.

| what | its journal entry there |
| --- | --- |
| an erasure code for a round's shares, so that any four peers finish it | `folds.md` |
| short corrections; proofs of 6.84 MB, made by all seven in turn; wider kernels | `short-corrections.md`, `processor-time.md` |
| a trace of each slot; a seal on five receipts; certificates two hops sooner | `hops.md` |
| packets that leave 150 ms before the close, and a second relay that stands by | `a-short-lead.md` |
| a secret order of makers, so that ties no longer name one. [This is now in the tree](the-makers-order.md) | `the-makers-order.md` |
| later fixes to the scheduler that rest on these, and two more outside scenarios | `scheduling.md` |

At full size on separate machines, in single runs of 50 to 100 slots, the slowest 1% waited as follows. Both columns are from before [the circuit grew](the-cost-of-the-first-fixes.md).

| | ceeace4 | with that work | target |
| --- | ---: | ---: | ---: |
| healthy | 446 | 338 | 400 |
| one node 40 ms late | | 419 | 450 |
| `two-down` | | 606 | 700 |
| `splits` | | 1,982 | 1,500 |
| 20 ms round trips | | 993 with the old lead. With the new one, 1.3% of packets missed their slot | 900 |
| 160,000 traders | | slots are refused | 1,000 |

**That tree also refused less than f2952bd,** and has not been compared with this one. Most of the dearest simulated schedules that failed at f2952bd pass there, because a lost message or a dead peer no longer holds up a round.
There, one of 20,072 schedules fails (5531: on a stock of 3, a new epoch is late to take over), and 7 of the 1,300 dearest. Eleven of the thirteen plans passed at 4,000 traders with a whole venue on one slow 8-core machine. `liars` and `splits` refused slots there, and passed on ten faster cores.
So the shortest way to mend what is left may start from that tree.
