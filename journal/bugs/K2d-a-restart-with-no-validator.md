# K2d: a node that restarted while it reached no validator was fined

**Who found it.** Outside testing of the core, on real processes. Two nodes were cut off from the validators, and not from their peers. The one that was also restarted lost a tenth of its bond after about 52 slots.

**Cause.** A node signed an excuse for its peers to carry only once its new life had read its own notice, which takes a validator. A newcomer had two more obstacles. It knows only the genesis file, so it has no seat to excuse. And it sent no heartbeat, so no peer prompted it.

**Fix.** A life that has not begun signs excuses too. They claim no seat, so they cannot conflict with another life's word. A newcomer with no seat answers each peer's first heartbeat. It gives a peer that prompts it the notices that it sends to the validators, one for each seat, and the peer carries the right one.

**Test.** `a_node_that_restarts_while_it_reaches_no_validator_is_heard_through_its_peers` failed for a founder before the first change, and for a newcomer before the last. The report's script then passed.

**A slow clock.** A second reader saw that such a node has been shown none of its past notices, so its excuses are refused if its clock is behind sixteen of them. An excuse is now dated no earlier than the certificate that prompted it. `a_node_that_restarts_with_a_slow_clock_and_no_validator_in_reach_is_heard_through_its_peers` failed before.

**What is left,** by reading. A newcomer does not check the prompt's certificate, so it still goes by its clock. A new life knows only the peers that the genesis file names.
