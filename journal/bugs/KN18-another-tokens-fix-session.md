# KN18: one token could take another's FIX session

**Found by** reading, in outside testing under stress. Drop copies were already each token's own.

**How it showed.** Any token that may trade could log on under another's SenderCompID while that was away, reset it and get its reports. A revoked token's sessions counted among the 64 for good.

**Cause.** A session that trades was named by its SenderCompID alone.

**Fix.** A session belongs to the name of the token that first used it, until no token that may trade has that name. Each token may have 64. A session in older records is taken to belong to the sender of its open orders, or else to whoever logs on next.
Naming sessions by token too was turned down: a desk that changed its token would have begun a new session in silence, and missed its reports.

Two leads were mended with it. A call that waits with `?after=` is refused if its token was revoked meanwhile. A `halt` token's pull is not told which caps have been reached.

**Tests.** `a_session_is_its_tokens_until_that_is_revoked`, `one_tokens_sessions_use_up_none_of_anothers`.

**Cost.** An engine that moves from the folder's `token` to a named one needs a token that is named after its SenderCompID. At first it had no way to keep its session, which a second reader pointed out. A token that may trade can still use a name first. The other engine is then refused, and the log names the token.
