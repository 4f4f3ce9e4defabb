//! How an order stands, by each ClOrdID that it has had.

use qm_client::{Placed, Report};
use qm_market::Slot;

use super::conversations::{Caller, ME, brief, desk, order, request, settle};
use super::management::{no_quote, replace, resting};
use super::*;
use crate::engine::Habit;

fn status(id: &str) -> String {
    format!("H|11={id}|55=ACME|54=1")
}

#[test]
fn an_order_is_not_new_until_a_try_of_it_or_of_one_that_it_replaces_was_placed() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    let mut told = caller.ask(&mut desk, &[&order("a", 1).replace("59=4", "59=0")]);
    desk.sent(10);
    settle(&mut desk, 10, None);
    told.extend(caller.ask(&mut desk, &[&status("a"), &replace("b", "a", 2)]));
    desk.sent(11);
    settle(&mut desk, 11, None);
    told.extend(caller.ask(&mut desk, &[&status("b")]));
    desk.hear(Report::Queued(ME, Slot(12)));
    desk.hear(Report::Placed(Slot(12), vec![Placed { trader: ME, receipts: 3 }]));
    told.extend(caller.hear(&mut desk));
    let expected = ["A|39=A", "I|39=A", "E|39=E", "5|39=A", "I|39=A", "0|39=0"];
    assert_eq!(brief(&told, &[150, 39]), expected.map(|it| format!("8|150={it}")));
}

#[test]
fn every_id_of_an_order_has_the_status_of_the_terms_that_are_in_force() {
    let (mut desk, mut caller) = resting();
    let told = caller.ask(&mut desk, &[&replace("b", "a", 2), &status("a"), &status("b")]);
    assert_eq!(brief(&told, &[11, 39, 38, 151]), ["b", "a", "b"].map(|id| format!("8|11={id}|39=E|38=1|151=1")));
    no_quote(&mut desk, 10);
    let told = caller.ask(&mut desk, &[&status("a"), &status("b"), &replace("c", "a", 3)]);
    assert_eq!(
        brief(&told, &[11, 39, 38]),
        ["8|11=b|39=0|38=2", "8|11=a|39=0|38=2", "8|11=b|39=0|38=2", "9|11=c|39=0"]
    );
    assert!(told[3].get(58).unwrap().contains("replaced by b"));
    let told = caller.ask(&mut desk, &["F|11=x|41=b", &status("x")]);
    assert_eq!(brief(&told, &[11, 41, 39]), ["8|11=x|41=b|39=6"; 2]);
    desk.hear(Report::Cancelled(ME, Slot(11)));
    let mut desk = desk.crash(11);
    caller.log_on(&mut desk);
    assert_eq!(brief(&caller.ask(&mut desk, &[&status("a"), &status("b"), &status("x")]), &[39]), ["8|39=4"; 3]);
}

#[test]
fn a_replacement_that_came_too_late_has_the_status_of_the_order_that_filled() {
    let (mut desk, mut caller) = resting();
    let told = caller.ask(&mut desk, &[&replace("b", "a", 2), "F|11=x|41=b"]);
    assert_eq!(brief(&told, &[150, 151]), ["8|150=E|151=1", "8|150=6|151=1"]);
    settle(&mut desk, 10, Some(("a", 1)));
    let told = caller.ask(&mut desk, &[&status("b"), &status("x")]);
    let expected = ["8|11=a|39=2|14=1", "9|11=b|39=2", "9|11=x|39=2", "8|11=b|39=2|14=1", "8|11=x|39=2|14=1"];
    assert_eq!(brief(&told, &[11, 39, 14]), expected);
}

#[test]
fn a_mass_cancel_hears_the_endings_of_other_doors_orders_and_its_resend_stops_no_later_one() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    desk.keeper.submit(&mut desk.line, desk.now, request("http", 2)).unwrap();
    desk.commit();
    let cancel = format!("q|11=m|530=7|60={}", timestamp(desk.now));
    caller.ask(&mut desk, &[&cancel]);
    desk.hear(Report::Cancelled(ME, Slot(10)));
    assert_eq!(brief(&caller.hear(&mut desk), &[11, 150]), ["8|11=http|150=4"]);
    let told = caller.ask(&mut desk, &[&order("a", 1), &format!("{cancel}|97=Y"), &status("a"), &cancel, &status("a")]);
    assert_eq!(brief(&told, &[39, 533, 97]), ["8|39=A", "r|533=1|97=Y", "8|39=A", "r|533=1", "8|39=6"]);
}

#[test]
fn an_order_that_was_made_after_the_start_and_before_a_reset_is_taken_however_long_it_was_staged() {
    let mut desk = desk().crash(30);
    (10..=30).for_each(|slot| settle(&mut desk, slot, None));
    desk.line.uptime = Duration::from_secs(10);
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Resets);
    let [after, before] = [5, 11].map(|seconds| timestamp(desk.now - Duration::from_secs(seconds)).to_string());
    desk.sent(60);
    settle(&mut desk, 60, None);
    let told = caller.ask(&mut desk, &[&(order("a", 1) + "|60=" + &after), &(order("b", 1) + "|60=" + &before)]);
    assert_eq!(brief(&told, &[11, 39]), ["8|11=a|39=A", "8|11=b|39=8"]);
}

#[test]
fn a_cancel_by_the_first_id_stops_an_order_and_its_pending_replacement() {
    let story = |id: &str, fills: bool| {
        let (mut desk, mut caller) = resting();
        let mut told = caller.ask(&mut desk, &[&replace("b", "a", 2), &format!("F|11=x|41={id}")]);
        if fills {
            settle(&mut desk, 10, Some(("a", 1)))
        } else {
            no_quote(&mut desk, 10)
        }
        (0..2).for_each(|_| told.extend(caller.hear(&mut desk)));
        assert!(desk.keeper.working().is_empty());
        brief(&told, &[11, 41, 150, 39, 102])
    };
    for (fills, last) in [(false, "8|11=x|41=b|150=4|39=4"), (true, "9|11=x|41=b|39=2|102=0")] {
        assert_eq!(story("a", fills), story("b", fills));
        assert_eq!(story("a", fills).last().unwrap(), last);
    }
}

/// The first two have ended unserved, and show as working until the ledger has that.
#[test]
fn a_cancel_by_the_first_id_stops_the_last_of_two_replacements_that_came_before_any_seal() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    desk.ledger.is_down = true;
    caller.ask(&mut desk, &[&order("a", 1).replace("59=4", "59=0")]);
    for (new, old) in [("b", "a"), ("c", "b")] {
        caller.ask(&mut desk, &[&replace(new, old, 2)]);
        desk.hear(Report::Cancelled(ME, Slot(10)));
    }
    let told = caller.ask(&mut desk, &["F|11=x|41=a"]);
    assert_eq!(brief(&told, &[11, 41, 150]), ["8|11=x|41=c|150=6"]);
    assert!(qm_desk::Blotter::find(&desk.line, "c").unwrap().cancel.is_some());
}

#[test]
fn an_order_whose_rejection_waits_for_a_seal_is_told_once_that_it_is_pending_when_none_is_expected() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    settle(&mut desk, 9, None);
    desk.ledger.is_down = true;
    assert!(caller.ask(&mut desk, &[&order("a", 1).replace("ACME", "NOPE")]).is_empty());
    desk.send_on_a_dead_link(10..17);
    let told = [caller.hear(&mut desk), caller.hear(&mut desk)].concat();
    assert_eq!(brief(&told, &[11, 150, 39]), ["8|11=a|150=I|39=A"]);
}
