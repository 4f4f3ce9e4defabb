# KN8: a resting order's limits were checked only once

**Found by** reading the manual, which admitted it.

**How it showed.** A resting sale passed `order_value` as its price rose. At f41fdff8, 90 lots that were waiting also filled after a reload had set `order_lots = 80`.

**Cause.** Only the taking of an order asked the limits.

**Fix.** Each try is checked as it is given to the client, and skipped if it fails. The client has a try many slots ahead, so one that comes to fail is called back. In the same run the 90 lots now wait, and fill once the limit is raised.

**Options.** Ending the order would let a passing spike, or a fill that is counted twice for a moment, cancel it. Counting every working order would have two that no longer fit together bar each other. A collar both ways would end an order that the market has only moved away from.

**Tests.** `desk/tests/tries.rs`.

**Cost.** An order that is barred for 48 slots ends, also if a limit could not be checked for that long. These are median times of `POST /v1/orders`, in ms, from three alternate runs with four limits. The machine was overloaded, so they show no more than the order of size.

| orders resting | before | after |
| --- | --- | --- |
| 0 to 9 | 28, 11, 36 | 40, 39, 13 |
| 20 to 29 | 19, 9, 13 | 25, 34, 16 |

**What is left.** A packet bounds a sale's price only from below, so a sale can still pass a limit on value by its price's distance from the last reference. A bound from above would change the circuit.
`a_sale_keeps_to_a_limit_on_value_though_the_price_jumps_in_its_own_slot` is expected to fail.

## Why the daemon alone cannot
This is an argument from the code. Nothing was built.

1. A slot's references are fixed two seals ahead, but relays send that announcement at once only to makers (`relay/src/reading.rs`). A trader can count on it only if a reference is old. Otherwise it has them from the verdict, after its packet has gone.
2. The ledger takes any reference below 2^26 units, however far from the last (`ReferenceBook::check`).
3. So take a run in which a sale fits its limit and must be sent, and another that differs only in that slot's reference. The daemon has seen the same in both when it prepares the packet, so it sends in both. In the second the sale fills at any price that the source likes.
4. The only safe daemon values each lot at 2^26 units, which is 671,088.64 with two decimals. That refuses the sales that the manual allows. Any smaller margin only makes the bug rarer.

A daemon could ask the validators. But 40,000 cannot, and if only those with a sale did, that would show their orders.

**What would fix it,** with the same packet and circuit: relays send every announcement to every trader, and a sale's try waits for its slot's, and is valued at that ladder's best bid.
That adds a certificate to each trader's slot, and loses the tries whose announcements are late. On the usual ladder the best bid is 0.34% to 1.35% above the reference, so it also refuses sales that the manual allows today.
It changes every trader's traffic, so it needs the capture test and a run at full size. It has not been tried.
