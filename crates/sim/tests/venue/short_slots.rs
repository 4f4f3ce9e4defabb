//! Slots of 400 ms, on machines with little to spare.

use qm_sim::adversary::Misbehaviour::Drag;
use qm_sim::adversary::Tactic::InRuns;
use qm_sim::{Costs, Harm, Leftovers, Plan, Role};

use crate::{KILL, assert_arose, keeps_its_promises};

const SLOT_MS: u64 = 400;

/// No more than is tolerated. Each fault begins just before a close.
fn tolerated(run_ms: u64, job_ms: u64) -> Plan {
    let (sheet_ms, expansion_ms) = (job_ms / 8, job_ms / 5);
    let costs = Costs { run_ms, proof_ms: job_ms, tape_ms: job_ms, sheet_ms, expansion_ms, ..Costs::MAIN_JOB };
    let plan = Plan { slot_ms: SLOT_MS, stock_slots: 75, costs: Some(costs), coins: true, ..Plan::calm(1, 70) };
    let slots = |first: u64, count: u64| first * SLOT_MS - 20..(first + count) * SLOT_MS - 20;
    plan.with(slots(6, 10), Role::nodes([2]), KILL)
        .with(slots(8, 8), Role::nodes([4]), Harm::Partition(1))
        .with(slots(11, 10), [Role::Relay(0)], KILL)
        .with(slots(30, 4), Role::nodes([0]), Harm::Kill(Leftovers::Nothing))
        .with(slots(35, 20), Role::nodes([3]), Harm::Misbehave(Drag(InRuns, 300)))
        .with(slots(45, 10), [Role::Validator(2)], Harm::Partition(1))
}

#[test]
fn tolerated_faults_cost_no_short_slot_though_runs_outlast_their_slots_meanwhile() {
    let record = keeps_its_promises(&tolerated(280, 400));
    assert_arose(&record, record.longest_wait_ms() > 2 * u128::from(SLOT_MS), "slots queue");
    assert_eq!(record.refused(), []);
}
