# A busy maker traded at prices that it had replaced

**Found by** the stress test (stress 1). Two tokens each streamed 150 single prices a second on 128 assets. The daemon fell up to 9 s behind.

**Cause.** One price cost as much as all. Each message priced every asset, was answered with all rules, 129 KB, and had them sent again to every stream.

**Fix.**
- A message prices only its own assets. The quotes from before the trimming are kept, as one asset's bids can trim another's.
- `Ladder::highest_bid` works out the first and the last rung, and not all. Prices are monotonic, so those two decide whether the book is open. The trimming asks it for every book.
- A stream's answer has only the message's assets, and is marked `partial`. HTTP answers stay whole: a caller waits for each, so no backlog builds up.
- Whole `rules` events for streamed changes are at least 2 ms apart for each listed asset. The last is told with the next call or report.

We did not put off the pricing to the end of a turn, as the report proposed. A `GET` in that turn would have shown a new rule with an old offer, and the pricing is now cheap.

**Figures,** with the `edit` build, records in memory, and one core for the daemon, on a machine that others loaded. One run each.

| load | before | after |
| --- | --- | --- |
| the report's, 300 messages a second | 0.93 of a core, 108 MB/s, 293 MB, and a pull got `not_saved` | 0.14 of a core, 2 MB/s, 106 MB, and a pull was confirmed in 0.8 s |
| `scripts/maker_stream.py`, one token, 190 a second | | 0.21 of a core. Answers in 7.6 ms, the slowest 1% in 105 |
| the same, three tokens, 567 a second | | 0.19 of a core. Answers in 6.4 ms, the slowest 1% in 132 |

The office keeps still for 80 ms around each send, which is most of that tail. A real disk, and as many calls by HTTP, were not timed.

**Tests.** `a_burst_of_rules_holds_at_once_and_is_told_in_one_event_that_has_every_asset`, and `pricing_one_asset_gives_the_packet_and_the_reasons_that_pricing_all_does`.

**Cost.** A program that read other assets from a stream's answer must change. Another subscriber hears of a streamed rule up to a quarter of a second later at 128 assets, or with the next report if no call follows.
