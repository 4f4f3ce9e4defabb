//! Whole conversations, at a desk with real records, whose client's reports and clock are in the test's hands.

use qm_account::label::session_mark;
use qm_api::{Code, OrderRequest};
use qm_client::{Label, Life, Report, TraderOutcome};
use qm_desk::{Blotter, DeskCalls};
use qm_market::{Account, Fill, Order, Outcome, Price, Slot, Status, TraderId};
use qm_migrate::testing::Succeeding;
use qm_protocol::{Halt, RelayId};

use super::*;
use crate::engine::{Engine, Habit};
use crate::tables::SESSIONS;

pub type Desk = qm_account::testing::Rig<Blotter>;

pub const ME: TraderId = TraderId(0);
pub const FILLED: Outcome = Outcome { status: Status::Filled, fill: Some(Fill { price: Price(10_010) }) };
const SECOND: Duration = Duration::from_secs(1);

/// It has sent for slot 9, and its next order goes in slot 10.
pub fn desk() -> Desk {
    let mut desk = Desk::new(Account::Trader(ME), |line| {
        take_over_journal(line).unwrap();
        Blotter::load(ME, line).unwrap()
    });
    desk.line.uptime = 10 * SECOND;
    settle(&mut desk, 9, None);
    desk
}

pub fn order(id: &str, size: u32) -> String {
    format!("D|11={id}|55=ACME|54=1|38={size}|40=2|44=101.25|59=4")
}

fn status(id: &str) -> String {
    format!("H|11={id}|55=ACME|54=1")
}

pub fn request(id: &str, size: u32) -> OrderRequest {
    OrderRequest {
        id: id.into(),
        side: Side::Buy,
        size: size.into(),
        symbol: "ACME".into(),
        limit: "101.25".into(),
        retry_slots: 0,
    }
}

/// The slot held cover, or FUND's order with this id and size, which filled.
pub fn settle(desk: &mut Desk, slot: u64, filled: Option<(&str, u32)>) {
    let order: Option<Order> = filled.map(|(id, size)| request(id, size).order(&desk.line.listing).unwrap());
    let (label, outcome) = (
        filled.map(|(id, _)| Label::of(id).with_mark(session_mark("FUND"))),
        filled.map_or(Outcome::unfilled(Status::Cover), |_| FILLED),
    );
    desk.settle(slot, |it| {
        it.traders.push(TraderOutcome { trader: ME, order, label, outcome, receipts: 7, statement: None })
    });
}

pub fn halt(desk: &mut Desk, void_from: u64) {
    desk.hear(Report::Halted(Halt { void_from: Slot(void_from) }));
}

/// An engine, and the daemon's end of its line.
pub struct Caller {
    pub engine: Engine,
    conversation: Option<Conversation>,
    /// How far its clock is ahead of the desk's, in seconds.
    pub skew: i64,
    /// What the daemon writes is lost.
    is_deaf: bool,
    pub visitor: fn() -> dealer::Visitor,
}

impl Caller {
    pub fn new(name: &str, habit: Habit) -> Self {
        Self {
            engine: Engine::new(name, habit),
            conversation: None,
            skew: 0,
            is_deaf: false,
            visitor: Default::default,
        }
    }

    pub fn logged_on(desk: &mut Desk, name: &str, habit: Habit) -> Self {
        let mut caller = Self::new(name, habit);
        caller.log_on(desk);
        caller
    }

    fn clock(&self, desk: &Desk) -> Time {
        Time(desk.now.0.saturating_add_signed(1_000_000 * self.skew))
    }

    fn connect(&mut self, desk: &Desk) {
        let logon = Logon::read(&self.engine.log_on("108=30", self.clock(desk)), "QUILLMARK", desk.now).unwrap();
        self.conversation =
            Some(Conversation::open(&desk.line, logon, (self.visitor)(), Decoder::default(), desk.now).unwrap());
        self.is_deaf = false;
    }

    /// An engine that finds the daemon's number too low hangs up, and calls again.
    pub fn log_on(&mut self, desk: &mut Desk) -> Vec<Message> {
        self.connect(desk);
        let told = self.hear(desk);
        if !self.engine.hangs_up {
            return told;
        }
        self.connect(desk);
        self.hear(desk)
    }

    /// Gives turns until neither side has more to say. It gives what the engine's application was told.
    pub fn hear(&mut self, desk: &mut Desk) -> Vec<Message> {
        let (before, clock) = (self.engine.told.len(), self.clock(desk));
        while let Some(conversation) = &mut self.conversation {
            conversation.feed(&std::mem::take(&mut self.engine.outbox));
            let (bytes, next) = conversation.turn(&mut desk.keeper, &mut desk.line, desk.now).unwrap();
            desk.commit();
            if !self.is_deaf {
                self.engine.read(&bytes, clock);
            }
            match next {
                Next::Close => self.conversation = None,
                Next::Read if self.engine.outbox.is_empty() => break,
                Next::Pause => break,
                _ => {}
            }
        }
        self.engine.told[before..].to_vec()
    }

    pub fn ask(&mut self, desk: &mut Desk, texts: &[&str]) -> Vec<Message> {
        texts.iter().for_each(|text| self.engine.send(text, self.clock(desk)));
        self.hear(desk)
    }
}

pub fn brief(messages: &[Message], tags: &[u32]) -> Vec<String> {
    messages.iter().map(|message| show(message, tags)).collect()
}

pub fn of_type(messages: &[Message], what: &str) -> Vec<Message> {
    messages.iter().filter(|message| message.get(150) == Some(what)).cloned().collect()
}

/// The order "a" has filled in slot 10, and that report has been lost in flight.
fn lose_a_fill(habit: Habit) -> (Desk, Caller) {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", habit);
    caller.ask(&mut desk, &[&order("a", 1)]);
    desk.hear(Report::Queued(ME, Slot(10)));
    desk.hear(Report::Placed(Slot(10), vec![qm_client::Placed { trader: ME, receipts: 3 }]));
    caller.hear(&mut desk);
    caller.is_deaf = true;
    settle(&mut desk, 10, Some(("a", 1)));
    assert!(caller.hear(&mut desk).is_empty());
    (desk, caller)
}

#[test]
fn a_fill_that_is_lost_in_flight_reaches_an_engine_of_any_habit_once() {
    for (habit, flag) in [(Habit::Asks, "43=Y|97=Y"), (Habit::Expects, "43=Y|97=Y"), (Habit::Resets, "97=Y")] {
        let (mut desk, mut caller) = lose_a_fill(habit);
        assert_eq!(brief(&caller.log_on(&mut desk), &[11, 150, 43, 97]), [format!("8|11=a|150=F|{flag}")]);
        assert!(caller.log_on(&mut desk).is_empty(), "{habit:?}");
    }
}

#[test]
fn a_lost_fill_reaches_an_engine_that_has_counted_a_logout_in_its_place() {
    let (mut desk, mut caller) = lose_a_fill(Habit::Asks);
    let next_out = std::mem::replace(&mut caller.engine.next_out, 1);
    caller.connect(&desk);
    assert!(caller.hear(&mut desk).is_empty() && caller.engine.hangs_up);
    caller.engine.next_out = next_out;
    assert_eq!(brief(&caller.log_on(&mut desk), &[11, 150, 97]), ["8|11=a|150=F|97=Y"]);
}

#[test]
fn a_logon_on_an_open_line_starts_the_numbers_again() {
    let (mut desk, mut caller) = lose_a_fill(Habit::Resets);
    let logon = caller.engine.log_on("108=30", desk.now);
    (caller.engine.outbox, caller.is_deaf) = (logon.encode(), false);
    assert_eq!(brief(&caller.hear(&mut desk), &[34, 150, 97]), ["8|34=3|150=F|97=Y"]);
    assert_eq!(brief(&caller.ask(&mut desk, &[&status("a")]), &[150, 39]), ["8|150=I|39=2"]);
}

#[test]
fn an_engine_gets_in_at_its_second_try_however_old_the_records_are() {
    let mut desk = desk();
    let (mut caller, backup) = (Caller::logged_on(&mut desk, "FUND", Habit::Asks), desk.backup());
    caller.ask(&mut desk, &["1|112=x"; 100]);
    let mut desk = desk.restore(&backup, 9);
    caller.log_on(&mut desk);
    assert_eq!(brief(&caller.ask(&mut desk, &[&order("a", 1)]), &[150]), ["8|150=A"]);
}

#[test]
fn a_fill_has_the_time_of_its_slot_whenever_it_is_told() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    caller.ask(&mut desk, &[&order("a", 1)]);
    settle(&mut desk, 10, Some(("a", 1)));
    let traded = timestamp(desk.line.timetable.unwrap().schedule.close(Slot(10)));
    let mut desk = desk.crash(100_000);
    desk.line.timetable = None;
    let told = [of_type(&caller.log_on(&mut desk), "F"), caller.ask(&mut desk, &[&status("a")])].concat();
    assert_eq!(brief(&told, &[150, 60]), ["F", "I"].map(|what| format!("8|150={what}|60={traded}")));
}

#[test]
fn a_quote_has_only_the_sides_that_the_traders_own_fills_have_shown() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    let asked = ["R|131=q|146=1|55=ACME|38=1", "R|131=q|146=1|55=ACME|38=1|54=2", "R|131=q|146=1|55=ACME|38=60000"];
    let tags = [658, 132, 133, 134, 135];
    assert_eq!(brief(&caller.ask(&mut desk, &asked), &tags), ["AG|658=8"; 3]);
    caller.ask(&mut desk, &[&order("a", 1)]);
    settle(&mut desk, 10, Some(("a", 1)));
    caller.hear(&mut desk);
    assert_eq!(brief(&caller.ask(&mut desk, &asked), &tags), ["S|133=100.10|135=1", "AG|658=8", "AG|658=8"]);
}

#[test]
fn a_rejection_is_the_ending_of_its_id_in_every_session_at_every_door_and_in_every_life() {
    let mut desk = desk();
    let [mut main, mut standby] = ["MAIN", "STANDBY"].map(|name| Caller::logged_on(&mut desk, name, Habit::Resets));
    let (original, resend) = (order("a", 1), format!("{}|97=Y|60={}", order("a", 1), timestamp(desk.now)));
    // The resend overtakes the original.
    desk.hear(Report::Link(RelayId(0), false));
    assert_eq!(brief(&standby.ask(&mut desk, &[&resend]), &[150, 103]), ["8|150=I", "8|150=8|103=2"]);
    desk.hear(Report::Link(RelayId(0), true));
    assert_eq!(brief(&main.ask(&mut desk, &[&original, &resend]), &[150, 103]), ["8|150=8|103=2"; 2]);
    // These come in one read.
    let mistyped = [&order("b", 2).replace("ACME", "ACNE")[..], &order("b", 2)];
    assert_eq!(brief(&main.ask(&mut desk, &mistyped), &[150, 103]), ["8|150=8|103=1"; 2]);

    let mut desk = desk.crash(9);
    main.log_on(&mut desk);
    let by_the_engine = format!("{original}|43=Y|122={}", timestamp(desk.now));
    let told = main.ask(&mut desk, &[&original, &resend, &by_the_engine, &order("a", 9), &status("a")]);
    assert_eq!(brief(&told, &[39, 103]), ["8|39=8|103=2"; 5]);
    let over_http = desk.keeper.submit(&mut desk.line, desk.now, request("a", 1));
    assert_eq!((over_http.err().map(|problem| problem.code), desk.line.mark.entries), (Some(Code::IdInUse), 0));
    assert_eq!(brief(&main.ask(&mut desk, &[&resend.replace("11=a", "11=c")]), &[150]), ["8|150=A"]);
}

#[test]
fn a_turn_that_never_reaches_the_disk_leaves_neither_its_order_nor_its_number() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    caller.engine.send(&order("a", 1), desk.now);
    let conversation = caller.conversation.as_mut().unwrap();
    conversation.feed(&caller.engine.outbox);
    conversation.turn(&mut desk.keeper, &mut desk.line, desk.now).unwrap();
    let mut desk = desk.crash(9);
    let next_in = SESSIONS.get(&desk.line.store, "FUND", 0).unwrap().unwrap().numbers.next_in;
    assert_eq!((next_in + 1, desk.line.mark.entries), (caller.engine.next_out, 0));
    assert_eq!(brief(&caller.log_on(&mut desk), &[11, 150]), ["8|11=a|150=A"]);
}

#[test]
fn a_flood_waits_its_turn_and_is_told_so_once_in_each_second() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    desk.line.uptime += SECOND;
    let told = [caller.ask(&mut desk, &["V"; 250]), caller.hear(&mut desk)].concat();
    assert_eq!(brief(&told, &[]), [vec!["j"; 200], vec!["B"]].concat());
    desk.line.uptime += SECOND;
    assert_eq!(brief(&caller.hear(&mut desk), &[]), ["j"; 50]);
}

/// The ids sort the other way round from their slots.
fn fill_three(desk: &mut Desk, caller: &mut Caller) {
    caller.ask(desk, &[&order("c", 1), &order("b", 2), &order("a", 3)]);
    (1..).zip(["c", "b", "a"]).for_each(|(size, id)| settle(desk, 9 + u64::from(size), Some((id, size))));
}

#[test]
fn a_client_that_comes_back_is_told_of_endings_in_the_order_of_their_slots() {
    for first in ["0", &order("a", 3)] {
        let mut desk = desk();
        let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
        fill_three(&mut desk, &mut caller);
        caller.connect(&desk);
        caller.engine.is_on = true;
        assert_eq!(brief(&of_type(&caller.ask(&mut desk, &[first]), "F"), &[11]), ["8|11=c", "8|11=b", "8|11=a"]);
    }
}

/// "c" is proved, and so no longer watched. The first message repeats an order.
#[test]
fn a_client_that_comes_back_after_a_halt_is_told_once_of_each_fill_that_is_undone() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    fill_three(&mut desk, &mut caller);
    desk.hear(Report::Proved(Slot(10)));
    let fills = of_type(&caller.hear(&mut desk), "F");
    halt(&mut desk, 10);
    caller.connect(&desk);
    caller.engine.is_on = true;
    let told =
        [caller.ask(&mut desk, &[&order("a", 3)]), caller.ask(&mut desk, &[&status("a")]), caller.log_on(&mut desk)];
    let undone = fills.iter().map(|fill| {
        let [id, name, size] = [11, 17, 32].map(|tag| fill.get(tag).unwrap());
        format!("8|11={id}|19={name}|32={size}|31=100.10|39=4|14=0")
    });
    assert_eq!(brief(&of_type(&told.concat(), "H"), &[11, 19, 32, 31, 39, 14]), Vec::from_iter(undone));
    assert_eq!((fills.len(), of_type(&told.concat(), "4").len()), (3, 0));
    assert!(told[0].iter().any(|news| news.kind == "B" && news.get(58).unwrap().contains("slot 10 or later is void")));
}

#[test]
fn a_void_fill_that_was_never_reported_gets_a_trade_cancel_and_then_canceled() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    caller.ask(&mut desk, &[&order("a", 1)]);
    settle(&mut desk, 10, Some(("a", 1)));
    halt(&mut desk, 10);
    let (ticket, slot) = (Blotter::find(&desk.line, "a").unwrap(), format!("{}-10", desk.line.alias(Slot(0))));
    let undone = format!("8|17={slot}-void|19={slot}-end|150=H|39=4|14=0|32=1");
    let canceled = format!("8|17=1-{}-canceled|150=4|39=4|14=0", ticket.taken_ms);
    assert_eq!(brief(&caller.hear(&mut desk), &[17, 19, 150, 39, 14, 32]), [&undone, &canceled, "B"]);
    assert_eq!(brief(&caller.log_on(&mut desk), &[]), ["B"]);
    assert_eq!(brief(&Caller::new("FUN", Habit::Asks).log_on(&mut desk), &[]), ["B"]);
}

/// The engine has had the fill of "a" in slot 10, whose ExecID this gives. The records are a backup from before it.
fn restore_behind_a_fill(habit: Habit, has_the_order: bool) -> (Desk, Caller, String) {
    let mut desk = desk();
    let (mut caller, mut backup) = (Caller::logged_on(&mut desk, "FUND", habit), desk.backup());
    caller.ask(&mut desk, &[&order("a", 1)]);
    if has_the_order {
        backup = desk.backup();
    }
    settle(&mut desk, 10, Some(("a", 1)));
    let name = of_type(&caller.hear(&mut desk), "F")[0].get(17).unwrap().to_owned();
    (desk.restore(&backup, 13), caller, name)
}

#[test]
fn a_fill_that_a_backup_lacks_gets_a_trade_cancel_whenever_the_halt_is_heard_of() {
    for (habit, has_the_order) in
        [Habit::Asks, Habit::Expects, Habit::Resets].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for is_halt_first in [false, true] {
            let (mut desk, mut caller, name) = restore_behind_a_fill(habit, has_the_order);
            let mut told = caller.log_on(&mut desk);
            for halts in [is_halt_first, !is_halt_first] {
                if halts {
                    halt(&mut desk, 10)
                } else {
                    settle(&mut desk, 10, Some(("a", 1)))
                }
                told.extend(caller.hear(&mut desk));
            }
            let cancels = of_type(&told, "H").into_iter().filter(|cancel| cancel.get(19) == Some(&name));
            assert_eq!(cancels.count(), 1, "{habit:?}, {has_the_order}, {is_halt_first}");
            let answer = caller.ask(&mut desk, &[&status("a")]).remove(0);
            assert!(matches!(answer.get(39), Some("4" | "8")), "{}", show(&answer, &[39, 58]));
        }
    }
}

#[test]
fn a_void_fill_that_a_backup_lacks_gets_one_trade_cancel_at_the_successor() {
    for (has_the_order, is_read) in [(true, false), (true, true), (false, true)] {
        let ((desk, mut caller, name), mut halted) =
            (restore_behind_a_fill(Habit::Asks, has_the_order), qm_account::testing::estate(8, 13));
        halted.end.void_from = Some(Slot(9));
        let mut desk = desk.succeed(halted, false);
        if is_read {
            let order = request("a", 1).order(&desk.line.listing).unwrap();
            let fill = qm_account::testing::missed(10, "trader", serde_json::json!((order, Label::of("a"), FILLED)));
            desk = desk.take_in(&[serde_json::json!({"refused": 9..10}), fill, serde_json::json!({"refused": 11..13})]);
        }
        let told = [caller.log_on(&mut desk), caller.hear(&mut desk)].concat();
        let cancels = told.iter().filter(|report| report.get(150) == Some("H") && report.get(19) == Some(&name));
        assert_eq!(cancels.count(), 1, "{has_the_order}, {is_read}");
    }
}

#[test]
fn a_fill_that_a_backup_lacks_is_told_under_the_exec_id_that_it_had() {
    let (mut desk, mut caller, name) = restore_behind_a_fill(Habit::Asks, false);
    let mut told = caller.log_on(&mut desk);
    (10..14).for_each(|slot| settle(&mut desk, slot, (slot == 10).then_some(("a", 1))));
    told.extend(caller.hear(&mut desk));
    let found = format!("8|11=found:10:07070707|150=F|39=2|17={name}|97=Y");
    assert_eq!(brief(&told, &[11, 150, 39, 17, 97]), ["8|11=a|150=I|39=A|17=0", &found, "B", "8|11=a|150=I|39=9|17=0"]);
}

/// The records had "a" and "b" working. "a" ended before the halt, and "d" is this life's own.
#[test]
fn an_earlier_lifes_order_that_a_halt_has_ended_unread_gets_a_trade_cancel() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    caller.ask(&mut desk, &[&order("a", 1)]);
    desk.sent(11);
    caller.ask(&mut desk, &[&order("b", 2)]);
    let mut desk = desk.crash(14);
    (10..12).for_each(|slot| settle(&mut desk, slot, None));
    caller.log_on(&mut desk);
    caller.ask(&mut desk, &[&order("d", 3)]);
    halt(&mut desk, 12);
    caller.hear(&mut desk);
    let endings = Vec::from_iter(caller.engine.told.iter().filter(|report| reports::is_ending(report)).cloned());
    let cancel = |slot| format!("8|11=b|150=H|19={}-{slot}-end", desk.line.alias(Slot(0)));
    assert_eq!(
        brief(&endings, &[11, 150, 19]),
        ["8|11=a|150=4", &cancel(12), &cancel(13), "8|11=b|150=4", "8|11=d|150=4"]
    );
    assert_eq!(std::collections::BTreeSet::from_iter(brief(&endings, &[17])).len(), endings.len());
}

#[test]
fn an_earlier_lifes_order_gets_a_trade_cancel_if_only_its_spare_slot_is_void() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    caller.ask(&mut desk, &[&order("a", 1)]);
    let mut desk = desk.crash(14);
    settle(&mut desk, 10, None);
    halt(&mut desk, 11);
    let undone = format!("8|11=a|150=H|19={}-11-end", desk.line.alias(Slot(0)));
    assert_eq!(brief(&caller.log_on(&mut desk), &[11, 150, 19]), [&undone, "8|11=a|150=4", "B"]);
}

/// The desk has run for ten seconds, and its records are a backup that has only the order "kept".
#[test]
fn an_order_that_an_earlier_life_may_have_called_canceled_is_not_taken_when_it_is_resent() {
    for skew in [100, -15] {
        let (mut desk, mut caller) = (desk(), Caller { skew, ..Caller::new("FUND", Habit::Asks) });
        desk.keeper.submit(&mut desk.line, desk.now, request("kept", 2)).unwrap();
        desk.commit();
        caller.log_on(&mut desk);
        let now = caller.clock(&desk);
        let resent = |first: Time| format!("43=Y|122={}", timestamp(first));
        let (stale, taken) = ("8|150=8|103=8", "8|150=A");
        let cases = [
            ("kept", 0, resent(now - 100 * SECOND), "8|150=I"),
            ("canceled", 0, resent(now - 100 * SECOND), stale),
            ("by-the-application", 0, format!("97=Y|60={}", timestamp(now - 100 * SECOND)), stale),
            ("lost-in-this-life", 0, resent(now - 5 * SECOND), taken),
            ("lost-since-the-logon", 15, resent(now), taken),
            ("fresh", 0, String::new(), taken),
        ];
        for (size, (id, later, more, wanted)) in (2..).zip(cases) {
            caller.skew = skew + later;
            let answer = caller.ask(&mut desk, &[&format!("{}|{more}", order(id, size))]).remove(0);
            assert_eq!(show(&answer, &[150, 103]), wanted, "{id}: {:?}", answer.get(58));
            let is_had = wanted != stale;
            assert_eq!(
                (answer.get(37) != Some("NONE"), Blotter::find(&desk.line, id).is_ok()),
                (is_had, is_had),
                "{id}"
            );
        }
    }
}

#[test]
fn no_order_is_called_rejected_or_unknown_until_the_desk_knows_that_it_has_not_traded() {
    let mut desk = desk().crash(11);
    desk.line.uptime = 10 * SECOND;
    let life = Life { trader: ME, began: Slot(11), cleared_from: Slot(11), is_own: true };
    [Report::Bounded(Slot(11)), Report::Cleared(Slot(11)), Report::Life(life)].into_iter().for_each(|it| desk.hear(it));
    let (mut caller, now) = (Caller::logged_on(&mut desk, "FUND", Habit::Asks), desk.now);
    let resent = |id: &str, age: u32| format!("{}|43=Y|122={}", order(id, 250), timestamp(now - age * SECOND));
    let mut exchange = |desk: &mut Desk, sent: &[&str]| brief(&caller.ask(desk, sent), &[11, 150, 39, 103]);
    let told = exchange(&mut desk, &[&resent("a", 1), &resent("b", 1), &resent("c", 600), &status("d")]);
    assert_eq!(told, ["a", "b", "c", "d"].map(|id| format!("8|11={id}|150=I|39=A")));

    settle(&mut desk, 10, Some(("a", 250)));
    let known = ["8|11=a|150=I|39=9", "8|11=d|150=I|39=8|103=5", "8|11=b|150=8|39=8|103=2", "8|11=c|150=8|39=8|103=8"];
    assert_eq!(exchange(&mut desk, &[]), [&["8|11=found:10:07070707|150=F|39=2", "B"][..], &known].concat());
    assert_eq!(exchange(&mut desk, &[&status("a"), &resent("a", 1), &resent("a", 600)]), [known[0]; 3]);
    let mistyped = |id: &str| resent(id, 1).replace("ACME", "ACNE");
    assert_eq!(exchange(&mut desk, &[&mistyped("a"), &mistyped("e")]), [known[0], "8|11=e|150=8|39=8|103=1"]);
    assert_eq!(exchange(&mut desk, &[&resent("a", 100)]), [known[0]]);
}

#[test]
fn every_order_that_a_backup_lacks_gets_its_answer_however_many_there_are() {
    let mut desk = desk();
    let (mut caller, backup) = (Caller::logged_on(&mut desk, "FUND", Habit::Asks), desk.backup());
    // The daemon's answers are lost, and only the last order has filled.
    let ids = Vec::from_iter((0..150).map(|nth| format!("o{nth}")));
    (1..).zip(&ids).for_each(|(size, id)| caller.engine.send(&order(id, size), desk.now));
    let mut desk = desk.restore(&backup, 20);
    desk.hear(Report::Bounded(Slot(20)));
    assert_eq!(brief(&caller.log_on(&mut desk), &[150, 39]), ["8|150=I|39=A"; 150]);

    let mut desk = desk.crash(20);
    (10..21).for_each(|slot| settle(&mut desk, slot, (slot == 10).then_some(("o149", 150))));
    let mut told = brief(&caller.log_on(&mut desk), &[11, 150, 39]);
    let mut due = Vec::from_iter(ids[..149].iter().map(|id| format!("8|11={id}|150=8|39=8")));
    due.extend(["8|11=found:10:07070707|150=F|39=2", "8|11=o149|150=I|39=9", "B"].map(str::to_owned));
    [&mut told, &mut due].into_iter().for_each(|reports| reports.sort());
    assert_eq!(told, due);
    assert!(caller.log_on(&mut desk).is_empty());
}

#[test]
fn a_daemon_that_was_resumed_rejects_no_resend_that_may_have_filled_in_the_slots_it_lacks() {
    let mut desk = desk().crash(20);
    [Report::Bounded(Slot(20)), Report::Missing(Slot(10)..Slot(20))].into_iter().for_each(|report| desk.hear(report));
    settle(&mut desk, 20, None);
    desk.line.waive_doubts();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    let resent = format!("{}|43=Y|122={}", order("a", 1), timestamp(desk.now - 10 * SECOND));
    let told = caller.ask(&mut desk, &[&resent, &order("b", 2)]);
    assert_eq!(brief(&told, &[11, 150, 39]), ["8|11=a|150=I|39=A", "8|11=b|150=A|39=A"]);
}

const HABITS: [Habit; 3] = [Habit::Asks, Habit::Expects, Habit::Resets];

#[test]
fn an_engine_that_resets_gets_a_fill_that_a_backup_lacks_without_asking() {
    for has_the_session in [true, false] {
        let mut desk = desk();
        let older = desk.backup();
        let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Resets);
        let backup = if has_the_session { desk.backup() } else { older };
        caller.ask(&mut desk, &[&order("a", 1)]);
        let mut desk = desk.restore(&backup, 13);
        (10..14).for_each(|slot| settle(&mut desk, slot, (slot == 10).then_some(("a", 1))));
        let mut desk = desk.crash(14);
        let fill = format!("8|11=found:10:07070707|150=F|17={}-10-end|97=Y", desk.line.alias(Slot(0)));
        assert_eq!(brief(&caller.log_on(&mut desk), &[11, 150, 17, 97]), [&fill, "B"]);
        assert!(caller.log_on(&mut desk).is_empty());
        let mut desk = desk.crash(8 * 86_400);
        assert!(Caller::new("NEW", Habit::Resets).log_on(&mut desk).is_empty());
    }
}

#[test]
fn a_backup_flags_every_report_that_it_makes_again() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Resets);
    caller.ask(&mut desk, &[&order("a", 1)]);
    let backup = desk.backup();
    settle(&mut desk, 10, Some(("a", 1)));
    assert_eq!(brief(&caller.hear(&mut desk), &[150, 97]), ["8|150=0", "8|150=F"]);
    let mut desk = desk.restore(&backup, 13);
    settle(&mut desk, 10, Some(("a", 1)));
    let mut told = caller.log_on(&mut desk);
    told.retain(|report| report.get(11) == Some("a"));
    assert_eq!(brief(&told, &[150, 97]), ["8|150=0|97=Y", "8|150=F|97=Y"]);
}

/// What an engine is told of "a" when it resends that to a backup which lacks it, and what it had been told.
fn resend_to_a_backup(habit: Habit, status: Status, is_carried: bool) -> [Message; 2] {
    let end = |desk: &mut Desk, is_remembered: bool| {
        let order =
            request("a", 1).order(&desk.line.listing).ok().filter(|_| is_remembered || status != Status::Missed);
        let (label, outcome) = (Some(Label::of("a")), Outcome::unfilled(status));
        let own = TraderOutcome { trader: ME, order, label, outcome, receipts: 0, statement: None };
        desk.settle(10, |it| it.traders.push(own));
    };
    let mut desk = desk();
    let (mut caller, backup) = (Caller::logged_on(&mut desk, "FUND", habit), desk.backup());
    let resend = format!("{}|97=Y|60={}", order("a", 1), timestamp(desk.now));
    caller.ask(&mut desk, &[&order("a", 1)]);
    end(&mut desk, true);
    let (before, retired) = (caller.hear(&mut desk).pop().unwrap(), desk.retired.pop().filter(|_| is_carried));
    let mut desk = desk.restore(&backup, 13);
    end(&mut desk, false);
    retired.into_iter().for_each(|label| desk.carries(11, label));
    (11..14).for_each(|slot| settle(&mut desk, slot, None));
    let mut told = [caller.log_on(&mut desk), caller.ask(&mut desk, &[&resend, &self::status("a")])].concat();
    told.retain(|it| it.get(11) == Some("a"));
    assert!(reports::is_ending(&before) && !told.iter().any(reports::is_ending), "it has a second ending");
    assert!(told.iter().all(|it| it.get(39) == told[0].get(39)));
    [told.remove(0), before]
}

#[test]
fn an_order_that_a_backup_lacks_gets_its_status_and_no_second_ending_when_it_is_resent() {
    for habit in HABITS {
        for status in [Status::NoQuote, Status::Busy, Status::Unfunded] {
            let [after, before] = resend_to_a_backup(habit, status, false);
            assert_eq!(after.get(39), before.get(39), "{habit:?}, {status:?}");
        }
        assert_eq!(show(&resend_to_a_backup(habit, Status::Missed, false)[0], &[150, 14, 151]), "8|150=I|14=0|151=0");
    }
}

/// The next slot's cover has retired its id.
#[test]
fn an_order_that_a_backup_lacks_and_no_slot_held_keeps_its_status() {
    let [after, before] = resend_to_a_backup(Habit::Asks, Status::Missed, true);
    assert_eq!(after.get(39), before.get(39), "its status has changed");
}

/// The answer to a rejected order that comes again with no flag, at a backup that lacks the rejection.
fn repeat_a_rejected_order(keeps_its_time: bool, is_carried: bool) -> Vec<String> {
    let mut desk = desk();
    let (mut caller, backup) = (Caller::logged_on(&mut desk, "FUND", Habit::Resets), desk.backup());
    let (dated, made) = (|id, size, time| format!("{}|60={}", order(id, size), timestamp(time)), desk.now);
    desk.hear(Report::Link(RelayId(0), false));
    assert_eq!(brief(&caller.ask(&mut desk, &[&dated("a", 1, made)]), &[39]), ["8|39=A", "8|39=8"]);
    let retired = desk.retired.pop().filter(|_| is_carried);
    let mut desk = desk.restore(&backup, 30);
    retired.into_iter().for_each(|label| desk.carries(10, label));
    (10..31).for_each(|slot| settle(&mut desk, slot, None));
    caller.log_on(&mut desk);
    let others = [dated("fresh", 2, desk.now), dated("staged", 3, made - 600 * SECOND)];
    assert_eq!(brief(&caller.ask(&mut desk, &[&others[0], &others[1]]), &[39]), ["8|39=A"; 2]);
    let again = dated("a", 1, if keeps_its_time { made } else { desk.now });
    brief(&caller.ask(&mut desk, &[&again]), &[150, 39])
}

#[test]
fn a_rejected_order_that_a_backup_lacks_is_known_by_its_time_when_it_comes_with_no_flag() {
    assert_eq!(repeat_a_rejected_order(true, false), ["8|150=8|39=8"]);
}

/// It is byte for byte a new order, but cover has retired its id.
#[test]
fn a_rejected_id_that_a_backup_lacks_is_rejected_with_no_flag_and_a_new_time() {
    assert_eq!(repeat_a_rejected_order(false, true), ["8|150=8|39=8"], "it is taken");
}

#[test]
fn requests_for_the_status_of_unknown_ids_leave_a_bounded_number_of_rows() {
    let mut desk = desk().crash(20);
    [Report::Bounded(Slot(20)), Report::Missing(Slot(10)..Slot(20))].into_iter().for_each(|report| desk.hear(report));
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    let rows = |desk: &Desk| crate::tables::PUT_OFF.count(&desk.line.store).unwrap();
    let told = caller.ask(&mut desk, &[&status(&"x".repeat(4000))]);
    assert_eq!((brief(&told, &[39, 103]), rows(&desk)), (vec!["8|39=8|103=5".into()], 0));
    for nth in 0..1100 {
        desk.line.uptime += SECOND;
        assert_eq!(brief(&caller.ask(&mut desk, &[&status(&nth.to_string())]), &[150, 39]), ["8|150=I|39=A"]);
    }
    assert_eq!(rows(&desk), 1024);
    assert!(caller.engine.told.last().unwrap().get(58).unwrap().contains("no answer will follow"));
}

/// The only test here with a socket, as it is of the acceptor itself. The desk has no relays.
#[tokio::test]
async fn the_acceptor_sends_nothing_to_a_logon_that_it_refuses_nor_once_the_records_have_failed() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let (folder, token) = (tempfile::tempdir().unwrap(), qm_account::Token::random());
    let stage = qm_ledger::testing::Stage::new(|it| it.relays = vec!["127.0.0.1:1".into(); 2]);
    let desk = qm_desk::Desk::start(qm_account::testing::first_trader(stage, folder.path()), ME, |_| Ok(())).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, password) = (listener.local_addr().unwrap(), token.expose().to_string());
    tokio::spawn(
        Acceptor::new(
            desk.clone(),
            FixSettings { name: "QUILLMARK".into(), token, users: Default::default(), profile: Default::default() },
        )
        .serve(listener),
    );
    let log_on = async |name: &str, password: &str, now: Time| {
        let logon = Engine::new(name, Habit::Asks).log_on(&format!("108=600|554={password}"), now);
        let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
        socket.write_all(&logon.encode()).await.unwrap();
        let count = tokio::time::timeout(100 * SECOND, socket.read(&mut [0; 64])).await.unwrap().unwrap();
        (socket, count > 0)
    };
    let (_seated, is_answered) = log_on("FUND", &password, Time::now()).await;
    assert!(is_answered);
    assert!(!log_on("FUND", &password, Time::now()).await.1);
    assert!(!log_on("OTHER", "guess", Time::now()).await.1);
    assert!(!log_on("OTHER", &password, Time::now() - 3600 * SECOND).await.1);

    desk.call(|_, line| Ok(line.store.spoil(&crate::tables::SENT)?)).await.unwrap();
    assert!(!log_on("OTHER", &password, Time::now()).await.1);
    assert_eq!(desk.status().await.err().map(|problem| problem.code), Some(Code::Stopped));
}
