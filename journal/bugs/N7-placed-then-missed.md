# N7: a placed order ended as missed

**A new account, with no fault at all.** Nodes sign receipts for a trader as soon as it is admitted, but a run reads its packet only once the stock has turned over. So for up to 120 slots its orders were `placed`, and then `missed`.

Now the daemon of an account that is not in the genesis file takes no order until a result's roster has had the account. It is not ready meanwhile, and says why. The client likewise reports no such account as placed. The tests are
`a_new_account_is_told_that_it_cannot_take_part_until_a_result_has_it` and `a_placed_order_is_not_missed_when_nothing_goes_wrong`. It costs such a daemon a wait for one result at each start.

**Two corrupt nodes and the relays.** The relays pass a packet to one honest node and to the two. Those give the relay their receipts in time, and the ledger too late, so the seal lacks the packet.

Nobody can be fined for that, since an honest node on a slow link does the same. Nor can the seal wait for them, or two silent nodes would stop every slot. Nor can `placed` wait for more receipts: with four nodes down there are
only three. So the order does not fill, and what was wrong is its ending. It is now `expired`, which the daemon says only with the slot's certificate in hand, and a path which shows that the slot lacks the packet.
That is the order's signed no-quote. The test is `a_placed_order_that_the_certified_slot_lacks_has_expired`.

**What is left.** Such an order never reached the market, and nobody pays. `a_placed_order_is_not_missed_unless_a_node_pays_for_it` shows that, and is expected to fail.

**Why no rule can mend that.** The seal must go ahead without two nodes. So it cannot tell this run from one in which the two are honest and cut off from the ledger, where nobody may pay. That leaves serving the packet on the one
listing that the seal has. But a tag convinces only its own node, so one listing may be a corrupt node's forgery, and would trade the account's money on words that it never sent. A signature on every packet would end that. It would
not end the fault: with the honest node late too, which a network may do, the seal has no listing at all. Only calling an order placed once it is sealed would, and the requirements define it by three receipts. The order does get the
signed ending that the requirements ask for.
