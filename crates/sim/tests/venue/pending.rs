//! A result leaves its makers to be paid and told by the next. Whatever comes between, both sides have the same trades.

use std::collections::BTreeMap;

use qm_ledger::Ledger;
use qm_market::{Asset, Holding, Price, ReportLine, Side, Slot};
use qm_sim::{Demand, Role, simulate_succession};

use crate::*;

/// Lots and cash, by slot, asset and the trader's side.
type Turnover = BTreeMap<(Slot, Asset, usize), [u64; 2]>;

fn add(turnover: &mut Turnover, (slot, asset, side): (Slot, Asset, Side), lots: u32, Price(price): Price) {
    let [all_lots, cash] = turnover.entry((slot, asset, side.index())).or_default();
    (*all_lots, *cash) = (*all_lots + u64::from(lots), *cash + u64::from(lots) * u64::from(price));
}

fn add_lines(turnover: &mut Turnover, slot: Option<Slot>, lines: &[(ReportLine, Price)]) {
    for (line, price) in lines {
        add(turnover, (slot.expect("fills have a slot"), line.book.asset, line.book.side), line.lots.0, *price);
    }
}

fn told_to_traders(record: &Record) -> Turnover {
    let mut turnover = Turnover::new();
    let clients = record.reports.keys().filter(|role| matches!(role, Role::Traders(_)));
    for (_, settled) in clients.flat_map(|&client| record.settled(client)) {
        for (order, fill) in settled.traders.iter().filter_map(|told| told.order.zip(told.outcome.fill)) {
            add(&mut turnover, (settled.slot, order.asset, order.side), order.size.0, fill.price);
        }
    }
    turnover
}

fn told_to_makers(record: &Record) -> Turnover {
    let mut turnover = Turnover::new();
    for told in record.settled(Role::Makers).flat_map(|(_, settled)| &settled.makers) {
        add_lines(&mut turnover, told.cleared.slot, &told.cleared.lines);
    }
    turnover
}

/// Each slot that had fills, with the one whose result told its makers.
fn tellings(record: &Record) -> Vec<(Slot, Slot)> {
    let of_slots = record.settled(Role::Makers).filter_map(|(_, settled)| {
        let told = settled.makers.iter().find(|told| !told.cleared.lines.is_empty())?;
        Some((told.cleared.slot?, settled.slot))
    });
    of_slots.collect()
}

fn flood(seed: u64, slots: u64) -> Plan {
    Plan { demand: Demand::Flood, ..Plan::calm(seed, slots) }
}

#[track_caller]
fn tells_both_sides_alike(plan: &Plan) -> Record {
    let record = keeps_its_promises(plan);
    assert_eq!(told_to_makers(&record), told_to_traders(&record));
    record
}

#[test]
fn fills_that_are_pending_when_slots_are_refused_reach_their_makers_with_the_next_result() {
    let run = |seed| tells_both_sides_alike(&flood(seed, 16).with(3800..11_000, Role::nodes(0..5), KILL));
    first_in_which("fills before a refusal", 1, run, |it| tellings(it).iter().any(|(made, told)| told.0 > made.0 + 1));
}

#[test]
fn fills_that_are_pending_at_a_handover_are_cleared_under_the_new_keys() {
    let run = |seed| tells_both_sides_alike(&Plan { new_epoch: Some((0, seats(&[2]))), ..flood(seed, 24) });
    first_in_which("fills before a handover", 2, run, |record| {
        let epoch = |slot: &Slot| record.runs[slot].0.epoch;
        tellings(record).iter().any(|(made, told)| epoch(made) < epoch(told))
    });
}

#[test]
fn the_last_resort_and_a_successor_give_a_dead_venues_last_fills_to_the_same_makers() {
    let is_drained = |ledger: &Ledger| ledger.next_verdict() > Slot(5) && ledger.backlog() == 0;
    let run = |seed| {
        let both = simulate_succession(&flood(seed, 12), is_drained, |first| flood(0, first + 4));
        both[1].assert_promises_kept();
        both
    };
    let has_untold = |[old, _]: &[Record; 2]| old.untold.iter().any(|lines| !lines.is_empty());
    let [old, new] = first_in_which("fills in the last result", 3, run, has_untold);

    for holding in Holding::all(old.ledger.venue().genesis.limits.assets) {
        let queued = old.ledger.queued_transfers().iter().map(|it| it.transfer);
        let deposits = queued.filter(|it| (it.holding, it.direction) == (holding, qm_market::Direction::Deposit));
        let held = old.balances.iter().flatten().map(|(_, held)| held.get(holding));
        assert_eq!(held.chain(deposits.map(|it| it.amount)).sum::<u64>(), old.ledger.total(holding), "{holding}");
    }
    let (_, first) = new.settled(Role::Makers).find(|(_, it)| new.runs.contains_key(&it.slot)).unwrap();
    assert!(first.makers.iter().map(|told| &told.cleared.lines).eq(&old.untold));
    assert!(first.makers.iter().all(|told| told.cleared.slot == old.ledger.hidden_state().slot));

    let [mut makers, mut traders] = [told_to_makers(&old), told_to_traders(&old)];
    makers.extend(told_to_makers(&new));
    traders.extend(told_to_traders(&new));
    assert_eq!(makers, traders);
}
