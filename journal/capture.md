# Looking for a leak on real sockets

## The problem
The simulator shows that traces are equal, but its processes take no time. A client that works 100 µs longer over an order
would pass there. Only real sockets show that, and they are noisy: our machine had a load of 75 to 220 on 32 cores.

## Choices
| question | we chose | and not | because |
| --- | --- | --- | --- |
| how to listen | TCP proxies on loopback | a packet sniffer | anybody can run it, without root. It misses TCP's own fields |
| how to get between | `via` in `config.toml`, which says what to dial for an address | a wrapper around the relay and node | the watched servers stay the ordinary ones |
| where to plant leaks | two more traders in the same run | two more runs | they meet the same noise, so a run that is too noisy says so itself |
| which statistics | ranks | means | a stall of some milliseconds would hide 100 µs |
| when an order is handed in | at a random moment, waking the client | all at the start | that is the one step that cover lacks, so it must be in the test |

An extra byte was harder to plant than a delay, as no message of a client's can grow by one byte. The leaky trader sends a
message that relays throw away, with a text of no letters or of one.

## Every run
The tests were fixed in 91e8b58 before the first, and have not changed. All but the last had slots of 250 ms. What follows the table is about the first full run.

| run | slots | priority | orders filled | fired on the venue | fast cover | extra byte | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| trial | 200 | `nice -19` | 24 of 100 | none | missed, p = 0.08 | missed, p = 0.006 | failed: shows nothing |
| trial | 80 | `chrt -r 1` | 40 of 40 | none | missed, p = 0.03 | caught | failed: too short |
| full | 2,000 | `chrt -r 1` | 1,000 of 1,000 | none | p = 3e-25 | p = 5e-286 | passed |
| full, at a6901cb, with one-second slots | 2,000 | normal | 1,000 of 1,000 | none | p = 3e-27 | p = 1e-137 | passed |

`nice` did nothing, as Linux shares processors between sessions first, and three slots in four were refused. At real-time
priority none was, and the middle four fifths of the send times narrowed from over 2 ms to 0.44 ms. The full run took 13.5 cores
on average. Its program was 20c3db2 with the changes of 91e8b58, 2e3cf7c and ae6421e.

In the full run the least of the 1,120 p-values was 0.0003, which the correction makes 0.32. 73 were below 0.05 and 20 below
0.01, where chance gives up to 56 and 11 on average. The tests are far from independent: one slow slot shows in every stream,
and most streams' least values are three slots after the order, when its proof is done. We take that for chance. We did
not run again to see.

## What reading found, and the test could not
Both are far below what the test can see, and were fixed between the trials and the full run.
- **`encode` had a jump on whether there was an order**, under a comment that said that it had none. The arithmetic was all
  constant-time, but `Option::unwrap_or` had compiled to `je`. It now chooses between two addresses, and its machine code has
  no jump at all (Rust 1.95, x86-64). No test holds the compiler to that.
- **A maker's report was built by pushing a line for each fill**, so a filled maker allocated memory and an idle one did not. We
  had thought that harmless, since nothing is sent until the next fixed point. But a relay chooses when the nonces arrive. It can
  send them just before that point, or follow them with a request that is answered at once, and so time the reading. Now every book
  gets a line, and the list is closed up without a branch. Where a line is written still depends on the fills.

## The real daemons, and relays that probe
Those runs passed, and the daemon leaked: they had watched the bare client, with its disk in memory, and had only listened. See [sending-by-the-clock](sending-by-the-clock.md).

| question | we chose | and not | because |
| --- | --- | --- | --- |
| how to slow a disk | a preloaded library, compiled when the test starts | a switch in the daemon | the daemon stays the ordinary one, and an older build can be tested too |
| whose slots hold orders | one random half for all six traders | a half each | the venue would then hardly ever be idle, and the makers' and servers' tests would see nothing |
| when the daemons send | 2 ms apart | all at once | eleven processes that wake together blur each other's times |
| where the probes are timed | inside the relays | at the taps | the old daemon ignored `via`, and went round its taps |

| daemons | slots | cores | what fired | verdict |
| --- | --- | --- | --- | --- |
| new | 40 | 3 | nothing | too short for the planted leaks |
| old | 300, and 180 | 3 | the ambush, on the 60 ms disk only: p = 9e-9, and 3e-8 | caught, but not the 10 ms leak that we knew of |
| new | two runs, stopped after a few slots and after about 700 | 3 | not looked at | stopped to mend the probe, and to free the cores |
| old, with the request probe mended | 180 | 3, beside a compiler | nothing: p = 9e-5 at best | too short and too noisy |
| old | 2,000 | 8 | 28 tests, on the 10 and 60 ms disks: down to p = 2e-84 | caught |
| new | 2,000 | 8 | nothing: p = 0.008 at best | passed |
| new, with sealed quotes | 40 | 3 | nothing | too short for the planted leaks |
| new, with sealed quotes | 1,200 | 3 | nothing, but p = 1.6e-5 against a threshold of 3.9e-6. Many streams' least values are two slots after the order | passed, and wanted a longer run |
| new, with sealed quotes | 2,000 | 8 | nothing: p = 7e-4 at best | passed |

The first request probe delivered the opening and the request together, and saw nothing at 10 ms. Our guess is that the old client's sync then got into the queue first, with or without an order.
Placing the order 3 ms before the slot settles puts the desk's sync ahead of it.

## The long runs, in full
One run of 2,000 slots, on an 8-core virtual machine, before makers' quotes were sealed. **No test fired, and both planted leaks were caught** (p = 6e-230 and 4e-288). The least p-value on the honest venue was 0.008, and all
6,000 orders filled.

![When the first byte left, with an order and without](capture/timing.svg)

| daemon | median first byte, with an order | with cover | a delay that would have fired |
| --- | --- | --- | --- |
| trader over HTTP; 0, 10, 60 ms | 270, 270, 272 µs | 270, 270, 272 µs | 9, 10, 10 µs |
| trader over FIX | 273, 274, 265 µs | 270, 275, 265 µs | 7, 8, 11 µs |
| maker | 278, 272, 270 µs | 277, 270, 269 µs | 9, 9, 8 µs |

[`capture/report.md`](capture/report.md) has each stream, and [`capture/tests.csv`](capture/tests.csv) every p-value.

**With sealed quotes, and makers that reprice on every fill,** [a second run of 2,000 slots](capture/sealed-quotes.md) passed too. No test fired, both planted leaks were caught, and it would
have seen 8 to 13 µs. The least of its 2,550 p-values was 7e-4. A shorter run on three busy cores had come within a factor of four of firing, two slots after an order, and this one did not repeat that.

**A short run at 8b93b28,** of 400 slots on four cores of a busy machine, passed too. It would have seen only 32 to 73 µs.

**The test catches the daemon that we had before** (caed1e9), given as `--daemons PROGRAM` to a build that speaks its protocol. In [2,000 slots](capture/old-daemon.md), 28 tests fired:

| old daemon | 0 ms | 10 ms | 60 ms |
| --- | --- | --- | --- |
| trader over HTTP | none | p = 4e-51 | p = 2e-84 |
| trader over FIX | none | p = 5e-53 | p = 1e-55 |
| maker | none | none | none |

The relay's own links gave those orders away too. [The journal](capture.md) lists every run.

## Traffic with 4,000 traders
    for rate in 0 50; do
        scripts/workload.py --out W$rate --traders 4000 --rate $rate --slots 60
        target/release/quillmark replay W$rate --record R$rate --peak 50
    done
    scripts/check.py W50 R50 --same-traffic R0

This passed at commit 168fd01, the first time that it was run, on one shared machine at real-time priority. One run had no orders, and the
other 3,000, of which 2,641 filled. Every node and relay had the same counts in both, to the byte, in every slot. After the first
slot they did not change:

| in each slot | messages in | bytes in | messages out | bytes out |
| --- | ---: | ---: | ---: | ---: |
| node0, which proves | 8,560 | 22,555,266 | 570 | 26,302,844 |
| node3, which does not | 8,504 | 21,323,880 | 512 | 21,357,456 |
| either relay | 4,017 | 6,456,048 | 40,280 | 7,043,512 |

Those are that commit's counts: the circuit, and the way that tables are sent, have changed since. The ledger's own traffic is not in them. The simulator's traces and the capture test include it.

The check now allows no slot to differ. It has [passed so with 400 traders](bugs/K28-loose-checks.md#the-same-traffic), and needs a machine with time to spare.

## Leads that adapt, blocks and cancels
We first only left the leads free. On loopback every daemon found the same one, and eleven processes woke together on four cores: the first byte's 10% to 90% spread was 1.5 to 3 ms. So the relays now understate each account's margins by another 10 ms.
That also lifts each lead off its floor, so that it really follows the margins. A lead moves in steps of 5 ms, which would drown a small delay, so one more measure takes the first read modulo a step.

In 60 slots without the stagger every order filled, 31 of them as slices, 85 were cancelled or replaced, and no test fired. It missed the planted delay, so it shows only that the rig works.
A run with the stagger was stopped after some 300 slots, none refused, as the cores were needed. Its files had levelled off at 1.3 GB.

**The whole run, at 6f9dcc21,** [passed](capture/6f9dcc21.md): 2,000 slots, no test fired, and both planted leaks were caught. It had four cores of a machine whose load reached 200, and the first byte's spread was about 1.3 ms.
So it would have seen 24 to 42 µs, where the earlier runs on a quiet machine would have seen 7 to 13.

**On f09816ee** the test at first [stopped at its start](bugs/the-capture-test-stopped-at-its-start.md). Mended, a run of 600 slots [passed](capture/f09816ee-short.md), and both planted leaks were caught. The machine's load was over 200, so it would have seen only 68 to 153 µs.

**`--same-traffic` at 4,000 traders** passed on b896958b and on d60b18b2, in one run each on a quiet 32-core machine: 60 slots, with no orders and with 50 a slot. All 540 rows were the same, and no slot was refused.

**The whole run, at 7c7e5509,** [passed](capture/7c7e5509.md): 2,000 slots, no test fired, and both planted leaks were caught. It would have seen 33 to 52 µs.

**On 152be26e,** which is format 4, a run of 500 slots on four cores beside CI's venues exited with 1, and **shows nothing about timing:** it missed the planted leak of 100 µs (p = 7e-6). It caught the extra byte. No test fired on the honest venue, where it would have seen 79 to 161 µs.

**The whole run, at 30d380a8,** which is format 4 with the circuit of 28 rounds, [passed](capture/30d380a8.md): 2,000 slots, no test fired, and both planted leaks were caught. It had four cores of its own on a machine whose load reached 650, and would have seen 50 to 77 µs.

## The method
- A whole venue on loopback, with full-strength proofs: seven nodes, four validators and two relays.
- **Nine ordinary daemons,** in three groups whose disks take 0, 10 and 60 ms to sync. Each group has a trader on HTTP, a trader on FIX, and a maker that reprices only after a fill.
- **Orders in a random half of 2,000 slots.** Each has a random side and size, and is handed in at a random moment. Some follow a cancel, replace an order, or are blocks. Nobody else's orders fill, so the venue is idle in the other half.
- **Taps** sit on every link of each daemon, one relay and one node. A tap is a TCP proxy that notes the time and the size of each read of the TLS stream.
- **The relays collude.** They hold back the part of a result that a daemon needs, and so choose when its work on the outcome begins. Then they probe it in three ways:

  | probe | what the relays do | what they time |
  | --- | --- | --- |
  | a request | deliver that part, and 3 ms later the outcome's keys and a request | the answer |
  | an ambush | deliver it in the last 50 ms before the daemon's send point | how late it sends |
  | a hang-up | deliver it, and one hangs up | the new call, and the greeting |

- **Two planted leaks**, in two other traders' clients, to show that the test works. In one, a slot with no order skips a step
  of 100 µs. In the other, an order makes the trader send one more byte.

### The tests
They are in `crates/lab/src/capture/battery.rs`.

| every combination of | which are |
| --- | --- |
| 285 series | for each direction of 15 taps, 8 measures of a slot: the times of the first, middle and last read, the first within a step of the lead, the longest gap, the number of reads, the bytes, the largest read. For each daemon, the probes' four times, and how late it sends in every slot |
| 5 lags | the slot in which the order is handed in, its own, and the three in which its outcome and proof come |
| 2 methods | Mann-Whitney, and Kolmogorov-Smirnov |

That is 2,850 tests. One fires if its p-value is below 0.01 / 2,850, so a venue with no leak fails at most one run in a hundred.
A planted leak must fire at the same threshold, in what its own trader sends.

- **A smaller leak.** It sees a steady delay of about 10 µs on a quiet machine. Somebody who watches for a hundred times as long sees a tenth of that. Each probe has only a third of the slots.
- **TCP itself.** A tap sees reads, and not segments, acknowledgements or timestamps. Its own waking is part of each time.
- **A real disk.** These are slow only to sync. Reads, and writes that are not synced, take no time.
- **Your own program.** The programs here do next to nothing. One that loads the daemon's processors or uplink only when it has an order can leak that.
- **Other probes, and faults.** We tried the three that we could think of. The simulator's trace tests cover faults, on virtual time.
- **Full size.** The venue has ten traders and three assets. [Two replays](../docs/capture.md#comparing-traffic) compare the traffic of larger ones.

## The run on 7fe32815
No test fired in 2,000 slots of one second, and both planted leaks were caught. It had three cores, at a higher priority than the builds and tests that shared them. A first start had slots of two seconds, which is the default under four cores, and was stopped at slot 884 with no verdict.
Its venue has under 128 accounts, so **[rolls](the-roll.md) were not in it.** Only `check.py --same-traffic` has compared those, and not their timing.
