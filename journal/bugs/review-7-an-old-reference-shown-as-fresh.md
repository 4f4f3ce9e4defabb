# review 7: one relay could pass an old reference off as fresh

**Found by** a review of the code, at f41fdff8.

**How it showed.** By reading: if the first relay dropped the announcements, prices of 11 to 29 slots reached `quotes`, `collar_bps` and `limit_bps`.

**Cause.** Only an announcement has ages, and a standby relay sent none. Nor did any relay send one to a client that was away when it was made.

**Fix.** Both relays send it, and keep it with its slot. The client takes them in any order.

**Test.** `a_first_relay_cannot_pass_an_old_reference_off_as_fresh`, and the test after it.

**Cost.** One more certificate for each trader and slot, while a reference is old.

**What is left.** Both relays together still can. Ages in each verdict would end that, but would change what every archive holds.
