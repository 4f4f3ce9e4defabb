# O6b, K1: an honest node was fined for 6 s down, as its self-test took the rest

**How it showed.** A node was down for 6 s, and restarted on a core that eight other programs were using. Its self-test took 5.2 s before it opened a link, and it lost a tenth.

**Cause.** Every start took the whole test, and the node says nothing before it.

**Fix.** A server notes in its folder the length and time of change of the program that passed, and the venue's id, and takes the test only when either differs (`Folder::tested_venue`). The note is beside `data/`, so it outlasts that.

**What it cost.** A hash of the program was tried first, but with its debugging information that is 325 MB to read. Without `/proc` every start takes the test. A new program must still take the test once. `node --self-test` does that beside the old one, and the runbook says to. An operator who skips it pays for the test out of the tolerance.
A restart now takes under 0.01 s of a core before it reads its key, where it took 0.5 s.

**Tests.** `a_node_that_restarts_does_not_spend_its_tolerance_on_a_test_that_it_has_passed`, and `a_new_program_can_pass_its_test_before_it_is_started`. The test of changed labels starts every changed program in a folder in which the true one has passed.

**What is left.** `nor_does_a_new_program_that_is_started_at_once` is expected to fail.
