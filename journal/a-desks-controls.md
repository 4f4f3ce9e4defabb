# A desk's controls: limits, halt, cancels, tokens and FIX for an order management system

## The problem
Tried as a desk would use it, the daemon bought 100 lots with a limit of a hundred times the reference, had no kill switch but stopping (which is public), answered a stop with `queued` whether or not it had worked,
gave everybody who could see the page the right to trade, and rejected an ordinary FIX order for its Account. 39 of QuickFIX's 55 applicable acceptance definitions passed.

Nothing under "passed over" was built, unless it says so.

## Limits
They are checked in `Blotter::take`, which every door calls, after the id is looked up. So sending an order again still shows it while a limit is reached or the desk is halted.
- **A sale is valued at the reference** if its limit is lower. By its limit, `sell 5000 --limit 0.01` is worth 50.
- **The day's value is in the mark,** added to as each order ends, by the day of its slot. Found fills pass the same place, so a backup comes to the same sum. Summing the history at each start was passed over: an order can rest a week, so that is up to 600,000 entries.
- **What cannot be checked is refused,** as `not_ready`. A dated id is taken while slots are missing, but not under a `day_value` if they are today's.
- **The file is read again only on request.** Watching it would read an editor's half-saved file, and a restart is public. An empty file is an error for the same reason.
- Passed over: checking each try of a resting order again. It would end orders for a reference that is briefly stale.

## The halt and the tokens are files
In the mark, a backup of `data/` would end a halt and bring a revoked token back. A backup of the whole folder still does. The halt is written after the cancels have reached the client, so a slow disk holds none up.
`ready` stays true in a halt, as `/health` may be watched from outside.

## Cancel
A resting order's next try is given when its last verdict comes, which is close to the next freeze. So most cancels meet a try that has gone, and an instant "too late" would mostly be followed by no fill.
The result is therefore read off the ending: unfilled is `cancelled`, anything else `too_late`. HTTP waits for it. FIX and the stream have their own ways to say pending.

## Replace
The plain way is cancel, wait, submit. But the new order can then be refused after the old one is gone, and FIX would need that wait on disk. So the replacement is taken first, in the write that stops the old order, and is held until that ends unfilled.
A later life sends nothing, so no restore can fill both. One trap: replacing a held replacement would end it at once, and free the third order while the first may fill. That is refused.

## FIX
- **Day and GTD are retries with a hard last slot.** Other orders' turns lengthen `retry_slots` by up to 128, which would have traded after ExpireTime. The most `retry_slots` rose from 3,600 to 604,800.
- **A refused replace goes the way of a refused order,** and is reworded at the end. After a restore its new ClOrdID may have filled, and a plain OrderCancelReject would have said that it never went.
- **A resent mass cancel from before the start is refused,** or a restore would replay it on other sessions' new orders.
- **Account, Currency and SecurityID need `fix.toml`.** Taking any value is [T10](bugs/T10-fix-fields.md) again.
- **A drop copy is any session with a `read` token,** so there is no second list of names. It is a cursor over the orders' numbers.
- **The dictionary** is `hotfix-dictionary`'s. Linking it was tried: its `smartstring` adds an `Add` for `String`, which broke `String + &String` in our code. `build.rs` now writes it out as static tables.
  Its required fields are not enforced, as the manual's own order had no TransactTime. Only the four required header fields must precede the body, as our own scripts put PossResend last.

## What was run
- **Drawn schedules,** as new tests beside the old: 120 traders with limits, halts and replacements, and 80 over FIX with GTD, cancels and replaces, through crashes and restores. No promise broke, at the first run.
  158 orders were refused for a limit and 304 for a halt. A daemon sent the same 3,795 messages at the same times idle, trading, and cancelling and halting.
- **A running venue:** the command line, the stream, and the page in Chromium at 390 px with each role. The halt outlasted `kill -9`. The daemon sent 292 bytes in every slot.
- **QuickFIX 1.15.1 with its dictionary,** as a trading session and as a drop copy, rejected nothing: IOC, Day, GTD, cancel, replace, mass cancel and the security list, with Parties and routing tags.
- **25 variants of a limits file:** 19 gave the same limits, 1 lacked a key on purpose, and 5 were refused. For a no-break space the message is the TOML library's, and only points at the place.
- **QuickFIX's definitions:** 50 of 55 at first. Three failed on the TestRequest that followed each ending, since the rejection of a market order stands for their echo. Rejections now share one, within 5 s. A fill still gets its own at once.
  The two that are left are QuickFIX's habits: a BodyLength that is too long swallows the next message (2m), and a ResendRequest whose number is too low is served (8).
  With that, 53 pass.
- **Found by reading afterwards:** a Day order whose void slots never came would have had a Trade Cancel for each slot of the day. It gets 64 at most. The test of that showed that its first slot had two, which is mended.
- **So were these.** A `read` token could use up all 64 FIX sessions for good, so drop copies are counted apart. A resting sale of an asset that had lost its reference kept `day_value` from being checked, and so barred every order.
  It counts at the reference that it was taken at. A `read` token can still hold all 64 streams until it is revoked, or take a SenderCompID that no engine has used yet.
