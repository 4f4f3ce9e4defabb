# custody 5: behind a link, the custodian's auditor watched no books

**Found by** outside testing of the custodian's tools.

**How it showed.** With `custodian/audit` a link to another volume, a deposit by a copy of the key raised no alarm.

**Cause.** The auditor looked for its custodian at `audit/..`, which is the target's parent.

**Fix.** It tries the parent of the path as given, and that of the real path, and logs whose books it watches. The same mistake, a link taken for nothing, gave empty books and an empty report while a volume was not mounted. Both are now errors (`cli/src/stored.rs`).
The report's lead that lost books go unnoticed until the next instruction was true. The auditor now looks again whenever their length changes.

**Not chosen.** A note in `audit/` that names its custodian would also serve an auditor that is started on the target's own path. But a standby's copy of the folder shares the link, and either could own the note. Such an auditor logs that it is no custodian's.

**Tests,** each seen to fail first: `an_auditor_behind_a_link_watches_its_custodians_books`, `a_link_to_a_volume_that_is_not_mounted_gives_no_empty_report_or_books`, `an_auditor_notices_lost_books_with_no_further_instruction`.
