# A daemon that was cut off answered on slots that it had not read

**Found by** outside testing of [the fix for absences](an-absence-raised-no-doubt.md), on real processes. A daemon's packets were dropped, and its standby filled an id. The first daemon called its lists whole for all of the cut. While its link seemed up it said `not_found` of the id, took it again, and ended it as `missed`.

**Cause.** A life counted as present whenever it had a link, and a dead link seems up for several seconds. The lists did not go by the clock at all.

**Could it trade twice?** Not while the relays keep the slots: the client's fence puts no order in a slot unless it has seen the seals up to the slot before last. But after a cut of just over 300 slots, with no archive, the gap can be only the dead link's slots. Those raised no doubt, so the id was taken. `a_desk_takes_no_old_id_while_only_an_archive_has_the_slots_of_its_dead_link` showed that. It was not tried on real processes.

| option | why not |
| --- | --- |
| doubt whenever verdicts are five slots late, as the first draft did | a venue whose results are late looks the same, so orders could not be made to wait |
| count three receipts as presence | a maker has none |
| **count a slot that the fence would put an order in, or a timely verdict** | chosen. It needs no new report, and is what an order's safety already rests on |

**Fix.** `line/absence.rs` has that rule. With three or more such slots unread, a new order gets `not_ready`. A FIX order with a resend flag waits for its answer, and one without is rejected as before. Lists, a maker's fills among them, go by the clock as look-ups do. `parent show` prints what there is, and exits with 3.
Nothing that the client sends has changed.

**A wrong guess.** At first orders were refused only with four slots unread. On virtual time a standby that starts at the moment of the cut can have its fill a slot sooner.

**A bug in the fix.** An outside reading found that a FIX order with no flag, which had waited in a paused daemon's socket, was now rejected for good, though its engine had given it to the standby. Such an order now waits for its answer too, if its SendingTime is over a slot old and any slot of the absence is unread. `an_order_that_waited_in_a_paused_desks_socket_is_not_rejected_as_a_standby_may_have_filled_it` failed before. That reader's script exited with 0 after the fix, in one run.

**Tests.** `desk/schedules/cuts.rs` has two daemons with real clients, and cuts at eight moments of a slot. The others have `dead_link` or `cut_off` in their names. All seven failed before.
The two older tests of a dead link now have their client hold its packets back, as the real one does. Without that their rig is a venue whose verdicts are late, which `a_desk_whose_verdicts_are_late_sends_an_order_at_once` covers.

**On real processes,** at one-second slots. A daemon's packets were dropped as they arrived, and its standby filled an id about six seconds later.

| | before, one run | after, two runs |
| --- | --- | --- |
| two traders: the look-up, the list, the id again | `not_found`, empty, taken and ended unfilled | `not_ready`, and `id_in_use` once the cut had healed |
| a maker's fills | short, and called whole | `not_ready`, and then whole |
| twelve plain orders: median answer, and time to the outcome | 10 ms, 1.2 s | 4 ms, 0.9 s in both runs. None was refused or put off to a later slot |

The times are from a machine with a load of about 300, and show only that nothing waits. In the first run after the fix the traders' links had already timed out, and the script exited with 1, as it had counted a `not_ready` as the maker's rows. It then waited for the list, and exited with 0.
The script that first showed the short lists exited with 1 before, and with 0 after. The one that took the id again exited with 0 before at this slot length, as its link had just timed out, and was not run again.
The desk's drawn schedules pass, with those that compare its traffic with orders and without. The capture test was not run.

**Cost.** A stalled ledger looks like a dead link. After about four slots of that, new orders get `not_ready`, where they were taken until the twelfth, and lists need `partial`. No order could have gone in those slots. An order that waited in a paused daemon's socket is refused, where it used to wait.

## What is left
- An order that was taken before the cut, and is given to the standby too, ends `unfilled` beside the found fill. Giving it that fill was weighed. A copy of the records ends its claim at the standby's life, as it must for another id with the same label, so two copies would disagree.
- The alarm for a stolen key after such a cut stays. A standby is a copy of the folder with the key, and so is a thief's.
- `history` exits with 3 after `resume` while no archive answers. That is true: `resume` vouches for ids, and the list may still lack fills.
