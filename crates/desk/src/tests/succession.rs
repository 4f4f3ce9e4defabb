//! A trader's records at a successor. The predecessor's last result is slot 12's, and its last verdict slot 14's.

use qm_account::testing::{estate, missed};
use qm_migrate::testing::Succeeding;
use qm_migrate::{SuccessionError, check_records};
use serde_json::{Value, json};

use super::*;

/// Order "a" has filled in slot 10, whose proof has not come.
fn with_a_fill() -> Rig<Blotter> {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    rig.ends(10, the_order(), FILLED);
    rig
}

#[test]
fn an_old_fill_keeps_its_id_its_time_and_its_name_in_fix_at_a_successor() {
    let mut old = with_a_fill();
    old.idles(11..13);
    let (time, alias) = (old.line.close(Slot(10)), old.line.alias(Slot(10)));
    let mut new = old.succeed(estate(12, 15), false);
    assert_eq!(new.ending("a"), (OrderState::Filled, None, 10, Some(Proof::Unchecked)));
    assert_eq!((new.line.close(Slot(10)), new.line.alias(Slot(10))), (time, alias.clone()));
    assert_ne!(new.line.alias(Slot(15)), alias);
    assert_eq!([new.submit(request("a", 0)), new.submit(request("b", 0))], [Ok(false), Ok(true)]);
}

#[test]
fn an_order_in_a_slot_that_the_predecessor_never_decided_ends_unfilled() {
    let mut old = rig();
    old.idles(9..13);
    old.sent(12);
    old.submit(request("a", 0)).unwrap();
    assert_eq!(old.succeed(estate(12, 15), false).ticket("a").state, OrderState::Unfilled);
}

#[test]
fn a_resting_order_that_a_succession_ends_names_no_slot_of_the_successors() {
    let mut old = rig();
    old.submit(request("a", 3600)).unwrap();
    serve_unfilled(&mut old, 10..13);
    let mut new = old.succeed(estate(12, 15), false);
    new.idles(15..90);
    let ticket = new.ticket("a");
    assert_eq!((ticket.state, ticket.try_slot, ticket.slot), (OrderState::Unfilled, 12, 14));
}

#[test]
fn an_order_that_may_be_in_a_predecessors_unread_result_stays_unknown_and_holds_up_no_other() {
    for are_latest in [false, true] {
        let mut old = rig();
        old.submit(request("a", 0)).unwrap();
        let mut new = old.succeed(estate(12, 15), are_latest);
        new.idles(15..18);
        assert_eq!((new.ticket("a").state, new.line.status().missing_slots), (OrderState::Unknown, 0));
        assert_eq!(new.submit(other("b", 0)), if are_latest { Ok(true) } else { Err(Code::NotReady) });
        assert_eq!(new.submit(request("after:17:c", 0)), Ok(true));
    }
}

#[test]
fn a_fill_that_the_predecessors_halt_undid_is_void_at_the_successor_and_a_new_one_is_not() {
    let mut halted = estate(9, 15);
    halted.end.void_from = Some(Slot(10));
    let mut new = with_a_fill().succeed(halted, false);
    assert_eq!(new.submit(request("b", 0)), Ok(true));
    new.ends(16, the_order(), FILLED);
    assert_eq!([new.ticket("a").state, new.ticket("b").state], [OrderState::Void, OrderState::Filled]);
    assert_eq!((new.line.status().halted, new.line.status().earlier_halts), (None, 1));
}

#[test]
fn records_that_have_a_later_verdict_or_an_earlier_halt_refuse_an_estate() {
    let mut rig = with_a_fill();
    rig.hear(Report::Halted(qm_protocol::Halt { void_from: Slot(10) }));
    drop(rig.line);
    let check = |estate| check_records(rig.folder.path(), &estate, Account::Trader(ME));
    assert!(matches!(check(estate(9, 10)), Err(SuccessionError::Verdict(Slot(10)))));
    assert!(matches!(check(estate(12, 15)), Err(SuccessionError::Halt(Slot(10)))));
}

/// Order "a" was out in slot 10 when these records ended.
fn away_at_the_end() -> Rig<Blotter> {
    let mut old = rig();
    old.submit(request("a", 0)).unwrap();
    old.succeed(estate(12, 15), false)
}

pub(super) fn refused(slots: std::ops::Range<u64>) -> Value {
    json!({ "refused": slots })
}

fn filled(slot: u64, id: &str) -> Value {
    missed(slot, "trader", json!((the_order(), Label::of(id), FILLED)))
}

#[test]
fn an_order_in_a_result_that_its_daemon_missed_gets_its_ending_at_the_successor() {
    let mut new = away_at_the_end().take_in(&[refused(9..10), filled(10, "a"), refused(11..13)]);
    assert_eq!(new.ending("a"), (OrderState::Filled, None, 10, Some(Proof::Proved)));
    assert_eq!((new.ticket("a").price.as_deref(), new.ticket("a").receipts), (Some("100.10"), 3));
    assert_eq!([new.submit(request("a", 0)), new.submit(other("b", 0))], [Ok(false), Ok(true)]);
}

#[test]
fn a_fill_whose_proof_its_daemon_never_heard_of_is_proved_from_an_archive_at_the_succession() {
    let mut old = with_a_fill();
    old.idles(11..13);
    let new = old.succeed_with_proofs(estate(12, 15), false, &[filled(10, "a")]);
    assert_eq!(new.ending("a"), (OrderState::Filled, None, 10, Some(Proof::Proved)));
    let export = qm_account::trades::prepare(&new.line, "1970-01-01", true, Time(0)).unwrap();
    assert_eq!(export(&|| true).unwrap()[0].proof, Some(Proof::Proved));
}

#[test]
fn a_backup_tells_its_own_order_at_a_predecessor_from_a_later_one_with_the_same_terms_which_cannot_trade_again() {
    let mut new = away_at_the_end().take_in(&[refused(11..13), filled(10, "b"), refused(9..10)]);
    new.idles(15..18);
    assert_eq!(
        [new.ticket("a").state, new.ticket("found:10:07070707").state],
        [OrderState::Unfilled, OrderState::Filled]
    );
    assert_eq!(new.submit(request("b", 0)), Err(Code::IdInUse));
}

#[test]
fn an_order_stays_unknown_while_the_copies_of_its_predecessors_ledger_lack_its_slot() {
    let new = away_at_the_end().take_in(&[refused(9..10), refused(11..13)]);
    assert_eq!(new.ticket("a").state, OrderState::Unknown);
    assert_eq!(new.take_in(&[filled(10, "a")]).ticket("a").state, OrderState::Filled);
}

#[test]
fn a_maker_gets_the_fills_that_it_missed_at_a_predecessor_once_and_stops_if_they_may_have_passed_a_cap() {
    let line = json!({"book": {"asset": 0, "side": "buy", "band": 1}, "fills": 2, "lots": 250});
    let fill = missed(10, "maker", json!({"has_quotes": true, "edition": 0, "fills": [[line, 10_010]]}));
    for has_had_cap in [false, true] {
        const MAKER: qm_market::MakerId = qm_market::MakerId(0);
        let mut old =
            Rig::new(Account::Maker(MAKER), |line| qm_maker::Quoter::load(MAKER, Default::default(), line).unwrap());
        old.line.mark.stops.has_had_cap = has_had_cap;
        old.sent(10);
        let new = old.succeed(estate(12, 15), false).take_in(&[refused(9..10), fill.clone(), refused(11..13)]);
        let fills = qm_maker::Quoter::fills(&new.line, u64::MAX, 9).unwrap();
        let told = Vec::from_iter(fills.iter().map(|it| (it.slot, it.side, it.lots, it.price.as_str())));
        assert_eq!(told, [(10, Side::Sell, 250.into(), "100.10")]);
        assert_eq!((new.line.first_in_doubt(), new.line.mark.stops.halted.is_some()), (None, has_had_cap));
    }
}

#[test]
fn an_order_that_may_have_filled_in_a_void_slot_is_void_at_every_successor_whether_or_not_that_is_read() {
    for (successions, is_read) in [(1, false), (1, true), (2, false), (2, true)] {
        let (mut rig, mut ended) = (rig(), estate(9, 15));
        rig.submit(request("a", 0)).unwrap();
        ended.end.void_from = Some(Slot(10));
        for _ in 0..successions {
            rig = rig.succeed(ended.clone(), false);
            (ended.venue.id, ended.end.void_from) = (rig.venue.id, None);
        }
        if is_read {
            rig = rig.take_in(&[refused(9..10), filled(10, "a"), refused(11..15)]);
        }
        rig.line.uptime += std::time::Duration::from_hours(1);
        rig.commit();
        let ticket = rig.ticket("a");
        assert_eq!((ticket.state, ticket.price.is_some()), (OrderState::Void, is_read), "after {successions}");
    }
}

#[test]
fn records_that_were_begun_at_a_successor_export_no_earlier_day_as_whole() {
    let mut ended = estate(12, 15);
    ended.end.first_close_us = Some(qm_account::line::DAY_US + 1);
    let (venue, folder) = (rig().succeed(ended, false).venue, tempfile::tempdir().unwrap());
    let mut line = Line::open(&venue, Account::Trader(ME), &folder.path().join("records")).unwrap();
    let now = Time(9 * qm_account::line::DAY_US);
    line.mark.calendar.follow(now, qm_protocol::SetBack(0), None);
    line.mark.next = Some(Slot(15));
    line.mark.gaps.insert(Slot(0)..Slot(15));
    // The first is before the predecessor, which may have had one of its own. On the last, no venue was open.
    let is_whole =
        ["01", "02", "03"].map(|day| qm_account::trades::prepare(&line, &format!("1970-01-{day}"), false, now).is_ok());
    assert_eq!(is_whole, [false, false, true]);
}

#[test]
fn a_backup_from_two_venues_ago_goes_through_both_successions() {
    let first = with_a_fill();
    let (backup, mut steps, mut rig) = (first.backup(), Vec::new(), first);
    for mut estate in [estate(12, 15), estate(20, 22)] {
        estate.venue.id = rig.venue.id;
        rig = rig.succeed(estate.clone(), false);
        steps.push(qm_protocol::Succession { estate, successor: rig.venue.id });
    }
    drop(rig.line);
    qm_store::testing::restore(rig.folder.path(), &backup);
    let mut lacked = qm_migrate::carry_records(rig.folder.path(), &steps, Account::Trader(ME), false).unwrap();
    assert_eq!(lacked.remove(&(Slot(10)..Slot(99))), [Slot(11)..Slot(13), Slot(15)..Slot(21)]);
    let (fills, _) = qm_account::read_trades(&rig.venue, Account::Trader(ME), rig.folder.path(), "1970-01-01").unwrap();
    assert_eq!(Vec::from_iter(fills.iter().map(|fill| fill.slot)), [10]);
}
