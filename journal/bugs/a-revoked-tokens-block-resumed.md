# A revoked token's block went on after a restart

**Found by** outside testing of the clients (find 1).

A revocation is two writes: the token leaves `tokens.json`, and the records cancel its work. That was safe while a restart ended all work, and stopped being so when blocks began to resume. With a full disk under `data/` only the first write was made. The block traded on, the answer hid the cancel's error behind the ledger's, and the name could not be revoked again.

**Fix.** The write that removes the token also notes that its name's work is to end. Each start cancels those parents, so a backup of `data/` is covered too. A name that is issued again keeps the note, with that time, so the new token's blocks go on. The name can be revoked again after a restart, and the answer has both errors.

**Cost.** `tokens.json` has a second kind of row, for up to 1,024 names. Earlier files are read as they are. They do not say whether a missing token was revoked with `--keep-working`, so those blocks go on.

**Tests.** `a_revoked_tokens_block_ends_at_the_next_start_though_the_records_lack_its_cancel`, `a_revocation_can_be_repeated_after_a_restart_and_spares_the_work_of_the_names_next_token`.
