# maker 3: an empty rule file, or a link to a missing one, meant no floor and no cap

**Found by** outside testing of a maker's daemon. It sold 10,000 lots at 80.02, where the file had a floor of 90 and a cap of 500.

**Cause.** Three callers read the file, and the daemon's lacked the check for no rules. It also took a broken link for no file.

**Fix.** One reader, `cli/src/rule_file.rs`. **Test.** `a_daemon_starts_with_no_rules_only_if_it_has_no_file`. **Cost.** A maker that only streams must delete an empty `rules.toml`.
