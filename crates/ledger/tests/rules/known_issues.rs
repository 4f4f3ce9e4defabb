//! Open bugs in what costs a bond. Each test asks for what is promised, and is expected to fail. The README lists them.

use std::time::Duration;

use qm_ledger::testing::{Stage, node, nodes};
use qm_primitives::NodeSet;
use qm_protocol::{Command, Failure, Receipt, Says};

use crate::*;

fn idle() -> Stage {
    let mut stage = Stage::opened();
    stage.senders = 0;
    stage
}

#[track_caller]
fn assert_nobody_is_fined(stage: &Stage) {
    assert_eq!(stage.ledger.slashings(), [], "an honest node is fined");
}

/// O6a. It is down for five slots, starts again, and serves for three.
#[test]
#[should_panic(expected = "an honest node is fined")]
fn gaps_under_the_tolerance_cost_nothing_however_often_they_come() {
    let mut stage = idle();
    for life in 0..80 {
        stage.up = nodes(0..6);
        stage.slots(5);
        stage.block(vec![stage.says(FIRST, node(6), Says::Away([life; 16]))]);
        stage.up = NodeSet::ALL;
        stage.slots(3);
    }
    assert_nobody_is_fined(&stage);
}

/// K2. Its link takes 3.5 s. The validators' outage ends the link, and a new one carries a receipt after four such trips.
#[test]
#[should_panic(expected = "an honest node is fined")]
fn a_node_on_a_slow_link_is_not_fined_while_it_calls_the_validators_again() {
    let mut stage = idle();
    stage.slots(2);
    (stage.now, stage.up) = (stage.now + Duration::from_secs(60), nodes(0..6));
    stage.step();
    stage.slots(14);
    assert_nobody_is_fined(&stage);
}

/// K3. It hears of seals, and its blocks are held up, so it does not know that the committee has changed.
#[test]
#[should_panic(expected = "an honest node is fined")]
fn late_receipts_count_though_they_name_the_epoch_before() {
    let mut stage = Stage::opened();
    stage.slots(2);
    stage.block(vec![stage.instruct(Command::NewEpoch(Vec::new()), &[])]);
    stage.up = nodes(0..6);
    for _ in 0..40 {
        let slot = stage.ledger.next_seal();
        stage.slots(1);
        let receipt = Receipt { epoch: FIRST, ..stage.receipt(slot, node(6)).receipt.body };
        let late = stage.operator(FIRST, node(6)).identity.sign(&stage.venue.id, receipt);
        stage.block(vec![Transaction::LateReceipt(late)]);
        if stage.ledger.epoch_of(slot).epoch == FIRST {
            assert_eq!(stage.ledger.bond_of(FIRST, node(6)).unwrap().owes_from(), slot.next());
        }
    }
    assert_nobody_is_fined(&stage);
}

/// K10.
#[test]
#[should_panic(expected = "its bond has been released")]
fn a_replaced_liars_bond_stays_locked_while_the_ledger_is_down() {
    let mut stage = Stage::opened();
    let (newcomer, evidence) = (stage.keyring.node(7), stage.equivocation(node(6)));
    stage.block(vec![stage.instruct(Command::NewEpoch(vec![(node(6), newcomer.operator("new:1"))]), &[newcomer])]);
    stage.slots(30);
    assert!(stage.ledger.check(&evidence).is_ok());
    stage.now = stage.now + Duration::from_secs(601);
    stage.block(Vec::new());
    assert_eq!(stage.ledger.check(&evidence), Ok(()));
}

/// K9, of evidence that comes after a rotation.
#[test]
#[should_panic(expected = "a witness has left the committee")]
fn evidence_stands_though_one_of_its_witnesses_has_left_since() {
    let mut stage = Stage::opened();
    let lie = evidence::wrong_share(&stage, qm_mpc::JobId(0), [0, 1, 2, 3, 4].map(|seat| (seat, 7)), (6, 8));
    assert!(stage.ledger.check(&lie).is_ok());
    stage.block(vec![stage.equivocation(node(0))]);
    stage.slots(50);
    assert_eq!(stage.ledger.check(&lie), Ok(()));
}

/// K9, of a making that is never replayed. Nobody has said anything of it, as when a member has gone.
#[test]
#[should_panic(expected = "a lie in it would go free")]
fn every_making_of_a_tape_that_fails_is_replayed() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_tape(&job.task);
    let job = next_job(&mut stage, is_tape).job.id;
    stage.propose(qm_ledger::Proposal::End(job)).unwrap();
    assert!(stage.ledger.failed_job(job).unwrap().is_void(), "a lie in it would go free");
}

/// K9 and L6b. Node 2 spoils each of a triple's runs, at no cost, by a header for another transcript. Then it lies in one.
#[test]
#[should_panic(expected = "a lie in it would go free")]
fn every_run_that_honest_nodes_find_spoilt_is_played_again() {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (30, 30)).open();
    stage.up = nodes(0..3);
    stage.hold = |job| is_run(&job.task);
    for _ in 0..28 {
        let job = next_job(&mut stage, is_run).job.id;
        let spoilt = |seat| stage.says(FIRST, node(seat), Says::Failed(job, Failure::Spoilt(nodes([2]))));
        stage.block(vec![spoilt(0), spoilt(1)]);
        assert!(stage.ledger.failed_job(job).unwrap().inquiries_left > 0, "a lie in it would go free");
    }
}
