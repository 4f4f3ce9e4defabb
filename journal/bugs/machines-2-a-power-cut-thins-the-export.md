# Machines 2 and desk 7: a power cut or a full disk took things out of an export

**Found by** outside testing of disks and power, and of the trader's daemon.

**How it showed.** After a power cut, a maker's fills had lost `proved`, and everybody's their mark-outs, for good. After a full disk, a fill was dated 1970 and left out. `fills` exited with 0 each time.

**Cause.** References, proofs and times were in `data/slots`, which had no sync and no checksum, while the synced mark counted those slots as read. By reading, a live copy that took `slots` first lost the same.

| option | why not |
| --- | --- |
| sync the file before the mark | one more sync in each slot, and a live copy still loses cells |
| read slots with empty cells again at a start | it needs an archive after 300 slots |
| every slot in the records | about 10 MB a day, which each start would check |
| **in the records, only the slots that an export needs** | chosen: those with a fill, and those 1, 10 or 60 after a fill or an unread slot |

**Fix.** They go in the transaction that counts the slot as read. The first start moves what is needed out of the old file, drops a time that was cut short, and removes the file.

**Tests.** `the_log_alone_gives_a_makers_proofs_and_mark_outs_in_whatever_order_the_slots_came` and `the_records_of_format_2_export_what_they_did_even_if_a_full_disk_has_cut_a_time_short`. `power_cut_loses_proofs.py` passes. Desk 7's script reads the old file, and was not run.

**Cost.** Up to four rows for a fill, and for a maker one more sync when a slot with a fill is proved. What an earlier power cut has emptied stays empty.
