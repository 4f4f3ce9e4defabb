# Each export read the whole history

**Found by** reckoning (K37): `fills` would pass its 30 s at 17 million rows.

**Fix.** Each run of 1,024 entries has a row with the first and the last slot of its fills, which is written in the same transaction. An export reads only the runs that meet its day. Rows by day would need each slot's date when it is written, which a daemon may not know yet. Runs need none, and a fill that an archive supplies late widens just one.

Records of format 4 have no such rows. A run without one is always read, and each commit of an entry makes up one. So no migration is needed, and 17 million rows take about five hours of a maker that trades in every slot. Until then an export is as slow as before.

**Test.** `an_export_reads_only_the_entries_of_its_day_once_older_records_have_been_indexed` counts the entries that are read: 15,000 before, and under 7,200 for a day of 5,000 after.

**Cost.** One lookup and one parse for each entry that is written, and a small row in each commit with a fill. While older runs lack rows, such a commit also reads 1,024 entries.
