# C1, K15: ties named a trader in a minute

**How it showed.** An owner's 300 accounts, which the runbook allowed, all sent one small order. They named a trader among 40,000 who asked in every slot, in any book, in a median of 56 slots. Among 100 traders, one account needed 12.

**Cause.** Orders that tied went by a fixed shuffle of their lanes, and a block's orders took consecutive lanes in the order of the public deal. So prices told the spies their lanes, and a gap between two of them showed that somebody who sat between them had asked.
The blocks' secret keys, which were our first fix, hid only the order of the blocks.

**Fix.** Each lane has a secret key of two 7-bit digits from the tape, and ties go by the keys. The blocks' keys, the fixed shuffle and the ranking in chunks are gone.

**Tests.** `ties_among_an_owners_own_orders_do_not_name_one_trader_among_40000`, `ties_do_not_name_one_trader_among_100_to_one_account`, and on the circuit `what_spies_are_told_does_not_depend_on_which_honest_trader_asks`.
The simulator cannot see the keys, so it accepts a slot if some order of its four lanes and three makers gives every outcome, report and balance.
That is looser than it was, so `schedules_of_mixed_faults_give_the_one_right_answer_if_ties_have_no_keys` runs a tenth as many with no keys, and accepts one order.

**A fresh attack,** by another hand, is in `matching/tests/market/learning.rs`. An owner rehearses for 1,000 slots with a known target, learns how its place lies among the owner's places and outcomes, and then scores every suspect for 3,000.
It has 1, 300 or 2,000 accounts beside 100, 4,000 or 40,000 honest traders, and the slot is within its peak, one over, or flooded. Those 27 cases run on the plain matcher, and six of those with 100 on the circuit too.

| | cases | the target was the best guess in | it stood out by, in standard deviations |
| --- | ---: | ---: | --- |
| as built | 33 | 0 | -1.6 to 1.7 |
| without the keys | 9 | 9 | 43 to 237 |
| without the coins, and with few seats | 9 | 7 | 8 to 71. One account did not find it among 4,000 or 40,000 |

**Equal keys** at first went by the deal, one pair in 16,384. By reckoning that named one of 40,000 in a million slots, to an owner of 119 traders and all 120 makers. A longer key would only have made it rarer.
Now a key's last bit is not compared, and puts its lane before or after all the earlier ones that are equal in the rest. That is still one order of all lanes, and costs no word, as it only changes one factor of a product that was there. The makers' keys do the same.
`unless_three_keys_are_equal_every_order_among_ties_is_exactly_as_likely` counts over all short keys, and `makers_whose_keys_are_equal_do_not_go_by_the_lottery` runs the circuit.
`a_tie_between_equal_keys_does_not_go_by_the_deal` asked that keys of all zeros give one answer wherever the rival sat, which no rule can do. It now asks for two wins among the four settings of the last bits.

**What is left is of no use.** Fair bits cannot make six orders exactly as likely, so three lanes must have some bias. Here it is that of three equal keys the latest is not in the middle. Among 120 tied orders, three neighbours are equal 35 times in a million,
where two were 3,700 times. The slots needed go with the square of that, so the same owner needs about ten billion, by the same reckoning.

**Cost,** together with [C2](C2-busy-names-a-trader.md). It needs a new genesis file.

| traders, makers, assets | peak | rounds | words in a run | on the tape |
| --- | ---: | ---: | ---: | ---: |
| 8, 2, 2 | 2 | 32 to 38 | 2,649 to 2,708 | 9,023 to 9,975 |
| 400, 12, 32 | 20 | 32 to 40 | 133,897 to 159,704 | 259,639 to 285,246 |
| 4,000, 120, 32 | 50 | 32 to 40 | 1,046,784 to 1,187,390 | 2,000,536 to 2,160,278 |
| 40,000, 120, 32 | 500 | 32 to 40 | 4,182,095 to 6,241,944 | 6,964,678 to 9,173,342 |
| | 800 | 33 to 40 | 4,851,446 to 9,595,822 | 8,771,154 to 14,208,640 |
| | 2,000 | 33 to 40 | 7,451,005 to 33,286,178 | 16,625,963 to 44,843,003 |

With a peak of 500, the multiplications in a run doubled, from 197 to 391 million. At 40,000 traders and 250 orders on one 32-core machine, in one run each, the slowest 1% went from 303 to 441 ms and a node from 3.0 to 4.4 cores, with no slot refused. `the_full_size_run_has_not_grown` has the new figures as its bounds.

Every two lanes are compared, so a peak of 2,000, which used to keep up with one-second slots, is out of reach. `genesis` allows 1,000 lanes for slots of a second, which is a peak of 822, and more by the square root of the slot's length, up to 2,000 lanes:
`a_peak_that_nodes_cannot_keep_up_with_is_turned_down_and_one_that_would_work_is_named`. That bound is reckoned from the words in a run. No venue has been run at it.
