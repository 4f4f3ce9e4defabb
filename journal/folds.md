# Any four peers finish a round

**The problem.** A node needs two peers' shares of each word. A short round took them from two fixed *sources*, and a long one in three *stripes*, each from
a pair of peers. So a long round waited for all six. On 8-core machines, whose hosts took 10 to 20% from two or three nodes, each slow slot had waited over 300 ms for one peer.
After 250 ms a node gave up on stripes and asked all six for whole shares, on a wire that was already late. Receipts named up to two *laggards*, which then sent only headers.
That took two slow runs to act, and moved their load to the others: one node sent 154 MB/s while another sent 68.

A **fold** is `f(x) + x^2 g(x)`, for a node's shares of two neighbouring words. It is the same for every receiver, and any four give the polynomial. A round has always
needed four peers' headers, so it now ends with the fourth, whoever's that is. Folds were first built in d450e11, and held back.

## Four designs
The real engine and the full-size circuit, on virtual time. Each node has 300 MB/s, shared evenly by the links in use, and each hop has 2 ms added for computing. There is no other traffic.
Each cell is milliseconds until the last round is sent, and the MB that a sound node sends. Late nodes are 40 ms late, and two die 30 ms into the run. Stripes are shown before any laggard is named.
Both patches have the harness, as a change to the example `on_shares`.

| | 2 ms round trips | one late | two late | two die | 20 ms | 20 ms, two die |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| stripes | 201, 42 | 777, 48 | 785, 75 | 503, 97 | 477, 42 | 831, 96 |
| [folds from five peers](folds-from-five.patch) | 229, 53 | 229, 53 | 751, 56 | 524, 98 | 492, 53 | 847, 101 |
| [what goes ahead comes from four](folds-heads-from-four.patch), and the others are asked after 10 ms | 237, 55 | 257, 55 | 257, 63 | 287, 62 | 512, 55 | 548, 62 |
| **folds from all six** | 262, 63 | 262, 63 | 262, 63 | 262, 63 | 512, 63 | 512, 63 |

The third is close. It saves 8 MB while at most one node is slow, and two often are. Its timer is so short that traffic would differ from slot to slot, so `--same-traffic` could no longer show that orders change nothing.
It has had no fault tests. It is the one to take if bytes come to matter more than that check.

## On separate machines
40,000 traders and 500 orders at 2 ms. The two rows were on different machines, and the second also has overlapping runs and 10 MB less for each making.

| | median | slowest 1% | a run's computing | its waiting | MB/s a node |
| --- | ---: | ---: | ---: | ---: | ---: |
| stripes | 494 | 873 | 148 | 227 | 68 to 154 |
| folds, two runs | 517, 526 | 737, 651 | 188 | 190 | 112 to 150 |

**The price** is 21 MB a slot, and about 25 ms in the median. A node misses its 100 MB/s by more than it would have. At 33 MB a run the same change had cost nothing in the median, and we wrongly expected that again.
In return nothing measures, names or avoids a slow peer, and a run's traffic is the same whoever is slow. A crew of five sends 42 MB, as before, and must still wait for its slowest.

## Not built
- **The two nearest peers, from receipts.** It does nothing for a node that is late once, and the fourth header must cross between sites anyway.
- **Three words in one fold,** which would be two words sent for each. Each of the three must be shared at a point of its own, so the circuit's maps would be worked out three times, and a receiver could no longer check the headers' hashes.

**What remains of the old way.** A member can sign the right header and send a wrong fold, or none, and nobody can prove that. Two such cost a crew of seven the
search among the fifteen sets of four, once. In a crew of five no four folds are then left, so the node asks for whole shares as soon as it has heard from everybody, and
takes two sources for the rest of the job. Triples, makings and inquiries use sources.

## How words travel, and when a node asks
Words travel in 31 bits each, in one of three ways.

| in | a node sends | words sent for each word opened |
| --- | --- | ---: |
| a vouched run | every peer a **fold**, `f(x) + x^2 g(x)`, of each two shares. Any four peers' folds fix both words, so two slow peers delay nobody | 3 |
| other jobs | whole shares to the next two members, whose **source** it is | 2 |
| the opening of products, which have degree 4 | four members their slices of its shares, and then the same number the words of its own slice. That takes a third hop | 8/7, or 10/7 where all need the words |

A large gate that is not needed at once is put off, and its fold is sent ahead in pieces, behind the earlier rounds' messages.

A healthy job asks for nothing, so its messages and bytes never change. A finished session still answers, and still checks late headers.

| a node asks | when |
| --- | --- |
| everybody for whole shares, and takes two new sources | the folds or shares that it has cannot fit. Or it has had headers without shares for 250 ms in all, beyond what those take at 25 MB/s |
| one member for a lost message | that member's next message comes first |
| again for all that it lacks | a round has taken 750 ms |

Those times are a run's, with one-second slots. In a background job they are 1 s and 1.5 s.

A vouched run of five stalls at a wrong share, as it is one witness short. A member ends it after a quarter of a slot, and an inquiry with a sixth node convicts the liar.

- A maker that has lost a tape may need three peers to get it back.
- Replaying a making takes the time and memory of all its makers together. The ledger bounds how often validators must do it.
- Among exactly five makers, a wrong degree-2 share has too few witnesses. In a tape it is convicted only if it follows from the seeds, and in a join never. A sheet is played again with another node.
