# O6b, K1: an honest node was fined for 6 s down, as its self-test took the rest

**How it showed.** A node was down for 6 s, and restarted on a core that eight other programs were using. Its self-test took 5.2 s before it opened a link, and it lost a tenth.

**Cause.** Every start took the whole test, and the node says nothing before it.

**Fix.** A server notes in its folder the length and time of change of the program that passed, and the venue's id, and takes the test only when either differs (`Folder::tested_venue`). The note is beside `data/`, so it outlasts that.

**What it cost.** A hash of the program was tried first, but with its debugging information that is 325 MB to read. Without `/proc` every start takes the test. A new program must still take the test once. `node --self-test` does that beside the old one, and the runbook says to.
A restart now takes under 0.01 s of a core before it reads its key, where it took 0.5 s.

**Tests.** `a_node_that_restarts_does_not_spend_its_tolerance_on_a_test_that_it_has_passed`, and `a_new_program_can_pass_its_test_before_it_is_started`. The test of changed labels starts every changed program in a folder in which the true one has passed.

**An upgrade that skips `--self-test`** still spent the test out of the tolerance. Now a node posts away notices for as long as it takes its test (`node/src/herald.rs`), unless its port shows that it is running already. It reads no block and
writes no file meanwhile. So a program that fails its test has signed those notices and nothing else, and one that is started again and again is absent and not silent.

**At first it called as a guest,** so strangers who held every guest's place could still make it spend the test out of its tolerance. It now calls under the node's own key, and with a pass, and so has a listed peer's places.
- `a_new_program_is_heard_during_its_test_though_the_validators_have_no_place_for_a_guest` fails with a guest's key. Its stand-in now lists the node, as a validator does, and it allows five starts like the test before it. `a_listed_process_shows_a_pass_though_it_takes_no_calls` shows the pass.
- It costs this. For the length of the test a validator counts one more linked server, which does not tell it the time. And a second copy of a node, on another machine or port, takes the first one's links from the start of its test, and not from the end.

`a_new_program_that_is_started_at_once_is_heard_during_its_test` now listens as a validator. It used to ask that a first start take no longer than a second, which the first test above forbids.

**Daemons and commands** still took the test at every start. From outside, on busy cores, that was up to 4 s of the 7 to 9 s in which a restarted daemon took no order, and 3 s of each `custodian` command. They now keep such a note too.
It is another file, since `consent` runs in a node's folder and takes a shorter test: `a_daemon_that_restarts_does_not_take_a_test_that_it_has_passed`. That was seen to fail both if no note is kept, and if the note is kept and not heeded.
