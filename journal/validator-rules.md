# The validators' rules in full

[docs/ledger.md](../docs/ledger.md) says what these rules give an operator. This page keeps each condition and number.

## The ledger's time
Every slot that it passes is refused, for good. So a validator doubts any leap of its clock of over 5 s: a step forward, shorter ones that add up to that before a seal has borne them out,
or the gap between its ledger and its clock when it starts. A step that only undoes one back is no leap. It goes on as if the leap had not happened, until others show that the time is later (`validator/src/clock.rs`). Followers and validators tell it their time once a second while the ledger's is old, or ahead.

| it takes the time of | when |
| --- | --- |
| a final block (less the half second that a leader may add), or more colleagues than can be corrupt | always |
| three nodes | not until 20 s after a step of over 5 s, as they may have the same source of time |
| most of the nodes and relays that are linked | the same, and from 3 s after its start |

If three nodes agree with a step during those 20 s, it neither proposes nor votes for a block that trades, and the slots are refused.

It never goes beyond its own clock. So after a real outage the ledger leaps as soon as the nodes, or else the relays, are back, and until then makes blocks that are dated as if there had been none.
A voter passes such an old block only if the ledger is as old, and the block has no result and no seal with three receipts.

The ledger can still be carried into the future by a quorum's wrong clocks: if those whose word it takes are wrong too, for over 20 s, in short steps or while the validators start; if they are
slewed and not stepped; or at a venue's first block.
While fewer than three nodes are up, it stays behind after an outage unless most of the nodes and relays that are linked tell the time.

### Setting it back
Once the clocks are right, the ledger's time is ahead and stands still. A validator wants it **set back** when it has been over 5 s ahead of its own for 10 s, and three nodes, or most of the nodes and relays
that are linked, have just said that it is ahead of theirs too. It then proposes a block that holds only `SetBack`, and votes for no such block otherwise. That block's time becomes the ledger's.

The rules never see time go back. They go by **steady time**, which is the time of day and all the set-backs together. Each header has both. A set-back moves steady time on by an hour, so to the rules it is an outage of
that length, though it takes none: the slots are refused, prices and orders expire, and no silence is counted. Only the notice of a new floor is put off by as much. Slots then close by the true time, with higher numbers than ever.

The hour is for the pads. Nobody knows for how long the ledger has stood still, but a client [stops sending](../docs/client.md#a-wrong-clock) half an hour after the last time that was certified. So none has used a slot that follows.

The blocks from before it are still dated ahead, so a corrupt validator could play them as new ones. A command therefore reads from each validator apart, and takes the furthest once two have shown a ledger
that moves. If only one does, it fails, and `prices` waits. A reading ends after 15 s without a block. Once two have been read to their end the others have 15 s more, and none has over two minutes.

Clocks that are all slow together for 10 s, at the validators and at three nodes, set it back too. When they are put right, that is a step forward like any other.

## Restarts
An old disk looks like a good one, so a validator that starts asks its peers where consensus stands.
- If they are making progress, it waits until they have finalised a view later than any in which it can have voted. It
  throws its journal of votes away, keeps its final blocks, lets its core catch up, and only then votes. This takes a few blocks.
- If they are not, they need it. It goes on from its journal, unless a peer shows it a signed vote of its own, in an
  open view, that the journal lacks. It waits 750 ms first, or 2.5 s if the journal is behind. It needs an answer from every peer, or from more that have been running all along than can be corrupt,
  or else its operator's word (the file `vouched`), and then 2.5 s. With no journal it also
  needs peers that have been running all along. Otherwise it stays out until a quorum can go on without it.
- With no journal and no block anywhere, it takes part only if it has the file `founding`, which lies outside `data/` and which its first block removes. It then needs every peer's answer, or `vouched`, in the same way.

The second way has a limit. If the disk is old, and the ledger is stalled, and no peer that answers remembers the lost
vote, the validator can vote twice in one view. That takes a second fault, and makes it one faulty validator for that
view. `consensus/src/rejoin.rs` has the argument.

So a quorum whose disks are all old waits for the last validator. If that one's is old too, or the operators' word is wrong, only others know better. So a follower shows its latest certificate (`Seen`) to each validator that it calls, and a validator
neither proposes nor votes for a block until it has that one. A node keeps that certificate on its disk. The ledger then waits for a validator that has the blocks.

Once the venue has opened, a validator that starts also proposes nothing until three nodes have shown theirs (or said that they have none), or every colleague has no more blocks than it has, or one of them proposes.
So after a power cut, three validators make no block while the fourth and five of the nodes are down. If the three nodes lack the blocks too, or one of the quorum is corrupt,
a wrong word can still start another history, which the other nodes refuse.

**Too many lost disks.** If a third or more have no journal, and must stay out, the open views can never be closed. On every operator's word (`recover = true`), all
validators then sign one finalization, in a view in which nobody can have voted, for the latest block that any journal shows a vote to finalise. That block
extends every final one, if more than a third of the journals are whole and honest. `consensus/src/leap.rs` has the argument.

## Tables and outcomes
A slot's table (480 KB at full size) and its outcomes (600 KB) are nearly always the same at all seven nodes, which sign only their roots.
So each validator and relay is sent them by just two nodes: the table just before the close, and the outcomes while the state
goes to disk. Receipts and votes then come **bare**. If one names a root whose body has not come after 25 ms, its signer is asked for the
whole, and further signers 50 ms apart. What is sent again is always whole. A bare receipt counts only once its table is there.

Nodes and relays get a live block **abridged**, without those two, and put in their own copies before they check its hash. One that has
no copy asks to follow from that block, and gets it whole. A node that misses a seal need not ask: it gets whole blocks from its last seal until
it is in one again, as on a slow link the asking would double the lateness of its receipts. `protocol/src/bodies.rs` has both.

## A triple's states
A full crew's result takes five votes, each from a node that has the new masked state on disk. A triple has only three disks, so the validators keep its states too (`validator/src/states.rs`).

1. When a candidate is recorded, each validator fetches its state, checks it against the ledger's hash, writes it, and tells the three. It asks first whoever sent the last one, and the next after 400 ms
   and the time that a state takes at 25 MB/s. One honest member is enough to supply it.
2. A member asks for the proof's permit only once a quorum of validators has told it so. The permit needs all three, and the verdict needs the proof.

So a triple's state is on the disks of three validators of four before anybody is told of its result. No block waits for this, and it runs beside the proof. It does mean that each of the three must reach a quorum of validators.

A node that finds such a state at no other node asks the validators, as does a validator that has lost its own. Each is sent one a second at most. [The last resort](../docs/recovery.md#the-last-resort) reads it in their folders.
At 40,000 traders a state is 8.7 MB, to each validator in each slot of a triple. Nothing is sent while full crews trade. Validators also take the last state of a venue that has refused so many slots that its crew is forgotten.

## Following
`Follow(height)` gets every block from that height on, and new ones as they are certified. Old blocks are sent at 100
MB/s to each node, relay or validator, and to all guests together. A node or relay that asks again for blocks that it has been sent gets them at 250 KB/s on average, so a slow link is not made slower. A node that misses a seal is also sent that block's certificate on its other connection, which is all that it needs for a late receipt. In place of blocks that are gone a follower is offered the oldest
certified snapshot after them. A node gets the latest, whenever that saves 256 blocks, and a validator the latest that has 256 blocks after it, with the last of those. A validator takes it only once two colleagues have made an offer, and gets the blocks if it asks again. If those are gone, it takes one offer after 3 s, given a certificate 256 blocks beyond it: whoever signed that had stored the blocks before the snapshot. Relays and archives take an offer only once three
of the four validators have made one, or no block has come for 3 s, so one validator cannot make a hole in their history. `Rewind(n)` starts at the latest snapshot
with `n` results after it, which is how a relay starts. Nobody whose blocks are coming in time takes a snapshot
that is just ahead, since a jump leaves a gap in its history. A validator that has certified
nothing for 250 ms repeats its signatures and follows a peer up to the tip, which is how it gets missing certificates.

`HowFar(nonce)` asks a validator for the last height that it has signed, whether or not it has the certificate. It signs the answer, with the nonce, so a relay can pass it on. Every certificate has an honest signer among any three validators,
so whoever has read as far as three answers has every block that was certified before the question. After a start a validator does not answer until a block that it has proposed is final, as its disk cannot say what it signed before.

## Proposing and voting
- A validator signs a header only once the block and its final votes are on its disk, where the last resort can read them. References and late receipts do not hurry a block.
- All guests share one queue, and a block takes from the queues in turn. An invalid transaction gets `Rejected`, with the reason. A block may also hold one finding on a false proof, of up to 16 MB.
- A leader does not wait for the receipt of a node that five receipts have just ceased to hear. With fewer than three it seals within 750 ms of the close or the previous seal. A receipt that misses the seal becomes a `LateReceipt`.
- A validator remembers each seat's last 1,024 receipts and claims, until it restarts. A claim that four others contradict is evidence too.
- A voter waits until a block's time is at most half a slot ahead, and allows more than 3 s behind while timeouts are long. The 125 ms are a quarter of a slot if that is less, and also hold for a receipt that came that long before the cutoff from a node of the last seal. No seal or result may be longer than a true one can be.
- Timeouts shrink after two quick blocks (`consensus/src/pace.rs`). Each validator calls those listed before it. Snapshots are 256 blocks apart or more, and the trail takes a sixteenth of `keep_gb` more.

## A triple's states, and what followers may ask
A full crew's result takes five votes, each from a node that has the new masked state on disk. A three-node crew, or triple, has only three disks. So the validators store its states too, and its members hold the proof back until a quorum has done so.

Validators pass on each other's signed word of it. At 40,000 traders each validator is sent 8.7 MB a slot. Other nodes can fetch those states, and [the last resort](../docs/recovery.md#the-last-resort) reads them.

They store its proofs as well. Once all three members have reported a proof, each validator fetches it from one of them, and signs on the ledger that it is on its disk. A quorum of those records the proof, and gives the verdict. So does any other proof wait, while no five nodes reach each other.

On a slow link that wait may outlast the slot's deadline by up to four more deadlines, and traders are told `unknown` until the answer follows. The proof is given up at the deadline only if a member has gone or restarted, or five nodes can go on without it.
Validators keep it until the archives have it, and serve it to those.

| request | answer |
| --- | --- |
| `Follow(height)` | every block from there on. Old ones go at [a bounded rate](../docs/network.md#bounds), and so does all that guests are sent |
| the same, for blocks that are gone | the offer of a certified snapshot. Relays and archives wait for three offers, or 3 s, so that one validator cannot make a hole in their history |
| `Rewind(n)` | blocks from the latest snapshot that has `n` results after it. That is how a relay starts |
| `HowFar(nonce)` | the last height that the validator has signed. Whoever has read as far as three answers has every block that was certified before the question. After a start it answers once a block of its own is final, or one with its nonce |
