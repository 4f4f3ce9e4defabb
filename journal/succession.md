# Succession

## The problem
Any change to the circuit or the ledger's rules needs a new genesis file. At 5c40f285 the only way to carry balances to one was the last resort, which shows the custodian every balance, and then opening balances, which show them to everybody.
From that release on, what users have stored must open in every later one. The fines, the durability of a triple's state and the smaller circuit all change formats, so this had to come first.

## The ways to do it
| way | verdict |
| --- | --- |
| in place, at a change of epoch | 5c40f285 has no instruction to signal it, and its known answers are in the venue's id. One program would hold two ledgers and two circuits. It could not change validators |
| the last resort, then opening balances | shows everybody every balance |
| nodes open `new mask - old mask`, outside any proof | three colluders could move money unseen |
| a frozen decoder of old snapshots in the new program | it needs every old type, and the old rules for the blocks after a checkpoint |
| **a successor, whose first slot starts from the old state** | chosen. A slot's proof already opens its parent's commitments, and those do not depend on the venue's id or circuit |

The old program writes one JSON file, the estate, so the new one needs none of the old ledger's encodings. 56fb05de is pinned as the last program of format 1. It is 5c40f285 with `estate`, the last resort's reading of archives, and two moves of code.
On the specimen it gave one hash from each of the four validators' copies, and from three kinds of folder. The file is 45 KB there. It was not timed at full size.

## Which tapes the first slot runs on
| option | verdict |
| --- | --- |
| the usual tape | The carry's masks are on no tape of the new venue, so any linear stage would be free. But a state of format 1 keeps its last trades as a product of two masked factors, with no product of their masks. That takes a tape of its own |
| a run that only converts, before the venue opens | It would be apart from the market's stages. But votes, outcomes, proofs, blame and clients' statements all assume a slot |
| first tapes for a whole epoch | a second ceremony and stock before the second slot |
| **four first tapes beside the usual stock** | chosen. `safety` gives an attempt one exactly when its parent is the inherited state, and the scheduler makes more until a result stands |

Evidence of a wrong tape is checked with no ledger, and a node names files by tape. Both must know the circuit. A flag in the task would have had to be carried by each, so it is in the job's id: ids are now `4 * serial` and two bits.
A high bit would have kept the old ids, but first tapes would then sort last in the stock and in a node's pruning.

## Smaller choices
- **The inherited epoch's seats belong to the successor's operators.** A newcomer then gets the old keys by the usual request, before the venue opens. With the old operators listed and marked as out, it would have had to wait for the first committee's announcement, three seconds before the first slot.
- **The schedule still counts from slot 0,** which is put where it would have been. No message changes. But it gives wrong times for the predecessor's slots, so a daemon must keep the times of its old fills.
- **Skipping the old slots as an outage** would have reused all the code for that. A daemon that lacked an old slot would then be told that it was refused, which may be false.
- **Formats 1 and 2 differ in one product.** Format 2's table has the product of the seats' and changes' masks in its words, so `inherit` takes the trades as a carried product. For format 1 it opens both factors again.

## What was run
- On shares with proofs, against the plain matcher: 2 to 3 assets and 17 to 18, into a larger shape under other keys, from both kinds of state, for three slots. All seven bend an old word, and the proof does not link. They use other masks, and it is rejected.
- Seven real nodes in lockstep take the specimen over, and go on through the second rotation. So do five, of whom two are new and one has the state. Every balance equals the old last resort's, with the queued deposit. No trader sends in those runs.
- The ledger alone: first runs that fail for 100 slots, three nodes, a halted predecessor, one that never traded, and a successor of a successor with no result.

## Wrong guesses
- The specimen's tests first read a node's files as plain bytes. Each ends in a checksum, so the state was "damaged", and no slot had a result.
- A prover that is told to check nothing still refuses shares that are not those it committed to. To test the verifier, the colluders run with wrong masks and prove with the right ones.

## What is left
- `predecessor` in a description, and `quillmark succeed`, with the validators' endorsements that keep two successors off one estate.
- Clients, relays, archives and auditors still take history to begin at slot 0. `Venue::first_slot` is there for them. The auditor must link the first proof to the estate's `state_root`, which today only the ledger does.
- A daemon's records name their venue (`Mark.owner`, and the alias in FIX's ExecIDs), and so do the custodian's books and its auditor's report.
- An estate does not carry the keys that were left for a node that was down over the last rotation. `Keys` is hashed as format 1 has it, so they need a field that only later formats encode.
- A result that was never proved or never released is refused, which shuts out most venues that have died. The estate has what three seats need to release one. An unproved last result has no `state_root`, so the first proof would link to any state: that was accepted until [the review](review-of-the-smaller-circuit.md) showed it, and should take a person's word.
- Open accusations and demands do not carry over, so a liar in the predecessor's last slots keeps its bond.
- The instructions that cannot wait for a succession: new keys for the price source, relays, the custodian and accounts, and halting an asset.
- No successor has run in the simulator, on real processes, with a liar in its first slot, or at full size.

## Auditing through it
The auditor answers for one venue, and its ledger starts from the estate's commitments, so the link needed no new check. The command runs the predecessor's program twice, for its estate and for its audit, and that program does the same for its own predecessor.
Doing a predecessor of today's format inside the process would have been a second path, and a format can have builds with other known answers.

The first idea was to demand that the two estates have one hash. An archive lacks a stopped venue's last blocks, as the specimen's does, so that audit would nearly always have failed. They are compared part by part when their heights differ.
The count of openings and the keys of a last epoch are then left out, so the validators' endorsements are what vouches for those.
