//! The commands against a stand-in for a daemon, which answers what a test tells it to, and a daemon with no venue.

#![cfg(test)]

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use qm_fix::{Message, timestamp};
use qm_ledger::testing::Stage;
use qm_protocol::Secrets;
use serde_json::{Value, json};
use tempfile::TempDir;

/// Only a failure waits this long.
const PATIENCE: Duration = Duration::from_secs(120);

fn command(folder: &Path, words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quillmark"));
    command.args(words.split(' ')).current_dir(folder).env_remove("QUILLMARK_DAEMON");
    command
}

fn run(folder: &Path, words: &str) -> Output {
    command(folder, words).output().unwrap()
}

fn write_private(file: &Path, text: &str) {
    fs::write(file, text).and_then(|()| fs::set_permissions(file, PermissionsExt::from_mode(0o600))).unwrap();
}

/// Answers each request by its first line, and passes on its head.
fn answer(listener: TcpListener, mut script: impl FnMut(&str) -> (u16, Value) + Send + 'static) -> Receiver<String> {
    let (sender, heard) = channel();
    std::thread::spawn(move || {
        for socket in listener.incoming() {
            let mut socket = BufReader::new(socket.unwrap());
            let head = Vec::from_iter(socket.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            socket.read_exact(&mut vec![0; length.unwrap_or(0)]).unwrap();
            _ = sender.send(head.join("\n"));
            let (status, body) = script(&head[0]);
            write!(socket.get_mut(), "HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n{body}").unwrap();
        }
    });
    heard
}

/// The folder of a stand-in, and its locked pass.
fn stand_in(script: impl FnMut(&str) -> (u16, Value) + Send + 'static) -> (TempDir, File) {
    let (folder, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.77.6:0").unwrap());
    fs::write(folder.path().join("address"), listener.local_addr().unwrap().to_string()).unwrap();
    ["pass", "token"].into_iter().for_each(|name| write_private(&folder.path().join(name), "0123456789abcdef"));
    let pass = File::open(folder.path().join("pass")).unwrap();
    pass.lock().unwrap();
    answer(listener, script);
    (folder, pass)
}

fn too_many() -> (u16, Value) {
    (429, json!({ "error": "too_many", "message": "over 200 calls a second: nothing was done" }))
}

fn traders_status() -> Value {
    json!({
        "venue": "v", "account": "trader 0", "ready": true, "relays": 2, "slot_ms": 1000, "missing_slots": 0,
        "symbols": ["ACME"], "decimals": 2,
    })
}

/// A trader's daemon that takes an order, and then gives these answers to the looks at it, and last of all its fill.
fn filling_after(mut refusals: Vec<(u16, Value)>) -> (TempDir, File) {
    let ticket = |state: &str, done: bool| {
        json!({
            "number": 1, "id": "a", "side": "buy", "size": 1, "symbol": "ACME", "limit": "5.00", "retry_slots": 0,
            "taken_ms": 0, "slot": 1, "try_slot": 1, "last_slot": 1, "tries": 1, "receipts": 0, "revision": 1,
            "state": state, "done": done,
        })
    };
    stand_in(move |line| match line.split(' ').nth(1).unwrap() {
        "/v1/status" => (200, traders_status()),
        "/v1/orders" => (201, ticket("queued", false)),
        _ => refusals.pop().unwrap_or((200, ticket("filled", true))),
    })
}

#[test]
fn an_order_is_followed_to_its_fill_though_looks_are_turned_away() {
    let (folder, _pass) = filling_after(vec![too_many(); 2]);
    let output = run(folder.path(), "order buy 1 ACME --limit 5");
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn an_order_that_was_taken_is_never_said_to_have_done_nothing() {
    let (folder, _pass) = filling_after(vec![(408, json!({ "error": "too_slow", "message": "nothing was done" }))]);
    let errors = String::from_utf8(run(folder.path(), "order buy 1 ACME --limit 5").stderr).unwrap();
    assert!(errors.contains("would not show it: the order may still fill"), "{errors}");
    assert!(!errors.contains("nothing was done"), "{errors}");
}

#[test]
fn an_order_that_fills_exits_with_0_though_its_output_is_on_a_full_disk() {
    let (folder, _pass) = filling_after(Vec::new());
    let mut order = command(folder.path(), "order buy 1 ACME --limit 5");
    assert!(order.stdout(File::create("/dev/full").unwrap()).output().unwrap().status.success());
}

#[test]
fn a_pull_needs_no_other_call() {
    let pulled = json!({ "halted": "the quotes were pulled", "rules": [], "not_live": [] });
    let (folder, _pass) =
        stand_in(move |line| if line.starts_with("POST /v1/pull") { (200, pulled.clone()) } else { too_many() });
    let output = run(folder.path(), "rule pull");
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_rule_that_stops_an_asset_needs_no_other_call() {
    let taken = json!({ "rules": [], "not_live": [] });
    let (folder, _pass) =
        stand_in(move |line| if line.starts_with("POST /v1/rules") { (200, taken.clone()) } else { too_many() });
    let file = folder.path().join("stop.toml");
    std::fs::write(&file, "[[rule]]\nsymbol = 'ACME'\nspread_bps = 1\nfills = [0, 0, 0, 0]\n").unwrap();
    let output = run(folder.path(), &format!("rule send {}", file.display()));
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn working_orders_are_listed_with_no_other_call() {
    let (folder, _pass) =
        stand_in(move |line| if line.starts_with("GET /v1/working") { (200, json!([])) } else { too_many() });
    let output = run(folder.path(), "working");
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_stop_needs_no_other_call() {
    let stopped = json!({
        "number": 1, "id": "a", "side": "buy", "size": 1, "symbol": "ACME", "limit": "1.00", "retry_slots": 0, "taken_ms": 0,
        "state": "unfilled", "reason": "cancelled", "slot": 1, "try_slot": 1, "last_slot": 1, "tries": 1, "receipts": 0,
        "revision": 2, "done": true,
    });
    let (folder, _pass) =
        stand_in(
            move |line| {
                if line.starts_with("POST /v1/orders/a/stop") { (200, stopped.clone()) } else { too_many() }
            },
        );
    let output = run(folder.path(), "stop-trying a");
    assert!(String::from_utf8_lossy(&output.stdout).contains("it was cancelled"), "{output:?}");
}

struct Running(Child);

impl Running {
    fn start(folder: &Path, words: &str) -> Self {
        Self(command(folder, words).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "waited in vain for {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// A party's folder, in a venue whose servers are all at this address.
fn folder_of(party: fn(&Stage) -> Secrets, servers: &str, config: &str) -> TempDir {
    let (stage, folder) = (Stage::new(|_| {}), tempfile::tempdir().unwrap());
    let mut genesis = stage.venue.genesis.clone();
    genesis.proof = qm_proof::Params::secure(&stage.venue.matching.circuit());
    let nodes = genesis.nodes.iter_mut().map(|node| &mut node.endpoint);
    nodes.chain(&mut genesis.validators).chain(&mut genesis.relays).for_each(|it| it.address = servers.into());
    fs::write(folder.path().join("genesis.json"), qm_selftest::record(genesis).unwrap().genesis.to_json()).unwrap();
    fs::write(folder.path().join("config.toml"), format!("genesis = 'genesis.json'\n{config}")).unwrap();
    write_private(&folder.path().join("key"), &hex::encode(party(&stage).seed()));
    qm_desk::write_unlimited(folder.path()).unwrap();
    folder
}

#[test]
fn whoever_has_a_stopped_daemons_port_gets_no_call_and_no_secret_that_is_of_use() {
    let home = folder_of(|stage| stage.keyring.trader(0), "127.0.0.1:1", "");
    let (folder, read) = (home.path(), |name| fs::read_to_string(home.path().join(name)).unwrap());
    let start = || {
        let daemon = Running::start(folder, "trader . --listen 127.0.77.4:0");
        until("the daemon", || run(folder, "balances").status.success());
        daemon
    };
    let daemon = start();
    let page = String::from_utf8(run(folder, "page").stdout).unwrap();
    drop(daemon);

    let heard = answer(TcpListener::bind(read("address").trim()).unwrap(), |_| (200, json!({ "lots": {} })));
    for words in ["balances", "order buy 1 ACME --limit 5", "rule pull", "page"] {
        assert!(!run(folder, words).status.success(), "{words}");
    }
    assert_eq!(heard.try_recv().ok(), None);

    // A page that was left open does call it.
    let _daemon = start();
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let opens = |secret: &str| {
        let request = agent.get(format!("http://{}/v1/status", read("address").trim()));
        request.header("authorization", format!("Bearer {}", secret.trim())).call().is_ok()
    };
    assert_eq!([page.split_once('#').unwrap().1, &read("pass"), &read("token")].map(opens), [false, true, true]);
}

/// How a daemon's answer begins, if this user of the machine sends it these bytes. Only root can act as another.
fn answer_to(uid: u32, address: &str, request: &str) -> String {
    let (mut shell, socket) = (Command::new("bash"), format!("/dev/tcp/{}", address.trim().replace(':', "/")));
    shell.args(["-c", r#"exec 3<>"$0"; printf %s "$1" >&3; head -c 12 <&3"#, &socket, request]);
    String::from_utf8(shell.uid(uid).current_dir("/").output().unwrap().stdout).unwrap()
}

/// A program that cannot read the folder, and so has been given the lasting token, calls while the daemon is down.
#[test]
fn whoever_has_a_stopped_daemons_port_gets_no_secret_of_use_from_a_program_either() {
    let [stranger, ann, proxy] = [65_531, 65_532, 65_533];
    let home = folder_of(|stage| stage.keyring.trader(0), "127.0.0.1:1", "");
    let (folder, read) = (home.path(), |name| fs::read_to_string(home.path().join(name)).unwrap());
    let start = || {
        let words = format!("trader . --listen 127.0.77.5:0 --fix 127.0.77.5:0 --trust-uid {proxy}");
        let log = File::create(folder.join("log")).unwrap();
        let daemon = Running(command(folder, &words).stdout(Stdio::null()).stderr(log).spawn().unwrap());
        until("the daemon", || run(folder, "balances").status.success());
        daemon
    };
    let status_of = |uid, token: &str| {
        let request = format!("GET /v1/balances HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n\r\n");
        answer_to(uid, &read("address"), &request)
    };
    let calls = |uid, token: &str| status_of(uid, token) == "HTTP/1.1 200";
    let logs_on = |uid, token: &str| {
        let logon = Message::new("A").with(49, format!("{uid}-{token:.8}")).with(56, "QUILLMARK").with(34, 1);
        let logon = logon.with(52, timestamp(qm_primitives::Time::now())).with(98, 0).with(108, 30).with(554, token);
        answer_to(uid, &read("fix-address"), &String::from_utf8(logon.encode()).unwrap()).starts_with("8=FIX")
    };
    drop(start());
    let own = fs::metadata(folder).unwrap().uid();
    let heard = answer(TcpListener::bind(read("address").trim()).unwrap(), |_| (200, json!({})));
    calls(own, read("token").trim());
    let head = heard.recv_timeout(PATIENCE).unwrap();

    let _daemon = start();
    let overheard = head.lines().find_map(|line| line.strip_prefix("authorization: Bearer ")).unwrap();
    let opens = |uid, token: &str| [calls(uid, token), logs_on(uid, token)];
    assert_eq!(opens(own, overheard), [true; 2]);
    if own != 0 {
        return qm_net::cannot_run("calling as other users takes root");
    }
    assert_eq!(opens(stranger, overheard), [false; 2], "a stranger can call the daemon");
    let anns = String::from_utf8(run(folder, &format!("token add ann --role trade --uid {ann}")).stdout).unwrap();
    assert_eq!([opens(proxy, overheard), opens(ann, overheard)], [[true; 2], [false; 2]]);
    // With no venue a named token is only told to wait, once its user has been checked. FIX says why in the log alone.
    let refusals =
        || Vec::from_iter(read("log").lines().filter(|it| it.contains("Logon is refused")).map(String::from));
    until("the refusals so far", || refusals().len() == 2);
    for (uid, is_its_user, why) in [(ann, true, "yet to hear from the venue"), (stranger, false, "is not for user")] {
        let (status, earlier) = (status_of(uid, anns.trim()), refusals().len());
        assert_eq!(status, if is_its_user { "HTTP/1.1 503" } else { "HTTP/1.1 403" });
        assert!(!logs_on(uid, anns.trim()));
        until("the refusal", || refusals().len() > earlier);
        assert!(refusals()[earlier].contains(why), "{:?}", refusals());
    }
}

#[test]
fn a_start_that_is_cut_short_as_it_makes_the_token_leaves_nothing_in_the_way() {
    let home = folder_of(|stage| stage.keyring.trader(0), "127.0.0.1:1", "");
    // The limit kills it at its first write to a file. With all else made, that is the token.
    let earlier = Running::start(home.path(), "trader . --listen 127.0.0.1:0");
    until("the daemon", || run(home.path(), "balances").status.success());
    drop(earlier);
    fs::remove_file(home.path().join("token")).unwrap();
    let script = "ulimit -c 0; ulimit -f 0; exec \"$0\" trader . --listen 127.0.0.1:0";
    let mut first = Command::new("sh");
    first.args(["-c", script, env!("CARGO_BIN_EXE_quillmark")]).current_dir(home.path());
    assert!(!first.output().unwrap().status.success());

    let mut second = Running::start(home.path(), "trader . --listen 127.0.0.1:0");
    until("the daemon", || {
        assert!(second.0.try_wait().unwrap().is_none(), "it cannot start");
        run(home.path(), "balances").status.success()
    });
}

/// A restored daemon that knows only a part of each list, and nothing of any id.
#[test]
fn what_a_daemon_does_not_know_is_never_a_whole_list_or_an_ending() {
    let (folder, _pass) = stand_in(|line| match line.split(' ').nth(1).unwrap() {
        "/v1/status" => (200, traders_status()),
        path if path.contains("partial=true") => (200, json!([])),
        _ => (503, json!({ "error": "not_ready", "message": "it has yet to read some slots" })),
    });
    let lists = ["history", "working", "fills --partial"].map(|words| (words, 3));
    let others = ["fills", "cancel a", "parent show a", "order buy 1 ACME --limit 5 --id a"].map(|words| (words, 1));
    for (words, code) in lists.into_iter().chain(others) {
        let output = run(folder.path(), words);
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(code), "{words}: {said}");
        assert!(said.contains("yet to read some slots"), "{words}: {said}");
    }
}

#[test]
fn every_command_with_a_folder_dials_its_proxy_and_never_the_server_itself() {
    type Party = fn(&Stage) -> Secrets;
    let newcomer: Party = |_| Secrets::from_seed(&[9; 32]);
    let custodian: Party = |stage| stage.keyring.custodian();
    let cases: [(Party, &str); 8] = [
        (newcomer, "trader . --listen 127.0.0.1:0"),
        (newcomer, "consent . withdraw 1.00 cash"),
        (newcomer, "viewing-key key.view"),
        (custodian, "custodian . new-epoch"),
        (custodian, "last-resort request ."),
        (custodian, "audit audit --follow --genesis genesis.json"),
        (|stage| stage.keyring.price_source(), "prices ."),
        (|stage| stage.keyring.trader(0), "trader . --listen 127.0.0.1:0"),
    ];
    for (party, words) in cases {
        // An address of their own, as other tests' processes go on dialling ports that have been given up.
        let [server, proxy] = [(); 2].map(|()| TcpListener::bind("127.0.77.7:0").unwrap());
        [&server, &proxy].into_iter().for_each(|listener| listener.set_nonblocking(true).unwrap());
        let [listed, instead] = [&server, &proxy].map(|listener| listener.local_addr().unwrap().to_string());
        let folder = folder_of(party, &listed, &format!("[via]\n'{listed}' = '{instead}'"));
        let _running = Running::start(folder.path(), words);
        until(words, || {
            assert!(server.accept().is_err(), "`{words}` connected directly");
            proxy.accept().is_ok()
        });
    }
}

#[test]
fn a_daemon_and_the_price_source_keep_to_their_threads() {
    type Party = fn(&Stage) -> Secrets;
    let cases: [(Party, &str); 2] = [
        (|stage| stage.keyring.trader(0), "trader . --listen 127.0.0.1:0"),
        (|stage| stage.keyring.price_source(), "prices ."),
    ];
    for (party, words) in cases {
        let server = TcpListener::bind("127.0.77.8:0").unwrap();
        let folder = folder_of(party, &server.local_addr().unwrap().to_string(), "threads = 3");
        let running = Running::start(folder.path(), words);
        until(words, || {
            let threads = fs::read_dir(format!("/proc/{}/task", running.0.id())).unwrap().flatten();
            let names = threads.filter_map(|thread| fs::read_to_string(thread.path().join("comm")).ok());
            names.filter(|name| name == "urgent\n").count() == 3
        });
    }
}

#[test]
fn a_validator_dials_its_proxy_for_consensus_on_the_port_after() {
    // Addresses of their own, as the ports before these are dialled too.
    let [server, proxy] = ["127.0.77.1:0", "127.0.77.2:0"].map(|address| TcpListener::bind(address).unwrap());
    [&server, &proxy].into_iter().for_each(|listener| listener.set_nonblocking(true).unwrap());
    let [listed, instead] =
        [&server, &proxy].map(|it| it.local_addr().unwrap()).map(|it| format!("{}:{}", it.ip(), it.port() - 1));
    let own = listed.replace("77.1", "77.3");
    let config = format!("listen = '{own}'\n[via]\n'{listed}' = '{instead}'");
    // Each calls only those that are listed before it.
    let folder = folder_of(|stage| stage.keyring.validator(3), &listed, &config);
    fs::write(folder.path().join("founding"), "").unwrap();
    let _running = Running::start(folder.path(), "validator .");
    until("a call", || {
        assert!(server.accept().is_err(), "it connected directly");
        proxy.accept().is_ok()
    });
}
