# L6b: false alarms filled the queue of inquiries, and the lie after them went free

**How it showed.** Among three nodes, one said of 16 runs that they were spoilt, and then lied. No inquiry into its lie was ever opened.

**Cause.** Sixteen jobs in all could wait for an inquiry. And only the first report of a job was taken, so the liar could make that one itself.

**Fix.** The ledger keeps who has reported each job, and takes every member's report. Sixteen may wait on each node's word. Among jobs that have been tried equally often, the one that most members reported goes first.

**Tests.** `a_liar_among_three_is_named_though_it_first_raised_false_alarms`, which first showed it and now demands the conviction, and `false_alarms_use_up_no_other_nodes_inquiries_and_no_report_opens_a_search_twice`.

**Cost.** The ledger's rules and its state's format. Up to 112 jobs can wait in place of 16, each with its slot's packets. That has not been measured at full size.

**What is left.** A liar can make honest members report runs, by a header for another transcript, which cannot be punished. After 16 of those its lie is not looked into: `every_run_that_honest_nodes_find_spoilt_is_played_again` is expected to fail.
A place for every tape in stock would put over a hundred slots' packets in each checkpoint, at one corrupt node's will. Giving such a triple no more attempts would stop three nodes from trading after the liar has stopped.
