# pages 2 and 9: a press hit a button that had slid under the pointer

**Found by** outside testing of the web pages, at f41fdff8.

**How it showed.** A double click on one order's cancel also cancelled the next. A single click just after another order had ended cancelled the wrong one. A double click on Halt offered to end the halt.

**Cause.** An ended line was removed at once, and a button took any click.

**Fix.** An ended line stays for three seconds, with its ending. That alone only puts the move off, and banners move the lines too. So both daemons' pages drop a press if another button was at that place within the last second, and say so. Halt, Pull everything, Send and the keyboard are exempt.

**Tests.** `crates/cli/tests/test_pages.py`, in Chromium at a real venue. At f41fdff8 its first three tests cancel 22 and 23, 7 for 6, and 17 for 16.

**Cost.** A cancel that is meant, and comes within a second of such a move, must be pressed again.
