# Custody 3, record 3: old evidence was never drawn up again

**Who found it, and how it showed.** Outside testing of the custodian's tools, and of the whole system under faults. An evidence file that was deleted as the manual said did not come back. Later testing of the core found a fine that never had one, as its archive had restarted during a long outage of the nodes.

**Cause.** A start drew evidence up only from a fixed number of blocks before the last checkpoint. A silence can also be longer than that, as blocks go on while the nodes are down.

**Fix.** Each slashing's file is checked by [the walk](../an-archive-mends-itself.md), which reads ever further back until the silence is whole. The copier's three repairs are gone.

**Test.** `an_archive_that_is_alone_makes_again_what_its_blocks_give_and_names_the_rest` and `a_silence_has_its_evidence_however_many_blocks_ago_it_began`.

**Cost.** Evidence of a silence that the copier saw only a part of is filed some seconds after its block.
