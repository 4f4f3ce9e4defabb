# Ops 3: a node that was cut off from the validators was fined with no `BondAtRisk`

**How it showed.** In outside testing of the operator's tools, a firewall cut one node from the validators. It lost a tenth, while `receipts_owed` stayed at 0.

**Cause.** That gauge was read from the node's own ledger, which stood still.

**Fix.** Its peers [show it how far the ledger has got](K2c-a-new-link-that-is-very-late.md#the-fix-by-way-of-its-peers), so it is not fined, and the gauge adds the slots that it knows it has not read.

**Test.** That fix's test covers the fine. None covers the gauge. On real processes, while a late node read no block for 40 s, it rose from 23 to 65. With f41fdff8 it stayed at 1.

**What is left.** A node that is cut off from its peers too cannot tell that from a stalled ledger. It is fined, with only `LedgerStalled`.
