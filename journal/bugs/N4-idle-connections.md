# N4: 1,024 idle connections kept a restarted node from the validators, and it was fined

**How it showed.** With that many silent sockets at each validator, a node that restarted could not post its away notice, and lost a tenth of its bond.

**Cause.** There were 1,024 places for handshakes, a silent socket kept one for 30 s, and no call was taken meanwhile.

**Fix.** Every call is taken, and if there are then too many, the oldest from the address that has most is dropped (`net/src/callers.rs`). A few from each listed peer's address are not counted. A handshake may also use
a guest's place that is free: with only 1,024 places, 40,000 traders who call from one address after a relay's restart would push each other out before any had finished. Handshakes have threads of their own, and guests and
handshakes together are kept under the limit on open files.

**Cost.** A server has up to eight more threads. One whose limit on open files is low takes up to 2,048 fewer guests than that.

**What a review found.** One stranger could still hold all of a validator's 256 places for guests, and so keep out the custodian, auditors and archives. Now a caller takes a place from the address that has most
(`strangers_at_a_few_addresses_cannot_hold_the_guests_places_against_another`). That costs an honest address, on a server that is full, the places that it has beyond an even share.
And a peer that is listed by a name had no address until it had called, so a flood from a thousand addresses ended its first handshakes. A server now looks the name up
(`a_peer_that_is_listed_by_name_has_its_address_known_before_it_calls`).

**What is left.** A flood from a listed peer's own address ends that peer's handshake if it makes over a thousand calls within its round trip: until a key is proved, nothing tells the calls apart. Strangers at a guest's own address, or at as many
addresses as there are places, can keep it out. Dropping guests that have said nothing would only make them say something. These are expected to fail: `a_listed_peers_handshake_outlasts_a_flood_from_its_own_address`
and `strangers_who_say_nothing_cannot_take_every_guests_place`.
A flood from a thousand addresses still ends the first handshakes of a peer that calls from another address than it is listed at, or whose name has moved since it was looked up:
`the_first_handshakes_of_a_peer_that_calls_from_an_unlisted_address_outlast_a_flood_from_many` is expected to fail too.

**Tests.** `idle_connections_make_way_for_a_listed_peer`, and the first two in `callers.rs`. On real processes, `idle_connections_to_the_validators_do_not_get_a_node_fined_for_a_restart`.
