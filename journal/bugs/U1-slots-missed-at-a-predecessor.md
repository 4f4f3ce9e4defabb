# U1: a daemon could not read the slots that it had missed at a predecessor

**How it showed.** A daemon that was down when its venue stopped, or was restored from a backup, kept a gap for good. An order in it stayed `unknown`, a maker's history lacked fills, and the desk took only dated ids.
If the venue died with a result unreleased, every daemon had such a gap. `an_order_in_a_result_that_its_daemon_missed_gets_its_ending_at_the_successor` was expected to fail.

**Cause.** Only a venue's own format can read its blocks, and the tree keeps no old rules.

| option | verdict |
| --- | --- |
| import what the pinned program's `audit --viewing-key --json` prints | It needs no change to that program. But it has no labels and no lives, so a backup could take a later order's fill for its own, and an id that it lacked could trade again. It has no verdicts' digests or references, cannot read an unreleased result, and verifies every proof on the way |
| run the old daemon against the old archive | a daemon asks an archive only once a relay has given it the schedule |
| the old program writes into the records itself | It needs no new form. But it works only before the folder moves, so not for a disk that is lost later, and it would bring back format 1's bugs in the desk |
| a frozen decoder of old blocks | every old type, in the tree |
| **each format's program prints an account's slots in one neutral form** | chosen |

**Fix.** `succeed --ledger` has the predecessor's program run the hidden command `missed`. That executes the ledger from the checkpoint before each gap, out of archives and validators' folders, and gives each result to the client's own reading code.
It prints a line of JSON for each slot, and then asks about the venue before its own in the same way. The records take the lines in as `Report::Recovered`, so orders end by the same rules as after any absence.
Release keys that only the successor's genesis file has go with the request.

For format 1 that is `crates/protocol/format-1.patch`, 288 lines that `scripts/dist` applies to the pinned commit. A commit on a side branch would have been lost from a clone of one branch.

**Wrong guess.** We meant to take what an archive lacks from the validators' last ledger alone. That keeps only four slots, and a venue that is stopped by its floor refuses more than that. So their stored blocks are read too, and an absence of under an hour needs no archive.

**Tests.** The test above and three more in `desk/tests/succession.rs`; the simulator's `an_account_reads_from_a_dead_ledger_what_its_client_was_told_and_the_result_that_was_never_released`; `reader/past.rs`; and the runbook's, on what the real pinned program printed for the specimen.
`scripts/succession/upgrade.py` restores a daemon from a backup taken while its order was out, at a venue of 5c40f285 and at one of today's, and empties a trader's and a maker's folders after two successions.

**Cost.** The owner needs to read an archive's store or a validator's folder, and not only to reach an archive's port. Such an order shows no receipts. A maker that has had a cap, and missed a fill, waits for `rule reset`.
Slots from before an account's new key need the old key.
