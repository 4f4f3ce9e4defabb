//! A node that says that it is healthy has its data, and does its work.

use qm_market::Slot;
use qm_node::Shortfall;
use qm_primitives::NodeSet;
use qm_sim::adversary::Misbehaviour;
use qm_sim::{Harm, Leftovers, Plan, Record, Role, simulate};

use crate::far_apart::apart;
use crate::situations::assert_a_triple_traded;
use crate::{KILL, assert_arose, assert_is_heard_in_time, costs_no_slot, keeps_its_promises};

const WIPE: Harm = Harm::Kill(Leftovers::Nothing);

/// What a node said, each time that this changed, and when in the plan's milliseconds.
fn said(record: &Record, seat: usize) -> impl DoubleEndedIterator<Item = (u64, &[Shortfall])> {
    let node = Role::nodes([seat]).next().expect("there is such a seat");
    record.health[&node].iter().map(|(at, shortfalls)| (record.ms(*at), &shortfalls[..]))
}

/// Since when every node has been healthy, if all are at the end.
fn all_healthy_since_ms(record: &Record) -> Option<u64> {
    let since = |seat| said(record, seat).next_back().filter(|(_, it)| it.is_empty()).map(|(ms, _)| ms);
    (0..7).try_fold(0, |latest, seat| Some(since(seat)?.max(latest)))
}

/// The results from `first` on that stand on a tape or sheet whose proof is on no node's disk.
fn unverifiable(record: &Record, first: u64) -> Vec<Slot> {
    let is_lost = |item| !record.proofs.contains_key(&record.making_proofs[&item]);
    let attempts = record.runs.range(Slot(first)..).map(|(_, (attempt, _))| attempt);
    attempts.filter(|attempt| is_lost(attempt.tape) || is_lost(attempt.sheet)).map(|attempt| attempt.slot).collect()
}

#[test]
fn changing_every_nodes_disk_in_turn_as_soon_as_all_are_healthy_loses_no_stock() {
    let record = simulate(&Plan { stock_slots: 12, coins: false, new_disks: NodeSet::ALL, ..apart(30, 60) });
    let done_ms = all_healthy_since_ms(&record).unwrap_or(u64::MAX);
    assert_eq!((unverifiable(&record, done_ms / 1000 + 1), record.refused()), (vec![], vec![]));
    assert_arose(&record, record.plan.faults.len() == 7 && done_ms < 58_000, "the venue trades after the last turn");
    record.assert_promises_kept();
}

/// The operators wait only for the keys and the state.
#[test]
fn no_result_stands_on_stock_whose_proof_is_lost_and_a_new_epoch_replaces_it() {
    let plan = Plan { stock_slots: 24, coins: false, new_epoch: Some((6, NodeSet::EMPTY)), ..apart(40, 40) };
    let record = simulate(&plan.with(1700..1750, Role::nodes(0..4), WIPE).with(2900..2950, Role::nodes(4..7), WIPE));
    assert_eq!(unverifiable(&record, 3), [], "{}", record.strip());
    assert_arose(&record, said(&record, 0).any(|(_, it)| it.contains(&Shortfall::LostFiles)), "stock is lost");
    assert!(record.runs.contains_key(&Slot(39)), "{}", record.strip());
    let mut at_the_end = (0..7).filter_map(|seat| said(&record, seat).next_back()).flat_map(|(_, it)| it);
    assert!(!at_the_end.any(|it| matches!(it, Shortfall::Files | Shortfall::LostFiles)), "{:?}", record.health);
    assert_is_heard_in_time(&record);
}

#[test]
fn a_node_fetches_the_stock_though_runs_leave_no_pause() {
    let record = keeps_its_promises(&apart(74, 24).with(1500..1600, Role::nodes([3]), WIPE));
    assert!(all_healthy_since_ms(&record).is_some(), "{:?}", Vec::from_iter(said(&record, 3)));
}

#[test]
fn no_node_of_a_calm_venue_falls_short_of_its_files_even_in_a_rotation() {
    let record = costs_no_slot(&Plan { new_epoch: Some((2, NodeSet::EMPTY)), ..Plan::calm(1, 16) });
    assert_eq!(all_healthy_since_ms(&record), Some(0), "{:?}", record.health);
}

#[test]
fn a_node_whose_disk_hangs_says_so_and_leaves_the_slots_to_the_four_that_are_sound() {
    let plan = Plan { stock_slots: 24, ..Plan::calm(1, 24) }.with(500..22_000, Role::nodes(5..7), KILL);
    let record = simulate(&plan.with(3500..20_000, Role::nodes([4]), Harm::HungDisk(16_000)));
    assert!(record.refused().len() <= 2, "{}", record.timeline());
    assert_a_triple_traded(&record);
    assert!(said(&record, 4).any(|(ms, it)| ms < 8000 && it.contains(&Shortfall::Disk)));
    record.assert_promises_kept();
}

/// Every making needs that node's report, which comes only once it has written.
#[test]
fn five_nodes_keep_their_stock_and_every_slot_though_ones_writes_take_over_two_slots() {
    let plan = Plan { stock_slots: 14, ..Plan::calm(1, 24) }.with(500..24_000, Role::nodes(5..7), KILL);
    let record = keeps_its_promises(&plan.with(3500..24_000, Role::nodes([0]), Harm::HungDisk(2500)));
    assert_a_triple_traded(&record);
    assert_eq!(record.refused(), [], "{}", record.timeline());
    assert!(record.waits_ms()[8..].iter().all(|&ms| ms < 1000), "the five are tried again: {:?}", record.waits_ms());
}

#[test]
fn a_hung_disk_among_four_nodes_costs_two_slots_at_most() {
    for seat in [0, 2] {
        let plan = Plan { stock_slots: 24, ..Plan::calm(1, 16) }.with(500..15_000, Role::nodes(4..7), KILL);
        let record = keeps_its_promises(&plan.with(4500..15_000, Role::nodes([seat]), Harm::HungDisk(11_000)));
        assert!(record.refused().len() <= 2, "{}", record.timeline());
    }
}

#[test]
fn a_node_that_keeps_only_its_votes_back_among_five_or_four_costs_two_slots_at_most() {
    for (up, seat) in [(5, 0), (4, 1)] {
        let plan = Plan { stock_slots: 24, ..Plan::calm(1, 20) }.with(500..19_000, Role::nodes(up..7), KILL);
        let record = simulate(&plan.with(3500..19_000, Role::nodes([seat]), Harm::Misbehave(Misbehaviour::Abstain)));
        assert!(record.refused().len() <= 2, "{}", record.timeline());
        record.assert_promises_kept();
    }
}
