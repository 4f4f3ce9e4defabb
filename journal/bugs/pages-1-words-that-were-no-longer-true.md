# pages 1, 4 to 7 and 10: the pages said what was not so

**Found by** outside testing of the web pages, at f41fdff8.

| how it showed | cause | fix |
| --- | --- | --- |
| A late replace said "unfilled" of an order that had filled | The ticket told only of the replacement | It tells of the old order first |
| "Pulled everything" stayed while the maker quoted | Nothing cleared it | It goes when the pulls or the halt change. A `halt` token cannot see those, so its line has the time, and says so |
| "The halt was taken" outlasted the halt | Only the page's own buttons cleared it | A status with no halt clears it |
| The order after a block was a block too | Only the size was cleared | The slice is too |
| A fast double click on Send left a red message | The second answer was taken for an older order's | Both sends share what the first has heard |
| The ticket offered to replace an ended order | It never looked again | Its button says so, and is disabled |

The ticket does not leave replacing by itself. A person who was about to press Enter would send a new order.

**Tests.** `crates/cli/tests/test_pages.py`, in Chromium at a real venue.

**Cost.** None.
