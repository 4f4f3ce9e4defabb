//! Two slots, in which nodes come and go, crews finish or fail, and the results of old attempts turn up late.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
use qm_matching::Seating;
use qm_mpc::{JobId, Mode};
use qm_primitives::{Digest, NodeSet, Words, encode};
use qm_protocol::{
    Bulletin, Claim, Failure, Job, KeptProof, Seal, SlotResult, Task, Transaction, ValidatorId, Verdict,
};
use stateright::{Checker, Model, Property};

use crate::testing::{Stage, nodes};
use crate::{Attempt, HiddenState, Ledger, OpenJob};

const SLOTS: u64 = 2;
const DEADLINE_SLOTS: u32 = 2;
const MAX_FAULTS: u8 = 3;

struct Attempts {
    stage: Stage,
    /// For each slot: with all nodes, four, either of two triples that share none, and too few.
    seals: Vec<Seal>,
}

#[derive(Clone)]
struct World {
    ledger: Ledger,
    faults: u8,
    attempts: BTreeMap<JobId, Arc<Attempt>>,
    /// The tape of each booking, whether or not it was kept.
    booked: BTreeMap<JobId, JobId>,
    /// The runs that were opened before the last had its result.
    followers: BTreeSet<JobId>,
    /// Each verdict, and for a result the attempt that it settles, and whether that was proved by then.
    verdicts: Vec<(Slot, Option<(JobId, bool)>)>,
    told_too_soon: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Event {
    /// The next slot closes, and in it perhaps a deadline passes.
    Close,
    Seal(usize),
    /// The votes for any attempt that was ever opened.
    Votes(JobId),
    Permit(JobId),
    Proved(JobId),
    /// A quorum of validators has the proof on disk.
    Kept(JobId),
    /// This many of the crew give up.
    GiveUp(JobId, usize),
}

impl Attempts {
    fn new() -> Self {
        let stage = Stage::new(|it| {
            (it.terms.deadline_slots, it.terms.opening_stock_slots, it.terms.stock_slots) = (DEADLINE_SLOTS, 3, 3);
        });
        let mut stage = stage.open();
        for amount in 1..=SLOTS {
            let (account, holding, direction) = (Account::Trader(TraderId(0)), Holding::Cash, Direction::Deposit);
            stage.block(vec![stage.instruct(stage.named(Transfer { account, holding, amount, direction }), &[])]);
        }
        let crews = [NodeSet::ALL, nodes(0..4), nodes(0..3), nodes(4..7), nodes(0..2)];
        let seals = (0..SLOTS).flat_map(|slot| crews.map(|crew| stage.seal(Slot(slot), crew)));
        let seals = seals.filter_map(|it| if let Transaction::Seal(seal) = it { Some(seal) } else { None }).collect();
        Self { stage, seals }
    }

    fn open_slot(&self, world: &World) -> Slot {
        world.ledger.schedule().map_or(Slot(0), |schedule| schedule.open_slot(world.ledger.time()))
    }

    fn record(&self, world: &mut World, event: Event) -> Option<()> {
        let open = |id| world.ledger.job(id).cloned();
        match event {
            Event::Close => {}
            Event::Seal(at) => world.ledger.record_seal(&self.seals[at]),
            Event::Votes(id) => {
                let (cx, safety, _, out) = world.ledger.parts();
                safety.attempt_to_vote_on(id).ok()?;
                safety.record_result(cx, &result_of(&world.attempts[&id]), out);
            }
            Event::Permit(id) => {
                let crew = open(id)?.job.crew.members;
                crew.iter().for_each(|node| world.ledger.state.safety.record_ask(node, id, Digest::default()));
            }
            Event::Proved(id) => {
                let work = open(id)?;
                let (product, (cx, safety, _, out)) = (self.stage.product(&work), world.ledger.parts());
                for node in work.job.crew.members.iter() {
                    safety.check_done(work.job.epoch, node, id, &product).ok()?;
                    safety.record_done(cx, (node, id), &product, false, out);
                }
            }
            Event::Kept(job) => {
                let proof = open(job)?.scarce_proof()?.digest;
                let (cx, safety, _, out) = world.ledger.parts();
                for validator in (0..cx.venue.quorum() as u8).map(ValidatorId) {
                    safety.record_kept(cx, &KeptProof { validator, job, proof }, out);
                }
            }
            Event::GiveUp(id, count) => {
                let crew = open(id)?.job.crew.members;
                let (cx, safety, ..) = world.ledger.parts();
                crew.iter().take(count).for_each(|node| safety.record_failure(cx, node, id, Failure::Spoilt(crew)));
                world.faults += 1;
            }
        }
        world.ledger.dispatch();
        Some(())
    }
}

pub(super) fn result_of(attempt: &Attempt) -> SlotResult {
    let (epoch, slot, parent, state) = (attempt.epoch, attempt.slot, attempt.parent.digest, state_of(attempt.job));
    let (outcomes, lottery) = (Digest::default(), Digest::of("modelled lottery", &slot));
    let claim = Claim { epoch, slot, attempt: attempt.job, parent, state, outcomes, lottery, rounds: Vec::new() };
    SlotResult { claim, signatures: Vec::new(), outcomes: Words::default(), lottery: Vec::new() }
}

fn left_by(world: &World, attempt: &Attempt) -> HiddenState {
    attempt.state(&world.ledger.venue, &result_of(attempt).claim)
}

fn state_of(attempt: JobId) -> Digest {
    Digest::of("modelled state", &attempt)
}

impl World {
    fn settled(&self) -> impl Iterator<Item = (&Attempt, bool)> {
        self.verdicts.iter().filter_map(|&(_, result)| result.map(|(id, proved)| (&*self.attempts[&id], proved)))
    }

    fn observe(&mut self) {
        let opened = self.ledger.jobs().filter_map(|work| work.attempt.clone());
        self.attempts.extend(opened.map(|attempt| (attempt.job, attempt)));
        self.followers.extend(self.ledger.jobs().filter(|work| work.follows()).map(|work| work.job.id));
        self.booked.extend(self.ledger.booking().map(|it| (it.attempt.job, it.attempt.tape)));
        for bulletin in std::mem::take(&mut self.ledger.bulletins) {
            if let Bulletin::Proved { slot, .. } = bulletin {
                self.told_too_soon |= self.verdicts.iter().all(|&(decided, _)| decided != slot);
            }
            let Some((slots, verdict)) = bulletin.verdicts() else { continue };
            let is_claimed = |it: &&Arc<Attempt>| matches!(*verdict, Verdict::Result { ref claim, .. } if **claim == result_of(it).claim.digest());
            for slot in (slots.start.0..slots.end.0).map(Slot) {
                let proved = self.ledger.slot(slot).is_some_and(|record| record.proof.is_some());
                self.verdicts
                    .push((slot, self.attempts.values().find(is_claimed).map(|attempt| (attempt.job, proved))));
            }
        }
    }

    fn identity(&self) -> Vec<u8> {
        let state = &self.ledger.state;
        let moving = (state.height, state.time, &state.safety, &state.scheduler);
        encode(&(
            moving,
            self.faults,
            &self.attempts,
            &self.booked,
            &self.followers,
            &self.verdicts,
            self.told_too_soon,
        ))
    }
}

impl Model for Attempts {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            ledger: self.stage.ledger.clone(),
            faults: 0,
            attempts: BTreeMap::new(),
            booked: BTreeMap::new(),
            followers: BTreeSet::new(),
            verdicts: Vec::new(),
            told_too_soon: false,
        }]
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        let (ledger, open) = (&world.ledger, self.open_slot(world));
        events.extend((open.0 < SLOTS + u64::from(DEADLINE_SLOTS)).then_some(Event::Close));
        let due = self.seals.iter().enumerate().filter(|(_, seal)| seal.slot == ledger.next_seal() && seal.slot < open);
        events.extend(due.map(|(at, _)| Event::Seal(at)).chain(world.attempts.keys().copied().map(Event::Votes)));
        // The proofs of final results settle nothing, and would only multiply the orders.
        for OpenJob { job, permit, keepers, .. } in
            ledger.jobs().filter(|it| it.attempt.is_some() && it.job.slot >= ledger.next_verdict())
        {
            if keepers.is_some() {
                // All its members have reported.
                events.push(Event::Kept(job.id));
                continue;
            }
            if matches!(job.task, Task::Prove(_)) {
                events.push(if permit.is_some() { Event::Proved(job.id) } else { Event::Permit(job.id) });
            }
            let enough = if job.crew.mode == Mode::Whole { 1 } else { 3 };
            events.extend((world.faults < MAX_FAULTS).then_some(Event::GiveUp(job.id, enough)));
        }
    }

    fn next_state(&self, before: &World, event: Event) -> Option<World> {
        let (mut world, schedule) = (before.clone(), before.ledger.schedule()?);
        world.ledger.begin(if event == Event::Close {
            schedule.close(self.open_slot(before))
        } else {
            before.ledger.time()
        });
        self.record(&mut world, event)?;
        world.ledger.react();
        world.ledger.schedule_jobs();
        world.observe();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a tape serves one attempt", |_, world: &World| {
                world.attempts.values().map(|it| it.tape).collect::<BTreeSet<_>>().len() == world.attempts.len()
            }),
            Property::always("a booked tape serves that booking or none", |_, world: &World| {
                let mut pairs =
                    world.booked.iter().flat_map(|booked| world.attempts.values().map(move |it| (booked, it)));
                pairs.all(|((&job, &tape), it)| (it.job == job) == (it.tape == tape))
            }),
            Property::sometimes("a booking is settled", |_, world: &World| {
                world.settled().any(|(it, _)| world.booked.contains_key(&it.job))
            }),
            Property::always(
                "every job that traders wait for is the one job of an attempt in the chain",
                |_, world: &World| {
                    let urgent = world.ledger.jobs().filter(|work| world.ledger.is_urgent(work));
                    let mut attempts = Vec::from_iter(urgent.filter_map(|work| work.attempt.as_ref()));
                    attempts.sort_by_key(|attempt| attempt.slot);
                    let unproved = world.ledger.chain().filter(|(record, _)| record.proof.is_none());
                    attempts.into_iter().eq(unproved.map(|(_, attempt)| attempt))
                },
            ),
            Property::always(
                "each attempt starts from the one before, or from the last final state",
                |_, world: &World| {
                    let tapes = world.ledger.chain().map(|(_, it)| Some((it.epoch, it.tape)));
                    let parents = std::iter::once(world.ledger.hidden_state().tape).chain(tapes);
                    world.ledger.chain().zip(parents).all(|((_, it), parent)| it.parent.tape == parent)
                },
            ),
            Property::always("only the triple that made it works on a state that is not proved", |_, world: &World| {
                let mut pairs = world.ledger.chain().zip(world.ledger.chain().skip(1));
                pairs.all(|((record, first), (_, next))| match first.crew.mode {
                    Mode::Whole => {
                        next.crew == first.crew && next.follows == record.result.is_none().then_some(first.job)
                    }
                    Mode::Vouched => next.crew.mode == Mode::Vouched && next.follows == Some(first.job),
                })
            }),
            Property::always(
                "a run names a state only once the ledger has it, and else how that is dealt",
                |_, world: &World| {
                    let failed = world.ledger.failed_jobs().map(|failed| &failed.work);
                    world.ledger.jobs().chain(failed).filter_map(|work| Some((work, work.attempt.as_ref()?))).all(
                        |(work, it)| {
                            let last =
                                world.attempts.values().find(|last| Some((last.epoch, last.tape)) == it.parent.tape);
                            match (it.follows, last) {
                                (None, None) => work.dealing.is_none(),
                                (None, Some(last)) => work.dealing.is_none() && it.parent == left_by(world, last),
                                (Some(run), last) => last.zip(work.dealing.as_ref()).is_some_and(|(last, dealing)| {
                                    let dealt =
                                        dealing.deal(&world.ledger.venue, &result_of(last).claim.lottery, &it.parent);
                                    (run, dealing.slot, dealing.lottery) == (last.job, last.slot, last.lottery)
                                        && dealt == HiddenState { digest: Digest::default(), ..left_by(world, last) }
                                }),
                            }
                        },
                    )
                },
            ),
            Property::always("every run of a triple that has failed awaits an inquiry", |_, world: &World| {
                let is_of_triple = |job: &Job| matches!(job.task, Task::Run(_)) && job.crew.mode == Mode::Whole;
                let mut failed = world.ledger.failed_jobs().filter(|failed| is_of_triple(&failed.work.job));
                failed
                    .all(|it| it.last_inquiry.is_some() || it.inquiries_left > 0 && (!it.is_spoilt() || !it.abandoned))
            }),
            Property::sometimes("a triple's run is spoilt before it has its state", |_, world: &World| {
                world
                    .ledger
                    .failed_jobs()
                    .any(|it| it.work.follows() && it.is_spoilt() && it.work.job.crew.mode == Mode::Whole)
            }),
            Property::sometimes("a triple's run settles that was opened behind another", |_, world: &World| {
                world.settled().any(|(it, _)| it.crew.mode == Mode::Whole && world.followers.contains(&it.job))
            }),
            Property::always("a transfer is applied once, and in its turn", |_, world: &World| {
                let applied = world.settled().flat_map(|(it, _)| &it.transfers).map(|it| it.sequence);
                applied.chain(world.ledger.queued_transfers().iter().map(|it| it.sequence)).eq(0..SLOTS)
            }),
            Property::always("the seating is dealt once for each result", |_, world: &World| {
                let shape = &world.ledger.venue.genesis.shape;
                let deal = |seating: Seating, (it, _): (&Attempt, _)| {
                    let transfers = Vec::from_iter(it.transfers.iter().chain(&it.set_aside).map(|it| it.transfer));
                    seating.next(shape, &result_of(it).claim.lottery, &transfers)
                };
                world.settled().fold(Seating::opening(shape), deal) == world.ledger.hidden_state().seating
            }),
            Property::always("no proof is announced before its verdict", |_, world: &World| !world.told_too_soon),
            Property::always("each slot has one verdict, in order", |_, world: &World| {
                world.verdicts.iter().map(|(slot, _)| slot.0).eq(0..world.ledger.next_verdict().0)
            }),
            Property::always(
                "a result is of its slot's last attempt, on the last result's state",
                |_, world: &World| {
                    let parents =
                        std::iter::once(world.ledger.venue.id).chain(world.settled().map(|(it, _)| state_of(it.job)));
                    let is_last = |it: &Attempt| {
                        world.attempts.values().all(|other| other.slot != it.slot || other.job <= it.job)
                    };
                    world.settled().zip(parents).all(|((it, _), parent)| it.parent.digest == parent && is_last(it))
                },
            ),
            Property::always("a triple's result is proved first", |_, world: &World| {
                world.settled().all(|(attempt, proved)| proved || attempt.crew.mode == Mode::Vouched)
            }),
            Property::always(
                "a sealed slot has its verdict by the deadline, unless its proof lacks only the validators' word",
                |model: &Self, world: &World| {
                    let waiting = world.ledger.next_verdict();
                    waiting == world.ledger.next_seal()
                        || model.open_slot(world).0 <= waiting.0 + u64::from(DEADLINE_SLOTS)
                        || world.ledger.scarce_proofs().any(|proof| proof.slot == waiting)
                },
            ),
            Property::sometimes("a triple settles a slot that a disjoint one began", |_, world: &World| {
                let began = |slot| world.attempts.values().any(|it| it.slot == slot && it.crew.members == nodes(0..3));
                world.settled().any(|(it, _)| it.crew.members == nodes(4..7) && began(it.slot))
            }),
            Property::sometimes("a candidate is proved before the one that it starts from", |_, world: &World| {
                world.ledger.chain().any(|(record, _)| record.proof.is_some())
            }),
            Property::sometimes("a slot settles after an attempt at it on a state that did not", |_, world: &World| {
                let is_orphan = |it: &&Arc<Attempt>| {
                    world.settled().all(|(other, _)| it.parent.tape != Some((other.epoch, other.tape)))
                };
                let mut orphans = world.attempts.values().filter(|it| it.parent.tape.is_some()).filter(is_orphan);
                orphans.any(|orphan| world.settled().any(|(it, _)| it.slot == orphan.slot))
            }),
            Property::sometimes("both slots settle", |_, world: &World| world.settled().count() == 2),
        ]
    }
}

impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.identity().hash(hasher);
    }
}

impl PartialEq for World {
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

impl fmt::Debug for World {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} from attempts {:?}", self.verdicts, self.attempts.keys())
    }
}

#[test]
fn in_every_order_of_events_a_slot_has_one_verdict_and_a_tape_one_attempt() {
    let checker = Attempts::new().checker().threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}
