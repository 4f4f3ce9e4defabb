# X2: a daemon that was long away waits for an archive that is down (open)

**How it showed.** In the outside scenario `busy-night`, seed 90102, at 1e32d61, daemons that had been away for 300 s were restarted while their one archive was down. They were `not_ready` for 44 s, which breaks P35. No outcome was lost.

**Cause.** A client waits 20 slots for its archives, even if they refuse the connection, and then reads 16 slots a slot from its relays.

**No fix was tried.** Not waiting while no archive's link is up would halve the time.

**Test.** `a_trader_does_not_wait_for_an_archive_that_is_down` is expected to fail.
