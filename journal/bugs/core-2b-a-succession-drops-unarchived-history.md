# A succession dropped history that no archive had

**Found by** outside testing of the core, at 33911c61.

**How it showed.** The archive was down for the old venue's last minute. At the successor it was healthy, though it lacked 21 slots with four fills. The manual then had the nodes delete the only copies of those proofs.

**Cause.** An archive seldom has a venue's very last blocks, so it owed only those that it had had. Nothing could give it the rest.

**Fix.** An archive's `succeed` asks the old venue's program whether its record ends with every result and proof. If not, it marks the record, which fails `/health`. It takes blocks from `--ledger`, proofs from `--proofs` and evidence from `--evidence`, and removes the mark once that program's audit of the last slots passes. Nodes keep their old data until the archives are healthy.

**Test.** `a_lived_in_venue_loses_no_history_though_its_archive_was_away_for_its_last_results`.

**Cost.** An archive's `succeed` needs the old format's program, and works out an estate. Mending a small venue of 65 slots took 7 s, on a loaded machine. The blocks that it takes bring no committee files to a record of an earlier format. An archive that is later filled only from a marked one is not marked.

**Options and wrong guesses.** Owing every block would make each archive unhealthy after a clean stop. Refusing to move would help only before the endorsements. It first seemed that this program could not add to an older format's record. But a validator's file is a list of blocks, and a segment is that list and one more, so no block need be read. The first version took no evidence, and its test failed when a fine fell in the missed blocks.

**Still owed.** The script that showed it has not been run again, and the new tests were not run without the fix.
