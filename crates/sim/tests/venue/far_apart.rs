//! Runs between operators who are far apart, late or dying. Work takes no time here, so waits count hops and queues.

use qm_sim::world::Weather;
use qm_sim::{Harm, Plan, Role};

use crate::situations::has_stalled;
use crate::{KILL, assert_arose, costs_no_slot};

/// Its runs have as many rounds as a real venue's.
pub fn apart(round_trip_ms: u64, slots: u64) -> Plan {
    let weather = Weather { delay_us: round_trip_ms * 500, jitter_us: 500, ..Weather::FAIR };
    Plan { weather, coins: true, stock_slots: 8, ..Plan::calm(5, slots) }
}

#[test]
fn runs_whose_hops_outlast_a_slot_build_no_queue() {
    let record = costs_no_slot(&apart(114, 12));
    assert_arose(&record, record.ledger.venue().circuit().rounds * 57 >= 1020, "a run outlasts its slot");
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
    let record = costs_no_slot(&apart(20, 4).with(2130..5000, Role::nodes([0, 4]), KILL));
    let (run, waits) = (record.runs[&qm_market::Slot(2)].0.job, record.waits_ms());
    let last = record.ledger.venue().circuit().rounds as u32 - 1;
    assert_arose(&record, [0, last].map(|round| record.signers[&(run, round)].len()) == [7, 5], "they die in mid-run");
    assert!(waits[2] < waits[1] + 20, "{waits:?}");
}

/// One node's slow link draws each making out to over three slots. Runs do not wait for that node, so they show only how
/// far apart the others are.
#[test]
fn a_making_of_over_three_slots_is_called_stalled_by_nodes_that_are_near_each_other_and_not_by_distant_ones() {
    for (round_trip_ms, lag_ms, is_called_stalled) in [(74, 120, false), (2, 210, true)] {
        let plan = Plan { stock_slots: 12, ..apart(round_trip_ms, 10) };
        let record = costs_no_slot(&plan.with(3500..10_000, Role::nodes([2]), Harm::Lag(lag_ms)));
        let mut makings = record.jobs.values().filter(|it| matches!(it.work.job.task, qm_protocol::Task::MakeTape(_)));
        let is_long =
            makings.clone().any(|it| it.ended.is_some_and(|at| at.since(it.work.job.opened).as_millis() > 3400));
        assert_eq!(makings.any(|it| has_stalled(&it.work)), is_called_stalled, "{}", record.timeline());
        assert_arose(&record, is_long || is_called_stalled, "a making outlasts the ledger's allowance");
    }
}
