# D3: a daemon whose journal could not be written said that it was ready

A review of [T7](T7-placed-but-never-sent.md)'s fix found it. A client that cannot reserve a slot on disk sends cover in it, so every order that such a daemon took ended as `missed`. The failure
showed only as a `trouble`.

A failed write now makes the daemon not ready, and a trader's refuses orders, until a whole slot has gone by with none. The test is
`a_desk_whose_journal_cannot_be_written_is_not_ready_until_it_can`. It costs up to two slots of refusals after a single failed write.

A disk that hung gave no failure, so its daemon was still called ready. The client now reports each slot that it could put no order in, and the daemon is not ready until one has gone by that it could.
`a_disk_that_hangs_delays_no_packet_and_only_reserved_slots_carry_orders` and `a_desk_whose_client_holds_orders_back_is_not_ready_and_says_why` show that.
