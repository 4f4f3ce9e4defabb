//! Rotations and handovers, on the real nodes and clients.

use qm_market::Slot;
use qm_protocol::{Epoch, Task};
use qm_sim::Role;
use qm_sim::adversary::Misbehaviour;

use crate::situations::squandered;
use crate::*;

fn rotating(seed: u64) -> Plan {
    Plan { rotation_slots: Some(3), stock_slots: 12, ..Plan::calm(seed, 60) }
}

fn holding(record: &Record) -> Epoch {
    record.ledger.hidden_state().tape.expect("the venue has traded").0
}

#[test]
fn scheduled_rotations_cost_no_slot_with_two_nodes_down_who_then_serve_again() {
    let record = costs_no_slot(&rotating(40).with(1500..50_000, Role::nodes([2, 5]), KILL));
    assert!(holding(&record) >= Epoch(2));
}

#[test]
fn a_scheduled_rotation_costs_no_slot_when_disks_are_lost_in_the_middle_of_it() {
    let plan = rotating(41).with(2100..2200, Role::nodes([0]), Harm::Kill(Leftovers::Nothing));
    let record = costs_no_slot(&plan.with(9000..9100, Role::nodes([1]), Harm::Kill(Leftovers::Nothing)));
    let is_prepared =
        record.jobs.values().any(|it| it.work.job.epoch == Epoch(1) && record.ms(it.work.job.opened) < 9000);
    assert_arose(&record, is_prepared && record.runs[&Slot(9)].0.epoch == Epoch(0), "a disk goes in mid-rotation");
    assert!(holding(&record) >= Epoch(3));
}

#[test]
fn a_liar_is_rotated_out_of_the_keys_twice() {
    let plan = Plan::calm(42, 30).with(0..3000, Role::nodes([4]), Harm::Misbehave(Misbehaviour::Lie));
    let record = costs_no_slot(&plan);
    assert_eq!((holding(&record), record.ledger.latest_epoch().epoch), (Epoch(2), Epoch(2)));
}

/// They waste every opening that they can, until long after the handover is due.
#[test]
fn two_who_stay_cannot_hold_up_a_handover_to_two_newcomers() {
    let plan = Plan { new_epoch: Some((2, seats(&[5, 6]))), stock_slots: 12, ..Plan::calm(43, 50) };
    let record =
        keeps_its_promises(&plan.with(3000..50_000, Role::nodes([0, 1]), Harm::Misbehave(Misbehaviour::Squander)));
    assert_arose(&record, squandered(&record).next().is_some(), "they waste an opening");
    let first = record.runs.iter().find(|(_, (attempt, _))| attempt.epoch > Epoch(0));
    assert!(first.is_some_and(|(slot, _)| slot.0 < 40), "the handover was in {:?}", first.map(|(slot, _)| slot));
}

/// The two that are left of the five who made its tape cannot prove the old epoch's last result.
#[test]
fn newcomers_prove_the_results_that_their_predecessors_left() {
    let costs = qm_sim::Costs { run_ms: 100, proof_ms: 900, tape_ms: 100, sheet_ms: 20, ..qm_sim::Costs::FULL_SIZE };
    let plan = Plan { new_epoch: Some((8, seats(&[0, 1, 2]))), costs: Some(costs), ..Plan::calm(44, 30) };
    let record = keeps_its_promises(&plan.with(500..10_000, Role::nodes([5, 6]), KILL));
    let mut proofs = record.jobs.values().map(|job| &job.work).filter(|work| matches!(work.job.task, Task::Prove(_)));
    assert!(proofs.any(|work| work.attempt.as_ref().is_some_and(|attempt| attempt.epoch < work.job.epoch)));
}
