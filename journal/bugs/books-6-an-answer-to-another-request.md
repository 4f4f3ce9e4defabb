# After a stall `serve` gave a request another's answer

**Found by** outside testing of the operator's tools. The ledger stood for 20 s, and one call was `unanswered`. The next call's admission was told `admitted` as an account that then went to somebody else. Or the books got `taken` for an instruction that the ledger lacked, and every command refused them.

**Cause.** `Reader::submit` took the first answer to any transaction for its own. One that had timed out was still pending. A command ends at such a timeout, so only the service lived to see it. The service also took blocks from before the stall for its end.

**Fix.** `submit` waits for its transaction's id.

**Test.** `the_answer_to_a_transaction_that_was_not_waited_out_is_not_taken_for_the_next_ones`.

**Cost.** None. Books that already have such a line look just like the books of a ledger that was rolled back, so they are still refused. The message now says to put back a backup.
