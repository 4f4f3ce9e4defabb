# N2: one frame from a relay or an archive killed a node or a validator

**How it showed.** A frame of 256 MB that was a list of one-byte messages asked for 24 GB, and the process aborted. A stranger's 4 MB cost a relay 900. With that list bounded, a list of bulletins still took 23
times its length, and a relay could keep a node busy for 4.7 s with batches of empty quotes.

**Cause.** Any message was decoded from anybody, up to 256 MB from a listed peer, before anything asked whether that peer may send it. What waited for the core was counted in bytes on the wire, and
afresh for each new connection.

**Fix.**
- Each role has a table of the kinds that it takes from each role, with lengths that follow from the genesis file (`protocol/src/admission.rs`). A link decides by a frame's length and its first two bytes,
  and reads past anything else.
- A message may have 65,536 short bulletins in all its headers, and an archive's lists are bounded (`protocol/src/lists.rs`).
- Kinds that can swell are counted at 24 times their length while they wait, and a listed peer's allowance outlasts its links.
- A node looks at a maker's packet only if it has the right length, and a validator hashes a snapshot only if it would help.

**Not done, and why.** Ending the link on a message of the wrong kind would cut off a node whose seat is changing hands, and a node that had too long a transaction to send, again and again. A budget of memory
for each frame, in proportion to its length, would let a corrupt leader make final a block that followers cannot read. So the bounds on lists are in the types' own decoders, which consensus uses too.

**Cost.** No encoding has changed, but a header with more short bulletins than that no longer decodes. A proof over 64 MB is not carried; one over 16 MB could already not be disputed. A new message, or an old one on a new
path, must be entered in the table. A guest that sends a relay a kind that is not for it gets no grievance. The worst frames still take up to 24 times their length while they are decoded, which for a block of 40 MB is under 1 GB.

**Tests.** `a_kind_or_a_length_that_the_sender_may_not_send_is_never_decoded`, `lists_of_short_entries_are_bounded_in_a_whole_message`, `nobody_can_fill_a_busy_cores_inbox_by_calling_again_and_again` and
`all_that_one_relay_may_have_waiting_holds_a_node_up_for_under_a_slot`. That nothing honest is lost: `the_longest_honest_messages_are_taken_at_every_size_of_venue` and
`a_shell_takes_all_that_honest_processes_send_each_other`. On real processes, the three tests of single frames in `cli/tests/hostile`. The fuzzer for frames [measures memory and time](../fuzzing.md).

**What a review found.** Only three simulated runs were held against the table, so a message on a rare path could have been left out unseen. Now every run is, as the promise "a shell reads what honest processes send".
CI tried only a node that is called, and not a server that calls its archive: `an_archive_that_is_called_cannot_have_its_caller_decode_what_it_did_not_ask_for` and
`no_server_takes_an_archives_answer_to_a_client_from_anybody` do the rest.

**The rest.** A certificate still took 23 times its length, as its shortest bulletin had the size of the longest. With the long parts boxed a bulletin takes 136 bytes and not 208, which is 15 times
(`a_certificate_that_is_taken_needs_little_more_memory_than_its_length`). No encoding changed.

Snapshots and messages between nodes were bounded only by 256 MB. Their bounds now follow from the genesis file (`a_node_of_a_tiny_venue_takes_no_message_of_the_greatest_length`). They are generous, as dropping a true one would be worse:
at a tiny venue 64 MB for a job's message and 144 for a snapshot, since each validator may have a false proof of 16 MB open. At 40,000 traders they are 198 and still 256. Two liars can pad an honest node's record in every round, so a record now goes in pieces
(`a_record_that_liars_have_padded_still_reaches_a_peer_whole`). A node builds its circuit before it opens a link, which took 66 ms at full size. A snapshot has room for half a million transfers that the custodian has not booked, where it had four times that.

**A venue whose files fit no frame.** `genesis` bounded the peak, but a tape grows with the traders and the makers too. So it made venues, such as 700,000 traders in 32 assets, in which a node that lacked a tape could never fetch it.
It now turns down one whose balances, tape or run would be over 255 MB, by the circuit's own counts: `a_venue_whose_tapes_no_node_could_fetch_is_turned_down`. That was found by counting, and no such venue was run.

**A replay afterwards.** 3,000 traders, each with its own links, played 20 slots of 4 s on four cores of a very busy machine. No promise was broken and no slot refused. In one run, beside a compiler, 11 of 600 orders
missed their slots. In a second none did, nor in one of the build before this change.
