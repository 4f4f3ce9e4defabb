# A claim is keyed by terms and label

## The problem
An order claims a run of slots, so that any backup can tell whose a fill is. Claims were keyed by terms alone, so an order waited for every earlier one with its terms. Outside testing showed that these waits pile up:
277 slots after twelve replacements between two prices, and an hour after a double click. Packets already held 12 bits of the id, which the desk used only after a restart.

## The design
- Orders with different labels never wait for each other. The client reports no label for a packet that it remembers, so the desk takes that of the try which it has out in that slot.
- A **twin**, with the same terms and label, begins where the older claim ends now. Claims never grow, so no wait piles up. If its first slot is 48 or more away, it is refused at once.
- The 48 slots after which an unserved order ends are a window like that of its retries: each slot that served another order adds one, up to 128. Both count only certified facts, so every backup agrees.

## Options, turned down by reasoning and not built
- **Have the client read every label.** That is a square root for each account in each slot, in crowds of 40,000 too, for a fact that the desk has.
- **Let a twin move up as the older claim shrinks,** as all alike orders did. That took three functions, and was where a waiting order could lapse with no try.
- **Give each free slot to the order nearest its lapse.** Tries are with the client up to 12 slots ahead, so on a full desk that buys one more try, at 45 slots. A second missed turn would still end the order.
- **A longer fixed lapse.** Each cancelled order would stay in every write for 176 slots, on an idle desk too.

## Costs
- A twin of an order that has retries is refused. Among 10 identical resting orders that happens in about 1% of batches, and among 32 in 11%. Before, a second identical Day order was always refused.
- On a busy desk a cancelled order's claim stays in the records' mark for up to 176 slots, where it stayed 48.
- A claim has one more field. Older claims have none, and keep their 48 slots.
