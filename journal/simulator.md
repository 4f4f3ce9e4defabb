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
The first 1,500 had all passed. Of 20,000, at `5d623ba`, 11 did not. Two causes were in the venue, and [the table below](#the-large-sweeps) lists them all.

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
node about two core-seconds for each. An inquiry had the same short cut, and now ends early only on a conviction for a wrong share. [The table below](#the-large-sweeps) has the other four.

## Speed again: a quarter off, and no more
CI was to fall to 20 minutes, and 2,000 schedules are its largest part. We hoped to make one several times cheaper, as seven nodes, four validators and every follower seemed to do the same work. They mostly do not.
A plain schedule took 3.5 s at 5c40f285. Half of it is jobs, in which each node works on its own shares of a circuit of 1,369 tensors and 58,000 words. All the ledgers together were 6%, so applying a block once for everybody was not built.

The machine was shared, and one seed's time swung by 30%. So each gain is a share of the profile of seeds 0 to 3, before and after, with the signing of headers as the yardstick.

| change | per cent of the old time, before | after |
| --- | ---: | ---: |
| a key's multiple of a point, which its five holders each need several times; a dealing's check | 19 | 6 |
| the functional, which every member of a crew works out from the same transcript | 9 | 3 |
| a tape's random words, which a node draws to make it and again to run it | 9 | 6 |
| mimalloc, told to keep its pages | 19 | about 5 |
| mimalloc as it comes: it gives pages back after each run, and the kernel clears them again | 19 | 11 |
| the hash of a statement, which holds the circuit's outline | 1 | not measured |

Run side by side with the old program, on one seed of each kind, the six took 5.1, 1.7, 2.7, 3.8, 2.3 and 10.4 s against 5.5, 2.4, 3.5, 5.3, 3.5 and 13.9. So a schedule costs about 0.75 of what it did, which is less than the table adds up to, and takes half as much memory again.
All six timelines were the same to the byte.

A memo is keyed by every byte of its input, and by the very circuit, so a tampered or lying node works out its own. Memos hold secrets, so they exist only under `qm-mpc`'s `testing` feature.

Tried or weighed, and left:
- Longer rows and other tiles in the toy proofs (rows of 2^10 and 2^11, tiles of 2^5 to 2^8): the same time or more. The cost is per tensor, and not per word.
- Signing is 7% of what is left. False signatures would end that, but then the real program could not check a run's evidence files.
- The plain, `--tampered` and `--forging` runs of a seed are the same until the first fault. To share that needs a copy of a running venue, for an estimated sixth of the sweeps' time.
- Keying the 15 ciphers of each random stream is about 8%. That is the product's own cost, and matters only in a market this small.

The named tests take 44 core-minutes in all, and the longest 92 s. The listed seeds ran a second time, in series, after their sweep, and now run once.

## A change of timing should not fail CI
One stream drew every delay, so one more message anywhere gave every run other delays from then on. Each link now has a stream for each kind of message, and each machine one for its workers. They start afresh each second, or one more round in a run would shift its link's draws for good.
That makes redraws rarer and smaller. It cannot end them, as a job that ends a millisecond sooner may win another race. The redraw that this change caused showed how much had hung on the draw. Of 233 tests, four failed:

| test | why | now |
| --- | --- | --- |
| the one sound triple among five | it had passed by luck: [H2d](bugs/H2d-a-saboteur-named-again.md) | an expected failure |
| a saboteur on the slowest machines (H2), and slow runs after the stock ran out (P56) | expected failures that showed at one moment, or one price | each tries several, until one shows |
| three nodes use all the stock that is shown | it looked for an empty stock at seal 30, and that came at 31 | it looks at five seals |

Writing the seeds' plans out showed one more: seed 164 had [lost its situation](bugs/H2f-an-ejection-takes-a-chain.md) before 5c40f285, and passed while testing nothing.
The custodian's instructions leave at the very moment of a close, so a plan that replaces operators has two shapes, by which of them reaches the ledger first. Siege 719's saboteur is in the triple in only one of them, so that test tries each of the four as the saboteur.

The list of schedules that refuse slots is written by the test that checks it, under `QUILLMARK_BLESS`. A command of its own would have repeated the rule for what may be listed, and cost a sweep more.

**The usual shape** admitted all nine traders to one block of four seats. Once a block that overflows served nobody, a flood traded nothing, and only three tests noticed. It now has three blocks with a seat for each place, so that only the lanes overflow, and every flood must fill something.

**Clients with secrets.** Every client ran with `has_no_secrets`, which skips the wait that keeps two lives from one pad. A tenth as many schedules now run without it, with their faults six slots later, as no order goes before then.
An order that is held back must be reported as such. The first eight broke no promise. The pads themselves are checked in the client's own tests.

## The large sweeps
This is what the manual said of them at 5c40f285. They take 4 to 20 core-seconds each, so they are split over machines. **The present scheduler has not been through all of them.** None of the failures below is a wrong answer or a wrong fine.

| commit | `simulate` | schedules | fail |
| --- | --- | ---: | --- |
| 0e4de4e | all kinds, with every refusal under faults excused in `--costs` | 20,016 | 30, all since mended |
| 8699b8a | plain, `--sieges` and `--main-job` | 18,700 | 17, all since mended |
| 8699b8a | `--costs`; with `--sieges` | 1,300; 312 | 40; 14 |
| 06b0b69 | `--sieges` and `--main-job` | 6,700 | `--main-job` 27, [since mended](bugs/H4-no-stock-with-a-full-stock.md) |
| 279313f | plain, `--sieges`, `--tampered`, `--forging`, `--cornered` and `--main-job`, seeds 210000 to 210139 | 840 | none |

**`--costs` still has refusals that the check does not excuse.** A run is then priced at three or four times what it costs in the main job, and with its hops can take longer than a slot. CI runs the first 500 seeds, and holds the 12 among them
to just the findings that they give today. There were seven at 9c7e94b. A run has more rounds since, and the check excuses less.

| seeds | why |
| --- | --- |
| 129, 134, 169, 259, 314, 364, 374, 379, 424, 449, 463 | a run is priced at 700 or 800 ms and the network loses single messages, so runs take some 1.2 s and fall behind. All passed without the losses. In 463 a run that misses its deadline takes the next two slots with it |
| 194 | exactly five nodes are a second behind, and one dies too near the deadline for another try. The two that have just come back are not yet present |

Each change to the rules draws other runs from the same seeds. Seeds 14, 89, 128, 193, 229, 439 and 469 have refused slots on earlier draws, and nothing is known to have mended them.

None of the first 500 plain, `--tampered` and `--forging` schedules is pinned.

On that network such runs fall behind with no fault at all, so a seed is listed if its schedule lasts until the first refusal. That came at about slot 17, and comes at 16 since nodes write their mark of the ledger and
every slot's proof, which makes a run half a per cent slower (six seeds, each with and without those writes). Under the present rules it mostly comes at 15.

[The journal](scheduling.md#the-refusals-that-were-left) has the causes that were mended, and [the tree that is held back](held-back.md) does better.

Earlier runs found the faults below. A later commit may draw another run from the same seed.

| seeds | what was wrong | where | test |
| --- | --- | --- | --- |
| 13482 | validators that ordered blocks and could not certify them slashed every honest node for silence | validator | `nobody_is_slashed_while_blocks_are_ordered_and_not_certified` |
| | what kept them from certifying: a peer that called too early stayed a guest | simulated network | `a_peer_that_calls_before_it_is_known_does_not_stay_a_guest` |
| 5812, 5945, 8633 | a deserved slashing named the wrong epoch, so its evidence file did not verify | ledger | `an_unanswered_demand_is_charged_to_its_own_epoch_though_a_new_one_has_begun` |
| 2890, 7125, 15906 | a `liar` signed two headers, which it was not meant to, and was slashed for that | adversary | `a_liar_keeps_to_the_truth_that_it_told_in_a_run_when_that_run_is_inquired_into` |
| 2668, 10378 | a `shirker` stopped before a demand could be overdue | ledger: it is now called to account sooner | `a_shirker_among_three_is_called_to_account_and_slashed` |
| 10305 | a `double_voter` had to be slashed, though no run took place in its slots | check | `a_second_vote_a_wrong_tape_or_shirking_that_goes_unpunished` |
| 15707 | a `liar` on tapes was not slashed, as every making that it could lie in stalled | ledger: such makings are now replayed | `a_liar_on_tapes_is_caught_though_its_accomplice_stalls_every_making_that_it_lies_in` |
| 2994, with costs | a `liar` on tapes kept its bond, as the search ended when another maker lost its own for something else | node, ledger | `a_liar_on_tapes_is_caught_though_its_accomplice_gives_up_its_own_bond_first` |
| 104506, 111544, with costs | a new epoch did not take over in time: a wiped node let its turn to deal run out, on machines with no slack for a second stock | node: it now deals. A rotation has since stopped making a second stock | those seeds |
| sieges 640, 1262, 2654 | an old receipt that came late split one outage in two, and each half was fined | ledger | `old_receipts_that_trickle_in_do_not_have_one_outage_fined_again` |
| sieges 727, 2559, 2695 | a full crew of five that one member stalled was tried again and again | ledger | `a_full_crew_that_stalls_is_not_tried_again_at_the_cost_of_the_slots_that_it_held_up` |
| 516, 1650, with costs | a full disk halted a node just after the fault's end, so nobody restarted it, and it was slashed for a real silence | simulator | those seeds |

## A second reading of the tests that changed with the streams of delays
No sweep draws fewer seeds, the list of schedules that refuse slots is as exact, and the expected failures accept less than they did. One seed's plan (`--costs 164`) gave way to a new one, and stays in the sweep. Three things ask less:
- `the_one_sound_triple_among_five_is_found_within_two_slots` passed, and is expected to fail. It tries 25 draws where it tried one.
- `three_nodes_can_use_all_the_stock_that_is_shown_and_that_soon_is_half` takes an empty stock at any of five seals as its situation. What it demands is the same.
- The usual shape has a seat for every place, so no simulated slot overflows its seats.

The written-out plans were read, and not compared with their seeds' draws. Of the smaller circuit's tests, one bound is looser: the table has two rounds in which to travel, and had three.

## What CI draws, and what the simulator does not show
| flag | the schedules that it draws | in CI |
| --- | --- | ---: |
| none | as above | 500 |
| `--tampered` | a node runs a tampered program | 500 |
| `--forging` | a node signs a wrong result, or a lie that it hides | 500 |
| `--costs` | work takes as long as on slow machines at full size, so slots overlap | 500 |
| `--emergencies` | with decrees, halts, freezes and new keys | 15 |
| `--cornered` | a node lies while too few are up to convict it | 6 |
| `--sieges` | one trouble that lasts, such as two nodes that obstruct, or a long outage | a few |

Each run is held against [the promises](../docs/promises.md). The plain matcher works every result out again. Each slashing must fit what the plan made that node do, and each refusal [what the plan struck](../docs/replay.md#faults).
No honest message may give a secret away early, and trading must resume within 30 s. `planted.rs` plants bugs for these checks to catch, and [the journal](finer-rules.md#what-is-checked) has each check in full.

Each adversary is a file in `crates/sim/src/adversary`, which wraps an honest process and changes what comes out.

**What it does not show.** Its consensus is a model, so a corrupt validator never signs two blocks. Work takes a fixed time or none, so it measures no speed or memory. Its market is tiny, and its proofs are toys.
Adversaries never pool their keys. `crates/consensus`, `mpc`, `proof` and `matching` test those things. Sieges try a few tactics on a stock of 24, and one of 3,120 outlasted that.
