//! Who proves what a fault has left unproved.

use qm_ledger::testing::{Stage, node, nodes};
use qm_primitives::{NodeId, NodeSet};
use qm_protocol::{Failure, Says, Terms};

use crate::*;

fn usual() -> Stage {
    let mut stage = Stage::new(|it| it.terms = Terms::new(1000)).open();
    stage.slots(3);
    stage
}

/// The triples of the proofs that are opened in so many slots.
fn provers_in(stage: &mut Stage, slots: u64) -> Vec<NodeSet> {
    let (end, mut seen) = (stage.ledger.next_seal().0 + slots, std::collections::BTreeMap::new());
    while stage.ledger.next_seal().0 < end {
        let time = stage.now;
        stage.step();
        let new = stage.ledger.jobs().map(|work| &work.job).filter(|job| is_proof(&job.task) && job.opened >= time);
        seen.extend(new.map(|job| (job.id, job.crew.members)));
    }
    seen.into_values().collect()
}

fn seats_of(node: NodeId, triples: &[NodeSet]) -> usize {
    triples.iter().filter(|triple| triple.contains(node)).count()
}

#[test]
fn a_backlog_is_spread_over_all_nodes_though_an_old_dispute_makes_one_triple_the_best() {
    // With this stock no tape clears a mark.
    let mut stage = Stage::opened();
    for _ in 0..2 {
        stage.hold = |job| is_proof(&job.task);
        let failed = next_job(&mut stage, is_proof).job;
        let spoilt = |it| stage.says(FIRST, it, Says::Failed(failed.id, Failure::Spoilt(failed.crew.members)));
        stage.block(failed.crew.members.iter().map(spoilt).collect());
        stage.hold = |_| false;
        stage.slots(30);
    }
    stage.keeps_back = |says| matches!(says, Says::Release(..));
    stage.slots(6);
    assert!(stage.ledger.backlog() > 4);
    stage.hold = |job| is_proof(&job.task);
    let triples = provers_in(&mut stage, 8);
    let seats = Vec::from_iter(NodeId::all().map(|node| seats_of(node, &triples)));
    assert!(triples.len() >= 7 && seats.iter().all(|seats| (2..=4).contains(seats)), "{triples:?}");
}

#[test]
fn a_node_that_has_just_started_gets_no_proof_for_fifteen_slots_and_then_its_share() {
    let mut stage = usual();
    stage.block(vec![stage.away(node(2), 1)]);
    let (cold, warm) = (provers_in(&mut stage, 15), provers_in(&mut stage, 10));
    assert!(cold.len() >= 14 && seats_of(node(2), &cold) == 0 && seats_of(node(2), &warm) >= 3, "{cold:?}, {warm:?}");
}

#[test]
fn a_node_that_both_partners_waited_for_is_left_out_of_proofs_for_a_while_and_of_no_making() {
    let mut stage = usual();
    stage.hold = |job| is_proof(&job.task);
    let job = next_job(&mut stage, is_proof).job;
    let slow = job.crew.members.iter().next().unwrap();
    let waited = |it| stage.says(FIRST, it, Says::Failed(job.id, Failure::Stalled(slow.into())));
    let complaints = Vec::from_iter((job.crew.members - slow.into()).iter().map(waited));
    stage.block(complaints);
    stage.hold = |_| false;
    let (soon, later) = (provers_in(&mut stage, 8), provers_in(&mut stage, 10));
    assert!(seats_of(slow, &soon) == 0 && seats_of(slow, &later) >= 3, "{soon:?}, {later:?}");
    assert!(stage.ledger.tapes(FIRST).all(|tape| tape.makers() == nodes(0..7)));
}
