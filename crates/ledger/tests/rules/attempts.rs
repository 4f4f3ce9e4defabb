use std::collections::BTreeSet;
use std::time::Duration;

use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_mpc::{Mode, Purpose};
use qm_primitives::{Digest, NodeSet};
use qm_protocol::{Bulletin, Failure, Refusal, Says, SlotResult, Task, Transaction};

use crate::*;

#[test]
fn every_slot_gets_one_verdict_in_order_and_every_result_a_proof() {
    let mut stage = Stage::opened();
    stage.slots(12);
    let slots =
        |pick: fn(&Bulletin) -> Option<Slot>| stage.bulletins().filter_map(pick).map(|it| it.0).collect::<Vec<_>>();
    assert_eq!(slots(|it| if let Bulletin::Verdict(slot, _) = it { Some(*slot) } else { None }), Vec::from_iter(0..12));
    assert_eq!(
        slots(|it| if let Bulletin::Proved { slot, .. } = it { Some(*slot) } else { None }),
        Vec::from_iter(0..12)
    );
    assert_eq!((stage.refusals(), stage.ledger.backlog()), (vec![], 0));
}

#[test]
fn a_result_needs_five_of_the_crew_on_the_attempts_own_parent_lottery_and_outcomes() {
    let mut stage = Stage::opened();
    let run = next_job(&mut stage, is_run);
    let good = stage.result(&run, NodeSet::ALL);
    let altered = |change: &dyn Fn(&mut SlotResult)| {
        let mut result = good.clone();
        change(&mut result);
        for (node, signature) in &mut result.signatures {
            *signature = stage.operator(FIRST, *node).identity.signature(&stage.venue.id, &result.claim);
        }
        is_invalid(&stage, &Transaction::Result(result))
    };
    assert!(altered(&|it| it.signatures.truncate(4)));
    assert!(altered(&|it| it.signatures = vec![it.signatures[0]; 5]));
    assert!(altered(&|it| it.claim.parent = Digest::default()));
    assert!(altered(&|it| it.claim.slot = Slot(1)));
    assert!(altered(&|it| it.claim.lottery = Digest::default()));
    assert!(altered(&|it| it.lottery = stage.reveals(FIRST, Purpose::Lottery(1))));
    assert!(altered(&|it| it.claim.outcomes = Digest::default()));
    let mut unsigned = good.clone();
    unsigned.claim.state = Digest::default();
    assert!(is_invalid(&stage, &Transaction::Result(unsigned)));
    accept(&mut stage, Transaction::Result(good));
}

#[test]
fn a_seal_must_be_the_next_one_and_signed_by_the_committee() {
    let mut stage = Stage::opened();
    assert!(is_early(&stage, &stage.seal(Slot(1), NodeSet::ALL)));
    assert!(is_early(&stage, &stage.seal(Slot(0), nodes([0, 1]))), "two nodes cannot close a slot early");
    let Transaction::Seal(mut seal) = stage.seal(Slot(0), NodeSet::ALL) else { unreachable!() };
    seal.receipts[2].receipt.signature = seal.receipts[1].receipt.signature;
    assert!(is_invalid(&stage, &Transaction::Seal(seal)));
    let seal = stage.seal(Slot(0), NodeSet::ALL);
    accept(&mut stage, seal);
}

#[test]
fn slots_with_too_few_traders_or_nodes_are_refused_and_spend_no_tape() {
    let mut stage = Stage::opened();
    let tapes = Vec::from_iter(stage.ledger.tapes(FIRST).map(|tape| tape.id));
    stage.senders = 1;
    stage.slots(1);
    (stage.senders, stage.up) = (6, nodes([3, 4]));
    stage.slots(1);
    assert_eq!(stage.refusals(), [(0, Refusal::BelowFloor), (1, Refusal::TooFewNodes)]);
    assert!(stage.ledger.tapes(FIRST).map(|tape| tape.id).eq(tapes));
}

#[test]
fn a_slot_without_a_result_is_refused_at_its_deadline_and_its_late_result_is_worthless() {
    let mut stage = Stage::opened();
    stage.hold = |job| job.task == Task::Run(Slot(0));
    let run = next_job(&mut stage, is_run);
    stage.until(|ledger| ledger.next_verdict() > Slot(0));
    assert_eq!(stage.ledger.time().since(stage.ledger.schedule().unwrap().close(Slot(0))).as_secs(), 5);
    assert_eq!(stage.refusals()[0], (0, Refusal::Deadline));
    assert!(is_obsolete(&stage, &Transaction::Result(stage.result(&run, NodeSet::ALL))));
    stage.slots(3);
    assert!(stage.refusals().iter().all(|&(slot, _)| slot < 3), "it catches up");
}

#[test]
fn any_three_nodes_go_on_when_four_die_at_any_moment_of_a_slot() {
    for (triple, moment) in NodeSet::ALL.subsets(3).zip((0..7).cycle()) {
        let mut stage = Stage::opened();
        stage.slots(1);
        (0..moment).for_each(|_| drop(stage.step()));
        stage.up = triple;
        stage.slots(4);
        assert_eq!((stage.refusals(), stage.ledger.backlog()), (vec![], 0), "{triple:?} after {moment} blocks");
        assert_eq!(stage.ledger.next_verdict(), stage.ledger.next_seal());
    }
}

#[test]
fn three_nodes_trade_until_the_stock_is_gone_and_trading_resumes_with_five() {
    let mut stage = Stage::opened();
    stage.up = nodes([1, 4, 5]);
    stage.slots(10);
    assert_eq!(stage.refusals(), [(8, Refusal::NoStock), (9, Refusal::NoStock)]);
    stage.up = nodes([0, 1, 2, 4, 5]);
    stage.slots(5);
    assert!(stage.refusals().iter().all(|&(slot, _)| slot <= 10));
    assert_eq!(stage.ledger.backlog(), 0);
}

#[test]
fn a_tape_serves_one_attempt_and_a_failed_attempt_can_never_be_settled() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_run(&job.task) && job.crew.mode == Mode::Vouched;
    let first = next_job(&mut stage, is_run);
    stage.up = nodes([0, 1, 2]);
    stage.until(|ledger| ledger.job(first.job.id).is_none());
    assert_eq!(stage.ledger.next_seal(), Slot(2), "the first seal that lacks them ends it");
    let second = next_job(&mut stage, is_run);
    assert_eq!((second.job.task.clone(), second.job.crew.members), (Task::Run(Slot(0)), stage.up));
    assert_ne!(second.attempt.unwrap().tape, first.attempt.as_ref().unwrap().tape);
    assert!(is_obsolete(&stage, &Transaction::Result(stage.result(&first, NodeSet::ALL))));
}

#[test]
fn a_triples_result_is_not_final_and_no_nonce_is_taken_until_it_is_proved() {
    let mut stage = Stage::opened();
    stage.up = nodes([0, 1, 2]);
    let proof = next_job(&mut stage, is_proof);
    assert_eq!(stage.ledger.next_verdict(), Slot(0));
    let nonces = |tape| Says::Release(Slot(0), stage.reveals(FIRST, Purpose::Nonce(tape)).remove(0));
    let attempt = proof.attempt.unwrap();
    let [release, of_another] = [attempt.tape, attempt.sheet].map(|tape| stage.says(FIRST, node(0), nonces(tape)));
    assert!(is_early(&stage, &release));
    stage.until(|ledger| ledger.next_verdict() > Slot(0));
    assert!(stage.ledger.slot(Slot(0)).unwrap().proof.is_some());
    assert!(is_invalid(&stage, &of_another));
    accept(&mut stage, release);
}

#[test]
fn two_nodes_cannot_end_a_full_crews_run_but_three_can() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_run(&job.task);
    let run = next_job(&mut stage, is_run).job.id;
    for seat in 0..3 {
        assert!(stage.ledger.job(run).is_some());
        let failed = stage.says(FIRST, node(seat), Says::Failed(run, Failure::Stalled(nodes([6]))));
        accept(&mut stage, failed);
    }
    assert_eq!(next_job(&mut stage, is_run).job.crew.mode, Mode::Whole);
}

#[test]
fn a_liar_among_four_is_left_out_and_one_among_three_burns_a_tape_a_slot() {
    let mut stage = Stage::opened();
    (stage.up, stage.spoilers) = (nodes(0..4), nodes([0]));
    stage.slots(3);
    assert_eq!(stage.refusals(), []);

    let mut stage = Stage::opened();
    (stage.up, stage.spoilers) = (nodes(0..3), nodes([0]));
    stage.slots(4);
    assert_eq!(stage.refusals().len(), 4);
    assert!(stage.ledger.tapes(FIRST).count() >= 8 - 4 - 1);
}

#[test]
fn a_spoilt_candidate_is_looked_into_when_five_are_back_first_its_run_and_then_its_proof() {
    let mut stage = Stage::opened();
    (stage.up, stage.spoilers) = (nodes(0..3), nodes([0]));
    let proof = next_job(&mut stage, is_proof);
    stage.until(|ledger| ledger.job(proof.job.id).is_none());
    stage.spoilers = NodeSet::EMPTY;
    stage.slots(15);
    stage.up = NodeSet::ALL;
    let (run, mut seen) = (proof.attempt.unwrap(), BTreeSet::new());
    assert!(stage.ledger.stock_item(run.tape).is_some(), "its tape is kept for the inquiry");
    for failed in [run.job, proof.job.id] {
        stage.until(|ledger| {
            ledger.jobs().any(|it| matches!(it.job.task, Task::Inquire(_)) && !seen.contains(&it.job.id))
        });
        let inquiry = next_job(&mut stage, |task| matches!(task, Task::Inquire(_))).job;
        assert_eq!((inquiry.task, inquiry.crew.mode), (Task::Inquire(failed), Mode::Vouched));
        seen.insert(inquiry.id);
    }
    stage.slots(2);
    assert_eq!(stage.ledger.failed_jobs().filter(|failed| failed.is_spoilt()).count(), 0);
}

#[test]
fn a_liar_cannot_escape_an_inquiry_by_giving_up_first() {
    let mut stage = Stage::opened();
    stage.up = nodes(0..3);
    let run = next_job(&mut stage, is_run).job.id;
    for (seat, failure) in [(0, Failure::Unable), (1, Failure::Spoilt(nodes([0, 2])))] {
        let failed = stage.says(FIRST, node(seat), Says::Failed(run, failure));
        accept(&mut stage, failed);
    }
    assert!(stage.ledger.failed_job(run).unwrap().inquiries_left > 0);
}

#[test]
fn a_restarted_node_is_given_no_job_that_its_earlier_life_could_have_worked_on() {
    let mut stage = Stage::opened();
    let before = next_job(&mut stage, is_tape).job.id;
    let away = stage.away(node(3), 1);
    accept(&mut stage, away);
    assert!(stage.ledger.job(before).is_none());
    let mark = stage.ledger.bond_of(FIRST, node(3)).unwrap().away.unwrap();
    assert_eq!(mark.first_slot, Slot(2), "it may have signed for slot 1, which is not sealed");

    // The receipt for slot 1 is its earlier life's.
    stage.until(|ledger| ledger.next_seal() == Slot(2));
    // Only that slot's run names it, which was booked before its mark, and so is not for this life.
    let naming = stage.ledger.jobs().filter(|work| work.job.crew.members.contains(node(3)));
    assert_eq!(Vec::from_iter(naming.map(|it| (&it.job.task, it.height < mark.height))), [(&Task::Run(Slot(1)), true)]);
    stage.until(|ledger| ledger.next_seal() == Slot(3));
    assert!(next_job(&mut stage, is_run).job.crew.members.contains(node(3)));
}

#[test]
fn a_ledger_that_stalled_refuses_the_slots_that_are_past_their_deadline_and_spends_nothing_on_them() {
    let mut stage = Stage::opened();
    stage.slots(1);
    stage.now = stage.now + Duration::from_secs(20);
    stage.step();
    let skipped = (2..22).map(|slot| (slot, Refusal::Outage));
    assert_eq!(stage.refusals(), Vec::from_iter([(1, Refusal::Deadline)].into_iter().chain(skipped)));
    assert_eq!(stage.ledger.tapes(FIRST).count(), 8);
    stage.until(|ledger| ledger.next_verdict() == Slot(26));
    assert!(stage.refusals().iter().all(|&(slot, _)| slot < 23));
}
