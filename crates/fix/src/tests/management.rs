//! What an order management system does besides sending a fill-or-kill order.

use qm_account::{Grant, Role, Users};
use qm_client::{Report, TraderOutcome};
use qm_market::{Outcome, Slot, Status};

use super::conversations::{Caller, Desk, ME, brief, desk, order, request, settle};
use super::*;
use crate::dealer::Visitor;
use crate::engine::Habit;

const PROFILE: &str =
    "accounts = ['FUND-1']\ncurrency = 'USD'\nexchanges = ['XQMK']\n[asset.ACME]\nisin = 'US0000000001'";
const STATES: &[u32] = &[11, 41, 150, 39, 434, 102];

pub fn visitor(role: Role) -> Visitor {
    let users = Users::default();
    let user = users.identify(&users.issue(Grant { name: "oms".into(), role, uid: None }).unwrap().token, &[]).unwrap();
    Visitor { user, profile: Profile::from_toml(PROFILE, &Listing::example()).unwrap().into(), users }
}

pub fn call(desk: &mut Desk, name: &str, visitor: fn() -> Visitor) -> Caller {
    let mut caller = Caller::new(name, Habit::Asks);
    caller.visitor = visitor;
    caller.log_on(desk);
    caller
}

fn start() -> (Desk, Caller) {
    let mut desk = desk();
    let caller = call(&mut desk, "FUND", || visitor(Role::Trade));
    (desk, caller)
}

/// The day order "a", for one lot, has gone in slot 10.
pub fn resting() -> (Desk, Caller) {
    let (mut desk, mut caller) = start();
    caller.ask(&mut desk, &[&order("a", 1).replace("59=4", "59=0")]);
    desk.hear(Report::Queued(ME, Slot(10)));
    desk.sent(10);
    desk.hear(Report::Placed(Slot(10), vec![qm_client::Placed { trader: ME, receipts: 3 }]));
    caller.hear(&mut desk);
    (desk, caller)
}

pub fn no_quote(desk: &mut Desk, slot: u64) {
    let (order, outcome) = (request("a", 1).order(&desk.line.listing).ok(), Outcome::unfilled(Status::NoQuote));
    let label = Some(qm_client::Label::of("a"));
    desk.sent(slot);
    desk.settle(slot, |it| {
        it.traders.push(TraderOutcome { trader: ME, order, label, outcome, receipts: 7, statement: None })
    });
}

pub fn replace(id: &str, old: &str, size: u32) -> String {
    format!("G|41={old}{}", &order(id, size)[1..])
}

#[test]
fn an_orders_account_security_parties_and_route_are_checked_and_are_in_each_of_its_reports() {
    let (mut desk, mut caller) = start();
    let notes = "|1=FUND-1|15=USD|48=US0000000001|22=4|100=XQMK|453=2|448=ann|447=D|452=11|448=firm|447=D|452=1|115=CLIENT|50=desk";
    let whole = order("a", 1) + notes;
    for (nth, (from, to, cause)) in [
        ("FUND-1", "FUND-2", "Account (1) is FUND-2"),
        ("USD", "JPY", "Currency (15)"),
        ("XQMK", "XNYS", "ExDestination (100)"),
        ("US0000000001", "US0000000002", "SecurityID (48)"),
        ("ACME", "BOLT", "is ACME's"),
        ("|44=101.25", "", "Price (44)"),
        ("|38=1", "", "OrderQty (38)"),
    ]
    .into_iter()
    .enumerate()
    {
        let told = caller.ask(&mut desk, &[&whole.replace(from, to).replace("11=a", &format!("11={nth}"))]);
        assert_eq!(brief(&told, &[150, 128, 448]), ["8|150=8|128=CLIENT|448=ann"]);
        assert!(told[0].get(58).unwrap().contains(cause), "{cause}");
    }
    let mut told = caller.ask(&mut desk, &[&whole.replace("ACME", "[N/A]")]);
    let mut desk = desk.crash(11);
    settle(&mut desk, 10, Some(("a", 1)));
    told.extend(caller.log_on(&mut desk));
    let echo = "55=ACME|1=FUND-1|15=USD|48=US0000000001|30=XQMK|453=2|448=ann|128=CLIENT|57=desk";
    assert_eq!(
        brief(&told, &[150, 55, 1, 15, 48, 30, 453, 448, 128, 57]),
        ["A", "0", "F"].map(|it| format!("8|150={it}|{echo}"))
    );
    let ticket = qm_desk::Blotter::find(&desk.line, "a").unwrap();
    assert_eq!([ticket.user.unwrap(), ticket.session.unwrap()], ["oms", "FUND"]);
}

#[test]
fn a_rejection_names_each_field_that_is_wrong() {
    let (mut desk, mut caller) = start();
    let told = caller.ask(&mut desk, &[&(order("a", 1).replace("59=4", "59=1") + "|1=X|15=JPY|48=X|22=4|210=1")]);
    for tag in ["(1)", "(15)", "(48)", "(59)", "210"] {
        assert!(told[0].get(58).unwrap().contains(tag), "{tag}");
    }
}

#[test]
fn an_order_tries_for_as_long_as_its_time_in_force_says() {
    let until = format!("59=6|126={}", timestamp(desk().line.close(Slot(12)).unwrap()));
    for (force, tries, ending) in
        [("59=3", 1, "8|150=4|59=3"), (&*until, 3, "8|150=C|59=6"), ("59=0", 60, "8|150=0|59=0"), ("", 60, "8|150=0")]
    {
        let (mut desk, mut caller) = start();
        caller.ask(&mut desk, &[&order("a", 1).replace("59=4", force)]);
        (10..10 + tries).for_each(|slot| no_quote(&mut desk, slot));
        assert_eq!(brief(&caller.ask(&mut desk, &["0"]), &[150, 59]).last().unwrap(), ending);
        assert_eq!(desk.commands.len() as u64, tries + u64::from(tries == 60));
    }
}

#[test]
fn a_cancel_is_pending_and_then_ends_its_order_or_is_too_late() {
    for (fills, last) in
        [(false, &["8|11=x|41=a|150=4|39=4"][..]), (true, &["8|11=a|150=F|39=2", "9|11=x|41=a|39=2|434=1|102=0"])]
    {
        let (mut desk, mut caller) = resting();
        let told = caller.ask(&mut desk, &["F|11=x|41=a", "F|11=y|41=a", "F|11=z|41=none"]);
        assert_eq!(
            brief(&told, STATES),
            ["8|11=x|41=a|150=6|39=6", "9|11=y|41=a|39=6|434=1|102=3", "9|11=z|41=none|39=8|434=1|102=1"]
        );
        if fills {
            settle(&mut desk, 10, Some(("a", 1)))
        } else {
            no_quote(&mut desk, 10)
        }
        let mut desk = desk.crash(11);
        assert_eq!(brief(&caller.log_on(&mut desk), STATES), last);
        assert_eq!(brief(&caller.ask(&mut desk, &["F|11=w|41=a"]), &[102]), ["9|102=0"]);
    }
}

#[test]
fn the_report_of_an_order_that_is_cancelled_after_a_try_says_that_it_was_cancelled() {
    let (mut desk, mut caller) = resting();
    caller.ask(&mut desk, &["F|11=x|41=a"]);
    no_quote(&mut desk, 10);
    let told = brief(&caller.hear(&mut desk), &[58]);
    assert!(told[0].contains("it was cancelled, after a try in which"), "{told:?}");
}

#[test]
fn a_replace_is_pending_and_then_takes_the_orders_place_or_is_too_late() {
    let (replaced, late) =
        (["8|11=b|41=a|150=5|39=0", "8|11=b|150=F|39=2"], ["8|11=a|150=F|39=2", "9|11=b|41=a|39=2|434=2|102=0"]);
    for (fills, last) in [(false, replaced), (true, late)] {
        let (mut desk, mut caller) = resting();
        let told = caller.ask(&mut desk, &[&replace("bad", "a", 70_000), &replace("a", "a", 2), &replace("b", "a", 2)]);
        assert_eq!(
            brief(&told, STATES),
            ["9|11=bad|41=a|39=0|434=2|102=99", "9|11=a|41=a|39=0|434=2|102=6", "8|11=b|41=a|150=E|39=E"]
        );
        if fills {
            settle(&mut desk, 10, Some(("a", 1)))
        } else {
            no_quote(&mut desk, 10)
        }
        settle(&mut desk, 11, (!fills).then_some(("b", 2)));
        assert_eq!(brief(&caller.hear(&mut desk), STATES), last);
        assert!(caller.log_on(&mut desk).is_empty());
    }
}

#[test]
fn a_replace_that_a_backup_lacks_is_not_rejected_if_its_order_may_have_filled() {
    let (mut desk, mut caller) = resting();
    let backup = desk.backup();
    caller.ask(&mut desk, &[&replace("b", "a", 2)]);
    let mut desk = desk.restore(&backup, 13);
    let mut told = caller.log_on(&mut desk);
    (10..14).for_each(|slot| settle(&mut desk, slot, (slot == 11).then_some(("b", 2))));
    told.extend(caller.ask(&mut desk, &["F|11=x|41=b"]));
    told.retain(|it| it.get(11) != Some("a"));
    assert_eq!(
        brief(&told, &[11, 39]),
        ["8|11=b|39=A", "8|11=found:11:07070707|39=2", "B", "8|11=b|39=9", "9|11=x|39=9"]
    );
}

#[test]
fn a_mass_cancel_stops_the_orders_that_it_selects_unless_it_is_from_before_the_start() {
    let (mut desk, mut caller) = resting();
    let old = format!("q|11=old|530=7|43=Y|122={}", timestamp(desk.now - Duration::from_secs(60)));
    let told = caller.ask(&mut desk, &[&old, "q|11=m|530=1|55=NOPE", "q|11=n|530=7|54=2", "q|11=o|530=1|55=ACME"]);
    assert_eq!(brief(&told, &[531, 532, 533]), ["r|531=0|532=0", "r|531=0|532=1", "r|531=7|533=0", "r|531=1|533=1"]);
    no_quote(&mut desk, 10);
    assert_eq!(brief(&caller.hear(&mut desk), STATES), ["8|11=a|150=4|39=4"]);
}

#[test]
fn a_day_order_whose_void_slots_never_come_gets_no_trade_cancel_for_each_slot_of_the_day() {
    let (desk, mut caller) = resting();
    let mut desk = desk.crash(12);
    super::conversations::halt(&mut desk, 10);
    desk.line.uptime = desk.line.span(60);
    desk.commit();
    assert_eq!(brief(&caller.log_on(&mut desk), &[150]), [vec!["8|150=H"; 64], vec!["8|150=4", "B"]].concat());
}

#[test]
fn the_security_list_has_every_asset_or_the_one_that_is_named() {
    let (mut desk, mut caller) = start();
    let told =
        caller.ask(&mut desk, &["x|320=s|559=4", "x|320=s|559=0|55=BOLT", "x|320=s|559=0|55=NOPE", "x|320=s|559=2"]);
    let lists = ["y|560=0|146=2|55=ACME|48=US0000000001|15=USD", "y|560=0|146=1|55=BOLT|15=USD", "y|560=2", "y|560=1"];
    assert_eq!(brief(&told, &[560, 146, 55, 48, 15]), lists);
}

#[test]
fn a_delisted_asset_is_in_no_security_list_and_gets_no_quote_and_no_order() {
    let (mut desk, mut caller) = start();
    desk.hear(qm_account::testing::delisting(10));
    assert_eq!(brief(&caller.ask(&mut desk, &["x|320=s|559=4"]), &[146, 55]), ["y|146=1|55=BOLT"]);
    let told = caller.ask(&mut desk, &["R|131=q|146=1|55=ACME", &order("a", 1)]);
    assert_eq!(brief(&told, &[658, 103]), ["AG|658=1", "8|103=1"]);
    assert!(told.iter().all(|it| it.get(58).unwrap().contains("ACME is delisted")));
}

#[test]
fn a_drop_copy_hears_of_the_orders_of_every_door_even_while_it_is_away_and_can_change_none() {
    let (mut desk, _) = resting();
    let mut copy = call(&mut desk, "RISK", || visitor(Role::Read));
    let told = copy.ask(&mut desk, &[&order("x", 1), "F|11=x|41=a", &replace("x", "a", 2), "q|11=x|530=7"]);
    assert_eq!(brief(&told, &[380]), ["j|380=6"; 4]);
    desk.keeper.submit(&mut desk.line, desk.now, request("http", 2)).unwrap();
    desk.commit();
    settle(&mut desk, 10, Some(("a", 1)));
    settle(&mut desk, 11, Some(("http", 2)));
    let mut desk = desk.crash(12);
    let reports = ["a|150=F", "http|150=A", "http|150=0", "http|150=F"].map(|it| format!("8|11={it}|797=Y"));
    assert_eq!(brief(&copy.log_on(&mut desk), &[11, 150, 797]), reports);
}

#[test]
fn a_drop_copy_that_is_far_behind_gets_the_fills_in_the_order_of_their_slots() {
    let mut desk = desk();
    let mut copy = call(&mut desk, "RISK", || visitor(Role::Read));
    let patient = qm_api::OrderRequest { retry_slots: 9999, ..request("a", 1) };
    desk.keeper.submit(&mut desk.line, desk.now, patient).unwrap();
    let mut fills = Vec::from_iter((0..300).map(|nth| format!("o{nth}")));
    for (slot, id) in (10..).step_by(2).zip(&fills) {
        desk.keeper.submit(&mut desk.line, desk.now, request(id, 2)).unwrap();
        desk.commit();
        no_quote(&mut desk, slot);
        settle(&mut desk, slot + 1, Some((id, 2)));
    }
    settle(&mut desk, 610, Some(("a", 1)));
    fills.push("a".into());
    let told = [copy.log_on(&mut desk), copy.hear(&mut desk)].concat();
    let told = super::conversations::of_type(&told, "F");
    assert_eq!(Vec::from_iter(told.iter().map(|fill| fill.get(11).unwrap())), fills);
}

#[test]
fn a_drop_copy_takes_neither_a_trading_sessions_name_nor_its_reports() {
    let (mut desk, mut caller) = resting();
    let mut copies = ["FUND", "LATER"].map(|name| call(&mut desk, name, || visitor(Role::Read)));
    settle(&mut desk, 10, Some(("a", 1)));
    assert_eq!(brief(&copies[0].hear(&mut desk), &[11, 150, 797]), ["8|11=a|150=F|797=Y"]);
    assert_eq!(brief(&caller.log_on(&mut desk), &[11, 150, 797]), ["8|11=a|150=F"]);
    let mut later = call(&mut desk, "LATER", || visitor(Role::Trade));
    assert_eq!(brief(&later.ask(&mut desk, &[&order("b", 2)]), &[150]), ["8|150=A"]);
}

#[test]
fn drop_copies_use_up_none_of_the_trading_sessions() {
    let mut desk = desk();
    (0..8).for_each(|nth| _ = call(&mut desk, &nth.to_string(), || visitor(Role::Read)));
    let logon = Logon::read(&from_client("A|34=1|98=0|108=30", desk.now), "QUILLMARK", desk.now).unwrap();
    assert!(Conversation::open(&desk.line, logon, visitor(Role::Read), Decoder::default(), desk.now).is_err());
    for nth in 0..crate::tables::MAX_SESSIONS {
        assert!(call(&mut desk, &nth.to_string(), || visitor(Role::Trade)).engine.is_on);
    }
}

#[test]
fn a_session_hears_of_the_desks_halt_and_of_the_limit_that_its_order_breaks() {
    let (mut desk, mut caller) = start();
    std::fs::write(desk.folder.path().join("limits.toml"), "order_lots = 5").unwrap();
    desk.keeper.read_limits(&desk.line).unwrap();
    let refusal = caller.ask(&mut desk, &[&order("a", 6)]).remove(0);
    assert!(refusal.get(103) == Some("3") && refusal.get(58).unwrap().contains("order_lots = 5"));
    desk.keeper.halt(&mut desk.line, desk.now, "risk").unwrap();
    assert_eq!(brief(&caller.ask(&mut desk, &[&order("b", 5)]), &[150, 103]), ["B", "8|150=8|103=2"]);
}

#[test]
fn a_message_is_held_to_the_dictionary() {
    let mut rig = Rig::logged_on();
    for (number, (text, flaw)) in (2..).zip([
        ("0|999=x", "999|373=0"),
        ("0|55=ACME", "55|373=2"),
        ("D|115=", "115|373=4"),
        ("D|21=4", "21|373=5"),
        ("D|38=+200", "38|373=6"),
        ("D|126=20040415", "126|373=6"),
        ("*|", "35|373=11"),
        ("D|40=1|40=2", "40|373=13"),
        ("D|448=ann", "448|373=14"),
        ("D|453=2|448=ann|452=11", "453|373=16"),
    ]) {
        let text = text.replacen('|', &format!("|34={number}|"), 1);
        assert_eq!(rig.answers(&text), [format!("3|34={}|371={flaw}", number + 1)]);
    }
    assert_eq!(rig.answers("D|11=a|34=12"), ["3|34=13|371=34|373=14"]);
}

#[test]
fn a_message_that_comes_early_is_heard_once_the_gap_is_filled_unless_that_passes_over_it() {
    let mut rig = Rig::logged_on();
    assert!(!rig.passes("D|34=3|11=a") && !rig.passes("D|34=5|11=b") && rig.session.take_early(START).is_none());
    assert!(rig.passes("D|34=2"));
    let early = rig.session.take_early(START).unwrap();
    assert_eq!(rig.session.hear(Ok(early), START).unwrap().get(11), Some("a"));
    assert!(!rig.passes("4|34=4|123=Y|36=6") && rig.session.take_early(START).is_none());
}

#[test]
fn a_cancel_that_names_a_replaced_order_cancels_the_one_in_its_place() {
    let (mut desk, mut caller) = resting();
    caller.ask(&mut desk, &[&replace("b", "a", 2)]);
    no_quote(&mut desk, 10);
    caller.hear(&mut desk);
    assert_eq!(brief(&caller.ask(&mut desk, &["F|11=x|41=a"]), STATES), ["8|11=x|41=b|150=6|39=6"]);
    desk.hear(Report::Cancelled(ME, Slot(11)));
    assert_eq!(brief(&caller.hear(&mut desk), STATES), ["8|11=x|41=b|150=4|39=4"]);
}

#[test]
fn an_order_that_is_replaced_at_another_door_keeps_its_account_and_its_route() {
    let (mut desk, mut caller) = start();
    caller.ask(&mut desk, &[&order("a", 1).replace("59=4", "59=0|1=FUND-1|15=USD|115=CLIENT")]);
    let origin = qm_desk::Origin { replaces: Some("a".into()), ..Default::default() };
    desk.keeper.take(&mut desk.line, desk.now, request("b", 2), origin).unwrap();
    no_quote(&mut desk, 10);
    caller.hear(&mut desk);
    settle(&mut desk, 11, Some(("b", 2)));
    let fill = caller.hear(&mut desk).pop().unwrap();
    assert_eq!(brief(&[fill], &[11, 150, 1, 15, 128]), ["8|11=b|150=F|1=FUND-1|15=USD|128=CLIENT"]);
}

#[test]
fn a_day_order_has_the_daemons_day_whatever_the_clients_clock_shows() {
    const DAY_MS: u64 = 86_400_000;
    // Slot 85,400 closes at about midnight.
    for (slot, skew, days) in [(85_390, 20, 1), (85_410, -20, 2)] {
        let mut desk = desk().crash(slot);
        desk.line.uptime = Duration::from_secs(10);
        settle(&mut desk, slot, None);
        let mut caller = Caller::new("FUND", Habit::Asks);
        caller.skew = skew;
        caller.log_on(&mut desk);
        let day_order = order("a", 1).replace("59=4", "59=0|60=19700101-12:00:00");
        assert_eq!(brief(&caller.ask(&mut desk, &[&day_order]), &[150]), ["8|150=A"]);
        assert_eq!(qm_desk::Blotter::find(&desk.line, "a").unwrap().expires_ms, Some(days * DAY_MS - 1));
        assert_eq!(brief(&caller.ask(&mut desk, &[&(day_order + "|97=Y")]), &[150]), ["8|150=I"]);
    }
}

/// The session runs from 23:00 to 05:00 UTC.
#[test]
fn a_day_order_and_one_with_a_date_expire_at_the_venues_close() {
    let (account, make) = (qm_market::Account::Trader(conversations::ME), desk().make);
    let mut desk = conversations::Desk::with_hours(account, make, "AEDT-11", "Mon-Sun 10:00-16:00");
    settle(&mut desk, 9, None);
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    for (id, terms, hours) in [("a", "59=0", 5), ("b", "59=6|432=19700102", 29)] {
        let sent = order(id, 1).replace("59=4", terms);
        assert_eq!(brief(&caller.ask(&mut desk, &[&sent, &sent]), &[150]), ["8|150=A", "8|150=I"]);
        assert_eq!(qm_desk::Blotter::find(&desk.line, id).unwrap().expires_ms, Some(hours * 3_600_000 - 1));
    }
}

/// Format 4 ended each at midnight UTC, whatever the venue's hours.
#[test]
fn a_day_order_or_block_that_was_given_another_close_is_the_same_when_it_is_resent() {
    let (account, make) = (qm_market::Account::Trader(conversations::ME), desk().make);
    let mut desk = conversations::Desk::with_hours(account, make, "AEDT-11", "Mon-Sun 10:00-16:00");
    settle(&mut desk, 9, None);
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    let all = [("", 1), ("59=0", 1), ("59=6|432=19700102", 2), ("59=0|111=1", 1), ("59=6|432=19700102|111=1", 2)];
    for (nth, (terms, days)) in all.into_iter().enumerate() {
        let (id, expires) = (nth.to_string(), Some(Time(days * qm_account::line::DAY_US - 1)));
        let sent = order(&id, 2).replace("59=4", terms);
        let (request, line, now) = (request(&id, 2), &mut desk.line, desk.now);
        if terms.contains("111") {
            let block =
                crate::blocks::Slicing { largest: Some(1.into()), smallest: None, is_spread: false }.of(request);
            desk.keeper.take_parent(line, now, block, qm_desk::ParentOrigin { expires, ..Default::default() }).unwrap();
        } else {
            desk.keeper.take(line, now, request, qm_desk::Origin { expires, ..Default::default() }).unwrap();
        }
        desk.line.changes.push(crate::tables::NOTES.put(&id, 0, &crate::notes::Notes::of(&message(&sent))));
        desk.commit();
        let others = [terms.replace("0102", "0103").replace("59=0", "59=6|432=19700103"), "59=4".into()];
        let others = others.iter().filter(|it| !it.is_empty()).map(|terms| order(&id, 2).replace("59=4", terms));
        assert_eq!(brief(&caller.ask(&mut desk, &[&sent]), &[150, 103]), ["8|150=I"], "{terms}");
        others.for_each(|other| assert_eq!(brief(&caller.ask(&mut desk, &[&other]), &[150, 103]), ["8|150=8|103=6"]));
    }
}
