# FIX as a core, in the desk's own store

## The problem
FIX had had twelve faults (F1 to F12), all found on real processes. Its conversation was async code on the wall clock, which called the desk several times for one message and wrote a file of its own.
So another session could act between two calls (F8), a report could be made and not yet be where the next step looked for it (F5), the two files could be of two ages (F6), one could fail alone (F4), and no drawn schedule ran any of it.

## What was chosen
- **A turn is one call of the office, and one transaction.** The conversation is moved onto the office's thread and back. Its rows wait in the conversation until the turn has succeeded, so a failed read leaves nothing half done.
- **A turn answers no message after it has changed a row,** as reads do not see what is waiting. Heartbeats, quotes and statuses still share a write.
- **Every turn works out what is due from the records.** The desk's events only wake the driver, so none can be missed, and the flags for "behind" went.
- **A fill is named by its slot,** and its report is kept under that. See [F7](bugs/F7-a-lost-fill-and-a-halt.md).
- **A rejection is an ending,** which the desk keeps. See [F8](bugs/F8-rejected-then-resent.md).
- **Endings are acknowledged** by TestRequest. See [F9](bugs/F9-a-counted-logout.md).

## What was passed over
None of these was built.
- *All sessions inside the desk's keeper.* A report would share its fill's write, and come one write sooner. But the keeper would have to know sockets' states, and HTTP and the maker gain nothing.
- *Reads that see waiting rows.* A flood of rejections would share a write. It needs an overlay on every read of the desk, to speed up what is limited to 200 a second anyway.
- *Giving a found fill to the ClOrdID whose label and terms it has.* That is wrong for one id in 4,096, and would tell of a fill for an order that never traded. It is told under its `found:` id.
- *Sending found fills to every session.* A daemon with an empty folder finds its whole history. So a session gets one only when it names an id that the fill may be.
- *Taking an order whose TransactTime is after the Logon as dated,* so that FIX need not wait for an archive (X2). The manual lets a client send an id again with a fresh TransactTime, and our own checker does.
  After a restore that would fill twice. A refusal is the lesser harm.

## Format 1
`data/fix` is moved a session at a time, each in one transaction, and is deleted last. The records note how many orders they had at the first start, and those keep the ExecIDs that format 1 gave.
What format 1 sent counts as read, so an upgrade repeats nothing.

## What the schedules found
Their first run, of 160 traders, had three orders that were told Rejected and had filled. Each daemon had been resumed without the slots that it lacked, which is a person's word that no old id will be sent.
But an engine resends old ids by itself, and the stale resend was rejected unread. The fault was older than the core. A stale resend now waits for those slots, as a request for its status does:
`a_daemon_that_was_resumed_rejects_no_resend_that_may_have_filled_in_the_slots_it_lacks`.

## What other engines showed
- **hotfix 0.13 ends a resend with a gap fill that is one short,** whose NewSeqNo is its own number. The answers to the new TestRequests made that common, and the test against it failed on our Reject.
  The standard asks for that Reject, but nothing is lost by taking such a gap fill for its one number, so we do.
- **QuickFIX 1.15.1,** with its dictionary, sent no Reject through a `kill -9`, a restore, and half-open lines with 17 refused Logons. It got each lost fill once, with and without ResetOnLogon,
  and the fill that the backup lacked under the ExecID that it had had.

## What was run
- Twelve drawn venues, of 40 traders each, kept every promise: 1,382 reports of fills, of which 228 were found and 69 void, and 10,606 rejections. A venue takes about 43 s of one core.
  Most orders are rejected there, as the daemons are so often starting. The halt is told to the daemons, and the ledger does not make it.
- The race of F8 on real processes: 3,720 orders, 64 fills, and none of them told Rejected.
- A folder that format 1's program wrote, with a fill lost in flight, was moved in a test, under another owner's name. The fill came again under its number and ExecID, and a halt undid both of its fills by their old names.
- `blackbox.py --scenario tolerated --fix` passed once, with 458 orders.
- With eight of the fixes taken out together, eleven of the tests on virtual time failed.

The cost of a write for each rejection was not measured.

## A second look, on real processes
Four QuickFIX sessions, two with ResetOnLogon, traded at two daemons of a small venue. What they booked by ExecID was held against the daemons' listings, and not against the ledger.

| what was done | what was seen |
| --- | --- |
| 171 orders through 10 `kill -9`, and lines that went deaf or were cut, in two runs | all 82 fills were booked once. Each TransactTime was its slot's close, by one schedule |
| a backup that lacked 101 orders | 36 stayed pending: [F13](bugs/F13-the-sixty-fifth-lost-order.md). With its fix none did, and the fill that was lost in flight came |
| 3,000 orders, nearly all bad, from two sessions | answered in 7.9 s. The daemon sent 292 bytes in each slot before, during and after. The moments of sending were not measured |
| a halt by `collude` after 16 fills, with the Trade Cancels lost in flight, and then a restore of each daemon | every session had one Trade Cancel for each void fill of its account |
| 40 `kill -9` across the 12 ms in which a real journal of format 1 is moved into empty records, 37 of them before it was deleted | each next start gave the same numbers and reports |

**What does not hold to the letter.** A backup cannot know what was said after it was made. [F13](bugs/F13-the-sixty-fifth-lost-order.md#what-a-restore-still-got-wrong) has what was later done about these.
- An id that was told Canceled, or whose fill a halt has undone, is told Rejected if the backup lacks it and the engine resends it. Both say that nothing traded.
- An engine that resets its numbers resends nothing. Six of its orders that the backups lacked stayed pending, as it never asked for their status. A fill among them would have stayed untold.
  Sending found fills to every session would have two engines book one fill.
- A rejected id that the backup lacks, and that comes again with no flag, cannot be told from a new order.

Two tests had lost checks in their move to virtual time, and have them back: the ExecIDs of a void fill's two reports, with no Trade Cancel for another session, and an order of which only the spare slot is void.

## Where its tests are
`scripts/test venues another_engine` trades through hotfix on a real venue while it cuts the line and kills the daemon. hotfix cannot send a Password, so the test adds that field on the way.
`crates/gateway/src/fix/tests` runs on virtual time, and `desk/schedules/fix.rs` puts two engines at each of 40 daemons through drawn crashes, restores, cuts and halts.
