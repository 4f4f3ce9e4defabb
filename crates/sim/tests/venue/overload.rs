//! Machines that cannot keep up for a while.

use qm_primitives::NodeId;
use qm_protocol::{Offence, Task};
use qm_sim::adversary::{Misbehaviour, Tactic};
use qm_sim::{Costs, Harm, Plan, Record, Role, simulate};

use crate::situations::failed_jobs;
use crate::{NEEDLESS, assert_arose, costs_no_slot, keeps_its_promises, offences};

const BACK_AT: u64 = 22;

/// For twenty slots, all work takes every node four times as long.
fn slowed(slots: u64) -> Plan {
    main_job(slots).with(2000..BACK_AT * 1000, Role::nodes(0..7), Harm::SlowCores(4))
}

fn main_job(slots: u64) -> Plan {
    Plan { stock_slots: 12, costs: Some(Costs::MAIN_JOB), ..Plan::calm(1, slots) }
}

fn with_least_memory(plan: Plan) -> Plan {
    let venue = simulate(&Plan { slots: 1, faults: Vec::new(), ..plan.clone() }).ledger.venue().clone();
    Plan { node_memory: qm_node::least_memory(&venue), ..plan }
}

fn most_jobs(record: &Record) -> usize {
    record.loads.iter().map(|&(jobs, _)| jobs).max().unwrap_or(0)
}

fn most_bytes(record: &Record) -> u64 {
    record.loads.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0)
}

#[test]
fn slow_nodes_put_work_off_to_keep_within_their_memory_and_trade_again_once_they_are_quick() {
    // Slow cores alone do not have the ledger open more than fits.
    let drag = Harm::Misbehave(Misbehaviour::Drag(Tactic::InMakings, 8000));
    let dragged = |slots| slowed(slots).with(2000..BACK_AT * 1000, Role::nodes([1, 4]), drag);
    let (plan, unbounded) = (with_least_memory(dragged(50)), simulate(&dragged(BACK_AT)));
    assert_arose(&unbounded, most_bytes(&unbounded) > plan.node_memory, "the ledger opens more than fits");
    assert!(most_jobs(&keeps_its_bound_and_trades_again(&plan)) < most_jobs(&unbounded));
    keeps_its_bound_and_trades_again(&with_least_memory(slowed(50)));
}

#[track_caller]
fn keeps_its_bound_and_trades_again(plan: &Plan) -> Record {
    let record = simulate(plan);
    assert!(most_bytes(&record) <= plan.node_memory, "{} bytes of {}", most_bytes(&record), plan.node_memory);
    assert!(record.refused().iter().all(|slot| slot.0 < BACK_AT + 15), "{}", record.strip());
    let broken = Vec::from_iter(record.broken_promises().into_iter().filter(|broken| broken.promise != NEEDLESS));
    assert!(broken.is_empty(), "{broken:?}");
    record
}

#[test]
fn nodes_with_the_least_memory_keep_up() {
    let record = costs_no_slot(&with_least_memory(main_job(16)));
    assert!(NodeId::all().all(|node| !record.ledger.wants_room_of(node, 0)), "each has said what room it has");
    assert!(record.levels.iter().all(|&(tapes, unproved)| tapes >= 9 && unproved <= 4), "{:?}", record.levels);
}

#[test]
fn nodes_with_the_least_memory_find_who_spoilt_a_tape() {
    let plan =
        with_least_memory(main_job(16)).with(2000..6000, Role::nodes([2]), Harm::Misbehave(Misbehaviour::LieOnTape));
    assert_eq!(offences(&keeps_its_promises(&plan)), [(2, Offence::WrongTape)]);
}

#[test]
fn slow_nodes_throw_no_work_away_and_have_their_stock_back_soon_after_their_cores() {
    let record = simulate(&slowed(36));
    assert_arose(&record, record.levels.iter().any(|&(tapes, _)| tapes == 0), "the stock runs out");
    assert_eq!(failed_jobs(&record).filter(|work| !matches!(work.job.task, Task::Run(_))).count(), 0);
    let later = &record.levels[BACK_AT as usize + 8..];
    assert!(later.iter().all(|&(tapes, unproved)| tapes >= 9 && unproved <= 4), "{:?}", record.levels);
}
