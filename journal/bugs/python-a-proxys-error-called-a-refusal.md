# Python called a proxy's error a refusal, and spent its patience twice

**Found by** reading, in outside testing of the trader's daemon.

**How it showed.** A 504 in JSON raised `Refused`, which means that no order was placed. `send` could take nearly twice its `patience`.

**Cause.** Any JSON with an `error` was taken for the daemon's. The id and the order each had a deadline.

**Fix.** A status from 500 up is a refusal only with one of the daemon's own codes. One deadline covers the whole call.

**Tests.** `test_a_proxys_error_in_json_leaves_the_order_in_doubt`, `test_an_order_and_the_wait_for_its_id_share_one_patience`. **Cost.** None.
