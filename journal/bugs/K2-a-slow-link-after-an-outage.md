# K2: a node on a slow link was fined after an outage of the validators

**How it showed.** By reading, and then on the staged ledger. A new link carries its first receipt after four trips, so with a delay of 3.5 s the node was unheard for 14 beats.

**Cause.** Beats began again with the first seal, which three quick nodes are enough for.

**Fix.** After skipped slots each node has four more tolerances, which end when it is in a seal. Validators can also start again within the deadline, so a seal that is a second late gives the same,
but only to a node whose last word was in no seal, and only once. Otherwise one validator might shield a dead node for ever.

**What it cost.** A node that dies in an outage is fined after 52 beats, and not 12. So is one that was late when it died, if a seal is then a second late.

**Tests.** `a_node_on_a_slow_link_is_not_fined_while_it_calls_the_validators_again`, `after_an_outage_a_node_has_four_more_tolerances_to_be_heard_unless_it_has_been_in_a_seal_since`,
and `after_a_hitch_only_a_node_whose_last_receipt_was_late_has_them_and_only_once`. The simulator's check leaves out the same beats. Its links have no handshake, and no real slow link was tried.

**That missed two cases,** found by reading and shown on the staged ledger.
- Validators that restart one after another break every link, and no seal need be late. Nor did a second short outage give any time, or a first one to a link that had been quick until then. Now a receipt says whether its node has just
  had to call several validators again (`Receipt::has_redialled`). A seal in which three say so gives the four tolerances to each node that those three hear. One validator cannot bring that about, and nobody hears a dead node.
  It costs a byte in each receipt, and a node that is alive and withholds its receipts is fined after 52 beats if two validators restart meanwhile. We thought of sparing any late node that its peers hear. That needs no new field, but would have made its tolerance 52 beats at all times.
- A successor got no time for an outage that ended just before its epoch began. It now has what is left of the 40 beats.

The tests are `a_node_that_its_peers_hear_is_not_fined_while_it_calls_again_however_the_validators_restart`, `that_takes_the_word_of_three_spares_no_dead_node_and_lasts_four_tolerances`,
`a_successor_whose_epoch_begins_soon_after_an_outage_has_what_is_left_of_the_four_tolerances` and `a_nodes_receipts_say_for_a_moment_that_it_has_called_two_validators_again`.

**One validator could end the 40 beats,** as one seal ends them. If a node's only quick link was to a corrupt validator, that took one receipt after an outage, and then no more.
- The ledger cannot mend it. Those are the blocks of a node that came back and died, which must pay after 12 beats. But the node knows its links. While no more of them are live than validators can be corrupt, it gives only late receipts (`node/src/reach.rs`).
  Those pay as much, and end nothing. It does so after skipped slots, when its links drop to so few, and if it starts while it has such beats. No rule, message or field has changed.
- A link is given up only after 12 s, and one that an outage has broken may seem to be up until then. So the program tells the node which links have missed three heartbeats, and those do not count.
- It costs this. A node that is left with one validator is in no seal for 40 slots, or until a second link is up. If that is so of five nodes, those slots are refused.
  Its late receipts go at once, so as to spend none of its tolerance. So it is still named in crews, and its one validator may wait a quarter of a second for it at every other seal. One that dies meanwhile has what is left of the 40 beats, as if its receipt had been lost.
- `one_validator_cannot_end_a_nodes_time_to_call_the_others_again` staged the node's receipt, so no node could pass it. It now runs a real node through the same outage, with a beat more of silence. It fails without the fix, and so do `nor_if_the_node_has_yet_to_give_up_its_old_links` and
  `nor_if_the_node_starts_only_after_the_outage`. The cost is in `a_node_that_is_left_with_one_link_stays_out_for_four_tolerances_and_loses_nothing` and `a_node_with_two_links_is_in_the_first_seal_after_an_outage`.
  `a_link_is_doubted_for_as_long_as_it_is_silent` shows the shell's part. No test has the few lines between the two, and no real slow link was tried.

**What cannot be mended.** A node that is dead for under 52 beats after an outage pays nothing, and each outage gives the 40 beats afresh. Take an honest node whose every trip is under the tolerance, and an outage of the network that breaks all its links.
Until four trips are over nothing of it reaches a validator or a peer, and if the next outage comes first, nothing ever does. So every other process sees just what it would if the node were dead, and no rule can fine the one and spare the other.
- Its peers' word does not help, as they hear neither. Nor does the speed of its link before the outage, which may have changed the route.
- Nor can the fine wait until it is back. One that was frozen comes back with a late receipt too, and can sign then whatever it might have signed meanwhile.

So each of these, which is expected to fail, makes the same blocks as a test in which an honest node must lose nothing:

| expected to fail | the same blocks |
| --- | --- |
| `a_node_that_is_dead_for_longer_than_the_tolerance_pays_though_an_outage_came_first` | `a_node_on_a_slow_link_is_not_fined_while_it_calls_the_validators_again` |
| `a_dead_node_pays_though_the_ledger_has_an_outage_every_few_tolerances` | `nor_though_each_call_is_cut_short_by_the_next_outage` |

The beats that it missed outside those 40 add up, however many outages come between them.

**What is left for honest nodes.** Both need trips of some 3 s, and both are expected to fail.
- A gap is measured at the ledger. So a node that itself restarts on a slow link spends the four trips out of its tolerance: to the ledger it is one that was dead for that long.
  `a_node_that_restarts_on_a_slow_link_is_not_fined_while_it_calls_again`
- It takes a trip for a node to hear that a link has broken. If three validators restart in less, a corrupt fourth can keep it in the seals until its peers' word of that is over, and then drop it.
  Its peers still hear it, and might carry its receipts. That was not tried. `one_validator_cannot_end_a_nodes_time_to_call_before_it_knows_that_it_must`

**A second reader** judged the argument and the check.
- The argument holds for an outage of the network, which is what its tests stage. If only the validators were down, a live node's peers go on hearing it, and a rule might fine a dead one sooner. That was not tried.
- The new word can only spare a node. Its peers stop hearing it 0.8 s after it dies, so a dead one has the 40 beats from it once at most. One that lives and sends no receipts has them for as long as an honest node keeps losing its links
  and two others lie, but away notices [buy as much](O6a-gaps-that-recur.md).
- The simulator's `redialling` is looser by just the new rule, and the old one would now be wrong: it asked for the fine that an honest node must be spared. It takes the receipts' word, so it would not notice nodes that always gave it.
  `a_nodes_receipts_say_for_a_moment_that_it_has_called_two_validators_again` would.

## In the end, the 40 beats always
The breaks, the bit in receipts and `reach.rs` are gone, with their tests: [silence is fined after 52 beats](../silence.md#five-tolerances-always), and skipped slots start the count again. That mends both cases that were left for honest nodes
(`a_node_that_restarts_on_a_slow_disk_or_a_slow_link_is_not_fined`, `one_validator_cannot_shorten_a_nodes_time_to_call_the_others_again`), and a node with one validator is in the seals again.

It gives up one thing. Its peers' word used to renew a slow node's 40 beats for as long as validators kept restarting with no slot skipped. Now it has 52 in all: three restarts 14 s apart cost it nothing, and four in a row cost a tenth, if its link
takes 3.5 s a trip and no call gets through between them. Those are the blocks of a dead node. `a_node_on_a_slow_link_is_not_fined_however_often_restarts_of_the_validators_cut_its_calls_short` is expected to fail.

**A simple rule was tried for it,** of two lines: the count of a gap also starts again at a seal in which three receipts hear the node. On the staged ledger, with peers that hear it, a node that was in no seal for 84 slots then lost nothing, where it had paid
at the 52nd. But so did one that was in none for 400. A node could send heartbeats and never a receipt, and silence would not always be fined. Any bound on that word is the old grace again. So it was taken out.
It should also spare [a very late node](K2c-a-new-link-that-is-very-late.md), if its peers hear it. That was not run.

Its peers now [carry its own word](K2c-a-new-link-that-is-very-late.md#the-fix-by-way-of-its-peers), which needs no rule.
