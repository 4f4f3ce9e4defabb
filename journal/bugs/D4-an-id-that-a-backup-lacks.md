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

## Slots that no archive supplies
**Cause.** A daemon that lacked slots could not know the ids in them, and took orders all the same.

**Fix.** The missing slots from before its clearance are now its *doubts*, which are on disk with its gaps. While it has any it takes no id that can be in them, and says why. An id that begins `after:N:` is
never sent in slot N or before, by any life, so one that is dated after the doubts is taken. The command line and the page make such ids. An archive ends the doubts, or a person's word:
`quillmark resume` says that no old id will be sent again while slots are missing. Slots that it lacks of its own life, as after a long cut, hold no id that it does not know, and stop nothing.

Two ways to spare a daemon that was merely away were dropped. Its balances show that nothing traded only if no two trades cancel out. And a file's inode or dates do not show a snapshot that was put back.

**Tests.** `an_id_that_a_backup_lacks_does_not_trade_again_while_no_archive_supplies_its_slot`, which was expected to fail, and the four after it. The drawn schedules used to send no id again while slots were missing.
Now three traders in five do. The others resume at every start, and keep that word.

**What it cost.** Availability: see [X2](X2-waiting-for-a-dead-archive.md). A daemon with an empty folder reads its whole history before it takes an undated id, at up to about 128 slots a slot, and is not `ready` meanwhile, for up to 20 slots. With no archive, such ids need
`resume` at its first start, unless that is in the venue's first 16 slots, and after each absence that its relays do not cover.

## Two ids with one label
**Cause.** An order's claim went on into the slots of a later life, which had started on an older backup and knew nothing of it. No label can mend that: the flag has 30 bits, and ids have more.

**Fix.** Cover has two words that nobody reads. From its clearance, a life's cover says in one of them when that was, under a mask from the account's keys. The desk sends no order until a result has held such cover.
So whoever reads the slots in order learns of a life before any of its orders, and ends every older claim where they can begin (`Claim::give_way`). Within one life, orders with the same terms never share a slot.

Putting the slot in which an order was taken in its flag would have done too, but needs twelve of the bits that tell ids apart, or that catch a forgery.

**Tests.** `an_order_is_told_apart_from_such_a_one_that_has_its_label_too`, which was expected to fail, and now also hears the later life's cover; the three after it; and
`a_lifes_cover_tells_later_lives_when_it_was_cleared_until_a_result_has_shown_that`. In the drawn schedules a third of the traders give all their ids one label.

**What it cost.** A daemon that had to wait for its first slot, as at a venue's opening, is ready one slot later. One that starts while every slot is refused takes orders, and its tries are cover until the first result,
so one or two may be `missed`. One more hash for each packet. The formats of cover and of the records change.

## Upgrades
A later release must read these labels as they were made, and no known answer held the hashes to that. `what_a_later_release_must_read_is_made_as_it_always_was` now does.
