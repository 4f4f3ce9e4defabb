# Hundreds of clients to a core, and 10,000 links to a relay

**The problem.** With each trader on its own connections, a core carried 77 traders and not 308 (`docs/performance.md`). All figures here are from loopback, on a 32-core
machine whose load was 170 to 300. Processor times were probably swollen by that, and waits say little.

**Clients.** Each had a thread, and checked the same ten or so signatures and three proofs of nonces as its neighbours. One client object with many links would have been
cheapest, but then the run would not be of the client that a trader runs. So each is still a whole client. It runs as a task on the links' threads, and a thread remembers
the exact bytes of the checks that have passed on it. A frame stands for a heartbeat, and a client with a link no longer looks at it ten times a second.

| a process of 400 traders, one-second slots | cores | peak MB | |
| --- | ---: | ---: | --- |
| a thread each | 0.83 to 0.86 | 202 | refused 2 slots of 20 |
| tasks, sharing checks | 0.20 to 0.21 | 146 | refused none |

**Dialling.** 10,000 traders then could not connect at all: after three minutes, most calls were still timing out. A profile of the relay was a third arithmetic on P-384, which
our TLS library's provider lists first. A call that has timed out still costs the listener its handshake, so it never caught up. With X25519, all 20,000 links were up within 8 s.
A client that calls in vain also slows down now, to once a second, so that 10,000 of them do not send a relay that is starting 100,000 calls a second.

**The relay.** Its time goes in writes to sockets, and hardly in bytes. A link gets nine frames a slot. The shell now queues all that one event gives a guest
together, and a result's certificate waits up to 50 ms for the nonces, so that one write is left between the verdict and the outcome.

With 10,000 links and three-second slots, a relay used 2.1 core-seconds a slot and 1.25 GB before that change, in a run that passed `check.py`. After it, it used 1.8, and made
3.6 writes for each link and slot. But that run, at a load of 240, missed a quarter of its orders, and one more run of each build did not finish. Two runs with two-second slots, at loads of 100 to 130, fail `check.py` too:
packets reached the relays late. So **we have no time for the fan-out**, and the gain is
not shown. By processor time alone 10,000 links fit in four cores with one-second slots. On separate machines they did not: 7% of one machine's orders were missed. With 4,000 links a relay, 14 of 900,000 were (`docs/performance.md`).

**Falling behind.** In one of those runs the waits grew to 30 s. The machine was starved, but reading the relay showed that it would also have made things worse: it sent a slot again to any client
whose position was half a slot late, so slow clients got two slots or more for each new one. It now does so only when a position stands still, or is too far back for the client to have had room. A lost
message, which a real link does not have, is therefore made good up to a slot later.

**The record.** A row for each trader and slot would be 72 million rows. A process now compares its clients' views itself, and writes one row for a slot unless one differs.
That moves a comparison out of `check.py`, as the script that it replaces did. For a lost machine we thought of working out its traders' rows from the blocks and the seed. But receipts and waits are what a client
saw, so those would be made up. It has to be replaced, from a copy of its part. We tried that once: copied at slot 36 of 50, killed at 42 and replaced at once, and `check.py` passed.
