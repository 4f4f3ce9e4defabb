# X2: a daemon that was long away waits for an archive that is down

**How it showed.** In the outside scenario `busy-night`, seed 90102, at 1e32d61, daemons that had been away for 300 s were restarted while their one archive was down. They were `not_ready` for 44 s, which breaks P35. No outcome was lost.

**Cause.** A client waits 20 slots for its archives, even if they refuse the connection, and then reads 16 slots a slot from its relays.

**Fix.** A trader's client waits three slots for a link to any archive, and 20 only while it has one. So a [busy archive](X1-a-busy-archive.md) has as long as before. A maker's still waits 20, as a gap halts one that has a cap.

**Test.** `a_trader_does_not_wait_for_an_archive_that_is_down`, which was expected to fail.

**What is left.** The client catches up sooner, but the desk then takes only dated ids, as the command line and the page make, until an archive has supplied the gap, or a person has run `quillmark resume`. So with its archives down, such a daemon does not
trade again by itself for a caller with other ids, and P35 stays broken there. Take two histories. In one it was merely away, and is sent a new id. In the other it traded that id in the missing slots, and was then put back from a backup. It has the same
disk in both, and hears the same of its relays but for its balances, which a second trade can make the same too. If it takes the order in the first, the id [trades twice](D4-an-id-that-a-backup-lacks.md) in the second.
Waiting is the smaller harm. That holds only for what the venue tells a client today. If each result also certified the last slot that had held a packet of each account, which is public, a daemon
that was merely away would know so from its relays. That changes the results, the ledger and the relays, and has not been tried.
`a_desk_that_was_long_away_takes_any_id_by_itself_though_its_archive_is_down` is expected to fail.

**A smaller fault.** `trouble` in `/v1/status` told of missing slots for a minute, even once they had come. It now ends with the last of them: `a_desk_says_no_more_of_missing_slots_once_it_has_them_and_goes_on_saying_what_else_is_wrong`.
