# stress 5: blocks that waited for room made a halt take 11 to 15 s

**Found by** outside testing of the daemons under stress, at f41fdff8.

**How it showed.** Eight blocks waited behind 32 resting orders, and each call cost 20 to 35 ms.

**Cause.** After every call each block hashed some 4,096 ids for a slice, and only then found no room.

**Fix.** It looks for room first, and brakes have [a path of their own](../a-path-for-brakes.md).

**Test.** The outside script: a call costs 0.7 ms, and the halt was on disk at once. `a_traders_brakes_act_and_answer_at_each_door_on_any_disk` has the backlog.

**Cost.** None.
