# KN1b: servers deleted history on a dead archive's word, or filled their disks with no `NoRoom`

**How it showed.** In outside testing of the core. One of two archives was stopped, and the other then lost with its store. Once the servers' disks were tight, they deleted what the dead one had said that it had, with three fills.
In another run the only archive was away, and all nodes halted on full disks before any had asked for slots to be refused.

**Cause.** An archive's word lapsed only while room was ample. And a server asked for refusals only once the archives were all of `keep_minutes` behind, on the belief that until then it could delete as much as it wrote.

**Fix.** A word that is a minute old counts for nothing. A server at its reserve asks for refusals once the archives are two minutes behind, or a quarter of `keep_minutes` if that is less.

**Tried, and taken out.** Noting for each proof when the ledger last named it, so that an absent archive's last word would cover it. That deleted more on just the word that cannot be trusted.

**Test.** `nothing_is_deleted_on_the_word_of_an_archive_that_has_fallen_silent`, which had asserted the loss. No test has the two minutes, and neither case was run again on real processes.

**Cost.** On a small disk, slots are refused sooner while the archives are away.
