# C10: in rare states a daemon's traffic showed an order

All three were found by reading, and then shown by a test. None shows an order's terms.

## The clock
**How it showed.** A client whose clock was 3.5 s slow, while the ledger stood still, sent other messages with orders than without.

**Cause.** The client checked its clock after every event, and an order is one. Time alone can change what that finds: a slow clock catches up with the last certificate, or half an hour passes with none.
An order then had it found sooner, and the client stopped or began to send at another moment.

**Fix.** A command checks no clock. It costs nothing, as the client's own moments still do. `an_order_does_not_bring_forward_the_moment_at_which_a_clock_is_found_right` failed without it.

## A restart just after an outage
**How it showed.** A daemon that was stopped within a slot of an outage's end asked its relays for slot 10 on. With an order in slot 10 it asked for 11 on.

**Cause.** An outage's slots get no write each, but an order that ends in one does. A client resumes where the records end.

**Fix.** The records note where an outage began, and a client resumes from there until a later verdict has come. It costs one write in an outage, and a restart at that time hears the outage again.
`where_a_client_resumes_just_after_an_outage_does_not_depend_on_its_orders` failed without it.

## Where the records end
An order adds writes, and they hold up the next slot's. A daemon that dies in between resumes from an earlier slot than it would have. On a quick disk that is a matter of milliseconds, and we know of no way for a relay to choose the moment.
By reading, there are two more of the kind. If an order's write is the one that finds the disk full, the records end at that order. And in its first slot a client may reserve one more slot for having been woken by an order, which a second restart at once would show.

## An attempt
[This patch](C10-attempt.patch) resumes from the client's own journal's cursor less eight slots, if the records go further, as the journal never waits for them. It has the experiment too. On virtual time a daemon gets an order in slot 17, or none,
and is killed in each of the next six slots. The table counts the kills after which it resumed from another slot for having had the order.

| an order's write takes | 0 | 0.3 s | 1 s | 2.8 s | 6 s | 12 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| from the records | 0 | 0 | 5 | 5 | 6 | 6 |
| from the journal, less eight | 0 | 0 | 0 | 0 | 0 | 0 |

So it hides records that are a few slots behind, and every start hears seven more slots. The four tests in `schedules::starts` pass with it. It was not applied:

- It does not end the leak. Records that are further behind still name their own slot, and that is the likeliest case: a full disk lets an idle slot's postscript through and fails an order's transaction, and a restart then takes a person.
  Hiding that would take resuming 300 slots back, which adds 19 slots to every start, and an archive would see anything older.
- By reading, a start after 293 to 300 slots would ask for slots that no relay has, and count them as unchecked.
- The schedules of drawn faults were stopped after 100 s, before any had ended, so it is unchecked under them. Its cost to the five seconds of a start was not timed.

## The fix
The client asks from eight slots before its journal's cursor, as in that attempt. Records that are further behind are rounded down to a multiple of 32. The records now log a transaction in each such period, order or no order, so an idle daemon's can end in any period on a full disk too.
The client reports none of these slots, so the records hear nothing twice, and count nothing as unchecked (`client/src/lead_in.rs`).

A ring of every slot's messages on the client's disk was not built. It would hide more slots, for about 0.7 GB of writes a day.

**Tests.** `a_crash_while_the_records_are_behind_does_not_show_that_an_order_held_them_up`, which was expected to fail, and `a_restart_shows_neither_where_the_records_end_nor_how_long_they_took_to_open`.

**Cost.** Each start hears about eight more slots, so it needs an archive after 292 slots away, and not 300.

## What is left
A relay still sees that the records were over eight slots behind. On a disk whose syncs take seconds, an order makes that likelier.
