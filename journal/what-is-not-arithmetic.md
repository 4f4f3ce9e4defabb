# A node's time outside its arithmetic

**The question.** On separate machines a node of the fast venue took 3.5 cores, where its counted work is 1.2. We expected a few large items in its links.

**The profile is flat.** 10,000 traders, 60 makers, 32 assets and a peak of 250, under `perf`, with the whole venue on five cores of a busy machine. Slots were three seconds long, so heartbeats count six times too much.
These are milliseconds a slot for the mean node, of 1,105, in one run.

| | ms | of which |
| --- | ---: | --- |
| links | 167 | kernel 71, TLS 29 (AES 19), tokio 27, allocating 17 |
| the core's thread | 61 | signatures 14 |
| workers: clearing, copying, allocating | 89 | no caller has over 6 |
| workers: hashing chunks | 34 | |
| workers: signatures | 22 | |
| a run's threads, spinning | 20 | |
| unfolding and interpolating | 15 | |
| disk | 17 | |

## What each change gains
All were built for AVX2 on 0571569f, and run in turn. The machine's other load moved every figure by a tenth. So the **yardstick** is the time in code that none of them touches: the proofs, and matrix products.

| build | all | yardstick | all, in yardsticks | links | core | the core's sleeps | MB sent |
| --- | --- | --- | --- | --- | --- | ---: | ---: |
| 0571569f | 1,153, 1,295 | 322, 375 | 3.58, 3.45 | 200, 201 | 68, 72 | | 61.9 |
| [short corrections](short-corrections.md), and unfolding's first form | 1,021, 1,074, 1,248, 1,089 | 331, 331, 373, 317 | 3.08, 3.24, 3.35, 3.44 | 162, 172, 192, 191 | 62, 67, 73, 64 | 637 | 58.0 |
| **and shortcuts** | 1,096, 1,011, 1,201, 1,095 | 347, 314, 362, 341 | 3.16, 3.22, 3.32, 3.21 | 180, 165, 190, 177 | 58, 53, 59, 57 | 383 | 58.0 |
| and a thread of their own for each link or two | 1,086, 1,207 | 345, 361 | 3.15, 3.34 | 186, 218 | 60, 64 | 396 | 57.9 |
| and TLS buffers of 256 KB, not 64 | 1,097, 1,155 | 353, 371 | 3.11, 3.11 | 176, 188 | 57, 60 | 372 | 58.0 |

A third run of the first row was starved and refused a slot, so its figures are left out. Together the changes that stayed save **about 8% of the time, and 6% of the bytes.** We had hoped for far more.

**Shortcuts** take a job's messages from their link straight to its worker. That saves 10 ms and 250 wake-ups a slot. A round also no longer waits while the core reads a block or checks packets, but these cores were too busy to time that.

**Unfolding** pairs the two halves of a block, where it paired neighbours, and finds all eight values of a quadratic from its differences. It is on every round's critical path.
Its first form padded every load, and gained next to nothing. With whole blocks read in place, unfolding and its lists take **11 ms of a run, not 19** (`on_shares 10000 250 6` on one core, by `perf`; a pair that was disturbed had 22 and 32). That run takes about 100 ms.

## Wrong guesses
- **That links' threads mostly wake each other.** With links pinned to threads, the urgent ones slept 1,052 times a slot and not 822. Shared threads take several links' events at one waking.
- **That reads and writes of 64 KB are too small.** Larger ones left the sleeps as they were, and took at most a twentieth off the links, which is within the noise. This was on loopback.
- **That a round's 12.6 ms for a hop of 10 is a delay to find.** Of a run's 2.4 million words, 1.45 million are sent in the round that they are worked out in. Those are 17 MB, or nearly 4 ms a round at 250 MB/s. So the bytes can explain it all.

## Not built
All these gains are counted or guessed.

| | gain | why not |
| --- | --- | --- |
| a node sends its fold to four peers first, and then to the other two | up to a third of those 4 ms | one slow node undoes it, and it needs a wire that keeps the order |
| background bytes wait for a round's | 15 to 35 ms a run | it needs the wire's rate. They already go last in a machine's own queue, and [holding them back has starved makings](runs-and-background-work.md) |
| a maker's columns go to two peers, not six | 2 MB | three corrupt nodes could then keep a wrong commitment |
| makings have no *ready* rounds | 13 ms, and 20 hops | no header could be demanded |
| tables for the seven identity keys | 20 ms | we would put the check of a signature together ourselves |
| our own TLS records, without rustls's copies | 35 ms | the same, for encryption |
