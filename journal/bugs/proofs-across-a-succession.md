# What was proved at a venue's end was told wrongly

**Found by** outside testing of upgrades and of emergencies, at 671bc2d0 (upgrade 5 and 6, emergencies 5, K20, K21).

| how it showed | cause | fix |
| --- | --- | --- |
| A maker's fill in a slot that was never proved was exported as `proved`, also by a viewing key | it took the proof of the result that told of it | it needs both |
| The last fills stayed `unchecked`, though the archive had their proofs | carrying the records over forgot which proofs were awaited | the mark keeps them, and `succeed --ledger` reads them before any order is ended |
| A fill that `succeed` read had `receipts: 0` | it was left blank | a served order has the three that it cannot have lacked |
| After a crash no viewing key exported the last fill, and the archive was healthy | the last block was final in `consensus/`, with no stored certificate, and its release keys were only in the successor's genesis file | the archive files such blocks as `uncertified/`. An audit takes them just if they lead to the estate's `head`, and is given those keys. A record is finished only at the estate's last result |
| `audit` said that the balances differed, and exported nothing | it compared estates of two heights, and stopped there | it names the lacking blocks, and audits and exports the rest |
| `succeed` told an earlier key's folder to delete its records, and refused an acknowledger's | one advice for every role | only a node or a relay is told that |

**Tests.** `a_fill_is_proved_only_once_its_own_slot_and_the_one_that_told_of_it_both_are`, `a_fill_whose_proof_its_daemon_never_heard_of_is_proved_from_an_archive_at_the_succession`, `a_dead_venues_last_blocks_are_read_with_no_certificate_just_if_they_lead_to_its_estates_head`, and the runbook's tests of a succession.

**Cost and limits.** No record changes its form. An order that a daemon has already ended as `unchecked` stays so. The programs of formats 1 to 4 read no block without a certificate, so after such a crash `succeed` only warns.
