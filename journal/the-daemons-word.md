# What a daemon has the ledger remember

**Problem.** Nothing on a disk can tell a crash from a rollback. Format 3 guessed from inodes, times of birth and an anchor file, and looked for unknown editions in past packets. Seven tests were kept as expected failures: a snapshot undid a halt, a pull or a revocation, a cancelled id traded, and an order that a standby had filled ended `unfilled`. Fault runs added three more. A daemon that came back from a cut held its own standby, a reload of unchanged limits took every slot for cover, and 33 halts made a daemon take itself for another.

**Design.** The ledger keeps each account's last word, of which the daemon gives 32 bits (`gateway/src/line/word.rs`).

| bits | name | if a starting daemon does not know them |
| --- | --- | --- |
| 17 | the version of the folder's brakes | it holds |
| 14 | the version of the records | nothing, unless the next bit is set |
| 1 | the records have ids that cover has yet to carry, or streamed rules | a trader takes only dated ids, and a maker halts |

- A halt, a pull, new limits or a revocation acts at once, and is answered when a seal names it.
- Versions are counted, so a folder that is only behind is always found out, unless it is 131,070 changes behind. Each life first skips a drawn number. So once two lives have both changed the brakes, they agree by chance once in 131,070 for each version that is remembered. Format 3's chance for a trader was up to 32 in 32,767. The records' 14 bits agree once in 16,382, which matters only while the last bit is set.
- Each life makes a version of the records. A life that sees a number which it has not given has been replaced, and hangs up.
- An order with no served try ends only once the daemon has read its absences, and has no rival. Meanwhile it adopts any try with its label and terms.

## Options
| option | why not |
| --- | --- |
| A hash of the brakes, in place of versions | Limits that are edited while the daemon is stopped need a history all the same. A pull, a reset and a pull give one hash twice |
| One version for brakes and records | Every restart or missed order would make a standby's copy hold |
| Answer 200 once a brake is on disk, with `brakes_kept` beside it | That is format 3. A kill switch reads only the status code |
| Confirm a cancel only once cover has carried its id | 32 queued orders would take 32 slots, and a resting order would put it off for good. The one bit confirms any number in the next packet |
| Take a slot of cover for each retired id | That was the cause of the starved orders |
| Hold back every ending until its id is sealed | No order could end while the venue is down |

## What went wrong on the way
- The first version kept the owed ids only in the records. A desk with a resting order sends no cover, so a plain restore of `data/` would then have needed `resume`. The folder now has a copy of up to 1,024.
- It learnt of a standby only from the register. But a relay serves an account's latest link, and the two daemons took that from each other in every slot. In the drawn test the old one read every result and never got the register. It now reads the word in results too.
- Twins were to be deleted. The slices of a block share their parent's label on purpose, and records of formats 1 to 3 have short labels, so they stay. So does most of `desk/unlisted.rs`, for those formats' found fills.

## Cost
- A halt, a pull, a reload that changes something and a revocation are answered after the next seal, and not after a write. While the venue is down they get `not_saved`.
- A cancel or a replacement of an order that never left is `pending` for as long.
- Named tokens can only brake from a start until the word has been read.
- A whole folder that is restored no longer holds merely for being a copy. So a brake that was never confirmed can be lost to a plain backup, which inodes used to catch.
- A trader writes its file `brakes` twice for each order that misses the market.
