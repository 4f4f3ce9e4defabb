# A run's threads do not yield

**The problem.** A run computes for about 150 ms of one core. Yet on 8-core machines the trace gave it 148 ms of computing in the median, 249 on the slowest node, and 386 there in `two-down`.
[An idle venue's slot](one-full-machine.md) took 330 ms, and a busy one's 750. So eight threads bought nothing beside background jobs that have a ninth of their priority.

**Measured** with the real run at full size, on four cores, with no network. "Busy" is four endless loops on the same cores. Each figure is one run, in milliseconds for a node,
and the first run of each process is left out, as it touches fresh memory. The host was shared, and its load was 25 to 57.

    RAYON_NUM_THREADS=4 taskset -c 8-11 target/release/examples/on_shares 40000 500 3

| the run | beside | ms |
| --- | --- | --- |
| four threads | nothing | 100, 102, 123, 101 |
| four threads | loops at nice 10 | 260, 261, 338, 407, 439, 374 |
| two threads | the same | 305, 248 |
| one thread | the same | 146, 135 |
| four, and no step under 100,000 words is shared | the same | 288, 333 |
| four | loops at nice 19 | 262, 232 |
| four | loops in the idle class | 188, 168 |
| four, with a preloaded `sched_yield` that does nothing | loops at nice 10 | 176, 158, 215, 178 |
| the same | loops in the idle class | 147, 151 |
| **four that spin in place of yielding** | loops at nice 10 | **143, 145, 168, 178** |
| the same | nothing | 123, 124 |

So on busy cores four threads were two or three times slower than one. A rayon thread that waits for the other half of a step yields, and the kernel then gives a nice thread a whole slice.

**Chosen:** the threads of an urgent job spin for sixteen pauses where they would yield, and sleep as before. Rayon has no setting for that, so `crates/alloc` defines `sched_yield`. Other threads get the system call.
We had turned that down once, as it replaces a function of the C library and had not moved the median on one overloaded machine. There the runs of seven nodes also compete with each other.

- One thread is as good on busy cores, and is the simplest. It gives up a third on idle ones, and more at larger peaks.
- The idle class would add a little, but any busy neighbour would then starve the stock.
- **A wrong guess:** that the many short steps were the trouble, and should not be shared. That was no faster on busy cores, and a tenth slower on idle ones.
- On idle cores the figures overlap, and we cannot rule out a loss of up to a fifth.

## Where the rest goes
Milliseconds for a node on idle cores, from timers around each part. The circuit's own work has since been cut.

| | one thread | four |
| --- | ---: | ---: |
| the gates that a round waits for | 72 | 43 |
| gates worked out while a round travels | 33 | 24 |
| unfolding, interpolating and seven hashes | 41 | 19 |
| its own hash and fold | 7 | 7 |
| unmasking the state, and relayed words | 4 | 2 |

The public inputs take 6 ms more. From the end of a run to its state being on disk took 6 ms in the trace, so that was left alone. Messages still pass through the main core on their way to the worker, and that was not measured.

## On 8-core machines
With this change a run's computing was still 182 ms in the median at 20 ms round trips, against 194 before. So the gain above did not show in a healthy venue.
We then guessed that waking eight threads costs more than it gives. That was wrong too: at 2 ms the median wait and the slowest 1% were 460 and 728 ms with eight, and 543 and 830 with three, in one run each.

They have since been made to [spin ten times as long, and to share a step by chains](outside-the-provers.md).
