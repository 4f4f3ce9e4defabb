# KN1: servers pruned history that no archive had

**Who found it, and how it showed.** A reading of the manual against the promises. If no archive ran for `keep_minutes`, blocks and proofs were gone for good. The manual warned of it.

**Cause.** Validators and nodes pruned by age. They knew how far their archives had got, and used that only for an alarm.

**Fix.** They delete only what their archives say that they hold, and have slots refused when room runs short. `no_archive` gives the old pruning. [The decision](../history-waits-for-its-archives.md) has the options.

**Test.** `old_blocks_are_deleted_only_once_every_archive_has_them_or_one_does_and_room_is_tight`, and the three in `node/tests/node/pruning.rs`. Tests and scripts that rely on pruning with no archive now set `no_archive`.

**Rerun.** On real processes with `keep_minutes = 1`, the only archive was away for over four minutes, and the disk was then made short. Orders were refused. Once the archive was back, all were healthy within 21 s, an order filled, and every slot verified. In another run a node's proofs grew for some slots after the first refusal, and then stayed at 110 to 113 files for 18 slots.

**Cost.** Disk while an archive is away, and in the end trading. There are new messages between servers and archives.
