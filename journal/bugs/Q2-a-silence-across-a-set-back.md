# Q2: a fine for a silence across a set-back had no evidence

**How it showed.** Outside testing of the operator's tools ran a venue with all clocks five minutes fast, killed a node, and put the clocks right. The ledger set its time back, and then fined the node.
Neither the archive nor the auditor wrote an evidence file, so every audit of that honest archive said `WRONG`, which nobody can accept.

**Cause.** A dossier measured the silence by the headers' time of day. The first exhibit was dated after the fine, so the silence had no length.

**Fix.** It measures in steady time, as the ledger does. Its explanation says if that includes a set-back.

**Test.** `a_silence_across_a_set_back_has_evidence_that_verifies`.

**Cost.** A set-back moves steady time on by an hour or more, so across one the file alone does not show that the tolerance passed on any clock. The seals and absences in it are still counted.
For an unanswered call, the length then rests on the validators. `audit` checks it from all the blocks.
