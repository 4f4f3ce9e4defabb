//! While five honest nodes are up, no work waits for a member that is gone, or for a disk that is lost.

use qm_market::Slot;
use qm_protocol::{Epoch, Task};
use qm_sim::Role;
use qm_sim::adversary::Misbehaviour::{Lie, Squander};

use crate::situations::inquiries;
use crate::*;

/// With five openings even the first try at a proof is guarded.
fn guarded(seed: u64, slots: u64) -> Plan {
    Plan { openings: 5, stock_slots: 14, ..Plan::calm(seed, slots) }
}

#[track_caller]
fn assert_salvaged_before(record: &Record, slot: u64) {
    let proof = record.slots[&Slot(0)].proof.as_ref().expect("slot 0 is never proved");
    assert!(record.salvages.contains(&proof.job));
    assert!(proof.at < record.ledger.schedule().expect("it has opened").close(Slot(slot)), "slot 0 is proved late");
}

#[track_caller]
fn assert_newcomers_inquire(record: &Record) {
    let arose = inquiries(record).any(|(inquiry, played)| played.epoch < inquiry.job.epoch);
    assert_arose(record, arose, "a job is played again by a later committee");
}

#[test]
fn a_guarded_proof_is_salvaged_though_its_only_honest_prover_loses_its_disk() {
    let plan = guarded(20, 20).with(0..20_000, Role::nodes([0, 1]), Harm::Misbehave(Squander));
    assert_salvaged_before(&simulate(&plan.with(3000..3500, Role::nodes([2]), Harm::Kill(Leftovers::Nothing))), 20);
}

/// Nodes 0 and 1 leave it unfinished, and do nothing more. Node 6 is dead, so its successor is the fifth.
#[test]
fn a_newcomer_helps_to_salvage_a_proof_of_the_epoch_before() {
    let plan = Plan { new_epoch: Some((4, seats(&[6]))), ..guarded(52, 70) }
        .with(0..1900, Role::nodes([0, 1]), Harm::Misbehave(Squander))
        .with(2000..70_000, Role::nodes([0, 1, 6]), KILL);
    let record = simulate(&plan);
    assert_newcomers_inquire(&record);
    assert_salvaged_before(&record, 70);
}

/// Node 0 lies in a triple with node 2, which is then replaced, as is node 6. Node 5 stays away, so the five witnesses
/// include both newcomers, and seat 2 has two signers.
#[test]
fn a_newcomer_helps_to_name_a_liar_who_ran_a_slot_with_its_predecessor() {
    let plan = Plan { new_epoch: Some((6, seats(&[2, 6]))), stock_slots: 14, ..Plan::calm(53, 70) }
        .with(1500..7000, Role::nodes(3..5), Harm::Pause)
        .with(1500..70_000, Role::nodes([5, 6]), KILL)
        .with(2000..4000, Role::nodes([0]), Harm::Misbehave(Lie));
    let record = simulate(&plan);
    assert_newcomers_inquire(&record);
    let lies = record.slashings.iter().filter(|slashing| slashing.offence != Offence::Silence);
    let lies = Vec::from_iter(lies.map(|slashing| (slashing.node.index(), slashing.offence, slashing.slot < Slot(70))));
    assert_eq!(lies, [(0, Offence::WrongShare, true)]);
}

/// Only four of the liar's own committee are there to be witnesses.
#[test]
fn a_liar_that_has_itself_been_replaced_is_named_too() {
    let plan = Plan { new_epoch: Some((6, seats(&[0, 6]))), stock_slots: 14, ..Plan::calm(53, 50) }
        .with(1500..7000, Role::nodes(3..5), Harm::Pause)
        .with(1500..70_000, Role::nodes([5, 6]), KILL)
        .with(2000..4000, Role::nodes([0]), Harm::Misbehave(Lie));
    let record = simulate(&plan);
    assert!(record.jobs.values().any(|it| matches!(it.work.job.task, Task::Inquire(_))), "nobody looked for a liar");
    assert!(offences(&record).contains(&(0, Offence::WrongShare)), "the liar has gone free");
    let (venue, lie) =
        (record.ledger.venue(), record.dossiers.iter().find(|it| it.evidence.is_some()).expect("a file"));
    assert_eq!(lie.verify(venue).map(|it| (it.epoch, it.node.index())).ok(), Some((Epoch(0), 0)));
    assert!(lie.explain(venue).contains("The witness for node6 is its operator in another epoch"));
    assert!(record.ledger.latest_epoch().members().contains(lie.slashing.node), "its successor keeps the seat");
}

/// It has posted a key that it can no longer open dealings with, so some pairs have only two holders who can accept.
#[test]
fn a_rotation_ends_though_two_nodes_take_no_part_and_a_third_loses_its_disk_in_the_middle() {
    let plan = Plan { new_epoch: Some((1, NodeSet::EMPTY)), tolerance_slots: Some(5), ..Plan::calm(54, 95) }
        .with(0..95_000, Role::nodes([0, 1]), KILL)
        .with(3000..3500, Role::nodes([2]), Harm::Kill(Leftovers::Nothing));
    let record = simulate(&plan);
    assert_arose(&record, record.runs.values().all(|(it, _)| it.epoch != Epoch(1)), "the first ceremony is stuck");
    assert!(record.runs.range(..Slot(95)).any(|(_, (attempt, _))| attempt.epoch > Epoch(0)), "the keys never changed");
}
