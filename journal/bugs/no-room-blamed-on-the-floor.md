# Slots that were refused for want of room were blamed on too few traders

**How it showed.** In outside testing three nodes' disks were at their reserve, and the archive was away. `status` and every trader said "too few traders were in the slot to hide among". That invites lowering the floor, which costs privacy and mends nothing.

**Cause.** Nodes that are short of room sign empty tables, and the ledger saw no more than that.

**Fix.** Such a node says so of each slot, in a notice. An empty slot is refused as `NoRoom` if three have, since one of those is honest. The notices refuse nothing by themselves, so two corrupt nodes gain nothing by them, and seven could change only a reason.

**Not chosen.** A mark in the receipt is exact, and takes no notice. But receipts go to every client, and into evidence, so their form would have changed for all.

**Cost.** Seven short notices a slot, while it lasts.

**Left.** A slot that applies transfers has a result, which says only that it was below the floor. So may the first slot, if the shortage begins just as it closes.

**Tests.** `an_empty_slot_is_put_down_to_the_servers_disks_only_on_three_nodes_word_and_no_word_refuses_a_slot`, and the node's side in `no_packet_is_taken_while_more_nodes_or_validators_than_can_be_corrupt_have_no_room`.
