# M12: one damaged block in the archive ended the auditor at every start

**How it showed.** With one bit flipped in `--archive`, the custodian's auditor exited with "the next block's certificate is bad", though the validators had the block.

**Cause.** The archive's blocks were passed on unchecked, and the auditor takes a bad block as its source's failure.

**Fix.** A record checks each block and checkpoint that it gives, and a bad one is one that it lacks. The auditor then asks the venue, and if nobody has the block, it is a gap. The same goes for a proof.

**Tests.** `one_damaged_block_in_its_archive_does_not_stop_a_live_auditor` and `a_block_that_only_a_damaged_archive_has_is_a_gap_and_stops_no_live_auditor`.

**Cost.** A record's blocks are hashed, and their certificates checked, twice.
