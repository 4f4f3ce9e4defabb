# Days, retries and blocks ignored the venue's hours

**Found by** outside testing of the trader's daemon (desk 4 and 5), of public reports (public 3) and of the pages (pages 7), and a stress test (stress 4, X1).

| how it showed | cause | fix |
| --- | --- | --- |
| In Sydney a day order expired at 11:00, and `day_value` was used twice | a day was one of UTC | `calendar/days.rs` gives the day. Sums that are not of this venue's days are made again from the fills, once |
| A block just before the open traded whole, and one before the close ended short | the first slot's stride stood for all | `slicing/tempo.rs` measures its time in slots that trade |
| Retries ended at the close | the same | their stride is the mean over the slots that will trade |
| Beside 16 resting orders a block ended short, and in long slots 70% traded at once | a slice was allowed six slots, always | it is allowed twice what the last took, plus the queue |
| The last 500 found no quote | a rest could be of a band that had only missed | such a rest goes with the slice before |

A day order that is sent after the close, or on a closed date, ends with that day. Carrying it to the next close would pass the most slots that an order may have, over a weekend of short slots. `fills --date` keeps its days of UTC, which its callers' books rest on.

**Tests.** `crates/desk/src/tests/hours.rs`, the last three in `blocks.rs` beside it, `no_day_ends_within_a_session_and_a_day_order_ends_with_the_last`, and `a_day_order_and_one_with_a_date_expire_at_the_venues_close`.
