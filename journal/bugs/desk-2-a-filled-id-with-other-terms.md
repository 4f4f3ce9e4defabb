# desk 2: after a restore, an id that had filled traded again with other terms

**Found by** outside testing of a trader's daemon, at f41fdff8.

**How it showed.** An order filled after the backup. Its id came again with a limit a cent away, and an id for 50 lots bought 100. A test showed the same for a lost block's id as a plain order's.

**Cause.** A found order barred an id only if its terms matched too.

**Fix.** A found fill bars its label whatever the terms, for orders and parents alike, unless the id is dated after it. The same run now buys 50 lots.

**Tests.** `desk/tests/ids.rs`.

**Cost.** Some fresh ids that are not dated are refused: 2.4% after 100 found fills, 22% after 1,000, and 91% after 10,000. `quillmark trust-ids` ends that, and this guard with it. [The options](../ids-after-a-restore.md) are apart.
