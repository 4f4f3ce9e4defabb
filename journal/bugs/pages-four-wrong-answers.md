# The pages gave four wrong answers, and one led to a second trade

**Found by** outside testing of the pages in a browser, and the last two by reading.

| how it showed | cause | fix | check |
| --- | --- | --- | --- |
| An unanswered replacement, sent again after a reload, went as a plain order. 82 lots were bought for 41 | only its id and terms were stored | the old order's id is stored too, and the repeat is the same replacement | `checkUnansweredReplacement` |
| With its stream dropped in silence, the page stayed green and showed a filled order as queued | an answer to `status` counted as a sign of the stream's life | it connects again if that status is two slots ahead of the stream's | `checkDeadStream` |
| "That was not done" of a pull, and "It was not stopped" of a cancel, that had acted | every error counted as a refusal | `not_saved` and `stopped` do not, and the brake is sent again | `checkUnsavedStop`, and the maker's `press` |
| By reading, a restored daemon's page said "No order is waiting", "No orders yet" or "Nothing has traded yet" | it always asked for `partial` lists | it asks for the whole, and says so if it gets only a part | `checkShortLists`, `lookAtNoFills` |

By reading, the line under the ticket also went on saying "is queued" of an order that a restored backup lacks. It is now cleared with the orders at each new connection (`checkOrderThatABackupLacks`).

**Tests.** The checks are in `gateway/src/http/page_test.js` and `maker_page_test.js`. Each failed on the old pages.

**Cost.** While a list is short, the trader's page makes up to four more calls a slot, and the maker's one more a look.
