# A replay's record lacked a proof that it promised

**How it showed.** At 1,500 orders on [separate machines](../separate-machines.md), `audit` said that a proof of slot 25 was missing.

**The cause.** No node had lost it, and nobody had asked for it. The record promised the ten results with the highest slots. The recorder fetched the twelve that were proved last.
Those are the same while proofs come nearly in order. In that run's `slots.csv`, slot 25 was proved at 33.9 s, and fourteen results after it, of which seven were of earlier slots.

| option | |
| --- | --- |
| a wider margin than twelve | the backlog is a term of the venue, so no number is enough |
| promise only what the recorder has | a proof that the nodes had really lost would then pass |
| **one type, `LastProofs`, says both what is fetched and what is promised** | chosen. It fetches two results fewer |

`the_last_ten_results_proofs_are_fetched_though_earlier_results_were_proved_after_them` fails without it.

**An archive cannot lose one in this way.** It asks for every result's proofs when that is announced, so it has no window. We suspected its expiry: a tape's proofs are listed with the next result, which may be proved, and so expire, first.
But the manifest then stops promising every slot up to that one. No test had proofs out of order, so `results_that_are_proved_out_of_order_keep_their_proofs_for_as_long_as_they_are_promised` has. It passed at once.

## And one that had a proof too many
`hidden_orders_are_matched_settled_and_proved_while_a_node_is_killed` damages three of a record's proofs in turn, and once the audit passed all the same. We did not keep that record.
By reading, it held the proof of a join that ended after its slot's proof had begun. No result stands on that, so no audit reads it. Runs on the newest tape make such a join likelier, and a staged ledger shows one.

A record now holds just the proofs in its results' statements, so the test is unchanged. Archives still keep every join's.
