# What the simulator found

The real cores run on virtual time, and each run is held against every promise (`docs/testing.md`).

## Bugs that a run showed

**One lost message cost two seconds.** With 0.3% of messages lost, slots 8 to 10 of 12 were refused for want of stock. A making
needs every one of its hundreds of messages, and asked again only after two slots. Shorter timers would fire in healthy slots on a
busy machine, and then traffic would vary. But a link keeps its order: if a member's part for the next round has come, this round's is
lost. It is now asked for at once. Only a loss in a job's last round, or just before its permit, still waits for the timer.

**Whom a node fetched from depended on the orders.** The traces with and without an order differed after a restart. The first peer to
ask was picked by the hash of the state. That is a hash of masked words, so it told nothing, but the promise is the same trace. It is
now picked by the job's number.

**A slow clock lost an order from its slot's report** (seed 194 of the first schedules). With its clock 1.2 s behind, a client had a
slot's verdict before its own time to send. It reported the slot with no order, and declined the order later. Now the order ends
with its slot, as missed.

**Two nodes could take turns to stall every making.** Two `squanderer`s emptied a stock of 14, and the last ten slots of 24 were
refused. Each also waited for the other, which counted as an excuse, so only one was left out at a time. And it was left out for
just as long as the other's stall took. An excuse now counts only if it names someone who is not accused, and a conflict is heeded
four times as long as its job took.

## What 20,000 schedules added
The first 1,500 had all passed. Of 20,000, at `5d623ba`, 11 did not. Two causes were in the venue, and `docs/testing.md` lists them all.

**Every honest node was slashed for a silence that was the validators'** (seed 13482). Two validators restarted in the very microsecond
in which the simulated network dials, before they had named their peers, and took the other two for guests. That part was the
simulator's: the real shell hangs up on a guest once it knows the key. But what followed was real. Consensus has links of its own, so
blocks were ordered, and neither pair had the three signatures to certify one. Nodes see only certified blocks, and sign a receipt only
after they have seen the seal before. The validators sealed on without them, and took a tenth of every bond each ten slots. Real consensus
stops 256 blocks past the last that is stored, but at 50 ms each that is 12.8 s, and silence takes twelve beats. "A ledger that stalls
counts nothing" had been true only of a ledger that stalls altogether. Now a seal is neither made nor voted for until the last one is
certified. Mending the simulator alone would have made the seed pass, and left this in.

**An evidence file did not verify** (seeds 5812, 5945, 8633). A demand was made in one epoch and fell overdue in the next. The slashing
named the new epoch, and the file looks for a demand of the epoch that is named. The right operator paid, but `audit` would have failed.
The slashing now names the demand's epoch.

**"An honest node is slashed for equivocation"** (seeds 2890, 7125, 15906) looked the worst, and the node was not honest. It was a liar in
proofs, which took an inquiry for a proof and falsified a round that it had sent truly in the run. The check allows that liar only a wrong
share. It stays so, and the liar now keeps to what it has said.

**Four offenders lost nothing.** A double voter had no run to vote in (10305). Two shirkers gave up in time (2668, 10378): the check counted
from the run's slot, and the run finished four slots late. With the first kept at it for longer, it is slashed. The fourth (15707) is a
limit of the venue: a `snubber` stalled every making in the liar's slots, and a stalled making is dropped unchecked. Nothing of it is used.
We first loosened these three checks, and so hid two real gaps. The ledger now calls a stalling member to account, and has stalled makings
replayed, and the checks ask for that. Seeds 356, 2668, 10378 and 15707 each end in a slashing. The double voter of 10305 is still let off, as it never votes.

## Bugs that came out of writing the adversaries
These were seen in the code and fixed before the adversary first ran, so no run shows the old behaviour.

**Withholding from one peer got that peer blamed.** The other five wait for the peer, three reports that agree were believed, and so
the culprit was in no conflict and stayed in every crew. The accused's own report now decides whom the conflict is with.

**A wrong transcript in a request for a permit, or no report of being done, blamed the whole crew.** That says nothing about whom to
leave out. The ledger sees who differs, and now blames that member.

**A node could give receipts and never compute.** Only a failed job could be demanded, and a full crew's run succeeds without two. Now
a run can be demanded for three slots after it succeeds. Honest nodes look after two, when nothing is missing from a healthy run, so
healthy traffic is unchanged. The fear had been that corrupt nodes would use this to run up an honest node's absences. But a session is
kept as long as the ledger takes a demand, and a slow one gets two more slots to reach the round. With two `framer`s and a corrupt
validator the victim ends with no absence. A node that is so slow that it never starts a run does now collect them.

**False wrong-tape evidence could stall every validator.** Refuting it means making the tape again, and any node can get a tape voided
and so have good seeds. Each check did that: on intake, in the block, and in the sender's follower. Remembering the last answer does not
help against a flood of different pieces, and checking in a worker does not help against a corrupt leader's block. So only a node may
bring such evidence, it is replayed only when its block is applied, and one false piece ends that node's right to bring more.

## Mistakes in the simulator itself
- **A corrupt validator never misbehaved.** An adversary learnt the schedule from the blocks that it was sent, and a validator is sent
  none. The test of a hostile validator passed, and showed nothing. The first fix, to learn from the blocks that it sends, failed as well:
  only the first two validators to be connected have followers. It came out because a new test also counted the invalid transactions that
  reached a block, and found none. So where an attack leaves no other trace, its test now shows that it was made.
- **The check that an order is the trader's own** (seeds 19, 57 and 197 of the first schedules) asked a restarted client for the fields of an
  order that was out of bounds. They are not in its packet.
- **The check that a silent node is slashed** (seed 356) asked for it in a run where the rules allowed no demand.
- **The test of a censor** named one validator. Calm slots take the same number of blocks each, so one validator can lead every seal, and
  after a change of timing it was another. The assertion that the attack was made caught that. Each of the four is now the censor in turn.

## Speed
Seed 1 took 5.4 s of one core, and more than half of that was curve arithmetic. Signatures were being remembered and never looked up.
Now signatures and reveals are checked once. The profile is then flat: the largest entry is BLAKE3, at 8%. The first 500 schedules took
35 minutes of processor time, and with all the adversaries 37, on a busy machine. mimalloc took 36 and 41 s for twelve schedules, against
44 and 42 for the system's allocator, which is within the noise, so it is not used.

## What costs added
The second 20,000 found nothing. But the same plans with time charged for work failed five times in about 4,100, as events that had been one instant came apart.

**A second offender could hide behind the first** (seed 2994). To save replays, a void tape counted as solved once any of its makers had lost its bond. When work took no time, the replay was always done
before anybody else was slashed. With costs, an accomplice's equivocation landed first, and the liar on tapes went free. Every void tape is now replayed, one at a time, which after a bad tape costs each
node about two core-seconds for each. An inquiry had the same short cut, and now ends early only on a conviction for a wrong share. `docs/testing.md` has the other four.
