# A validator that crawled was healthy

**Found by** outside testing of the core. With syncs of 4 s, or a link of 400 kbit/s, one validator said `ok` and `voting 1` for 50 s, by when it had block 488 of 1,516.

**Cause.** It counted as voting for 128 blocks after its last vote, by its own height. So the slower it was, the longer it was healthy.

**Fix.** It must also have voted within a deadline, by the machine's steady clock. So in a stall of the whole ledger, validators are now unhealthy after one deadline, and not two.
A first try allowed two deadlines, and looked only when a block was stored. The script still failed, as the alarm came after 36 s, where it allows 20.

**Test.** `a_validator_whose_blocks_crawl_is_unhealthy_a_deadline_after_its_last_vote`.
It was not seen to fail, as it calls what the fix added. The outside script passes on the slow disk. The thin link was not tried again.
