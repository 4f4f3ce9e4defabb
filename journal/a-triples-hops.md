# A triple's hops

**The problem.** With only three nodes left, a slot took 1,290 ms at 40,000 traders and 20 ms apart, so slots of a second were refused. Of that, 360 ms were 36 hops for 18 openings, and 490 were 24 MB on each link. The wire was idle for every hop.
Half of the hops were `Ready`: no member sent its shares until all three had signed the transcript that they follow from. Otherwise a liar tells the two others different words, and their next shares differ by a secret. A slot's proof paid 110 ms for the same.

## What each change gains
These are **counts on virtual time**, of the real engine and the full-size circuit: 10 ms a hop, links that keep their order, no time for computing and no other traffic. The separate machines had carried about 50 MB/s on a link, and at that rate the first row is their 360 and 490.

| a run, ms | 50 MB/s | 100 | 200 | hops |
| --- | ---: | ---: | ---: | ---: |
| before | 853 | 611 | 490 | 37 |
| sending ahead alone | 765 | 538 | 442 | 37 |
| locks alone | 679 | 439 | 319 | 20 |
| both | 595 | 366 | 271 | 20 |

**It costs** 6 KB on each link in a run, and 10 to 25 ms of one thread on each node, in 260 (four pairs, on a busy machine). A text is encrypted once for both peers, in place. Encoding and decoding moved from the links' threads to the run's. The new dependency is RustCrypto's `ctr`.

**A wrong guess:** that sending ahead would hide all of its 9.6 MB, or 190 ms. Half of those are the state's, and become known only in round 3. From there to round 7 the wire is full anyway.

## The options
| option | hops an opening | |
| --- | --- | --- |
| no `Ready` | 1 | leaks a secret |
| encrypted bytes travel with `Ready`, and the key follows it | 2, with the bytes inside the first | plainly sound. It is what remains when a token is wrong |
| **the same, and the third member's token opens them too** | **1** | chosen |
| lock the shares, and let headers follow in the clear | 1 | a member would go on from words that nobody has signed for, so a liar could go free |
| keys from the identities, by Diffie-Hellman | 1, also in the first | one hop less in a job. But a liar could keep the texts, and open them when it has stolen two identities |
| one opener for each slice of what goes ahead, 4/3 of a word for 2 | | 3.2 MB of 24, or about 35 ms at 50 MB/s. A word and one's own share fit no header, so a false word needs signatures of its own and a new kind of evidence. Not built |
| locks in makings too | 1 | nobody waits for those, and they have 54 MB to encrypt. Not built |

## Why it is safe
Rounds, all that is signed, records, demands, evidence and the ledger are as they were. Only the moment at which bytes travel has changed. `engine/locks.rs` has the steps.

**Privacy.** What an honest member shut on a transcript can be read only if every honest member signed `Ready` on it, for that round.
- The opener hashes both peers' tokens. A token hashes the job, the round, its giver's transcript, and a key that only the owner and the giver have. The keys come from a fresh seed for each job, which is never stored.
- An honest member gives one token for a lock and a round, with its one `Ready`. The owner gives the opener only when it has all three.
- The whole part is shut. A header's hashes, or its signature, would let a guess at the shares be tested.
- The old condition was the same, and that the corrupt members had signed too. They could do so at will, so an attack on this is one on that. With two corrupt members there is one honest transcript anyway.
- A piece that goes ahead is a function of the transcript that it is shut on, so it is the same in whatever follows.
- A corrupt member can now read a round's words without signing `Ready`. It could always read them, and then keep back the next `Ready`.
- An inquiry sends shares only on a transcript that all three signed. An honest member has shut nothing on any other.
- A permit, the parent's state and a rerun's check all come before the call that shuts.

**Blame.** A member opens nothing until it holds three signatures on its own transcript, so its record is what it was.
- A wrong token fails the opener's check, so it cannot turn an honest part into noise. It costs a hop, as the owner's opener comes when its part used to. Without that message a liar could keep one honest member waiting for the other, and nobody for itself.
- Others may now hold a header for a round that its author never entered. It is the one that a demand would get from it.

A second reader read this argument before it was built, and did not break it.

## Tests
`mpc/tests/mpc/triples.rs` has a liar that splits the transcript in each round, and tries every key, token and text on every transcript. It fails if the subject leaves out the transcript, or if the opener goes early. Another fails if a number is used twice.
The simulator holds every honest node to one text for each number, and one job for each key. No test shows that the seed is not derived from something stored.

Adversaries that rewrite parts now do so through a `Wiretap`, and send them in the clear, as any member may. So a scripted member of a triple takes two hops for each opening.
Our first model of costs charged such a member for its work a hop after the others, and its triple then missed every deadline. All are now charged when they give their tokens.
