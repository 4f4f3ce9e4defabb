# Custody 3, record 3: old evidence was never drawn up again

**Who found it, and how it showed.** Outside testing of the custodian's tools, and of the whole system under faults. An evidence file that was deleted as the manual said did not come back.

**Cause.** A start drew evidence up only from a fixed number of blocks before the last checkpoint.

**Fix.** Each slashing's file is checked by [the walk](../an-archive-mends-itself.md). The copier's three repairs are gone.

**Test.** `an_archive_that_is_alone_makes_again_what_its_blocks_give_and_names_the_rest`.

**Rerun.** That part of the script of custody 3 passed in three runs of three. The script of record 3 was not run again.

**Cost.** Evidence of a silence that the copier saw only a part of is filed some seconds after its block.
