# X5: an audit of a running archive called expired proofs missing

**How it showed.** A venue was older than proofs are kept, and one node was down. An empty archive was started, and audited 20 s later: `UNVERIFIED slots 0 to 119: the proof ... is missing`, and exit 1.
After a restart of the archive the audit passed. Two earlier sightings with all nodes up fit the same cause, but were not shown to have it.

**Cause.** The archive and its auditor had different rules for expiry, and the auditor's rested on the archive's progress.

- The auditor excused a proof only below the manifest's `proofs_from_slot`, which moves when proofs are deleted.
- Deleting stops at the first list of wanted proofs that is still open. An empty archive wants every proof, and with a node down it gave one up only after 75 minutes.
- A list was as young as its segment's last block, so it could not tell which of its proofs had expired. That was [Q4](Q4-an-archive-that-starts-fast.md)'s open part.

**Options.**

| option | why, or why not |
| --- | --- |
| the auditor goes by the genesis file's time alone | an outage or a set-back would then excuse proofs that the archive still owes, and so would a longer `keep_proofs_hours` |
| the archive drops a list the moment that it expires | leaves a race of seconds with the auditor, and loses a tape's proof that a later result shares, without asking once |
| a number of seals for each proof in a list | a new format for `wanted/`, and a reader for the old one |
| **one rule for both, by seals, and a list for each block** | chosen |

**Fix.** `Expired` (`record/src/expired.rs`) is that rule. The auditor applies it to the archive's certified last block and the time that it promises, and the genesis file's time must have passed too.
The archive gives an expired proof no further round, and `proofs_missing` forgets one when it expires. A tape's proof is asked for again by a result that comes over four slots after the first to stand on it.

**Tests.** `an_archive_need_not_say_that_a_proof_has_expired`, `an_empty_archive_soon_stops_waiting_for_proofs_that_have_expired`, and `an_expired_proof_is_not_missing_though_its_segment_has_proofs_that_are_still_kept`, which was expected to fail.

**Cost.** A list is written and deleted for each result, where it was for each two seconds: by reckoning, one more request to the store in a slot. The lists' encoding is unchanged.

**What is left.** An archive that is still catching up shows nothing certified beyond its last block. An audit of it counts age from there, and so can ask for proofs that the real ledger has let expire.
To go by the auditor's own clock would let a fast clock pass an archive that has no proofs.
