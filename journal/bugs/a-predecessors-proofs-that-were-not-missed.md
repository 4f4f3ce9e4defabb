# An archive was healthy without some of its predecessor's proofs

**Who found it, and how it showed.** Outside testing of the operators' tools, on fb12b59d, in two ways. In both `/health` gave 200, and an audit failed for a missing proof that the archive's peer had.

1. An archive that was rebuilt over `keep_proofs_slots` after a succession, and restarted once meanwhile, copied none of the predecessor's proofs.
2. A store from before a succession was restored and made whole. It then set a damaged proof from after the backup aside, and never asked for it.

**Cause.** The archive let a predecessor's proofs expire by the successor's seals, while an audit goes by the predecessor's own record, in which no time passes. And it missed only the proofs that the manifest promised, which was still the backup's.

**Fix.** A predecessor's proofs expire by its own end. Once `succeed` has marked its record as finished, every proof is owed up to its first result that is void or unfinished, which is as far as `succeed` audits.

**Tests.** `a_predecessors_last_proofs_are_copied_however_old_its_successor_is` and `a_predecessors_record_that_was_made_whole_from_a_backup_misses_a_proof_from_after_that` failed without it.

The tests of "an earlier format" had never reached the checksums that such a record is held to. Their predecessor has a genesis file of format 3, which the archive could read, and so it walked the record. It now goes by the format that the estate names. That showed the open bug which `an_archive_that_is_filled_from_one_which_never_had_a_proof_of_an_earlier_format_misses_it` has: only the old program can tell which proofs the old blocks name.

**Rerun.** Both scripts exited with 0, once each. The proof of the second was back after 25 s. That of its control was not back when the script's 75 s ended, but `/health` had shown the loss, and the audit just afterwards passed.

**Cost.** An archive copies and checks each predecessor's last week of proofs for good. An operator who deletes them must set `accept_losses_before_slot`.
