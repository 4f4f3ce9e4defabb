# M16: the last resort could not read the ledger from an archive

**How it showed.** In two runs on real processes, each twice out of two.

- Three nodes and a validator stopped. The rest filled 500 lots, and were then lost, but for the archive. `balances --no-other-copy --ledger validator0/data --archive archive0` gave 2,000,001 lots where the trader had been told of 2,000,501, said that all added up, and exited with 0.
- Every validator's disk was wiped. All seven nodes were whole, and the archive's audit passed. No flag gave the balances.

**Cause.** One for both. The ledger was read only from validators' folders. An archive holds the same certified blocks, and was opened only for old verdicts or a missing state.
[M4](M4-a-ledger-that-is-too-old.md) had argued that the first case had no fix, but that holds only if no archive is left either.

**Options.**

| option | why, or why not |
| --- | --- |
| `balances` refuses if the archive's headers have a later result | mends the first run, and loses the balances in both |
| a command that turns an archive into a validator's folder | one more step, which a person can leave out, and then the first run stands |
| **`--ledger` takes an archive too, and `--archive` implies that** | chosen. Everything that is named is read, and the furthest wins |

**Fix.** `reader/copies.rs` reads folders and archives, and `Record::advance` takes a ledger through an archive's last sound checkpoint and the certified blocks after it.
An archive goes on from wherever another copy has got to, so one fills another's hole. If an archive names a later block than can be reached, the command refuses, and no flag overrides that.
It goes by the names there, which nobody has signed: a damaged segment has nothing else to go by, and all that a false name can do is get its own archive left out.

A validator's folder had the same fault: with `--no-other-copy`, one with a damaged file of blocks was read up to there, though its later files showed more. It is refused by the same rule
(`a_validators_copy_with_blocks_beyond_a_damaged_one_is_refused_until_an_archive_fills_it`). Only certified blocks count for that. Votes in `consensus/` for a block that no copy has do not, as a power cut can leave those.

An archive counts for no validator. It stores blocks up to two seconds late, and signs nothing, so it cannot show that no later result came. Alone it takes `--no-other-copy`.

**Tests.** `the_ledger_is_no_older_than_an_archive_that_was_given_by_either_flag`, `an_archive_gives_the_ledger_and_counts_for_no_validator`, `an_archive_with_blocks_beyond_a_hole_is_refused_until_another_copy_fills_it`
and `the_ledger_is_read_from_the_last_sound_checkpoint_and_never_from_a_forged_block`.

**Cost.** An archive that is ahead of the other copies is executed from its last checkpoint, which is at most 300 slots. One that is behind costs a few listings.
An `--archive` that cannot be read fails the command, where it once mattered only if it was needed.

## A second look, on real processes
Both first runs pass. `the_ledger_is_no_older_than_an_archive_that_was_given_by_either_flag` fails if `--archive` is left unread.

We gave the last resort and `estate` 25 sets of copies of one venue: whole, 34 slots stale, mixed, and with a middle or last file of an archive or a validator deleted, cut or changed by a bit.
Each gave the last result or refused, unless every copy was stale. Then the last resort refused, and so did `estate` with a node's or the custodian's folder. With the genesis file or a trader's folder it has nothing to go by, and wrote the old estate.
An archive whose last segment is deleted passes for one that stopped sooner. An estate from an archive has the same balances as one from the validators, and another hash, as it ends at an earlier block.

**Three backups and an archive passed for enough.** The validators' copies ended at block 410 and the archive at 876, and no `--no-other-copy` was asked for. But the balances then rested on the archive alone, which may lack the last two seconds.
One of any three validators is honest and has signed the last block, so at most two copies that end before it now count. To count none of them would refuse a validator that had only stopped early.
The same copies are refused since, and `three_copies_that_all_end_before_an_archive_do_not_show_that_nothing_came_later` checks the count.

## The rest: an old estate
If every copy was an old backup, `estate` wrote an old state when given the genesis file or a trader's folder. It also said nothing of a deposit that the books lacked.

A daemon's records do say how far it has heard, so `estate` now checks them, and with the custodian's folder it warns of such a deposit. The genesis file alone still has nothing to go by, and cannot have.
What mends the kind is that an estate does nothing until `succeed` takes it. Each validator works it out again with its own data, and three must endorse it, so one that is honest has signed the true last block and refuses.
So does every node, archive, daemon and custodian that has seen more. `no_folder_goes_to_a_rival_or_to_an_estate_that_is_too_old_and_a_move_that_was_cut_short_is_repeated` tries each.
The cost is one more reading of the ledger at each validator. A successor keeps the unknown deposit, and pays nobody until a person accepts it.
