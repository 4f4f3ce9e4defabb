# Nodes as witnesses of the ledger's end

**The problem.** Validators on backups see just what they would after a power cut. So a quorum that restarted while a colleague was down waited for its operators' word ([KN15](bugs/KN15-restarts-that-needed-a-person.md)), and a wrong word started a second history ([V5](bugs/V5-validators-start-another-history.md)).
The last resort could not tell that its only copy lacked a result ([M4](bugs/M4-a-ledger-that-is-too-old.md)). Both had been called unfixable, because three nodes release a result and three others may be the ones who are asked.

**The decision.** A node releases a result's nonces only once the mark on its disk has that result. Reading an outcome takes three nodes' nonces, and any five of seven include one of those three. So five marks are asked for, by validators at a cold start and by the last resort.

| option | what came of it |
| --- | --- |
| sync the mark at the seal, off the path | not built. It serves the validators nearly as well, but the last resort's case is a copy that lacks only the last moment |
| hold a validator to a mark's pledged block | not built: that has no certificate, so one corrupt node could stop every cold start. A backup from exactly one block before the end thus goes unnoticed |
| let consensus start only once the core has every block that a node has shown | not built. After a power cut those are in consensus's own files, so it would never start. The core allows 256 blocks there, and neither leads nor votes until it has them |
| take any five marks in place of the word | not built. Nodes that stopped an hour before the ledger say nothing of that hour's instructions. Three of the five must reach to within a tolerance of the validator's last block |
| take five marks from disk, three of them recent, in place of the word | built, and taken out. Outside testing put three validators and five nodes back from one backup, with the rest out of reach, and they went on where f41fdff8 had waited. That is a power cut in every way. Three of the five must now have kept running |
| always wait for five nodes, even if all four validators agree | not built. Three nodes must trade after an outage, and a halted venue pays with none. They wait 2.5 s for the nodes' calls, where it was 0.75 |

**Cost.** One small write before each release. Marks are now urgent work, so a node whose mark takes three slots to write counts as stuck. Under five nodes, a cold start takes 1.75 s longer, and with a validator down it takes a second file, `few-nodes`.
A venue of two traders was timed from a close to the relay's result, once, on saturated cores, over eight slots. The median was 700 ms before and 601 after with disks in memory, and 1,114 and 1,066 at 20 ms a sync. The noise hides the cost, and full size was not timed.

**What is left.** If every node that saw the lost blocks is put back too, or lies, nothing differs from a venue that stopped earlier. That takes a wrong word, or all four validators' backups.

## What a node may sign, and how it is heard
A node keeps no record of what it has signed, because a disk can be put back to an earlier day. It follows four rules instead:
- Each time it starts, it posts an **away notice** with a fresh nonce. That excuses what it missed.
- It signs nothing else until it sees that notice on the ledger. Then it works only on jobs opened since, and signs receipts only from the slot after the next to be sealed.
- It signs a slot's receipt only once it has read the block that seals the slot before, so no earlier life can have got further.
- When it reads another life's notice, it signs no more receipts and starts no more jobs.

| if | then |
| --- | --- |
| the ledger has not heard a node for a tolerance | its peers show it their latest certificate, and pass its late receipts on to the validators |
| a node still lacks a block half a tolerance after seeing its certificate | it signs an **excuse**: an away notice that claims no seat. Its peers pass that on too. The slots count as absences, and cost nothing |

A receipt for the latest slot also asks for a place in crews. So a node that still lacks its keys or the state signs half a slot late, which costs it nothing.

Validators that have lost their data can certify a second history, so a node keeps a **mark** of the furthest block that it has seen. On a ledger that is
behind the mark it signs only its away notice, and deletes nothing. It halts if the ledger differs from the mark, or if two validators say that theirs does.
After it jumps past the mark to a checkpoint, it deletes nothing from before until two validators have sent it later blocks. A mark from over 128 starts ago needs two validators' word that they have its block.

A node releases a result's nonces only once the mark on its disk has that result. So any five marks show every result that a trader has read.
