# Every client made a new epoch's keys at once

**Found by** outside testing at the limits (L2). When a liar was ejected at full size, three slots fell below the floor, about 1,100 later orders were missed or went as cover, and some answers took 19 s.

**Cause.** A client started a background worker as soon as it heard of a committee, and all hear in the same moment. Each such worker has a pool of threads. With 2,500 traders on four cores that was 7 core-seconds, of which 4 were the kernel's. The keys were not needed for 110 slots.

**Fix.** A wallet of under 64 accounts waits for its turn: a slot in the first half of the notice, by a Fibonacci hash of its first trader's number. It starts at that slot's draft, which is far from both the packets and the outcomes, on one plain thread.
A larger wallet may need the whole notice, so it starts at once, in the background, as before. So do makers, who are few. Keys that are needed for the present slot, or for an earlier one, never wait.

**Why no order shows.** The turn follows from the account's number and from when a public certificate came.

**Test.** `lone_traders_make_a_new_epochs_keys_in_turn_with_no_pool_and_miss_no_slot`.

**Cost.** With the shortest notice a small wallet has four seconds for its 28 multiplications, and not eight. A daemon reports `Ready` for a new committee up to half the notice later.

**At full size,** in one run of the same plan, the new epoch cost no slot. Three orders of 16,500 were missed in the 33 slots from the lie, as in other slots.
