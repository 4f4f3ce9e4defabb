# A validator that crawled was healthy

**Found by** outside testing of the core. With syncs of 4 s, or a link of 400 kbit/s, one validator said `ok` and `voting 1` for 50 s, by when it had block 488 of 1,516.

**Cause.** It counted as voting for 128 blocks after its last vote, by its own height. So the slower it was, the longer it was healthy.

**Fix.** It must also have voted within two deadlines, by the machine's steady clock.

**Test.** `a_validator_whose_blocks_crawl_is_not_voting_two_deadlines_after_its_last_vote`.
