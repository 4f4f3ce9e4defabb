# A member's own daemon replaced its pause

**Found by** outside testing of the vault. With blocks of 12 s the custodian paused as payments became due. Its daemon took the pause's nonce, raised the fee, and evicted it. The payments went out.

**Cause.** The daemon counted from the last mined nonce, to replace its stuck transactions, and took any that was pending for its own.

**Fix.** It replaces only what the node still has under a hash that it sent, and waits behind anything else. `pause` and `veto` take the nonce of its first pending payment, at twice the fee, and are sent again if the node drops them. `vault/src/program/outbox.rs` has both.

**Not chosen:** a second key for payments, which each member would have to make and fund; a lock on the folder, as a hung daemon would then hold a pause up.

**Test.** `a_pause_goes_before_its_own_daemons_payments_and_is_never_replaced`.

**Cost.** One more call for each payment, and a small file. A daemon that has lost the file cannot replace what it sent before, and raises an alarm if that is stuck.
