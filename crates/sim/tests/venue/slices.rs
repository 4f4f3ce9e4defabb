//! Nodes hold different slices of a tape, and one that has lost its own gets them back.

use qm_node::Shortfall;
use qm_primitives::NodeSet;
use qm_sim::adversary::Misbehaviour;
use qm_sim::{Harm, Leftovers, Plan, Record, Role, explore};

use crate::privacy::every_demand_looks_idle;
use crate::situations::assert_a_triple_traded;
use crate::{KILL, assert_arose, keeps_its_promises, schedules, seats};

const WIPE: Harm = Harm::Kill(Leftovers::Nothing);
const HOARD: Harm = Harm::Misbehave(Misbehaviour::Hoard);

/// Node 0 loses its disk. From this time on it must trade with nodes 3 and 4 alone.
fn wiped_and_needed_at(ms: u64, plan: Plan) -> Plan {
    let plan = Plan { sliced_tapes: true, stock_slots: 8, ..plan }.with(500..600, Role::nodes([0]), WIPE);
    plan.with(ms..ms + 4000, Role::nodes([1, 2, 5, 6]), KILL)
}

#[track_caller]
fn assert_node_0_got_its_tapes(record: &Record) {
    let node = Role::nodes([0]).next().expect("there is such a seat");
    let said = || record.health[&node].iter().flat_map(|(_, shortfalls)| shortfalls);
    assert_arose(record, said().any(|it| *it == Shortfall::Files), "it lacks files");
    assert!(!said().any(|it| *it == Shortfall::LostFiles), "a tape is lost");
    assert_a_triple_traded(record);
    assert_eq!(record.refused(), [], "{}", record.timeline());
}

/// Three peers keep their files back until the outage. Two of the three that answer are neighbours, so both lack one of
/// node 0's slices.
fn wiped_beside_three_hoarders(outage_ms: u64) {
    for answering in [[1, 2, 4], [2, 3, 5], [4, 5, 6]] {
        let silent = NodeSet::ALL - seats(&answering) - seats(&[0]);
        let plan = wiped_and_needed_at(outage_ms, Plan::calm(3, outage_ms / 1000 + 4));
        let plan = plan.with(0..outage_ms, silent.iter().map(Role::Node), HOARD);
        assert_node_0_got_its_tapes(&keeps_its_promises(&plan));
    }
}

/// Each of its eight tapes may wait 400 ms for each hoarder.
#[test]
fn a_wiped_node_gets_the_tapes_of_seven_from_three_peers_and_trades_on_them() {
    wiped_beside_three_hoarders(15_000);
}

#[test]
fn a_wiped_node_gets_every_tape_though_four_peers_fail_while_it_is_fetching() {
    wiped_beside_three_hoarders(5000);
}

#[test]
fn one_of_five_makers_is_wiped_while_two_withhold_and_still_trades_on_their_tapes() {
    let plan = wiped_and_needed_at(5000, Plan { latecomers: seats(&[5, 6]), ..Plan::calm(4, 9) });
    let record = keeps_its_promises(&plan.with(0..5000, Role::nodes([1, 2]), HOARD));
    assert_node_0_got_its_tapes(&record);
}

#[test]
fn the_traffic_is_the_same_with_orders_and_without_while_slices_are_fetched() {
    let plan = Plan { sliced_tapes: true, latecomers: seats(&[6]), ..Plan::calm(5, 4) };
    every_demand_looks_idle(&plan.with(500..600, Role::nodes([0]), WIPE));
}

#[test]
fn schedules_of_mixed_faults_keep_every_promise_when_nodes_hold_different_slices() {
    let seeds = 0..u64::max(schedules() / 20, 4);
    let broken = explore(seeds, |seed| Plan { sliced_tapes: true, ..Plan::drawn(seed) });
    assert!(broken.is_empty(), "{broken:?}");
}
