# V6d: a corrupt server could keep an audit waiting for ever

**How it showed.** By reading [V6b](V6b-an-audit-that-ended-early.md)'s second fix, which brought it in.

**Cause.** While fewer than two validators showed a ledger that moves, the audit waited for every server's reading. That ended only after 15 s without a block, so an old block every 14 s kept it going.

**Fix.** The search has a deadline, for [every command](V6c-old-blocks-as-the-latest.md). Once two validators have been read to their end, one of them honest, the others have 15 s more. None has over two minutes.
One validator alone cannot bring the deadline forward, or it could have a slow and honest one cut off.

**Test.** `a_server_that_keeps_sending_old_blocks_keeps_nobody_waiting_for_long`, on virtual time, with a reading that does not end. It fails without the deadline.

**Cost.** On a stalled ledger such a server makes a command take 30 s in place of 15, or two minutes if only one honest validator is up. A machine that needs over two minutes to read from the latest checkpoint to the tip can run no command.
