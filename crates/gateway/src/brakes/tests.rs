//! Real doors and a real office, whose thread a test holds up as a slow disk would. The client is a stand-in.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc;

use futures_util::FutureExt;
use qm_client::{Command, Note, Report};
use qm_market::{Account, MakerId, Price, TraderId};
use qm_primitives::{SigningKey, Time};
use qm_protocol::{Action, Announced, Core, Event};
use serde_json::json;
use tungstenite::{ClientRequestBuilder, WebSocket};

use super::*;
use crate::fix::engine::{Engine, Habit};
use crate::fix::{Acceptor, FixSettings, Message};
use crate::http::{self, Access, Token};
use crate::testing::Rig;
use crate::{Blotter, Code, Keeper, Office, Quoter, Reset, RuleSet, User};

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
    runtime: tokio::runtime::Runtime,
    _folder: tempfile::TempDir,
}

fn desk(is_a_block: bool) -> Daemon<Blotter> {
    let mut rig = Rig::new(Account::Trader(TraderId(0)), |line| Blotter::load(TraderId(0), line).unwrap());
    rig.settle(9, |_| {});
    let mut terms = json!({"side": "buy", "size": 9, "symbol": "ACME", "limit": "101"});
    if is_a_block {
        let block = serde_json::from_value(json!({"id": "b", "legs": [terms]})).unwrap();
        rig.keeper.take_parent(&mut rig.line, rig.now, block, "ann").unwrap();
    } else {
        terms["id"] = "a".into();
        rig.keeper.submit(&mut rig.line, rig.now, serde_json::from_value(terms).unwrap()).unwrap();
    }
    rig.commit();
    Daemon::of(rig)
}

fn quoting_rig() -> Rig<Quoter> {
    let mut rig = Rig::new(Account::Maker(MakerId(0)), |line| {
        let rules: RuleSet = serde_json::from_str(&STOP.replace("[0,", "[8,")).unwrap();
        Quoter::load(MakerId(0), rules.checked(&line.listing).unwrap(), line).unwrap()
    });
    let prices = [Some(Price(10_000)); 2].into_iter().collect();
    rig.hear(Report::References(Announced { slot: Slot(10), prices, ages: vec![2; 2] }));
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

type Routes<K> = fn(Office<K>, Access) -> http::Router;

impl<K: Keeper> Daemon<K> {
    fn of(rig: Rig<K>) -> Self {
        let setup = crate::testing::first_trader(qm_ledger::testing::Stage::new(|_| {}), rig.folder.path());
        let settings = qm_net::Settings::taking_everything(SigningKey::from_seed(&[0; 32]), rig.venue.id);
        let (brakes, is_empty) = (Arc::<Brakes>::default(), Arc::<AtomicBool>::default());
        let shell = qm_net::Shell::start(StandIn(is_empty.clone()), settings).unwrap();
        let office = Office::serve(rig.keeper, rig.line, setup, shell, brakes.clone()).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let daemon = Self { office, brakes, is_empty, token: Token::random(), runtime, _folder: rig.folder };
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
        let access = Access { token, pass: Token::random(), users: Default::default(), names: Vec::new() };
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
        let address = self.http(routes);
        let request = ClientRequestBuilder::new(format!("ws://{address}/v1/stream").parse().unwrap());
        let request = request.with_header("Authorization", format!("Bearer {}", self.token.expose()));
        let mut stream = tungstenite::client(request, connect(address)).unwrap().0;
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
        until(&case, || daemon.is_empty.load(SeqCst) && daemon.brakes.state().pressed.is_empty());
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

/// Sends a request over FIX while a write takes so long, sees it act, and waits for its answer.
fn cancel_over_fix(request: &str, sync: Duration, disk_returns: bool, patience: Duration) -> Vec<Message> {
    let daemon = desk(false);
    let listener = daemon.runtime.block_on(http::listen("127.0.0.1:0")).unwrap();
    let (mut socket, mut engine) = (connect(listener.local_addr().unwrap()), Engine::new("ANN", Habit::Asks));
    let (users, profile) = Default::default();
    let settings = FixSettings { name: "QUILLMARK".into(), token: daemon.token.clone(), users, profile };
    daemon.runtime.spawn(Acceptor::new(daemon.office.clone(), settings).serve(listener));
    let logon = engine.log_on(&format!("108=300|554={}", daemon.token.expose()), Time::now());
    socket.write_all(&logon.encode()).unwrap();
    let read = |socket: &mut TcpStream, engine: &mut Engine| {
        let mut bytes = [0; 4096];
        let count = socket.read(&mut bytes).unwrap_or(0);
        engine.read(&bytes[..count], Time::now());
        count > 0
    };
    while !engine.is_on {
        assert!(read(&mut socket, &mut engine));
    }
    // Nothing is reported to a client until it has shown that it accepts the daemon's numbers.
    engine.send("x|320=s|559=4", Time::now());
    socket.write_all(&std::mem::take(&mut engine.outbox)).unwrap();
    while engine.told.is_empty() {
        assert!(read(&mut socket, &mut engine));
    }
    let disk = daemon.hold_up(sync);
    engine.send(&format!("{request}|60={}", crate::fix::timestamp(Time::now())), Time::now());
    socket.write_all(&engine.outbox).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    until(request, || daemon.is_stopped());
    let _hung = (!disk_returns).then_some(disk);
    socket.set_read_timeout(Some(patience)).unwrap();
    while read(&mut socket, &mut engine) {}
    engine.told
}

#[test]
fn a_cancel_over_fix_acts_on_any_disk() {
    for request in ["F|11=x|41=a|54=1|55=ACME", "q|11=x|530=7"] {
        for sync in SYNCS {
            let told = cancel_over_fix(request, sync, true, PATIENCE);
            assert!(told.iter().any(|message| message.get(11) == Some("x")), "{request}");
        }
    }
}

#[test]
fn a_cancel_over_fix_is_answered_while_the_disk_hangs() {
    let told = cancel_over_fix("q|11=x|530=7", FOR_EVER, false, Duration::from_secs(2));
    let is_notice = |message: &Message| message.get(58).is_some_and(|text| text.starts_with("request x has acted"));
    assert!(told.iter().any(is_notice), "no answer came within two slots");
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
        daemon.brakes.state().pressed.is_empty()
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
    assert_eq!(daemon.brakes.state().pressed.len(), 4);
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
        let quoting = rig.keeper.stream_after(&mut rig.line, rig.now, Duration::from_millis(waited), &rules);
        quoting.unwrap().rules[0].lapses
    });
    assert_eq!(lapses, [Some(13), Some(12), Some(11), None, None]);
}
