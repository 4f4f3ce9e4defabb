# An id filled at a standby, and again at the daemon that had been paused

**Found by** reading, for a resting order. Outside testing of the daemons then showed it on real processes: after a pause of 320 slots with the archive down, the id was `not_found`, was taken, and filled twice.

**Cause.** Only slots from before a life's start could hold another life's orders. A second rule, for resting orders, took a slot that no relay had for one that had been read.

**Fix.** `line/absence.rs` keeps the runs of over three slots in which this life reached no relay. Unread, they count as slots from before the start do: for look-ups, new ids, tries, lists and a maker's quotes. It replaces the desk's own rule.
An order with one try now waits too, as one that lay in a paused daemon's socket may have been given to the standby.

The same testing got `not_found` for 0.2 to 0.4 s after a pause of 7 to 14 slots, before the client had reported anything. So a look-up goes by the clock too. `a_desk_that_has_just_woken_denies_no_id_before_its_client_has_said_anything` failed before.

Outside testing of that fix found that [a dead link counted as presence](a-dead-link-counted-as-presence.md).

**Not chosen.** Doubting every gap. Relays that withhold one slot could then stop a daemon that had sent all along.

**Tests.** The three about a paused desk in `desk/tests/restores.rs`, which failed before. `a_desk_that_lacks_only_slots_of_its_own_life_takes_orders` jumped from slot 9 to 600, and so required this bug: that the order is taken. That case is now refused, and the test sends for each slot.

**Cost.** A daemon that was paused or cut off for longer than its relays keep slots waits for an archive or its owner, as a restarted one does. An order with one try can be `missed` just after a pause.
