# The outside check of format 4

A tester who wrote none of the code ran the program of 3de7a99e as separate processes, and held what clients sent and got back against the manual.
**No run had a wrong fill, balance or fine, or lost anything that was confirmed.** Four runs failed, on known issues and on faults of their scripts, and one script could not start. No row is added to the known issues.

Slots took two seconds. Two venues at a time shared six cores, 6% to 16% idle in the recorded loads, while CI ran on the same machine. Commits after 3de7a99e were not tried. The scripts are not in this repository.

## The promises
| the manual says | reached by | result |
| --- | --- | --- |
| No restore or standby undoes a confirmed halt or pull (P99, P155) | by hand, `holds` | held. But see [an early `confirm-brakes`](#an-early-confirm-brakes) |
| A cancelled id never trades, even after a restore (P100) | by hand, all loads | held |
| An order that a standby filled never ends `unfilled` (P23) | by hand | held |
| A daemon that returns leaves the relays, its standby goes on, and no alarm is false (P33) | by hand, two scripts | held |
| A price is as old as its line says (P46, P150) | by hand, the price file's scripts | held |
| A reference is credited once, and a withdrawal has one voucher (P47, P195) | by hand, all loads | held |
| With no auditor slots are refused in the end, and served once it catches up | `no_auditor.py` | held |
| Three lone nodes' results outlast a validator's restart and a member's disk, and are proved (P81, P94) | `triples` | held |

Not tried: slow links to the validators, restored limits and tokens, a second auditor, a false proof, a consent's expiry, succession, one-second slots, full size, and privacy.

## Recorded loads
| plan, seed | faults | orders | verdict |
| --- | ---: | ---: | --- |
| `triples`, 4102 | 30 | 594 | pass. The checker noticed all 29 breaches that were then planted in this record |
| `chaos`, 4103 | 85 | 534 | pass |
| `holds`, 4101 | 50 | 491 | **FAIL:** D2, which is known, and P155 four times in four. The plan expects every restored folder to hold, as format 3's did. None of these lacked a brake |
| the same, with a brake confirmed before each restore | 58 | 421 | **FAIL:** D2 and O7, which are known, and P155 three times in six. Those three got `confirm-brakes` 5 s after their start. The others held at 7.5 to 7.7 s |
| that again, waiting up to 30 s for the hold, and only the first round | 8 | 131 | pass. Its one restore is the first that had failed |

The last two forms of `holds` have had no second reader, and the last was not run at full length.

### An early `confirm-brakes`
A daemon takes `confirm-brakes` before it has read its last word, and then never holds, though its folder lacks a confirmed brake. The code means that (`accepts_any`), as it is the owner's word.
But [the manual](../docs/desk.md#a-restored-or-moved-folder) says that the command ends the hold, and nothing else. A start script that always runs it would undo a confirmed halt, with no line in the log.
In those first slots a maker's status also says `ready`, with no `trouble`.

## By hand
One venue, seed 4104, ran all of these side by side while a trader ordered in every slot. **It exited with 1:** 25 checks passed, and the maker's return failed, by a fault of the script.

| what was done | what came back |
| --- | --- |
| a halt, a kill at its answer, and the whole folder put back | held, and still so after a restart. Every order was refused until `confirm-brakes`. A standby from before a halt held too |
| the same after a maker's pull | held, with no more fills |
| the same after a cancel, and the id sent again at a price that would fill | `id_in_use` if the order had reached the market. Otherwise `not_ready`, as only dated ids are taken. Neither daemon held, and a new dated id filled |
| a trader cut off, and one id given to it and its standby | one fill. The first told `queued`, `unknown` and `filled`, and held. The standby's resting order went on, and handing back worked |
| a maker cut off, its standby started, and the link healed | the standby quoted after 10 s, and the first held, with no alarm. The script counted no fills, as it asked the standby for orders. The trader's record has a fill at that maker's price in every slot from then on |
| three deposits and three withdrawals, each from two copies of the custodian's folder, and then repeated from both. Five commands were killed midway | the balance was right to the cent, and each withdrawal had one voucher. An altered voucher, and a reference with other terms, were refused |
| a feed that is two minutes late | no quote, and fills again once it was true |

A copy that repeats the other's withdrawal prints its voucher, and still warns in later commands that the instruction "was not given from these books".

## Scripts
These take no seed.

| script | exit | |
| --- | ---: | --- |
| `spliced_quotes.py`, `standby_knocked_out.py`, `reload_starves.py`, `false_hold.py`, `no_room_blames_the_floor.py` | 0 each | the five faults that were found in 59b94395 |
| `drop_copy_after_an_absence.py` | 0 | |
| `python_numbers.py` | 2, then 0 | the first interpreter lacked aiohttp |
| `appended_price_file.py` | **1** | its set-up dates the old line at the start, and wants no reference some 47 s later. A reference lasts 30 slots, which was 60 s. The order did not fill |
| the same, watching that reference | 0 | it was there at 56 s and gone at 61, while the file grew. The maker showed no quote on it |
| the same, with the line dated an hour before | 0 | no reference. This form has had no second reader |
| `no_auditor.py`, with `unaudited_slots = 20` | 0 | slot 21 was refused, and the reason named the auditor. Orders filled 7 s after its start |
