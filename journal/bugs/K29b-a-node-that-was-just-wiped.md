# K29b: a node that had just been wiped could not be one of the last three

**How it showed.** `simulate --tampered 5`, which passed under earlier rules. Node 5 is ejected. Node 3 comes back with an empty disk at 2.9 s, and nodes 0, 2 and 4 are killed at 4.2 s. Node 3 gives no receipt until they are back, and five slots are refused.

**Cause.** Node 3 took 1.5 s to read the ledger, and asks for its keys only after that. By then two nodes were left to answer, and [any two lack a key](K29-nodes-that-start-late.md).
Some blocks were held up on both of its links, and it dropped those that ran more than 64 ahead. Half a second later it turned to the other two validators, and the network lost both requests.
It had doubled its patience, as it does when its sources may be slow, and so waited another second.

**Fix.** If blocks have come that were too far ahead to keep, the first change of sources does not double the patience (`tick` in `ledger/src/follower.rs`). Node 3 now has its keys 0.24 s before the three die, and gives every receipt from slot 4 on.

**Not built.** To ask again as soon as a block is dropped would save another half second. It would change nearly every restart on a network that reorders messages.

**Cost.** Such a follower asks once more than it did, if its new sources take over half a second. A corrupt source can bring that about once for each block that the follower is stuck at.

**What it does not change.** The seed refuses as many slots as before, for other reasons, which the check excuses: its stock is of four slots, and node 3 has [yet to join it](O4-stock-that-three-cannot-use.md).
And a wiped node can never stand in if all but two of the others stop before it has asked. The check still counts it from its restart, so another draw may show that.

**Tests.** `a_node_that_has_just_come_back_with_an_empty_disk_can_be_one_of_the_last_three` is the seed, which is no longer pinned. `a_follower_that_its_sources_have_left_behind_soon_asks_a_second_time` depends on no draw. Both fail without the fix.
