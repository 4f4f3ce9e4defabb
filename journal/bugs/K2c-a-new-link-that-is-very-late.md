# K2c: a node that is 9.5 s late is fined if the validators restart once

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

[The attempt](K2c-attempt.patch) has the validator's half, and a half that holds back the repeats. That half compiled, and neither it nor the patch's test was ever run.

## The fix: by way of its peers
Links between nodes stay up when validators restart. A peer that sees a node unheard for a tolerance shows it the latest certificate, twice in a tolerance. A node that reads its blocks gives its peers its late receipts.
One that does not gives them an [excuse](KN3-a-standby-costs-the-bond.md), since a receipt that is signed ahead of the blocks could conflict with a standby's. They pass either on to the validators (`node/src/detour.rs`).
Both are the node's own signed word, so heartbeats still spare nobody. That mends what was left of [K2](K2-a-slow-link-after-an-outage.md) too.

The two messages, `Missed` and `Submit`, are of kinds that f41fdff8 knows. It drops them from a node unread, and keeps the link. A new kind would have ended the link.

At first a newcomer also prompted a node that had not read of its appointment, and so dropped that unread. `a_saboteur_among_three_costs_no_more_than_it_may` caught it. A node now writes only to peers that have spoken on their links.

**On real processes,** with a delay of 9.5 s, one round of restarts, no traders, and another node killed, one run each: f41fdff8 fined both nodes, and the fix only the dead one.

**Tests.** `a_late_node_that_gets_no_call_through_to_a_validator_is_heard_through_its_peers`, at 3.5 and 9.5 s, and `peers_spare_no_node_that_is_dead_or_frozen_or_withholds`.
`a_node_on_a_slow_link_is_not_fined_however_often_restarts_of_the_validators_cut_its_calls_short` was expected to fail, and the first of those replaces it. It staged the blocks of a dead node, with no nodes to carry anything, so only a ledger that spares the dead could pass it.

**Cost.** No message in a healthy slot. The late node had 109 absences. A live node that is cut off from every validator, but not from its peers, does no work and is no longer fined: it is one that [sends only away notices](O6a-gaps-that-recur.md).

**Not done.** Repeats to the validators are not backed off. A node that itself restarts must still get its first notice to a validator.

**A check changed.** The simulator filed each late receipt under its sender, so two tests took a carried one for its carrier's second. It is now filed under its signer. No plan, seed or limit changed.
