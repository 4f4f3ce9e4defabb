# X4: an archive that was filled from another failed its audit

**How it showed.** Outside testing of the operator's tools started an empty archive beside another, on a venue that was older than `keep_proofs_slots`. It filled its hole and was healthy.
Its audit said that old proofs were missing, where the other's passed. A restart cured it. By default it would have lasted almost a week.

**Cause.** The worker that expires proofs stepped over the hole, and waited for the segment after it to come due. The older blocks that were then copied in, rightly without their proofs, were not looked at. So the manifest went on promising those proofs.

**Fix.** While it waits for a segment that follows a hole, it looks whether an earlier one has appeared (`archive/src/expiry.rs`).

**Test.** `the_proofs_of_a_hole_expire_once_it_is_filled_and_not_only_after_a_restart` fails without the fix.

**Cost.** One more look at the list of segments every two seconds, while there is such a hole. The manifest still moves by whole segments, 64 every two seconds, so an audit straight after the filling can be too early.
