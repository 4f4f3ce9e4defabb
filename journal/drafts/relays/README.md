# Relays: a draft

Two patches on 679877fd, for `git am -3`. Neither is in the product. The first stands alone.

| patch | for | state |
| --- | --- | --- |
| 1 | point 1: [falling behind](../../falling-behind.md) must not feed itself | ends the collapse, but **does not yet pass** `lossy_links.py` |
| 2 | part of point 2: writer threads for guests | passes clippy, and **has never been run** |

## Patch 1
- **Marks.** A relay sends every link a `Mark`, which is its running time, once a slot and after anything that it sends again. A `Position` names the last that was read. A slot or a proof goes again only if that mark followed it, so a link has one batch of each on its way at most.
- **A link that stands by is sent no slots.** It is offered them again.
- **A narrow path** (`client/src/path.rs`) is one on which *every* relay that is up has had a mark over 125 ms late, among its last 32. With slots of over a second it is an eighth of a slot.
- **There a trader takes one relay,** even to catch up. It waits for an offered slot for twice the path's delay, from one slot to eight, and then swaps. It also swaps if the relay is down or false, gives too few receipts, or leaves fingerprints to the other.
- **Otherwise the standby is called as before.**

It costs 28 bytes a slot down, which makes 4,540 at full size against a limit of 4,629, and 8 up to each relay. Nothing stored changes. The wire does, so relays and clients must be upgraded together.

### Why it does not always swap
The journal's design swaps whenever the client is overtaken, and waits longer after each swap that did not help. One hostile relay could use both. As the standby it becomes the first by a false offer, and then withholds. As the first it delivers just before each swap helps, and so earns ever more time. A relay can forge only its own link's delay, so the patch goes by the least delay of all the links.

### What it gives up
- **P102 (under 200 ms) does not hold while the path is narrow.** One stall of both links, or a pause of the client, makes it so for 32 slots. A relay that then withheld a slot made its wait 1.8 s in place of 0.5, and 11 s behind a queue of 5 s. One that only delays can add the whole patience to every slot. A hostile first relay also gets this if the honest one's link alone is slow. `docs/promises.md` is not changed: decide this before landing.
- **A position shows which mark was read before the freeze.** That tells a relay a little about when the client's thread ran. The client takes four marks from a relay in a slot, and no more. It needs a review, and a probe in the capture test.

### Tested
`client/tests/client/narrow.rs` has five tests, and `World::set_width` gives them one queue for all of a machine's links. The path has 1.5 times the room needed, and is choked until its queue is 12 s long.

| test | with the old relay and client | with the patch |
| --- | --- | --- |
| it comes level | has 21 of 130 slots | gains a third of a slot in each, which is all the spare room, and is level at slot 52 |
| nothing is sent again on its way | fails | passes |
| a relay that withholds outcomes or fingerprints is left | fails | passes |
| a relay that feigns a slow link gains nothing | passes | passes |
| the traffic is the same with orders | passes | passes |

The first three were restated after their first run, and need a second reader. They were written for a queue of 3 s, so their limits now follow from the 12 s. The third lost a limit of 4 s on any wait, and gained a case and 20 slots. It found two faults, both mended: the client went back to a withholding relay once the path was calm, and withheld fingerprints drew copies without end.

Of the client's 164 other tests, 44 were run, and pass unchanged. They include those of the standby, and most of those on catching up. Clippy passes for `qm-client` and `qm-relay`, with their tests.

**Not run:** the other 120, every other crate's tests (`protocol/tests/admission.rs` is changed, and was not compiled), the simulator, the fuzzers, the capture test and `check.py --same-traffic`.

### On real links
    scripts/lossy_links.py PROGRAM --dir D --seed N --traders 2000 --rate 20 --bottleneck 1.5 --keep-bottleneck --bursts 0.1 --after 30

Release builds of 679877fd and of patch 1 ran in turn on a quiet 32-core machine, with a limit of 100 s. A healthy slot costs the relays 6.5 MB, and a wait is about 100 ms.

**Without the patch no run finished,** as its traders were still behind at the limit. So there are no figures beside these. The journal's, of an earlier commit with other seeds and `--after 50`, are 48 to 56% of packets missed, 35 to 50 MB a slot, and a median wait of 10 to 12 s.

| with the patch, seed | 1 | 2 | 3 |
| --- | --- | --- | --- |
| packets missed, of the whole run | 3.6% | 4.7% | 3.4% |
| sampled orders missed after the bursts, of 600 | 0 | 0 | 0 |
| relays' MB a slot: at most; in the last five slots | 11.3; 8.1 | 11.1; 7.8 | 9.4; 7.2 |
| wait in the last five slots, ms: median; slowest | 385; 2,417 | 315; 2,309 | 233; 1,103 |
| the script's exit code | 1 | 1 | 1 |

It exits with 1 because the slowest still wait for over a slot. The journal's two unsafe switches did too, but reached 6.2 MB and 840 ms. So **11 to 25% more bytes than usual are still sent** 15 s after the bursts, and why was not found. Count these first: swaps, calls by clients whose standby's small marks pass the queue in time, and links that are made again.

### Left
- A client that is over 16 slots behind is still sent live slots that it will drop. With 1.5 times the room it may never catch up. Send it only receipts.
- Makers, and clients that have yet to send, still take both relays.
- A slot that is half published at a swap back is sent again from its start. Unknown committees go with every position.
- A swap has no `Report`, so no log shows it.
- Sends and answers are not spread over the slot by account number.
- Move this note's design into the journal, and close the row in `docs/known-issues.md`.

## Patch 2
It is the `net` half of a prototype. Writer threads own the guests' sockets, and write each link once for an event. New here: what waits for them is bounded at 128 MB and one event, and the core then waits.

- That bound has no test, and nothing was measured.
- Expect `guests_that_never_read_hold_one_budget_between_them` to fail, as the writers count a debt after the core has moved on. The prototype gave it a sleep of 200 ms, which is left out. Have `settle` wait for the writers.
- The prototype's relay half is left out too. With over 512 links it held paths, fingerprints and margins for the next write, so its 71 µs does not apply. A mark must be stamped as it leaves, and follow all that is held.

## Points 2 to 4
- **2.** That relay half, with a test. Then fewer frames, and the aims of 40 µs, 16 KB and 20 ms. Check that a hang-up still lets a `Grievance` out.
- **3.** Nothing is done: the decree, the choice of relays by hashing, moving a few at a time, jitter in redialling, the check in `genesis`, and `replay` with the operators' defaults. `Standby::first` and `Narrow::serving` are places in `Config::relays`, so they must follow a change of that list.
- **4.** Nothing is done. Profile a simulated trader first.
