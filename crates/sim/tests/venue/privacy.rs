//! What an observer of every link sees does not depend on the orders, or on the quotes.

use qm_market::{Asset, Lots, Order, Price, Side};
use qm_sim::adversary::Misbehaviour;
use qm_sim::{Demand, Harm, Leftovers, Plan, Pricing, Role, simulate};

const BUY: Order = Order { asset: Asset(0), side: Side::Buy, size: Lots(10), limit: Price(1100) };

/// One order that differs in each respect, and more orders than lanes.
const DEMANDS: [Demand; 8] = [
    Demand::One(BUY),
    Demand::One(Order { asset: Asset(1), ..BUY }),
    Demand::One(Order { side: Side::Sell, limit: Price(900), ..BUY }),
    Demand::One(Order { size: Lots(900), ..BUY }),
    Demand::One(Order { limit: Price(1), ..BUY }),
    Demand::One(Order { size: Lots(60_000), ..BUY }),
    Demand::Mixed,
    Demand::Flood,
];

pub fn every_demand_looks_idle(plan: &Plan) {
    let trace = |demand| simulate(&Plan { demand, tapped: true, ..plan.clone() }).trace;
    let idle = trace(Demand::Idle);
    assert!(idle.len() > 10_000);
    std::thread::scope(|scope| {
        for (demand, busy) in DEMANDS.map(|demand| (demand, scope.spawn(move || trace(demand)))) {
            let busy = busy.join().expect("the run ends");
            assert_eq!(idle.iter().zip(&busy).find(|(idle, busy)| idle != busy), None, "{demand:?}");
            assert_eq!(idle.len(), busy.len(), "{demand:?}");
        }
    });
}

#[test]
fn every_link_carries_the_same_trace_with_orders_and_without() {
    every_demand_looks_idle(&Plan::calm(1, 5));
}

#[test]
fn every_link_carries_the_same_trace_with_orders_and_without_when_relays_send_rolls() {
    every_demand_looks_idle(&Plan { rolls: true, ..Plan::calm(1, 5) }.with(
        1400..1850,
        [Role::Traders(0)],
        Harm::Pause,
    ));
}

#[test]
fn every_link_carries_the_same_trace_with_orders_and_without_when_processes_fail() {
    let plan = Plan::calm(2, 7)
        .with(1050..3000, Role::nodes([0]), Harm::Kill(Leftovers::Nothing))
        .with(0..3000, Role::nodes([1]), Harm::Misbehave(Misbehaviour::Lie))
        .with(900..4000, [Role::Relay(0), Role::Validator(1)], Harm::Partition(1))
        .with(600..2500, [Role::Traders(0)], Harm::Kill(Leftovers::Everything));
    every_demand_looks_idle(&plan);
}

#[test]
fn every_link_carries_the_same_trace_with_orders_and_without_when_three_nodes_are_left() {
    every_demand_looks_idle(&Plan::calm(3, 5).with(1050..4000, Role::nodes([0, 2, 3, 6]), Harm::Pause));
}

#[test]
fn makers_that_reprice_on_every_fill_leave_the_same_trace_as_makers_that_never_do() {
    let calm = Plan { demand: Demand::Flood, tapped: true, ..Plan::calm(4, 7) };
    let troubled = calm.clone().with(1050..4000, Role::nodes([0]), Harm::Pause).with(
        1300..2500,
        [Role::Makers],
        Harm::Kill(Leftovers::Everything),
    );
    for plan in [calm, troubled] {
        let [steady, others @ ..] = [Pricing::Steady, Pricing::OnFills, Pricing::Restless, Pricing::Absent]
            .map(|pricing| simulate(&Plan { pricing, ..plan.clone() }));
        let repricings = others[0].quoted.values().filter(|given| given.first() != given.last()).count();
        assert!(steady.trace.len() > 10_000 && repricings > 2, "{repricings}");
        for other in others {
            assert!(steady.trace == other.trace, "{:?}", other.plan.pricing);
        }
    }
}
