# The ledger stood for up to 44 s after bad links had healed

**Found by** outside testing of the core. Three validators had a thin, a late and a lossy link for 20 to 40 s. Those healed, and the fourth was killed. The first result came after 11 to 44 s, and after over 30 in three rounds of seven (P56).

**Cause.** The report blamed the timeouts, which had grown to 32 times their shortest. On virtual time a lower ceiling did not cure it. A validator waits for a peer's answer twice as long as that peer's answers have lately taken. The dead one never answered again, so it kept the long wait, for every request.

**Fix.** A peer that lets a request run out is given the least time again, until a late answer shows that it is only slow.

The four longest stalls of 100 seeds, in seconds:

| | |
| --- | --- |
| as it was | 43, 21, 20, 20 |
| timeouts grow 16 times at most | 33, 23, 21, 17 |
| votes are repeated four times as often | 30, 22, 21, 20 |
| only the last answer counts | 43, 21, 20, 20 |
| no peer is waited for over a second | 23, 16, 15, 14. Turned down: by reading, a slower link could then fetch nothing |
| **a request that runs out ends the long wait** | 21, 20, 16, 15 |
| that, and 16 times at most | 16, 12, 11, 11. Turned down: a round that needs over 8 s could never end |

**Test.** `blocks_come_within_25_s_of_the_end_of_slow_and_lossy_links_though_a_validator_is_then_lost` failed on one seed without it.

**Cost.** After a slow peer has missed one request, the next one to it is wasted if no late answer has come by then.

**What is left.** The outside script still failed with the fix, in its one run: results came after 12, 22 and 39 s. The machine had no idle time then. So the test on virtual time lacks something that real links have, perhaps the thin link's backlog.
