# D3: a daemon whose journal could not be written said that it was ready

A review of [T7](T7-placed-but-never-sent.md)'s fix found it. A client that cannot reserve a slot on disk sends cover in it, so every order that such a daemon took ended as `missed`. The failure
showed only as a `trouble`.

A failed write now makes the daemon not ready, and a trader's refuses orders, until a whole slot has gone by with none. The test is
`a_desk_whose_journal_cannot_be_written_is_not_ready_until_it_can`. It costs up to two slots of refusals after a single failed write. A disk that is only slow gives no failure, and
is still called ready.
