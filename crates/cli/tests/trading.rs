//! A trader and a maker use a real local venue, as `docs/trading.md` and `docs/making.md` tell them to.
//!
//! Orders may try again for many slots, so a busy machine only makes this slower.

#![cfg(test)]

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_quillmark");
const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// For any one step. It is there only so that a venue that has died fails the test.
const PATIENCE: Duration = Duration::from_secs(300);

/// A process, and the lines that it prints. Dropping it kills the process, with no warning.
struct Running(Child, Receiver<String>);

impl Running {
    fn start(command: &mut Command) -> Self {
        let (mut child, (sender, lines)) = (command.stdout(Stdio::piped()).spawn().unwrap(), channel());
        let output = BufReader::new(child.stdout.take().unwrap());
        std::thread::spawn(move || output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
        Self(child, lines)
    }

    fn line(&self) -> Option<String> {
        let line = self.1.recv_timeout(PATIENCE);
        assert_ne!(line, Err(RecvTimeoutError::Timeout));
        line.ok()
    }

    fn wait_for(&self, text: &str) {
        while !self.line().unwrap_or_else(|| panic!("it never said {text:?}")).contains(text) {}
    }

    /// Its exit code, and the rest of its lines.
    fn finish(mut self) -> (Option<i32>, Vec<String>) {
        let lines = std::iter::from_fn(|| self.line()).collect();
        (self.0.wait().unwrap().code(), lines)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// A daemon's folder.
struct Home(PathBuf);

impl Home {
    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command
            .args(words.split(' '))
            .current_dir(&self.0)
            .env_remove("QUILLMARK_DAEMON")
            .env("QUILLMARK_LOG", "error");
        command
    }

    fn run(&self, words: &str) -> (Option<i32>, Vec<String>) {
        Running::start(self.command(words).stderr(Stdio::null())).finish()
    }

    /// The last value that a command prints, or null.
    fn json(&self, words: &str) -> Value {
        let (_, lines) = self.run(&format!("{words} --json"));
        lines.last().map_or(Value::Null, |line| serde_json::from_str(line).unwrap())
    }

    fn until(&self, words: &str, holds: impl Fn(&Value) -> bool) -> Value {
        let start = Instant::now();
        loop {
            let value = self.json(words);
            if holds(&value) {
                return value;
            }
            assert!(start.elapsed() < PATIENCE, "`{words}` still gives {value}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    fn start(&self, role: &str) -> Running {
        let running = Running::start(&mut self.command(&format!("{role} . --listen 127.0.0.1:0")));
        self.until("balances", |held| held["cash"].is_string());
        running
    }
}

fn cents(amount: &Value) -> u64 {
    amount.as_str().unwrap().replace('.', "").parse().unwrap()
}

fn open_venue(folder: &Path) -> Running {
    let size = "up --traders 4 --makers 1 --assets 1 --rate 0 --dir .";
    let venue = Running::start(&mut Home(folder.into()).command(size));
    venue.wait_for("order buy 250 ACME --limit 101.25");
    venue
}

/// Its Python also needs `playwright`, and `chromium` on the path.
#[test]
fn the_pages_act_on_what_was_aimed_at_in_a_real_browser() {
    if python().is_some() {
        let folder = tempfile::tempdir().unwrap();
        let _venue = open_venue(folder.path());
        pytest(&folder.path().join("local"), &["crates/cli/tests/test_pages.py"]);
    }
}

#[test]
fn a_model_client_of_every_door_keeps_books_that_agree_with_the_ledger() {
    if python().is_some() {
        let folder = tempfile::tempdir().unwrap();
        let _venue = open_venue(folder.path());
        pytest(&folder.path().join("local"), &["-s", "crates/cli/tests/test_doors.py"]);
    }
}

#[test]
fn traders_and_makers_can_use_a_local_venue() {
    let folder = tempfile::tempdir().unwrap();
    let _venue = open_venue(folder.path());
    let home = |name| Home(folder.path().join("local").join(name));

    let fault = Home(folder.path().into()).command("up --fault 30,kill,node1,2 --dir .").output().unwrap();
    assert!(String::from_utf8_lossy(&fault.stderr).contains("begun without that fault"));
    an_order_is_shown_placed_then_filled_then_proved(&home("trader"));
    a_script_gets_its_errors_in_json(&home("trader"));
    std::thread::scope(|all| {
        all.spawn(|| {
            a_daemon_that_is_killed_over_and_over_trades_each_order_once(&home("spare-trader"));
            the_python_clients_tests_pass(&home(".").0, "across_a_crash");
        });
        all.spawn(|| a_makers_bids_are_trimmed_to_its_cash_and_can_be_pulled(&home("spare-maker")));
        the_python_examples_work(&home("trader").0, &home("maker"));
        the_python_clients_tests_pass(&home(".").0, "not across_a_crash");
        a_desk_is_limited_and_halted_and_its_blocks_are_exported(&home("trader"));
    });
}

fn an_order_is_shown_placed_then_filled_then_proved(trader: &Home) {
    let (code, lines) = trader.run("order buy 250 ACME --limit 101.25 --retry-slots 300");
    let steps = Vec::from_iter(lines.iter().filter_map(|line| line.split_whitespace().nth(2)));
    assert!(code == Some(0) && steps.ends_with(&["placed", "filled", "proved"]), "{lines:?}");
    assert!(trader.json("quotes")["assets"][0]["bands"][1]["ask_spread_bps"].as_f64().is_some_and(|bps| bps > 0.0));
    assert_eq!(trader.run("order buy 1 ACME --limit 1 --no-proof").0, Some(3));
    fs::write(trader.0.join("thousand.csv"), "side;size;symbol;limit\nsell;1;ACME;1.000\n").unwrap();
    assert_eq!(["list thousand.csv", "order sell 1 ACME --limit 1.000"].map(|it| trader.run(it).0), [Some(1); 2]);
    let padded = trader.json("block buy 25.000 ACME --limit 101.250 --slots 060. --preview");
    assert_eq!(padded["cash_needed"], "2531.25");
    assert_eq!(trader.run("viewing-key key.view --epochs 0").0, Some(0));
    assert!(qm_protocol::ViewingKeys::from_text(&fs::read_to_string(trader.0.join("key.view")).unwrap()).is_some());
}

fn a_desk_is_limited_and_halted_and_its_blocks_are_exported(trader: &Home) {
    fs::write(trader.0.join("limits.toml"), "order_lots = 30").unwrap();
    assert_eq!(trader.json("limits --reload")[0]["bound"], "30");
    let refusal = trader.command("order buy 31 ACME --limit 110").output().unwrap();
    assert_eq!((refusal.status.code(), refusal.stdout.len()), (Some(1), 0));

    let block = trader.until("block buy 25 ACME --limit 110 --slice 10 --slots 300 --id block", Value::is_object);
    assert_eq!((&block["state"], &block["legs"][0]["filled"]), (&"filled".into(), &25.into()));
    // Midnight may have come between.
    let now = chrono::DateTime::from_timestamp_micros(qm_primitives::Time::now().0 as i64).unwrap().date_naive();
    let rows = [now.pred_opt().unwrap(), now].map(|date| trader.run(&format!("fills --csv --date {date}")).1).concat();
    let slices = rows.iter().filter_map(|row| row.split_once(",block,owner,ACME,buy,")?.1.split(',').next());
    assert_eq!(Vec::from_iter(slices), ["10", "10", "5"]);

    let token = trader.json("token add risk --role halt")["token"].as_str().unwrap().to_owned();
    let as_risk = |words| trader.command(words).env("QUILLMARK_TOKEN", &token).output().unwrap().status.code();
    assert_eq!(["halt", "unhalt", "history"].map(as_risk), [Some(0), Some(1), Some(1)]);
    let refusal = trader.command("order buy 1 ACME --limit 110").output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("halted by risk"));
}

fn a_script_gets_its_errors_in_json(trader: &Home) {
    for (words, exit, code, advice) in [
        ("order buy 1 ACNE --limit 1", 1, "unknown_symbol", "use one of ACME"),
        ("quotes ACNE", 1, "unknown_symbol", "use one of ACME"),
        ("order buy 1 ACME --limit 1.001", 1, "bad_price", "at most 2"),
        ("order buy 1,5 ACME --limit 1", 2, "usage", "digits alone"),
        ("order buy 1.5 ACME --limit 1", 1, "bad_size", "and whole"),
        ("order buy 1 ACME --limit -1", 1, "bad_price", "plain decimal"),
        ("stop-trying a/b", 1, "malformed", "letters, digits"),
        ("rule show", 1, "failed", "name a maker's folder"),
        ("balances --daemon nowhere", 1, "failed", "no daemon has run"),
        ("status --genesis nothing", 1, "failed", "cannot read"),
    ] {
        let output = trader.command(&format!("{words} --json")).output().unwrap();
        let error: Value =
            serde_json::from_slice(output.stderr.trim_ascii().rsplit(|&it| it == b'\n').next().unwrap()).unwrap();
        assert_eq!((output.status.code(), &error["error"], output.stdout.len()), (Some(exit), &code.into(), 0));
        assert!(error["message"].as_str().unwrap().contains(advice), "{error}");
    }
}

fn a_daemon_that_is_killed_over_and_over_trades_each_order_once(trader: &Home) {
    let order = |size| format!("order buy {size} ACME --limit 110 --retry-slots 300 --id crash-{size}");
    // The sizes are powers of two, so the balance shows which filled, and how often.
    for (size, last_word) in [(1, "queued"), (2, "placed"), (4, "filled")] {
        let _daemon = trader.start("trader");
        trader.until("quotes", Value::is_object);
        trader.until("order buy 1 ACME --limit 1 --no-proof", Value::is_object);
        Running::start(&mut trader.command(&order(size))).wait_for(last_word);
    }
    let restarted = qm_primitives::Time::now().since(qm_primitives::Time(0)).as_millis() as u64;
    let _daemon = trader.start("trader");
    let paid = [1, 2, 4].map(|size| {
        let mut ticket = trader.json(&order(size));
        assert!(ticket["taken_ms"].as_u64().unwrap() <= restarted, "the order was lost, and taken afresh: {ticket}");
        // A restart ends an order's tries. Should one that is called unfilled have traded, the balance will show both.
        if size != 4 && ticket["state"] == "unfilled" {
            assert!(size == 1 || ticket["reason"] != "missed", "it had been placed: {ticket}");
            let again = format!("order buy {size} ACME --limit 111 --retry-slots 300 --id again-{size}");
            ticket = trader.until(&again, Value::is_object);
        }
        assert_eq!((&ticket["state"], &ticket["proof"]), (&"filled".into(), &"proved".into()));
        size * cents(&ticket["price"])
    });
    // By then the venue has stated every balance afresh, so they are not only the daemon's own sums.
    let now = trader.until("quotes", Value::is_object)["slot"].as_u64().unwrap();
    trader.until("quotes", |quotes| quotes["slot"].as_u64() > Some(now + 3));
    let held = trader.until("balances", |held| held["cash"].is_string());
    assert_eq!(
        (&held["lots"]["ACME"], cents(&held["cash"])),
        (&10_007.into(), 1_000_000_000 - paid.iter().sum::<u64>())
    );
}

fn a_makers_bids_are_trimmed_to_its_cash_and_can_be_pulled(maker: &Home) {
    let rule = "[[rule]]\nsymbol = 'ACME'\nspread_bps = 50\nsides = 'bid'\nfills = [0, 0, 8, 8]";
    fs::write(maker.0.join("rules.toml"), rule).unwrap();
    let _daemon = maker.start("maker");
    maker.until("rule show", |it| it["rules"][0]["in_force"] == true && it["trimmed"][0]["holding"] == "cash");
    maker.until("rule activity", |it| it[0]["bid_slots"].as_u64() > Some(0));
    assert_eq!(maker.json("rule check rules.toml")["needs"][0]["enough"], false);

    assert_eq!(maker.json("rule pull ACME --side bid")["pulled"][0]["side"], "bid");
    maker.until("rule activity", |it| it[0]["spells"][0]["why"] == "it is pulled");
    assert_eq!(maker.json("rule unpull ACME")["pulled"], Value::Array(Vec::new()));
    maker.until("rule show", |it| it["rules"][0]["in_force"] == true);

    assert!(maker.json("rule pull")["halted"].is_string());
    maker.until("rule show", |it| it["rules"][0]["in_force"] == false);
    assert!(maker.json("rule reset ACME")["halted"].is_string() && maker.json("rule reset")["halted"].is_null());
    maker.until("rule show", |it| it["rules"][0]["in_force"] == true);
}

/// One that has had `pip install './python[test]'`. `.ci/run` makes it.
fn python() -> Option<Command> {
    let Some(program) = std::env::var_os("QUILLMARK_PYTHON") else {
        qm_net::cannot_run("QUILLMARK_PYTHON names no interpreter for the Python client and its examples");
        return None;
    };
    let mut python = Command::new(program);
    python.current_dir(ROOT);
    Some(python)
}

fn the_python_clients_tests_pass(local: &Path, which: &str) {
    pytest(local, &["python/tests", "-k", which]);
}

fn pytest(local: &Path, which: &[&str]) {
    let Some(mut python) = python() else { return };
    python.args(["-m", "pytest", "-v", "-p", "no:cacheprovider"]).args(which);
    let (code, lines) = Running::start(python.env("QUILLMARK_LOCAL", local).env("QUILLMARK_PROGRAM", PROGRAM)).finish();
    assert_eq!(code, Some(0), "{}", lines.join("\n"));
}

fn the_python_examples_work(trader: &Path, maker: &Home) {
    if python().is_none() {
        return;
    }
    let python = |script, folder: &Path, number| {
        Running::start(python().unwrap().arg(format!("examples/{script}")).arg(folder).args(["ACME", number]))
    };
    // It is short of its target, so it leans up and has the best bid.
    let _repricing = python("reprice.py", &maker.0, "104000");
    let skew = |rules: &Value| rules["rules"][0]["rule"]["skew_bps"].as_f64().filter(|&skew| skew > 0.0);
    let before = skew(&maker.until("rule show", |it| skew(it).is_some() && it["rules"][0]["in_force"] == true));
    let sale = Home(trader.into()).json("order sell 1000 ACME --limit 90 --retry-slots 300 --no-proof");
    maker.until("history", |fills| {
        fills.as_array().unwrap().iter().any(|it| it["lots"] == 1000 && it["price"] == sale["price"])
    });
    maker.until("rule show", |it| skew(it).is_some() && skew(it) < before);

    let trade = python("trade.py", trader, "20");
    trade.wait_for("proved");
    assert_eq!(trade.finish().0, Some(0));
}
