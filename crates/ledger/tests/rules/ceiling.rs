//! The most work that a large venue has under way.

use qm_ledger::testing::{Stage, node, nodes};
use qm_matching::Shape;
use qm_primitives::NodeSet;
use qm_protocol::{Failure, Says};

use crate::scheduling::hold_up_and_frame;
use crate::*;

fn with_peak(peak: u32, stock: u32) -> Stage {
    let stage = Stage::new(|it| {
        it.shape = Shape::for_peak(peak, 3, 2, peak).unwrap();
        (it.terms.opening_stock_slots, it.terms.stock_slots) = (stock, stock);
    });
    stage.open()
}

#[test]
fn a_large_venue_whose_jobs_are_all_overdue_opens_no_more_than_its_ceiling_and_then_recovers() {
    let mut stage = with_peak(4_096, 40);
    stage.hold = |job| !is_run(&job.task);
    let mut most = [0, 0];
    for _ in 0..20 {
        stage.slots(1);
        let mut reports = Vec::new();
        for work in stage.ledger.jobs().filter(|work| !is_run(&work.job.task) && work.gave_up.is_empty()) {
            let (id, members) = (work.job.id, work.job.crew.members);
            reports.extend(members.iter().map(|it| stage.says(FIRST, it, Says::Failed(id, Failure::Stalled(members)))));
        }
        stage.block(reports);
        for member in NodeSet::ALL.iter() {
            let own = stage.ledger.jobs().filter(|work| work.job.crew.members.contains(member));
            let own = Vec::from_iter(own.map(|work| &work.job.task));
            for (most, kind) in most.iter_mut().zip([is_tape, is_proof]) {
                *most = own.iter().filter(|task| kind(task)).count().max(*most);
            }
        }
    }
    assert_eq!(most, [5, 2], "the most tapes and proofs at one node");
    stage.hold = |_| false;
    stage.slots(30);
    assert_eq!((stage.refusals(), stage.ledger.tapes(FIRST).count(), stage.ledger.backlog()), (vec![], 40, 0));
}

#[test]
fn a_large_venues_proofs_go_round_a_node_that_has_its_fill() {
    let mut stage = with_peak(4_096, 8);
    stage.hold = |job| is_proof(&job.task) && job.crew.members.contains(node(6));
    stage.slots(9);
    assert_eq!(stage.ledger.backlog(), 2);
}

/// `docs/protocol.md` states this stock.
#[test]
fn a_stock_of_112_outlasts_two_nodes_that_fill_a_large_venues_ceiling() {
    let mut stage = with_peak(2_600, 112);
    stage.hold = |job| Task::commits_to_stock(job.id) && !(job.crew.members & nodes([0, 1])).is_empty();
    let least = hold_up_and_frame(&mut stage, 200);
    assert_eq!(stage.refusals(), []);
    assert!(least < 40, "the attack is too weak to test the bound: {least} tapes were always left");
}

#[test]
fn two_nodes_that_hold_up_a_large_venues_proofs_cost_it_no_slot() {
    let mut stage = with_peak(4_096, 8);
    stage.hold = |job| is_proof(&job.task) && !(job.crew.members & nodes([0, 1])).is_empty();
    hold_up_and_frame(&mut stage, 150);
    assert_eq!(stage.refusals(), []);
}
