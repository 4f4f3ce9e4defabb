//! Orders at a venue that trades in only some slots.

use std::ops::Range;

use qm_account::testing::announced;
use qm_protocol::{Announced, Ration, Service, Turn};

use super::*;

const EVERY: u64 = 29;
const RATION: Option<Ration> = Some(Ration { from: Slot(0), every: EVERY as u32 });

fn announce(rig: &mut Rig<Blotter>, slot: u64, ration: Option<Ration>) {
    let service = if trades(slot, ration) { Service::Trading } else { Service::Paused };
    rig.hear(Report::References(Announced { turn: Turn { service, ration }, ..announced(slot, 10_000) }));
}

fn trades(slot: u64, ration: Option<Ration>) -> bool {
    ration.is_none_or(|ration| slot < ration.from.0 || slot.is_multiple_of(EVERY))
}

fn slow_rig() -> Rig<Blotter> {
    let mut rig = rig();
    (10..12).for_each(|slot| announce(&mut rig, slot, RATION));
    rig
}

/// Gives each order in these slots no quote.
fn go_through(rig: &mut Rig<Blotter>, slots: Range<u64>, ration: Option<Ration>) {
    for slot in slots {
        announce(rig, slot + 2, ration);
        if trades(slot, ration) {
            serve_unfilled(rig, slot..slot + 1);
        } else {
            rig.sent(slot);
            rig.settle(slot, |settled| {
                let outcome = Outcome::unfilled(Status::Refused);
                settled.verdict = Verdict::Refused(Refusal::Paused);
                settled.traders.push(TraderOutcome {
                    trader: ME,
                    order: None,
                    label: None,
                    outcome,
                    receipts: 7,
                    statement: None,
                });
            });
        }
    }
}

#[test]
fn an_order_is_held_for_the_next_slot_that_trades_and_says_when_that_is() {
    let mut rig = slow_rig();
    assert_eq!(rig.submit(request("a", 0)), Ok(true));
    let (ticket, pace) = (rig.ticket("a"), rig.line.status().pace.unwrap());
    assert_eq!((ticket.try_slot, ticket.due_ms), (29, Some(1_029_000)));
    assert_eq!((pace.every, pace.next_slot, pace.next_ms, pace.is_rationed), (29, 29, 1_029_000, true));
    go_through(&mut rig, 10..29, RATION);
    assert!(rig.line.status().ready && rig.line.quotes().is_ok_and(|quotes| quotes.slot == 28));
    rig.ends(29, the_order(), FILLED);
    assert_eq!(
        (rig.slots_ordered(), rig.ticket("a").state, rig.ticket("a").due_ms),
        (vec![29], OrderState::Filled, None)
    );
}

#[test]
fn each_of_32_queued_orders_has_a_slot_that_trades() {
    let mut rig = slow_rig();
    submit_others(&mut rig, MAX_WORKING as u32, 0);
    go_through(&mut rig, 10..33 * EVERY, RATION);
    assert_eq!(rig.slots_ordered(), Vec::from_iter((1..=32).map(|turn| turn * EVERY)));
    assert!((0..32).all(|nth| rig.ticket(&nth.to_string()).reason == Some(Reason::NoQuote)));
}

#[test]
fn retries_and_the_turns_of_other_orders_are_counted_in_slots_that_trade() {
    let mut rig = slow_rig();
    rig.submit(request("a", 2)).unwrap();
    submit_others(&mut rig, 3, 0);
    go_through(&mut rig, 10..9 * EVERY, RATION);
    assert_eq!(rig.slots_ordered(), Vec::from_iter((1..=6).map(|turn| turn * EVERY)));
    assert_eq!((rig.ticket("a").tries, rig.ending("a").2), (3, 6 * EVERY));
}

#[test]
fn a_held_order_goes_at_once_when_the_outage_ends_and_has_no_more_tries_than_were_asked() {
    let mut rig = slow_rig();
    rig.submit(request("a", 2)).unwrap();
    go_through(&mut rig, 10..12, RATION);
    announce(&mut rig, 14, None);
    go_through(&mut rig, 12..100, None);
    assert_eq!((rig.slots_ordered(), rig.ticket("a").state), (vec![14, 15, 16], OrderState::Unfilled));
}

#[test]
fn an_order_that_is_taken_before_the_pace_slows_rests_through_that() {
    let (mut rig, ration) = (rig(), Some(Ration { from: Slot(20), every: EVERY as u32 }));
    announce(&mut rig, 11, ration);
    submit_others(&mut rig, 4, 3600);
    go_through(&mut rig, 10..10 * EVERY, ration);
    assert_eq!(rig.keeper.working().len(), 4);
    assert!(rig.slots_ordered().into_iter().all(|slot| trades(slot, ration)));
}

#[test]
fn a_held_order_is_cancelled_at_once_and_one_that_would_expire_first_is_refused() {
    let mut rig = slow_rig();
    let origin = Origin { expires: rig.line.close(Slot(28)), ..Origin::default() };
    let refusal = rig.keeper.take(&mut rig.line, rig.now, request("b", 0), origin).err().unwrap();
    assert!(refusal.to_string().contains("next trades in slot 29"), "{refusal}");
    rig.submit(request("a", 0)).unwrap();
    rig.keeper.cancel_all(&mut rig.line, &Selection::default(), "owner").unwrap();
    go_through(&mut rig, 10..12, RATION);
    assert_eq!((rig.ticket("a").cancel, rig.slots_ordered()), (Some(Cancel::Cancelled), vec![]));
}

#[test]
fn a_backup_finds_the_fill_of_a_try_that_came_over_48_slots_after_the_first() {
    let mut rig = slow_rig();
    rig.submit(request("a", 3)).unwrap();
    let mut rig = rig.crash(200);
    for slot in 10..=4 * EVERY {
        match slot {
            29 => rig.finds(slot, "a", Outcome::unfilled(Status::NoQuote)),
            116 => rig.finds(slot, "a", FILLED),
            _ => rig.idles(slot..slot + 1),
        }
    }
    assert_eq!((rig.ticket("a").state, rig.ticket("a").slot), (OrderState::Filled, 116));
}

#[test]
fn a_fill_is_marked_out_against_the_references_of_paused_slots() {
    let mut rig = slow_rig();
    assert_eq!(rig.submit(request("a", 0)), Ok(true));
    go_through(&mut rig, 10..29, RATION);
    rig.ends(29, the_order(), FILLED);
    go_through(&mut rig, 30..58, RATION);
    rig.idles(58..59);
    drop(rig.line);
    let (trades, _) =
        qm_account::read_trades(&rig.venue, Account::Trader(ME), rig.folder.path(), "1970-01-01").unwrap();
    assert_eq!(Vec::from_iter(trades.iter().map(|it| it.markout_10_bps)), [Some(-10.0)]);
}
