# Which congestion control

**Problem.** At 20 ms round trips a full-size run waited 790 ms, of which its hops explain 340. And 1% loss at 10 ms must refuse no slot. be665ae had chosen warm CUBIC for urgent lanes, from paths that lost nothing.

**Method.** Two processes exchange 34 rounds in step, 4.4 MB each way in uneven rounds of 1 KB to 1.2 MB, once a second: one link's part of a full-size run. A second pair stands for makings, with 12 MB a second in four rounds.
Both use plain kernel sockets, with no TLS, under `scripts/wan`, on four shared cores. Several pairs ran side by side, so compare within a column. Each cell is the median and the slowest of 17 to 29 runs, in ms, or of 2 to 7 where a run took seconds.

| round trip, loss, MTU | 2 ms, 0, 60,000 | 20 ms, 0, 60,000 | 20 ms, 0, 1,500 | 10 ms, 0.01% | 10 ms, 0.1% | 10 ms, 1% |
| --- | --- | --- | --- | --- | --- | --- |
| the hops alone | 34 | 340 | 340 | 170 | 170 | 170 |
| BBR, as before | 53, 79 | 396, 453 | 386, 613 | 207, 232 | 299, 503 | 598, 873 |
| CUBIC | 50, 54 | 376, 393 | 390, 395 | | | |
| CUBIC, a beat every 100 ms | 48, 52 | 357, 372 | 372, 380 | 430, 705 | 1,135, 1,583 | **4,168, 4,546** |
| the same, chosen after connecting | 53, 58 | 368, 378 | 381, 386 | | | |
| BBR, started afresh before each run | 50, 54 | 361, 370 | 373, 392 | | | |
| BBR, least RTO 20 ms | | | | | | 634, 1,048 |
| BBR, a small packet after each round | | | | | | 648, 1,298 |
| makings' 12 MB: BBR | | | | | 182, 427 | 223, 500 |
| makings' 12 MB: CUBIC | | | | | 3,438, 3,538 | **9,749** |

BBR's cells at 0.01% and 0.1% had the 100 ms beat too. **So CUBIC is wrong.** One loss in 10,000 doubles a run, and at one in 1,000 the stock cannot be made.

We had meant to use CUBIC, and to change to BBR on seeing retransmissions. That needs `TCP_INFO`, and so unsafe code or netlink, and a threshold. But what BBR costs on a clean path is all in its settled state: it paces
at the rate that it has seen, which for lock-step rounds is a round in each round trip, and every ten seconds it may hold its window at four packets for 200 ms (we take the 613 above to be that). Choosing Reno and then BBR again puts it back in its start-up,
with the window that it has. So there is one choice for all paths. The shell does not know when a run starts, so we tried doing it by the clock:

| | 20 ms, MTU 1,500, busier cores | 10 ms, 1% | 20 ms, 500 Mbit/s shared with makings, a 10 ms queue |
| --- | --- | --- | --- |
| BBR | 431, 704 | 545, 883 | 723, 960 |
| warm CUBIC | 439, 519 | | 543, 576 |
| BBR afresh every second | 432, 540 | 464, 707 | 501, 532 |
| **BBR afresh every 250 ms** | 433, 529 | **403, 711** | **498, 546** |

**What it costs.** On the full link it dropped 0.14% of the packets, where the others dropped none, and the makings took as long as before (515 ms). It is a rude neighbour, but its bytes are bounded by the run's. A lane with a
backlog, such as one that is catching a follower up, is left alone. A kernel that does not allow BBR keeps its own choice, and the server warns.

A small venue at 10 ms and 1% loss on every link refused none of 40 slots, with a median of 344 ms and a slowest of 504. Its nodes sent only 6 MB/s, so that says little about a large one.

## Not changed
- **Buffers.** Setting `SO_SNDBUF` or `SO_RCVBUF` turns off the kernel's own sizing, and is capped at 208 KB on many systems. Its own reaches 4 MB, which is over a round.
- **Queues.** A run and a making already had a connection, a queue and threads each. They did share the machine's queue, so the urgent lane takes its first band. That was not measured: `scripts/wan` has no such queue.
- **Consensus's sockets** are commonware's, and take the system's choice. A lone burst of 500 KB at 20 ms took 23 ms with BBR, 16 with BBR afresh, and 73 with CUBIC. Seven milliseconds did not seem worth our own sockets under it.

## The timeout of consensus's links
It was on a whole read or write, so a block of 32 MB needed 90 Mbit/s. `consensus/src/pieces.rs` moves 64 KB at a time. Its test uses a stand-in for the socket, and no real slow link was tried.

## Cold connections
At 40 ms round trips [a venue's first three slots were its slowest](near-misses.md#the-wait). Until then a node's urgent lanes to the validators, the relays and its peers have carried next to nothing.
So we sent 570 KB, which is a table, once a second over plain sockets under `scripts/wan 40`, with BBR started afresh as above. Each connection had first been idle for five seconds. Figures are milliseconds, from two connections each.

| | the first, MTU 1,500 | the next four | the first, MTU 60,000 | the next four |
| --- | --- | --- | --- | --- |
| cold | 240, 230 | 29 to 45 | 185, 192 | 25 to 32 |
| 1 MB sent before the idle time | 29, 36 | 27 to 37 | 26, 28 | 26 to 30 |

So a window that has once been opened stays open, and 2 or 4 MB did no better. `net/src/warming.rs` opens it when a link is made.

| option | why not |
| --- | --- |
| a larger first window | it is a setting of the route, and needs root |
| one frame of 1 MB | a returning node's first messages would wait five round trips behind it, on paths that may take seconds |
| a piece on each heartbeat | the same, once a round trip is longer than a beat |
| **the two ends answer each other's padding, from 8 KB, doubling up to a table's length** | chosen. It paces itself, and a tiny venue sends none |

It costs 1 MB each way for each new link at full size, and is over after seven round trips. The bulk lanes are warmed by the first makings. Consensus's links are commonware's, and are not warmed.

**No venue has shown the gain by itself.** We replayed 100 traders and 120 makers at 40 ms on four crowded cores. Slot 0's seal was proposed at 532 and 279 ms without padding, and at 308 with it. Later slots' ranged from 48 to 389, so that shows nothing.

## The bounds on links, and their reasons
Servers send four heartbeats a second, and a client sends one after 1.25 s without a frame. After
three are missed the caller dials again (after eight seconds, if it is a client that hears another relay), but keeps the old link unless it stays silent. So a paused peer loses nothing, and a healed partition does not wait for TCP's back-off.
A link ends after twelve seconds of silence, or 24 on its background lane alone. That outlasts any delay that [the ledger tolerates](../docs/protocol.md#silence).

A server dials a lost link again every 100 ms, and a client at least once a second, at random moments. A handshake has 30 s, and fresh attempts run beside a slow one.
The peer's name is looked up again every 0.7 s meanwhile, so a server that has moved is called as soon as its name leads there.

| | each listed peer | each guest | all guests together |
| --- | --- | --- | --- |
| largest frame | 256 MB | 18.75 MB | |
| waiting for the core | 256 messages or 256 MB on each lane | 8 messages | 128 MB of those over 16 KB |
| waiting to be sent | 256 MB on each lane | 256 MB | 512 MB, with incoming frames, beyond 32 KB for each |
| the core's time, when it is short | one share | an even part of the guests' share | one share |
| links | one | | `guests` in `config.toml`, or as many as the limit on open files allows |
| handshakes | 16 | | 1,024, and one for each free place |

- **Memory.** A peer that floods is not read until the core has caught up. One that does not read loses its link. When guests hold too much, the one that has held over 32 KB for longest loses its link. An idle link has no buffers but TLS's 4 KB, and a busy one about 200 KB.
- **Time.** The core serves its senders by fair queueing, so a flood delays another peer by about one message.
- **Handshakes.** No flood holds up a call with a pass, and the others get at most half the processors. Of too many, the oldest from the address that has most is dropped.
- **Guests** at one address are not limited, as thousands of traders may share one. When all places are taken, a caller gets the oldest place of the address that has most, if that has two more than its own.
  So strangers can cut a busy address down to an even share. They can keep a guest out only from its own address, or from as many addresses as there are places.

Consensus has links of its own. One validator may have 64 MB of blocks waiting each way in each of two channels, and 4 MB in each of the five others. Its requests for blocks are answered four at a time, at 25 MB/s.

No bound helps against a flood that fills the wire, or that calls faster than one thread can hang up.

| from | what | all guests together | each named archive, or validator | each relay | each node |
| --- | --- | --- | --- | --- | --- |
| a validator | old blocks and checkpoints, with one read of its disk at a time | 25 MB/s | 25 MB/s | 100 MB/s | 100 MB/s |
| a validator | new blocks | 10 MB/s, the oldest link first | all | all | all |
| a node | proofs and states | 50 MB/s | 50 MB/s | 50 MB/s | four at a time |

At 40,000 traders, six guests get a validator's new blocks at once. The rest are fed as those that are behind, the least behind first, and about 23 in all can keep up.
