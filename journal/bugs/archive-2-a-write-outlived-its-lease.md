# A write to a bucket could outlive its lease

**Found by** a review of the design, by reading (its X6). It was never staged.

**Cause.** The lease was checked only before a write, and a rival takes over after 8 s without a renewal. The library allows a request 30 s, and retries for three minutes. So one slow upload gave the store away, and its retries could land afterwards.

**Fix.** `Store::change` runs a bucket's write in stints of two seconds, and renews the lease between them. While a renewal is unanswered the request is not polled, so no retry begins, and it is dropped once the lease is lost. Fewer retries would have made an archive exit at each short outage of its bucket.

**Test.** `a_slow_write_keeps_the_lease_and_is_dropped_once_that_is_lost`.

**Cost.** Two small requests every two seconds during a slow write.

**Left.** One try that is already on the wire can land late, if renewals fail for 8 s meanwhile. Only the bucket could fence that. An archive that writes nothing for 8 s can still be displaced, and then changes nothing.
