# D4: an id that a backup lacked traded again, and one order could be given another's fill

**How it showed.** In tests, after [O1](O1-filled-called-unfilled.md). A caller that had heard nothing of an order, and sent it again after a restore, as it is told to, traded twice. And if a daemon was given an old
backup, took an order with the terms of one that the backup lacked, and was then given a newer backup that had the first, it took the second's fill for the first's.

**Cause.** A packet held an order's terms, and nothing of its id.

**Fix.** Twelve bits of the salt in a packet's flag are now a label: a hash of the id, under a mask from the account's keys, so that an empty folder can read it too. The circuit reads only whether the flag is a square, so
nothing changes at the nodes.
- A slot is an order's only if it has its label as well as its terms.
- A `found:` order is also kept under its terms and label, and a request with both is refused with `id_in_use`. Showing it as that order would be a wrong answer for one new id in 4,096.
- A daemon that starts takes no order until it has heard of every slot that an earlier life can have used, which [C3](C3-a-pad-used-twice.md)'s fix tells it.

**Tests.** `an_id_that_a_backup_lacks_does_not_trade_again`, `an_order_is_told_apart_from_one_with_its_terms_that_was_taken_on_an_older_backup` and
`a_desk_takes_no_order_until_it_has_heard_of_every_slot_that_an_earlier_life_can_have_used`. The desk's drawn schedules now send ids again, and give orders the terms of lost ones.

**What it cost.** A forged order, in a slot of which the journal has no record, passes once in 2^18 tries, and not 2^30. That takes three corrupt nodes or the account's keys, and every other try raises the alarm. For each
found order, one new id in 4,096 is refused with its terms. The records' format changes.

**What is left.**
- The second fault remains for two ids with one label. A whole id would need more words in every packet and in the nodes' tables. `an_order_is_told_apart_from_such_a_one_that_has_its_label_too` is expected to fail.
- A daemon that lacks slots, as its archives are down, cannot know the ids in them. It could only refuse every order, which was the bug [T2](T2-never-ready.md), and for good if it has no archive.
  `an_id_that_a_backup_lacks_does_not_trade_again_while_no_archive_supplies_its_slot` is expected to fail.
