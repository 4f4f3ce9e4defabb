# C9: the slots that a trader happens to miss name it

**How it showed.** The documents said that a maker cannot tell who traded unless relays help it (C7). They need not. The ledger shows whose packets each slot has. A maker that fills the same order in every slot notes who was absent when it did not come.

In a test, every trader missed one slot in 1,000, at random, and nobody else asked in the target's book. With nobody absent, the maker named nobody.

| traders | named within 3,000 slots, of nine runs | the median of slots |
| ---: | ---: | ---: |
| 100 | 8 | 695 |
| 4,000 | 9 | 1,379 |
| 40,000 | 8 | 2,058 |

It takes about two of the target's absences. By reasoning, one restart of its daemon is enough, as that leaves out slots in a row. Other orders of the same size in that book slow the attack.

**Cause.** That of C7: a slot is served without some traders, it is public which, and makers are told their fills. Hiding who is absent from the ledger would not hide it from nodes or relays.
Serving no slot without all would let any one trader stop the venue.

**Not mended.** A trader that asks seldom, or for sizes and at times that others do too, gives the maker nothing to follow.

**Test.** `a_trader_that_keeps_asking_is_not_named_by_the_slots_that_it_happens_to_miss` is expected to fail. It runs on the plain matcher.
