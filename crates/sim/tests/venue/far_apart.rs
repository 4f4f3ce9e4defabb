//! Runs between operators who are far apart, late or dying. Work takes no time here, so waits count hops and queues.

use qm_sim::world::Weather;
use qm_sim::{Harm, Plan, Role};

use crate::{KILL, assert_arose, costs_no_slot};

/// Its runs have as many rounds as a real venue's.
fn apart(round_trip_ms: u64, slots: u64) -> Plan {
    let weather = Weather { delay_us: round_trip_ms * 500, jitter_us: 500, ..Weather::FAIR };
    Plan { weather, coins: true, stock_slots: 8, ..Plan::calm(5, slots) }
}

#[test]
fn runs_whose_hops_outlast_a_slot_build_no_queue() {
    let record = costs_no_slot(&apart(74, 12));
    assert_arose(&record, record.ledger.venue().circuit().rounds * 37 >= 1020, "a run outlasts its slot");
    let waits = record.waits_ms();
    assert!(waits[11] < waits[1] + 60, "{waits:?}");
}

#[test]
fn a_node_that_becomes_40_ms_late_costs_no_slot_100_ms() {
    let healthy = costs_no_slot(&apart(2, 5)).longest_wait_ms();
    let late = costs_no_slot(&apart(2, 5).with(1500..5000, Role::nodes([2]), Harm::Lag(40)));
    assert!(late.longest_wait_ms() < healthy + 100, "{:?}, and {healthy} in health", late.waits_ms());
}

#[test]
fn two_nodes_that_die_in_mid_run_cost_that_run_under_a_round_trip() {
    let record = costs_no_slot(&apart(20, 4).with(2200..5000, Role::nodes([0, 4]), KILL));
    let (run, waits) = (record.runs[&qm_market::Slot(2)].0.job, record.waits_ms());
    let last = record.ledger.venue().circuit().rounds as u32 - 1;
    assert_arose(&record, [0, last].map(|round| record.signers[&(run, round)].len()) == [7, 5], "they die in mid-run");
    assert!(waits[2] < waits[1] + 20, "{waits:?}");
}
