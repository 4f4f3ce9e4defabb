# Cheap links

A trader's own link cost a relay 137 µs, 3.4 writes and 105 KB a slot, against a floor of 17 µs and one write. The aims were 40 µs, 16 KB, and a burst of outcomes under 20 ms.
**The memory was reached. The time was not, by changes to `net` alone.** A simulated trader, at 400 µs a slot, became only a little cheaper.

Every figure here is of a virtual 32-core machine with a load of 150 to 650. The same program's time varied by 40% from run to run, so small gains cannot be told from none.

## The choice
A prototype gave the guests' sockets to a few writer threads, with a queue of jobs for each. It reached 71 µs, but it also halved the relay's writes, and its two parts had not been timed apart.
It needed a second way to write a link, a bound on the jobs, and a wait for the writers in the budget's test.

We kept one task for each connection, for all kinds of link, and made that lean. The budget is still charged on the core's thread, so no guard moved. The prototype's `net` half was never timed against it.

| step | what changed |
| --- | --- |
| 1 | An event's frames for a link are queued under one lock, wake its task once, and are joined into one record. The buffers of 16, 16 and 64 KB went: a socket reads ahead only while its reads come back full. The TLS state is boxed, as each nested future had room for a copy |
| 2 | Each guest, and each simulated trader, stays on one thread. While guests' letters come thick, the core fetches them every 500 µs. A frame is measured before it is encoded |
| 3 | Bursts are paced, and the timers of clients' links share moments 50 ms apart |
| 4 | Letters and reports are boxed in their channels, and the unused cache of TLS sessions went |

## The links alone
No venue stayed healthy on that machine, and late clients change what a relay sends. So the steps were timed with a stand-in, which is not kept: two processes of two cores each, with the real shell and trivial cores.
5,000 links each sent 180 bytes a second. Half were sent a trader's frames in four events, and half a standby's in two. The programs took turns.

| for a link and a second | server, µs | client, µs | server, KB | client, KB |
| --- | --- | --- | ---: | ---: |
| before | 101, 95, 131, 103 | 99, 95, 111, 143 | 106 | 191 |
| step 1 | 87, 105, 98, 129 | 86, 93, 85, 97 | 15 | 80 |
| to step 2 | 96, 90, 119, 90 | 120, 93, 93, 93 | 15 | 80 |
| to step 3 | 98, 107, 84 | 118, 83, 103 | 15 | 80 |
| to step 3, with the same frames in two events and one | 77, 66, 61, 55, 52 | 71, 70, 67, 93, 69 | 15 | 79 |
| the same, with step 4's boxes | 47, 63 | 51, 82 | 15 | 60 |
| before, in two events and one | 79 | 87 | 106 | 193 |

That shows only that halving the writes gains about a third. So five programs then ran **at once** on the same cores, with 1,500 links each, and met the same noise. Four rounds:

| µs for a link and a second | server | client | the server's gain by itself |
| --- | --- | --- | --- |
| before | 87, 91, 98, 101 | 116, 101, 108, 109 | |
| step 1 | 78, 83, 89, 92 | 83, 78, 92, 83 | 9% |
| to step 2 | 81, 84, 90, 92 | 98, 92, 99, 85 | **none**, and the client lost |
| to step 3 | 78, 79, 85, 89 | 111, 87, 85, 87 | 4% |
| with step 4's boxes | 76, 76, 81, 94 | 100, 76, 81, 91 | 1% |

Step 2 was kept for real traders, below, and for a burst's tail: its slowest 1% took 34 to 49 ms, against 36 to 62. Neither is firm. A thread that the host holds up now holds up all its links, and no run tested that.
Plain sockets with no TLS took 58 µs for one read and two writes on those cores, where a quieter machine had taken 17 for one of each. On loopback a write also pays for its delivery.

The slowest 1% of a burst to 2,500 links had it after 59 to 95 ms before, and 44 to 70 after step 3. That includes the clients' own queue, on two busy cores. Under 20 ms was not seen.

## What the profile has left
With two events and one, after step 2, the kernel had 53% of the server's time: 31% in `send`, and 16% in waking from `epoll_wait`. We put that down to timers, which fell in every millisecond, and step 3's grid was the answer.
Of the rest, about 7% is polling a link's other three futures whenever one is woken. A waker for each would save that.

A simulated trader's profile is flat: 28% kernel, 16% in the C library's allocator and copies, 4% hashing, and no other function over 2%. Signatures and proofs were already checked once for each thread.
We had guessed that its many hand-offs between threads were most of the cost. Ending them halved the share of switches, from 13% to 7%, and no more.
Its wait is now stamped on its own thread, as the client reports. Before, it also stood in the queue of the one thread that writes the record.

## In a venue
    scripts/link_cost.py PROGRAM --dir D --traders 2000 --first 9 --span 6 --slot-ms 1200

These are of 30d380a8, with and without the four steps, so the relay still made four writes to a served link and two to a standby. Each had eight cores, shared with builds, and each process of traders had one thread.
All but the first two runs were `--own-only`, and had three such processes in place of one. **Every run missed packets, and the two worst were of the new code.** They are in the order run.

| | the machine's load | relay: µs, KB a link | a trader: µs, KB | packets missed | median wait, ms |
| --- | ---: | --- | --- | ---: | ---: |
| new | 420 | 171, 38 | 353, 105 | 44% | 677 |
| old | 240 | 169, 129 | 437, 374 | 4% | 382 |
| new | 170 | 153, 36 | 334, 102 | 2% | 274 |
| old | 160 | 136, 131 | 400, 381 | 0.3% | 300 |
| step 1 alone | 170 | 130, 34 | 358, 154 | 9% | 314 |
| new | 150, rising to 250 | 146, 37 | 350, 141 | 43% | 815 |
| old | 250 | 154, 132 | 405, 393 | 6% | 364 |

Less the same venue on shared links, the first two make a link 143 µs and **13 KB**, against 129 µs and 106 KB.
To see whether the new code caused the misses, both then ran at once on the same cores, with 1,200 traders each. Both were starved:

| three rounds | relay, µs | a trader, µs | packets missed | median wait, ms |
| --- | --- | --- | --- | --- |
| old | 197, 181, 157 | 452, 391, 400 | 6%, 11%, 11% | 1,522, 5,256, 1,185 |
| new | 196, 172, 139 | 357, 355, 339 | 9%, 13%, 12% | 2,430, 5,643, 1,232 |

So a trader is about 15% cheaper, and takes a third of the memory. The new code missed a little more in each round, and **we do not know that it is no worse when starved.** One guess is that a process of traders used to get a second thread's share of the processors, for its reports.
It needs quiet cores, and so does `--kill 15,3`, which was never run.

## Pacing
On separate machines a relay's device dropped about 3,000 packets a slot, as its queue held 2,000. Each costs its trader a timeout of 200 ms or more, and cheaper writes would make that worse.
So after 1,000 writes at once, which is Linux's usual queue, guests get one in 12 µs, which is a full packet at 1 Gbit/s. The last of 2,500 waits 18 ms, and the last of 5,000 waits 48.
**Its effect on drops was not measured.** A wire that takes under 83,000 packets a second still needs a longer queue, or more relays.

## Redialling
A client's pause is now from half to all of its longest, at random. With another link up that is a second from the start, and not 100 ms. Its handshakes run on threads that send no packets.
A server gives strangers' handshakes at most half its processors. We did not limit how many are under way beyond the door's bound: a queue for them would be one more thing for a flood to fill.
We did not wait for up to ten slots either, as had been proposed. A trader has one relay meanwhile, and relays are restarted in turn.

## `scripts/wan`
Its one thread also summed every packet twice, as the device had no offloads. It now has a queue and a thread for each core, up to twelve, leaves checksums unfinished, and allocates nothing for a packet.

    scripts/wan 20 scripts/wan_load.py --seconds 4 [--streams 0 | --mb-s 1000]

One run each, in turn, on eight cores that also ran the senders, with a load of 70:

| 24 streams | MB/s, before | after | round trip in ms, median and slowest 1%, before | after |
| --- | ---: | ---: | --- | --- |
| none | | | 20.6, 26.8 | 20.4, 26.4 |
| offered 1,000 MB/s | 645 | 1,002 | 52, 144 | 20.7, 31 |
| all that they can | 771 | 2,297 | 67, 191 | 23, 53 |
| the same, with 1% lost and packets of 1,500 bytes | 85 | 558 | 72, 347 | 26, 267 |

A full-size venue was not run behind it. Its seven nodes send about 1,000 MB/s together.
