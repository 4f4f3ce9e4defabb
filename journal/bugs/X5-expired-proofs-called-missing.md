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
| the archive drops a list as it expires, and the auditor stays as it is | leaves a race of seconds between the two |
| a number of seals for each proof in a list | a new format for `wanted/`, and a reader for the old one |
| **one rule for both, by seals, and a list for each block** | chosen |

**Fix.** `Expired` (`record/src/expired.rs`) is that rule. The auditor applies it to the archive's certified last block and the time that it promises, and the genesis file's time must have passed too.
The archive drops an expired proof unasked, and `proofs_missing` forgets one when it expires. Both wait four slots more, for the results that share its tape. A tape's proof is asked for again by a result that comes over four slots after the first to stand on it.

**A first fix that failed.** It gave each expired proof one round, in case a later result shared it. Its tests on virtual time passed, and the run on real processes did not: slots 0 to 112 were excused, but 113 to 118 were missing, and 336 proofs were still wanted.
A round ends with the relays, which take one request at a time. By reading, they are slow to deny a proof while a node is down, and the expired proofs held all 16 places while those that the nodes still had waited behind them.
The tests had no relay. With a slow one they show the same: `proofs_that_have_expired_do_not_hold_up_those_that_are_kept`.

**Tests.** That one, `an_archive_need_not_say_that_a_proof_has_expired`, `an_empty_archive_soon_stops_waiting_for_proofs_that_have_expired`, and `an_expired_proof_is_not_missing_though_its_segment_has_proofs_that_are_still_kept`, which was expected to fail.

**Cost.** A list is written and deleted for each result, where it was for each two seconds: by reckoning, one more request to the store in a slot. The lists' encoding is unchanged.

**What is left.** An archive that is still catching up shows nothing certified beyond its last block. An audit of it counts age from there, and so can ask for proofs that the real ledger has let expire.
To go by the auditor's own clock would let a fast clock pass an archive that has no proofs.

## A second look, on real processes
The first run passes, while the archive runs and after its restart. With proofs kept for 12 slots, 34 audits in 45 s of the five slots round a running archive's line of expiry all passed.
With that archive stopped and every proof deleted, the audit excused slots 0 to 45, where the manifest gave up 0 to 44, and failed from slot 46 on.
