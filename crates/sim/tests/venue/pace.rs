//! A venue that serves only some slots, by its calendar or to make its stock last.

use qm_client::{Declined, Report, Tally};
use qm_market::{Account, Holding, Slot, Status};
use qm_protocol::{Calendar, Pacing, Service};
use qm_sim::adversary::Misbehaviour;
use qm_sim::{Demand, Harm, Leftovers, Plan, Record, Role};

use crate::privacy::every_demand_looks_idle;
use crate::{KILL, assert_arose, keeps_its_promises};

/// While it is closed the venue trades in one slot of five. Slot 0 closes a few seconds after 08:00.
fn open_in(hours: &str, plan: Plan) -> Plan {
    let hours = vec![format!("Fri {hours}")];
    let calendar = Calendar { zone: "UTC0".into(), hours, holidays: vec![], closed_every_ms: 5000 };
    Plan { pacing: Pacing { calendar: Some(calendar), outage_seconds: None }, ..plan }
}

fn closed(plan: Plan) -> Plan {
    open_in("12:00-13:00", plan)
}

/// Four nodes are down from the second slot until near the end.
fn rationed(seed: u64, slots: u64) -> Plan {
    let pacing = Pacing { calendar: None, outage_seconds: Some(55) };
    Plan { stock_slots: 54, pacing, ..Plan::calm(seed, slots) }.with(500..slots * 1000, Role::nodes(3..7), KILL)
}

#[track_caller]
fn assert_only_pauses_are_refused(record: &Record) {
    let lost = record.refused().into_iter().filter(|&slot| record.service(slot) != Service::Paused);
    assert_eq!(Vec::from_iter(lost), [], "{}", record.strip());
}

fn fills(record: &Record, client: Role) -> Vec<u64> {
    let filled = record.settled(client).filter(|(_, it)| it.traders.iter().any(|it| it.outcome.fill.is_some()));
    filled.map(|(_, it)| it.slot.0).collect()
}

#[test]
fn held_orders_trade_in_their_turns_and_makers_hear_of_them_a_slot_later() {
    let record = keeps_its_promises(&closed(Plan { demand: Demand::Flood, ..Plan::calm(1, 22) }));
    assert!(record.strip().starts_with(".,___.,___.,___.,___.,"), "{}", record.strip());
    let told = record.settled(Role::Makers).flat_map(|(_, it)| it.makers.iter().map(|own| (it.slot, &own.cleared)));
    let told = Vec::from_iter(told.filter(|(_, cleared)| !cleared.lines.is_empty()));
    assert!(told.len() >= 3 && told.iter().all(|(slot, cleared)| cleared.slot.map(Slot::next) == Some(*slot)));
}

#[test]
fn two_liars_cost_no_slot_as_the_venue_opens() {
    let plan = open_in("08:01-09:00", Plan { stock_slots: 12, ..Plan::calm(2, 64) })
        .with(38_000..64_000, Role::nodes([2]), Harm::Misbehave(Misbehaviour::Lie))
        .with(38_000..64_000, Role::nodes([5]), Harm::Misbehave(Misbehaviour::Withhold));
    let record = keeps_its_promises(&plan);
    assert_arose(&record, record.strip().contains("_.,__") && record.strip().ends_with("...."), "the pace changes");
    assert_only_pauses_are_refused(&record);
}

#[test]
fn every_link_carries_the_same_trace_with_orders_held_and_without() {
    every_demand_looks_idle(&closed(Plan::calm(3, 7)));
}

/// The traders' clients are given orders for the slots that follow, before they have heard that those will not trade.
#[test]
fn every_link_carries_the_same_trace_with_orders_and_without_as_the_pace_changes() {
    for plan in [open_in("07:00-08:01", Plan::calm(4, 64)), rationed(5, 50)] {
        let [idle, busy] = std::thread::scope(|scope| {
            let plans = [Demand::Idle, Demand::Flood].map(|demand| Plan { demand, tapped: true, ..plan.clone() });
            plans.map(|plan| scope.spawn(move || keeps_its_promises(&plan))).map(|run| run.join().expect("it ends"))
        });
        assert_arose(&busy, busy.strip().contains("....,_") && !fills(&busy, Role::Traders(0)).is_empty(), "it slows");
        assert!(idle.trace.len() > 10_000 && idle.trace == busy.trace);
        assert_only_pauses_are_refused(&busy);
    }
}

#[test]
fn three_nodes_make_their_stock_last_and_go_on_filling_orders() {
    let record = keeps_its_promises(&Plan { demand: Demand::Flood, ..rationed(6, 85) });
    assert_only_pauses_are_refused(&record);
    assert!(record.strip().starts_with(&".".repeat(40)) && record.strip().ends_with('.'), "{}", record.strip());
    let fills = [0, 1].into_iter().flat_map(|client| fills(&record, Role::Traders(client)));
    assert!(fills.filter(|slot| (60..85).contains(slot)).count() >= 2, "{}", record.strip());
}

#[test]
fn a_client_that_starts_again_with_no_disk_trades_again_and_learns_all_its_balances() {
    let plan = Plan { demand: Demand::Flood, client_secrets: true, ..Plan::calm(7, 42) };
    let (client, restart) = (Role::Traders(0), Harm::Kill(Leftovers::Nothing));
    let record = keeps_its_promises(&closed(plan.with(11_500..12_500, [client, Role::Makers], restart)));
    assert!(fills(&record, client).iter().any(|&slot| slot >= 20), "{}", record.strip());

    let limits = &record.ledger.venue().genesis.limits;
    let results = || record.settled(client).map(|(_, it)| it).filter(|it| it.slot > Slot(12));
    let (mut tally, mut learnt) = (Tally::new(limits, None), std::collections::BTreeSet::new());
    for settled in results() {
        tally.add_trader(settled, &settled.traders[0]);
        learnt.extend(Holding::all(limits.assets).filter(|&holding| tally.get(holding).is_some()));
    }
    assert_eq!(learnt.len(), Holding::all(limits.assets).count());
    let account = Account::Trader(results().next().expect("slots are reported").traders[0].trader);
    let (_, held) = record.balances.iter().flatten().find(|(of, _)| *of == account).expect("it has balances");
    assert!(Holding::all(limits.assets).all(|holding| tally.get(holding).is_none_or(|it| it == held.get(holding))));

    let reports = &record.reports[&Role::Makers];
    assert!(reports.iter().any(|(_, report)| matches!(report, Report::Declined(_, Declined::Paused(_)))));
    let mut paused = results().filter(|it| record.service(it.slot) != Service::Trading);
    assert!(paused.all(|it| it.traders.iter().all(|told| told.outcome.status == Status::Refused)));
}
