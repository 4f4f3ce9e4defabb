//! The circuit of a real venue, in which secret coins choose the orders of a slot that has too many.

use std::collections::BTreeMap;

use qm_market::Status;
use qm_sim::{Demand, Role, explore};

use crate::privacy::every_demand_looks_idle;
use crate::*;

fn with_coins(plan: Plan) -> Plan {
    Plan { coins: true, ..plan }
}

#[test]
fn a_flooded_venue_serves_about_as_many_orders_as_it_admits_and_everybody_in_turn() {
    let record = costs_no_slot(&with_coins(Plan { demand: Demand::Flood, ..Plan::calm(1, 30) }));
    let told = (0..3).flat_map(|client| record.settled(Role::Traders(client))).flat_map(|(_, slot)| &slot.traders);
    let mut counts = BTreeMap::<_, [u32; 2]>::new();
    for told in told.filter(|told| told.order.is_some() && told.outcome.status != Status::Missed) {
        counts.entry(told.trader).or_default()[usize::from(told.outcome.status == Status::Busy)] += 1;
    }
    assert!(counts.len() == 9 && counts.values().all(|&[served, busy]| served > 0 && busy > 0), "{counts:?}");
    assert!(counts.values().map(|[served, _]| served).sum::<u32>() > 3 * 30, "{counts:?}");
}

#[test]
fn every_link_carries_the_same_trace_with_coins_too() {
    every_demand_looks_idle(&with_coins(Plan::calm(1, 5)));
}

#[test]
fn schedules_of_mixed_faults_keep_every_promise_with_coins() {
    let broken = explore(0..u64::max(schedules() / 10, 8), |seed| with_coins(Plan::drawn(seed)));
    assert!(broken.is_empty(), "{broken:?}");
}

/// The keys are secret, so the other schedules accept any order among ties. These accept one.
#[test]
fn schedules_of_mixed_faults_give_the_one_right_answer_if_ties_have_no_keys() {
    let broken = explore(0..u64::max(schedules() / 10, 8), |seed| Plan { keys: false, ..Plan::drawn(seed) });
    assert!(broken.is_empty(), "{broken:?}");
    costs_no_slot(&Plan { keys: false, demand: Demand::Flood, ..Plan::calm(1, 30) });
}
