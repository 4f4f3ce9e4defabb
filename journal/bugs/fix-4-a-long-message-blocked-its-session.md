# fix 4: one long message blocked its session for good

**Found by** outside testing of the FIX connector, at f41fdff8.

**How it showed.** After a NewOrderList of 150 orders, a cancel had no answer, even after a restart.

**Cause.** A body of over 8,192 bytes was called garbled, so its number was never used up, and the engine resent it for ever.

**Fix.** The decoder refuses the length at once, as before. While it looks for the next message, it notes the number and sums what goes by. If the checksum is right, the session counts the message and sends a Reject. In the same run the cancel is now answered.
A message with a right checksum and an unreadable field blocked a session too. The standard says to ignore it, so it is rejected only when it comes again with PossDupFlag. A higher limit would only have moved the fault.

**Tests.** `a_message_that_can_never_be_read_is_rejected_and_holds_up_no_later_one` and `a_long_message_that_was_damaged_on_the_way_is_not_counted`.

**A wrong step.** The first fix believed the length, so a wrong one swallowed the cancels behind it, and the test of bad lengths lost its case of 8193. Outside testing of the fix found both.
That case is back, beside `a_length_that_is_far_too_high_swallows_no_later_message`.

**Cost.** None. By reading, a long message whose data holds another message's beginning is still taken for garbled.
