# What a door says, and which numbers it takes

A trial of 59b94395 through the pages, FIX, Python and the command line found answers that were wrong or misleading, though no fill broke its limit. Five needed a decision.

## One time and one state for an ExecID
A drop copy that logged on late had Pending New, New and Canceled dated 10 to 25 s late, so an order was accepted after its fill. Reports were made from the present time and the order's present state.

| option | why not |
| --- | --- |
| Store each report once, and copy it | A report exists only once some session has had a turn, and a backup may lack it |
| Stamp each event with the daemon's clock | A restored daemon that sees the event again stamps it otherwise |
| **Derive the time from slots, and store only what no slot shows** | chosen |

New has the close of the slot that placed it. An ending has the close of the last slot that it rests on, or the cancel's time if that is later. A ticket gains three fields. One says whether the cancel came before the receipts: comparing the two times
would not do, as receipts may be heard on either side of the close. A halt has no time on the ledger, so a Trade Cancel has its fill's.

**Cost.** A New may have OrdStatus 6 or E at a drop copy, as it had at the sender. After a restore that lacks a cancel, that order's ending can still get another time. Tickets of older formats date New and a cancel when they were taken.

## A found fill goes to one trading session
It went to every session, so two engines booked it. Sending it only to whoever asks needs no change to packets, but an engine that resets and asks nothing would lose a fill that it gets today. Sending it to the first session to log on picks the wrong engine.
So ten bits of the label name the session. With 64 sessions a given one shares its mark 6% of the time, which is why a shared mark waits for a ClOrdID, as does a packet of an older format unless there is just one session. The choice is stored.

**Cost.** An engine that comes back under another SenderCompID gets OrdStatus 9 and no fill. The fill is still under a `found:` id.

## `101.250`
Engines pad with zeros, and much of Europe writes 1,500 as `1.500`. The command line refused every such limit, and for `100.125` its advice was 100125. Taking them all would bring back [a sale at a thousandth of its limit](bugs/desk-10a-a-thousand-read-as-one.md).
Now other evidence decides: the reading that is nearer to the reference by ratio, one that is no price or size at all, or a padded limit beside the size. A comma as a list's separator was considered as evidence and dropped, as people there also type `1.000` into such files.

**Cost.** `block buy 250.000 ACME --limit 101.25` is still refused, with both readings. So are such amounts in transfers and in settings, where nothing tells them apart, and an asset's very first price in a feed.

## A preview's worst price
With `limit_bps` five of 20 legs filled beyond it. Fixing the limit when the parent is taken would not help, as the preview is an earlier call, and would end a documented behaviour. `worst_price` and `cash_needed` are now true bounds, or null, and the old figures are `limit_now` and `cash_now`.

## What a rule charges
A rule of 20 bps charged 29, and one of 0.5 charged 92 at a price of 1.09. Withholding quotes beyond the ladder's end would stop all trade in the smallest band of any asset under 85 cash units, where one unit is the tightest market there can be, and traders' limits already bound their fills.
So quotes stay, and `rule check`, `rule show`, the page and `genesis` say what rounding adds. Finer ladders for each asset are the cure, and are not built.

With a cap that has room for one slot's quotes, the page said "not quoting" in 22 of 70 looks. In a run on busy cores after the change, the next packet was empty at 46 of 70 looks, and the page said so at 2. That run also had slots with no quotes.
