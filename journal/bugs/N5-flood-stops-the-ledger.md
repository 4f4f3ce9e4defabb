# N5: a stranger stopped the ledger with 1 MB a second

**How it showed.** With 240 links to each of two validators, all sending forged notices, a validator took 2 blocks in 40 s.

**Cause.** Guests, listed peers and consensus shared one first-in, first-out inbox, in which each guest could have 256 messages. Each step of consensus waited behind 60,000 signature checks. Guests' links also
ran on the threads of the peers'.

**Fix.** The core serves its senders by fair queueing, and charges each the time that its messages took (`net/src/inbox.rs`). All guests are one sender, and share that share in the same way. So neither guests nor one corrupt
peer can keep another waiting for more than about a message. Serving peers strictly first would have let one corrupt node starve a relay's traders, and taking turns by the message would have favoured whoever sends the
dearest ones. A guest has 8 messages waiting at most, and guests' links have threads of their own.

**Cost.** Messages from different peers are no longer handled in the order in which they came. Each message costs two readings of the clock and a few map operations, which was not measured. A flood still takes
the processor time that nobody else wants.

**Tests.** `a_flood_of_guests_or_from_one_peer_costs_the_others_about_as_long_as_their_own_letters_take`, and over sockets `a_listed_peers_message_passes_all_that_guests_have_waiting`. In the case that first showed
it, `a_stranger_who_floods_two_validators_with_forged_notices_does_not_stop_the_ledger`, the validator now took 712 blocks in 40 s, and all 18 orders were served.

**What a review found.** It still holds beside the messages that were added since. Under forged notices, forged certificates (`Seen`) and false times (`Clock`), a validator took 715, 617 and 717 blocks in 40 s, and every
order was served. The last two are new tests in `cli/tests/hostile`, which are run by hand.

**In CI.** The floods of real processes are timed, and run only by hand. `orders_are_served_and_a_node_restarts_unfined_while_strangers_flood_two_validators` makes them all at once and times nothing: while they last, a node must come back
and five orders in a row be served, and nobody may be fined.
