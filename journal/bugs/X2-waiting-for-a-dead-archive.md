# X2: a daemon that was long away waits for an archive that is down

**How it showed.** In the outside scenario `busy-night`, seed 90102, at 1e32d61, daemons that had been away for 300 s were restarted while their one archive was down. They were `not_ready` for 44 s, which breaks P35. No outcome was lost.

**Cause.** A client waits 20 slots for its archives, even if they refuse the connection, and then reads 16 slots a slot from its relays.

**Fix.** A trader's client waits three slots for a link to any archive, and 20 only while it has one. So a [busy archive](X1-a-busy-archive.md) has as long as before. A maker's still waits 20, as a gap halts one that has a cap.

**Test.** `a_trader_does_not_wait_for_an_archive_that_is_down`, which was expected to fail.

**What is left.** The client catches up sooner, but the desk then takes only dated ids, as the command line and the page make, until an archive has supplied the gap, or a person has run `quillmark resume`. So with its archives down, such a daemon does not
trade again by itself for a caller with other ids, and P35 stays broken there. Take two histories. In one it was merely away, and is sent a new id. In the other it traded that id in the missing slots, and was then put back from a backup. It has the same
disk in both, and hears the same of its relays but for its balances, which a second trade can make the same too. If it takes the order in the first, the id [trades twice](D4-an-id-that-a-backup-lacks.md) in the second.
Waiting is the smaller harm. So no daemon can mend this with what the venue tells it today. These were worked through, and none was built:

| what the daemon would go by | the history in which an id then trades twice |
| --- | --- |
| a mark of a clean stop, or a file's inode | a snapshot of the file system is put back |
| its relays' word that it sent nothing | they lie |
| a FIX order that is not marked as a resend | the caller sends it again unmarked, as it is told that it may |
| the last slot that held a packet of the account's, certified in each result | none, but it spares only a daemon that had read all its packets' slots when it stopped. A crash leaves one unread, and nothing public may tell whether that held an order |

What it needs is secret, so it must come from those slots themselves, which is what an archive is for, or from the account's hidden state. A count of the account's orders there, stated as balances are, would do for a daemon that was merely away.
That changes the circuit, the state and the proofs, and has not been tried. With an empty folder nothing but the slots would do.
`a_desk_that_was_long_away_takes_any_id_by_itself_though_its_archive_is_down` is expected to fail.

**A smaller fault.** `trouble` in `/v1/status` told of missing slots for a minute, even once they had come. It now ends with the last of them: `a_desk_says_no_more_of_missing_slots_once_it_has_them_and_goes_on_saying_what_else_is_wrong`.
