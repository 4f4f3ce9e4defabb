# Draft: windows that follow the machines

[The patch](overload-windows.patch) changes the ledger's rules and state, so it needs a new format. It is for [KN14](../bugs/KN14-overload-feeds-itself.md), and applies to 1f07b34b.

- Tapes and proofs each have a window, which overdue jobs count against. It is halved when a job has been open for half its life, down to two. A job that is done within its allowance widens it by one.
- A job in which nobody has complained lives twice as long.

## In the simulator
All work takes every node four times as long from slot 2 to 22, of 50, with a stock of 12. Each line is one run, on one seed. The patch's ignored test `overload::figures` prints the last.

| | refused | most jobs at a node | most reckoned, beyond the fixed part | nine tapes again at slot |
| --- | ---: | ---: | ---: | ---: |
| today's scheduler | 9 | 16 | 19.0 MB, by earlier and heavier weights | 43 |
| the same, with the least memory | 9 | 10 | 9.6 MB | not read |
| the patch, with no bound | 1 | 10 | 11.9 MB | 39 |

With the patch no job failed.

## Before it can land
- No other test has been run with it, and no real venue.
- It keeps no place for a crew that holds no dispute. So two nodes that hold makings up can narrow the window to two and fill it, and [a ceiling of three or four cost 73 slots](../a-ceiling-on-jobs.md).
- A member that says nothing, while the others wait for a permit, may get the longer life.
- Distant nodes, whose makings take over four slots with cores to spare, would have their window narrowed for nothing.
- It neither leaves the slowest node out, nor refuses slots on purpose. Machines with no time to spare need the second to refill their stock.
