//! Three or four nodes trade on the reserve, after an outage that has outlasted every slot's own sheet.

use std::ops::Range;

use qm_client::Report;
use qm_market::{Account, Slot, Status, TraderId};
use qm_sim::{Demand, Harm, Leftovers, Plan, Record, Role};

use crate::{KILL, assert_arose, keeps_its_promises};

/// Every server is down for that time, and all nodes but the first few until the plan's last slot.
pub fn outage(plan: Plan, ms: Range<u64>, nodes_back: usize) -> Plan {
    let first_back = Role::nodes(0..nodes_back).chain((0..4).map(Role::Validator)).chain((0..2).map(Role::Relay));
    let end_ms = plan.slots * 1000;
    plan.with(ms.start..end_ms, Role::nodes(nodes_back..7), KILL).with(ms, first_back, KILL)
}

fn served_on_spares(record: &Record) -> Vec<u64> {
    record.runs.values().filter(|(it, _)| it.pad.is_spare() && !it.below_floor).map(|(it, _)| it.slot.0).collect()
}

#[track_caller]
fn assert_no_placed_packet_is_left_out(record: &Record) {
    for (_, report) in record.reports.values().flatten() {
        let Report::Placed(slot, placed) = report else { continue };
        let Some((attempt, _)) = record.runs.get(slot).filter(|(it, _)| !it.below_floor) else { continue };
        let is_read = |trader| attempt.served_packets().any(|(served, _)| served == trader);
        assert!(placed.iter().all(|it| is_read(it.trader)), "slot {slot} lacks one of {placed:?}");
    }
}

#[test]
fn three_nodes_that_come_back_after_a_long_outage_trade_while_their_stock_lasts() {
    let record = keeps_its_promises(&outage(Plan { stock_slots: 12, ..Plan::calm(76, 44) }, 2500..26_000, 3));
    let served = served_on_spares(&record);
    assert!(served.len() == 12 && served[0] <= 28 && served[11] == served[0] + 11, "{}", record.timeline());
    assert_no_placed_packet_is_left_out(&record);
}

/// The ledger seals every slot meanwhile. The last trader has traded before, and only some spare sheets have it.
#[test]
fn four_nodes_trade_on_spare_sheets_and_an_account_that_is_newer_than_those_is_never_told_placed() {
    let plan = Plan { stock_slots: 6, demand: Demand::Flood, client_secrets: true, ..Plan::calm(77, 30) };
    let plan = plan.with(9500..18_000, Role::nodes(0..4), KILL).with(9500..30_000, Role::nodes(4..7), KILL);
    let record = keeps_its_promises(&plan);
    assert_eq!(served_on_spares(&record).len(), 6, "{}", record.timeline());
    let newest = Account::Trader(TraderId(record.ledger.roster().traders - 1));
    let covered = Vec::from_iter(record.runs.values().map(|(attempt, _)| attempt.roster.covers(newest)));
    assert_arose(&record, !covered.is_sorted(), "a result leaves out an account that has taken part");
    assert_eq!(covered.last(), Some(&true));
    assert_no_placed_packet_is_left_out(&record);
}

/// One client hears nothing for a while, and the other starts again between two slots with spare sheets.
#[test]
fn clients_that_miss_the_news_of_spare_sheets_or_restart_get_right_answers_and_trade_again() {
    let plan = outage(Plan { stock_slots: 12, demand: Demand::Flood, ..Plan::calm(78, 34) }, 1500..16_000, 3)
        .with(19_000..23_300, [Role::Traders(0)], Harm::Partition(1))
        .with(25_990..26_490, [Role::Traders(1)], KILL)
        .with(26_600..27_100, [Role::Makers], Harm::Kill(Leftovers::Nothing));
    let record = keeps_its_promises(&plan);
    let last = Slot(*served_on_spares(&record).last().expect("some slots are served"));
    for client in [0, 1].map(Role::Traders) {
        let (_, settled) = record.settled(client).find(|(_, it)| it.slot == last).expect("every slot is reported");
        assert_ne!(settled.traders[0].outcome.status, Status::Missed);
    }
    let mut told = record.settled(Role::Traders(1)).filter(|(_, it)| record.spares.contains_key(&it.slot));
    let is_read_back = told.any(|(_, it)| it.traders.iter().any(|told| told.order.is_some() && told.label.is_some()));
    assert_arose(&record, is_read_back, "an order is read back from under a spare's pad");
    assert_no_placed_packet_is_left_out(&record);
}
