# K2c: a node that is 9.5 s late is fined if the validators restart once

**Open.**

**How it showed.** On real processes under load, each in a network namespace, every IP packet that one node sent was delayed, and none was dropped. After 22 s the four validators were killed and started in turn, 1.5 s apart.

| delay | runs with a fine in the next 65 s or more |
| --- | --- |
| 5 s | 0 of 1 |
| 7 s | 0 of 1, though it lost its new link again |
| 9.5 s | 2 of 2, 52 beats after the restarts |

The evidence verified. The node had its new links about 20 s after it lost the old, and the receipts that it had signed before got through on them. No later one did.

**Cause.** [The rule](../silence.md#five-tolerances-always) allows four trips for a new link, as if the link then carried all that it is given. But a new TCP connection carries a few segments in each round trip, and both ways are full:
- The node needs a seal to sign a receipt, and that is queued behind the blocks that it lacks.
- It sends each of its late receipts again every 300 ms, until it reads that one has landed. `ss` showed 35 KB unsent on a new link within 8 s, and 129 KB within 17. In that time the node had read 1.6 KB. The kernel used BBR.

Bytes then come in bursts, the link is given up for silence, and all begins again. The simulator's links have neither a handshake nor a window, so it cannot show this.

**Tried, and taken out.** A validator showed the last seal's certificate to a node that had been unheard for a tolerance, as soon as its link was up and at each seal until it asked for blocks. The node was fined at the same beat (one run).

**Not tried.** Holding back the repeats while a node's ledger is a tolerance old, and its peers carrying its receipts. They keep their links when validators restart.

**Test.** To the ledger these are the blocks of `a_node_on_a_slow_link_is_not_fined_however_often_restarts_of_the_validators_cut_its_calls_short`, which is expected to fail. No test has the links' part.

[The attempt](K2c-attempt.patch) has the validator's half, and a half that holds back the repeats. That half compiled, and neither it nor the patch's test was ever run.
