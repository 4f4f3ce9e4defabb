# G1: a restart made a maker's guard forget its 60 slots

**How it showed.** Outside testing of the traders' and makers' daemons moved the feed from 100.00 to 104.00, restarted the maker, and moved it to 108.00, all within 12 slots. With `max_jump_bps = 500`
the maker went on quoting, and an order filled at 108.03: three times of three, after a kill or a clean stop. Without the restart the guard stopped it.

**Cause.** The window was kept in memory, and only its latest reference on disk. So each restart allowed a further `max_jump_bps`.

**Fix.** The window itself is among the stops that are written, and there is no other copy. So a reset's acceptance outlasts a restart too. As before, the guard knows only the references that the daemon saw.

**Test.** `a_restart_changes_nothing_in_what_the_guard_compares_with` fails without the fix.

**Cost.** The records' format has changed. The mark, which is written in each slot, grows by about 1 KB for each asset that has a rule. A reference that comes after its slot
has become the next one takes a write of its own, as one that had moved always did.
