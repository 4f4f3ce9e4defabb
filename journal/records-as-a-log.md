# A daemon's records as a log

**Problem.** The manual has users copy `data/` while the daemon runs. The records were a redb file, which reuses a page two commits after freeing it, so a copy that took a tenth of a second often did not open ([desk 1](bugs/desk-1-a-live-backup-does-not-open.md)). A flipped bit in a row was believed ([files 1](bugs/files-1-a-flipped-bit-in-the-records.md)).

Only the chosen design was built. The others were judged by reading.

| option | why not |
| --- | --- |
| a `backup` command | every backup job that follows the manual stays broken |
| pin redb's pages while a copy may run | it bounds the copy's time, and bloats the file |
| a log, with its index in memory | memory grows with the history |
| a log, with an index that each start makes anew | a start then takes as long as inserting the whole history |
| a log beside `records`, which stays a redb file | an old backup that is copied over the folder would lose to the log, and the old program would write rows that the new one drops |
| **`records` itself is the log, and redb is an index beside it** | chosen. The old program refuses it, and harms nothing |

## What had to be settled
- **Postscripts.** A copy may read the log before a transaction and the postscripts after it, and then they are of no use. They used to hold any change of the mark alone, a maker's pull among them. Now they hold only a mark that has moved on through idle slots, and every 32nd slot is logged.
- **A torn last frame, or a flipped one.** Dropping any bad last frame would let one bit take a confirmed order. A power cut leaves a short file or sectors of zeros. So a last frame with neither, and with a sound header or a sound body, is damage. A file system that shows stale bytes after a power cut could thus get a refusal where a start would have been right.
- **Compaction.** A thread of its own would work at the moment of sending, and only when there have been orders. So it goes 256 KB with each transaction, on the office's thread. Each frame has the whole mark. Logging only the changed claims was not needed: compaction bounds the file.
- **An export from old records.** At first `fills` turned a stopped daemon's records into a log, and outside testing of the fix found that the old program then did not start. It now reads a copy.
- **A full disk.** redb had spare pages in its file. The log reserves 1 to 2 MB beyond its end instead.

## Cost
One run of each program, in turn, through HTTP, on four cores that the venue shared, and a disk that other work kept busy. The times are rough.

| | f41fdff8 | now |
| --- | ---: | ---: |
| an order is taken, median of the first 100 | 12.7 ms | 10.9 ms |
| the same, the last 500 of 2,600 | 12.2 ms | 11.2 ms |
| the slowest of those 2,500 | 662 ms | 319 ms |
| from a start to the first answer, with 100 and 2,600 orders | 148, 125 ms | 314, 286 ms |
| the same with no index | | 205 ms |
| the same with the old format's records, once | | 2,481 ms |
| files, with 2,600 orders | 1.8 MB | 5.1 MB, of which 2.2 are the index |
| written in an idle slot | 11 KB | 8 KB |

A start reads the whole log and the whole index. Records of gigabytes were not timed.

## What is left
- A tool that opens `records` anew for each part can span a compaction. Its copy is refused as damaged.
- A maker renames its empty file `edition-N` at each streamed rule, so a copier can find that it has gone. The copy restores without it, but `cp` exits with 1.
