//! Calls that wait in their sockets while the doors' thread is paused, and stops that share a message with other rules.

use serde_json::Value;

use super::*;

const LIVE: &str = r#"{"life_slots": 3600, "rule": [{"symbol": "ACME", "spread_bps": 1, "fills": [3, 0, 0, 0]}]}"#;
const MIXED: &str = r#"{"rule": [{"symbol": "ACME", "fills": [0, 0, 0, 0]},
    {"symbol": "BOLT", "spread_bps": 1, "fills": [3, 0, 0, 0]}]}"#;
const ORDER: &str = r#"{"id": "x", "side": "buy", "size": 1, "symbol": "ACME", "limit": "1"}"#;
const BLOCK: &str = r#"{"id": "x", "legs": [{"side": "buy", "size": 1, "symbol": "ACME", "limit": "1"}]}"#;

/// A daemon that attends to its doors, and an open stream.
struct Attended<K> {
    daemon: Daemon<K>,
    address: SocketAddr,
    stream: WebSocket<TcpStream>,
    doors: tokio::runtime::Handle,
    _is_open: tokio::sync::oneshot::Sender<()>,
}

impl<K: Keeper> Attended<K> {
    fn new(daemon: Daemon<K>, routes: Routes<K>) -> Self {
        // As in the program. A runtime with workers reads its sockets in no fixed order.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let listener = runtime.block_on(http::listen("127.0.0.1:0")).unwrap();
        let (address, office) = (listener.local_addr().unwrap(), daemon.office.clone());
        let access =
            Access { token: daemon.token.clone(), pass: Token::random(), users: Users::default(), names: vec![] };
        runtime.spawn(http::serve_doors(listener, routes(office.clone(), access), office.doors()));
        runtime.spawn(async move { office.attend().await });
        let (doors, (_is_open, closed)) = (runtime.handle().clone(), tokio::sync::oneshot::channel());
        std::thread::spawn(move || runtime.block_on(closed));
        let mut attended = Self { stream: open_stream(address, &daemon.token), daemon, address, doors, _is_open };
        // Its task is reading once this is answered.
        attended.stream.send("not JSON".into()).unwrap();
        attended.hear(|event| event["type"] == "error");
        attended
    }

    /// Stops the doors' thread until what it gives is dropped.
    fn pause(&self) -> mpsc::Sender<()> {
        let ((paused, woken), (begin, begun)) = (mpsc::channel(), mpsc::channel());
        self.doors.spawn(async move { (begin.send(()), woken.recv()) });
        begun.recv().unwrap();
        paused
    }

    fn post(&self, path: &str, body: &str) -> TcpStream {
        let (mut socket, token) = (connect(self.address), self.daemon.token.expose());
        let headers = format!("Host: localhost\r\nAuthorization: Bearer {token}\r\nConnection: close");
        let request = format!("POST /v1/{path} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        socket.write_all(request.as_bytes()).unwrap();
        socket
    }

    fn hear(&mut self, is_wanted: impl Fn(&Value) -> bool) -> Value {
        let next = || serde_json::from_slice(&self.stream.read().unwrap().into_data()).unwrap();
        std::iter::repeat_with(next).find(is_wanted).unwrap()
    }

    /// The answer to a call that was sent before a brake, both during a pause.
    fn overtaken(&mut self, [path, body, brake]: [&str; 3]) -> Value {
        let paused = self.pause();
        let earlier = self.post(path, body);
        self.stream.send(brake.into()).unwrap();
        drop(paused);
        answer(earlier)
    }
}

fn answer(mut socket: TcpStream) -> Value {
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap()
}

fn is_acme_stopped(daemon: &Daemon<Quoter>) -> bool {
    daemon.runtime.block_on(daemon.office.quoting()).unwrap().rules[0].stopped
}

#[test]
fn a_call_that_waited_out_a_pause_undoes_no_later_brake_of_a_maker() {
    for case in [
        ["rules", LIVE, STOP],
        ["unpull?symbol=ACME", "", r#"{"type": "pull", "side": "ask"}"#],
        ["reset", "", r#"{"type": "pull"}"#],
    ] {
        let mut maker = Attended::new(maker(), http::maker);
        assert_eq!(maker.overtaken(case)["error"], "too_late", "{case:?}");
        until(case[0], || maker.daemon.is_empty.load(SeqCst));
    }
}

#[test]
fn a_call_that_waited_out_a_pause_undoes_no_later_brake_of_a_trader() {
    for case in [
        ["unhalt", "", r#"{"type": "halt"}"#],
        ["orders", ORDER, r#"{"type": "cancel_all", "side": "buy"}"#],
        ["orders", ORDER, r#"{"type": "cancel", "id": "x"}"#],
        ["parents", BLOCK, r#"{"type": "cancel_parent", "id": "x"}"#],
        ["parents", BLOCK, r#"{"type": "cancel_all", "symbol": "ACME"}"#],
    ] {
        assert_eq!(Attended::new(desk(false), http::trader).overtaken(case)["error"], "too_late", "{case:?}");
    }
}

fn fix_order(id: &str, side: u8) -> String {
    format!("D|11={id}|55=ACME|54={side}|38=1|40=2|44=101|59=4")
}

impl Attended<Blotter> {
    fn desk() -> Self {
        Self::new(desk_in_touch(), http::trader)
    }

    /// One whose first order has been taken.
    fn session(&self, name: &str) -> Session {
        let mut session = Session::on(&self.doors, &self.daemon, name);
        session.send(&[fix_order(name, 2)]);
        let answer = session.answer_to(name);
        assert_eq!(answer.get(150), Some("A"), "{:?}", answer.get(58));
        session
    }
}

#[test]
fn a_fix_order_that_waited_for_the_doors_or_the_disk_outlasts_no_later_cancel_of_all() {
    for (is_paused, is_by_fix) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut desk = Attended::desk();
        let (mut session, mut other) = (desk.session("ANN"), desk.session("BOB"));
        let (disk, paused) = (desk.daemon.hold_up(FOR_EVER), is_paused.then(|| desk.pause()));
        session.send(&[fix_order("x", 1), fix_order("y", 1), fix_order("z", 1), fix_order("sale", 2)]);
        match is_by_fix {
            true => other.send(&["q|11=all|530=7|54=1"]),
            false => desk.stream.send(r#"{"type": "cancel_all", "side": "buy"}"#.into()).unwrap(),
        }
        drop(paused);
        until("the brake is read", || desk.daemon.brakes.stops_orders(Slot(10)));
        drop(disk);
        for id in ["x", "y", "z"] {
            let answer = qm_fix::engine::show(&session.answer_to(id), &[150, 103]);
            assert_eq!(answer, "8|150=8|103=4", "{id}, {is_paused}, {is_by_fix}");
        }
        assert_eq!(session.answer_to("sale").get(150), Some("A"));
    }
}

#[test]
fn a_fix_order_that_follows_a_cancel_of_all_in_its_session_or_follows_its_answer_is_taken() {
    let desk = Attended::desk();
    let (mut session, mut other) = (desk.session("ANN"), desk.session("BOB"));
    for round in 0..5 {
        let [own, by_fix, by_http] = ["own", "fix", "http"].map(|name| format!("{name}-{round}"));
        let paused = desk.pause();
        session.send(&[format!("q|11=all-{round}|530=7"), fix_order(&own, 1)]);
        drop(paused);
        assert_eq!(session.answer_to(&own).get(150), Some("A"));
        other.send(&[format!("q|11=all-{round}|530=7")]);
        other.answer_to(&format!("all-{round}"));
        session.send(&[fix_order(&by_fix, 1)]);
        assert_eq!(session.answer_to(&by_fix).get(150), Some("A"));
        answer(desk.post("cancel", "{}"));
        session.send(&[fix_order(&by_http, 1)]);
        assert_eq!(session.answer_to(&by_http).get(150), Some("A"));
    }
}

#[test]
fn a_call_that_undoes_nothing_is_not_overtaken() {
    for case in [
        ["rules", LIVE, r#"{"type": "pull"}"#],
        ["rules", LIVE, &STOP.replace("ACME", "BOLT")],
        ["unpull?side=bid", "", r#"{"type": "pull", "side": "ask"}"#],
    ] {
        assert_eq!(Attended::new(maker(), http::maker).overtaken(case)["error"], Value::Null, "{case:?}");
    }
    let repeat = r#"{"id": "a", "side": "buy", "size": 9, "symbol": "ACME", "limit": "101"}"#;
    let case = ["orders", repeat, r#"{"type": "cancel_all"}"#];
    assert_eq!(Attended::new(desk(false), http::trader).overtaken(case)["id"], "a");
}

#[test]
fn a_rule_that_follows_a_stop_on_its_stream_or_follows_its_answer_is_taken() {
    let mut maker = Attended::new(maker(), http::maker);
    for _ in 0..20 {
        assert_eq!(answer(maker.post("rules", STOP))["rules"][0]["stopped"], true);
        assert_eq!(answer(maker.post("rules", LIVE))["rules"][0]["stopped"], false);
    }
    let paused = maker.pause();
    [STOP, &LIVE.replace("[3,", "[5,")].into_iter().for_each(|message| maker.stream.send(message.into()).unwrap());
    drop(paused);
    let told = maker.hear(|event| event["type"] == "error" || event["rules"][0]["rule"]["fills"][0] == 5);
    assert_eq!(told["type"], "rules");
}

#[test]
fn a_rules_life_runs_while_it_waits_out_a_pause_and_the_wait_is_no_flood() {
    let mut maker = Attended::new(maker(), http::maker);
    let paused = maker.pause();
    let stale = maker.post("rules", &LIVE.replace("3600", "1"));
    let (price, newest) = (LIVE.replace("ACME", "BOLT"), LIVE.replace("ACME", "BOLT").replace("[3,", "[5,"));
    [&*price; 399].into_iter().chain([&*newest]).for_each(|message| maker.stream.send(message.into()).unwrap());
    std::thread::sleep(Duration::from_millis(2200));
    drop(paused);
    let standing = &answer(stale)["rules"][0];
    assert_eq!((&standing["lapses"], &standing["rule"]["fills"][0]), (&Value::Null, &8.into()));
    let is_newest =
        |event: &Value| event["rules"].as_array().is_some_and(|all| all.iter().any(|it| it["rule"]["fills"][0] == 5));
    assert_eq!(maker.hear(|event| event["type"] == "error" || is_newest(event))["type"], "rules");
}

#[test]
fn a_stop_is_taken_though_the_relays_are_away_for_the_other_rules_of_its_message() {
    let mut rig = quoting_rig();
    rig.hear(Report::Link(qm_protocol::RelayId(0), false));
    let daemon = Daemon::of(rig);
    let answer = daemon.post(http::maker, "rules", MIXED, false);
    assert!(answer.contains("not_ready") && answer.contains("have stopped their assets"), "{answer}");
    assert!(is_acme_stopped(&daemon) && daemon.runtime.block_on(daemon.office.quoting()).unwrap().rules.len() == 1);
}

#[test]
fn a_stop_is_taken_though_its_message_is_over_the_rate() {
    for is_streamed in [false, true] {
        let mut maker = Attended::new(maker(), http::maker);
        // On a clock that stands still, so that the rate stays used up.
        let still = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
        let listener = still.block_on(http::listen("127.0.0.1:0")).unwrap();
        maker.address = listener.local_addr().unwrap();
        let access =
            Access { token: maker.daemon.token.clone(), pass: Token::random(), users: Users::default(), names: vec![] };
        still.spawn(http::serve(listener, http::maker(maker.daemon.office.clone(), access)));
        // Such a clock does not move on by itself while a blocking task runs.
        let calls = still.spawn_blocking(move || {
            maker.stream = open_stream(maker.address, &maker.daemon.token);
            while answer(maker.post("rules", "{}"))["error"] != "too_many" {}
            let refusal = if is_streamed {
                maker.stream.send(MIXED.into()).unwrap();
                maker.hear(|event| event["type"] == "error")
            } else {
                answer(maker.post("rules", MIXED))
            };
            (refusal, maker)
        });
        let (refusal, maker) = still.block_on(calls).unwrap();
        assert_eq!(refusal["error"], "too_many");
        let quoting = maker.daemon.runtime.block_on(maker.daemon.office.quoting()).unwrap();
        assert!(is_acme_stopped(&maker.daemon) && quoting.rules.len() == 1);
    }
}

#[test]
fn a_pause_counts_though_the_doors_have_yet_to_have_a_look() {
    let daemon = maker();
    let (inlet, opened) = (Arc::new(daemon.office.doors().inlet()), tokio::time::Instant::now());
    std::thread::sleep(Duration::from_millis(200));
    assert!(inlet.poll(|| std::task::Poll::Ready(())).is_ready());
    let came = daemon.runtime.block_on(inlet.serve(async { qm_account::doors::came() }));
    assert!(came < opened + Duration::from_millis(200));
}

impl Session {
    /// Gives a request its number, and keeps it from the line.
    fn lose(&mut self, request: &str) {
        self.1.send(request, Time::now());
        self.1.outbox.clear();
    }

    /// Reads until the daemon asks for a gap. The resend is left in the engine's outbox.
    fn hear_of_a_gap(&mut self) {
        while !self.1.outbox.windows(5).any(|field| field == b"\x0143=Y") {
            assert!(self.read());
        }
    }
}

#[test]
fn a_fix_order_that_is_resent_or_held_behind_a_gap_outlasts_no_cancel_of_all_from_after_it_was_first_sent() {
    let desk = Attended::desk();
    let mut session = desk.session("ANN");
    session.lose(&fix_order("lost", 1));
    session.lose(&fix_order("sale", 2));
    session.send(&[fix_order("held", 1)]);
    session.hear_of_a_gap();
    session.1.outbox.clear();
    answer(desk.post("cancel", r#"{"side": "buy"}"#));
    session.send(&[fix_order("later", 1)]);
    session.1.resend(session.1.next_out - 4, Time::now());
    session.send(&[""; 0]);
    let answers = ["lost", "held", "sale", "later"].map(|id| qm_fix::engine::show(&session.answer_to(id), &[150, 103]));
    assert_eq!(answers, ["8|150=8|103=4", "8|150=8|103=4", "8|150=A", "8|150=A"]);
}

#[test]
fn a_fix_order_that_its_application_sends_again_outlasts_no_cancel_of_all_in_between() {
    let desk = Attended::desk();
    let mut session = desk.session("ANN");
    let earlier = format!("{}|97=Y|60={}", fix_order("earlier", 1), qm_fix::timestamp(Time::now()));
    answer(desk.post("cancel", "{}"));
    session.1.send(&earlier, Time::now());
    session.send(&[""; 0]);
    assert_eq!(qm_fix::engine::show(&session.answer_to("earlier"), &[150, 103]), "8|150=8|103=4");
}

#[test]
fn a_cancel_of_all_on_a_stream_is_not_confirmed_while_the_ledger_lacks_a_blocks_cancel() {
    // Its office has no ledger.
    let mut desk = Attended::new(desk(true), http::trader);
    desk.stream.send(r#"{"type": "cancel_all"}"#.into()).unwrap();
    let answer = desk.hear(|event| event["type"] == "cancel" || event["type"] == "error");
    assert!(answer["error"] == "not_saved" && answer.to_string().contains("the cancel of b is pending"), "{answer}");

    let mut desk = Attended::desk();
    desk.stream.send(r#"{"type": "cancel_all"}"#.into()).unwrap();
    assert_eq!(
        desk.hear(|event| event["type"] == "cancel" || event["type"] == "error")["orders"][0]["order"]["id"],
        "a"
    );
}
