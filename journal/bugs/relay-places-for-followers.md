# Strangers could hold all of a relay's places for followers

**Who found it, and how it showed.** A review of the servers' bounds, by reading. With 32 links following, a relay refused every other, so an auditor that could reach only the relays got no blocks.

**Cause.** A place was kept for as long as its link.

**Fix.** A follower beyond the 32 waits in a queue. While any waits, the places change hands once a slot. To ask again moves nobody in the queue.

**Test.** `strangers_who_keep_asking_for_every_place_do_not_keep_a_follower_from_the_ledger`.

**Cost.** None up to 32 followers. Beyond that each is served in one slot of every n/32, so many strangers still slow an auditor, as in [N4](N4-idle-connections.md).
