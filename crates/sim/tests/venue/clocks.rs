//! No step of a clock outlasts itself by more than a few slots.

use qm_client::Report;
use qm_protocol::Verdict;
use qm_sim::{Harm, Plan, Role, simulate};

use crate::{KILL, assert_is_heard_in_time, costs_no_slot, keeps_its_promises};

const HOUR_MS: i64 = 3_600_000;

#[test]
fn validators_whose_clocks_were_an_hour_off_in_turn_are_all_back_at_work() {
    for error in [HOUR_MS, -HOUR_MS] {
        let plan = Plan::calm(61, 12).with(1200..2200, [Role::Validator(0)], Harm::Skew(error));
        let plan = plan.with(3200..4200, [Role::Validator(1)], Harm::Skew(error));
        costs_no_slot(&plan.with(6000..11_000, [Role::Validator(2)], KILL));
    }
}

#[test]
fn nodes_and_relays_whose_clocks_were_an_hour_fast_together_are_all_back_at_work() {
    let wrong = Role::nodes([0, 1]).chain([Role::Relay(0)]);
    let plan = Plan { stock_slots: 12, ..Plan::calm(62, 30) }.with(1200..20_200, wrong, Harm::Skew(HOUR_MS));
    let plan = plan.with(24_200..30_000, Role::nodes([2, 3, 4, 5]).chain([Role::Relay(1)]), KILL);
    let record = keeps_its_promises(&plan);
    assert_eq!((record.refused(), record.slashings), (vec![], vec![]));
}

#[test]
fn a_year_on_all_the_validators_clocks_costs_no_slot() {
    let all = (0..4).map(Role::Validator);
    costs_no_slot(&Plan::calm(63, 8).with(1200..4200, all, Harm::Skew(365 * 24 * HOUR_MS)));
}

#[test]
fn validators_that_were_all_down_learn_from_the_nodes_or_the_relays_for_how_long() {
    for nodes in [0..0, 0..7] {
        let plan = Plan::calm(64, 30).with(1200..15_200, (0..4).map(Role::Validator), KILL);
        let record = simulate(&plan.with(1200..24_000, Role::nodes(nodes), KILL));
        let is_refusal = |report: &Report| matches!(report, Report::Settled(settled) if settled.slot.0 == 14);
        let reports = &record.reports[&Role::Traders(0)];
        let first = |wanted: &dyn Fn(&Report) -> bool| reports.iter().position(|(_, report)| wanted(report)).unwrap();
        assert!(first(&is_refusal) < first(&|report| matches!(report, Report::Sent(slot) if slot.0 == 22)));
        record.assert_promises_kept();
    }
}

#[test]
fn a_validator_that_starts_an_hour_fast_takes_the_time_from_blocks_and_makes_up_a_quorum() {
    let plan = Plan::calm(65, 12).with(1200..2200, [Role::Validator(0)], KILL);
    let plan = plan.with(1500..11_000, [Role::Validator(0)], Harm::Skew(HOUR_MS));
    costs_no_slot(&plan.with(5000..10_000, [Role::Validator(2)], KILL));
}

/// They all have one source of time.
#[test]
fn a_year_on_the_clocks_of_all_the_servers_for_some_seconds_is_over_ten_slots_later() {
    let servers = (0..4).map(Role::Validator).chain(Role::nodes(0..7)).chain((0..2).map(Role::Relay));
    let record = simulate(&Plan::calm(67, 24).with(1200..7200, servers, Harm::Skew(365 * 24 * HOUR_MS)));
    assert_is_heard_in_time(&record);
    assert!(record.refused().iter().all(|slot| slot.0 < 18), "{:?}", record.refused());
    let is_last = |report: &Report| matches!(report, Report::Settled(settled) if settled.slot.0 == 23);
    assert!(record.reports[&Role::Traders(0)].iter().any(|(_, report)| is_last(report)));
}

#[test]
fn trading_goes_on_after_all_the_validators_or_all_the_nodes_had_wrong_clocks() {
    let validators = Vec::from_iter((0..4).map(Role::Validator));
    let nodes = Vec::from_iter(Role::nodes(0..7));
    for (wrong, error) in [(&validators, -HOUR_MS), (&nodes, -HOUR_MS), (&nodes, HOUR_MS)] {
        let record = simulate(&Plan::calm(66, 24).with(1200..5200, wrong.clone(), Harm::Skew(error)));
        assert_is_heard_in_time(&record);
        assert!(record.refused().iter().all(|slot| slot.0 < 18), "{:?}", record.refused());
    }
}

/// Nobody can tell that from the correction of clocks that were all slow, so the ledger's time leaps.
#[test]
fn an_hour_that_stays_on_the_clocks_of_all_the_servers_is_over_twenty_seconds_after_they_are_put_right() {
    let servers = (0..4).map(Role::Validator).chain(Role::nodes(0..7)).chain((0..2).map(Role::Relay));
    let plan = Plan::calm(68, 2).with(2200..28_200, servers.chain([Role::Traders(0)]), Harm::Skew(HOUR_MS));
    // The run ends soon after its last fault.
    let record = simulate(&plan.with(48_000..48_001, [Role::Feed], Harm::Skew(1)));
    let schedule = record.ledger.schedule().unwrap();
    assert_is_heard_in_time(&record);
    assert!(schedule.set_back.0 > 0 && record.halts.is_empty());
    let soon = schedule.open_slot(schedule.first_close + std::time::Duration::from_millis(46_200));
    let is_served = |report: &Report| matches!(report, Report::Settled(it) if it.slot == soon && matches!(it.verdict, Verdict::Result { .. }));
    for traders in [Role::Traders(0), Role::Traders(1)] {
        assert!(record.reports[&traders].iter().any(|(_, report)| is_served(report)), "{traders:?}");
    }
}
