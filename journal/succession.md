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

## What was run first
- On shares with proofs, against the plain matcher: 2 to 3 assets and 17 to 18, into a larger shape under other keys, from both kinds of state, for three slots. All seven bend an old word, and the proof does not link. They use other masks, and it is rejected.
- Seven real nodes in lockstep take the specimen over, and go on through the second rotation. So do five, of whom two are new and one has the state. Every balance equals the old last resort's, with the queued deposit. No trader sends in those runs.
- The ledger alone: first runs that fail for 100 slots, three nodes, a halted predecessor, one that never traded, and a successor of a successor with no result.

## Wrong guesses
- The specimen's tests first read a node's files as plain bytes. Each ends in a checksum, so the state was "damaged", and no slot had a result.
- A prover that is told to check nothing still refuses shares that are not those it committed to. To test the verifier, the colluders run with wrong masks and prove with the right ones.

## Keeping two venues off one estate
The old venue must not go on beside its successor, two successors must not both trade, and the estate must not be an old one.

| option | verdict |
| --- | --- |
| everybody compares the hash by hand, as at a founding | 40,000 traders will not, and nothing would stop the old validators |
| an instruction on the old ledger that names the successor | format 1 has none, and a dead ledger takes none |
| five of seven nodes endorse | the two others and two corrupt ones are a crew, so the old venue could trade on |
| either validators or nodes endorse | each kind could then choose another successor |
| the successor's ledger checks the endorsements | a rival would leave the check out of its own ledger. It is the users who must refuse |
| **a quorum of the old validators, checked by `succeed` against the folder's own old genesis file** | chosen |

An endorsement first only promised that its validator had no later block. But traders take the whole estate on it, so the validator now works the estate out again, and every word must agree.
For format 1 that takes the pinned program. The names of its files give only each one's first block, and a block that it has signed may be in `consensus/` alone, so no reading of names would have been sound.

With two of four validators lost there is no quorum. `--lost-validators` takes more endorsements than can be corrupt. That still shows that an honest validator checked the estate, but no longer rules out a rival.
A successor that was endorsed with a wrong address would have stranded the estate, as validators endorse only one. Taking an endorsement back cannot be made safe, so such a venue is succeeded in its turn, from its ledger of no blocks.
Validators endorse before nodes and daemons move, so `--check` lets those object first.

## Moving a folder
- **Renaming `data/` aside** is one atomic step, but fails if it is a mounted disk. So its entries go to a folder within it, while two stamps keep both programs out. 5c40f285 refuses that folder too, which we ran.
- **An archive's store** may be a bucket, which cannot be moved, and a new `store` would mean rewriting the operator's configuration. So the successor's record goes in a folder within the old one, and one location has the whole history.
- **A node's mark of the ledger** holds types that change with every format. Only its first 40 bytes are read: any later block is reason enough to refuse.
- **A daemon's records** keep a short row for each earlier venue: its id, schedule and void slots. To stamp each old fill with its time, name and standing would have meant rewriting them all, and FIX's Trade Cancels go by slot.
- **Slots that a daemon lacks** stay gaps, but are never asked for. To drop them would let a backup say that an order which filled never traded. Those after the last result are known from the estate to be empty, so a daemon that ran until the floor stopped the venue lacks none.
  To read the rest takes the old format's packets and outcomes. [That came later](bugs/U1-slots-missed-at-a-predecessor.md).

## A venue that died
Proofs lag by seconds, so a busy venue that is killed leaves results with none. One with no release keys is rarer, as those take a block or two.

| option | verdict |
| --- | --- |
| go back to the last proved state | traders have been told of those fills |
| the successor proves them | it needs the old circuit |
| the successor's nodes release on its ledger | no step for operators, but verdicts would come in the middle of a ledger that knows nothing of those slots |
| **the founders list the slots, and three operators' release keys go in the genesis file** | chosen. The ledger starts with the verdicts. The custodian's auditor has the slots as a gap, so a person also decides before anything is paid |

`release` reads the certified ledger for itself. Given an estate, it could be led to open a tape whose result was never final.
Release keys are demanded even for a result with no transfer, as they can never be had once the old keys are erased.

## Auditing through it
The auditor answers for one venue, and its ledger starts from the estate's commitments, so the link needed no new check. The command runs the predecessor's program twice, for its estate and for its audit, and that program does the same for its own predecessor.
Doing a predecessor of today's format inside the process would have been a second path, and a format can have builds with other known answers.

The first idea was to demand that the two estates have one hash. An archive lacks a stopped venue's last blocks, as the specimen's does, so that audit would nearly always have failed. They are compared part by part when their heights differ.
The count of openings and the keys of a last epoch are then left out, so the validators' endorsements are what vouches for those.

## What was run on real processes
All on four shared cores, by the runbook. Each successor had a third asset, room for 260 traders in place of 200, and slots of 2 s.
Each run checked every balance, every old order, a new fill, the owed withdrawal twice, and a new withdrawal.

| predecessor | also | |
| --- | --- | --- |
| the specimen | a liar in every run | it was ejected in the first slot |
| another venue of 5c40f285, stopped by its floor | two nodes dead throughout | a FIX client that had left before its fill logged on with its old numbers, and got that fill with its old ExecID and the time of its slot |
| the same | a liar, then SIGKILL for everything, and a second succession with a new validator and a new node | we killed it while a result was unproved. The audit through all three venues named just that slot, as did the custodian's |
| a venue of 5c40f285 that seven colluders had halted | three newcomers | the void fill was void at the trader and the maker, the void deposit was credited once, and the audit passed through both |
| the specimen | two nodes dead throughout | the audit passed through both |

`strace` also killed `succeed` at each `rename`, `unlink`, `mkdir`, `fsync` and `fdatasync`, on a fresh copy of one folder of each of the eight roles: 311 kills. The node's folder had its proofs and tapes taken out, to save time.
No killed validator had printed an endorsement. Each repeat left the same files as one whole run, and but for a daemon's records the same bytes.

At 40,000 traders, with a lost validator, 4 assets, 8 makers, a peak of 100, slots of 15 s and a stock of 2. With 32 assets and 120 makers, the seven nodes passed the 13.5 GB that we allowed them.

| step | seconds |
| --- | ---: |
| `estate`, 11 MB | 1.2 |
| `genesis`, 17 MB | 3.0 |
| `succeed --check`, for a node | 2.1 |
| `succeed`, for a validator, and then for a node | 2.1, 3.0 |
| from the start to the first result, and to its proof | 104, 110 |

That is 121 s in all, with all twelve servers on the four cores. A node used 25 s of a processor. All 80,004 balances were right by the last resort.
A new venue of the full size opened in about 40 s on machines of its own. A successor adds four first tapes, which we have not timed there.

## The same, from scripts in the tree
`scripts/succession/upgrade.py` makes a venue of format 1 and takes it over twice. At 67c24078, from a new venue of 5c40f285, `succeed` was killed at 377 steps, a daemon's reading of its missed slots among them, and the successor then passed with two nodes dead.
At 6bab0fbf the specimen passed the same, with 356 kills. It also passed with a liar in the first slot, and then through a second succession with a new validator and emptied daemons. No run of it has yet been killed with a result unproved, so only the simulator has that case.
The kills took 8.5 minutes on four cores, as each command spends over a second on its self-test. Our first version ran each role's kills in turn, and did not finish in seven.

`scripts/succession/lost_validator.py` ran three times at that commit, with all thirteen servers on one 32-core machine: 40,000 traders, 120 makers, 32 assets, a peak of 500, one-second slots and the usual stock. No daemon ran, so the first slot held only a deposit.

| step | seconds |
| --- | --- |
| the copies, and `estate` | 1.5, 1.5, 1.9 |
| `genesis` | 3.8, 3.8, 5.4 |
| `succeed --check` | 4.0, 4.0, 5.3 |
| the validators' `succeed` | 2.6, 2.5, 3.3 |
| the others' | 4.2, 4.0, 5.1 |
| from the start to the first proved slot | 112, 161, 125 |
| in all | **128, 177, 146** |

The host kept the second run's processors waiting for 1,640 s in all. All 80,241 balances were right each time. The old ledger was under a minute long, so a real one's 5.5 GB would take longer to copy.

## More wrong guesses
- The successor's record was first named `venue-ID`, as a stamp is. The first succession passed, and the archive failed at the second.
- A carried report kept its range of blocks, and so claimed the successor's first 1,740 before they were made.

## What is left
- Open accusations and demands do not carry over, so a liar in the predecessor's last slots keeps its bond.
- A daemon takes the successor's statements of its balances, and raises no alarm if they differ from its own. The first proof is what shows that they cannot.
- A successor keeps its predecessor's row length, so a tiny venue that grows to full size has long proofs.
- An old record's proofs never expire.

## Stored formats, and the rehearsals
`protocol/src/estate.rs` describes the estate. A successor also reads [other stored formats](finer-rules.md#succession), which the tests on `crates/selftest/specimen` pin. To change one, keep a reader of the old form. A new field of the estate or the genesis file does not compile until `admin/src/succeed/changes.rs` says what becomes of it.

Three scripts rehearse on real processes. The first, which CI runs for each older format, carries over a venue that has been lived in. The second upgrades from format 1 with dead nodes, a liar, and a kill at each step. The third times the replacement of a lost validator at 40,000 traders, 120 makers and 32 assets: 128 to 177 s in three runs on one 32-core machine.

    scripts/succession/lived_in.py target/dist/quillmark-3 target/release/quillmark
    scripts/succession/upgrade.py target/release/quillmark target/dist/quillmark-1
    scripts/succession/lost_validator.py target/release/quillmark
