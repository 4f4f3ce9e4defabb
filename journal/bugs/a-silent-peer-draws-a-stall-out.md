# A validator that answered no request for a block could draw a stall out

**Who found it, and how it showed.** An old fault test, `a_disk_that_is_lost_while_one_withholds_its_votes_stalls_the_ledger_only_for_that_long`, failed once [review 2's fix](review-2-a-validators-queues.md) had changed the order of its tasks.
It then failed with two seeds of four, its own among them, where the code before passed with six of six. Why the odds changed was not found. Eight seconds after the stall's cause had gone, no block had become final.

**Cause.** A trace showed one validator lacking a block that the next proposal built on. It asked the hostile one, which says nothing. The wait for an answer is as long as a view, so the view failed, and that doubled both waits.

**A wrong guess.** The validator without a disk reads no requests until it enters consensus, so it is silent too. Having it refuse them at once changed nothing for those four seeds. It is kept, as it saves a wait.

**Fix.** A peer is waited for twice as long as its answers have lately taken, and at least 500 ms. Then commonware is told that it refused, and asks another (`consensus/src/links/unanswered.rs`). A late answer lengthens the next wait, so a slow link still gets its blocks through.
A fixed shorter timeout would have starved such a link.

**Test.** That test, unchanged. It passes with seeds 1 to 8.

**Cost.** On a link that has just become slow, the first answers are wasted. A peer that answers slowly now and then can still earn the old, long wait.
