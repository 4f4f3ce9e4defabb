# Restarting a node

## The problem
At 40,000 traders a restarted node was healthy after 20 s, of which 16 went on agreeing keys with the accounts again: 15 multiplications on the curve for each.

## Options
| | |
| --- | --- |
| the agreed keys in `keys-N`, in the clear | 19 MB of secrets to overwrite at each erasure and each rewrite. And the one file that cannot be made again would be rewritten for admissions |
| a file of their own, encrypted as a whole and bound to the roster | a restarted node's ledger may start at an older roster than the file's, and could then use none of it |
| **a file of their own, with an entry for each account** | chosen |

Each entry is encrypted under all 15 of the node's secrets for the epoch, and bound to the account's exchange key. Whoever can open it could have agreed the keys anyway, so erasing `keys-N` is still all that forward secrecy needs. A damaged or foreign entry is agreed afresh, and a failed write halts nothing. It takes 516 bytes an account. The file is written when it lacks 256 accounts and a thirty-second of them, so small venues have none.

## What it gains
    scripts/restart.py PROGRAM --slot-ms 3000 --restarts 2

One run, of 40,000 traders and two assets. The `edit` profile had six cores, which builds shared, at a load of about 400 on 32 cores.

| seconds | node 6 | node 5 |
| --- | ---: | ---: |
| from catching up to having the keys: first start, with no file | 23.9 | 24.1 |
| the same at its restart | 0.6 | 0.2 |
| from the process's start to healthy | 6.3 | 6.5 |

The first row had all seven nodes at it together, so it overstates the old cost of one restart. The old program was not timed in turn.

**The aim of 5 s was missed in this run.** The log has the node caught up and with its keys 0.7 to 1.6 s after "starting". The rest was not broken down. It includes reading the genesis file, the self-test, the keys for packets' tags, which are still agreed afresh at one multiplication an account, and perhaps a wait for a slot of 3 s. Time a release build on a quiet machine before changing more.

## Daemons that were away
Nothing was changed or measured. By reading, a trader's daemon goes on after 20 slots however slow its archive is, and [the last word](the-last-word.md) then clears its gap for any id, if no order went meanwhile. A maker with a cap, and a trader with an empty disk that uses undated ids, still wait for the gap. A weekend is 216,000 slots of 4.4 KB, so a hundred daemons need 95 GB however the archive stores it. Two minutes therefore needs them to skip slots, and not only a faster archive.
