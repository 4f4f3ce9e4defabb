# N4: 1,024 idle connections kept a restarted node from the validators, and it was fined

**How it showed.** With that many silent sockets at each validator, a node that restarted could not post its away notice, and lost a tenth of its bond.

**Cause.** There were 1,024 places for handshakes, a silent socket kept one for 30 s, and no call was taken meanwhile.

**Fix.** Every call is taken, and if there are then too many, the oldest from the address that has most is dropped (`net/src/handshakes.rs`). A few from each listed peer's address are not counted. A handshake may also use
a guest's place that is free: with only 1,024 places, 40,000 traders who call from one address after a relay's restart would push each other out before any had finished. Handshakes have threads of their own, and guests and
handshakes together are kept under the limit on open files.

**Cost.** A server has up to eight more threads. One whose limit on open files is low takes up to 2,048 fewer guests than that.

**What is left.** A flood from a listed peer's own address ends that peer's handshake if it makes over a thousand calls within its round trip. So does one from a thousand addresses, for a peer that is listed by a name and has not called since
the server started. Strangers can still take up the places for guests, which no listed peer needs. These are expected to fail: `a_listed_peers_handshake_outlasts_a_flood_from_its_own_address`,
`the_first_handshakes_of_a_peer_that_is_listed_by_name_outlast_a_flood_from_many_addresses` and `strangers_who_say_nothing_cannot_take_every_guests_place`.

**Tests.** `idle_connections_make_way_for_a_listed_peer`, and the first two in `handshakes.rs`. On real processes, `idle_connections_to_the_validators_do_not_get_a_node_fined_for_a_restart`.
