# Two connections between servers

**Problem.** A run was then to be about 73 rounds (it came to about 40), one after another, between nodes that are also sending each other tapes at tens of megabytes a
second. A round that waits behind a tape costs every trader that wait, and a slot has 73 chances to meet one.

**Options.** `cargo run --release -p qm-net --example hop` sends a small message from worker to worker and back 2,000 times on
loopback, while 8 MB go the same way every 100 ms. Three runs, on 32 cores with a load average of 8:

| | median round trip | slowest 1% | slowest |
| --- | --- | --- | --- |
| no bulk traffic | 290-341 us | 0.44-0.68 ms | 1.2-5.7 ms |
| one connection | 261-373 us | 8.4-16.0 ms | 18-29 ms |
| two connections | 272-371 us | 0.77-1.24 ms | 3.4-5.1 ms |

Both are in the tree, as a client's link is the one-connection kind.

A third way, cutting frames into chunks with priorities on one connection, was not built. It cannot reorder what is already in the
kernel's buffers, a lost bulk segment holds up the urgent bytes behind it, and bulk encryption would run on the urgent threads. With a
second connection that work has threads of its own. They were first of lower priority, and the table was measured so. Now it is the
background workers that yield, and they also hold back long frames during a run (`docs/network.md`).

**Cost.** A hop is about 150 us with its three hand-offs (socket, core, worker, socket), so about 6 ms of a run of 39 rounds. Routing a job's
messages from the socket straight to its worker would save one of the three, but the shell would then have to know about jobs.

**Telling a pause from a partition.** A link must outlive a pause of three seconds, and yet be back within a second of a partition's
end, when TCP may be backing off for longer than that. One timeout cannot do both. `TCP_USER_TIMEOUT` tells the two apart until the paused
peer's window fills, and then it ends that link too. So the caller dials beside a doubtful link, and keeps whichever speaks first. This
was reasoned, not measured against the alternatives.
