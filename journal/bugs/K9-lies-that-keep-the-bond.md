# K9: seven kinds of lie kept the bond

**How it showed.** `docs/security.md` listed them. None gives a wrong answer.

| kind | cause | now | test |
| --- | --- | --- | --- |
| a dealing that leaves out a holder | The ledger did not know whose keys the dealer had seen | It keeps who had posted when the turn began, and refuses a dealing without them. No bond is taken, as an honest dealing may be from an earlier turn | `a_dealer_cannot_leave_out_a_holder_that_has_posted_its_key` |
| roots that do not parse | Nothing said what the announcement had to be | Roots are bare hashes, announced on terms that say how many. Any other length convicts, with no witness | `a_node_that_signs_roots_of_the_wrong_length_loses_its_bond`, `roots_convict_only_if_they_are_announced_on_their_terms_with_another_length` |
| a lie in a triple's run that then stalls | Only a run that somebody found spoilt was played again | Eight of the others are too, twice at most, once the stock is full and within ten minutes | `a_liar_among_three_is_named_though_it_stalled_the_run_before_anybody_saw_it_spoilt` |

**Cost.** The ledger's rules, and the transcript of every proof's job. After three nodes have been alone, the venue plays up to eight of their runs again though nobody lied, and keeps their epoch's keys until then.

**Since then.** The third has [more places](L6b-false-alarms.md). See also [a wrong vote among three](K9c-a-wrong-vote-among-three.md), [makings that were not replayed](K9d-makings-that-were-not-replayed.md), [a sheet among five](K9e-a-sheet-among-five.md)
and [a witness that has left](K9f-a-witness-that-has-left.md).

**What is left.** The third needs an honest member that has not restarted since. Parts of the other kinds, and headers for another transcript or of the wrong kind, are [still free](../../docs/security.md#what-costs-no-bond-and-why).
That page says of each why it cannot be done, or that it was not tried, and names its test.
