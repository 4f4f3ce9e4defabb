use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_primitives::NodeSet;
use qm_protocol::{Failure, Says, Task};

use crate::*;

/// A venue whose stock only the first five nodes have committed to. The other two are down.
fn made_by_five() -> Stage {
    let mut stage = Stage::new(|_| {});
    stage.up = nodes(0..5);
    stage.open()
}

fn is_inquiry(task: &Task) -> bool {
    matches!(task, Task::Inquire(_))
}

/// Slot 0's first guarded proof, just after it has failed.
fn spoilt_until_guarded(stage: &mut Stage) -> OpenJob {
    stage.spoilers = nodes(0..5);
    stage.until(|ledger| ledger.failed_jobs().any(|failed| failed.awaits_salvage()));
    stage.spoilers = NodeSet::EMPTY;
    stage.ledger.failed_jobs().find(|failed| failed.awaits_salvage()).unwrap().work.clone()
}

#[test]
fn a_healthy_venue_guards_nothing_even_with_two_nodes_down() {
    for mut stage in [Stage::opened(), made_by_five()] {
        while stage.ledger.next_seal() < Slot(6) {
            assert!(stage.ledger.jobs().all(|work| !work.guarded));
            stage.step();
        }
    }
}

/// Every proof and join fails after its permit, as if its honest members crashed too whenever the others needed that.
#[test]
fn every_result_is_proved_though_no_triple_ever_finishes_a_proof() {
    for mut stage in [Stage::opened(), made_by_five()] {
        (stage.up, stage.spoilers) = (NodeSet::ALL, nodes(0..5));
        stage.slots(6);
        stage.senders = 0;
        stage.until(|ledger| ledger.backlog() == 0);
        assert_eq!(stage.bulletins().filter(|it| matches!(it, qm_protocol::Bulletin::Proved { .. })).count(), 6);
    }
}

#[test]
fn every_result_is_proved_though_no_triple_finishes_a_proof_and_two_of_five_makers_commit_to_something_else() {
    for miscommitters in nodes(0..5).subsets(2) {
        let mut stage = made_by_five();
        (stage.spoilers, stage.miscommitters) = (nodes(0..5), miscommitters);
        stage.slots(3);
        (stage.up, stage.senders) = (NodeSet::ALL, 0);
        stage.until(|ledger| ledger.backlog() == 0);
        let slashed = NodeSet::from_iter(stage.ledger.slashings().iter().map(|it| it.node));
        assert!(miscommitters.covers(slashed) && stage.ledger.latest_epoch().out == slashed);
    }
}

#[test]
fn a_spoiler_among_three_cannot_use_up_the_openings_that_a_full_crew_will_need() {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (16, 16)).open();
    stage.slots(1);
    (stage.up, stage.spoilers) = (nodes(0..3), nodes([0]));
    stage.slots(10);
    (stage.up, stage.spoilers) = (NodeSet::ALL, NodeSet::EMPTY);
    stage.slots(3);
    assert_eq!((stage.refusals().len(), stage.ledger.backlog()), (10, 0));
}

#[test]
fn a_salvage_is_tried_for_as_long_as_it_takes_and_spends_no_opening() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_inquiry(&job.task) || job.slot > Slot(0) && is_proof(&job.task);
    let proof = spoilt_until_guarded(&mut stage);
    let tape = proof.attempt.unwrap().tape;
    let openings = |stage: &Stage| stage.ledger.stock_item(tape).unwrap().openings;
    let spent = openings(&stage);
    for failure in [Failure::Unable, Failure::WordsLost].into_iter().cycle().take(8) {
        let inquiry = next_job(&mut stage, is_inquiry).job.id;
        stage.block((0..3).map(|seat| stage.says(FIRST, node(seat), Says::Failed(inquiry, failure))).collect());
    }
    stage.hold = |job| job.slot > Slot(0) && is_proof(&job.task);
    stage.until(|ledger| ledger.slot(Slot(0)).unwrap().proof.is_some());
    let record = stage.ledger.slot(Slot(0)).unwrap();
    assert_eq!((record.proof.as_ref().unwrap().job, openings(&stage)), (proof.job.id, spent));
}

#[test]
fn an_ordinary_inquiry_makes_nothing() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_inquiry(&job.task);
    stage.spoilers = nodes([0]);
    let ordinary = next_job(&mut stage, is_inquiry).job.id;
    let proof = stage.product(&stage.ledger.failed_jobs().find(|it| is_proof(&it.work.job.task)).unwrap().work);
    assert!(is_invalid(&stage, &stage.says(FIRST, node(1), Says::Done(ordinary, proof))));
}

#[test]
fn a_commitment_whose_padding_is_used_up_is_never_opened_again() {
    let mut stage = Stage::new(|it| it.proof.openings = 2).open();
    (stage.spoilers, stage.miscommitters) = (nodes([0]), nodes([0]));
    let tape = next_job(&mut stage, is_proof).attempt.unwrap().tape;
    stage.slots(8);
    assert!(stage.ledger.slot(Slot(0)).unwrap().proof.is_none());
    assert_eq!(stage.ledger.stock_item(tape).unwrap().openings, 2);
}

/// The making, four that are wasted, one for each corrupt node, and the tape's two proofs.
#[test]
fn the_worst_that_two_nodes_can_do_takes_just_nine_openings() {
    let most_with = |second| {
        let mut stage = Stage::opened();
        (stage.spoilers, stage.miscommitters) = (NodeSet::ALL, nodes([0, second]));
        let mut most = 0;
        while stage.ledger.next_verdict() < Slot(2) || stage.ledger.backlog() > 0 {
            if stage.ledger.next_seal() >= Slot(2) {
                stage.senders = 0;
            }
            stage.step();
            assert!(stage.ledger.next_seal() < Slot(100));
            most = stage.ledger.stock().map(|item| item.openings).fold(most, u8::max);
        }
        most
    };
    assert_eq!((1..7).map(most_with).max(), Some(9));
}

#[test]
fn a_salvage_that_never_succeeds_holds_up_no_other_inquiry() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_inquiry(&job.task);
    stage.spoilers = nodes(0..5);
    stage.until(|ledger| ledger.failed_jobs().filter(|failed| failed.awaits_salvage()).count() >= 2);
    (stage.senders, stage.spoilers) = (0, NodeSet::EMPTY);
    let awaiting = stage.ledger.failed_jobs().filter(|failed| failed.inquiries_left > 0);
    let mut untried = Vec::from_iter(awaiting.map(|failed| Task::Inquire(failed.work.job.id)));
    assert!(untried.len() > 2);
    for _ in 0..200 {
        stage.slots(1);
        untried.retain(|task| stage.ledger.jobs().all(|work| work.job.task != *task));
    }
    assert_eq!(untried, []);
}
