# N1: one message from one validator hung any node, which was then fined

**How it showed.** A `Missed` certificate of 4 MB that nobody had signed, announcing 100,000 seals, stopped a node from following the ledger for minutes. It was fined for silence. Five such messages
had every slot refused.

**Cause.** `on_missed` checked the certificate once for each seal in it, and went on after a failure. Each check hashes the whole header, so the cost was the square of the length.

**Fix.** It is checked once (`node/src/receipts.rs`), and only a validator's causes a pass over the node's duties. Since [N2](N2-one-frame-kills.md) nobody else's is decoded, and none over 8 MB.
It cost nothing.

**Tests.** `a_false_certificate_is_checked_once_however_many_seals_it_announces`. On real processes, the two `one_false_certificate` tests in `cli/tests/hostile`.
