# One command, one meaning

## The problem
Three defaults lifted a protection with no fault anywhere.

| default | what was seen on real processes |
| --- | --- |
| `rule reset`, the only end to a full pull, also emptied every cap | 500 lots under a cap of 300 |
| A missing `limits.toml` meant no limits | about 5,000 against a limit of 1,005 |
| A revoked token's orders and rules went on | a fill after the revocation |

The reset had been mended by guessing whether it followed a restore, from five signs, among them a file's times. A copy that left no trace still passed.

## What was built
- Only `reset --cap` empties a cap. The guess is deleted.
- A trader needs `limits.toml`, with a limit or `unlimited = true`, and never both. `keygen` and `up` write the latter. `succeed` writes it, and says so, for a folder of format 3 or earlier that had none.
- A revocation is a brake: it acts at the next freeze whatever the disk does. A token has a flag that the office reads as it takes an order or a rule, so a call that had passed the door cannot slip in behind the cancels. A maker's rules lapse, as if their program had died, and its stops stay.

## A wrong guess
Deleting the lines that emptied the caps looked like the whole fix. The drawn schedules, once their model no longer forgave a plain reset, passed the cap at seed 34. A restored maker lacked slots with fills, and the reset, which ends the wait for those, let it quote on a window that looked empty. So an asset now waits while its cap's window has a slot that the records lack, whatever has been reset but that cap.

## Options
- To let limits beside `unlimited = true` win would spare an error. But a file that says both has been half edited, and its owner should look.
- A revoked token's rule could stop its asset. The file's rule is the owner's own, though, and `on_lapse = "stop"` already says which is wanted.
- A crash between a revocation and its cancels needs no record: no order or streamed rule outlasts a restart.

## What it costs
- A maker with no archive and a long window waits that long after a gap, unless its owner resets the cap.
- A revocation at a maker stops all quotes until the office has had its turn, so it may cost one packet.
