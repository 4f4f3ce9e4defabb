# L6b: false alarms filled the queue of inquiries, and the lie after them went free

**How it showed.** Among three nodes, one said of 16 runs that they were spoilt, and then lied. No inquiry into its lie was ever opened.

**Cause.** Sixteen jobs in all could wait for an inquiry. And only the first report of a job was taken, so the liar could make that one itself.

**Fix.** The ledger keeps who has reported each job, and takes every member's report. Sixteen may wait on each node's word. Among jobs that have been tried equally often, the one that most members reported goes first.

**Tests.** `a_liar_among_three_is_named_though_it_first_raised_false_alarms`, which first showed it and now demands the conviction, and `false_alarms_use_up_no_other_nodes_inquiries_and_no_report_opens_a_search_twice`.

**Cost.** The ledger's rules and its state's format. Up to 112 jobs can wait in place of 16, each with its slot's packets. That has not been measured at full size.

**A second way round.** A liar could make honest members report runs, by a header for another transcript, which cannot be punished. After 16 of those and 8 more its lie was not looked into.
Nor was a stalled run behind false alarms: each of those had all its 32 tries first, and the run was forgotten after ten minutes.

**Second fix.** Each run of a triple takes a tape, and three or four nodes make none. So there is now a place for as many as the stock holds. The search that has been tried least goes first, whatever its kind, and
a run waits a tolerance longer for each job that waits with it. Only the number and order of inquiries change: each opens what it did before, and convicts by the same rule.
`every_run_that_honest_nodes_find_spoilt_is_played_again` was expected to fail, and passes. See also `false_alarms_do_not_keep_a_stalled_run_waiting_until_it_is_forgotten`, which fails with the old order, and `--cornered`.

**Its cost.** One corrupt node among three can put 64 MB more in each checkpoint, and have its epoch's keys kept for about half an hour in place of ten minutes. [That can make a checkpoint too long](L6e-a-long-checkpoint.md). By arithmetic it is about 65 runs at
40,000 traders, which is less than the default stock, and a node keeps their tapes on disk and about 10 MB for each in memory. After three honest nodes have been alone, all their failed runs are played again, and not just eight.

**What is left.** With four honest nodes, a liar can help to fill the stock, spoil runs, and let no inquiry finish, for ever. Until a fifth is back, the ledger is the same whichever of those runs holds the lie. A finite state must
forget one, and the liar can see which. `every_run_of_a_triple_is_played_again_though_its_liar_has_the_stock_filled_meanwhile` is expected to fail. Giving such a triple no more attempts would stop three nodes from trading after the liar has stopped.
Spoilt proofs still have 16 places on each node's word.

**A second reader** of `runs_of_triples_that_only_stalled_…`, which replaced `eight_runs_of_triples_…`: as strict. It still fixes the number that wait and their tries, and brackets the time at which they are forgotten more closely, to 40 slots from 120.
It no longer reaches the limit on their number. Only the test that is expected to fail does.
