# K5f: four priced schedules refused slots needlessly

**Found by** the sweep with costs, after format 3's changes. Seeds 411, 194, 249 and 364 had no finding at 33911c61. No answer was wrong.
We first marked all four as expected to fail, with no fix tried. A second reader objected, and their timelines then showed three flaws, each older than those changes. A seal 15 ms later was enough to meet the first.

1. **411: tapes that could end no stall.** Beside a late triple, one tape at a time may be made, so that a full crew that has stalled can take over. But the rule asked only that no robust run was possible. Here four nodes were present, and the next epoch had five, three of them the triple's. Five tapes were made in a row, and five slots were lost. The rule now asks for five nodes that reach each other, and none is lost.
2. **249 and 364: proofs beside runs that were about to miss their deadlines.** Each run took about 1.1 s, so the queue grew until a slot was lost. Proofs waited for late runs only if three nodes had said that they were busy. With four slots undecided they now wait in any case, until a third of the backlog is used.
3. **194: a slot refused on a guess.** A fifth node died in a run, with 3.0 s left. No triple had been timed, and the guess was 3.1 s. A slot with half its time left is now tried if the pace is only a guess.

Findings in four draws of each (`REDRAW=0` to 3):

| | 194 | 249 | 364 |
| --- | --- | --- | --- |
| the first fix | 1, 1, 1, 1 | 1, 0, 1, 0 | 1, 3, 1, 1 |
| and the second | 1, 1, 1, 2 | 0, 0, 0, 0 | 0, 1, 0, 1 |
| and the third | 1, 1, 0, 2 | 0, 0, 0, 0 | not run |
| proofs wait for two thirds of the backlog ([patch](../proofs-wait-longer.patch), turned down) | 1, 1, 0, **10** | 0, 0, 0, 0 | 0, 1, 0, 1 |

**What is left.** One of the 500 schedules has a finding. Seed 194 now serves slot 2, and so runs for longer, and loses slot 21 as its runs take over a slot each. That is [K5](K5-machines-with-no-slack.md). The second fix only puts such a loss off, if the machines never have time to spare.

**Cost.** While four slots are undecided, up to ten results wait for their proofs. A triple's first try may burn a tape on a slot that it cannot finish.

**Tests.** `a_late_triple_is_not_slowed_by_the_next_epochs_tapes` has seed 411's plan unchanged, which failed without the first fix. The sweep has the others.
That plan no longer has a triple fail behind its own candidate, so `a_triple_that_fails_behind_its_own_candidate_leaves_that_slot_to_another` has a later pause and another liar. Without [K5e](K5e-two-seeds-that-got-worse.md)'s rule it loses three slots, and three more for want of stock, as it first did.
