# Custody 9: damage was not named, and a damaged checkpoint stopped an archive

**Who found it, and how it showed.** Outside testing of the custodian's tools. An audit called a segment with one flipped bit "missing" blocks. With one in the last checkpoint the archive did not start, and named no file.

**Cause.** The audit dropped its reason when it could go on from a checkpoint. The archive read only its last checkpoint.

**Fix.** The finding names the segment. An archive starts from its last sound checkpoint and block, and [the walk](../an-archive-mends-itself.md) mends the rest.

**Test.** `a_damaged_segment_is_named_though_the_audit_goes_on_from_a_later_checkpoint`, and the seeded tests in `archive/tests/archive/mending.rs`.

**Rerun.** That part of its script passed in three runs of three.

**Cost.** A start verifies the certificates of the blocks since its checkpoint, which it only executed before.
