# Three nodes keep pace

**The problem.** At 40,000 traders on separate machines, three nodes that were left alone refused 7 slots of 23, and answered in 4.6 s (671bc2d0). The takeover began 1.6 s late, and then lost four slots in a row.
After that every fifth went, as a run and its trip through the ledger took 1,290 ms. A verdict came 1.8 s after its vote. This file has the ledger's side. The run itself was shortened apart.

**The simulator** now has those prices (`Costs::on_narrow_links`). With hops of 10 ms and `triple_run_ms` of 750, the old rules need 1,270 ms for a run and 1,660 for a proof, and refuse every fifth slot, as the machines did.
Bytes are priced as work, so two jobs that share a wire slow each other by a guess. All figures here are the simulator's, on virtual time, one draw each.

## The takeover
A dead node's links stay open until the kernel has freed its memory, so those who are left find out by heartbeats. Among six, the word of **two** ends the full crew's run. The next triple had to be three who had all noticed, and failing that it was any.
The dead still claim to hear each other, so they could be chosen, and nothing ended their attempt before the next seal, about 1.5 s after the close. Now the triple is the one with the most members who have noticed.

That fits the 1.6 s. The run's trace is gone, so it is not shown to be what happened. A staged ledger shows the wrong choice, in `the_triple_that_takes_over_is_that_of_the_first_two_who_notice_the_loss`.

## The queue
A candidate that misses its deadline takes the three behind it down, and none has time for another try. That is the four in a row. Three rules keep the chain from getting there.

| rule | why |
| --- | --- |
| Until an attempt has been timed, the guess uses the runs of the candidates that are being proved | a first verdict comes three seconds after the takeover. Four slots were admitted meanwhile on a full crew's run, which is half as long |
| Behind candidates whose runs take seven eighths of a slot or more, a slot needs four thirds of the usual time, and not nine eighths | proofs that become a fifth of an attempt slower lose no chain. Waits stay near 4.2 s at most, beyond which the chain is full and no run can follow another |
| If runs take under two thirds of a slot and two proofs are being worked on, of which the first began late, a slot with ample time waits | a queue of quick runs became four proofs at once, of which the first had the least time. Plan 730039 met its deadline by 29 ms before, and by about 800 with the rule |

**Refusing before the queue is a slot long** was not built as such. A takeover may cost two slots, however long the three are alone, and each second of queue that is given up is one more refusal. With runs of 1.1 s, a late start and twenty slots it would need three.
Five quarters in place of four thirds let waits reach 4,670 ms. Four thirds behind quicker runs too, whose queue is getting shorter, made a saboteur among four cost a third slot.

**Left.** A triple whose proofs outlast its slots, though its runs are quick, can still lose a chain. In `catching_up.rs`, where a proof has 1.5 s of work, it loses four slots in a row. Its proofs slow each other more with each slot, so the last three attempts say too little of the next. No cure was tried.

**A takeover's lost slot** counted as a sign of overload. On slow machines that were then short of tapes, it had the full crew refuse twenty more to catch up (plan 27 of `takeovers.rs`). It no longer counts.

**Older proofs.** A triple that needs two thirds of the deadline always counted as late, so no earlier result was proved until others were back. Now a slot that began within a fifth of the deadline is never late for that purpose. And once such a result is six deadlines old, a triple that is alone proves it in any case, one at a time.
Our first rule was only the second, after two deadlines. It let makings in too, and cost plan 411 five slots.

## A run behind an open run
A triple's next attempt is opened at its seal, as a full crew's is. It plays the three rounds that read no state, and **holds there until the parent's result is on the ledger.** It never takes its own member's word for the state.
It is opened so only if runs take over two thirds of a slot, and the triple has not lately failed and is not rescuing a slot.

### Why it is safe
1. *One transcript.* The attempt takes its own tape for good. The first rounds absorb the packets and the public inputs, the seating among them, which follows from the parent's lottery and is the same whatever the parent's result. The state enters the transcript in the same round whenever it came, and all three must agree on that before any share follows from it.
2. *The state.* An honest member gives its run only the state that the ledger has recorded for the attempt. So from there on the run is just one that the old rules could have opened, and a vote on it is taken only then.
3. *If the parent fails,* the follower is abandoned with it. What it opened is under the masks of a tape that is never used again, and it has no nonces. The chain still has at most four attempts, so one failure burns no more tapes than it could.
4. *Blame.* [This was why triples did not do it](keeping-up.md#a-chain-of-attempts): a liar could spoil the second run and keep back its vote on the first. But a run that fails while it follows has not read the state, so an inquiry needs none.
   The job keeps the parent's `Dealing`: its slot, its lottery's name and its transfers. The inquiry draws that lottery again, which was public from its seal on, deals the seating, and stops where the state would be read. A run that has been told its state is an ordinary one.
5. *No honest node pays.* An inquiry sends a share only for a transcript that all three signed for, as before. An honest member that holds has not said that it is ready for the next round, so no header of it can be demanded. Its waits do not count until it has the state.
6. *Tries.* A follower that falls with its parent does not use up its slot's try. A triple that has failed is not followed for some slots, so a liar burns one more tape only at the first of its failures.

`models/attempts.rs` checks in every order of events that a run names a state only once the ledger has it, that its dealing gives the parent's seating, and that every failed run of a triple awaits an inquiry.
In `a_lie_in_a_triples_first_rounds_is_punished_though_the_run_before_has_no_result` the real nodes convict such a liar.

### What it gains
Four nodes stop in mid-run, and three are alone for 21 slots.

| `triple_run_ms` | before: a run, ms | slots refused | longest wait, s | now, with quicker runs too: a run | slots refused | longest wait |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 400 | 910 | 0 | 3.5 | 887 | 0 | 3.3 |
| 550 | 1,056 | 0 | 4.6 | 907 | 0 | 3.4 |
| 700 | 1,224 | 4 | 4.6 | 962 | 0 | 3.8 |
| 750 | 1,270 | 4 | 4.6 | 1,019 | 1 | 4.2 |
| 900 | 1,441 | 6 | 5.2 | 1,167 | 4 | 4.5 |

A run is counted from when it has its state until its result is on the ledger. **By itself** following takes about 120 ms off a run that is behind: with it switched off, the last two rows have 1,132 and 1,292 ms, and refuse 2 and 5.
A run that is not behind gains nothing. **It costs** a tape when a parent fails, and the parent's proof shares the machines for longer, about 130 ms. None of this has been measured on separate machines.

## From the vote to the verdict
There are four trips through the ledger.

| trip | what became of it |
| --- | --- |
| the result, which opens the proof | kept. A proof that began sooner would be no job if a liar then kept back its vote, so a lie in it could not be looked into |
| the permit | kept. It counts an opening for one transcript, and holds the proof until the validators have the state. To give it with the result would waste an opening on every failure |
| the three reports | **hidden.** A validator fetches the proof as soon as it holds all three reports, while they are ordered. One of the three is honest, so it fetches nothing that it would not have. It gives its word only once the ledger names the proof. **About 50 ms** (medians of 1,577 and 1,529) |
| the validators' word | kept. It is what makes the proof outlast the three's disks |

So the tail is still about 1.7 s, nearly all of it the proof's own hops and work.

**Tried and left out.** A leader keeps consensus clear around the moment at which it expects a verdict, and holds back blocks with no seal or result. A triple's verdict comes from just such a block. [unheld-steps.patch](unheld-steps.patch) lets those through.
It gained nothing that the simulator could show (1,532 and 1,529), and can delay a seal by a lap.

## Booking a tape that not all have made
A slot was booked only on a tape that all seven had made, as a better one might come by the seal. Once a slow host had been left out of the makings for two minutes, there was none, and every run waited for its seal: about 120 ms in each slot of a full-size run.
Now it is booked too if no making that is under way has more members. The rules of safety never asked who made it, and the seal would have given the same tape to the same crew.
To book it always failed two tests: after nodes return, the balances should move at once to a tape that any three can prove with.
