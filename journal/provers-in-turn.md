# All seven prove in turn

**The problem.** One triple made every slot's proof while it kept up. At 5c40f285, with 40,000 traders and 500 orders, a prover used 8.3 core-seconds and 163 MB a slot, and the other four 4.9 and 136.
Only 4 MB of that difference was the proof's own rounds. The rest was copies: each prover sent the whole proof, 5.6 MB, to both relays, and to one or two nodes.

| option | why, or why not |
| --- | --- |
| the triple with least to do | what a busy venue did. It depends on how long proofs take, so two replays would differ in their traffic |
| **three seats a slot, by the slot's number, round those who can prove** | built. Disputes and suspicions still come first, so at most four triples fail |
| one prover sends the relays the proof | it may be corrupt, and clients then wait for a fetch |
| **all three send the relays only the fingerprints,** 0.64 MB | built. A relay fetches a whole proof only if a guest asks for it, from each node in turn |
| no copies to the other four nodes | a recorded proof must outlast its provers' disks. They stay |

**Measured,** both together, in the first run of [memory.md](memory.md), at 250 orders: the seven nodes used 143.5 to 146.1 core-seconds, and sent 4,068 to 4,195 MB in 40 slots. So the busiest is within 2% of the mean.
Neither change was timed by itself, or in turn with the code before. By reckoning, the fingerprints save a prover 10 MB, and the turn takes four sevenths off what is left of its extra work and bytes.

**Both targets are missed.** The busiest node sent 105 MB/s, against 100, and that at half the orders. Nearly all of it is runs and makings. The slowest 1% of proofs took 3.5 to 5.4 s in the runs that refused no slot, against 3.
Not tried: starting a proof before its result is final, letting it start and send during the hush, and passing fingerprints on before the relay's next quiet time.

**Costs.** A node that has just come back gets a proof within three slots of having joined the stock, with no leaves kept. So does a node that holds proofs up, each time that its mark is no longer heeded.

**A review** found that a relay would hash whatever a node called its fingerprints, up to 64 MB, on the core that forwards packets. It takes only those of the right length.

## What it cost the priced schedules
Folds and overlap had cut the schedules that refuse slots from 14 to 3. With the turn and the changes to memory, seed 249 refuses a slot that it never had, and seed 364 has five findings again, not two.
That is a regression. We listed both in `refusals.txt`, and have not looked for the cause. A guess is that the turn hands a proof to a node that has only just come back.

That guess was wrong: see [K5e](bugs/K5e-two-seeds-that-got-worse.md).
