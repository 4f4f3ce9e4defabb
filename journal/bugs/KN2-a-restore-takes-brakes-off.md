# KN2 and M15: a restore took a daemon's brakes off

**Found by** reading what the manual admitted: "pull again".

**How it showed.** A backup of the whole folder, or `data/` on a new machine, lost the halt, tightened limits and revocations. The `rule reset` that a maker's restore calls for emptied its caps' windows, and its pulls by name were gone. A maker that was reset early could halt again.

**Cause.** No file meant no brake, and one word, `reset`, had two meanings.

| option | why not |
| --- | --- |
| hold on any copied or empty records | a restore of `data/` alone leaves the brakes' files as they are. Every such restore would need a person for nothing |
| hold after every crash | it would close M15, but no restart would trade by itself |
| **hold only if the folder itself may be old** | chosen |

**Fix.**
- `line/hold.rs` has the signs, and `quillmark confirm-brakes` ends the hold and nothing else.
- A trader's cover names the edition of its brakes, in 15 bits of the veiled word that used to be zero. Earlier programs read that as saying nothing. A maker's edition now covers revocations.
- A maker's pulls by name, stops, jumps and halts by a cap are kept in the folder too.
- The reset after a restore ends the halt, and leaves the caps. It answers for every earlier slot, read or not.

**A wrong guess.** At first cover named a count, and any count up to the folder's own was taken for its past. Outside testing of the fix read two holes in that: a standby counts on from the same number, and a start that fails reaches the count of a halt that a snapshot lacks. So each number is now drawn, and the file keeps the last 32. Another folder's passes for one of them about once in a thousand.

**Tests.** `desk/tests/holds.rs`, `maker/tests/controls/restores.rs`, and `a_later_life_reads_the_edition_in_an_earlier_ones_cover_and_no_relay_sees_it`. They need the new calls, so they were not run on the old code.
On real processes, while cover still named a count, a trader was halted, had a token revoked, and got its `data/` back, its whole folder, a folder whose `brakes` kept its inode, and a new folder. It refused the order and the token each time, and traded after the word.

**Cost.** One command after a whole folder is restored or moved. A halt, a revocation, a reload of the limits and a pull by name take two more syncs before their answer: a halt took 29 ms and not 18, on a busy disk. A maker whose disk is full stops at its next such stop.

## What is left
- M15: a snapshot is not found out if no result holds a packet from after the brake. The status says when one has, in `brakes_kept`. Until a start has read those slots, a token that the snapshot brought back can read, though not trade. Such a start is the same, byte for byte, as one after a crash. So the only fix is to refuse every named token after every start until the venue has been reached, which shuts out FIX sessions and drop copies all through an outage. That was weighed, and not built.
- A backup of f41fdff8 names no edition. On a new machine it is held only if the slots show that the key ran on after it. Copied over an upgraded folder, it is held if a token has been revoked there, or if it brings other limits or rules, whose hashes `brakes` keeps. `records_of_format_2_are_held_just_if_other_limits_have_come_back_with_them` failed before that.
- An order that was taken and cancelled after the backup, and never sent, can be sent again under its id.
