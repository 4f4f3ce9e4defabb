//! What a client has in its books after a restore or a reset, if it keeps them by the manual's rule.

use std::collections::BTreeSet;

use qm_account::Role;
use qm_account::label::session_mark;

use super::conversations::{Caller, Desk, brief, desk, of_type, order, request, settle};
use super::management::{call, no_quote, resting, visitor};
use super::*;
use crate::engine::Habit;

/// A report is dropped only if it has PossResend, and its ExecID has been seen.
fn booked(caller: &Caller) -> Vec<Message> {
    let mut seen = BTreeSet::new();
    caller.engine.told.iter().filter(|report| seen.insert(report.get(17)) || !report.flag(97)).cloned().collect()
}

fn last_status(caller: &Caller, id: &str) -> String {
    let last = booked(caller).into_iter().rfind(|it| [it.get(11), it.get(41)].contains(&Some(id))).unwrap();
    last.get(39).unwrap().to_owned()
}

/// As a stock engine does, whose number rises with each Logon that is refused.
fn call_until_taken(caller: &mut Caller, desk: &mut Desk) {
    for _ in 0..100 {
        caller.log_on(desk);
        if caller.engine.is_on {
            return;
        }
    }
    panic!("no Logon was taken");
}

#[test]
fn an_engine_whose_numbers_began_again_without_the_records_knowing_books_no_fill_twice() {
    for (habit, is_restored) in [Habit::Asks, Habit::Expects].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut desk = desk();
        let mut callers =
            [call(&mut desk, "FUND", || visitor(Role::Trade)), call(&mut desk, "RISK", || visitor(Role::Read))];
        for size in 1..=12 {
            let id = format!("monday-{size}");
            callers[0].ask(&mut desk, &[&order(&id, size)]);
            settle(&mut desk, 9 + u64::from(size), Some((&id, size)));
            callers.iter_mut().for_each(|caller| _ = caller.hear(&mut desk));
        }
        let backup = desk.backup();
        for caller in &mut callers {
            caller.engine.habit = Habit::Resets;
            if is_restored {
                caller.log_on(&mut desk);
            } else {
                // The Logon that resets never arrives.
                caller.engine.log_on("108=30", desk.now);
            }
            caller.engine.habit = habit;
        }
        let mut desk = if is_restored { desk.restore(&backup, 22) } else { desk };
        for caller in &mut callers {
            call_until_taken(caller, &mut desk);
            assert!(of_type(&caller.engine.told, "F").len() > 12, "nothing was replayed");
            assert_eq!(of_type(&booked(caller), "F").len(), 12, "{}, {habit:?}, {is_restored}", caller.engine.name);
        }
    }
}

#[test]
fn a_drop_copy_that_a_backup_lacks_gets_the_fill_of_an_order_that_the_backup_has() {
    let mut desk = desk();
    desk.keeper.submit(&mut desk.line, desk.now, request("a", 1)).unwrap();
    desk.commit();
    let backup = desk.backup();
    let mut copy = call(&mut desk, "RISK", || visitor(Role::Read));
    let mut desk = desk.restore(&backup, 13);
    settle(&mut desk, 10, Some(("a", 1)));
    let mut desk = desk.crash(14);
    call_until_taken(&mut copy, &mut desk);
    assert_eq!(brief(&of_type(&booked(&copy), "F"), &[11]), ["8|11=a"]);
    assert!(call(&mut desk, "OTHER", || visitor(Role::Trade)).engine.told.is_empty());
}

#[test]
fn a_session_whose_replace_of_anothers_order_is_too_late_gets_the_fill() {
    let mut desk = desk();
    desk.keeper.submit(&mut desk.line, desk.now, request("a", 1)).unwrap();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    caller.ask(&mut desk, &[&management::replace("b", "a", 2)]);
    settle(&mut desk, 10, Some(("a", 1)));
    assert_eq!(brief(&caller.hear(&mut desk), &[11, 150, 102]), ["8|11=a|150=0", "8|11=a|150=F", "9|11=b|102=0"]);
}

#[test]
fn an_order_that_was_planned_for_a_slot_after_the_restart_is_not_ended_twice() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Resets);
    (1..=5).for_each(|size| _ = caller.ask(&mut desk, &[&order(&format!("o{size}"), size)]));
    let backup = desk.backup();
    caller.ask(&mut desk, &["F|11=x|41=o5"]);
    desk.hear(qm_client::Report::Cancelled(conversations::ME, qm_market::Slot(14)));
    let name = caller.hear(&mut desk)[0].get(17).unwrap().to_owned();
    let mut desk = desk.restore(&backup, 11);
    (10..17).for_each(|slot| settle(&mut desk, slot, None));
    assert!(caller.log_on(&mut desk).iter().any(|report| report.get(17) == Some(&name)));
    assert_eq!(booked(&caller).iter().filter(|report| report.get(17) == Some(&name)).count(), 1);
}

#[test]
fn an_order_that_ended_after_the_backup_is_not_left_open_in_the_books() {
    for (fills, status) in [(false, "4"), (true, "2")] {
        let (mut desk, mut caller) = resting();
        let end = |desk: &mut Desk| if fills { settle(desk, 10, Some(("a", 1))) } else { no_quote(desk, 10) };
        let backup = desk.backup();
        if !fills {
            caller.ask(&mut desk, &["F|11=x|41=a"]);
        }
        end(&mut desk);
        caller.hear(&mut desk);
        let mut desk = desk.restore(&backup, 13);
        caller.log_on(&mut desk);
        end(&mut desk);
        (11..70).for_each(|slot| settle(&mut desk, slot, None));
        caller.hear(&mut desk);
        assert_eq!(last_status(&caller, "a"), status);
        assert!(of_type(&booked(&caller), "6").len() <= 1);
    }
}

#[test]
fn the_cancel_of_an_order_that_a_backup_lacks_and_that_did_not_trade_leaves_it_canceled() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    let mut copy = call(&mut desk, "RISK", || visitor(Role::Read));
    let backup = desk.backup();
    caller.ask(&mut desk, &[&order("a", 1), "F|11=x|41=a"]);
    copy.hear(&mut desk);
    let mut desk = desk.restore(&backup, 13);
    no_quote(&mut desk, 10);
    (11..14).for_each(|slot| settle(&mut desk, slot, None));
    caller.log_on(&mut desk);
    assert_eq!(last_status(&caller, "a"), "4");
    copy.log_on(&mut desk);
    assert_eq!(brief(&copy.hear(&mut desk), &[]), ["B"], "the drop copy has it open, and is not told to ask");
    assert_eq!(brief(&copy.ask(&mut desk, &["H|11=a|55=ACME|54=1"]), &[39]), ["8|39=4"]);
}

#[test]
fn a_new_id_that_only_shares_an_old_fills_label_is_told_how_to_go_on_and_not_of_that_fill() {
    let (mut desk, label) = (desk().crash(11), |id: &str| qm_client::Label::of(id).short());
    let terms = request("a", 1).order(&desk.line.listing).ok();
    let own = qm_client::TraderOutcome {
        trader: conversations::ME,
        order: terms,
        label: Some(label("a")),
        outcome: conversations::FILLED,
        receipts: 7,
        statement: None,
    };
    desk.settle(10, |it| it.traders.push(own));
    let mut desk = desk.crash(8 * 86_400);
    settle(&mut desk, 8 * 86_400, None);
    let id = (0..).map(|nth| format!("new-{nth}")).find(|id| label(id) == label("a")).unwrap();
    let told = Caller::logged_on(&mut desk, "NEW", Habit::Asks).ask(&mut desk, &[&order(&id, 2)]);
    assert_eq!(brief(&told, &[150, 39]), ["8|150=I|39=9"]);
    assert!(told[0].get(58).unwrap().contains("quillmark resume") && desk.commands.is_empty());
}

/// A backup has these trading sessions and a drop copy, and finds the fill of "a" under this label. Gives those that book it
/// unasked, and those that have once each in turn has asked after "a".
fn bookers(names: [&'static str; 2], label: qm_client::Label) -> [Vec<&'static str>; 2] {
    let (mut desk, names) = (desk(), [names[0], names[1], "RISK"]);
    let mut callers = names.map(|name| match name {
        "RISK" => call(&mut desk, name, || visitor(Role::Read)),
        _ => Caller::logged_on(&mut desk, name, Habit::Asks),
    });
    let backup = desk.backup();
    let mut desk = desk.restore(&backup, 13);
    let (order, outcome) = (request("a", 1).order(&desk.line.listing).ok(), conversations::FILLED);
    let (trader, label) = (conversations::ME, Some(label));
    let own = qm_client::TraderOutcome { trader, order, label, outcome, receipts: 7, statement: None };
    desk.settle(10, |it| it.traders.push(own));
    (11..14).for_each(|slot| settle(&mut desk, slot, None));
    [false, true].map(|asks| {
        for caller in &mut callers {
            call_until_taken(caller, &mut desk);
            caller.ask(&mut desk, if asks { &["H|11=a|55=ACME|54=1"] } else { &[] });
        }
        let fills = names.iter().zip(&callers).flat_map(|(&name, it)| vec![name; of_type(&booked(it), "F").len()]);
        fills.collect()
    })
}

#[test]
fn a_fill_that_a_backup_lacks_is_booked_by_one_trading_session_at_most_and_by_each_drop_copy() {
    let (label, mark) = (qm_client::Label::of("a"), session_mark("FUND"));
    assert_eq!(bookers(["OTHER", "FUND"], label.with_mark(mark)), [["FUND", "RISK"]; 2]);
    assert_eq!(bookers(["OTHER", "FUND"], label), [["RISK"]; 2], "it came by another door");
    let twin = (0..).map(|nth| format!("TWIN{nth}")).find(|name| session_mark(name) == mark).unwrap();
    for (other, label) in [(&*twin.leak(), label.with_mark(mark)), ("OTHER", label.short())] {
        assert_eq!(bookers(["FUND", other], label), [vec!["RISK"], vec!["FUND", "RISK"]]);
    }
}

#[test]
fn a_drop_copy_whose_first_connection_is_cut_at_once_misses_no_fill() {
    let (mut desk, _) = resting();
    let mut copy = Caller::new("RISK", Habit::Resets);
    copy.visitor = || visitor(Role::Read);
    let logon = Logon::read(&copy.engine.log_on("108=30", desk.now), "QUILLMARK", desk.now).unwrap();
    let mut cut = Conversation::open(&desk.line, logon, (copy.visitor)(), Decoder::default(), desk.now).unwrap();
    cut.turn(&mut desk.keeper, &mut desk.line, desk.now).unwrap();
    desk.keeper.submit(&mut desk.line, desk.now, request("b", 2)).unwrap();
    settle(&mut desk, 10, Some(("a", 1)));
    settle(&mut desk, 11, Some(("b", 2)));
    assert_eq!(brief(&of_type(&copy.log_on(&mut desk), "F"), &[11]), ["8|11=a", "8|11=b"]);
}

#[test]
fn a_cancel_by_the_new_id_stops_an_order_whose_replace_is_pending() {
    let (mut desk, mut caller) = resting();
    let told = caller.ask(&mut desk, &[&management::replace("b", "a", 2), "F|11=y|41=b"]);
    assert_eq!(told[1].get(150), Some("6"));
    no_quote(&mut desk, 10);
    // A replacement's reports may come a turn after the old order's.
    (0..2).for_each(|_| _ = caller.hear(&mut desk));
    assert_eq!((last_status(&caller, "b"), desk.keeper.working().len()), ("4".into(), 0));
}

#[test]
fn an_order_that_is_resent_to_a_desk_on_a_dead_link_is_not_rejected_as_a_standby_may_have_filled_it() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    settle(&mut desk, 9, None);
    desk.send_on_a_dead_link(10..17);
    let resent = format!("{}|97=Y|60={}", order("a", 1), crate::wire::timestamp(desk.now));
    let told = caller.ask(&mut desk, &[&resent, &order("new", 2)]);
    assert_eq!(brief(&told, &[11, 150, 39]), ["8|11=a|150=I|39=A", "8|11=new|150=I|39=A"]);
    (10..17).for_each(|slot| settle(&mut desk, slot, (slot == 16).then_some(("a", 1))));
    assert_eq!(brief(&of_type(&caller.hear(&mut desk), "8"), &[11, 39]), ["8|11=new|39=8"]);
    assert_eq!((of_type(&booked(&caller), "F").len(), last_status(&caller, "a")), (1, "9".into()));
}

/// Its engine had no answer, and resent it to the standby, which filled it in one of the pause's last slots.
#[test]
fn an_order_that_waited_in_a_paused_desks_socket_is_not_rejected_as_a_standby_may_have_filled_it() {
    for read_until in [10, 17] {
        let mut desk = desk();
        let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
        settle(&mut desk, 9, None);
        caller.engine.send(&order("a", 1), desk.now);
        desk.now = desk.now + desk.line.span(9);
        desk.line.clock = desk.now;
        (10..read_until).for_each(|slot| settle(&mut desk, slot, None));
        assert_eq!(brief(&caller.hear(&mut desk), &[11, 150, 39]), ["8|11=a|150=I|39=A"]);
        (read_until..19).for_each(|slot| settle(&mut desk, slot, (slot == 17).then_some(("a", 1))));
        caller.hear(&mut desk);
        assert_eq!((of_type(&booked(&caller), "F").len(), last_status(&caller, "a")), (1, "9".into()));
    }
}

/// One whose folder has its brakes, so that the ledger's word names the ids that it has retired.
pub fn at_home() -> Desk {
    let mut desk = desk();
    desk.make = |line| {
        line.check_folder(&line.folder.clone()).unwrap();
        qm_desk::Blotter::load(conversations::ME, line).unwrap()
    };
    desk.ledger.word.brakes = qm_client::LastWord::NO_BRAKES;
    let mut desk = desk.crash(9);
    desk.line.uptime = desk.line.span(10);
    desk
}

#[test]
fn a_cancel_of_an_id_whose_rejection_waits_for_the_ledger_does_not_call_it_rejected() {
    let mut desk = at_home();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    desk.ledger.is_down = true;
    let amendments = ["F|11=x|41=a", "G|11=y|41=a|55=ACME|54=1|38=1|40=2|44=101"];
    let told = caller.ask(&mut desk, &[&order("a", 0), amendments[0]]);
    assert_eq!(brief(&told, &[11, 39, 102]), ["9|11=x|39=A|102=99"]);
    let over_http =
        |desk: &mut Desk| desk.keeper.submit(&mut desk.line, desk.now, conversations::request("a", 1)).err();
    assert_eq!(over_http(&mut desk).unwrap().code, qm_api::Code::NotReady);
    desk.ledger.is_down = false;
    desk.commit();
    let told = caller.ask(&mut desk, &amendments);
    assert_eq!(brief(&told, &[11, 39]), ["8|11=a|39=8", "9|11=x|39=8", "9|11=y|39=8"]);
    assert_eq!(over_http(&mut desk).unwrap().code, qm_api::Code::IdInUse);
}

/// The engine had no answer, and gave the order to the standby. The seal may come before that one's slots are read, or after.
#[test]
fn a_rejection_that_waits_for_the_ledger_is_never_told_once_a_standby_has_filled_its_id() {
    for read_until in [10, 19] {
        let mut desk = at_home();
        let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
        settle(&mut desk, 9, None);
        desk.ledger.is_down = true;
        assert!(caller.ask(&mut desk, &[&order("a", 0), &order("b", 0)]).is_empty());
        desk.now = desk.now + desk.line.span(9);
        desk.line.clock = desk.now;
        let read = |desk: &mut Desk, slot| settle(desk, slot, (slot == 16).then_some(("a", 1)));
        (10..read_until).for_each(|slot| read(&mut desk, slot));
        desk.ledger.is_down = false;
        desk.commit();
        caller.ask(&mut desk, &["F|11=x|41=a"]);
        (read_until..19).for_each(|slot| read(&mut desk, slot));
        caller.ask(&mut desk, &["F|11=x|41=a", "H|11=a|55=ACME|54=1"]);
        let is_about_a = |it: &&Message| [11, 41].iter().any(|&tag| it.get(tag) == Some("a"));
        assert!(caller.engine.told.iter().filter(is_about_a).all(|it| it.get(39) != Some("8")), "{read_until}");
        assert_eq!(["a", "b"].map(|id| last_status(&caller, id)), ["9", "8"]);
        assert_eq!(of_type(&booked(&caller), "F").len(), 1);
    }
}

/// The engine begins its numbers again.
#[test]
fn ids_that_were_canceled_or_rejected_are_not_taken_after_a_snapshot() {
    for is_sealed in [false, true] {
        let mut desk = at_home();
        let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Resets);
        let snapshot = desk.snapshot();
        desk.ledger.is_down = true;
        caller.ask(&mut desk, &[&order("a", 1), "F|11=x|41=a", &order("b", 0)]);
        desk.hear(qm_client::Report::Cancelled(conversations::ME, qm_market::Slot(10)));
        caller.ask(&mut desk, &["H|11=b|55=ACME|54=1"]);
        assert!(!caller.engine.told.iter().any(reports::is_ending));
        assert_eq!(["a", "b"].map(|id| last_status(&caller, id)), ["6", "A"]);
        desk.ledger.is_down = false;
        if is_sealed {
            desk.commit();
            caller.hear(&mut desk);
            assert_eq!(["a", "b"].map(|id| last_status(&caller, id)), ["4", "8"]);
        }

        let mut desk = desk.roll_back(&snapshot, 9);
        desk.line.uptime = desk.line.span(10);
        caller.log_on(&mut desk);
        caller.ask(&mut desk, &[&order("a", 1), &order("b", 2)]);
        assert_eq!(desk.keeper.working().len(), if is_sealed { 0 } else { 2 });
    }
}

#[test]
fn a_rejection_that_a_backup_had_put_off_comes_again_flagged() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    desk.ledger.is_down = true;
    assert!(caller.ask(&mut desk, &[&order("a", 0)]).is_empty());
    let backup = desk.backup();
    desk.ledger.is_down = false;
    desk.commit();
    let first = caller.hear(&mut desk);
    let mut desk = desk.restore(&backup, 10);
    caller.log_on(&mut desk);
    let all = of_type(&caller.engine.told, "8");
    assert_eq!(brief(&all, &[97]), ["8", "8|97=Y"]);
    assert_eq!(all[1].get(17), first[0].get(17));
}

/// A standby may have told the engine of them meanwhile.
#[test]
fn the_fills_of_an_order_and_of_a_block_from_before_a_pause_are_flagged_and_later_ones_are_not() {
    for more in ["|59=4", "|111=250"] {
        let mut desk = desk();
        let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
        let sent = |id: &str| order(id, 250).replace("|59=4", more);
        caller.ask(&mut desk, &[&sent("a")]);
        desk.now = desk.now + desk.line.span(9);
        desk.line.clock = desk.now;
        super::blocks::serve(&mut desk, 10..20);
        caller.ask(&mut desk, &[&sent("b")]);
        super::blocks::serve(&mut desk, 20..23);
        caller.hear(&mut desk);
        assert_eq!(brief(&of_type(&caller.engine.told, "F"), &[11, 97]), ["8|11=a|97=Y", "8|11=b"], "{more}");
    }
}
