# Reading the cryptography as an attacker

One reader, who wrote none of the code, for under an hour. It is no substitute for an outside audit. Two attackers were
assumed: two nodes with accomplice traders, makers, relays and one validator; and all seven nodes against the verifier.

## What was found
Each was mounted first, and each test but the last was seen to fail before its fix. For the last there was no code to fail.

| attacker | could | fix | test |
| --- | --- | --- | --- |
| two nodes | read accomplices' outcomes before the result was final | the nonce goes in the cipher's key | `mpc/src/random/party.rs` |
| seven nodes | get a tape with no true proof past the auditor | proofs are skipped by job, not by hash | `audit/tests/staged.rs` |
| seven nodes | show a refused withdrawal as paid | the auditor checks the public party's fingerprint | the same, and `matching/tests/market/collusion` |
| one node | end every making of a tape, and keep its bond | a zero voids the tape, which is replayed | `sim/tests/venue/faults.rs` |
| two nodes | run up an honest node's absences while another was down | three members' next headers can be the fifth vouch | `mpc/tests/mpc/runs.rs` |
| two nodes | leave a result unproved for good, after two joins | nine openings, of which six are reserved | `ledger/tests/rules/proofs.rs` |
| one dealer | leave a node that was away without keys | a late complaint starts a new epoch | `node/tests/node/keys.rs` |

**The nonce.** This was the worst. An outcome mask was AES under the party's key, with the tape's nonce as the counter.
A party knows its key, and AES can be run backwards. The public party's key is public, and its spare verdicts are all
one. So two nodes could strip the 20 keys that they hold, decrypt one block in 16 tries, and have the missing nonce.
A liar in a triple could then steer a victim's order into an accomplice's outcome, and read it though the proof failed.
The privacy tests could not see this, as they replace the cipher by an ideal one. The test mounts the recovery of the
nonce, and not the steering. Now half of the nonce is added to the key, and half is the counter. Hashing the two would
need no assumption about keys with known random differences, but is 600,000 more hashes for each expansion at full size.

**The skipped tape.** The auditor checked each proof once, by its hash. But the hash is only the makers' word. A false
tape that named the hash of its parent's proof was never looked at, and a false tape can prove any slot.

**The public party.** Each party checks that the committed masks are its own. The public party has no client, so nobody
did. One wrong mask turns "refused" into "paid" with every gate true. The ledger still acts on a verdict before the proof
comes, so a custodian who fears all seven must wait for the audit before it pays.

**The feigned zero.** Whoever opens a slice can put a zero in it. Everybody then reported bad luck, which blamed nobody
and revealed no seeds. In the simulator one liar ended nine makings in three seconds, and lost nothing. Now it is
convicted on the first. True bad luck costs a short replay, and a smaller crew for a moment. The first version of the test
failed for the wrong reason: the simulator's tapes are too short to be opened in slices, so the liar never lied.
`Plan::sliced_tapes` is for that, and only this test uses it.

**The held-back member.** A demand shows five headers, "of which three are honest, and can supply all earlier rounds".
But three and the accused are four, and it needed five. With one node down or ejected, two could keep their headers from
a third and demand its own in every slot, which after 300 slots costs a tenth of a bond. The test shows the holding back,
and not the 300 slots.

## All seven, on the real market
`matching/tests/market/collusion` has 17 tests at full strength. Most overwrite one gate, and work out the rest honestly.
Each reads the forged outcomes or balances to show the cheat, and proves the true run by the same path.

## Read, and nothing found
By reading and reasoning only, unless a test is named above.
- **Challenges.** The first covers the venue, parameters, wiring, job, crew, roots, packets, outcomes, opened words and
  public inputs. The maps' coefficients are covered only through the venue.
- **The auditor's inputs** all come from the ledger's own attempt. The ledger checks the lottery and the links.
- **Both sumchecks.** Every message has its own pad, but for step 5, where the argument in `claim.rs` holds. The blinder's
  weight is never zero. Weights that factor have degree three, and no two rules share one.
- **The code.** Odd padding, and a response in the `K`-dimensional subcode. The bound for the queries was worked out again.
  The proximity theorems were taken on trust.
- **Bits, monomials, units.** Every correction is under a rule. A slice's opener can open `-r^2` for `r^2`. That flips a
  bit which is still uniform, so it is harmless, and goes unnoticed.
- **Joins** keep three earlier makers and the same padding. **Fingerprints** repeat on a retry.
- **Inquiries and reruns** never make an honest node sign a second header for a round, or open a second transcript.
- **Void tapes.** No job is both failed and in the stock. Seeds give no pad, nonce or outcome mask of any other job.
- **Dealing.** Both proofs of knowledge are needed and there. A complaint decrypts one part of a corrupt dealer's key.
- **Evidence.** No way was found to make any kind convict an honest node, in its own epoch or under another's keys.

## Left open
- Openings can still run out if fewer than seven can prove, or honest provers crash too. Such a result stays in the
  backlog for good, and 31 of them stop the venue. The cure is for all to commit to a kit, so that others can finish a
  spoilt proof at the same queries.
- In a full crew a liar that signs badly, or sends wrong shares under a right header, is not convicted. It changes no
  word. The first is demanded like a missing header, and the second is only avoided as a source.
- All seven can keep a false proof back. The audit then calls it missing: a failure for the last ten results, but only
  "no longer kept" or "not checked" otherwise.

## Not read
The validator and its consensus, the follower, TLS and the relay, the gateway and FIX, dossiers, `pages.rs` and packet
tables, the circuit's maps and kernels, `vector.rs`, the statement reader, the client's inbox and outbox, and
side channels. The limb bounds of cash and the evenness of the deal were read, and not worked through.
