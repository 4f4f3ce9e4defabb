# Q1: the last resort gave old balances, though the custodian's auditor had verified later results

**How it showed.** Outside testing of the operator's tools killed one site: three nodes and a validator. The rest traded on, and the custodian's auditor verified a fill. Then all was killed.
With that site's shares and its validator's disk, `balances` gave the table from before the fill, and said that the auditor had verified it. It did so with `--no-other-copy`, and without it
if two backups were given too, even of the same validator.

**Cause.** There were two, both left by [M4](M4-a-ledger-that-is-too-old.md). The auditor's report was asked only about a halt, and not about results. And copies were told apart by their paths.

**Fix.** The report keeps the last result that any life of the auditor has seen, and `request` and `balances` refuse a ledger without it.
A validator writes its number to `data/owner`. It counts once, and only if all its copies are whole, as a whole one beside a damaged one may be a backup.

**Tests.** `a_ledger_that_lacks_a_result_which_the_custodians_auditor_has_seen_is_refused`, `copies_of_one_validator_count_as_one`, and the runbook's `all_that_was_credited_is_in_a_balance_or_owed_or_paid`.

**Cost.** A field in `report.json`, and a file in a validator's data, without which a copy does not count. A custodian whose auditor has seen more than any disk that is left gets no balances until it moves that report aside.

**What is left.** An old backup of another validator still counts: it is, byte for byte, the disk of one that stopped then. So the runbook says to give none. If backups are given all the same, and neither the custodian
nor any share's node has noted a later result, the case is M4's open one.
