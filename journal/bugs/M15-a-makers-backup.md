# M15: a maker that was put back from a backup quoted again, though it had been pulled

**How it showed.** A backup, a pull, and a start on the backup (`scripts/money/maker_on_a_backup.py`). A streamed stop or cap, and a jump, were lost in the same way.

**Cause.** Nothing but the records knows of a stop, and a daemon took whatever records it found for its latest.

**Fix.** A maker sends a packet in every slot, pulled or not, and reads every slot that it missed before it quotes. Its records now keep the slots in which it ran on them. If the venue shows it three packets of its own
from other slots, it halts until `rule reset`. (`gateway/src/maker/quoter.rs`). One packet is no proof: a crash can come between sending it and the write.

**Tests.** `a_pull_outlasts_a_backup_from_before_it`, which was expected to fail, `a_pull_outlasts_a_snapshot_if_the_daemon_crashes_before_it_has_caught_up_or_is_never_shown_those_slots`,
`a_daemon_that_has_lost_its_folder_halts_when_it_is_shown_its_earlier_packets`, and `a_daemon_on_its_latest_records_or_on_its_first_is_not_halted`.

**Cost.** The records have a new field, and one more write a slot. A maker needs a reset after any restore, and after three slots on a stuck disk and a restart ([a failed one](M15b-a-makers-full-disk.md) needed it too, at first).
The check from outside now gives that reset, as an operator would.

## A recent backup
**Cause.** It took three packets to tell a backup from a crash, and those that a life sends before it is cleared did not count. So a pull was lost with a backup of the last three slots in which the maker could quote.

**Fix.** Each pull, halt, jump or streamed rule makes a new *edition* of the stops. Once that is on disk every packet names it, with quotes or without, in the row that the circuit does not read and under a mask from the
account's keys. A crash never loses an edition that a packet names, so one packet with an edition that the records never had halts the maker. Each life counts from a random number, so two that go on from one copy differ.

**Tests.** `a_stop_of_any_kind_outlasts_a_backup_once_one_packet_has_followed_it_and_no_crash_is_taken_for_that`, the two after it, and `a_makers_edition_is_in_all_its_packets_and_is_read_back_with_any_disk`.

**Cost.** The formats of the records and of that row. Its hash has 62 bits, and not 93.

## A lost folder
**Fix.** A maker quotes nothing while it has [doubts](D4-an-id-that-a-backup-lacks.md#slots-that-no-archive-supplies), which an empty folder has of all its history. That also replaces the halt after a long absence,
so a maker with no cap now quotes again by itself once an archive has shown that it was merely away.

**Tests.** `a_daemon_that_has_lost_its_folder_quotes_nothing_before_that_either`, which was expected to fail, and the two after it.

**Cost.** A new maker waits for an archive to supply its history, and needs one `rule reset` if it has none.

## Slots that show nothing
**How it showed.** In the outside scenario `guards`, seed 100107, before there were editions. A maker was pulled, ran for six more slots, and was given a backup from before the pull. Four of those slots had been refused,
so it was shown too few packets, and it traded again. An edition stops that. But it did not if every slot after the pull was refused, or missed the maker's packet, however many there were.

**Fix.** The folder now shows it. An empty file, `edition-N`, is renamed after each edition, and the records keep its inode and its time of birth (`gateway/src/maker/anchor.rs`). A backup that is copied over the folder
finds an edition that it never had, and one that replaces the folder finds another file. Either halts the maker as it starts.

Halting for refused slots was dropped. It does nothing for missed packets, and a power failure of the whole venue would leave every maker waiting for a person.

**Tests.** `a_pull_outlasts_a_backup_though_every_later_slot_was_refused_or_missed_its_packet_and_a_crash_halts_nothing`, the two after it, and `a_pull_outlasts_a_backup_from_the_daemons_last_moment`, which was expected to fail.
The tests of what the venue shows now roll that file back too, as a snapshot does, so that they still rest on the packets alone.

**Cost.** A maker whose `data/` has been copied to another disk needs one reset. One more sync for each change of its stops, a streamed rule among them. A new field in the records.

## What cannot be mended
A stop is lost with a snapshot of the whole file system from before it, if no result has held a packet that was made after it, and the snapshot lacks fewer than three packets with quotes. In a healthy venue the daemon must die
within a slot of the stop, but refused slots and missed packets lengthen that. A folder that was moved aside, and is moved back in place of its copy, is such a snapshot too. Then its disk and the ledger are just as if it had crashed a moment before the stop. Only a reset after every start would cover that, and no maker
would come back from a crash by itself. `a_pull_that_no_result_shows_outlasts_a_snapshot_of_the_file_system` is expected to fail.

So both daemons now say when that moment has passed. The status has `brakes_kept` only once a result has held a packet that names the last halt, pull or revocation (`gateway/src/line/kept.rs`).
The answer to a brake does not wait for it, as no result may come. Tests: `a_pull_is_called_kept_only_once_a_result_has_held_a_packet_from_after_it`, and its twin for a halt.
