# A node makes passes over the ledger's state

**The problem.** A node has a dozen duties, and can enter any of them in the middle: after a restart, a wipe, a pause, or a
jump to a snapshot. Each missed step is either a stalled slot or a slashed honest operator.

Weighed on paper; only the last was built.

| option | for | against |
| --- | --- | --- |
| react to each transaction, and keep a write-ahead log of what was signed | the least work for each block | a second, rarely run path for recovery; an fsync before every signature; useless against an old or empty disk |
| react to each transaction, and rebuild from the ledger's state at a start | no log | still two paths, and a snapshot in mid-life is a third |
| **after each event, hold what the state wants against what is under way** | one path | every pass walks the open jobs and the stock |

Slow work returns a value that a later pass picks up, so no duty has callbacks. A notice is said in every pass until the ledger
shows it. A cache keeps what the last pass asked for, and drops the rest.

**Seen.** At 4,000 traders, a node that had been killed for 25 slots had its keys 0.8 s after its away notice was on the ledger,
and its receipt was in the next seal.

## Smaller decisions
- **A node that is not ready signs one slot behind.** A receipt for the latest slot asks for a place in crews, and one away
  notice excuses only up to the next seal. So a node that took over ten slots to agree its keys would have had to choose between
  stalling crews and being slashed. Repeating away notices would do, but each needs a fresh nonce and ends its jobs.
- **The epoch key is random, and on file.** Deriving it from the identity key would need no file. But dealings stay on the ledger,
  so a stolen identity key would then open every old order. A node that loses the file [asks the others](lost-keys.md).
- **A stall is counted in looks, not in time.** Otherwise a node that wakes from a pause would blame everybody before it had read
  its mail.
- **A demanded node waits up to two slots for its own session.** Admitting an absence at once looked safest. But two liars could
  demand each round the moment that five have signed it, and run up the slowest honest node's absences.
- **Makers take turns to replay a void tape.** A replay does the work of the whole crew, and one conviction is enough. At 4,000
  traders the evidence was submitted 0.5 s after the making failed.

## The trader's wait
Everything that does not depend on the seal is done before it: the tape's shares, the pads, the state's masks, and the node's own
lottery values. The nonces are worked out during the run. Makings that the seal opens wait for the run, for up to half a slot.
That last rule is argued and not measured: on one machine there is no network to compete for.

One node's log, over 60 healthy slots at 4,000 traders and 50 orders. The whole venue was on one 32-core machine, whose load
average from other work was about 100, so these show proportions only.

| phase | median ms | worst ms |
| --- | --- | --- |
| close to seal | 46 | 395 |
| seal to the start of the run, lottery included | 3 | 65 |
| the run | 238 | 891 |
| state on disk, and vote | 8 | 128 |
| vote to release | 54 | 171 |

## What went wrong
The first cluster ran on a machine that was busy with other work. Nodes that needed 1.1 cores each got 0.3 to 0.8. No answer was
wrong and no honest node was slashed, but slots were refused: 42 of 60 and 74 of 100 in the worst runs, which
therefore failed `check.py`. Two things showed.

- **A starved venue uses up its stock first.** Runs have priority, so tapes took 11 s, and slots then waited for them.
- **Catching up kept the venue behind.** When four nodes came back, the ledger opened up to three tapes, three sheets and two
  joins a slot, and results came 3 s late from then on. It now opens no more than one slot uses while runs or proofs are behind.
  The load was never the same twice, so the gain is not measured.
