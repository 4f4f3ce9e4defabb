# A review of the last changes

A second reading of the changes from 0a8a63e5 to 7e0a9e1b, as merged, by a reviewer that wrote none of them. It looked for a leak, a wrong result, a loss, a cheat that goes free, an honest node that is fined, and a stall.
It was short, and nearly all reading. Only the tests of consensus and the 70 schedules below were run.

## What it found
| find | what became of it |
| --- | --- |
| **One hostile validator could stall the ledger** while a slow one [stood aside](standing-aside.md). It withheld only its votes to finalise, so views still ended, and the slow one never came back | fixed in d3c1417c. Without the fix the new test has no block in its first second, and by reading none after. With it all 63 tests of consensus pass. **The reviewer wrote the fix, and nobody else has read it** |
| The same validator can still hold each block up for about 500 ms, for as long as the slow one stands aside | by reading. Left, and listed in the known issues |
| `refusals.txt` was written again, from 5 findings in 5 seeds to 11 in 7, with no cause found. That list is **less strict** than it was | left. It looks like another draw of the same weakness: see below |
| The shorter security page had lost some limits | put back: see below |

### The seeds that refuse
The five seeds that moved were each run with `REDRAW` from 1 to 6, by `simulate --costs`. One program was built before the changes, and the other from the scheduler's branch near their end. Each agreed with its own list on which of those seeds refuse.

| draws of six that refuse slots | 89 | 194 | 259 | 344 | 364 | all | findings |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 4 | 6 | 4 | 1 | 5 | 20 | 62 |
| after | 4 | 6 | 6 | 0 | 4 | 20 | 42 |

So each of the three new seeds already refused slots under other delays, and no other promise broke. That shows no rise on these five plans. It says nothing of the rate over all plans, which was not measured.

## What was read, and found sound
| change | what was checked |
| --- | --- |
| [the seven cuts](fewer-words-for-makers.md) | each argument against the code. The state's products read only masks that need no correction. The quotes' weights are never zero, and an unsound packet has no fills in `ends` or in the shuffle. A start's fields add up to the same words, which never wrap. A turned name has both guards. A code's unguarded field is opened only under a fresh mask. `pending.rs` is the only plain reader of the new layout, and agrees with it |
| [rolls](the-roll.md) | a hostile relay can add to a roll, and so only take the gain away. It cannot strike off an account that another relay names, or that the last table had. A table is still signed once, and the lottery still waits for all. A receipt's time follows only packets' arrivals, which relays already saw |
| [patiences](patiences-in-short-slots.md) | each grows only in short slots, and none depends on an order |
| [the pacing](the-run-on-the-wire.md) | it never holds urgent bytes or the ledger's. Its rate is at least 100 MB/s after a restart, and steady urgent bytes take under 60% of its time. A peer that does not read holds no turn |
| [the scheduler](waiting-out-a-stall.md) | marks are cleared only at a full stock, with no job overdue or lately failed. No bond rests on a mark |
| a predecessor's unserved result, references that look alike, Python's `forgotten` | no released format has references, so none changes its name |
| the memo of good signatures | its key is the signer, the digest and the signature, and only a pass is kept. It needs the feature `testing` and the test runner's variable, and `.ci/check-dist` looks for that |

## The tests that changed
| test | verdict |
| --- | --- |
| 700 lanes in `panels.rs` | stricter. It starts from the same seed, checks every answer, and wants 200 fills |
| `gaps()` | as strict. It only splits gaps, so a debt is excused less often. Each part of a split gap may be fined, as each fault already could |
| the takeover behind its own candidate | as strict. Its liar is another node, and it still asserts that its situation arose |
| the alibi, the lies in a making, and the field after zeros | the same assertions |
| the equivocator and the flatterer | the same forgeries |
| Python's order that a backup lacks | no longer expected to fail, and asserts more |

## The manual
- All 162 promises are there in their old words. Seven have gained a sentence that stood in the old table's last column. The only break that was dropped is Python's, which is fixed.
- Every row of the changelog's upgrade tables is there. The seven steps from 5c40f285 are now the common ones, with a note.
- The security page had lost these, and has them again: that a new seat takes three operators' consent; that a new operator gets the keys in use; what a down node's folder opens; that hard links and a node that is off keep old keys; that a corrupt node can put erasure off; to publish no live top of the book; and that a relay which jumps forgets its clients' slots.

## What was not reviewed
- The cuts were not tried under new masks or shapes, and no handover, halt, last resort or succession was run. Those rest on the existing tests.
- The proof's rules were not read again, as no commit changed them.
- The pacing was not set against a making's deadline on real links.
- The vault's fixes, the refusals of zones and holidays, Python's streaming, the outside checker's scripts, and the manual's other pages.
