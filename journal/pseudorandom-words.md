# Pseudorandom words

**The problem.** Each node makes 15 words for every random word that it has a share of. A tape takes long streams under a few
keys. Pads and outcome masks take a few words under each of 600,000 keys, twice a slot, and a trader waits for its own.

The figures for shares and keys are from `cargo run --release -p qm-mpc --example keys`: one core of a shared AMD EPYC with VAES, best of five.

## Long streams
AES-128 in counter mode makes a word in 0.13 ns. The rest of the cost is the weighted sum. A node's weight for a pair is
`(x - a)(x - b) / ab`, and every `ab` divides 2,520. So the weights are small integers, a share is summed in 64 bits, and it is
reduced once and not 15 times. A share took 8.9 ns at first and 5.1 ns at the end, though the load on the machine differed too.

Each stream also starts at its own counter. With all streams starting at zero, one guess at a key could be tried against
every stream that was ever made, and that would take 128 bits down to about 100.

## Short streams
We guessed that a key schedule for three words would be waste, and used keyed BLAKE3 (commit 13ddcde). That was wrong: one
BLAKE3 block took 113 ns, and an AES key schedule with two blocks took 31 ns.

| for one party | BLAKE3 | AES-128 |
| --- | --- | --- |
| a node's pad shares | 2.9 us | 0.8 us |
| a node's outcome shares | 3.1 us | 1.3 us |
| the party's own outcome masks | 4.3 us | 1.9 us |

These were measured with a tape's nonce only in the counter. Half of it is now in the key (`attack-review.md`).

Fixed-key AES with a feed-forward would need no schedule at all. It was not built: it rests on an ideal cipher, and a party that
picks its own keys could search for two that collide in about 2^60 tries.

## The value that is not a word
The field has 2^31 - 1 elements, so 31 random bits have one value too many. Reading it as zero doubles the chance of a zero mask.
That is a bias of only 2^-31 a word, but there are ten million masks a slot, so it would touch a mask every few
minutes. Such a draw is made again, from another part of the counter's range. The branch depends only on a value
that is thrown away.

A random word can still be zero. If it is a bit's root or a unit, the making fails. It is voided and replayed, as a liar can feign that (`attack-review.md`). A full-size tape has 1.23M
of these, so that is between one making in 900 and one in 1,700.

## Agreeing keys
Admitting one party costs a node 0.33 ms, so 40,000 take 13 core-seconds at each start and each epoch. Sharing the doublings
among a party's 15 products would index memory by the node's secret digits, so it was not built. A party's own 21 keys take
0.49 ms, or 0.35 ms with tables. Checking 21 revealed values, with their three proofs, takes 0.5 ms.

## What each key gives, and when that is revealed
| each key multiplies | which gives | and that is revealed |
| --- | --- | --- |
| a party's exchange key | its packets' pads and, with the nonces, its outcomes' masks | by the party, as its viewing key |
| `Hash(seed, job)` | all the job's random words | only for a tape whose making failed |
| `Hash(nonce, tape)` | the tape's nonces | once the result is final |
| `Hash(lottery, slot)` | the slot's lotteries | once [the packets are fixed](../docs/protocol.md#an-early-start) |

Revealed values come with a proof. The crate reveals whatever it is asked to, and the ledger decides when that is safe.
