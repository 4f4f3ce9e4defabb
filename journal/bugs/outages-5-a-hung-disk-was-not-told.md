# outages 5: a standby with a hung disk was healthy, and `status` counted a seat that could not work

**Found by** outside testing of the servers through outages, at 671bc2d0.

**Cause.** A machine that stands by never looked at its disk for `/health`. `status` called any seat whose receipts came `answering`, though a late receipt is how a node says that it cannot work.

**Fix.** A standby reports its disk, and with a stuck one gives way to any other machine: see [outages 1](outages-1-a-machine-without-the-stock-took-a-seat.md). It does take the seat in the end, as that saves the bond. A seat that is heard, and was in none of the last three seals, is `unready`. It raises `NodeUnready`, and does not count against `SmallCrew`.

**Test.** `a_seat_whose_receipts_only_come_late_does_not_count_towards_a_crew` and `a_standby_whose_disk_hangs_is_unhealthy`.

**Cost.** `status --check` now fails while a seat is `unready`, as after a restart. A standby with a stuck disk takes the seat 15 s later.
