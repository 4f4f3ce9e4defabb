# stress 1, maker 5 and G6: on a slow or hung disk no halt or pull was heard

**Found by** outside testing of the daemons under stress, at f41fdff8. Testing of a maker found it too, and G6's file admitted the hung disk.

**How it showed.** With syncs of 350 ms `halt` had no answer in 30 s, and 14 or 15 more slices filled. A maker traded on at 455 ms.

**Cause.** One thread took calls and wrote the records, and always took a report before a call.

**Fix.** Brakes have [a path of their own](../a-path-for-brakes.md).

**Test.** `gateway/src/brakes/tests.rs` tries each brake at each door, with writes from none to an hour. They need the new calls, so they were not run on the old code. In the three outside scripts the brake was answered in 1.4 to 1.9 s, with no late fill.

**Cost.** A cancel waits two slots for a try that has gone, and not three. A brake that is then refused may have cost some tries.
