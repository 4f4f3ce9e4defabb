//! Open bugs in what costs a bond. Each test asks for what is promised, and is expected to fail. The README lists them.

use qm_ledger::testing::{Stage, node, nodes};
use qm_protocol::{Failure, Says};

use crate::*;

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
