# Which ids a restored daemon refuses

**The problem.** A daemon finds the orders that its backup lacks in the slots, where each has its terms and a 12-bit label of its id. It refused an id only if both matched, so [an id that had filled traded again](bugs/desk-2-a-filled-id-with-other-terms.md) with a limit a cent away.
With other terms, the old id and a new one with its label look the same. A daemon that never trades the first must refuse the second.

| option | a filled id trades again | fresh ids refused |
| --- | --- | --- |
| label and terms, as before | yes | next to none |
| the label of any found order | no | as below, but counting every try. One Day order that rested is one label, and so is each cancelled one |
| **the label of a found fill, from the id's own date on** | only after the owner's word | see below |
| a longer label | no | fewer. Not built: the label shares its word with the salt that keeps two lives' packets apart, and old slots would keep the short one |
| forgetting found fills after some time | yes, after that time | fewer. Not built |

Of 10,000 fresh ids, as `found_fills_bar_their_labels_share_of_fresh_plain_ids_and_no_dated_id` counts them:

| found fills | plain ids refused | dated ids refused |
| --- | --- | --- |
| 100 | 242 | 0 |
| 1,000 | 2,158 | 0 |
| 10,000 | 9,144 | 0 |
| 10,000, after `quillmark trust-ids` | 0 | |

The command line, the page and Python make dated ids. FIX engines do not, so a FIX desk that has lost many fills needs `trust-ids`. The refusal names both ways on.

**Why not `resume`.** That was the first plan for the owner's word. But an owner runs `resume` to get a daemon going while its archives are down, and would then give this guard up without meaning to.
The word is stored as a slot, the first of this life's own. So it outlasts a restart, covers older fills that an archive supplies later, and does not cover the next restore's.

**Over FIX** such an id gets OrdStatus 9, and no rejection, as it may be the one that filled.

**A wrong step.** That answer came with the reports of the suspected fills, as it always had. A new ClOrdID could then bring a months-old fill to a client that no longer had its ExecID.
`a_new_id_that_only_shares_an_old_fills_label_is_told_how_to_go_on_and_not_of_that_fill` guards against that.
