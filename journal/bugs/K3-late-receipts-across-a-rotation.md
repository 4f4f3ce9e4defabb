# K3: a node whose receipts were late across a rotation was fined

**How it showed.** By reading, and then on the staged ledger. A node whose blocks are held up signs late receipts on certificates alone. After a change of committee they named the old epoch, and were invalid.

**Cause.** A late receipt was held to the rule for one in a seal.

**Fix.** It counts if whoever holds the seat in its slot has signed it, whichever earlier epoch it names. Such a one does not put the node in a crew. No format changes.

**Tests.** `late_receipts_count_though_they_name_the_epoch_before`, and `a_late_receipt_of_a_replaced_operator_pays_nothing_for_its_successor`.
