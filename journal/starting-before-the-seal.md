# Starting a run before its seal

**The problem.** Nodes sign their receipts about 40 ms before the close. The run then waited for the close, for consensus on the seal, and for a hop of lottery values. In a healthy slot all seven receipts are equal, and the seal tells nobody anything new.

**The result: a run starts one hop after the receipts.** On virtual time, where work takes no time and each step of consensus takes a hop, these are the means of ten slots, in milliseconds:

| round trip | the run starts sooner by | close to outcome, by seals | with an early start | gain | forecast |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 20 | 60 | 248 | 188 | 60 | 94 |
| 40 | 78 | 513 | 444 | 69 | 126 |
| 80 | 121 | 1,008 | 906 | 102 | |

`an_early_start_is_at_least_three_hops_sooner_and_its_outcome_two` prints them. "By seals" is the same build and seed with the nodes' new messages lost, which leaves them on the old path. Four slots on an earlier tree gained 60, 81 and 121. The outcome gains less than the start in some slots, probably where the votes just miss a block.
**The forecast was not reached here.** It counted a real leader's and a real disk's time in the seal, which the simulator does not have.

**On real processes the start gains, and the outcome has not been shown to.** These are medians of 20 slots of two seconds, with 20 traders at 20 ms, in the `edit` profile. The whole venue had three cores, on a machine whose load was 130 to 430. The old program was some forty minutes of other changes behind.

| in the order run | sealed | run started | run ended | outcome |
| --- | ---: | ---: | ---: | ---: |
| early | 96 | -46 | 357 | 632 |
| old | 62 | 85 | 386 | 587 |
| early | 87 | -55 | 340 | 586 |
| old | 59 | 80 | 400 | 591 |

The run starts about 130 ms sooner, and ends only 30 to 60 sooner. The rest is lost after it. One guess is that the run and the seal now share those three cores, and another that the run waits for its slowest starters. It needs timing on machines of its own.

## Why it is sound
Two runs on one tape with different packets would reveal the difference of two orders. So it has to hold that the early run's inputs are the attempt's, or that its tape is never used again.

1. A node starts only if all seven have signed for its table. Five of them are honest, and each signs once for a slot.
2. Any five receipts then include three that list just that table's packets, and at most two that list any other. So a seal of five has that table.
3. The ledger keeps the booking only after such a seal, and only if an attempt opened at that moment would have the same terms. Otherwise it drops it. A dropped booking never was a job, so there is no vote, nonce or inquiry on its tape.
4. A node's values for the lottery can be read only if each honest peer has signed for the same table. A seal of under five, which could have another, draws a second lottery.

`ledger/src/models/early.rs` checks 1 to 4 on the ledger's own code, under any scheduler. With six equal receipts, or a seal of four, it finds two transcripts on one tape. So does the simulator, when nodes are made to start on six and two of them equivocate.

## The choices
| question | taken | not taken, and why |
| --- | --- | --- |
| what the ledger opens ahead | a booking, which becomes a job at the seal | an open job. Every deadline, allowance, demand and inquiry would have needed a case for one that has no packets, and an inquiry on the sealed packets would have been a second transcript |
| terms that change in between | the booking is dropped | freezing them. After a thaw nodes take the account's packets at once, and a frozen bar would have lost an order that was placed. Drafting the attempt again and comparing also covers every term that is added later |
| the lock's keys | drawn for each slot and peer, and sent with the receipt before | agreed from the epoch's keys. A node that has lost its disk no longer has the key that it posted, and would have stopped early starts until the next rotation. Fresh keys also make old tokens useless |
| what nodes show each other | the root, unsigned | signed receipts. Only honest peers' word counts, and the links give that, as they do for a round's headers |
| a node that is denied a root | it believes three that say that all agree | letting it wait for the seal. On fast links the run can be over by then, and its header could be demanded before it had begun |
| the lottery without a lock | | revealing after seven equal roots costs a hop. Hashing the root into the lottery costs none, but two nodes would see the draw for each honest table, and choose among them |
| a venue with a pace | only a slot that trades is booked. After a pause it is, if the last that was to trade was served | booking a slot for clearing, for which no trader waits |
| keeping a booking | with five receipts | only with seven, so that the crew is exactly those present. One node that missed every other seal would then burn half a tape a slot |

## What it costs
- **A transfer takes one slot longer** in a healthy venue, as it must be there at the booking.
- **One more tape.** The booked one does not count as stock, so three nodes still trade for `stock_slots` after a takeover has dropped it. That made a new account wait 121 slots, so the one surplus tape that lacks it is now passed over. That tape is made at the first booking, and again at the first after a fault, where it takes a join's place in the window for a slot.
- **Anybody can deny the gain,** at no cost: a node that shows no root, a relay that passes a packet to six nodes, a trader with one bad tag. The slot then goes as it did before.
- **Whoever can make a seal short can have the lottery drawn twice,** and knows the first. That takes two corrupt nodes, and holding an honest receipt back from the validators. The same power could already stop an attempt whose lottery was out, so that its orders were sent again into another.
- Two messages to each peer in a slot, of about 1.4 KB together.

## What went wrong on the way
- A booked crew is all seven, even if only five are in the seal. A failed run of five is played again, as two wrong votes could hide in it, and this one would not have been. It now is.
- The first scheduler booked the best tape there was. Just after nodes came back, that was one that only five had committed to, where a slot later there would have been a better.
- In the simulator's calm weather a run is now over before its seal, so faults that were aimed a few milliseconds after the close missed it. Those plans keep their times, and run `by_seals`.
- A liar can now be ejected before the seal of the very slot that it lied in. The booking is then dropped, and the check of bonds, which knew only jobs, no longer demanded that conviction. A planted bug showed it.
- Transfers moved by a slot, and so a maker's withdrawal fell in a successor's first result. That showed an older bug: the successor counted no makers to clear, and did not set it aside.
- A node that started alone counted its wait for the seal as distance from its peers, which stretches the allowance of background jobs.

## What a seal does to a booking
After a seal with seven receipts the ledger **books** the next slot's attempt, if that slot trades: its tape, its transfers and all else but its packets. A node starts that run once all seven say that they have signed for its table, or three say that all have. It votes, and its allowance runs, only from the seal.

| the seal has | the slot's packets | the booking | the lottery |
| --- | --- | --- | --- |
| five receipts or more | are that table, as three honest nodes list it | is kept, unless the run before it has failed or its terms have changed | is the slot's first |
| fewer | may be others | is dropped, and its tape is spent | is the slot's second, which is revealed only after the seal |

Each node sends its values for the first lottery with its root, under a lock that opens only if all its peers have that root. The lock's keys are fresh for each slot and each peer.
A node that is down or late, or one packet that some node lacks, makes that run wait for its seal. No tape is lost by that.
