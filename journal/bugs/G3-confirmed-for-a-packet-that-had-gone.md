# G3: a pull was confirmed for a slot in which the old quotes then filled

**How it showed.** Outside testing of the traders' and makers' daemons paused a maker for 0.25 s just as it took a pull or a streamed stop. Twice in 343 such calls, the answer named a slot and showed no quotes
for it, and the maker traded in that slot.

**Cause.** The slot was chosen by the clock before the client had the new quotes. If it froze the packet in between, it declined them, and the answer had already been made.

**Fix.** A pull, a reset and a streamed rule are followed by an echo through the client, and the answer is made when that comes back. By then the daemon has heard that the packet has gone, and names
the next. No other call is taken in between, so the answer shows no other caller's change. Reading the clock again would not have done, as the client may freeze with the command still in its queue.

**Tests.** `a_pull_or_a_rule_that_comes_too_late_for_a_packet_is_confirmed_for_the_next`, whose control answers as before and names the wrong slot, and
`an_echo_follows_the_news_that_the_packet_has_gone_which_quotes_came_too_late_for`.

**Cost.** Each such call waits for one turn of the client's thread, and for the send point if a packet is frozen. That was not measured. Nothing more is sent.

**What is left.** The `rules` event that subscribers get is made at once, as before, and is no confirmation. The answer is.
