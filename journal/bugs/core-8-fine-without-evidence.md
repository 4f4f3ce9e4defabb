# Core 8: a fine whose silence spanned an outage had no evidence

**Who found it, and how it showed.** Outside testing of the core servers. The nodes were stopped in turn, the archive was restarted during their outage, and the first to stop was later fined. That archive never had the fine's evidence, and failed its audit.

**Cause.** A restart read back a fixed number of blocks for the headers of a silence. Blocks go on while too few nodes are up for a silence to count, so it can begin any number of them earlier.

**Fix.** [The walk](../an-archive-mends-itself.md) reads four times further back each time, until the evidence is whole, or it meets a hole or the silence's first slot. The copier has such a block walked at once.

**Test.** `a_silence_has_its_evidence_however_many_blocks_ago_it_began`.

**Rerun.** Its script has not been run against the fix.

**Cost.** Such a file comes some seconds after its block, and takes a reading of the whole outage.
