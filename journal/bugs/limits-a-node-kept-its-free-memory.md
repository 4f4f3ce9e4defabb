# An overloaded node's memory crept towards its bound

**Found by** `scripts/overload.py` at full size: a node took 8.5 of its 9 GiB, reckoned 7.8, and was still growing (K29). In the plan `peak`, two restarted nodes were half in the kernel while their crews waited.

## The growth
A build logged each arena's used and resident bytes, and glibc's, every five seconds. The venue had 4,000 traders, 40 orders a slot and a stock of 24, on three cores for 260 slots, and refused half of them. This is the largest node, in MB.

| minute | resident | runs' arena: used, resident | background arena: used, resident | glibc: used, free |
| ---: | ---: | --- | --- | --- |
| 1 | 1,793 | 108, 128 | 960, 1,232 | 142, 257 |
| 2 | 1,952 | 16, 160 | 445, 1,232 | 79, 448 |
| 3 | 1,974 | 71, 184 | 369, 1,232 | 56, 469 |
| 4 | 2,005 | 46, 184 | 43, 1,232 | 17, 539 |
| 5 | 2,058 | 71, 184 | 604, 1,232 | 104, 504 |

**Nothing leaks.** What is in use comes and goes, below the reckoning. But the process is the sum of each heap's worst moment. The arenas reach theirs soon. glibc has a heap for each thread, and every job has new threads, so its heaps reach theirs one by one. That is the creep.

**Wrong guess.** We had suspected gaps in the arenas. They are a fifth of the peak, and do not grow.

## The options
| option | |
| --- | --- |
| fewer of glibc's heaps | not built. A run would wait for a lock that a thread of low priority holds |
| trim them every five minutes | written, and taken out unmeasured. All nodes would take those pages again at once, in healthy slots |
| admit work by the resident size | it would hold work back for memory that is free |
| **weigh the process twice a second, and give free pages back near the bound** | chosen. Within a sixteenth of it, glibc is trimmed, and then the arenas from the top down until an eighth is clear |

## The fresh memory
A node warmed about 5 GB. On separate machines a healthy one went on to 7.3 to 8.5 in four minutes, and one whose proofs were behind to 12 or 13 within 30 s, in the middle of its jobs.
It now goes on warming at low priority, up to the least bound that its venue needs, which is 11 GB at full size. It takes at most half of its share of what the machine has free, and three quarters of its bound.

**Tests.** `free_memory_is_kept_until_the_process_nears_its_bound_and_then_only_as_much_goes_as_must`, `what_small_blocks_leave_below_one_that_lives_goes_back`, `free_pages_are_shed_from_the_top_down_and_no_more_than_need_be` and `in_the_end_it_has_taken_what_it_needs_after_a_fault_as_far_as_its_bound_and_its_machine_allow`.

The first of those at first weighed real pages, with a few megabytes to spare, and failed in CI. It now takes its weights from the test, and `the_process_is_weighed_in_bytes` has the real scale.

**What it costs.** A healthy node of full size on 32 GB holds about 12 GB, and not 6 to 8. A node at its bound takes pages again after each shedding. Memory in use is still only reckoned, and a burst can pass the bound for half a second.

**Not shown.** The gain of the warming has not been timed, and no node of full size has been held at its bound.
