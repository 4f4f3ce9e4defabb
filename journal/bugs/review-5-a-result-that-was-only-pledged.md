# Review 5: a block that was only pledged locked the balances

**How it showed.** A review of the core found it, and outside testing showed it on real processes. All validators stopped just after the nodes had acted on their pledges. No operator could give a share, or move to a successor: each asked for a later copy, which nobody had.

**Cause.** A node's mark has the pledged block. A validator's copy gives only blocks whose finalization is stored.

**Fix.** A mark may be one block beyond the ledger if it has no certificate for that block, and the ledger is from three validators' copies or has a quorum's endorsements. That block then has no certificate anywhere, so no client acted on it. The mark already held its last certificate, so old marks are read as they are.

**Not chosen.** Rebuilding the finalization from three vote journals. An older venue's estate is written by its own program, which cannot.

**Tests.** `a_node_does_not_hold_an_estate_to_a_block_that_was_only_pledged` and `a_result_that_was_only_pledged_is_passed_over_if_the_copies_show_that_it_has_no_certificate`. In the case that showed it, all seven now gave shares (one run). `succeed` was not run on such a mark.

**What is left.** With `--no-other-copy` or `--lost-validators` it is still refused, as a lost validator may have completed the certificate.
