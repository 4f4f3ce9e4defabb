# V6: a second of a wrong common clock at the validators ended the venue for good

**How it showed.** `scripts/durability/clock_ahead.py` set all four validators' clocks a year ahead for a second. The next slot to be sealed was then 15,768,037, and no restart helped.

**Cause.** A block's time was checked only against each voter's own clock. The ledger's time never goes back, and it refuses every slot that it has passed.

**Fix.** A validator doubts any leap of its clock of over five seconds, and goes on as if it had not happened: [the ledger's time](../../docs/ledger.md#the-ledgers-time). A step is seen against the monotonic clock, so it costs nothing at all. At a start, a wrong clock looks just like a long outage, so there the validator waits for others' word.

Refusing such blocks was the first idea, but the ledger would then stand still for as long as the clocks were wrong, or the nodes were down. Taking only three nodes' word would leave traders without their refusals when fewer are up, and the last resort without a block of the present.

**Tests.** Those of `validator/src/tests/clocks.rs`, and in the simulator `a_year_on_all_the_validators_clocks_costs_no_slot` and `validators_that_were_all_down_learn_from_the_nodes_or_the_relays_for_how_long`.

**Cost.** A new message, `LedgerMessage::Clock`. Validators that start after an outage date their blocks in the past until nodes or relays are linked. The ledger's rules are the same.

**What a review found.** A validator in doubt took each final block's time as its own. A leader may date its block half a second ahead, so while the clocks were wrong one corrupt validator could add that much at each of its turns, all the way to the wrong time. A block now counts for half a second less, which an honest voter had reached. A validator that has the time only from blocks is then a little behind, so it waits before it votes, where it would have refused: `a_corrupt_leader_cannot_walk_the_ledgers_time_towards_the_validators_wrong_clocks`.

It also found the same fault at the nodes. A slot was sealed as soon as every node that was up had signed, so if all their clocks were fast they used up slots as quickly as blocks came, and those stayed used. Now no slot is sealed more than ten seconds before its close by the validators' time. The cost is that nothing trades while all the validators' clocks are over ten seconds slow. Tests: `nodes_whose_clocks_are_all_fast_use_up_only_ten_seconds_of_slots` and `trading_goes_on_after_all_the_validators_or_all_the_nodes_had_wrong_clocks`.

**What a second review mended.** Each has its test in `validator/src/tests/clocks.rs`.
- The likeliest case still ended the venue: one source of time for validators and nodes alike. A step of over five seconds must now last 20 s before any node's or relay's word counts,
  and what they said before is forgotten (`an_hour_on_the_clocks_of_the_validators_and_of_three_nodes_does_not_outlast_itself`, and in the simulator `a_year_on_the_clocks_of_all_the_servers_for_some_seconds_is_over_ten_slots_later`).
  If the step is right, as after a suspension, the open slots are long overdue, so nothing trades while the nodes agree with it.
- Steps of four seconds added up. Those that are believed now count against the five seconds until a seal shows that three nodes are as far (`short_steps_of_all_their_clocks_do_not_add_up`).
- A guest's word counted while no server was linked. It no longer does, as commands find the tip by the ledger's pace (`a_stranger_cannot_confirm_the_wrong_clocks_of_validators_that_start_alone`).
  The test that asked for a guest's word to be taken now asks for the opposite.
- A validator with an empty disk had no doubt, so two of them, or one and a corrupt one, vouched for a wrong time (`validators_that_start_with_empty_disks_do_not_vouch_for_wrong_clocks`).
- A clock that was set back and then put right was doubted, and would now have been on trial. It is believed at once (`clocks_that_were_set_back_are_believed_at_once_when_they_are_put_right`).

That costs 20 s of slots after a true step forward at most validators. With only validators up after an outage, the ledger's time stays behind, and a command takes five seconds to find its tip.

**What no validator can know.** A wrong step that lasts, at a quorum and at three nodes, looks just like the correction of clocks that were all slow, which has to be followed within 30 s.
So does a wrong clock at a start that the linked servers agree with, and one at a venue's first block. Short steps that the nodes take too, and clocks that are slewed, are not seen either.
So the ledger's time still leaps in those cases, and nothing traded until the true time had caught up.

**The cure: a time that can be set back.** The rules go by a steady time that never goes back, and the ledger records how far that is from the time of day. A block of one transaction, `SetBack`, changes the
difference: [setting it back](../../docs/ledger.md#setting-it-back). So no deadline, lock or fine in the state had to be moved, and the numbers of slots only rise.

| the danger | what meets it | test |
| --- | --- | --- |
| a corrupt leader moves the schedule | each honest voter must have found the ledger ahead for 10 s, with three nodes, and checks the block's time | `the_time_is_not_set_back_unless_the_validators_and_three_nodes_have_found_it_ahead_for_a_while`, `a_corrupt_leader_cannot_choose_the_time_that_it_is_set_back_to` |
| a client went on sending while the ledger stood still, and those slots come again ([C3](C3-a-pad-used-twice.md)) | an hour of slots is skipped, and a reckoning stops after half an hour | `no_pad_is_used_twice_though_the_ledger_stood_still_for_longer_than_it_skips` |
| a relay replays a certificate from before | the difference only grows, so a client takes the greatest | |
| old prices look new, or a node is fined | to the rules it is an outage | `slots_go_on_by_the_true_time_with_higher_numbers_and_no_old_price_and_nobody_is_fined` |
| the skipped hour uses up the notice of a floor | that is put off | `the_notice_of_a_new_floor_is_not_used_up` |
| an audit ends at the first block that is dated after it was asked | it goes by steady time | `an_audit_does_not_end_at_blocks_that_were_dated_ahead` |
| the leap, or the skipped hour, has archives delete proofs that are new | they count seals too, which each header now has. So proofs are kept for longer after an outage | `a_leap_of_the_ledgers_time_deletes_no_proof` |
| a command that reads from an earlier checkpoint stops at the blocks that were dated ahead | it reads on while their time stands still | `a_reader_does_not_stop_before_a_set_back` |
| a price source keeps the old time, and no longer notices a fast clock | it forgets that | `a_clock_that_stays_ahead_after_a_set_back_is_noticed` |
| a block of one-byte transactions fills the memory | it does not decode | `a_block_cannot_be_filled_with_the_shortest_transaction` |

The four cases are `an_hour_that_stays_on_the_clocks_of_the_validators_and_of_three_nodes_for_half_a_minute_is_set_back`, `an_hour_that_is_on_the_clocks_of_the_validators_and_of_the_only_relay_when_they_start_is_set_back`,
`an_hour_that_is_on_the_validators_clocks_for_the_first_block_is_set_back` and `the_time_that_slewed_clocks_have_gained_is_set_back`. They used to ask that the ledger be under 30 s ahead a second after the clocks were put right, with no word from anybody.
They now ask that within 15 s it is not ahead at all, and seals the present slot. With every role: `an_hour_that_stays_on_the_clocks_of_all_the_servers_is_over_twenty_seconds_after_they_are_put_right` in the simulator, and `scripts/durability/clock_stays_ahead.py`.

**What a review of the set-back found.**
- `clock_stays_ahead.py` failed three times in its second case, the last time with the cure for readers. `prices` did not use that: it signed as soon as any block was not too old for its clock, and so by the schedule
  from before the set-back. The ledger took the price, for a slot that was an hour old. It now signs nothing until it has been at the tip, which takes a tenth of a second more at its start, or 5 s if its clock is fast.
- An audit that could not read its source's last block did not know the steady time, so it ended at least an hour early, and passed. It now reads such a record to its end
  (`an_audit_does_not_end_early_and_pass_if_the_last_block_is_damaged`). For a running venue, see [V6b](V6b-an-audit-that-ended-early.md).
- A leader proposed no set-back if a block that it built on held that transaction, even among others, where it does not count. So while blocks were executed late, one corrupt leader could put it off:
  `a_corrupt_leader_cannot_put_a_set_back_off_with_one_that_does_not_count`.
- If the validators were down until the true time had reached the ledger's, nothing was set back, and every client sat out as long again: it had skipped slots by its reckoning, which ran on. One that is cleared now skips
  only by the ledger's time (`a_client_trades_as_soon_as_a_leap_has_been_waited_out`). So does one that starts during the wait, now that [no clock bears on its pads](C3-a-pad-used-twice.md#no-clock-at-all): `a_client_that_started_during_the_wait_trades_as_soon_as_a_leap_has_been_waited_out`, which was expected to fail.
- A leap that is waited out could have a pad used twice: see [C3](C3-a-pad-used-twice.md).

**What was dropped.** A set-back at once, on the validators' clocks alone, would let a second of a slow common clock cost an hour of slots and a leap. The doubt of leaps stays for the same reason.
At first only orders were kept within the skipped hour. But a client that had waited longer had passed the next slots, and sat them out.

**What it cost.** New formats of headers, schedules and the state. A daemon sends nothing from half an hour into an outage of the ledger until a slot after it. Each set-back refuses an hour of slots that take no time,
and ends the orders that were waiting. Clocks that are slow together for 10 s cause one, and then 20 s without trading when they are put right. Results from while the clocks were wrong keep their wrong dates.
