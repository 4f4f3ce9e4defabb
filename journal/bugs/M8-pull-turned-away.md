# M8: a pull was turned away while the maker's own program streamed

**How it showed.** In `scripts/money/pull_refused_while_streaming.py`, seven of eight runs of `rule pull` got "over 200 calls a second".

**Cause.** A pull shared the rate with all other calls, and the command asked for the status first. It shared the bound on connections too, which
takes no token to use up.

**Fix.** `POST /v1/pull` is not counted against the rate, and the command makes no other call. Connections beyond the bound, which were only told
so, may now pull. When there are too many even of those, the oldest is closed, and not the newest.

**Tests.** `a_pull_is_taken_though_the_rate_is_used_up` and `a_pull_is_taken_though_every_connection_is` in `gateway/src/http/tests.rs`, and
`a_pull_needs_no_other_call` in `cli/tests/doors.rs`.

**Cost.** None. A daemon whose disk has failed still answers a pull with `stopped`, as it cannot record it. It quotes nothing until it is restarted.

**What a review found.** The daemon remembered only the last packet that it had given its client. If the clock passed a packet's freezing and was then set back, the client held quotes for two slots, and a pull
that was confirmed emptied neither. It now empties every packet that has not been sent (`a_pull_empties_every_packet_though_the_clock_has_been_set_back`).
