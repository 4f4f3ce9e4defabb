# A secret order among makers

**The problem.** Makers on one rung went by a public lottery. A maker that asked for its own price, through a trader of its own, learnt in each slot whether it was drawn
before its rival, and so named one among 119 in about 10 slots ([the attack](attack-review.md#ties-name-makers)).

| option | why not, or why |
| --- | --- |
| one public draw for a whole epoch | the first maker wins every tie for that long |
| a secret order of the five benches | one rival in five shares the prober's bench, so it only slows the attack |
| a secret rotation and reversal of the public order | any two makers are then in either order equally often. But a prober with two makers sees whether the rival falls between them, and that follows the public order |
| secret orders within public columns, and then within benches | the same, more slowly: two makers of one column never share a bench |
| a permutation made wholly with the tape, by a network of swaps | the tape multiplies only entry by entry, so each of 20 or more layers is 7,200 words and a round of the making |
| ordering only a lane's own rung, once that is known | each lane would read all 120 quotes, and not a bench's 24: about 2 million more words on the tape |
| **secret keys, a permutation matrix worked out from them in rounds 0 to 4, and a product with it on the way in and out** | chosen |

Only the last was built. The others are counts on paper.

**The keys.** A maker's turn is the number of makers with a lower key, or an equal one and an earlier place in the public lottery. With the blocks' 7 bits, the lottery would decide one tie in 128,
and a maker that stays on the best rung for a day gives a prober 86,400 ties: about enough. So a key is two digits of 7 bits, which costs 240 one-hots and two triangles of pairs. The bias is
then 2^-15, and one standard deviation of evidence takes 2^28 slots. The public lottery stays, for equal keys, so that fairness is exact.

**What it costs,** at 40,000 traders, 120 makers and 500 orders:

| | rounds | words in a run | on the tape | multiplications |
| --- | ---: | ---: | ---: | ---: |
| a public order | 32 | 4,105,372 | 6,677,815 | 179 million |
| a secret one | 33 | 4,187,014 | 6,919,057 | 197 million |
| and lanes found a round sooner | 32 | 4,182,095 | 6,964,678 | 197 million |

- On the way in it costs a run nothing. The product is fused into the opening that checks each word's bounds, and that opening now gives the stretch's powers too, which were gates.
- On the way out it costs a round. A fill is a product of three secrets, the lane's bench, its place and its book, and the order is a fourth. Every way that we found to fold it into
  an earlier gate needed a tensor of 260,000 words or more. So we took a round from the start instead: a block's first lane is compared with each multiple of 32 at once, where it had been split twice.

**Seen.** On the real circuit, with 120 makers, the attack names the rival in 60 slots of a shape with no keys, and with keys no rival stands out after 3,000. Seven makers on one rung got the same share
of 2,800 fills, within chance. A run in which a maker has two turns, or none, does not verify.

The simulator does not see the keys, so it accepts a slot if *some* order of its three makers gives every report, outcome and balance. The tests of the circuit read the keys, and allow only their order.

## What is left
One order serves all 256 books of a slot. So a prober that ties in two books wins both or neither if one rival holds both, and agrees only two times in three otherwise. That links quotes, and names nobody
unless the rival is known in one of the books. An order for each book would be 3.7 million words. A secret reversal for each book is about 130,000, and stops a prober with one maker but not one with two.
A network of swaps for each book has [since been built](bugs/C4-ties-name-a-maker.md).
