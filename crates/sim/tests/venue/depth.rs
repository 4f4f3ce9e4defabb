//! A venue whose deep reserve is still filling.

use qm_primitives::NodeSet;
use qm_protocol::Pacing;
use qm_sim::{Demand, Harm, Leftovers, Plan, Role, simulate};

use crate::{KILL, assert_arose, keeps_its_promises, seats};

fn deep(seed: u64, slots: u64) -> Plan {
    let pacing = Pacing { calendar: None, outage_seconds: Some(86_400) };
    Plan { stock_slots: 120, later_slots: 14_280, pacing, ..Plan::calm(seed, slots) }
}

#[test]
fn every_node_is_healthy_while_it_fills_and_every_link_carries_the_same_trace_with_orders_and_without() {
    let [idle, busy] = std::thread::scope(|scope| {
        let plans = [Demand::Idle, Demand::Flood].map(|demand| Plan { demand, tapped: true, ..deep(1, 10) });
        plans.map(|plan| scope.spawn(move || keeps_its_promises(&plan))).map(|run| run.join().expect("it ends"))
    });
    assert_arose(&busy, busy.ledger.reserve().tapes() >= 8, "the reserve grows");
    assert!(idle.trace.len() > 10_000 && idle.trace == busy.trace);
    let shortfalls = busy.health.values().flatten().filter(|(at, _)| busy.ms(*at) > 0).flat_map(|(_, it)| it);
    assert_eq!((shortfalls.count(), busy.refused()), (0, vec![]), "{:?}", busy.health);
}

#[test]
fn a_node_that_loses_its_disk_fetches_the_reserve_and_trades_on_as_one_of_three() {
    let plan = deep(2, 40).with(6500..6600, Role::nodes([0]), Harm::Kill(Leftovers::Nothing));
    let record = keeps_its_promises(&plan.with(28_500..40_000, Role::nodes(3..7), KILL));
    assert!(record.refused().len() <= 2, "{}", record.strip());
    let (_, shortfalls) = record.health[&Role::nodes([0]).next().expect("it is a seat")].last().expect("it reports");
    assert_eq!(shortfalls, &[], "{:?}", record.health);
}

#[test]
fn two_nodes_whose_disks_are_filling_up_keep_none_of_its_tapes_and_say_so() {
    let record = keeps_its_promises(&Plan { filling_up: seats(&[1, 4]), history_slots: Some(100), ..deep(3, 12) });
    assert_arose(&record, record.ledger.reserve().tapes() >= 10, "the reserve grows all the same");
    assert_eq!(record.ledger.disks_filling_up(), seats(&[1, 4]));
    let (first, last) = (&record.disk_bytes[0], record.disk_bytes.last().expect("disks are weighed"));
    let growth = |node| last[&node] - first[&node];
    for (node, other) in Role::nodes([1, 4]).zip(Role::nodes([0, 2])) {
        assert_eq!(record.health[&node].last().expect("it reports").1, [qm_node::Shortfall::Room]);
        assert!(growth(node) < growth(other) * 3 / 4, "{} bytes, against {}", growth(node), growth(other));
    }
}

/// Node 0 keeps none of the reserve's tapes, and is left with these two for longer than the working stock lasts.
fn assert_trades_on_the_reserve_beside(peers: [usize; 2]) {
    let plan = Plan { sliced_tapes: true, filling_up: seats(&[0]), pacing: Pacing::default(), ..deep(4, 150) };
    let gone = NodeSet::ALL - seats(&[0]) - seats(&peers);
    let record = simulate(&plan.with(20_500..150_000, gone.iter().map(Role::Node), KILL));
    assert!(record.refused().len() <= 2, "they stop short of the reserve: {}", record.strip());
}

#[test]
fn a_node_that_keeps_none_of_the_reserve_trades_on_it_with_two_that_have_every_slice() {
    assert_trades_on_the_reserve_beside([1, 3]);
}

#[test]
fn a_node_that_keeps_none_of_the_reserve_trades_on_it_with_two_that_were_spared_the_same_slice() {
    assert_trades_on_the_reserve_beside([1, 2]);
}
