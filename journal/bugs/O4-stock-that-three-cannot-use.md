# O4, K12: three nodes could not use the stock that was shown

**How it showed.** In the outside check's `relieved`, with seed 70126. Two nodes were away for 125 s. Half a minute after their return every `/health` was ok, and `status` showed 119 tapes and no alarm.
Four others then died. The three traded for 21 slots, and refused 41 as "the stock is used up".

**Cause.** A triple can prove only on what all three have committed to. A node that was away joins the rest, and that takes five nodes. It joined two items at a time, oldest first,
which after a while are all tapes whose sheets are gone. `status` counted every tape, and the refusal had no other reason to give.

**Fix.**
- Joins go in the order of use, so tapes and sheets keep step. While the first three quarters of a full stock are lacking, and the machines have time to spare, eight go at once.
  A stock of under 24 gets a third of its size: in the rolling upgrade, on four cores, a stock of five fell to one while the joins ran.
- `status`, `StockLow` and the gauge `tapes` count what the worst three of the answering nodes can use: sheets as far as the first that they lack, and nothing if they cannot prove with the tape of the balances.
- A node's `/health` fails while it has joined under half of the stock.
- A slot that is refused though there is stock says so: "there is stock, but no three of the nodes that answered can prove with it". If no three reach each other, it says that too few answered.

**Tests.** `a_node_that_was_away_first_joins_what_will_be_used_first`, `more_is_joined_at_once_while_three_would_soon_run_out_but_not_after_a_join_has_failed`,
`stock_that_three_have_not_joined_is_not_counted_and_their_refusal_says_why`, `stock_that_a_node_has_yet_to_join_is_not_counted`, and `three_nodes_can_use_all_the_stock_that_is_shown_and_that_soon_is_half`.

**The first case, again.** On four cores, which the joins saturated, the two nodes were unhealthy for 46 s. When the four died `status` showed 86 slots, and the three served all 60 that they were alone for.
**The scenario would still fail on that machine, for two other reasons.** It gives a server 30 s to be healthy. And 40 s after the four had returned, `StockLow` stood: five nodes had stock for 81 slots, and the worst three for none.
Both are true reports of what was hidden before. The run was cut off in its last steps, so this is read from its history, and not from the checker.

**What it cost.** A new reason for a refusal, which is a change of format. A node that was away for over half the stock is unhealthy for longer. Beside eight joins a run took 430 ms in place of 320, at the simulator's prices of the main job.

**What is left.** Three nodes cannot join anything, so four can always fail too soon. `three_nodes_can_use_the_whole_stock_soon_after_two_of_them_were_away` leaves five seconds, in which twelve tapes would have to be joined.
It is expected to fail. The second node is present only 2.8 s before the four die, and one join of a tape takes 2 s beside the others. The three now serve no slot of the fourteen. Two more fixes failed.
To open no join until both nodes are present, so that none is made twice, served two. With up to 32 joins at once as well, and no makings meanwhile, they served none, and the slot before was lost too.
And while the stock is short, a node that lately went away is kept out of makings, and next to nothing is joined. So after three nodes have been alone, the stock is first made up by five, and only then joined.

**One node that spoilt every making,** and was not convicted, kept an honest one out too: after two failed crews only crews of five were tried, and they join nobody. That node's `/health` failed, and the upgrade's `status --check` waited on it.
Now, once a dispute has recurred and the stock is full, each of the other two is tried with the five, until that leaves a dispute (`with_a_sixth` in `ledger/src/scheduling/crews.rs`).
That costs at most two more failed crews for each crew of five, and an opening of whatever they were joining. The test is `one_node_that_spoils_makings_keeps_no_other_from_the_stock`.

**A sheet that was never joined.** From outside, after repeated crashes, one node was unhealthy for 55 s on idle cores, while the stock for any three fell by one a slot. A join that fails after its permit has used an opening, the
background may use only two, and a slot that had a sheet got no other.

Such a sheet is now made again, by a crew that has a node that lacks it (`next_sheet_again` in `ledger/src/scheduling/background.rs`). The new one serves the slot if it is ready before the seal.
The old one stays in the stock until then, so its failed joins can still be looked into. That costs one more making, and only while the stock is full. The rules change, but only for a sheet that has wasted an opening.
`the_stock_is_soon_whole_again_though_the_joins_of_a_sheet_have_failed_twice` failed without it, and in `three_nodes_trade_on_a_sheet_that_was_made_again_after_its_join_had_failed` a slot is run and proved on the second sheet.
