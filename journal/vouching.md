# A signed header is the vouch

**The problem.** No honest node may go on from a masked word until it is known to be right, or at least the same for all.
The trader waits for every round of this. The first design took two hops a round: shares, then vouches.

| option | hops | sent for each word | built |
| --- | --- | --- | --- |
| every share to every node, and correct errors | 1 | 6 words | no: 98 MB a run at full size, by arithmetic |
| shares to two peers, then a vouch on the polynomial | 2 | 2 words | no |
| **shares to two peers, and hashes of them to all** | 1 | 2 words | yes: 32.7 MB in 234 messages, for 4.07M words in 39 rounds |

With three shares a node can work out the other four, so a hash of a share is as good as a vouch. The price is hashing eight
lists where one would do. Interpolating, and seven of those eight hashes, took 27 ms of one core for a whole run.
Hashing in chunks of 4,096 words means that evidence holds one chunk, and needs nothing from the liar but its header.

A word first needed five headers and nothing less. Four now do if three members have gone on from it: `attack-review.md` says why.

## No signature is checked while the trader waits
We had planned to check the first four signatures of each round. At 29 us each that is 4.5 ms a run, all of it serial. But
links are authenticated, so a header from its author is already a vouch. A signature matters only to a third party, and is
checked when a header is about to become evidence. A header with a bad one is forgotten, and can then be demanded. A whole crew
still checks each at once, because an inquiry passes its headers on.

## A whole crew confirms before it sends, and not after it opens
Confirming after each round is the obvious order, but then no demand is safe. A confirmation does not show that another round
follows, so two liars in a triple could demand messages that the honest third cannot give, and run up its absences. So the
confirmation comes when the next message is already made, and is a promise to send it. It costs the same two hops.

## Two things that the tests found
- **Sources that are almost late.** A timer for each round lets a liar delay every round by just under it, so the 250 ms is a
  total for the job. At first the total started afresh when a source was replaced. Two slow sources then used it up in turn,
  and a run took 509 ms of virtual time. Now later sources get a quarter of it.
- **Wrong shares under a right header.** Such a source was never convicted, so it was never dropped if the first polynomial
  tried happened to avoid it, and it misled a later round. Shares that are passed over are now checked too.

To see that the tests can fail, we removed four safeguards in turn. Not waiting for *ready* failed four tests, a quorum of three
failed four, a replay that ignores the transcript failed two, and leaving the inputs out of the transcript failed one.

## Half of the products are done before the slot
A gate's share, as the proof writes it, takes two matrix products. A node's own `V_left * V_right - M_left * M_right` is the same
word, and its second term needs only the tape. Both were built; ab5541d has the first.

| one node, one core, full size | two products | one product and an offset |
| --- | --- | --- |
| a full crew's run, best seen | 110 ms | 81 ms |
| a triple's run, best seen | 107 ms | 86 ms |

These leave out the network and encoding. The machine was heavily shared, and single runs were up to four times slower, so take
the gain as a direction. For the same reason we have no good figure for eight cores. Summing each round's best time gave 70 ms on
one thread and 47 ms on eight. What did not shrink was the circuit's linear maps (25 and 23 ms), most of which are too short to
split, and come in chains. That is where to look next.

## Wrong tape messages are judged by playing every maker
An honest node that is sent a wrong degree-4 share passes on a wrong slice, so one node's message cannot be judged alone. The
transcript of a making therefore covers every member's header, and the checker runs the real programs of all the makers from
the seeds. A header is a lie only if it follows the honest transcript. There is no second implementation to get wrong, and the
tape proof's rounds are covered at no extra effort. It costs the whole crew's work: making a full-size tape, without its proof,
took 219 ms of one core for each node at best, and 40.5 MB.
