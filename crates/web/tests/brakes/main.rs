//! Real doors and a real office, whose thread a test holds up as a slow disk would. The client is a stand-in.
#![allow(clippy::unwrap_used, reason = "these are tests")]

mod pauses;
mod revocations;

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use qm_account::brakes::*;
use qm_account::testing::Rig;
use qm_account::{Keeper, Office, Token, User, Users};
use qm_api::{Code, RuleSet};
use qm_client::{Command, Note, Report, Veto};
use qm_desk::{Blotter, DeskCalls};
use qm_fix::engine::{Engine, Habit};
use qm_fix::{Acceptor, FixSettings, Message};
use qm_maker::{MakerCalls, Quoter, Reset, RuleChecks};
use qm_market::{Account, Asset, Book, MakerId, Price, Side, Slot, TraderId};
use qm_primitives::{SigningKey, Time};
use qm_protocol::{Action, Announced, Core, Event};
use qm_web::http::{self, Access};
use serde_json::json;
use tungstenite::{ClientRequestBuilder, WebSocket};

const FOR_EVER: Duration = Duration::from_secs(3600);
const SYNCS: [Duration; 5] =
    [Duration::ZERO, Duration::from_millis(60), Duration::from_millis(500), Duration::from_millis(2500), FOR_EVER];
/// Only a failing test waits so long.
const PATIENCE: Duration = Duration::from_secs(30);
const ASKS: Book = Book { asset: Asset(0), side: Side::Buy, band: 0 };
const STOP: &str = r#"{"rule": [{"symbol": "ACME", "spread_bps": 1, "fills": [0, 0, 0, 0]}]}"#;

/// A client that notes whether slot 10's packet is empty.
struct StandIn(Arc<AtomicBool>);

impl Core for StandIn {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        let Event::Note(Note::Command(command)) = event else { return };
        match command {
            Command::Echo => out.push(Action::Report(Note::Report(Report::Echo))),
            Command::Cancel(trader, slot) => {
                self.0.fetch_or(slot == Slot(10), SeqCst);
                out.push(Action::Report(Note::Report(Report::Cancelled(trader, slot))));
            }
            Command::Quotes { quotes, .. } => self.0.store(quotes[ASKS.index()].fills == 0, SeqCst),
            _ => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

/// One that is about to trade in slot 10.
struct Daemon<K> {
    office: Office<K>,
    brakes: Arc<Brakes>,
    is_empty: Arc<AtomicBool>,
    token: Token,
    users: Users,
    runtime: tokio::runtime::Runtime,
    _folder: tempfile::TempDir,
}

fn desk(is_a_block: bool) -> Daemon<Blotter> {
    Daemon::of(trading_rig(is_a_block))
}

/// One that takes orders and has a ledger, as slot 10 is next by the real clock too.
fn desk_in_touch() -> Daemon<Blotter> {
    let mut rig = trading_rig(false);
    let schedule = qm_protocol::Schedule::new(Time(Time::now().0 - 9 * 600_000_000), 600_000);
    rig.line.timetable = Some(qm_client::Timetable::new(schedule, None));
    let daemon = Daemon::of(rig);
    Daemon { office: daemon.office.clone().with_a_stand_in_ledger(), ..daemon }
}

fn trading_rig(is_a_block: bool) -> Rig<Blotter> {
    let mut rig = Rig::new(Account::Trader(TraderId(0)), |line| Blotter::load(TraderId(0), line).unwrap());
    rig.settle(9, |_| {});
    let mut terms = json!({"side": "buy", "size": 9, "symbol": "ACME", "limit": "101"});
    if is_a_block {
        let block = serde_json::from_value(json!({"id": "b", "legs": [terms]})).unwrap();
        rig.keeper
            .take_parent(
                &mut rig.line,
                rig.now,
                block,
                qm_desk::ParentOrigin { user: "ann".into(), ..Default::default() },
            )
            .unwrap();
    } else {
        terms["id"] = "a".into();
        rig.keeper.submit(&mut rig.line, rig.now, serde_json::from_value(terms).unwrap()).unwrap();
    }
    rig.commit();
    rig
}

fn quoting_rig() -> Rig<Quoter> {
    let mut rig = Rig::new(Account::Maker(MakerId(0)), |line| {
        let rules: RuleSet = serde_json::from_str(&STOP.replace("[0,", "[8,")).unwrap();
        Quoter::load(MakerId(0), rules.checked(&line.listing).unwrap(), line).unwrap()
    });
    let prices = [Some(Price(10_000)); 2].into_iter().collect();
    rig.hear(Report::References(Announced { slot: Slot(10), prices, ages: vec![2; 2], turn: Default::default() }));
    assert!(rig.commands.iter().any(|it| matches!(it, Command::Quotes { .. })));
    rig
}

fn maker() -> Daemon<Quoter> {
    Daemon::of(quoting_rig())
}

#[track_caller]
fn until(what: &str, holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "{what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

fn connect(address: SocketAddr) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_nodelay(true).unwrap();
    socket
}

fn open_stream(address: SocketAddr, token: &Token) -> WebSocket<TcpStream> {
    let request = ClientRequestBuilder::new(format!("ws://{address}/v1/stream").parse().unwrap());
    let request = request.with_header("Authorization", format!("Bearer {}", token.expose()));
    tungstenite::client(request, connect(address)).unwrap().0
}

type Routes<K> = fn(Office<K>, Access) -> http::Router;

impl<K: Keeper> Daemon<K> {
    fn of(rig: Rig<K>) -> Self {
        let setup = qm_account::testing::first_trader(qm_ledger::testing::Stage::new(|_| {}), rig.folder.path());
        let settings = qm_net::Settings::taking_everything(SigningKey::from_seed(&[0; 32]), rig.venue.id);
        let (brakes, is_empty) = (Arc::<Brakes>::default(), Arc::<AtomicBool>::default());
        let shell = qm_net::Shell::start(StandIn(is_empty.clone()), settings).unwrap();
        let office = Office::serve(rig.keeper, rig.line, setup, shell, brakes.clone()).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let daemon = Self {
            office,
            brakes,
            is_empty,
            token: Token::random(),
            users: Users::default(),
            runtime,
            _folder: rig.folder,
        };
        daemon.runtime.block_on(daemon.office.status()).unwrap();
        assert!(!daemon.is_stopped());
        daemon
    }

    /// Whether a packet that was frozen now would be empty. A brake is let go only after the client has been told.
    fn is_stopped(&self) -> bool {
        let is_vetoed = self.brakes.stops_orders(Slot(10)) || !self.brakes.stopped_books(vec![ASKS]).is_empty();
        is_vetoed || self.is_empty.load(SeqCst)
    }

    /// Holds the office up for so long, or until what it gives is dropped.
    fn hold_up(&self, sync: Duration) -> mpsc::Sender<()> {
        let ((disk, returns), (begin, begun)) = (mpsc::channel(), mpsc::channel());
        let write = self.office.call(move |_, _| Ok((begin.send(()), returns.recv_timeout(sync))));
        _ = write.now_or_never();
        begun.recv().unwrap();
        disk
    }

    fn http(&self, routes: Routes<K>) -> SocketAddr {
        let listener = self.runtime.block_on(http::listen("127.0.0.1:0")).unwrap();
        let (address, token) = (listener.local_addr().unwrap(), self.token.clone());
        let access = Access { token, pass: Token::random(), users: self.users.clone(), names: Vec::new() };
        self.runtime.spawn(http::serve(listener, routes(self.office.clone(), access)));
        address
    }

    fn post(&self, routes: Routes<K>, path: &str, body: &str, closes_its_half: bool) -> String {
        let (mut socket, mut answer) = (connect(self.http(routes)), String::new());
        let headers = format!("Host: localhost\r\nAuthorization: Bearer {}\r\nConnection: close", self.token.expose());
        let request = format!("POST /v1/{path} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        socket.write_all(request.as_bytes()).unwrap();
        if closes_its_half {
            socket.shutdown(Shutdown::Write).unwrap();
        }
        socket.read_to_string(&mut answer).unwrap();
        answer
    }

    /// Sends a brake behind a backlog, whose messages the office refuses.
    fn stream(&self, routes: Routes<K>, backlog: &str, brake: &str) -> WebSocket<TcpStream> {
        let mut stream = open_stream(self.http(routes), &self.token);
        [backlog; 50].into_iter().chain([brake]).for_each(|message| stream.write(message.into()).unwrap());
        stream.flush().unwrap();
        stream
    }
}

/// Tries a brake by HTTP, by HTTP with its half closed, and on a stream.
fn try_doors<K: Keeper>(start: fn() -> Daemon<K>, routes: Routes<K>, backlog: &str, [path, body, message]: [&str; 3]) {
    let try_one = |door: usize, sync: Duration| {
        let daemon = start();
        let disk = daemon.hold_up(sync);
        let answer = if door < 2 {
            daemon.post(routes, path, body, door == 1)
        } else {
            let mut stream = daemon.stream(routes, backlog, message);
            let is_answer = |text: &String| {
                [r#""type":"cancel""#, r#""type":"parent""#, r#""type":"rules""#, "not_saved"]
                    .iter()
                    .any(|it| text.contains(it))
            };
            std::iter::repeat_with(|| stream.read().unwrap().to_string()).find(is_answer).unwrap()
        };
        let (case, is_unsaved) = (format!("{path}, door {door}, {sync:?}: {answer}"), answer.contains("not_saved"));
        assert!(daemon.is_stopped(), "{case}");
        assert!(is_unsaved || (sync != FOR_EVER && (door == 2 || answer.starts_with("HTTP/1.1 200"))), "{case}");
        drop(disk);
        until(&case, || daemon.is_empty.load(SeqCst) && daemon.brakes.pressed() == 0);
    };
    std::thread::scope(|scope| {
        for (door, sync) in (0..3).flat_map(|door| SYNCS.map(|sync| (door, sync))) {
            scope.spawn(move || try_one(door, sync));
        }
    });
}

#[test]
fn a_traders_brakes_act_and_answer_at_each_door_on_any_disk() {
    let backlog = r#"{"id": "x", "side": "buy", "size": 1, "symbol": "NONE", "limit": "1"}"#;
    for brake in [
        ["halt", "", r#"{"type": "halt"}"#],
        ["cancel", r#"{"side": "buy"}"#, r#"{"type": "cancel_all", "symbol": "ACME"}"#],
        ["orders/a/cancel", "", r#"{"type": "cancel", "id": "a"}"#],
    ] {
        try_doors(|| desk(false), http::trader, backlog, brake);
    }
    try_doors(
        || desk(true),
        http::trader,
        backlog,
        ["parents/b/cancel", "", r#"{"type": "cancel_parent", "id": "b"}"#],
    );
}

#[test]
fn a_makers_brakes_act_and_answer_at_each_door_on_any_disk() {
    for brake in [
        ["pull", "", r#"{"type": "pull"}"#],
        ["pull?side=ask", "", r#"{"type": "pull", "symbol": "ACME"}"#],
        ["rules", STOP, STOP],
    ] {
        try_doors(maker, http::maker, &STOP.replace("ACME", "NONE").replace("[0,", "[8,"), brake);
    }
}

#[test]
fn no_body_keeps_a_brake_from_acting() {
    fn try_one<K: Keeper>(daemon: Daemon<K>, routes: Routes<K>, path: &str, body: &str) {
        let answer = daemon.post(routes, path, body, false);
        until(&format!("{path}, {body}: {answer}"), || daemon.is_empty.load(SeqCst));
    }
    for body in [r#"{"reason": "risk"}"#, "not JSON"] {
        for path in ["halt", "orders/a/cancel", "orders/a/stop", "parents/b/cancel"] {
            try_one(desk(path.starts_with("parents")), http::trader, path, body);
        }
        try_one(maker(), http::maker, "pull", body);
    }
}

/// A FIX session that has logged on.
struct Session(TcpStream, Engine);

impl Session {
    fn at(daemon: &Daemon<Blotter>) -> Self {
        Self::on(daemon.runtime.handle(), daemon, "ANN")
    }

    fn on(doors: &tokio::runtime::Handle, daemon: &Daemon<Blotter>, name: &str) -> Self {
        let listener = doors.block_on(http::listen("127.0.0.1:0")).unwrap();
        let mut session = Self(connect(listener.local_addr().unwrap()), Engine::new(name, Habit::Asks));
        let (users, profile) = Default::default();
        let settings = FixSettings { name: "QUILLMARK".into(), token: daemon.token.clone(), users, profile };
        doors.spawn(Acceptor::new(daemon.office.clone(), settings).serve(listener));
        let logon = session.1.log_on(&format!("108=300|554={}", daemon.token.expose()), Time::now());
        session.0.write_all(&logon.encode()).unwrap();
        while !session.1.is_on {
            assert!(session.read());
        }
        session
    }

    fn read(&mut self) -> bool {
        let mut bytes = [0; 4096];
        let count = self.0.read(&mut bytes).unwrap_or(0);
        self.1.read(&bytes[..count], Time::now());
        count > 0
    }

    fn send(&mut self, requests: &[impl AsRef<str>]) {
        for request in requests.iter().map(AsRef::as_ref) {
            let time = format!("|60={}", qm_fix::timestamp(Time::now()));
            self.1.send(&format!("{request}{}", if request == LOGOUT { "" } else { &time }), Time::now());
        }
        self.0.write_all(&std::mem::take(&mut self.1.outbox)).unwrap();
    }

    /// The first answer that has this ClOrdID.
    fn answer_to(&mut self, id: &str) -> Message {
        loop {
            if let Some(answer) = self.1.told.iter().find(|message| message.get(11) == Some(id)) {
                return answer.clone();
            }
            assert!(self.read(), "{id} has no answer");
        }
    }

    /// Sends these, closes its half, and sees the order stopped.
    fn cancel(&mut self, daemon: &Daemon<Blotter>, requests: &[&str]) {
        self.send(requests);
        self.0.shutdown(Shutdown::Write).unwrap();
        until(requests[0], || daemon.is_stopped());
    }

    fn told(mut self, patience: Duration) -> Vec<Message> {
        self.0.set_read_timeout(Some(patience)).unwrap();
        while self.read() {}
        self.1.told
    }

    fn assert_answered_in_time(self) {
        let is_notice = |message: &Message| message.get(58).is_some_and(|text| text.starts_with("request x has acted"));
        assert!(self.told(Duration::from_secs(2)).iter().any(is_notice), "no answer came within two slots");
    }
}

const MASS_CANCEL: &str = "q|11=x|530=7";
const LOGOUT: &str = "5|58=bye";

#[test]
fn a_cancel_over_fix_acts_on_any_disk() {
    for requests in [&["F|11=x|41=a|54=1|55=ACME"], &[MASS_CANCEL]] {
        for sync in SYNCS {
            let daemon = desk_in_touch();
            let mut session = Session::at(&daemon);
            let disk = daemon.hold_up(sync);
            session.cancel(&daemon, requests);
            drop(disk);
            assert!(session.told(PATIENCE).iter().any(|message| message.get(11) == Some("x")), "{requests:?}");
        }
    }
}

/// A standby may be working a block.
#[test]
fn a_mass_cancel_over_fix_acts_and_has_only_a_news_while_the_daemon_is_out_of_touch() {
    for sync in SYNCS {
        let daemon = desk(false);
        let mut session = Session::at(&daemon);
        let disk = daemon.hold_up(sync);
        session.cancel(&daemon, &[MASS_CANCEL]);
        drop(disk);
        let told = session.told(PATIENCE);
        assert!(told.iter().any(|message| message.get(58).is_some_and(|text| text.contains("Its report follows"))));
        assert!(told.iter().all(|message| message.kind != "r"));
    }
}

#[test]
fn a_cancel_over_fix_is_answered_while_the_disk_hangs() {
    let daemon = desk(false);
    let mut session = Session::at(&daemon);
    let _disk = daemon.hold_up(FOR_EVER);
    session.cancel(&daemon, &[MASS_CANCEL]);
    session.assert_answered_in_time();
}

#[test]
fn a_mass_cancel_that_first_comes_as_a_resend_acts_while_the_disk_hangs() {
    let daemon = desk(false);
    let mut session = Session::at(&daemon);
    let disk = daemon.hold_up(FOR_EVER);
    session.cancel(&daemon, &[&format!("{MASS_CANCEL}|97=Y")]);
    while session.1.told.is_empty() {
        assert!(session.read());
    }
    assert!(session.1.told[0].get(58).unwrap().starts_with("request x is a resend"));
    drop(disk);
    until("it is carried out", || daemon.is_empty.load(SeqCst));
}

/// A known bug: no message can pass one whose number is being written.
#[test]
#[should_panic(expected = "no answer came within two slots")]
fn a_cancel_over_fix_is_answered_though_the_write_that_hangs_is_its_own_sessions() {
    let daemon = desk(false);
    let mut session = Session::at(&daemon);
    let hang = |_: &mut Blotter, line: &mut qm_account::line::Line| {
        line.store.hang();
        Ok(())
    };
    daemon.runtime.block_on(daemon.office.call(hang)).unwrap();
    session.1.send("x|320=s|559=4", Time::now());
    session.0.write_all(&std::mem::take(&mut session.1.outbox)).unwrap();
    let status = async || tokio::time::timeout(Duration::from_secs(10), daemon.office.status()).await;
    until("the write hangs", || daemon.runtime.block_on(status()).is_err());
    session.cancel(&daemon, &[MASS_CANCEL]);
    session.assert_answered_in_time();
}

#[test]
fn a_cancel_that_was_said_to_have_acted_is_made_though_its_session_ends_first() {
    let daemon = desk(false);
    let mut session = Session::at(&daemon);
    let disk = daemon.hold_up(FOR_EVER);
    session.cancel(&daemon, &[LOGOUT, MASS_CANCEL]);
    while session.1.told.is_empty() {
        assert!(session.read());
    }
    drop(disk);
    until("it is called back", || daemon.is_empty.load(SeqCst));
}

#[test]
fn a_cancel_of_a_replacement_that_is_still_unread_stops_the_order_that_it_replaces() {
    let daemon = desk(false);
    let mut session = Session::at(&daemon);
    let _disk = daemon.hold_up(FOR_EVER);
    session.cancel(&daemon, &["G|11=b|41=a|54=1|55=ACME|38=9|40=2|44=102", "F|11=x|41=b|54=1|55=ACME"]);
    session.assert_answered_in_time();
}

#[test]
fn a_long_wait_ends_when_its_caller_leaves() {
    let daemon = desk(false);
    let (mut socket, mut answer) = (connect(daemon.http(http::trader)), String::new());
    let revision = daemon.runtime.block_on(daemon.office.working(true)).unwrap()[0].revision;
    let headers = format!("Host: localhost\r\nAuthorization: Bearer {}", daemon.token.expose());
    socket.write_all(format!("GET /v1/orders/a?after={revision} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    socket.read_to_string(&mut answer).unwrap();
    assert_eq!(answer, "");
}

#[test]
fn an_unsaved_pull_is_answered_within_two_slots_and_no_earlier_reset_undoes_it() {
    let daemon = maker();
    let disk = daemon.hold_up(FOR_EVER);
    let virtual_time = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    virtual_time.block_on(async {
        assert!(daemon.office.reset(Reset::Halts).now_or_never().is_none());
        let began = tokio::time::Instant::now();
        assert!(daemon.office.pull().await.is_err_and(|problem| problem.code == Code::NotSaved));
        assert!(began.elapsed() < Duration::from_secs(2));
    });
    drop(disk);
    until("the pull is let go", || {
        assert!(daemon.is_stopped());
        daemon.brakes.pressed() == 0
    });
    assert!(daemon.runtime.block_on(daemon.office.quoting()).unwrap().halted.is_some() && daemon.is_stopped());
}

#[test]
fn a_brake_stops_only_what_it_names() {
    let (daemon, owner) = (desk(false), User::owner());
    let (_disk, _inside) = (daemon.hold_up(FOR_EVER), daemon.runtime.enter());
    _ = daemon.office.cancel("other".into(), &owner).now_or_never();
    _ = daemon.office.cancel_parent("a".into(), &owner).now_or_never();
    for which in [json!({"symbol": "BOLT"}), json!({"side": "sell"})] {
        _ = daemon.office.cancel_all(serde_json::from_value(which).unwrap(), &owner).now_or_never();
    }
    assert_eq!(daemon.brakes.pressed(), 4);
    assert!(!daemon.is_stopped());
}

#[test]
fn nothing_trades_while_the_doors_are_stalled() {
    let daemon = maker();
    let _inside = daemon.runtime.enter();
    assert!(daemon.office.attend().now_or_never().is_none());
    until("it stops", || daemon.brakes.stops_orders(Slot(10)) && daemon.brakes.stopped_books(vec![ASKS]) == [ASKS]);
    daemon.brakes.attend_for(FOR_EVER);
    assert!(!daemon.is_stopped());
}

#[test]
fn a_streamed_rules_life_runs_from_its_arrival() {
    let rules = RuleSet { life_slots: 3, ..serde_json::from_str(&STOP.replace("[0,", "[1,")).unwrap() };
    let lapses = [0, 500, 1500, 2500, 60_000].map(|waited| {
        let mut rig = quoting_rig();
        let taken =
            rig.keeper.stream_after(&mut rig.line, rig.now, Duration::from_millis(waited), &rules, &User::owner());
        assert!(taken.is_ok());
        rig.keeper.view(&rig.line).rules[0].lapses
    });
    assert_eq!(lapses, [Some(13), Some(12), Some(11), None, None]);
}
