# A predecessor's proofs never expired

**Found by** reading (KN18, K40). At full size each upgrade left 3 TB for good.

**Cause.** Proofs expire by their own record's seals, and none come after a venue's end.

**Fix.** Once the successor's certified seals are `keep_proofs` past the estate's, the archive writes `proofs-expired` in every earlier record and deletes their proofs. It needs no rule of an old format. The old program then misses them, so `admin/src/audit/expired.rs` lists them as expired, if the record has that mark, the auditor's own clock agrees, and nothing else is wrong.

**Tests.** `a_predecessors_proofs_expire_and_are_neither_missed_nor_copied_again` and `missing_proofs_are_excused_and_nothing_else_is`. The test that they are copied however old the successor is stated the old rule. It now stops one slot short of the time.

**Cost.** For a week after an upgrade an archive holds up to two weeks of proofs. An audit of such a record reads its blocks twice. An auditor that is new after that cannot verify those slots, as with any that have expired.
