# Crews are chosen from conflicts, not from accusations

*The first scheduler. [scheduling.md](scheduling.md) says what replaced it.*

**The problem.** Most jobs need every member, so one corrupt node can end them, and it can blame anyone. Each failed run
burns a tape. Each failed proof may burn one of a commitment's 9 openings, of which 3 are needed.

| option | why not |
| --- | --- |
| leave out whoever is accused | one liar benches the honest nodes, one after another |
| leave out the accuser too | two failures leave three nodes, which cannot make tapes |
| go through a fixed list of five triples, one of which avoids any pair | it is for seven nodes. It says nothing when some are away or have missed the tape |
| **remember sets that must hold a faulty node, and choose against them** | built |

Only the last was built. For a triple the ledger lists the pairs that would explain the recent conflicts, and takes the
triple that avoids the most. A test plays every pair against it, with every conflict that a failure could leave. The
worst case is five tries, which is the least possible.

**What the tests found.**
- Proofs overlap, and a tape is opened by its own slot's proof and by the next. When a bad triple failed one, its other
  proof was still open, got its permit, and failed too. With nodes 0 and 3 corrupt, a result was left unproved.
  A failure now recalls the triple's other proofs, and once half of a commitment's openings are gone they go one at a
  time. All 21 pairs now leave every result proved.
- Later, proofs that overlap were shared out among triples, for speed, and the tests still passed. Reading the rule again
  showed a hole: a tape's two proofs could now go to two triples that were both chosen before either had failed, so five
  tries were no longer enough. We let two spoilers choose which proof asks first. Of 840 such plays, a result was left
  unproved in none with no join, 4 with one join and 35 with two; and in none with the sharing switched off. A failure now
  also recalls the proofs that open the same tape, and none is. These are samples of the spoilers' choices, and not all of them.
- One stall ends several jobs, so conflicts within a quarter of a slot were counted as one. But a liar among the only
  three nodes fails faster than that, and its second failure was not counted, so it burnt more than a tape a slot. A
  failure now counts unless its job was opened before the last such conflict.

**A late receipt is not a death.** A seal that lacks a member ends a run at once, since traders wait. A making gets half
a slot for the receipt to come late. On a loaded machine it would otherwise be restarted at every seal.

**Model checking.** `crates/ledger/src/models/attempts.rs` drives the real rules through two slots, five sets of
receipts, three failures and late votes for every old attempt: 104,018 states. It found nothing. It does not cover the
making of stock, or epochs.

## When the nodes are split three from four
**The problem.** In a real partition of 7 s, with all seven still reaching the ledger, 5 slots were refused (ed785dd). A full crew's failed run left no conflict, and triples were ranked as if two nodes were at fault,
so the ledger named two in turn that lay across the cut.

**What we tried** (1adf460). A stalled run now leaves a conflict between each member and each that it waited for, and a triple that holds one of the latest conflicts comes last. The simulator's three clean cuts
then refused nothing, and nor did the next real run (a6901cb).

**It is not enough.** The run after that refused 8 (49c68b5). The cut fell in mid-round, so nodes on both sides had gone one round further, and waited for nodes on their own side too. The triple that looked clean lay across
the cut, and was kept for three attempts, as each met its deadline before it could report a stall. We had taken "waits for" to mean "cannot reach". Reporting from the links' heartbeats is not built.
