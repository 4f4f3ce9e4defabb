# pages 3: with no fresh reference, a far-off limit went without a question

**Found by** outside testing of the web pages, at f41fdff8.

**How it showed.** With the price source paused, a sale with the limit 10.05, for 100.50, was sent unasked, and filled.

**Cause.** A stale reference overwrote the last one with null, and no reference meant no question.

**Fix.** The page keeps each asset's last reference, and asks about every limit while there is no fresh one. The last one alone would not do, as the price may have moved since.

**Test.** `test_a_limit_is_asked_about_once_the_reference_has_gone_stale`, in Chromium. It blanks the references in a real daemon's stream, and does not pause the price source.

**Cost.** One question for each order while references are stale.
