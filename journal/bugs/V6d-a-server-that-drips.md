# V6d: a corrupt server could keep an audit waiting for ever

**How it showed.** By reading [V6b](V6b-an-audit-that-ended-early.md)'s second fix, which brought it in.

**Cause.** While fewer than two validators showed a ledger that moves, the audit waited for every server's reading. That ended only after 15 s without a block, so an old block every 14 s kept it going.

**Fix.** The search has a deadline, for [every command](V6c-old-blocks-as-the-latest.md). Once two validators have been read to their end, one of them honest, the others have 15 s more. None has over two minutes.
One validator alone cannot bring the deadline forward, or it could have a slow and honest one cut off.

**A hole that this made.** If the honest readings were the ones cut off, an audit took its date from a corrupt server's old blocks, as in V6b. Now it takes none from a search that cut a reading off, unless three validators bear it out.
A command likewise fails if such a reading had got further than the one that it would use. `one_validators_word_does_not_stand_because_a_slow_reading_was_cut_off` is for the first, and fails without it.

**Test.** `a_server_that_keeps_sending_old_blocks_keeps_nobody_waiting_for_long`, on virtual time, with a reading that does not end. It fails without the deadline.

**Cost.** On a stalled ledger such a server makes a command take 30 s in place of 15, or two minutes if only one honest validator is up. A machine that needs over two minutes to read from the latest checkpoint to the tip can run no command.
Such a server can make an audit fail, if fewer than three validators show a ledger that moves.
