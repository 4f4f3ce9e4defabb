# K2: a node on a slow link was fined after an outage of the validators

**How it showed.** By reading, and then on the staged ledger. A new link carries its first receipt after four trips, so with a delay of 3.5 s the node was unheard for 14 beats.

**Cause.** Beats began again with the first seal, which three quick nodes are enough for.

**Fix.** After skipped slots each node has four more tolerances, which end when it is in a seal. Validators can also start again within the deadline, so a seal that is a second late gives the same,
but only to a node whose last word was in no seal, and only once. Otherwise one validator might shield a dead node for ever.

**What it cost.** A node that dies in an outage is fined after 52 beats, and not 12. So is one that was late when it died, if a seal is then a second late.

**Tests.** `a_node_on_a_slow_link_is_not_fined_while_it_calls_the_validators_again`, `after_an_outage_a_node_has_four_more_tolerances_to_be_heard_unless_it_has_been_in_a_seal_since`,
and `after_a_hitch_only_a_node_whose_last_receipt_was_late_has_them_and_only_once`. The simulator's check leaves out the same beats. Its links have no handshake, and no real slow link was tried.

**What is left.** Each outage gives the 40 beats afresh, as a slow link may have to start again. So `a_dead_node_pays_though_the_ledger_has_an_outage_every_few_tolerances` is expected to fail.
