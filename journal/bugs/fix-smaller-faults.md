# Fills out of order at a drop copy, changed bytes, a connection left waiting, and a SenderCompID taken first

**Found by** outside testing of the FIX connector and of the daemons under stress, by reading. Each test failed without its fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A drop copy that was 301 orders behind got a resting order's fill before 45 earlier ones | Each page of 256 orders was sorted alone | While pages are left, the latest 33 fills wait. No more orders can have been working when the next page began | `a_drop_copy_that_is_far_behind_gets_the_fills_in_the_order_of_their_slots` |
| A PartyID in Latin-1 came back with U+FFFD | Values were read as UTF-8, with losses | Other bytes are kept as characters of private use, and written as they came | `a_value_is_echoed_byte_for_byte_in_any_encoding_though_it_was_stored_meanwhile` |
| The 257th connection had no answer in 60 s | It was never accepted | Its Logon is refused. A connection that has not logged on gives way to 256 later ones, so idle strangers keep nobody out | `one_session_too_many_is_refused_and_is_not_left_waiting` |
| A token could be first to use another engine's SenderCompID | Nothing said whose an unused name was | A name is kept for the token that is named after it | `no_other_token_can_be_first_to_use_the_sender_comp_id_that_a_token_is_named_after` |

**Left.** A name that no token has still goes to whoever is first. The second could be given a session of its own, but it looks just like a desk that has changed its token, which would then miss its reports in silence.

**Not changed: an id such as `0012` in the export.** Only other bytes, such as `'0012`, make every spreadsheet take it for text. Padded and long numeric ClOrdIDs are common, and each program that matches the export by id would then miss them.
CSV has no form that serves both, so the id stays exact, and the manual says to import it as text.
