# A trader's snapshot was rolled back unnoticed while orders rested

**Found by** outside testing of the brakes after their first fixes.

**How it showed.** Five results after a revocation, the disk was rolled back, and the revoked token bought 90 lots.

**Cause.** Only cover names the brakes' edition, and a desk with resting orders sent none.

**Fix.** After each change one packet is cover, and again until a result has held one (`client/src/edition.rs`).

**Test.** `a_new_edition_reaches_a_result_though_every_slot_has_an_order`.

**Cost.** An order in that slot takes its next, or is missed if it has none.

In the outside script the daemon was held. The script then exits with 2, as it wants no packet to be cover.
