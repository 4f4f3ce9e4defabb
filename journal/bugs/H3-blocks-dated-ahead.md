# H3: a validator that dated its blocks ahead silenced a trader

**How it showed.** With a lead of under half a slot, a client sent nothing, called its order `missed`, and blamed its own clock.

**Cause.** It took a block that was dated after the close as proof that the slot had closed. But a leader may date one half a slot ahead.

**Fix.** Only a block that is dated half a slot after the close is such proof (`client/src/sending.rs`). A slow clock is noticed half a slot later than it was.

**Test.** `a_block_that_is_dated_half_a_slot_ahead_keeps_no_packet_back`, with leads of 500, 250 and 188 ms. It is also the case that first showed it.
