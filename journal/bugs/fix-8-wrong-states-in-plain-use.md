# fix 8: smaller wrong answers over FIX

**Found by** outside testing of the FIX connector, at f41fdff8.

| how it showed | cause | fix |
| --- | --- | --- |
| A working order was Canceled by its first ClOrdID, and a filled one by that of a late replacement | Each id had its own state | Statuses and rejects give the state of the terms in force. A replace by an earlier id names the latest, at every door |
| The status by a cancel's ClOrdID was Rejected | It was not kept | It is kept, for its session |
| Pending Replace said LeavesQty 10, and 900 filled | It had the new terms | It has the old, and the old OrderID |
| A mass cancel heard no ending of other doors' orders | It watched none | It watches them |
| A resent mass cancel stopped newer orders | Its id was not kept | It gets its first answer again |
| A staged order was rejected as from before the start | Its age was counted until it was sent, and the uptime only until the Logon | Both end at the client's first answer |

A mass cancel counts as a repeat only if it has a resend flag, and the same token, ClOrdID, TransactTime and selection. By the id alone, a button that always sends one id would have worked once.
The Logon's own time would not do for the staged order: it may have waited in the socket, and an order from before the start would then be taken.

**Tests.** `fix/tests/chains.rs`.

**Cost.** One row in the records for each cancel and each mass cancel, for good.
