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

**Passes.** A flood from a listed peer's own address still ended its handshake, and so did one from a thousand addresses if it called from an unlisted one: until a key was proved, nothing told the calls apart. And calls were taken on the threads
that did strangers' handshakes, so a flood of those kept the peer waiting in the kernel's queue.

A server now starts each call with a pass (`net/src/pass.rs`), which takes one short hash to check for each listed peer. A signature would have cost a flood's victim 50 µs a call. A call with a good pass has one of that peer's 16 places, and a
thread apart from strangers. Of its calls the one with the earliest stamp makes way, and a copy of a pass that is in use counts for nothing, so overheard passes push out no fresh one. Calls are taken, read and closed on a third thread,
which waits for nobody (`net/src/door.rs`). A guest's second connection was not counted among the open files, so where their limit was low, guests could use them all up. Now it must find a file to spare.

It cost 25 bytes a call, two threads in each server, and a second use of the identity keys, for X25519. A build without passes cannot take a call that has one.

**Named archives.** An archive was a guest, so strangers could keep it from the history that it is there to save. It already called with its own key and a pass. A node or validator now lists the archives that its `config.toml` names, so those passes are good
(`strangers_in_every_guests_place_keep_no_named_archive_out`). Accounts and the custodian still have none. A pass names nobody, and is tried against each listed key, which would take 40,000 hashes for each call to a relay.

**What is left.** Strangers at a guest's own address, or at as many addresses as there are places, can keep it out. A guest proves only a key that it has just made up, so a stranger can do all that it does. Dropping guests that have said nothing
would only make them say something, and giving every newcomer a place would let a flood end the links that are up. A relay could favour the links that carry accounts. That was not tried. `strangers_who_say_nothing_cannot_take_every_guests_place` is expected to fail.

**The port that consensus uses** is commonware's, and had no passes. One stranger could hold its 1,024 places for handshakes, or use up the rate of a validator's address, and a validator that had restarted then stayed out.
A call there now starts with a pass too, and commonware is given it only after that (`validator/src/consensus/door.rs`). Each validator has 16 places and a rate of its own, and all the strangers share as much. A pass counts only once.
`strangers_who_call_and_say_nothing_keep_no_validator_out_of_consensus` and the three tests after it are on virtual time.
At first a pass had to be later than its holder's last. So a validator that restarted with its clock behind had only the strangers' places, and they kept it out. Such a pass now gets a second set of places, which only that validator's passes open:
`strangers_cannot_keep_out_a_validator_whose_clock_is_behind_that_of_its_last_call`. It cost 25 bytes a call, and the memory for each validator's last 65,536 stamps.

**Tests.** `idle_connections_make_way_for_a_listed_peer`, and those in `callers.rs`. On real sockets, `a_listed_peers_handshake_outlasts_a_flood_from_its_own_address` and
`the_first_handshakes_of_a_peer_that_calls_from_an_unlisted_address_outlast_a_flood_from_many`, which take the place of two of those names that tried only the table of addresses. Also
`whoever_has_overheard_a_peers_passes_cannot_end_its_handshake_with_them`, `a_listed_peer_waits_for_no_strangers_handshake_and_no_other_peers` and `guests_second_connections_leave_files_for_listed_peers`.
On real processes, `idle_connections_to_the_validators_do_not_get_a_node_fined_for_a_restart`.

Those on sockets failed now and then, in 18 of 150 runs: a party's port was one that the kernel had handed out and taken back, and a flood's call was given it before the party listened. Parties now have ports from outside that range.
