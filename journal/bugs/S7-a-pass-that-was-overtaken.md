# S7: a test of a flood took the order of its calls for granted

**How it showed.** With many copies at a time on two cores, `a_listed_peer_waits_for_no_strangers_handshake_and_no_other_peers` failed once in 64 runs of the crate's tests, and 3 times in 1,500 of the floods alone: "the host does not keep up".

**Cause.** The test makes 200 calls with a corrupt peer's passes, and waits for the host to close the middle hundred. In each of the three, one pass was heard after sixteen later ones, and it was the call that stayed open.
Such a call gets a stranger's place, as it should. But the test holds up the strangers' threads for good, and no stranger came after it, so it stayed until its 30 s were over. Whether the kernel or the door's thread let it be overtaken was not found out.

**Fix.** The test was wrong: nothing promises that order, and the bound on places held. A second flood of strangers now follows the passes. The same calls must be closed within the same time.
A second reader judged it as strict, but that surplus passes which pile up until a stranger comes are now caught only by `whoever_has_overheard_a_peers_passes_cannot_end_its_handshake_with_them`.
On that reader's advice the corrupt peer's stamps are now later than the honest one's. Before, the honest one would have got in even if they had shared their places.

Under the same load it passed 1,500 runs of 1,500, and 3,000 before that advice was taken.

**Cost.** None.
