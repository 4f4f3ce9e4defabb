# A lone triple's proof waits for the validators, outside its deadline

## The problem
A recorded proof is never made again, so it must not be on three disks alone. [The first cure](bugs/R1a-a-triples-proofs-on-three-disks.md) had each prover push it to two validators, and report only after an answer.
That put a transfer between the permit and the report. On a slow link the deadline ended the job there, which wastes one of the few openings of the balances. Three nodes then stopped, and stayed stopped after the link healed.
The answer was also from memory, so a restart of the validators could still lose the proof.

The simulator had shown neither the stop nor the load, as its proofs did not share a link. They now do (`Harm::Narrow`).

## Options
| option | what came of it |
| --- | --- |
| Give the verdict at the deadline, kept or not | not built: it loses proofs on just the slow links |
| Never abandon a proved candidate | not built as it stands. Two corrupt provers can report and withhold, and the third can then lose its disk. The venue would wait for ever, even with all seven back |
| A new state of a slot: proved, and not kept | not built. Every rule that reads `proof` would have had to learn it |
| **The job stays open after its last report, until a quorum has signed** | built. Nothing after `finish` changed, and ending such a job is an ordinary failure |
| Provers go on pushing | not built. It saves a block, but needs a fetch as well against a prover that withholds, and sent each validator one and a half copies |

The scheduler leaves such a job alone past its deadline while all three provers answer and none has restarted, as one is honest and serves the proof. It does not if five nodes can go on, who need no opening to spare.
It gives up after four more deadlines in any case, so that sealed slots do not pile up, and no order fills minutes late.

A permit is also no longer given in the block in which its job runs out of time.

## Fetching
A mute prover and a slow link look alike, and want opposite cures. Results in the simulator, with three nodes alone, slots of a second, and twelve slots in which a proof fills each validator's link for so long. One run each.

| slots refused, of 30 | 800 ms | 1,600 ms | 3,000 ms | 6,000 ms |
| --- | --- | --- | --- | --- |
| before | 24, and stopped | 24, and stopped | not run | not run |
| all proofs fetched at once, each from the quickest prover, with twice its last time | 0 | 4 | 15 | 16 |
| **one at a time, allowing for second copies that are on their way** | 0 | 3 | 6 | 16 |

In the second row each untried prover had the least patience, and each proof queued behind the last, so second copies kept coming. We had guessed that one slow fetch would teach enough.
Learning one patience for all provers was not built: a corrupt one could double it in every slot, by answering at the last moment.

A validator sent a colleague at most one state a second, which is just the rate of the slots. One that reached no member fell behind once timing changed, and four slots were refused. That limit is now for each state.

**On real processes,** by `scripts/durability/narrow_links.py`: with slots of two seconds and proofs of 737 kB, all twelve orders filled at 3.7 Mbit/s, and all twelve after it (one run). The earlier outside test had one result in twelve, and then none.
This script gave no result with the earlier release, whose venue did not get as far as the slow links in the time allowed.

## Cost
- A triple's verdict takes a block or two, a fetch and a write more.
- So slow disks at the validators count twice. With a whole slot for each write of a state a triple refuses none of ten slots. When the simulator slowed the proofs' writes as much, it refused two (one run). Its slow disks still spare proofs, and writing several at once was not tried.
- On a link that cannot keep up, the answer may come after the deadline and two slots, which traders see as `unknown`. Daemons that are so far behind mark their cover idle.
- While it lasts, a corrupt member can still choose between the result and a refusal, by going silent. It does so blind, but up to four deadlines later than it could.
- A venue with `no_archive` now moves and writes these proofs too, as the ledger cannot know the setting.
- The first slow proof comes up to three times.

## Tests
`ledger/tests/rules/keeping.rs` has the rule. In `sim/tests/venue/proofs_kept.rs`, both tests of narrow links failed before, and `a_lone_triples_proof_outlasts_its_disks_though_every_validator_restarts_as_it_is_recorded` was expected to fail.

## Two more schedules refuse slots
On the merged code, seeds 249 and 259 of the 500 with `--costs` refuse slots needlessly, beside 194: three slots, and eight. No other promise breaks. In both a triple serves some early slots, on machines that need a slot for each run and so never make up a delay. Most of the refusals come ten seconds later, as the proofs fall behind. That is the known class, and they are listed with it. We suppose that the wait for the validators' word tips them over, and did not show it.
