# Smaller faults of the vault

**Found by** outside testing of the vault, and by reading (K24, K32).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| a venue that never started took the vault, so the corrected one could not open | signers handed it over with no block and no bond | they wait until a first venue has opened, or a successor has a block. One that is being wound up needs neither | `the_vault_is_handed_to_a_venue_that_has_not_begun_only_to_wind_it_up`, `a_first_venue_has_not_begun_until_it_opens_and_each_arrival_is_noted` |
| `carry` panicked on a `unit` over 2^64, so no terms could change | a JSON `Value` cannot hold that | it writes straight to text | `a_token_with_no_decimals_and_a_unit_past_64_bits_is_listed_and_hinders_no_other` |
| one token with no `decimals()` broke `status` and `deposit` for all | it was an error | it counts in its smallest units | the same |
| `claim` stopped at a revert with no data | that passed for the node's failure | it is the call's | `a_revert_with_no_data_is_the_calls_fault_and_not_the_nodes` |
| one member's `wind-up` outlived a succession, so the vault never followed, with no alarm | `final-view.json` always overrode the auditor's view | a successor's view goes first, unless the vault is closed with the old venue | `a_member_that_has_wound_up_follows_a_later_successor_unless_the_vault_is_closed` |
| three signers' `wind-up` returned every bond, though a successor might still follow | a release needs no custodian | it waits until the vault is closed. So a shortfall that holds the closing up now holds the bonds too | `a_winding_up_returns_no_bond_before_the_custodian_has_joined_in_closing_the_vault` |
| `carry` exited with 0 though signatures were lacking | | it fails | `tokens_come_out_exact_through_reorganisations_a_succession_and_a_winding_up` |
| one large withdrawal held all others up for days | whichever was tried first took all the cap | of those that wait for the cap, the smallest goes first, and so do claims | `withdrawals_that_wait_for_the_cap_go_before_a_larger_one` |

**What is left.** The contract gives a payment all the room that the cap has, so one that comes just after a large part waits up to a day. The large one's owner can also bring it first, as its signatures are on the chain. Only another contract could end either. Signing it in pieces, under ids of their own, would pay twice if the whole had ever been signed.

`bond` still does not know which venue its genesis file is, as the vault's program cannot hash one. A bond that is paid into the vault of a venue that has opened goes back when that lets it lapse, or is wound up.
