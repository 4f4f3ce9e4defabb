# Forty cancels a second wrote 400 MB/s, and a halt took 26 s

**Found by** a stress test of the trader's daemon (stress 3).

A finished order stayed in the records' mark until its claim's slots were over, and each commit writes the whole mark. A calendar makes a claim 31 times as long.

**Fix.** The claim was kept only so that a twin's could begin after it. That matters only within one life, as a later life ends all earlier claims. So `twins.rs` keeps those ends in memory, and an order leaves the mark as it ends. Endings that wait for the ledger are rows, for the same reason.

| 5,200 resting orders, each cancelled, 40 a second, with `hours` | before | after |
| --- | --- | --- |
| written | 29 GB, at up to 420 MB/s | 91 MB, at about 0.7 MB/s |
| an order's wait, at the end | 8 to 14 s | 0.01 s or less |
| a halt is confirmed in | 12 s and 26 s | 0.9 s |

The first column is the tester's, from the release. The second is one run of the `edit` profile, on 0.1 of a core. Both had their folders in memory.

A halt still waits its turn behind earlier calls. Saving it first was not needed at this rate, and it acts at once in any case.

**Test.** `orders_that_have_been_cancelled_leave_the_mark_at_once`.
