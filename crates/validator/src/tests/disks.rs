//! What a validator's disk holds, over some minutes of trading.

use qm_ledger::testing::{Stage, nodes};
use qm_primitives::NodeSet;
use qm_protocol::Disk;

use super::bench::Bench;
use crate::Config;

/// The bytes on the disk of a validator that has had the stage's blocks, and keeps those of 30 slots.
fn weigh(stage: &Stage) -> usize {
    let bench = Bench::new(stage, Config { keep_slots: 30, no_archive: true, ..Config::default() });
    let disk = &bench.seats[0].disk;
    disk.list("").unwrap().iter().map(|name| disk.read(name).unwrap().unwrap().len()).sum()
}

#[test]
fn a_validators_disk_stays_within_a_tenth_while_nodes_that_were_away_join_a_small_stock() {
    assert_disk_stays_level_in_joins(30);
}

/// A known issue.
#[test]
#[should_panic(expected = "the disk grew by over a tenth")]
fn a_validators_disk_stays_within_a_tenth_while_nodes_that_were_away_join_the_stock() {
    assert_disk_stays_level_in_joins(120);
}

/// Two nodes are away while every slot's sheet is made anew. The disk is weighed just before it is pruned, both times.
fn assert_disk_stays_level_in_joins(stock: u32) {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (stock, stock)).open();
    stage.slots(119);
    let healthy = weigh(&stage);
    stage.up = nodes(2..7);
    stage.slots(stock.into());
    stage.up = NodeSet::ALL;
    stage.slots(60);
    assert_eq!(stage.refusals(), []);
    let later = weigh(&stage);
    assert!(later <= healthy + healthy / 10, "the disk grew by over a tenth, from {healthy} bytes to {later}");
}
