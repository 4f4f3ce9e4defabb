# Review of the smaller circuit, and of succession

Two reviews, each by a model that wrote none of the code. The first read the three prototypes of [the smaller circuit](the-traders-side.md). The second read what was merged on top of them, up to b7223dee.
Each asked whether all seven nodes can get a wrong balance past a verifier, what two nodes or the public learn, and whether blame can go wrong. **Ran** marks a test. All else is argument from reading.

## The merged tree
We found no wrong balance, leak or framing in a venue that has no predecessor.

| change | verdict | why |
| --- | --- | --- |
| `Adjoint` (94e808bb) | sound | Every way out of it first adds the weights that wait. A late weight panics, and so does one that is left apart. Both depend on the circuit and the kind of parent alone. `on_block` is not guarded, but it reaches only products of masks, which no rule reads back |
| the clear evaluator | harmless, with a limit | No proof uses it. See below |
| 256-bit kernels (3d4565a7) | sound | A folded sum is under 2^34, and four products are at most 2^64 - 2^35 + 16. A short diagonal takes two products and two more between folds. With IFMA, 512 terms stay under 2^62. We ran only the native build |
| a tape kept from its making (ec996534) | sound; its cap was wrong | See below |
| a run from another market's state (2c6b30d6) | sound | See below |
| a ledger from an estate (6feb960a) | **sound only if the predecessor's results were all proved** | See below |
| the specimen, and the last resort (9f52be53) | sound | A state of format 1 is read as words less masks, and never by `state_values`. An ordinary venue takes the same path as before |
| job ids of `4 * serial` | sound | Nothing in the crates, scripts or docs divides an id but `Task`'s own methods. The lowest bit means what it did, and an ordinary venue opens no id that ends in two ones |
| the simulator's memos (3c9b9f6e) | sound | See below |

### A kept tape
- It is the tape that expanding gives: the same name, masks, products and blinders [ran]. With one word different it is thrown away [ran].
- It is taken out of `Kept`, so it is given once. But that is not what stops a second run, as anybody with the keys can expand a tape again. The ledger gives a tape to one attempt, and a rerun must open the same words.
- `Shares` are wiped when dropped, on every path. A kept tape goes with its stock item, and an epoch's keys are in use while any stock names it. So it never outlives the keys that would give it anyway.
- **Fixed.** The cap of 2 GB took all tapes to be as large as the oldest. A successor's first tapes are larger, and were merged the same day. It now adds the sizes up.
- A tape that a busy node never takes, as others ran it, holds its room until the ledger forgets the slot. That can only cost time.

### The first circuit
- For format 2 the old table has the product of the two factors' masks in it, and the carried product lacks just that. For format 1 both factors are opened again under fresh masks, and the tape has their product. Either way the products of shares cancel down to degree two.
- The inherited state has no trades or moves, and its low limbs are the sums that the usual circuit would have read. So the bounds on cash hold as before. They are constants, which no genesis file can lower.
- The parent's two blocks are `carry` long in the statement, the prover and the backward pass. Their shapes are hashed into the first challenge, and the old roots bind their rows.
- **No verifier can tell that a tape was for the right circuit.** If the two states are equally long, the usual circuit would misread a state of format 1 under a valid proof. Only `start_attempt` prevents that. It asks `next_tapes`, which looks at the same parent as the attempt then names.
- Likewise the estate's `format` is taken on trust. With the wrong one, a valid proof gives junk.

### The inherited epoch
- Its keys give the old state's masks, padding and salts, and nothing else. It makes nothing and serves no slot, so no lottery, nonce or seed is revealed under it.
- Signatures are checked under the successor's id, so no old header or claim is evidence, and a seat's new operator answers for nothing that the old one signed. Its keys are made, so a complaint about a dealing is refused.
- New jobs start at four times the old count, above every old id of either format. An old tape's id may look like a first tape's, but it is marked as assigned, and every such test skips those.
- The old tape's openings are counted on, and nobody can join it. The count is the estate's, so an estate from a stale copy of the ledger may be short of it. One opening left is accepted, with no reserve for a liar.

### Open: what a predecessor leaves unfinished
**An estate whose last result was released but not proved is accepted** [ran]. It has no `state_root`, so the ledger links the first proof to whatever state that proof names. The estate has the state's hash, but no proof binds that.
Colluders can then start the successor from any balances, and all its proofs verify. An earlier unproved result is the same gap, one step back.

That gives them no more than the unproved slot did. But an ordinary venue proves the slot or stops, and a successor goes on for ever. Proofs lag by seconds under load, so a plain stop leaves such results.
On the test ledger, whose jobs take no real time, 10 of 200 moments gave an estate with no root and nothing unreleased. `quillmark estate` warns of it, and `docs/succession.md` now gives the condition.

| cure | cost |
| --- | --- |
| stop sealing, let the backlog drain, and refuse any other estate | a way to stop sealing. A result that cannot be proved needs an override, or the last resort |
| put the root of the masked words in the estate | it closes the link, but not the unproved slots |
| let the successor prove the old slots | it needs the old circuit |

**A liar also escapes at a succession.** Bonds carry on, but open accusations and demands do not, and no evidence from the predecessor verifies. A false proof that is found later can neither slash its signers nor halt the successor.
Both should be settled before `genesis` can name a predecessor.

### The clear evaluator
It adds the products of masks to the carry if the circuit has a carried gate, and the carry is as long as the state. For a first circuit from format 2, it so depends on the two lengths whether the caller must add them.
Only the known answers evaluate a first circuit in the clear, on random words, where that makes no difference. A test of succession in the clear must take care.

### The memos
| memo | keyed by |
| --- | --- |
| agreed keys, bases, values | the point or the scope and purpose, and the secret itself |
| a tape's draws | the node, the job, the keys' name and every seed. It is skipped when a test changes words |
| functionals | the layout, which has `carry` in it, the whole statement, the commitments, the opened words, the fingerprints, the weights and the point |
| statements' hashes | all that is hashed, but for the circuit's outline |

The last three also need the very circuit that the simulator opened, by its address. That covers carried gates, and a first or tampered circuit gets no memo. The rules and the seeds are taken apart with no `..`, so a new field will not compile until somebody has thought about its key.
Only dev-dependencies and the fuzzers turn `testing` on, and only the simulator opens a store. One line of that commit is in every build: a dealing's proofs go through `check_once`. Its key has the place and the whole dealing, and only a pass is remembered.

### Why the proofs' hashes changed at the merge
The run's hash stayed, and all three proofs' hashes moved. The cause is 2c6b30d6: `transfers::check` builds two sums in the other order, so they swap numbers. Every statement hashes the circuit's outline, a sheet's too, so every challenge moves.
Sums have no masks of their own, and no gate moved, so no word does.

With 40 traders and 3 assets [ran], that commit swaps tensors 99 and 100 of 1,389, and changes nothing else in the outline that we printed. The tape's words and roots are equal on both sides of it, and its proof differs. b7223dee has the later proof. It is harmless.

### What we ran
The above, the two new tests, and the tests of tapes in `qm-mpc` and of succession in `qm-ledger` and `qm-matching`. We ran no simulator, no real node and nothing at full size. That every opening of a first circuit has a fresh mask is argument, as the tests of structure and privacy build only the usual one.

## The faster kernels
A third model, which wrote none of them, read e614ee6f, 53834ed2 and bd035a16. It built nothing and ran no test. We found no wrong word and no leak.

| claim | verdict | why |
| --- | --- | --- |
| 27 products give the cross terms | sound | A model in Python agreed with all 64 products on 500 inputs of zeros, `p - 1` and random words. Planes are paired in the order that `convolve` gives |
| no overflow without IFMA | sound | Every point is reduced below `p`. A folded sum and four products stay 2^34 under 2^64. That is for each lane, so it holds for AVX-512, AVX2 and no vectors alike |
| none with IFMA | sound | A stripe has 32 steps of eight products, which stay under 2^61 |
| other processors | not compiled | Only x86-64 names `safe_arch`. Loading one word on needs little-endian order, which `qm-mpc` already asserts |
| the same bytes | holds | `-x` and another order of sums may give `p` for zero, but words are made canonical where they are hashed or written |
| kept offsets are the expanded ones | sound | Factors are early, so their masks are final before the last stage, which corrects only products. Nothing may read an outcome, and its own mask is in place before the offsets are formed |
| they are used once, and wiped | sound | `Tape` cannot be cloned, and a run consumes it. They are `Shares` throughout, also in a making that is dropped |
| the convolution's secrets are wiped | sound | Its points and sums are, unless it panics. Its result is a block of under 4 KB, which is left to the allocator |
| no prefetch depends on a secret | sound | Addresses come from shapes and counters. `Pick` reads ahead by public inputs, in rows that it is about to read anyway |

**Fixed since, and met in no circuit that we know of.** `add_blocks` cuts its lists for each band even if a block is empty. Loops of `(count, from, to)` = `(0, 4800, 290), (290, 16, 1)` over empty lists would panic at the second band, where they did nothing before.
It depends on a circuit's shape alone. `Strided::new` now drops empty blocks, and a test that panicked before passes.

## The prototypes
[The traders' side](the-traders-side.md) has two of the first review's findings: the proof that two sound changes made unsound, and why a venue without coins was taken out. These are the rest.

**Carried products broke succession as it was first sketched** [ran]. The inherited state comes through gates, so it cannot be a carried factor, and the first circuit has to leave those two products out. They also changed what a state's words mean, which is why an estate names its format.
With that, a state that 5c40f285 left, of 600 traders and 17 assets, passed to 1,500 and 18 under real proof parameters. Every balance was the plain matcher's for four slots, with AVX-512 and with AVX2.

Every other change was found sound:

| change | why |
| --- | --- |
| seats by one lookup | Each bit is opened once, under a fresh word. An overfull block's junk reaches only spoilt lanes, whose changes and outcomes are zero under any masks |
| one-hots | The guard takes the wrap, even under a mask of all ones |
| funds at three scales | The estimate is out by at most 514, and 1,024 is allowed. The rough tests leave under 2^28 + 2^24 open, and the exact one reaches 3 * 2^27 |
| carried products | A tape reads only its own masks, so a void tape's seeds show nothing, and nothing passes between epochs |
| blocks of 256, transfers in the lanes | A count and the lanes still fit 16 bits. A transfer in a spoilt lane is zeroed, and one in an empty lane reaches no seat that was taken |
| the queue | For fixed low digits, dealing the high ones by place is a bijection. So orders have the old distribution, and colluders steer no more than they did |
| sums of squares | They are six rows of a Reed-Solomon syndrome. Up to six faults never cancel, and more do with chance 2^-180 for each hash |
| reach | Only the last bit of `halves` depends on a mask, and nothing reads it. That needs rising rungs, which `Ladder::validate` ensures |
| powers, names, the search, joins, a report's line | Each opening has a fresh mask, and junk stays in a lane that is multiplied by zero |
| the engine's kernels | The accumulators' bounds hold, with IFMA and without. Three commits that open nothing new were read only lightly |

[Short corrections](processor-time.md), which were left out, were sound too. One node lied in every slice of 11 messages, in crews of five to seven, and each lie convicted it alone [ran].
But after a making by seven it takes two nodes' copies to give another its tape, where one does today. Beside carried products, they would also void about one tape in 1,600 for nothing, unless those came in a later stage.

It also ran 2,000 random shapes for 10 slots against the plain matcher, under masks steered onto the gadgets' edges: no difference in 19,594 fills and 1.5 million `busy`. Every opening had a fresh mask in 12 shapes, with peaks up to 4,096.
It found two tests too weak, and both have been mended: the toy circuit had no carried product, and the clear evaluator took products of masks as zero.
