# KN4b: an absent auditor stopped trading with no warning, and under another name

**Who found it, and how it showed.** Outside testing of [KN4's fix](KN4-a-false-proof-found-late.md). With the custodian's auditor stopped for 45 results, `status` had no word of it. By reading, that lasted to the limit, where slots were refused as "proofs are too far behind" while no proof was.

**Cause.** The count fed only the rule that refuses slots, which shared its refusal with the backlog of proofs.

**Fix.** `status` and the nodes' gauges show the count and the limit. `AuditorBehind` fires at a quarter, in `status`, the console and Prometheus: after an hour at one-second slots, or eight minutes at full size. The refusal is `Refusal::Unaudited`. A venue that the auditor has never followed says so in `status`, and `NoAuditor` fires in Prometheus. That is no alarm in `status`, as `--check` would then never pass in a trial venue.

The rule for `ProofsBehind` had a fixed 15, where the manual says half of `backlog_slots`. It now has a gauge for that.

**Tests.** `an_absent_auditor_is_an_alarm_long_before_slots_are_refused_for_it` and `slots_are_refused_while_too_many_results_await_the_auditor` both failed without the fix. Both put thousands of states into the ledger by hand. `deploy/alerts.test.yml` has the three rules, and passed with promtool 2.42, which CI does not run.

**Cost.** One more refusal in format 3. The same slots are refused as before, and no message or timing changes below the limit. Such a refusal no longer counts as a slot lost to overload. No real venue has been run to the limit.
