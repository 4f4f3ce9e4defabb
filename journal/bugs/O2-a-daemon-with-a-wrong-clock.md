# O2: after a moment of a fast clock a daemon sent nothing for as long, said `ready`, and a restart did not help

**How it showed.** In the outside scenario `clock-blip` a trader's clock was an hour fast for three seconds. Its daemon then queued orders for slot 3613, with the venue at 13. After a restart it was `not_ready` until its folder was deleted. The same scenario hung a validator, which is [V7](V7-a-clock-that-was-ahead.md).

**Cause.** Beside V7's, the client believed its clock without bound. It skipped to the slot that the clock showed, sent for it, and reserved it on disk. None of those can be taken back without using a pad twice. And it reported `Sent` for slots that it had skipped, which is all that `ready` asked for.

**Fix.** The client checks its clock against certified time, carried forward on the monotonic clock (`client/src/reckoning.rs`). While the two are far apart it sends, skips and reserves nothing, so there is nothing to take back. It reports `Sent` only for a packet that went, and otherwise `Silent` with the reason. A silent daemon, a trader's or a maker's, is not `ready`, shows the reason as its `trouble`, and refuses orders.

Sending cover for far slots, and holding back only the orders, was the first idea. But each such slot's pad is then spent, and the daemon would be silent again an hour later.

**Tests.** Those of `client/tests/client/clocks.rs`, and `a_daemon_that_is_not_sending_is_not_ready_and_says_why`.

Two scenarios of `scripts/daemon_faults.py` took the bug for granted. `clock-jump` called any fill wrong, as it could only be a late one, and `slow-clock` waited for `sent` to rise while nothing was sent. They now allow a fill only in the next two slots, and also ask that the daemon blames its clock and then trades again.

**Cost.** A daemon that starts while the ledger is down, or is handed only certificates that are older than the deadline, sends nothing until it hears a fresh one, and for a slot more. `Report::Silent` takes the place of `Trouble::Clock`.
