# A vault that could not pay raised no alarm

**Found by** outside testing of the vault, in three ways, and by its reading in a fourth.

| how it showed | cause | fix |
| --- | --- | --- |
| a chain node stopped following, and nothing was paid | a wait for an arrival never ended, and no block's age was looked at | any one wait that lasts a minute is an alarm. So is a latest block over two minutes old, or a final one two hours behind it |
| members had only dust | "no gas" needed exactly zero, and an idle round cleared the trouble | it needs ten payments' worth, and a failure stands until a later try does better |
| a token refused a payment | it was logged once | the same |
| a full node had pruned the final state, and nothing was signed | every read was in the final block | if the node refuses that, the view is the latest state less the events since |

Whatever the cause, a statement that is not brought within five turns and a minute is now an alarm, unless it waits for the cap or a pause. `status` asks its own daemon for these, so it also fails while an open venue's vault does not serve it.

**Tests.** `vault/tests/vault/on_anvil/alarms.rs`.

**Cost.** Three more calls to the chain node each second. A node that has pruned the final state is trusted to give every log.
