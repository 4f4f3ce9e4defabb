# M4: the last resort took a copy of the ledger that was older than the nodes' state

This is the commands' part. The validators' part is that a verdict is on their disks before anybody is shown it.

**How it showed.** Given one validator's data, or one running validator, `balances` lacked a fill that a trader had been told of, and said that all added up.

**Cause.** Nothing compared the ledger with what anybody else had seen.

**Fix.** A share names the last result that its node saw as final. `share` and `balances` refuse a ledger without it, or without a verdict in the custodian's books, or a halt that its auditor has seen.

That alone failed. A node notes a result in the background, and in one of three kills just after a fill none of the three had done so: one restarted validator then gave balances without the fill.
So a stalled ledger must be read from the disks of enough validators to include one that signed for its last result.

**What a review found.** Two of four were asked for, which is enough only if both are honest, and one folder that was named twice counted as two. It now takes three different folders.

A second found that one validator could get round that. It played a dead ledger's blocks at their own pace, so the ledger seemed to move, and the command took it from wherever the validator chose.
A check that the last block was newer than the command failed too. It rested on the party's clock, and it told a party to check its clock when validators had merely started after an outage.
So only disks count now, and to ask the validators takes `--no-other-copy` (`one_validator_cannot_pass_off_the_start_of_a_dead_ledger_as_a_moving_one`, and `replayed_blocks_are_refused_by_a_party_whose_clock_is_slow`, which was expected to fail).
To ask only for a halted ledger would not do: a later halt can void more.

A copy without `consensus/`, where the last blocks are, counted among the three too, and then one in which that was empty or damaged. It now counts only if a quorum's votes for a block can be read there.
So did one with a gap before those votes, from one bad block or a damaged `ledger/`, which was read only up to the gap. It now counts only if some copy reaches them: `a_copy_with_a_gap_does_not_pass_for_one_that_ends_there`.
One that lacked only its very last block, or only the votes for that, still counted, as a power cut leaves the same. But damage can too, to a block that it has signed. It now counts only if some copy reaches that block.
So that a power cut does not make every copy useless, the missing half is looked for in the caches where consensus had put it before it was final:
`a_copy_that_lacks_only_its_last_block_or_the_votes_for_that_does_not_pass_for_whole`. A copy that has lost both halves is an older copy in every way, and is borne as the one that there may be.

**Not chosen.** The newest state on a node's disk is no test: it is written before the vote, and may never become final.

**Test.** The runbook's `all_that_was_credited_is_in_a_balance_or_owed_or_paid`.

**Cost.** A share's format. If every copy that is left is too old, the last resort gives nothing. Asking the running validators is no longer enough, even for a halted venue: it takes copies of their data. With fewer than three disks left it takes `--no-other-copy`. With one, or a dishonest one of two, a result of the last moment can then be missed
(`the_only_copy_that_is_left_is_refused_if_it_lacks_the_last_result`, expected to fail).

**Why that has no fix,** unless an archive has the block ([M16](M16-the-last-resort-and-archives.md)). Take two venues that die with a slot under way. In one, the three validators whose disks are then lost have just certified its result, and in the other they have not. The disk that is left, the
nodes' disks and the books are the same in both. The command can refuse both, as it does, or give the earlier balances for both, as it does with `--no-other-copy`. Having a node note a result before it releases its keys
would not tell them apart: three nodes release enough, and three others may give the shares.
Nor would the states that nodes write before they vote, which are there in both. And in the first venue the result's block is gone, so nothing could give the right balances.

With three validators' disks or all four, and three operators by turns, 51 kills that came just after a fill lost none (`scripts/durability/last_fill.py`).

## Five shares
The argument above holds for three shares, and not for five. A node now [notes a result before it releases it](../durable-marks.md), and with too few copies `balances` asks for five operators' shares, or for `--no-other-share`. A share from a node that saw a later result is refused, with the slot.
The expected failure is a plain test, over every three releasers and every set of givers. On real processes, with one old copy and the four nodes that had been down, `balances` refused (one run).

A block that is on no disk still cannot be rebuilt. Three old backups that are given as the validators' latest data still need only three shares.
