//! How often a slot's table, outcomes and fingerprints cross a link, and a triple's state, and what a bad bearer of them costs.

use std::collections::BTreeSet;

use qm_market::Slot;
use qm_primitives::Time;
use qm_protocol::{Body, LedgerMessage, Message, Peer, Step, Subject, ToClient, Transaction};
use qm_sim::adversary::Misbehaviour::{BearFalsely, BearNothing, Hoard};
use qm_sim::world::Weather;
use qm_sim::{Harm, Heard, Plan, Playback, Role};

use crate::privacy::every_demand_looks_idle;
use crate::{KILL, assert_arose};

/// Leads have been learnt by then.
const STRUCK: Slot = Slot(12);
const CLOSE_MS: u64 = 1000 * STRUCK.0;

fn far_apart() -> Plan {
    Plan { weather: Weather { delay_us: 10_000, jitter_us: 1, ..Weather::FAIR }, ..Plan::calm(1, STRUCK.0 + 3) }
}

/// Three nodes lack some traders' packets.
fn tables_differ() -> Plan {
    let cut = CLOSE_MS - 2500..CLOSE_MS + 500;
    let plan = far_apart().with(cut.clone(), [Role::Traders(0)], Harm::CutFrom(Role::Relay(1)));
    plan.with(cut, Role::nodes([2, 3, 5]), Harm::CutFrom(Role::Relay(0)))
}

fn three_alone() -> Plan {
    Plan { stock_slots: 24, ..far_apart() }.with(1500..CLOSE_MS + 3000, Role::nodes(0..4), KILL)
}

fn play(plan: &Plan) -> Playback {
    let run = Playback::record(plan);
    run.record.assert_promises_kept();
    assert_eq!(run.record.refused(), []);
    run
}

/// How many such messages all the processes were sent.
fn count(run: &Playback, is_such: impl Fn(&Message) -> bool) -> usize {
    run.heard.values().flatten().filter(|(_, heard)| matches!(heard, Heard::Message(_, it) if is_such(it))).count()
}

fn tables_borne(run: &Playback, slot: Slot) -> usize {
    count(run, |message| matches!(message, Message::Body(of, Body::Table(_)) if *of == slot))
}

fn tables_asked_for(run: &Playback, slot: Slot) -> usize {
    count(run, |message| match message {
        Message::Receipt(full) => full.receipt.body.slot == slot,
        Message::Ledger(LedgerMessage::Block(whole)) => {
            whole.block.transactions.iter().any(|it| matches!(it, Transaction::Seal(seal) if seal.slot == slot))
        }
        _ => false,
    })
}

#[test]
fn packets_that_come_after_the_tables_have_gone_send_no_table_again() {
    let run = play(&far_apart().with(CLOSE_MS - 150..CLOSE_MS - 35, [Role::Traders(0)], Harm::Pause));
    let packets = |slot| run.record.slots[&slot].packets.count();
    assert_eq!(packets(STRUCK), packets(Slot(10)));
    assert_eq!((tables_borne(&run, STRUCK), tables_asked_for(&run, STRUCK)), (tables_borne(&run, Slot(10)), 0));
    assert_arose(&run.record, count(&run, |it| matches!(it, Message::Changes(STRUCK, _))) > 0, "a table changes");
}

#[test]
fn tables_that_differ_send_no_table_again_and_no_block_whole() {
    let run = play(&tables_differ());
    assert_eq!(tables_asked_for(&run, STRUCK), 0);
    assert_arose(&run.record, count(&run, |it| matches!(it, Message::ChangesWanted(..))) > 0, "tables differ");
}

#[test]
fn every_validator_has_late_receipts_that_differ_after_one_hop_and_the_run_starts_after_three() {
    // Three nodes hear only the relay that some of those who are late cannot reach.
    let cut = CLOSE_MS - 400..CLOSE_MS + 500;
    let plan = far_apart()
        .with(CLOSE_MS - 150..CLOSE_MS + 100, (0..3).map(Role::Traders), Harm::Pause)
        .with(cut.clone(), [Role::Relay(1)], Harm::CutFrom(Role::Traders(0)))
        .with(cut, Role::nodes([2, 3, 5]), Harm::CutFrom(Role::Relay(0)));
    let run = play(&plan);
    let last = |step| *run.record.steps[&(STRUCK, step)].iter().max().unwrap();
    let close = run.record.ledger.schedule().unwrap().close(STRUCK);
    assert_arose(&run.record, last(Step::ReceiptSent).since(close).as_millis() > 100, "a slot has overtime");
    assert_arose(&run.record, last(Step::RunStarted) > last(Step::SealPledged), "a run waits for its seal");
    let hops = |at: Time| at.since(last(Step::ReceiptSent)).as_millis() / 10;
    let heard = (0..4).flat_map(|validator| &run.heard[&Role::Validator(validator)]);
    let changes = heard.filter(|(_, heard)| matches!(heard, Heard::Message(_, Message::Changes(STRUCK, _))));
    assert_eq!((changes.map(|&(at, _)| hops(at)).max(), tables_asked_for(&run, STRUCK)), (Some(1), 0));
    assert_eq!(hops(last(Step::RunStarted)), 3, "the receipts, the pledges and the lottery");
}

/// How many copies of a slot's table, outcomes and fingerprints a process was sent unasked.
fn copies(run: &Playback, role: Role, slot: Slot) -> [usize; 3] {
    let mut copies = [0; 3];
    for (_, heard) in &run.heard[&role] {
        match heard {
            Heard::Message(_, Message::Body(of, Body::Table(_))) if *of == slot => copies[0] += 1,
            Heard::Message(_, Message::Body(of, Body::Outcomes(_))) if *of == slot => copies[1] += 1,
            Heard::Message(_, Message::Proof(of, _)) if *of == slot => copies[2] += 1,
            _ => {}
        }
    }
    copies
}

fn requests(run: &Playback) -> usize {
    count(run, |it| matches!(it, Message::Wanted(_) | Message::ChangesWanted(..)))
}

#[test]
fn a_relay_is_sent_one_copy_of_all_but_a_full_crews_outcomes_and_asks_for_nothing() {
    let [healthy, alone] = [far_apart(), three_alone()].map(|plan| play(&plan));
    assert_eq!(requests(&healthy), 0);
    for (run, outcomes) in [(healthy, 2), (alone, 1)] {
        for slot in (4..STRUCK.0).map(Slot) {
            (0..2).for_each(|relay| assert_eq!(copies(&run, Role::Relay(relay), slot), [1, outcomes, 1]));
            (0..4).for_each(|validator| assert_eq!(copies(&run, Role::Validator(validator), slot), [2, 2, 0]));
        }
    }
}

/// When the makers' client was first shown something of each slot.
fn shown(run: &Playback, subject: Subject) -> Vec<Time> {
    let first = |slot| {
        let is_it = |heard: &Heard| matches!(heard, Heard::Message(_, Message::ToClient(ToClient::Openings(it))) if (it.slot, it.subject) == (slot, subject));
        let found = run.heard[&Role::Makers].iter().find(|(_, heard)| is_it(heard));
        found.unwrap_or_else(|| panic!("{subject:?} of slot {slot} never came")).0
    };
    (1..run.record.plan.slots).map(Slot).map(first).collect()
}

/// Neighbours are the worst two, as both of a listener's bearers are then bad. Only one relay is up, so no other hides a delay.
#[test]
fn two_bearers_that_send_nothing_or_lie_cost_no_slot_and_only_a_short_wait() {
    let plan = far_apart().with(0..CLOSE_MS + 9000, [Role::Relay(1)], KILL);
    let honest = play(&plan);
    for how in [BearNothing, BearFalsely] {
        let run = play(&plan.clone().with(0..CLOSE_MS + 9000, Role::nodes([2, 3]), Harm::Misbehave(how)));
        assert_arose(&run.record, requests(&run) > 0, "a listener asks");
        assert_eq!(run.record.slashings, []);
        for subject in [Subject::Packets, Subject::Outcomes, Subject::Fingerprints] {
            let pairs = shown(&run, subject).into_iter().zip(shown(&honest, subject));
            let delays = Vec::from_iter(pairs.map(|(late, usual)| late.since(usual).as_millis()));
            // The patience, the turns of both, and two round trips.
            assert!(delays.iter().all(|&ms| ms <= 170), "{how:?}, {subject:?}: {delays:?}");
        }
    }
}

#[test]
fn every_link_carries_the_same_trace_with_orders_and_without_when_tables_change_and_differ_and_a_bearer_lies() {
    let plan = Plan::calm(1, 5)
        .with(0..5000, Role::nodes([1]), Harm::Misbehave(BearFalsely))
        .with(1400..1975, [Role::Traders(1)], Harm::Pause)
        .with(2500..4500, [Role::Traders(0)], Harm::CutFrom(Role::Relay(1)))
        .with(2500..4500, Role::nodes([2, 3, 5]), Harm::CutFrom(Role::Relay(0)));
    let run = play(&plan);
    assert_arose(&run.record, count(&run, |it| matches!(it, Message::Changes(Slot(2), _))) > 0, "a table changes");
    assert_arose(&run.record, count(&run, |it| matches!(it, Message::Changes(Slot(4), _))) > 0, "tables differ");
    every_demand_looks_idle(&plan);
}

#[test]
fn each_of_a_triple_sends_its_state_once_and_the_fourth_validator_has_it_from_a_colleague() {
    let run = play(&three_alone());
    let kept = |(_, heard): &(Time, Heard)| match heard {
        Heard::Message(_, Message::Kept(state, _)) => Some(*state),
        _ => None,
    };
    let states = BTreeSet::from_iter(run.heard[&Role::Validator(0)].iter().filter_map(kept));
    assert_arose(&run.record, states.len() > 8, "a triple trades");
    for state in states {
        let supplier = |(_, heard): &(Time, Heard)| match heard {
            Heard::Message(from, Message::Fetched(digest, Some(_))) if *digest == state => Some(*from),
            _ => None,
        };
        let suppliers = Vec::from_iter((0..4).flat_map(|id| &run.heard[&Role::Validator(id)]).filter_map(supplier));
        let [Peer::Node(a), Peer::Node(b), Peer::Node(c), Peer::Validator(_)] = suppliers[..] else {
            panic!("it came from {suppliers:?}")
        };
        assert!(a != b && b != c && c != a);
    }
}

#[test]
fn a_validator_that_is_dead_slow_or_hoards_costs_a_triple_little_though_the_quorum_then_needs_the_fourth() {
    let usual = play(&three_alone()).record.waits_ms();
    for (validator, harm) in [(0, KILL), (1, Harm::Misbehave(Hoard)), (2, Harm::SlowDisk(900))] {
        let waits = play(&three_alone().with(2500..CLOSE_MS, [Role::Validator(validator)], harm)).record.waits_ms();
        assert!(waits.iter().zip(&usual).skip(4).all(|(&ms, &usual)| ms <= usual + 100), "{harm:?}: {waits:?}");
    }
}
