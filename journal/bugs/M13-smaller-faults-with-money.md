# M13: an alarm that ignored `keep_gb`, two wrong exit codes, and a follower that stopped asking

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| with a small `keep_gb`, healthy validators pruned blocks that no archive had | `Unarchived` counted only minutes | it also fires when what is unarchived takes a quarter of `keep_gb` | `history_that_fills_its_budget_is_kept_for_less_time`, and the runbook's test below |
| a credited deposit exited with 101 on a closed pipe | `println!` | see [K21](K21-closed-pipes.md) | the runbook's `all_that_was_credited_is_in_a_balance_or_owed_or_paid` |
| a repeat with `--no-wait` said "no verdict yet" of a withdrawal that was not covered | it never looked | it gives a verdict that is known | the same |
| a follower asked again for only 64 missing results, until it was restarted | each holds a large statement | it keeps the others' hashes, asks for those, and goes back to its place when some come | `a_follower_keeps_asking_for_every_missing_proof_however_many_there_are` |

**Cost.** A validator lists its ledger's folder every five seconds. A follower that goes back is behind the tip until it has read those blocks again.
