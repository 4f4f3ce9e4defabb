//! Attempts that do not wait for the verdict before them.

use std::time::Duration;

use qm_ledger::testing::{Stage, node, nodes};
use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
use qm_mpc::{Mode, Purpose};
use qm_primitives::NodeSet;
use qm_protocol::{Bulletin, Failure, Refusal, Says, Task, Transaction};

use crate::*;

/// Three nodes, whose proof of slot 0 is held up until this many more slots have closed.
fn with_a_slow_proof(later_slots: u64, adjust: impl FnOnce(&mut qm_protocol::Blueprint)) -> Stage {
    let mut stage = Stage::new(adjust).open();
    stage.up = nodes(0..3);
    stage.hold = |job| job.task == Task::Prove(Slot(0));
    stage.slots(later_slots + 1);
    stage
}

fn chain(stage: &Stage) -> Vec<u64> {
    stage.ledger.chain().map(|(record, _)| record.slot.0).collect()
}

#[test]
fn a_triple_runs_on_its_candidates_state_and_nothing_of_it_comes_out_before_that_is_proved() {
    let mut stage = with_a_slow_proof(2, |_| {});
    let [first, second] = [0, 1].map(|slot| stage.ledger.slot(Slot(slot)).unwrap().clone());
    let attempt = second.attempt.unwrap();
    assert_eq!(attempt.parent.digest, first.result.unwrap().claim.state);
    assert!(second.proof.is_some() && second.verdict.is_none());
    assert!(!stage.bulletins().any(|it| matches!(it, Bulletin::Proved { .. } | Bulletin::Verdict(..))));
    let nonces = Says::Release(Slot(1), stage.reveals(FIRST, Purpose::Nonce(attempt.tape)).remove(0));
    assert!(is_early(&stage, &stage.says(FIRST, node(0), nonces)));

    stage.hold = |_| false;
    stage.slots(1);
    assert_eq!((stage.refusals(), stage.ledger.next_verdict()), (vec![], Slot(4)));
    assert_eq!(stage.bulletins().filter(|it| matches!(it, Bulletin::Proved { .. })).count(), 4);
}

#[test]
fn a_triple_runs_at_most_three_candidates_ahead() {
    assert_eq!(chain(&with_a_slow_proof(6, |it| it.terms.deadline_slots = 9)), [0, 1, 2, 3]);
}

#[test]
fn a_triple_whose_proofs_keep_missing_their_deadlines_stops_running_ahead_until_they_come_in_time() {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (40, 40)).open();
    stage.up = nodes(0..3);
    stage.hold = |job| is_proof(&job.task);
    stage.slots(20);
    for _ in 0..5 {
        stage.slots(1);
        assert!(chain(&stage).len() <= 1);
    }
    stage.hold = |job| job.task == Task::Prove(Slot(30));
    stage.slots(7);
    assert_eq!(chain(&stage), [30, 31]);
}

#[test]
fn a_candidate_that_fails_takes_the_later_ones_with_it_though_they_are_proved() {
    let mut stage = with_a_slow_proof(2, |_| {});
    let doomed = Vec::from_iter(stage.ledger.chain().map(|(_, attempt)| attempt.tape));
    let proof = next_job(&mut stage, is_proof).job.id;
    let failed = stage.says(FIRST, node(1), Says::Failed(proof, Failure::Spoilt(nodes([0]))));
    accept(&mut stage, failed);
    assert_eq!(chain(&stage), [0]);

    stage.hold = |_| false;
    stage.slots(1);
    assert_eq!((doomed.len(), stage.refusals()), (3, vec![]));
    let mut used = stage.ledger.slots().filter_map(|record| record.attempt.as_ref());
    assert!(used.all(|attempt| !doomed.contains(&attempt.tape)));
}

#[test]
fn a_lie_in_a_later_attempt_is_looked_into_though_an_earlier_one_failed_first() {
    let mut stage = Stage::opened();
    stage.up = nodes(0..3);
    stage.hold = |job| is_proof(&job.task);
    stage.slots(2);
    let proofs = Vec::from_iter(stage.ledger.jobs().filter(|work| is_proof(&work.job.task)).cloned());
    for (seat, proof, failure) in [(0, 0, Failure::Unable), (1, 1, Failure::Spoilt(nodes([0, 2])))] {
        let failed = stage.says(FIRST, node(seat), Says::Failed(proofs[proof].job.id, failure));
        accept(&mut stage, failed);
    }
    assert!(stage.ledger.failed_job(proofs[1].attempt.as_ref().unwrap().job).unwrap().inquiries_left > 0);
}

#[test]
fn a_full_crew_does_not_start_from_a_state_that_is_not_proved() {
    let mut stage = with_a_slow_proof(0, |_| {});
    stage.up = NodeSet::ALL;
    stage.slots(2);
    assert_eq!(chain(&stage), [0]);
    stage.hold = |_| false;
    assert_eq!(next_job(&mut stage, is_run).job.crew.mode, Mode::Vouched);
}

#[test]
fn a_full_crews_next_run_is_opened_early_and_its_result_is_taken_only_on_the_one_that_it_follows() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_run(&job.task);
    stage.slots(3);
    assert_eq!(chain(&stage), [0, 1]);
    let mut runs = Vec::from_iter(stage.ledger.jobs().filter(|work| is_run(&work.job.task)).cloned());
    let (first, blind) = (stage.result(&runs[0], NodeSet::ALL), stage.result(&runs[1], NodeSet::ALL));
    let parent = runs[0].attempt.as_ref().unwrap().state(&stage.venue, &first.claim);
    let attempt = runs[1].attempt.as_ref().unwrap().after(parent);
    runs[1].attempt = Some(attempt.clone().into());
    let second = stage.result(&runs[1], NodeSet::ALL);
    assert!([&second, &blind].iter().all(|&it| is_early(&stage, &Transaction::Result(it.clone()))));

    accept(&mut stage, Transaction::Result(first));
    assert_eq!(&attempt.parent, stage.ledger.hidden_state());
    assert!(is_invalid(&stage, &Transaction::Result(blind)));
    accept(&mut stage, Transaction::Result(second));
}

#[test]
fn a_transfer_is_in_one_attempt_of_the_chain_and_is_taken_again_if_that_fails() {
    let mut stage = Stage::opened();
    for amount in [1, 2] {
        let (account, holding, direction) = (Account::Trader(TraderId(0)), Holding::Cash, Direction::Deposit);
        let deposit = stage.instruct(stage.named(Transfer { account, holding, amount, direction }), &[]);
        accept(&mut stage, deposit);
    }
    stage.up = nodes(0..3);
    stage.hold = |job| job.task == Task::Prove(Slot(0));
    stage.slots(3);
    let amounts = |it: &qm_ledger::Attempt| Vec::from_iter(it.transfers.iter().map(|it| it.transfer.amount));
    assert_eq!(Vec::from_iter(stage.ledger.chain().map(|(_, it)| amounts(it))), [vec![1], vec![2], vec![]]);
    stage.slots(5);
    let settled = stage.ledger.settled_transfers().map(|it| (it.slot.0, it.instructed.transfer.amount));
    assert_eq!(Vec::from_iter(settled), [(1, 1), (2, 2)]);
}

/// Has each run take this long from when it could start, for this many slots.
fn run_at(stage: &mut Stage, slots: u64, ms: impl Fn(Slot) -> u64) {
    stage.hold = |job| is_run(&job.task);
    while stage.ledger.next_verdict() < Slot(slots) {
        let first = stage.ledger.chain().next().map(|(_, attempt)| attempt);
        let due = first.filter(|it| stage.now.since(it.opened) >= Duration::from_millis(ms(it.slot)));
        match due.and_then(|attempt| stage.ledger.job(attempt.job)) {
            Some(run) => stage.block(vec![Transaction::Result(stage.result(run, NodeSet::ALL))]),
            None => stage.step(),
        };
    }
}

#[test]
fn one_slow_run_costs_at_most_its_own_slot() {
    for (slow_ms, refusals) in
        [(4500, vec![]), (4800, vec![]), (5100, vec![(4, Refusal::Deadline)]), (60_000, vec![(4, Refusal::Deadline)])]
    {
        let mut stage = Stage::opened();
        run_at(&mut stage, 12, |slot| if slot == Slot(4) { slow_ms } else { 900 });
        assert_eq!(stage.refusals(), refusals);
    }
}

#[test]
fn a_venue_that_cannot_keep_up_refuses_only_what_it_has_no_time_for_and_wastes_no_attempt() {
    let mut stage = Stage::opened();
    run_at(&mut stage, 40, |_| 1250);
    // The 44 seconds up to the last deadline hold 35 runs.
    assert!(stage.refusals().len() <= 6, "{:?}", stage.refusals());
    assert_eq!(stage.ledger.failed_jobs().count(), 0);
}

/// Three nodes, whose run of slot 0 is still open when the next is sealed.
fn with_a_slow_run() -> Stage {
    let mut stage = Stage::opened();
    stage.up = nodes(0..3);
    stage.hold = |job| is_run(&job.task);
    stage.until(|ledger| ledger.next_seal() == Slot(2));
    stage
}

fn runs(stage: &Stage) -> Vec<qm_ledger::OpenJob> {
    stage.ledger.jobs().filter(|work| is_run(&work.job.task)).cloned().collect()
}

#[test]
fn a_triples_next_run_is_opened_early_and_is_told_its_state_by_the_result() {
    let mut stage = with_a_slow_run();
    let [first, second] = runs(&stage).try_into().unwrap();
    assert!(is_early(&stage, &Transaction::Result(stage.result(&second, stage.up))));
    let result = stage.result(&first, stage.up);
    let left = first.attempt.unwrap().state(&stage.venue, &result.claim);
    accept(&mut stage, Transaction::Result(result));
    let second = stage.ledger.job(second.job.id).unwrap();
    assert_eq!((second.follows(), &second.attempt.as_ref().unwrap().parent), (false, &left));
}

#[test]
fn a_triples_run_that_is_spoilt_before_it_has_its_state_is_looked_into_though_it_never_gets_one() {
    let mut stage = with_a_slow_run();
    let [first, second] = [0, 1].map(|at| runs(&stage)[at].job.id);
    for (seat, run, failure) in [(0, first, Failure::Unable), (1, second, Failure::Spoilt(nodes([0, 2])))] {
        let failed = stage.says(FIRST, node(seat), Says::Failed(run, failure));
        accept(&mut stage, failed);
    }
    let failed = stage.ledger.failed_job(second).unwrap();
    assert!(failed.work.follows() && failed.work.dealing.is_some() && failed.is_spoilt());
    assert!(runs(&stage).iter().all(|work| !work.follows()), "a triple that has just failed risks no second tape");

    stage.up = NodeSet::ALL;
    stage.hold = |_| false;
    stage.until(|ledger| ledger.jobs().any(|work| work.job.task == Task::Inquire(second)));
}

/// The others die, and still claim to hear each other. The ledger hears of it from two that are left, and later from the third.
#[test]
fn the_triple_that_takes_over_is_that_of_the_first_two_who_notice_the_loss() {
    for left in NodeSet::ALL.subsets(3) {
        let mut stage = Stage::opened();
        stage.hold = |job| is_run(&job.task);
        let ejected = (NodeSet::ALL - left).iter().next().unwrap();
        stage.up = NodeSet::ALL - ejected.into();
        stage.slots(1);
        let says = |node| stage.says(FIRST, node, Says::Hears(Slot(0), left));
        stage.block(left.iter().take(2).map(says).collect());
        assert_eq!(Vec::from_iter(runs(&stage).iter().map(|work| work.job.crew.members)), [left]);
    }
}

/// Has a triple's runs take this long from when they have their state, and their proofs that long, until this slot's verdict.
/// Other proofs never end.
fn run_and_prove_at(stage: &mut Stage, end: u64, run_ms: impl Fn(Slot) -> u64, proof_ms: u64) {
    while stage.ledger.next_verdict() < Slot(end) {
        let is_due = |since, ms| stage.now.since(since) >= Duration::from_millis(ms);
        let urgent = || stage.ledger.jobs().filter(|work| stage.ledger.is_urgent(work) && !work.follows());
        let run = urgent()
            .find(|it| is_run(&it.job.task) && is_due(it.attempt.as_ref().unwrap().opened, run_ms(it.job.slot)));
        let result = run.map(|run| Transaction::Result(stage.result(run, stage.up)));
        let proof = urgent().find(|it| is_proof(&it.job.task) && is_due(it.job.opened, proof_ms)).map(|it| it.job.id);
        PROVING.set(proof);
        stage.hold = |job| is_run(&job.task) || is_proof(&job.task) && Some(job.id) != PROVING.get();
        result.into_iter().for_each(|result| _ = stage.block(vec![result]));
        stage.step();
    }
}

thread_local! {
    static PROVING: std::cell::Cell<Option<qm_mpc::JobId>> = const { std::cell::Cell::new(None) };
}

/// Slot 0 is the full crew's, and its proof is under way as the others go.
fn left_alone() -> Stage {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (40, 40)).open();
    stage.hold = |job| is_proof(&job.task);
    stage.slots(1);
    let provers = stage.ledger.jobs().find(|work| is_proof(&work.job.task)).unwrap().job.crew.members;
    stage.up = (NodeSet::ALL - provers).iter().take(3).collect();
    stage
}

/// The first is slow, and begins its slots on time. The second is always over a slot behind.
#[test]
fn a_slow_triple_is_still_given_the_proof_of_an_older_result() {
    for (third_ms, run_ms, proof_ms, end) in [(900, 900, 2600, 10), (2150, 1000, 1500, 34)] {
        let (mut stage, run_ms) = (left_alone(), |slot| if slot == Slot(3) { third_ms } else { run_ms });
        let older =
            |stage: &Stage| stage.ledger.jobs().find(|it| it.job.task == Task::Prove(Slot(0))).map(|it| it.job.id);
        run_and_prove_at(&mut stage, 7, run_ms, proof_ms);
        older(&stage).into_iter().for_each(|job| stage.propose(qm_ledger::Proposal::End(job)).unwrap());
        run_and_prove_at(&mut stage, end, run_ms, proof_ms);
        assert!(older(&stage).is_some() && stage.refusals().is_empty(), "{end}: {:?}", stage.refusals());
    }
}

/// Proofs become slower by a fifth of an attempt's time, at each length of the queue in turn.
#[test]
fn a_triples_queue_leaves_room_for_slower_proofs() {
    for slower_from in 8..14 {
        let mut stage = left_alone();
        run_and_prove_at(&mut stage, slower_from, |_| 1200, 1400);
        run_and_prove_at(&mut stage, 24, |_| 1200, 1900);
        let refused = Vec::from_iter(stage.refusals().iter().map(|&(slot, _)| slot));
        assert!(refused.windows(2).all(|it| it[0] + 1 < it[1]), "a chain is lost: {refused:?}");
        let schedule = stage.ledger.schedule().unwrap();
        for header in stage.blocks.iter().map(|block| &block.certificate.header) {
            for (slots, _) in header.bulletins.iter().filter_map(Bulletin::verdicts) {
                let wait = header.time.since(schedule.close(slots.start));
                assert!(wait < Duration::from_millis(4800), "the queue grows to the deadline: {wait:?}");
            }
        }
    }
}

/// The run of slot 8 is slow and its proof is quick, so slot 9 has under two seconds when it is given its state.
#[test]
fn a_triples_run_that_gets_its_state_too_late_is_given_up_at_once() {
    let mut stage = left_alone();
    run_and_prove_at(&mut stage, 8, |slot| if slot == Slot(8) { 60_000 } else { 900 }, 1500);
    stage.hold = |job| is_run(&job.task);
    let late = stage.ledger.schedule().unwrap().close(Slot(9)) + Duration::from_millis(3100);
    stage.until(|ledger| ledger.time() >= late);
    let [first, second] = runs(&stage).try_into().unwrap();
    let result = Transaction::Result(stage.result(&first, stage.up));
    accept(&mut stage, result);
    assert!(stage.ledger.failed_job(second.job.id).is_some());
    stage.hold = |_| false;
    stage.slots(4);
    assert!(stage.ledger.slot(Slot(8)).is_none_or(|it| it.is_settled()));
    assert!(stage.refusals().iter().map(|it| it.0).eq([9, 10]), "{:?}", stage.refusals());
}
