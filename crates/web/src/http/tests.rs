//! A real daemon on a real socket, whose relays are not there. Trading itself is tested with the whole program.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use qm_account::Token;
use qm_desk::DeskCalls;
use qm_ledger::testing::Stage;
use qm_maker::MakerCalls;
use qm_market::TraderId;
use serde_json::Value;
use tungstenite::{ClientRequestBuilder, Message};

mod strict;

use super::*;
use qm_account::Setup;
use qm_account::testing::first_trader;

const ORDER: &str = r#"{"id": "a", "side": "buy", "size": 250, "symbol": "ACME", "limit": "101.25"}"#;
const STOP: &str = r#"{"rule": [{"symbol": "ACME", "spread_bps": 1, "fills": [0, 0, 0, 0]}]}"#;
/// A test can use these up within the usual limit on open files.
const CONNECTIONS: usize = 64;

struct Daemon {
    address: SocketAddr,
    token: String,
    runtime: tokio::runtime::Runtime,
    _folder: tempfile::TempDir,
}

impl Daemon {
    fn start() -> Self {
        Self::start_with(|setup, access| {
            trader(Desk::start(setup, TraderId(0), |_| Ok(())).unwrap().with_a_stand_in_ledger(), access)
        })
    }

    fn start_maker() -> Self {
        Self::start_with(|setup, access| {
            let setup = Setup { secrets: Stage::new(|_| {}).keyring.maker(0), ..setup };
            maker(
                Maker::start(setup, qm_market::MakerId(0), &Default::default()).unwrap().with_a_stand_in_ledger(),
                access,
            )
        })
    }

    fn start_with(routes: fn(Setup, Access) -> Router) -> Self {
        let (stage, folder) =
            (Stage::new(|it| it.relays = vec!["127.0.0.1:1".into(); 2]), tempfile::tempdir().unwrap());
        let setup = first_trader(stage, folder.path());
        let token = Token::read_or_make(&folder.path().join("token")).unwrap();
        let access = Access {
            token: token.clone(),
            pass: Token::random(),
            users: Default::default(),
            names: vec!["desk.example".into()],
        };
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(listen("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        runtime.spawn(serve::serve_up_to(CONNECTIONS, listener, routes(setup, access), Default::default()));
        Self { address, token: token.expose().into(), runtime, _folder: folder }
    }

    fn request(&self, line: &str, body: &str) -> String {
        let headers = format!("Host: localhost\r\nAuthorization: Bearer {}\r\nConnection: close", self.token);
        format!("{line} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
    }

    fn send(&self, request: &str) -> String {
        let (mut socket, mut answer) = (TcpStream::connect(self.address).unwrap(), String::new());
        socket.set_read_timeout(Some(Duration::from_secs(100))).unwrap();
        socket.write_all(request.as_bytes()).unwrap();
        socket.read_to_string(&mut answer).unwrap();
        answer
    }

    #[track_caller]
    fn expect(&self, request: &str, status: u16, advice: &str) {
        let answer = self.send(request);
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")) && answer.contains(advice), "{answer}");
    }

    fn stream(&self) -> tungstenite::WebSocket<impl Read + Write + use<>> {
        let request = ClientRequestBuilder::new(format!("ws://{}/v1/stream", self.address).parse().unwrap());
        assert!(tungstenite::connect(request.clone()).is_err());
        tungstenite::connect(request.with_header("Authorization", format!("Bearer {}", self.token))).unwrap().0
    }

    fn description(&self) -> Value {
        serde_json::from_str(self.send(&self.request("GET /openapi.json", "")).split_once("\r\n\r\n").unwrap().1)
            .unwrap()
    }
}

#[test]
fn a_bad_order_is_told_what_to_change() {
    let daemon = Daemon::start();
    let cases = [
        ("ACME", "ACNE", 422, "use one of ACME, BOLT"),
        ("101.25", "101.255", 422, "at most 2"),
        ("250", "70000", 422, "from 1 to 65535, and whole"),
        ("\"101.25\"", "101.25", 400, "limit: invalid type: floating point `101.25`, expected a string"),
        ("\"101.25\"", "101", 400, "Put it in quotes"),
        ("buy", "hold", 400, "expected `buy` or `sell`"),
        ("size", "lots", 400, "unknown field `lots`"),
        ("}", "", 400, "not JSON: EOF while parsing an object at line 1"),
        ("}", "} {}", 400, "not JSON: trailing characters"),
        ("\"a\"", "\"a/b\"", 400, "letters, digits"),
        ("{", "[{", 400, "not a list"),
        ("{", "\u{feff}{", 503, "Nothing was sent"),
        ("", "", 503, "Nothing was sent"),
    ];
    for (from, to, status, advice) in cases {
        daemon.expect(&daemon.request("POST /v1/orders", &ORDER.replace(from, to)), status, advice);
    }
    for list in ["orders", "working", "parents"] {
        daemon.expect(&daemon.request(&format!("GET /v1/{list}"), ""), 503, "partial=true");
        daemon.expect(&daemon.request(&format!("GET /v1/{list}?partial=true"), ""), 200, "\r\n[]");
    }
    daemon.expect(&daemon.request("GET /v1/orders?count=many", ""), 400, "count");
}

#[test]
fn a_page_of_history_is_never_cut_short_in_silence() {
    let daemon = Daemon::start();
    daemon.expect(&daemon.request("GET /v1/orders?count=1000&partial=true", ""), 200, "[]");
    daemon.expect(&daemon.request("GET /v1/orders?count=1001", ""), 400, "1000 at most");
}

#[test]
fn a_block_that_names_no_slots_reaches_the_desk() {
    let (daemon, block) =
        (Daemon::start(), r#"{"id": "b", "legs": [{"side": "buy", "size": 9, "symbol": "ACME", "limit": "1"}]}"#);
    daemon.expect(&daemon.request("POST /v1/parents", block), 503, "Nothing was sent");
}

#[test]
fn a_named_token_uses_up_nobody_elses_streams() {
    let daemon = Daemon::start();
    let issued = daemon.send(&daemon.request("POST /v1/tokens", r#"{"name": "ann", "role": "read"}"#));
    let request = ClientRequestBuilder::new(format!("ws://{}/v1/stream", daemon.address).parse().unwrap());
    let request = request.with_header("Authorization", format!("Bearer {}", issued.rsplit('"').nth(1).unwrap()));
    let held = Vec::from_iter((0..64).map_while(|_| tungstenite::connect(request.clone()).ok()));
    assert_eq!((held.len(), (0..64).map(|_| daemon.stream()).collect::<Vec<_>>().len()), (8, 64));
}

#[test]
fn a_wrong_method_or_path_is_never_answered_as_an_order_that_is_not_found() {
    let daemon = Daemon::start();
    for call in ["DELETE /v1/orders", "DELETE /v1/orders/a", "PUT /v1/orders/a", "GET /v1/orders/a/stop"] {
        daemon.expect(&daemon.request(call, ""), 405, "wrong_method");
    }
    for call in ["GET /v1/orders/a/", "GET /v1/order/a", "GET /orders/a", "POST /v1/orders/a/undo"] {
        daemon.expect(&daemon.request(call, ""), 400, "unknown_path");
    }
}

#[test]
fn every_described_path_exists_and_needs_the_token() {
    let daemon = Daemon::start();
    let description = daemon.description();
    assert_eq!(description["paths"].as_object().unwrap().len(), 27);
    for (path, methods) in description["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let request = daemon.request(
                &format!("{} {}", method.to_uppercase(), path.replace("{id}", "a").replace("{name}", "a")),
                "",
            );
            assert!(!daemon.send(&request).contains("see /openapi.json"), "{path}");
            daemon.expect(&request.replace("Authorization", "Cookie"), 401, "there is no token");
            daemon.expect(&request.replace(&daemon.token, &daemon.token[1..]), 401, "the token is wrong");
        }
    }
    for reference in description.to_string().split("#/components/schemas/").skip(1) {
        assert!(description["components"]["schemas"][reference.split('"').next().unwrap()].is_object());
    }
}

#[test]
fn a_rebound_name_and_another_sites_page_are_refused_even_with_the_token() {
    let daemon = Daemon::start();
    let from = |site| daemon.request("GET /v1/status", "").replace("Host: localhost", site);
    for site in ["Host: evil.example", "Host: localhost.evil.example:7700", "Host: 127.0.0.1.evil.example"] {
        daemon.expect(&from(site), 403, "--host-name");
    }
    for site in ["Host: localhost:7700\r\nOrigin: http://localhost:8000", "Host: localhost\r\nOrigin: null"] {
        daemon.expect(&from(site), 403, "other sites");
    }
    for site in ["Host: [::1]:7700", "Host: desk.example", "Host: 127.0.0.1:7700\r\nOrigin: http://127.0.0.1:7700"] {
        daemon.expect(&from(site), 200, "frame-ancestors 'none'");
    }
}

#[test]
fn a_slow_caller_is_cut_off() {
    let daemon = Daemon::start();
    let request = daemon.request("POST /v1/orders", ORDER);
    std::thread::scope(|both| {
        both.spawn(|| daemon.expect(&request[..request.len() - 1], 408, "Content-Length"));
        assert!(!daemon.send(&request[..30]).contains("200"));
    });
}

#[test]
fn a_refused_caller_whose_body_comes_late_keeps_its_connection() {
    let daemon = Daemon::start();
    let refused = daemon.request("POST /v1/orders", "").replace(&daemon.token, "wrong").replace("close", "keep-alive");
    let (mut socket, mut answers) = (TcpStream::connect(daemon.address).unwrap(), String::new());
    socket.write_all(refused.replace("Length: 0", "Length: 2").as_bytes()).unwrap();
    std::thread::sleep(Duration::from_millis(100));
    socket.write_all(format!("{{}}{}", daemon.request("GET /v1/status", "")).as_bytes()).unwrap();
    socket.read_to_string(&mut answers).unwrap();
    assert!(answers.contains("401 Unauthorized") && answers.contains("200 OK"), "{answers}");
}

#[tokio::test(start_paused = true)]
async fn a_flood_is_refused_until_it_slows() {
    let folder = tempfile::tempdir().unwrap();
    let guard = guard::Guard::new(Access {
        token: Token::read_or_make(&folder.path().join("token")).unwrap(),
        pass: Token::random(),
        users: Default::default(),
        names: vec![],
    });
    let allowed = || (0..1000).filter(|_| guard.pace(&qm_account::User::owner()).is_ok()).count() as u32;
    assert_eq!(allowed(), guard::CALLS_A_SECOND);
    tokio::time::advance(Duration::from_millis(500)).await;
    assert_eq!(allowed(), guard::CALLS_A_SECOND / 2);
}

#[test]
fn a_stream_answers_a_bad_order_by_its_id_and_stays_open() {
    let daemon = Daemon::start();
    let mut socket = daemon.stream();
    for (message, id, code) in
        [("{".into(), Value::Null, "malformed"), (ORDER.replace("ACME", "X"), "a".into(), "unknown_symbol")]
    {
        socket.send(Message::text::<String>(message)).unwrap();
        let answer: Value = serde_json::from_slice(&socket.read().unwrap().into_data()).unwrap();
        assert_eq!((&answer["type"], &answer["id"], &answer["error"]), (&"error".into(), &id, &code.into()));
    }
}

/// The last message before a stream is closed in good order.
fn last_words(mut socket: tungstenite::WebSocket<impl Read + Write>) -> Value {
    let messages = std::iter::from_fn(|| Some(socket.read().unwrap()).filter(|message| !message.is_close()));
    serde_json::from_slice(&messages.last().unwrap().into_data()).unwrap()
}

#[test]
fn a_stream_that_is_not_read_ends_with_the_reason() {
    let daemon = Daemon::start();
    let mut socket = daemon.stream();
    // Each answer repeats the id. This is more than any socket holds, so it ends only once the daemon has given up.
    let message = Message::text(format!(r#"{{"id": "{}"}}"#, "x".repeat(60_000)));
    (0..2000).for_each(|_| socket.send(message.clone()).unwrap());
    let last = last_words(socket);
    assert!(last["error"] == "too_slow" && last["message"].as_str().unwrap().contains("Open another"));
}

#[test]
fn a_stream_that_is_sent_too_long_a_message_ends_with_the_reason() {
    let daemon = Daemon::start();
    let mut socket = daemon.stream();
    socket.send(Message::text("x".repeat(extract::LARGEST_BODY + 1))).unwrap();
    assert!(last_words(socket)["message"].as_str().unwrap().contains("under 65536 bytes"));
}

#[test]
fn a_port_in_use_is_told_what_to_change() {
    let daemon = Daemon::start();
    let error = daemon.runtime.block_on(listen(&daemon.address.to_string())).unwrap_err();
    assert!(error.to_string().contains("choose another with --listen"));
}

#[test]
fn a_daemon_dials_its_proxy_and_never_the_relay_itself() {
    let [relay, proxy] = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let [listed, instead] = [&relay, &proxy].map(|listener| listener.local_addr().unwrap().to_string());
    let (stage, folder) = (Stage::new(|it| it.relays = vec![listed.clone(); 2]), tempfile::tempdir().unwrap());
    let setup = Setup { via: [(listed, instead)].into(), ..first_trader(stage, folder.path()) };
    let _desk = Desk::start(setup, TraderId(0), |_| Ok(())).unwrap();
    [&relay, &proxy].into_iter().for_each(|listener| listener.set_nonblocking(true).unwrap());
    while proxy.accept().is_err() {
        assert!(relay.accept().is_err(), "it connected directly");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// On a clock that stands still, so that the rate stays used up.
#[tokio::test(start_paused = true)]
async fn a_pull_is_taken_though_the_rate_is_used_up() {
    use hyper::service::Service;
    let token = Token::random();
    let guard = guard::Guard::new(Access {
        token: token.clone(),
        pass: Token::random(),
        users: Default::default(),
        names: vec![],
    });
    while guard.pace(&qm_account::User::owner()).is_ok() {}
    let routes = Router::new().fallback(async || ()).layer(middleware::from_fn_with_state(guard, guard::check_token));
    let service = hyper_util::service::TowerToHyperService::new(routes);
    for (path, shown, status) in
        [("/v1/rules", token.expose(), 429), ("/v1/pull", token.expose(), 200), ("/v1/pull", "no", 401)]
    {
        let request = axum::http::Request::post(path).header("authorization", format!("Bearer {shown}"));
        assert_eq!(service.call(request.body(axum::body::Body::empty()).unwrap()).await.unwrap().status(), status);
    }
}

/// On a clock that stands still, so that the rate stays used up.
#[tokio::test(start_paused = true)]
async fn an_asset_is_stopped_though_the_rate_is_used_up() {
    use hyper::service::Service;
    let token = Token::random();
    let guard = guard::Guard::new(Access {
        token: token.clone(),
        pass: Token::random(),
        users: Default::default(),
        names: vec![],
    });
    while guard.pace(&qm_account::User::owner()).is_ok() {}
    let routes = Router::new().fallback(async |body: String| assert_eq!(body, STOP));
    let routes = routes.layer(middleware::from_fn_with_state(guard, guard::check_token));
    let service = hyper_util::service::TowerToHyperService::new(routes);
    for (body, status) in [(STOP.into(), 200), (STOP.replace("0]", "1]"), 429), ("{}".into(), 429)] {
        let request = axum::http::Request::post("/v1/rules");
        let request = request.header("authorization", format!("Bearer {}", token.expose()));
        assert_eq!(service.call(request.body(axum::body::Body::from(body)).unwrap()).await.unwrap().status(), status);
    }
}

#[test]
fn an_asset_is_stopped_though_every_connection_is_taken() {
    let daemon = Daemon::start_maker();
    let leak = |_| TcpStream::connect(daemon.address).unwrap();
    let _leaked = Vec::from_iter((0..CONNECTIONS + serve::TURNING_AWAY).map(leak));
    daemon.expect(&daemon.request("POST /v1/rules", STOP), 200, r#""stopped":true"#);
}

#[test]
fn a_pull_is_taken_though_every_connection_is() {
    let daemon = Daemon::start_maker();
    let leak = |_| TcpStream::connect(daemon.address).unwrap();
    let _leaked = Vec::from_iter((0..CONNECTIONS + serve::TURNING_AWAY).map(leak));
    daemon.expect(&daemon.request("POST /v1/pull", ""), 200, "the quotes were pulled");
}

/// On a clock that stands still, so that the rate stays used up.
#[tokio::test(start_paused = true)]
async fn working_orders_are_listed_and_stopped_though_the_rate_is_used_up() {
    use hyper::service::Service;
    let token = Token::random();
    let guard = guard::Guard::new(Access {
        token: token.clone(),
        pass: Token::random(),
        users: Default::default(),
        names: vec![],
    });
    while guard.pace(&qm_account::User::owner()).is_ok() {}
    let routes = Router::new().fallback(async || ()).layer(middleware::from_fn_with_state(guard, guard::check_token));
    let service = hyper_util::service::TowerToHyperService::new(routes);
    for (method, path, status) in
        [("POST", "/v1/orders", 429), ("POST", "/v1/orders/a/stop", 200), ("GET", "/v1/working", 200)]
    {
        let request = axum::http::Request::builder().method(method).uri(path);
        let request = request.header("authorization", format!("Bearer {}", token.expose()));
        assert_eq!(service.call(request.body(axum::body::Body::empty()).unwrap()).await.unwrap().status(), status);
    }
}

#[test]
fn a_stop_reaches_the_desk_though_every_connection_is_taken() {
    let daemon = Daemon::start();
    let leak = |_| TcpStream::connect(daemon.address).unwrap();
    let _leaked = Vec::from_iter((0..CONNECTIONS + serve::TURNING_AWAY).map(leak));
    daemon.expect(&daemon.request("POST /v1/orders/a/stop", ""), 503, "the records have no order with that id");
}

#[test]
fn a_pull_that_names_an_asset_or_a_side_takes_only_that_at_every_door_and_only_an_unpull_ends_it() {
    let daemon = Daemon::start_maker();
    let pulled = |list: &str| format!(r#""halted":null,"halted_only":[],"pulled":[{list}]"#);
    let (bids, bolt) = (r#"{"symbol":"ACME","side":"bid"}"#, r#"{"symbol":"BOLT","side":"both"}"#);
    daemon.expect(&daemon.request("POST /v1/pull?symbol=ACNE", ""), 422, "use one of ACME");
    daemon.expect(&daemon.request("POST /v1/pull?side=buy", ""), 400, "`bid`");
    daemon.expect(&daemon.request("POST /v1/pull?symbol=ACME&side=bid", ""), 200, &pulled(bids));
    daemon.expect(&daemon.request("POST /v1/pull", r#"{"symbol": "BOLT"}"#), 200, &pulled(&format!("{bids},{bolt}")));
    daemon.expect(&daemon.request("POST /v1/unpull", r#"{"symbol": "BOLT"}"#), 400, "?symbol=");
    daemon.expect(&daemon.request("POST /v1/unpull?symbol=ACME", ""), 200, &pulled(bolt));
    daemon.expect(&daemon.request("POST /v1/reset", ""), 200, &pulled(bolt));
    daemon.expect(&daemon.request("POST /v1/unpull", ""), 200, &pulled(""));

    let mut stream = daemon.stream();
    let mut answers = |message: &str, answer: &str| {
        stream.send(Message::text(message)).unwrap();
        stream.send(Message::text("end")).unwrap();
        let events = std::iter::repeat_with(|| stream.read().unwrap().to_string());
        let events = Vec::from_iter(events.take_while(|event| !event.contains("not JSON")));
        assert!(events.iter().any(|event| event.contains(answer)), "{events:?}");
    };
    answers(r#"{"type": "pull", "symbl": "ACME"}"#, "unknown field");
    answers(r#"{"type": "pull", "symbol": "ACME", "side": "bid"}"#, &pulled(bids));
    answers(r#"{"type": "pull"}"#, "the quotes were pulled");
}

#[test]
fn a_reset_with_its_symbol_in_the_body_ends_no_pull() {
    let daemon = Daemon::start_maker();
    for empty in ["", "null", "{}", r#"{"": ""}"#] {
        daemon.expect(&daemon.request("POST /v1/pull", ""), 200, "the quotes were pulled");
        for body in [r#"{"symbol": "ACME"}"#, "symbol=ACME"] {
            daemon.expect(&daemon.request("POST /v1/reset", body), 400, "?symbol=");
        }
        daemon.expect(&daemon.request("GET /v1/rules", ""), 200, "the quotes were pulled");
        daemon.expect(&daemon.request("POST /v1/reset", empty), 200, r#""halted":null"#);
    }
}

#[test]
fn the_records_are_private_even_in_a_folder_that_was_there_before() {
    use std::os::unix::fs::PermissionsExt;
    let (stage, folder) = (Stage::new(|it| it.relays = vec!["127.0.0.1:1".into(); 2]), tempfile::tempdir().unwrap());
    let setup = first_trader(stage, folder.path());
    let paths = [setup.folder.clone(), setup.folder.join("records")];
    std::fs::create_dir(&paths[0]).and_then(|()| std::fs::write(&paths[1], "")).unwrap();
    paths.iter().for_each(|path| std::fs::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap());
    let _desk = Desk::start(setup, TraderId(0), |_| Ok(())).unwrap();
    assert_eq!(paths.map(|path| path.metadata().unwrap().permissions().mode() & 0o077), [0; 2]);
}

/// It needs Node.js, and says so if that is missing.
fn test_page(test: &str, page: &str) {
    use std::process::{Command, Stdio};

    let Ok(mut node) = Command::new("node").args(["-e", test]).stdin(Stdio::piped()).spawn() else {
        return qm_net::cannot_run("the page's test needs Node.js");
    };
    let source = [include_str!("../../web/daemon.js"), page].concat();
    node.stdin.take().unwrap().write_all(source.as_bytes()).unwrap();
    assert!(node.wait().unwrap().success());
}

#[test]
fn the_page_keeps_an_id_just_while_an_order_with_it_may_have_got_through() {
    test_page(include_str!("page_test.js"), include_str!("../../web/trader.js"));
}

#[test]
fn the_makers_page_sends_a_pull_again_until_the_daemon_answers() {
    test_page(include_str!("maker_page_test.js"), include_str!("../../web/maker.js"));
}

impl Daemon {
    fn issue(&self, name: &str, role: &str) -> String {
        let answer = self.send(&self.request("POST /v1/tokens", &format!(r#"{{"name": "{name}", "role": "{role}"}}"#)));
        serde_json::from_str::<qm_account::Issued>(answer.split_once("\r\n\r\n").unwrap().1).unwrap().token
    }
}

#[test]
fn each_role_is_let_through_to_its_own_paths_and_no_others() {
    let trades = "/cancel /halt /orders /orders/{id}/cancel /orders/{id}/replace /orders/{id}/stop /parents /parents/{id}/cancel";
    for (mut daemon, trades, halts) in
        [(Daemon::start(), trades, "/halt"), (Daemon::start_maker(), "/pull /rules", "/pull")]
    {
        let description = daemon.description();
        for (token, role, changes) in
            [("read", ""), ("trade", trades), ("halt", halts)].map(|(it, changes)| (daemon.issue(it, it), it, changes))
        {
            daemon.token = token;
            let mut allowed = Vec::new();
            for (path, methods) in description["paths"].as_object().unwrap() {
                for method in methods.as_object().unwrap().keys() {
                    let line = format!("{} {}", method.to_uppercase(), path.replace(['{', '}'], ""));
                    let is_allowed = !daemon.send(&daemon.request(&line, "")).starts_with("HTTP/1.1 403");
                    let may_see =
                        if role == "halt" { ["/v1/status", "/v1/me"].contains(&&**path) } else { path != "/v1/tokens" };
                    let only_reads = method == "get" || path == "/v1/preview";
                    assert!(!only_reads || is_allowed == may_see, "{role}: {line}");
                    allowed.extend((!only_reads && is_allowed).then_some(&path["/v1".len()..]));
                }
            }
            allowed.sort_unstable();
            assert_eq!(allowed.join(" "), changes);
        }
    }
}

#[test]
fn a_revoked_token_ends_its_stream_and_stays_revoked_though_its_name_is_used_again() {
    let mut daemon = Daemon::start();
    let [reader, trader] = [("eve", "read"), ("ann", "trade")].map(|(name, role)| daemon.issue(name, role));
    let owner = std::mem::replace(&mut daemon.token, reader);
    let mut reading = daemon.stream();
    daemon.token = trader.clone();
    let mut trading = daemon.stream();
    let answers = [&mut reading, &mut trading].map(|socket| {
        socket.send(Message::text(r#"{"type": "cancel_all", "side": "buy"}"#)).unwrap();
        socket.read().unwrap().into_text().unwrap()
    });
    assert!(answers[0].contains("forbidden") && answers[1] == r#"{"type":"cancel","orders":[]}"#, "{answers:?}");
    daemon.token = owner;
    daemon.expect(&daemon.request("POST /v1/tokens/ann/revoke", ""), 200, r#"[{"name":"eve","role":"read"}]"#);
    daemon.issue("ann", "trade");
    trading.send(Message::text(r#"{"type": "halt"}"#)).unwrap();
    assert_eq!(last_words(trading)["error"], "unauthorized");
    daemon.expect(&daemon.request("GET /v1/status", ""), 200, r#""desk_halt":null"#);
    daemon.token = trader;
    daemon.expect(&daemon.request("GET /v1/status", ""), 401, "the token is wrong");
}

#[test]
fn named_tokens_outlast_a_restart_in_a_file_that_holds_no_secret() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("tokens.json");
    let users = qm_account::Users::read(file.clone()).unwrap();
    let issue = |name: &str| {
        users.issue(qm_account::Grant { name: name.into(), role: qm_account::Role::Read, uid: None }).map(|it| it.token)
    };
    let tokens = ["ann", "bob"].map(|name| issue(name).unwrap());
    assert!(["Ann", "owner", "", "a/b", "=1"].into_iter().all(|name| issue(name).is_err()));
    users.revoke("bob").unwrap();
    assert!(!std::fs::read_to_string(&file).unwrap().contains(&tokens[0]));
    let users = qm_account::Users::read(file).unwrap();
    assert_eq!(tokens.map(|token| users.identify(&token, &[]).is_some()), [true, false]);
}

#[test]
fn a_halt_is_taken_though_every_connection_is_and_refuses_orders_until_it_is_ended() {
    let daemon = Daemon::start();
    let leaked =
        Vec::from_iter((0..CONNECTIONS + serve::TURNING_AWAY).map(|_| TcpStream::connect(daemon.address).unwrap()));
    daemon.expect(&daemon.request("POST /v1/halt", ""), 200, "[]");
    assert!(daemon._folder.path().join("halted").exists());
    drop(leaked);

    let daemon = Daemon::start();
    daemon.expect(&daemon.request("POST /v1/cancel?symbol=ACME", ""), 400, "symbol");
    daemon.expect(&daemon.request("POST /v1/halt", ""), 200, "[]");
    daemon.expect(&daemon.request("POST /v1/orders", ORDER), 409, "halted by owner");
    daemon.expect(&daemon.request("POST /v1/unhalt", ""), 200, r#""desk_halt":null"#);
}

#[test]
fn with_no_venue_a_brake_acts_and_is_not_confirmed_and_a_named_token_can_only_brake() {
    let mut daemon =
        Daemon::start_with(|setup, access| trader(Desk::start(setup, TraderId(0), |_| Ok(())).unwrap(), access));
    let [risk, _] = ["risk", "gone"].map(|name| daemon.issue(name, "trade"));
    let owners = std::mem::replace(&mut daemon.token, risk);
    daemon.expect(&daemon.request("GET /v1/orders", ""), 503, "not_ready");
    daemon.expect(&daemon.request("POST /v1/orders/a/cancel", ""), 503, "its answer must wait");
    daemon.expect(&daemon.request("POST /v1/halt", ""), 503, "not_saved");
    daemon.token = owners;
    daemon.expect(&daemon.request("POST /v1/orders", ORDER), 409, "halted by risk");
    for call in ["halt", "limits/reload", "tokens/gone/revoke", "tokens/gone/revoke"] {
        daemon.expect(&daemon.request(&format!("POST /v1/{call}"), ""), 503, "none of its relays");
    }
    daemon.expect(&daemon.request("GET /v1/status", ""), 200, r#""brakes_kept":false"#);
}
