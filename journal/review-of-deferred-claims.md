# Review of deferred claims, 28 rounds and the reserve

This is a model's review of changes that it did not write, as they stood together at "Say what the console leads with". **It is argument from reading the code. Nothing was built or run,** so neither finding has a test yet.

| change | verdict |
| --- | --- |
| claims left to slot proofs, and tags | sound within one venue. **Not across a succession or in the last resort,** because of an older gap: finding 1 |
| monomials that share a factor | sound, also together with the deferred claim |
| 28 rounds | no leak or wrong answer found |
| the reserve | no pad serves twice while the ledger has one history: finding 2 |
| the newest tape, the arenas, uncached writes | no fault found |

## Findings
### 1. Nobody checks a join that comes after the last slot proof
The count of 710 candidates needs every newcomer's join to have been verified. A join is verified only if a result stands on it (`Safety::proved`).
But the estate (`Ledger::last_balances`) and the last resort (`unmask` in `node/src/balances.rs`) take the last tape's latest roots. So colluders can do this:

1. Nodes 0 to 4 make a tape. Its slot is the venue's last, and has a true proof.
2. Node 5 joins that tape with a false proof. It commits to shares of the state's masks that it has chosen. It knows the tag's weights, so it sets its share of the blinder to keep the tag.
3. The venue ends. The estate has node 5's root, and the successor's copy of the tape has no makings, so no auditor reads the join.
4. Nodes 0, 1 and 5 interpolate to any balances that they like. The successor's first proof verifies and links, and `open_masks` accepts the same three blocks.

The join is in no `ProvedResult`, so it costs no bond. Owners would see wrong statements, and withdrawals cannot exceed the venue's totals, but the custodian's auditor would pass them.
Format 1 picked the joins to check in the same way, so tags did not open this gap. It [was then closed](bugs/S8-a-join-that-nobody-verified.md).

| cure | cost |
| --- | --- |
| the last resort takes the first making's roots | none, as `open_masks` works out any seat's block from any three. An inherited tape needs one of the next two |
| the audit of a venue that ends verifies every join of the estate's tape | those proofs must reach an archive, though no result stands on them |
| the estate has only the roots that a recorded slot proof used | a node that joined later cannot prove the successor's first slot |

### 2. A spare's pad rests on the ledger having one history
A slot's own pad is safe whatever validators do, as a daemon's slot only rises. A spare's is not. The daemon refuses a sheet that it has seen before, but remembers only 1,024, and only in memory.
Say that a spare serves a slot, over 1,024 more follow, and three validators then go back to an earlier backup and draw the first again. A running maker sends two packets under one pad, and a relay reads their difference.
Privacy already assumes fewer than a third of such validators, so this only adds to what that assumption covers.

## What was checked
**Claims and tags.**
- The tag's weights and the tape's challenges hash the origin, which hashes all first roots. The pads and the blinder are under those roots. A slot's first challenge hashes all three origins, the tags and the claim's hash.
- The counts of 35, 320 and 710 are right, and so is 2^-105. A handover adds no seat. A join keeps the origin and the tag, and a result names every join that its roots include.
- Every other rule's weight has degree one or more, so none can cancel the claim.
- No weight is lost in the merged backward pass. Products left for the next run are weighed first, and a late or unread weight is a panic. A tape's spreads never merge with a slot's, as their seeds differ.
- `Link::send` has the whole crew sign the transcript before a share leaves. So two roots from one liar cannot open one blinder under two sets of weights. Joins and second proofs open no new tag or claim.
- The tag, the folded `X` and the claim's value are opened at degree two from five shares, with no king. So three honest makers can prove whatever they signed. A prover checks the claim's hash and step 6, so it stops on a wrong tape.

**Monomials.** Each row starts on a new tile with weights of its own. The makers' `X`, their linear term and the verifier's weights all use that layout, also when both factors are one tensor. The new maps are not fixed, so no factor on the tape reads an opened word.

**The circuit.** Every new opening is a `Split` or is under fresh words. The flags' signs reach no opening that lacks a fresh mask, beyond the flags' own. The ranges hold at the limits that genesis allows, and some are tight:

| value | at most, in size | allowed |
| --- | --- | --- |
| a maker's cash less its needs and a withdrawal | 4.97 * 2^54 | 5 * 2^54 |
| its units, which a transfer does not carry | 3.61 * 2^27 | 4 * 2^27 |
| its middle limb, at 6,000 lanes | 492 million | 536 million |
| its lots less its needs and a withdrawal | 1.04 * 2^28 | 1.5 * 2^28 |
| a lane's points | -12 to 5 | the same |

An invalid order's tests are still bits. A quote packet out of bounds gives junk that is multiplied by zero, and so does a rank beyond all tickets.

**The reserve.** A draw removes the sheet for good, and comes before any receipt for its slot. A packet's tags cover its pad, and a node empties a table whose pad has changed.
An account that an old tape leaves out has its outcome under stand-in masks, so its statement stays hidden. Draws read only public facts.

**The node.** A tape in memory is used only if its words have the ledger's hash. An arena gives out only free pages under its lock, and its own tree never allocates from it.
Blocks under 64 KB are wiped, and larger ones are their owners' to wipe, as before. An uncached write is followed by the same sync, and a short or failed one is finished through the cache.

## Not read
- The tests, apart from the changes to `structure.rs` and `steered.rs` and a few unit tests. So this does not say whether changed tests are as strict.
- The code, Merkle trees, sumcheck kernels, evidence and the engine's exchange.
- The run's new scheduling (`mpc/src/run`), the seats' transposition, and `inherit.rs`.
- How a client that a spare slot leaves out reports that slot, and whether the reserve's scheduling always makes progress.

The algebra of `field_after_zeros` and of the shuffle's matrices was read, and not derived again.
