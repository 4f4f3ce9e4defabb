//! The balances outlast lost disks, and any three operators can give them.

use qm_market::Slot;
use qm_primitives::NodeSet;
use qm_sim::adversary::Misbehaviour;
use qm_sim::{Costs, Harm, Leftovers, Plan, Role, simulate};

use crate::privacy::every_demand_looks_idle;
use crate::situations::assert_a_triple_traded;
use crate::{KILL, keeps_its_promises};

const WIPE: Harm = Harm::Kill(Leftovers::Nothing);
const HOARD: Harm = Harm::Misbehave(Misbehaviour::Hoard);

/// Nodes 4 to 6 trade alone until 6 s.
pub fn three_alone(slots: u64) -> Plan {
    Plan { stock_slots: 12, ..Plan::calm(1, slots) }.with(1500..6000, Role::nodes(0..4), KILL)
}

/// Four nodes are down while three trade. They come back with their keys, just as the three lose their disks.
#[test]
fn the_balances_outlast_the_disks_of_a_triple_that_has_traded_alone() {
    let wiped = |seats| simulate(&three_alone(6).with(5500..6000, Role::nodes(seats), WIPE));
    assert!(wiped(4..6).balances.is_some(), "one of the three is not enough");
    let record = wiped(4..7);
    assert_a_triple_traded(&record);
    assert!(record.balances.is_some(), "the balances are lost");
}

/// The disks go in the very millisecond after a verdict, and one validator's with them.
#[test]
fn the_venue_trades_again_after_a_triple_loses_its_disks_at_its_verdict() {
    let (_, final_ms) =
        simulate(&three_alone(12)).results_ms().find(|&(slot, _)| slot == Slot(4)).expect("three trade");
    for validator in [0, 3] {
        let lost = Role::nodes(4..7).chain([Role::Validator(validator)]);
        let record = simulate(&three_alone(12).with(final_ms + 1..6000, lost, WIPE));
        let served = Vec::from_iter(record.results_ms().map(|(slot, _)| slot.0));
        assert!([4, 9, 10, 11].iter().all(|slot| served.contains(slot)), "{}", record.strip());
        record.assert_promises_kept();
    }
}

#[test]
fn a_triple_has_no_final_result_while_only_half_of_the_validators_keep_its_state() {
    let record = simulate(&three_alone(6).with(0..6000, (0..2).map(Role::Validator), HOARD));
    assert_eq!(record.results_ms().find(|(_, ms)| (1500..6000).contains(ms)), None);
    assert!(record.attempts.values().any(|attempt| attempt.crew.members.len() == 3), "no triple has tried");
}

#[test]
fn a_validator_cannot_make_up_a_quorum_by_saying_that_its_colleagues_keep_a_state() {
    let plan = three_alone(6).with(0..6000, (0..2).map(Role::Validator), HOARD);
    let record = simulate(&plan.with(0..6000, [Role::Validator(2)], Harm::Misbehave(Misbehaviour::Boast)));
    assert_eq!(record.results_ms().find(|(_, ms)| (1500..6000).contains(ms)), None);
    assert!(record.attempts.values().any(|attempt| attempt.crew.members.len() == 3), "no triple has tried");
}

#[test]
fn a_dead_validator_and_members_that_withhold_the_state_cost_a_triple_no_slot() {
    for (costs, hoarders) in [(None, 4..6), (Some(Costs::MAIN_JOB), 5..6)] {
        let plan = Plan { stock_slots: 24, costs, ..Plan::calm(2, 10) }
            .with(1500..10_000, Role::nodes(0..4).chain([Role::Validator(1)]), KILL)
            .with(0..10_000, Role::nodes(hoarders), HOARD);
        let record = keeps_its_promises(&plan);
        assert_a_triple_traded(&record);
        assert_eq!(record.refused(), [], "{}", record.strip());
    }
}

/// The triple needs the word of all three validators that are left.
#[test]
fn a_triple_whose_members_cannot_reach_a_quorum_of_validators_loses_no_slot() {
    for (members, out_of_reach) in [(4..5, 1..2), (4..7, 1..2), (4..7, 1..3)] {
        let dead = Role::nodes(0..4).chain([Role::Validator(0)]);
        let plan = Plan { stock_slots: 24, ..Plan::calm(2, 10) }.with(1500..10_000, dead, KILL);
        let cut = |plan: Plan, member| {
            plan.with(2500..10_000, out_of_reach.clone().map(Role::Validator), Harm::CutFrom(member))
        };
        let record = keeps_its_promises(&Role::nodes(members).fold(plan, cut));
        assert_a_triple_traded(&record);
        assert_eq!(record.refused(), [], "{}", record.timeline());
    }
}

/// Nodes 4 to 6 are alone, and every validator takes this long to write a state.
pub fn slow_to_keep_states(write_ms: u64) -> Plan {
    Plan { stock_slots: 24, costs: Some(Costs::MAIN_JOB), ..Plan::calm(2, 10) }
        .with(1500..10_000, Role::nodes(0..4), KILL)
        .with(0..10_000, (0..4).map(Role::Validator), Harm::SlowDisk(write_ms))
}

#[test]
fn validators_that_take_a_slot_to_write_each_state_cost_a_triple_no_slot() {
    let record = keeps_its_promises(&slow_to_keep_states(1000));
    assert_a_triple_traded(&record);
    assert_eq!(record.refused(), [], "{}", record.timeline());
}

#[test]
fn the_traffic_is_the_same_with_orders_and_without_when_a_triple_loses_its_disks() {
    every_demand_looks_idle(&three_alone(8).with(5500..6000, Role::nodes(4..7), WIPE));
}

/// Node 0 is down over a rotation. Four others then lose their disks, so that it must be one of the three.
#[test]
fn any_three_operators_give_the_balances_though_one_was_down_over_a_rotation() {
    let plan = Plan { new_epoch: Some((2, NodeSet::EMPTY)), ..Plan::calm(1, 30) };
    let plan = plan.with(29_500..30_000, Role::nodes(3..7), WIPE);
    let back_at = |ms| simulate(&plan.clone().with(1500..ms, Role::nodes([0]), KILL));
    assert!(back_at(25_000).balances.is_some(), "it is no help that it was back first");
    let record = back_at(30_000);
    assert!(record.ledger.hidden_state().tape.is_some_and(|(epoch, _)| epoch.0 > 0), "the keys were not rotated");
    assert!(record.balances.is_some(), "it has no share to give");
}

/// Node 2 is the only one left that saw the last keys made, and it lacks those of its own pairs.
#[test]
fn the_venue_trades_again_on_the_disks_of_two_nodes_that_missed_several_rotations_and_one_that_did_not() {
    let plan = Plan { rotation_slots: Some(4), tolerance_slots: Some(4), ..Plan::calm(2, 60) }
        .with(1500..50_000, Role::nodes(0..2), KILL)
        .with(49_500..50_000, Role::nodes(3..7), WIPE);
    let record = simulate(&plan);
    let (last, _) = record.runs.range(..Slot(50)).next_back().expect("five trade").1;
    assert!(last.epoch.0 >= 2, "the balances were under the keys of {:?}", last.epoch);
    assert!(record.balances.is_some() && record.runs.contains_key(&Slot(59)), "{}", record.strip());
}
