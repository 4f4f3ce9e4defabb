# The pages hid a block, a stopped venue and a trade

**Found by** a tester in Chromium (pages 1 to 5). Each has a test in `crates/cli/tests/test_pages.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| A replacement that only the second press brought traded, and the page said "Nothing new was sent" | the page guessed | the daemon's answer has `repeated` |
| A block that had ended was gone after a new load, and its slices looked like orders | the daemon lists only working parents | the page asks for the parents of its latest slices, up to five, and marks slices |
| With five nodes down both pages were green | the status did not say that slots are refused | it has `unserved`. Both pages show that, and no quote as live |
| The size `0,05` was refused | only the limit's comma was read | sizes are read in the same way. `2,500` is still refused |
| A block's cancel that was lost was not sent again | it had a path of its own | orders and parents share one loop |

A block's line now has its limit too, and "No order is waiting" no longer stands above a working block. A block that ended before it had any slice is still gone after a new load.

**Cost.** Up to five more calls at a load.
