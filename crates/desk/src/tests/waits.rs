//! How long an order waits for its tries.

use super::*;
use crate::intake::MAX_WAIT_SLOTS;

/// Another id with the label of this one.
pub fn twin_of(id: &str) -> String {
    label::slice_id(id, 0, 1)
}

fn replace(rig: &mut Rig<Blotter>, old: &str, new: OrderRequest) {
    let origin = Origin { replaces: Some(old.into()), ..Origin::default() };
    rig.keeper.take(&mut rig.line, rig.now, new, origin).map(drop).unwrap();
    rig.commit();
}

#[test]
fn terms_that_were_sent_twice_and_cancelled_are_free_at_once() {
    let mut rig = rig();
    ["a", "b"].into_iter().for_each(|id| _ = rig.submit(request(id, 3600)).unwrap());
    rig.keeper.cancel_all(&mut rig.line, &Selection::default(), "owner").unwrap();
    serve_unfilled(&mut rig, 10..12);
    assert_eq!([request("c", 0), request("d", 3600)].map(|it| rig.submit(it)), [Ok(true); 2]);
    assert_eq!(rig.slots_ordered(), [10, 11, 12, 13]);
}

#[test]
fn an_order_that_is_moved_back_and_forth_or_shortened_has_a_try_in_every_slot() {
    let mut rig = rig();
    rig.submit(request("10", 3600)).unwrap();
    for slot in 11..30 {
        let terms = if slot % 4 < 2 { request } else { other };
        replace(&mut rig, &(slot - 1).to_string(), terms(&slot.to_string(), 600));
        serve_unfilled(&mut rig, slot - 1..slot);
    }
    assert_eq!(rig.slots_ordered(), Vec::from_iter(10..30));
}

#[test]
fn orders_with_the_same_terms_that_take_turns_each_get_their_own_fill_from_any_backup() {
    let mut rig = rig();
    let backups = ["a", "b"].map(|id| rig.submit(request(id, 9)).map(|_| rig.backup()).unwrap());
    assert_eq!(serve_unfilled(&mut rig, 10..13), [10, 11, 12]);
    for backup in backups {
        rig = rig.restore(&backup, 20);
        rig.finds(10, "a", Outcome::unfilled(Status::NoQuote));
        rig.finds(11, "b", FILLED);
        rig.finds(12, "a", FILLED);
        let history: Vec<Ticket> = rig.line.store.latest(u64::MAX, 10).unwrap();
        let fills = history.iter().map(|ticket| (ticket.id == "a", ticket.state, ticket.slot));
        assert_eq!(Vec::from_iter(fills), [(false, OrderState::Filled, 11), (true, OrderState::Filled, 12)]);
    }
}

#[test]
fn twins_are_tried_within_the_bound_or_refused_at_once() {
    let mut rig = rig();
    let mut ids = (0..).map(|nth| label::slice_id("a", 0, nth));
    let answers = Vec::from_iter((0..MAX_WORKING).map(|_| rig.submit(request(&ids.next().unwrap(), 0))));
    assert_eq!(answers, [vec![Ok(true); 24], vec![Err(Code::TooMany); 8]].concat());
    assert_eq!(serve_unfilled(&mut rig, 10..10 + MAX_WAIT_SLOTS).len(), 24);
}

#[test]
fn a_full_desk_loses_no_order_to_an_outage_of_under_48_slots_and_every_one_to_a_longer() {
    for (outage, left) in [(3, MAX_WORKING), (44, MAX_WORKING), (48, 0)] {
        let mut rig = rig();
        submit_others(&mut rig, MAX_WORKING as u32, 3600);
        serve_unfilled(&mut rig, 10..50);
        for slot in 50..50 + outage {
            rig.sent(slot);
            rig.idles(slot..slot + 1);
        }
        serve_unfilled(&mut rig, 50 + outage..150);
        assert_eq!(rig.keeper.working().len(), left, "after {outage} slots");
        assert_eq!(rig.ticket("0").why.unwrap().contains("for 48 slots"), left == 0);
    }
}

#[test]
fn in_short_slots_an_order_outlasts_as_long_an_outage() {
    for (outage, left) in [(116, 1), (120, 0)] {
        let (usual, venue) = (rig(), qm_ledger::testing::Stage::new(|it| it.terms.slot_ms = 400).venue);
        let mut rig = Rig::open(tempfile::tempdir().unwrap(), venue, usual.account, usual.make, usual.ledger, 9);
        rig.submit(request("a", 3600)).unwrap();
        serve_unfilled(&mut rig, 10..20);
        for slot in 20..20 + outage {
            rig.sent(slot);
            rig.idles(slot..slot + 1);
        }
        serve_unfilled(&mut rig, 20 + outage..160);
        assert_eq!(rig.keeper.working().len(), left, "after {outage} slots");
        assert_eq!(rig.ticket("a").why.unwrap().contains("for 120 slots"), left == 0);
    }
}

#[test]
fn a_backup_gives_an_order_a_fill_that_others_turns_put_off_for_over_48_slots() {
    let mut rig = rig();
    rig.submit(request("a", 3600)).unwrap();
    let mut rig = rig.crash(200);
    rig.finds(10, "a", Outcome::unfilled(Status::NoQuote));
    (11..80).for_each(|slot| rig.finds(slot, "b", Outcome::unfilled(Status::NoQuote)));
    rig.finds(80, "a", FILLED);
    assert_eq!((rig.ticket("a").state, rig.ticket("a").slot), (OrderState::Filled, 80));
}
