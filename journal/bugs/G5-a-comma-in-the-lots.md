# G5: "1,5" in the page's Lots bought 15

**Cause.** The field was `type="number"`. Chromium drops a comma as it is typed, so the page never saw it. It also takes `1e3`. The field for retries was the same.

**Fix.** Both are text, with a numeric keyboard, and only digits are taken. A number past 32 bits gets plain words, where it got the JSON reader's. We did not try to read `1,500` as 1500, as half the world means one and a half.
The command line, JSON, rule files and feeds already refused such numbers.

**Cost.** No arrows in the two fields. A phone whose decimal key is a comma cannot type a limit with decimals: it is refused, and not misread.

**Tests.** `checkNumbers` in `gateway/src/http/page_test.js`, and `scripts/browser.mjs`, which types it.

## A second look, from outside
`scripts/browser.mjs` passed in Chromium against a real venue: "1,5" was refused, and an order behind 55 newer ones was stopped at a phone's width. We read the ticket's code, and found no other way to misread a number.
