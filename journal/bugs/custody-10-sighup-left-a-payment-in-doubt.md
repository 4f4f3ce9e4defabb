# custody 10: SIGHUP left a payment in doubt

**Found by** outside testing of the custodian's tools. An ssh link that dropped while `withdraw` waited for a stalled ledger left the withdrawal listed as paid.

**Cause.** Only SIGINT and SIGTERM were caught, so nothing noted the payment as given up.

**Fix.** The custodian's commands end by themselves at SIGHUP (`cli/src/hangup.rs`). To catch it always, as the report had it, would end a command under `nohup`. So it is left alone where it is ignored.

**Test.** `a_custodians_command_ends_by_itself_when_its_terminal_goes_unless_it_is_under_nohup`. **Cost.** None.
