//! One booked slot, under any scheduler. Honest nodes differ over a packet in every way, two corrupt ones show each reader
//! whatever suits them, and the ledger's terms change at any moment.
//!
//! A node may read the ledger late, so it is taken to begin on every booking that there ever was.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
use qm_mpc::{Crew, JobId, Mode, Purpose};
use qm_primitives::{Digest, MAX_CORRUPT, NODES, NodeId, NodeSet, Time, encode};
use qm_protocol::{
    EQUAL_RECEIPTS, FULL_SEAL, FullReceipt, Instruction, Measure, PacketTable, Refusal, Seal, Transaction,
};
use stateright::{Checker, Model, Property};

use super::attempts::result_of;
use crate::testing::Stage;
use crate::{Attempt, Booking, HiddenState, Ledger, Proposal};

const HONEST: usize = NODES - MAX_CORRUPT;
const ALICE: Account = Account::Trader(TraderId(0));
const ONE_TRANSCRIPT: &str = "a tape has one transcript";
const BLIND_LOTTERY: &str = "a lottery that was read early serves only the packets that were fixed by then";

struct Early {
    /// A run begins on so many equal receipts, and a seal of so many counts as full.
    quorums: (usize, usize),
    /// The slot before is being run, and this one is about to be booked.
    ledger: Ledger,
    slot: Slot,
    /// Without the packet, and with it.
    tables: [Arc<PacketTable>; 2],
    /// By how many of its receipts have each table.
    seals: BTreeMap<[usize; 2], Seal>,
    /// A thaw, and then a deposit.
    instructions: Vec<Instruction>,
}

#[derive(Clone, Debug)]
struct World {
    ledger: Ledger,
    /// How many honest nodes have signed for each table.
    signed: [usize; 2],
    instructed: usize,
    /// Every run that an honest node may have begun, early or not, and whether it was early.
    runs: BTreeMap<Vec<u8>, (Attempt, BTreeSet<bool>)>,
}

#[derive(Clone, Debug, PartialEq)]
enum Event {
    Seal([usize; 2]),
    Instruct,
    Votes(JobId),
    Propose(Proposal),
}

impl Early {
    fn new(quorums: (usize, usize)) -> Self {
        let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (4, 4)).open();
        stage.block(vec![stage.measure(Measure::Freeze(ALICE))]);
        stage.slots(3);
        stage.is_scheduled = false;
        stage.hold = |job| matches!(job.task, qm_protocol::Task::Run(_));
        stage.step();
        stage.propose(Proposal::Keep(Slot(3))).expect("it is booked");
        let slot = stage.ledger.next_seal();
        let receipts = [5, 6].map(|senders| {
            stage.senders = senders;
            Vec::from_iter(NodeId::all().map(|node| stage.receipt(slot, node)))
        });
        let seal = |[without, with]: [usize; 2]| {
            let chosen: [&[FullReceipt]; 2] = [&receipts[0][..without], &receipts[1][without..without + with]];
            ([without, with], Seal::new(slot, stage.venue.table_layout(), chosen.into_iter().flatten()))
        };
        let counts = (0..=NODES).flat_map(|without| (0..=NODES - without).map(move |with| [without, with]));
        let (seals, ledger) = (counts.map(seal).collect(), stage.ledger.clone());
        let deposit = Transfer { account: ALICE, holding: Holding::Cash, amount: 1, direction: Direction::Deposit };
        let instructions = [None, Some(deposit)].map(|transfer| {
            let given = transfer.map_or_else(|| stage.measure(Measure::Thaw(ALICE)), |it| stage.transfer(it));
            assert_eq!(stage.block(vec![given.clone()]).rejected, []);
            let Transaction::Instruction { instruction, .. } = given else { unreachable!() };
            instruction.body
        });
        let tables = receipts.map(|receipts| receipts[0].table.clone());
        Self { quorums, ledger, slot, tables, seals, instructions: instructions.into() }
    }

    /// The tables on which an honest node can be brought to begin.
    fn begun(&self, world: &World) -> impl Iterator<Item = &Arc<PacketTable>> {
        let is_enough = |&(honest, _): &(usize, _)| honest + MAX_CORRUPT >= self.quorums.0;
        world.signed.into_iter().zip(&self.tables).filter(is_enough).map(|(_, table)| table)
    }

    fn observe(&self, world: &mut World) {
        let on = |booking: &Booking, table: &Arc<_>| booking.job(&world.ledger.venue, Arc::clone(table)).attempt;
        let early =
            world.ledger.booking().into_iter().flat_map(|it| self.begun(world).filter_map(move |table| on(it, table)));
        let opened = world.ledger.chain().map(|(_, attempt)| (attempt.clone(), false));
        for (attempt, is_early) in Vec::from_iter(early.map(|it| (it, true)).chain(opened)) {
            // A run learns the rest of its parent as it goes, and one tape leaves one state.
            let parent = HiddenState { tape: attempt.parent.tape, ..self.ledger.hidden_state().clone() };
            let run = Attempt { opened: Time::default(), ..attempt.after(parent) };
            world.runs.entry(encode(&run)).or_insert((run, BTreeSet::new())).1.insert(is_early);
        }
    }
}

impl Model for Early {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        let world = |with| World {
            ledger: self.ledger.clone(),
            signed: [HONEST - with, with],
            instructed: 0,
            runs: BTreeMap::new(),
        };
        (0..=HONEST).map(world).collect()
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        let (ledger, everybody) = (&world.ledger, Crew { members: NodeSet::ALL, mode: Mode::Vouched });
        let is_sealed = ledger.next_seal() > self.slot;
        let lies = |counts: &[usize; 2]| (0..2).map(|it| counts[it].saturating_sub(world.signed[it])).sum::<usize>();
        events.extend(self.seals.keys().filter(|it| !is_sealed && lies(it) <= MAX_CORRUPT).copied().map(Event::Seal));
        events.extend((world.instructed < self.instructions.len()).then_some(Event::Instruct));
        let mut proposals = Vec::new();
        for (_, attempt) in ledger.chain() {
            events.push(Event::Votes(attempt.job));
            proposals.extend((attempt.slot < self.slot && world.runs.len() < 4).then_some(Proposal::End(attempt.job)));
        }
        // One unused tape stands for them all.
        let unused = ledger.tapes(ledger.latest_epoch().epoch).next().map(|tape| tape.id);
        let booked = ledger.booking().map(|booking| booking.attempt.tape);
        let waiting = ledger.waiting().next().map(|record| record.slot);
        for tape in world.runs.values().map(|(run, _)| run.tape).chain(booked).chain(unused) {
            proposals.extend((!is_sealed).then_some(Proposal::Book(tape)));
            proposals.extend(waiting.map(|slot| Proposal::Attempt(slot, everybody, tape)));
        }
        proposals
            .extend(waiting.into_iter().flat_map(|it| [Proposal::Keep(it), Proposal::Refuse(it, Refusal::Deadline)]));
        events.extend(proposals.into_iter().map(Event::Propose));
    }

    fn next_state(&self, before: &World, event: Event) -> Option<World> {
        let mut world = before.clone();
        let ledger = &mut world.ledger;
        match event {
            Event::Seal(counts) => {
                ledger.record_seal(&self.seals[&counts]);
                if (self.quorums.1..FULL_SEAL).contains(&(counts[0] + counts[1])) {
                    ledger.state.safety.take_for_full(self.slot);
                }
            }
            Event::Instruct => {
                let (instruction, time) = (&self.instructions[world.instructed], ledger.state.time);
                ledger.state.registry.record_instruction(&ledger.venue, time, instruction, &mut ledger.effects);
                world.instructed += 1;
            }
            Event::Votes(id) => {
                let (cx, safety, _, out) = ledger.parts();
                let result = result_of(safety.attempt_to_vote_on(id).ok()?);
                safety.record_result(cx, &result, out);
            }
            Event::Propose(proposal) => ledger.propose(proposal).ok()?,
        }
        ledger.dispatch();
        let (cx, safety, ..) = ledger.parts();
        safety.prune(cx);
        self.observe(&mut world);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_TRANSCRIPT, |_, world: &World| {
                world.runs.values().map(|(run, _)| run.tape).collect::<BTreeSet<_>>().len() == world.runs.len()
            }),
            Property::always(BLIND_LOTTERY, |model: &Self, world: &World| {
                let opened = world.runs.values().filter(|(_, when)| when.contains(&false));
                let mut drawn = opened.filter(|(run, _)| run.lottery == Purpose::Lottery(model.slot.0));
                drawn.all(|(run, _)| model.begun(world).all(|table| run.packets == *table))
            }),
            Property::always("no result stands on a booking that was dropped", |_, world: &World| {
                let has_left_the_state =
                    |run: &Attempt| world.ledger.hidden_state().tape == Some((run.epoch, run.tape));
                world.runs.values().all(|(run, when)| when.contains(&false) || !has_left_the_state(run))
            }),
            Property::sometimes("an early run is settled", |model: &Self, world: &World| {
                let hidden = world.ledger.hidden_state();
                let mut kept = world.runs.values().filter(|(_, when)| when.len() == 2);
                hidden.slot == Some(model.slot) && kept.any(|(run, _)| hidden.tape == Some((run.epoch, run.tape)))
            }),
            Property::sometimes("a slot is run on other packets than its early run", |model: &Self, world: &World| {
                let runs = world.runs.values().filter(|(run, _)| run.slot == model.slot);
                runs.map(|(run, _)| run.packets.root()).collect::<BTreeSet<Digest>>().len() == 2
            }),
        ]
    }
}

impl World {
    fn identity(&self) -> Vec<u8> {
        let runs = Vec::from_iter(self.runs.iter().map(|(run, (_, when))| (run, when)));
        encode(&(&self.ledger.state.safety, self.signed[0] as u8, self.instructed as u8, runs))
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

#[test]
fn whatever_two_nodes_show_and_whatever_is_sealed_an_early_run_leaves_its_tape_one_transcript() {
    let checker = Early::new((EQUAL_RECEIPTS, FULL_SEAL)).checker().threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn with_one_receipt_fewer_in_either_quorum_a_tape_gets_two_transcripts() {
    for quorums in [(EQUAL_RECEIPTS - 1, FULL_SEAL), (EQUAL_RECEIPTS, FULL_SEAL - 1)] {
        let broken = stateright::HasDiscoveries::AllOf([ONE_TRANSCRIPT, BLIND_LOTTERY].into());
        let checker = Early::new(quorums).checker().finish_when(broken).spawn_bfs().join();
        assert!([ONE_TRANSCRIPT, BLIND_LOTTERY].iter().all(|it| checker.discovery(it).is_some()), "{quorums:?}");
    }
}
