# custody 6 and 7: a flipped bit in the report or the books was believed

**Found by** outside testing of the custodian's tools.

**How it showed.** One bit in `report.json` gave "Pay" on slots that nobody had verified. One in `books.jsonl` listed a deposit of 100.00 as 900.00, and another had every command wait for an instruction that did not exist.

**Cause.** Neither file had a checksum, a booked verdict overrode the ledger's, and that wait had no bound.

**Fix.** `custody/src/checked.rs` gives JSON documents and lines a `sum`. The books, `report.json`, `accepted.jsonl` and `unaccepted.json` use it. The auditor's `place` and a daemon's `account`, which now holds its tenure too, are caches: they go through `FolderDisk`, and are found again if damaged.
Books whose verdict differs from the ledger's are refused, which also covers lines that were damaged before they had sums. The wait ends after 30 s.

| option | verdict |
| --- | --- |
| chain the lines' sums | it would show a line that was cut out. But commands add lines side by side, and one line could no longer be mended from a backup |
| take any line that ends early for a torn one, as before | a flipped closing quote, or a zeroed sector, looks just like that |
| cut a torn tail off before writing | the file would no longer only grow, which a live copy relies on |
| end a torn tail with one marking byte | chosen |
| rewrite old books with sums | a second way to write the file. One line that seals those above it does the same |

**A wrong guess.** Old lines at first had their zeros filtered out, as before. The test then found a zeroed sector that began in an old line and swallowed the seal, which read as a torn line. Zeros may now only end a line.

**Left.** Zeros over the very end of a log, or a cut, read as an older copy. A power cut leaves the same bytes, and old books are safe.

**Tests.** `a_flipped_bit_in_any_of_a_custodians_files_is_named_or_changes_nothing` was seen to fail first. `custody/tests/damage.rs` flips every bit, zeroes every run, and crashes twice at every pair of bytes, in new logs and in those of format 1. Also `old_books_whose_verdict_is_not_the_ledgers_are_refused` and `a_damaged_note_gives_no_other_account_or_tenure`.

**Cost.** 25 bytes a line. The older program cannot read books that this one has added to.

The report's script looks for `"taken":0}`. It was run from a copy that looks for `"taken":0,`, as the sum now follows.

Commands, in seconds: the median and range of five, on three cores shared with the venue, on a busy host, with these crates at opt-level 1. The differences are within the noise.

| lines in the books | command | before | after |
| --- | --- | --- | --- |
| about 10 | `transfers` | 1.08 (0.67 to 2.77) | 1.26 (1.11 to 1.61) |
| | `deposit --no-wait` | 1.98 (1.27 to 4.48) | 1.51 (1.34 to 1.89) |
| 100,000 | `transfers` | 2.19 (1.86 to 3.33) | 2.49 (1.73 to 3.96) |
| | `deposit --no-wait` | 3.01 (2.50 to 5.45) | 3.49 (2.40 to 4.46) |
