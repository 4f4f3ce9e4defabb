//! Nodes that are kept out of the makings get another chance before the stock is full again.

use std::collections::BTreeSet;

use qm_ledger::testing::{Stage, nodes};
use qm_primitives::NodeSet;
use qm_protocol::{Job, Terms};

use crate::scheduling::hold_up_and_frame;
use crate::*;

/// Node 0 has held up the makings that it was in, and an outage has then spent 70 slots of stock.
fn after_an_outage() -> Stage {
    let mut stage = Stage::new(|it| it.terms = Terms::new(1000)).open();
    stage.hold = is_making_of_node_0;
    hold_up_and_frame(&mut stage, 100);
    stage.up = stage.ledger.tapes(FIRST).last().unwrap().makers().iter().take(3).collect();
    stage.slots(70);
    stage.up = NodeSet::ALL;
    assert!(stage.ledger.tapes(FIRST).count() <= 55);
    stage
}

fn is_making_of_node_0(job: &Job) -> bool {
    Task::commits_to_stock(job.id) && job.crew.members.covers(nodes([0]))
}

#[test]
fn a_node_that_has_recovered_is_in_most_of_the_makings_that_make_up_for_an_outage() {
    let mut stage = after_an_outage();
    stage.hold = |_| false;
    stage.until(|ledger| ledger.tapes(FIRST).count() >= 100);
    let usable = stage.ledger.stock_joined_by(NodeSet::ALL).tapes;
    assert!(usable >= 35, "all seven have made only {usable}");
}

#[test]
fn a_node_that_fails_each_chance_gets_few_and_the_stock_is_made_up_all_the_same() {
    let (mut stage, mut least, mut tried_in) = (after_an_outage(), usize::MAX, BTreeSet::new());
    let (found, start) = (stage.ledger.tapes(FIRST).count(), stage.ledger.next_seal().0);
    while stage.ledger.tapes(FIRST).count() < 110 {
        let next = stage.ledger.next_seal().0 + 1;
        least = least.min(hold_up_and_frame(&mut stage, next));
        tried_in.extend(stage.ledger.jobs().filter(|work| is_making_of_node_0(&work.job)).map(|work| work.job.slot));
        assert!(stage.ledger.next_seal().0 < start + 200, "the stock is not made up");
    }
    let chances = Vec::from_iter(tried_in).chunk_by(|a, b| a.next() == *b).count();
    assert!((1..=3).contains(&chances) && least + 3 >= found, "{chances} chances, and {least} tapes of {found}");
}
