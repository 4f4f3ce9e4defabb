# What an idle daemon receives and writes

**Problem.** An idle trader's daemon received 690 MB a day on a small venue, and wrote 10.7 GB. The aims were 400 MB and 2 GB.

## A relay that stands by
Both relays sent every slot. Now the second only offers it, as in be665ae:

| when to turn to the second | why not |
| --- | --- |
| at the next send point | a failed relay costs that slot most of a second |
| at a fixed time after the close | it fires whenever the nodes are slow, and doubles the relays' load just then |
| unless the client has acknowledged the slot | a message at a moment that follows its outcome |
| **the second offers the slot, and the client turns on its next beat** | chosen: 14 bytes, and a failed relay costs under 200 ms |

Swapping the relays' roles would let a lying standby take the first place and withhold. So both serve, for a span that doubles with each relapse. Packets still go through both. A life that is starting, behind or adrift is served by both, as its clearance and its
reckoning go by the latest that any relay has.

At 40,000 traders one relay's 4.9 KB is still over the aim. So the other four receipts go only if they show something new, or to a client that is being caught up. An order's `receipts` is then 3, and not 7. A client no longer sees a
node's two receipts unless one belies the slot, though its relays do. On virtual time, with frames and TLS records counted, a slot is 4,362 bytes in six writes: **377 MB a day.**

At first a fingerprint that the first relay withheld came only every other slot, as the standby waited for the position to stand still. It has sent nothing, so it need not.

## Postscripts
The journal and the records were each written twice in a slot, and each write cost about 28 KB: a draft, a rename and a folder for one, and a tree's path for the other.

| option | why not |
| --- | --- |
| commit an idle mark only every 16th slot | after a crash, the slot that the daemon resumes from would show the relays when it last had an order |
| **overwrite one of two small files in place** | chosen: the same writes as before, at the same moments |

A postscript names its base by a hash, so a backup of `records` alone opens as the older state that it is. Format 1's files are bases with no postscript, so nothing is migrated.

| by `/proc/PID/io`, over 20 s | KB a slot | GB a day |
| --- | ---: | ---: |
| before | 112 | 9.6 |
| postscripts | 33 | 2.8 |
| and no write for the journal's cursor, which a daemon does not use | 25 | 2.1 |

We had reckoned 4 KB a write, and each counted 8. A lone writer's counted 4, so the other page is probably the inode's, which this machine's ext4, with no journal, writes for the file's time.

## A proof waits for the next verdict's write
That left three writes in a slot: the journal's, the verdict's and the proof's.

| option | why not |
| --- | --- |
| skip the write if only the awaited proofs have changed | an order's proof is written at once, so after a crash the relays would see from where the daemon resumes that the slot had an order |
| **keep the slot among the awaited until the next verdict, with an order or without** | chosen |

An order's ticket still gets its proof at once. If no verdict comes for a slot more, or the venue halts, the proofs get a write of their own. A restart goes back about one slot further.
`a_proof_costs_an_idle_desk_no_write_and_an_orders_write_for_it_does_not_move_where_the_client_resumes` failed without it.

We ran the spare trader's daemon of `up --traders 20 --makers 2 --rate 2` for three spans of 15 s, once for each build. The whole venue was on the same disk.

| by `/proc/PID/io` and `ss` | KB written a slot | GB a day | MB received a day |
| --- | ---: | ---: | ---: |
| before | 40.8, 39.6, 40.5 | 3.5 | 283 |
| after | 29.6, 28.6, 28.3 | 2.5 | 286 |

**So the aim of 2 GB is missed,** though the writes fell by 29%. We had expected 16 KB. This setting counts 40 KB for the three writes that counted 25 above, and we did not find out why. A lone writer still counts 4 KB a write.
Our guess is the inodes' pages again, which the venue's own syncs clean in between, and the file `slots`, which is written twice in a slot and never synced. The daemon was not measured alone on a disk.
