# A successor accounts for every term and file

**The problem.** Fixes to the ledger's rules make format 3, so every venue will be succeeded. Outside testing of f41fdff8 had found that balances came through every succession, and that terms, void fills, backups and history did not.

## Who reads an old venue
| option | why not |
| --- | --- |
| keep format 2's rules in this program | every later change would need a switch |
| patch the old program, as for format 1 | its users have the release already, and would have to build another |
| **the release itself, asked about one venue at a time** | chosen |

Each program used to hand the venue before its own to the next. A bug in that walk is then frozen with the release. Now the newest program walks the chain (`cli/src/succeed/lineage.rs`), and passes over a venue that never started.
To trust a genesis file that no program is asked about, it must hash it. So `Genesis` is a stored format from format 2 on. One of format 1 names no predecessor, and needs no such check.

What stopped working when format 2 was no longer this program's own was found by reading. Its genesis file still parses, so three places that waited for a parse error took it for this format's: the audit's hand-over, `release`, and an archive's search for a record that has lost its manifest.
An archive now holds a record of format 2 only to checksums, as it does one of format 1, and cannot make its lost committees or evidence again.

## Where the old terms come from
| option | why not |
| --- | --- |
| add them to the estate | the programs of formats 1 and 2 write estates, and their hashes are pinned |
| compare only in `succeed`, which has the old file | each party would need a flag, after the hashes have been compared |
| carry the floor over by a rule | stopping a venue by raising its floor would stop its successor too |
| **`genesis` reads the old genesis file** | chosen |

The refusals are in the commands, and not in `Venue::new`, which every process and every later reader runs.

A changed bond is refused, and not converted. Fines are reckoned from the term, and an estate says only what is left of each bond, and not what was posted.

The marks against false accusers and discredited validators are dropped. They only bound the replays that one party can cause, so each gets one more at each succession.

## An outside carry-over
Somebody who wrote none of this carried one lived-in venue of each older format to c977bba9, by the changelog's steps. `succeed` was killed at its syncs, renames and unlinks, 3 to 51 times for each party that was tried, and repeated.
Balances, orders, fills, FIX reports, transfers, bonds and pulls came through, and in format 2 limits, halts, tokens, a freeze and the floor. Both archives verified through the succession.
The cores were overloaded. Both runs were ended early, and their balances taken by the last resort. A cap's used window was not tested.

Each of these was seen once:
- If the older program was killed, the error gave no reason. That is mended.
- A resting order that the upgrade ended named a slot of the successor's.
- A frozen account's daemon said that it was not in touch with the successor.
- `status` lists no earlier slashing beside a reduced bond.
- An audit of only a predecessor's slots also says "there is no slot yet" of the successor.
