# Known answers

**The problem.** A node was restarted on a build that differed in one hash label. It derived other masks, sent what everybody else saw as
wrong shares, and lost its whole bond. Every test passed with that change, as a test runs one build against itself.

| option | why not |
| --- | --- |
| a protocol version, compared when links come up | it rests on somebody's remembering to raise it, and the fault was a change that nobody thought mattered |
| the hash of the program, or of its source | no fix could ever be rolled in |
| test vectors in the repository | they guard the repository and not the venue, and whoever changes a format regenerates them |
| run the simulator at each start | it covers most, but every change to a node's timing would change the answer too |
| **the founder records answers in the genesis file, and every process checks them** | chosen |

The ledger's run is *recorded*, and not acted again by each process. A script would be a part of the protocol: to add a scene to it would
lock the new build out of every venue. The price is about 1 MB of base 64 in the genesis file.

The engine's inputs are fixed in the code, as they are only seeds. Its answer takes the headers that members signed, and not the messages that
carried them, so that how shares are split up or sent ahead can still change.

A real run is a poor test of the circuit, since most wires are zero and a wrong coefficient multiplies nothing. So each gate's values are
hashed and then replaced by random words. That is done at a toy size by every role, and at the venue's own by those that use the circuit, as some of its code runs
only with several groups or chunks.

**Cost**, on one core of a busy machine: 0.4 to 0.5 s for every process, and about 0.2 s more for the circuit at 40,000 traders.

**How we know that it catches a label.** `cli/tests/other_builds.rs` reads every label out of the source, changes it in a copy of the real program, and
starts a node. A label that is not caught must be listed there as local. So a label that is added without an answer fails a test. Its first run found
two that were missed: the hash that breaks a tie between packets, and one in dead code. We also built the program with the label of a tape's masks and one of the ledger's constants
changed. Its node exited in 0.4 s, naming both versions and `ledger, proof, shares`.

**What it does not catch.** A rule that the recorded run does not reach, such as one that takes minutes of ledger time. Every follower still stops at the
first header that it gets otherwise, and a node that has stopped is only silent. The node's own glue between the ledger and the engine was left out at first, and
[now has an answer](bugs/K25-the-nodes-own-code.md) for its usual paths. A release that changes the others needs the rolling test in the runbook.
