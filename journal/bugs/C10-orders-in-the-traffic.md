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

## What is left
An order adds writes, and they hold up the next slot's. A daemon that dies in between resumes from an earlier slot than it would have. On a quick disk that is a matter of milliseconds, and we know of no way for a relay to choose the moment.
By reading, there are two more of the kind. If an order's write is the one that finds the disk full, the records end at that order. And in its first slot a client may reserve one more slot for having been woken by an order, which a second restart at once would show.

Resuming from further back would make it rarer, and would not end it, as the records can be behind by any time. That was not tried. `a_crash_while_the_records_are_behind_does_not_show_that_an_order_held_them_up` is expected to fail.

A better point to resume from would be the client's own journal's cursor less about eight slots, as that never waits for the records. Records that are no further behind would then show nothing. This was only read, and not run.
It would add half a slot to every start, and `Line::hear` would have to stop counting slots that it has proved as unchecked when a relay no longer has them.
