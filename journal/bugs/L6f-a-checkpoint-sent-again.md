# L6f: a slow guest was sent a long checkpoint again and again, and lost its link

**How it showed.** By reading [L6e](L6e-a-long-checkpoint.md)'s fix, and then by the test below.

**Cause.** A follower that has no block repeats `Follow(0)`, at first after half a second. A validator began again at each repeat, and queued another checkpoint. Four of 80 MB are more than may wait for a guest.

**Fix.** A validator ignores a guest's `Follow(0)` if that was also its last request on the link. A link loses nothing, so what it asked for is on its way. A guest that has lost its link is a new one when it calls again, and gets the checkpoint.

**Test.** `a_guest_that_keeps_asking_for_the_snapshot_is_sent_it_once_on_each_link`, on virtual time, which fails without it. No venue was run with a long checkpoint.

**Cost.** None. Nobody in the simulator starts with `Follow(0)`, so its schedules are the same. A command still gives each validator only 15 s to deliver a checkpoint, and asks all at once.
