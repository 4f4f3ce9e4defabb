# O10: five small faults of operation

| how it showed | cause | fix, and what else was weighed | test |
| --- | --- | --- | --- |
| A validator at `stack_validator3.localhost`, or with a last dot, passed `keygen` and `genesis`. Another validator then exited, and the name was in the genesis file for good | consensus takes only RFC 1123 names, and nothing asked it before the start | `keygen` and `genesis` ask it. To resolve such names ourselves would have lost consensus's fresh lookup at each call | `a_name_that_validators_cannot_call_never_gets_into_a_genesis_file` |
| `Slashed` did not fire for a node that was down for eleven minutes | the rule was a `delta` over ten minutes, and needs a reading from before the fine | it compares with the last reading of ten minutes ago or more, up to 30 days back. A comparison with the full bond would never clear | `deploy/alerts.test.yml`, for `promtool test rules`. It fails with the old rule. CI has no promtool, and does not run it |
| While a store hung, `blocks_behind_seconds` stayed at 0 | the lag was worked out only when the core reported, and the core was waiting for the store | it is worked out each second from the last report | `the_lag_grows_while_a_store_that_hangs_keeps_the_core_from_reporting`, on virtual time. It fails if the lag waits for a report |
| With an `http://` endpoint, the archive failed with "builder error" | the library refuses plain HTTP without `AWS_ALLOW_HTTP` | the error and the manual name it. To allow it by default would send a session token in the clear | `a_plain_endpoint_is_refused_with_the_setting_that_allows_it` |
| No command showed a replaced operator's bond, which the custodian must pay back | `status` listed only seats | it lists former operators too, by key, as the ledger forgets their addresses | `a_replaced_operators_bond_is_shown_until_and_after_it_is_released` |
