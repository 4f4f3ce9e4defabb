# What an auditor vouches for

At caed1e9 there were two auditors, one for records and one for live venues, and both passed unless they had noticed something wrong. A review found
four ways to go unnoticed.

| what was done | what the auditor said |
| --- | --- |
| an audit began after the servers had pruned their blocks | it started at a checkpoint, listed none of 77 orders, and said "slashings 0" and "the record verifies" |
| seven nodes minted 134 million, posted a false proof, and kept the slot's nonces back | nothing: it was waiting for the nonces before it looked at the proof |
| they never proved that slot | nothing: a result was looked at only once it was proved |
| a proof was withheld | unhealthy, until the next result verified a second later |

The custodian was then told to pay 100 million out of a venue that held 5.

## Pass by covering
Each of those could have had its own check. But they have one cause, and the next hole would have had it too. So the report now holds the set of slots that
are **covered**, a slot gets there only by being checked, and an audit passes only if that set holds the range that was asked. Findings only explain. The custodian's rule is
the same set, from slot 0. A slot that the code forgets about fails the audit.

That also made order unimportant. Proofs are checked as they come, a missing one is asked for again later, and a restart skips what is covered. The saved place is
just the last checkpoint with no uncovered slot before it, so no queue of work has to be written to disk.

## One auditor
| option | why not |
| --- | --- |
| a network core, with records fed to it as messages | a file has an end and a checkpoint for any slot, and messages have neither. A fast source also needs holding back: an hour of blocks at full size is gigabytes |
| a loop that blocks on each fetch | a relay asks the nodes in turn and gives each a slot, so with two nodes dead one proof takes several slots |
| **a loop that polls a `Source`** | chosen. It has no clock, so its tests run on virtual time. Four results are fetched at once, and the live source pauses its stream when 512 blocks wait |

## Smaller choices
- **Who says that a proof has expired?** An archive that could say so could pass with no proofs at all. So the time is a term of the genesis file, and is measured against a certified block.
- **A late proof.** With four nodes down, an honest result can wait long for its proof, and the record is sound. So a finding that has been made good does not fail an audit, or stop a payment. It still keeps a follower
  unhealthy until a person has looked.
- **Accepting a gap** is a line in the custodian's own folder, and not a transaction. It is that custodian's decision about its own money, and must work while the ledger is stalled. It names slots, so a gap that grows is not accepted with it.
- **The ledger's total** stops only a crude theft. The colluders in the test mint 0.56 million and ask for 1 million, from a venue that holds 5.9. Only the auditor stops that.
- **Viewing keys** used to come from the daemon, which knew only the epochs that it had seen since it started, the present one among them. So the key lacked the past and read the future. They are now made from the ledger
  and the account's key file. Whoever steals the HTTP token no longer gets one.

## The colluders
The review's attack patched five places in the node. A lasting adversary must leave honest code alone, and every slot but one must have a true proof, or the test shows
nothing. A changed circuit has another outline, which makes every proof false, the tapes' too. So the colluders keep the circuit, and wrap each part of it that reads a public
input: three special deposits are read as 1,342,177.27.

On real processes, with two-second slots and the nonces kept back, a follower had the venue halted before the next slot was sealed. Its three signers lost their bonds, and the
last resort gave the accomplice the 400.00 that he had before. Never proving gives no evidence: it is found after `backlog_slots`, and stops payments, but nobody loses a bond for it and the venue trades on.
