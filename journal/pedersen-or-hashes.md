# Pedersen commitments, or hashes

**The problem.** The textbook joint proof is a threshold sigma protocol over Pedersen commitments. Any three responses combine,
and each can be checked alone, which names a liar with nobody's help. A slot commits to about 15 million words. Can it keep up?

**Both were built.** `crates/sigma` is that protocol on Ristretto, for the claim that every one of our proofs ends in: an inner
product of public weights with a shared, committed vector. `crates/proof` commits by hashing the columns of encoded rows.

    cargo run --release -p qm-sigma --example sigma_cost -- 10000000
    RAYON_NUM_THREADS=1 cargo run --release -p qm-proof --example linear_claim -- 10000000

That example went when a making stopped [proving its own claim](one-proof-a-slot.md). One core, one run each, on a 32-core AMD EPYC that was doing other work.

| words | a node, Pedersen | a node, hashes | verifier, Pedersen | verifier, hashes | proof, Pedersen | proof, hashes |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 10^4 | 46 ms | 32 ms | 17 ms | 4 ms | 0.3 MB | 0.7 MB |
| 10^5 | 375 ms | 48 ms | 41 ms | 8 ms | 3.2 MB | 0.8 MB |
| 10^6 | 4,006 ms | 212 ms | 271 ms | 22 ms | 32 MB | 1.3 MB |
| 10^7 | 31,018 ms | 2,059 ms | 1,989 ms | 629 ms | 320 MB | 2.2 MB |

The table leans towards Pedersen twice. Its commitments use variable-time arithmetic, which a real node could not. And the hash
prover has no way in for a bare linear claim, so its column is a whole tape of that many bits: drawing them, opening their squares,
committing, and proving that they are bits. It leans the other way once: Pedersen's response could be compressed to a few
kilobytes, as Attema and Cramer do, which costs the prover several times more again.

**The choice is hashes.** At ten million words Pedersen needs 31 cores a node to keep up with one slot a second, before a single
product is proved. Its words are also 32 bytes where ours are 4, and a run is limited by bytes. At ten thousand words there is little
between them, and Pedersen's proof is the smaller.

**What we gave up.** A hash commitment is not linear, so a response cannot be checked alone until its columns are opened, and each
opening uses up padding. That is why the ledger counts openings, why a node that missed a tape must join it late, and why a liar in a
triple is named by an inquiry.
