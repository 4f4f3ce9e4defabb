# desk 4 and clients 3: Python's `events()` gave old fills as new

**Found by** outside testing of the desk, and then of the clients. With over 1,000 orders, a restart gave five fills that `trades()` had given. A subscription that began before a restored daemon had caught up gave all three since the backup.

**Cause.** "Old" meant below the first page's last row, by number and by slot. Orders do not fill in the order of their numbers, and a restored daemon has no row yet for what it lacks.

**Fix.** A subscription notes `settled`. A fill is news if it is untold, and later than that or of an order that was then working. That alone left the second case, where `settled` is old. So it notes `sent`, less the two slots in flight, and begins there once that is settled. At first it waited for the two to be that close at one moment, which a saturated venue never was in 30 s.
To begin at `sent` without waiting was turned down: a fast clock would then drop true fills.

A maker's numbers can coincide after a restore, so a known row does not show that all below it is known. An untold fill can lie below only in the place of an old one, which is then missing or has moved. In either case the whole history is read.

**Tests.** `test_a_fill_from_before_the_subscription_is_not_given_after_a_cut`, `test_a_subscription_waits_for_a_restored_daemon_to_read_its_old_fills` and `test_each_later_fill_comes_once_and_no_earlier_one`.
The scripted daemon of five older tests said `settled` 7 whatever its fills' slots were. It now says a slot that fits them, and their assertions are the same.

**Cost.** Entering `events()` waits for a daemon that is behind, and is refused after `patience` while the venue has not opened or is stalled.

**What it missed.** Outside testing of this fix found that 5 of 300 subscribers to a maker lost a fill that was recorded as they opened: all that the first reading found was taken for old. It goes by the slot too, and the model now trades between the status and the reading.
