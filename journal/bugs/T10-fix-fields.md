# T10: FIX traded the share whatever else an order asked for

**How it showed.** In `scripts/daemon_faults.py fix-tags`, eight orders filled as plain shares: an option, a preferred share, one in yen, a yield, an
expired one, one for tomorrow, one for another account, and a resend that was an hour old.

**Cause.** Tags that were not read were ignored, and PossResend (97) was one.

**Fix.** `fix/tag.rs` lists the tags that are known to be harmless, and a few that are so with one value. An order or a request for a quote with any other
is rejected, and the tags are named. A PossResend is as old as the earliest of its times, and must have a TransactTime.

**Tests.** `an_order_with_a_field_that_is_not_honoured_is_rejected_by_its_name` and `an_order_that_its_application_sends_again_is_as_old_as_it_says`.

**Cost.** An engine that adds Account, Currency, ExDestination or tags of its own to every order must be told not to. The venue has no names to check them against.

**What a review found.** A Logon's TestMessageIndicator (464=Y) was ignored, so the orders of a session that called itself a test traded. Such a Logon is now refused (`a_logon_that_cannot_be_used_is_told_what_to_change`).
