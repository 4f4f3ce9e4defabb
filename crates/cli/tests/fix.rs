//! The FIX acceptor of a real trader's daemon, on a real venue, against an engine that shares no code with it.

#![cfg(test)]

#[path = "fix/engine.rs"]
mod engine;
#[path = "fix/unruly.rs"]
mod unruly;

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use engine::{Engine, Line};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

const PROGRAM: &str = env!("CARGO_BIN_EXE_quillmark");

/// A message, with `|` between its fields.
#[derive(Clone, Debug)]
struct Seen(String);

impl Seen {
    fn of(bytes: &[u8]) -> Self {
        Self(String::from_utf8_lossy(bytes).replace('\x01', "|"))
    }

    fn get(&self, tag: &str) -> &str {
        self.0.split('|').find_map(|field| field.strip_prefix(tag)?.strip_prefix('=')).unwrap_or_default()
    }

    /// Whether it has all these fields.
    fn has(&self, fields: &str) -> bool {
        fields.split('|').all(|field| self.0.contains(&format!("|{field}|")))
    }

    #[track_caller]
    fn is(&self, fields: &str, text: &str) {
        assert!(self.has(fields) && self.get("58").contains(text), "wanted {fields} and {text:?} in {self:?}");
    }

    fn ends(&self, id: &str) -> bool {
        self.get("11") == id && ["F", "4", "8", "9"].contains(&self.get("150"))
    }
}

async fn soon<T>(work: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(180), work).await.expect("waited in vain")
}

fn read(home: &Path, file: &str) -> String {
    std::fs::read_to_string(home.join(file)).unwrap_or_default().trim().into()
}

async fn start_venue(folder: &Path) -> Child {
    let mut up = Command::new(PROGRAM);
    up.args("up --traders 4 --makers 2 --assets 1 --rate 0 --slot-ms 2000 --dir".split(' ')).arg(folder);
    let mut up = up.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    while !soon(lines.next_line()).await.unwrap().unwrap().contains("Ctrl-C") {}
    tokio::spawn(async move { while let Ok(Some(_)) = lines.next_line().await {} });
    up
}

fn start_daemon(home: &Path) -> Child {
    let mut trader = Command::new(PROGRAM);
    trader.arg("trader").arg(home).args("--listen 127.0.0.1:0 --fix 127.0.0.1:0".split(' '));
    let log = std::fs::File::options().create(true).append(true).open(home.join("log")).unwrap();
    trader.stderr(log).kill_on_drop(true).spawn().unwrap()
}

fn order(id: &str, terms: &str) -> String {
    format!("D|11={id}|{terms}|40=2|59=4|60=20270104-12:00:00")
}

const FILLS: &str = "55=ACME|54=1|38=10|44=500";

/// Waits until the daemon is in touch with the venue.
async fn first_quote(engine: &mut Engine) -> Seen {
    loop {
        let answer = engine.ask("R|131=q|146=1|55=ACME|38=10").await;
        if answer.has("35=S") || answer.get("58").contains("orders are taken") {
            return answer;
        }
        answer.is("35=AG|131=q", "");
        sleep(Duration::from_millis(500)).await;
    }
}

/// What to do between an order's first report and its last.
enum Upset<'a> {
    Nothing,
    /// The report falls due while the client is away.
    ClientAway,
    /// It falls due while the daemon is dead.
    DaemonKilled(&'a mut Child),
    /// It is sent and lost, and then the daemon dies.
    LostThenKilled(&'a mut Child),
}

/// Returns the order's last report.
async fn trade(engine: &mut Engine, home: &Path, id: &str, terms: &str, upset: Upset<'_>) -> Seen {
    engine.ask(&order(id, terms)).await.is(&format!("11={id}|150=A|39=A"), "queued");
    // The outcome follows close on the receipts, so a line that is to lose it must not wait for them.
    if !matches!(upset, Upset::LostThenKilled(_)) {
        engine.until(|it| it.has("150=0|39=0")).await.is(&format!("11={id}"), "placed");
    }
    match upset {
        Upset::Nothing => {}
        Upset::ClientAway => {
            engine.set(Line::Cut).await;
            sleep(Duration::from_secs(4)).await;
        }
        Upset::DaemonKilled(daemon) => {
            daemon.kill().await.unwrap();
            sleep(Duration::from_secs(4)).await;
            *daemon = start_daemon(home);
        }
        Upset::LostThenKilled(daemon) => {
            engine.set(Line::Deaf).await;
            soon(engine.wire.wait_for(|wire| wire.iter().any(|it| it.ends(id)))).await.unwrap();
            daemon.kill().await.unwrap();
            engine.set(Line::Cut).await;
            *daemon = start_daemon(home);
        }
    }
    engine.set(Line::Whole).await;
    engine.until(|it| it.ends(id)).await
}

#[tokio::test]
async fn another_engine_trades_through_cuts_and_restarts_and_gets_each_report_once() {
    let folder = tempfile::tempdir().unwrap();
    let (_venue, home) = (start_venue(folder.path()).await, &folder.path().join("local/spare-trader"));
    let mut daemon = start_daemon(home);
    let engine = &mut Engine::start(home).await;

    first_quote(engine).await.is("35=AG|131=q|658=8", "no recent fill");
    engine.ask("R|131=r|146=1|55=NOPE").await.is("35=AG|131=r|658=1", "use one of ACME");
    engine.ask(&order("x", "55=NOPE|54=1|38=1|44=1")).await.is("11=x|39=8|103=1", "use one of ACME");
    engine.ask(&order("x", FILLS)).await.is("11=x|39=8|103=1", "rejected for good");
    engine.ask(&order("y", "55=ACME|54=1|38=1|44=1.001")).await.is("11=y|39=8", "too many decimals");
    engine.ask("H|11=z|55=ACME|54=1").await.is("150=I|39=8|103=5", "no order");
    engine.ask("F|41=x|11=y|55=ACME|54=1|60=20270104-12:00:00").await.is("35=9|102=1", "no order");
    engine.ask("AF|584=m|585=7").await.is("35=j|380=3", "AF is not supported");
    unruly::each_is_told_what_to_change(home).await;

    let filled = "150=F|39=2|32=10|14=10|151=0";
    trade(engine, home, "plain", FILLS, Upset::Nothing).await.is(filled, "filled");
    let quote = first_quote(engine).await;
    quote.is("131=q|537=0|55=ACME|135=10", "as your recent fills were");
    assert_eq!([quote.get("132"), quote.get("134")], [""; 2]);
    assert!(quote.get("631").parse::<f64>().unwrap() < quote.get("133").parse().unwrap());
    trade(engine, home, "low", "55=ACME|54=1|38=10|44=0.01", Upset::Nothing).await.is("39=4|14=0", "no live quote");
    trade(engine, home, "short", "55=ACME|54=2|38=60000|44=1", Upset::Nothing).await.is("39=8", "does not cover");
    trade(engine, home, "away", FILLS, Upset::ClientAway).await.is(filled, "filled");
    trade(engine, home, "killed", FILLS, Upset::DaemonKilled(&mut daemon)).await.is(filled, "filled");
    first_quote(engine).await;
    let resent = trade(engine, home, "lost", FILLS, Upset::LostThenKilled(&mut daemon)).await;
    resent.is(&format!("{filled}|43=Y"), "filled");

    engine.ask(&order("plain", FILLS)).await.is("150=I|39=2|14=10", "proved");
    engine.ask(&order("plain", "55=ACME|54=1|38=11|44=500")).await.is("150=8|103=6|39=2|38=10", "a new id");
    engine.ask("H|11=killed|790=s|55=ACME|54=1").await.is("150=I|39=2|790=s", "filled");
    engine.log_out().await;

    let events = Vec::from_iter(engine.seen.iter().filter(|it| it.has("35=8") && !it.has("150=I")));
    assert_eq!(BTreeSet::from_iter(events.iter().map(|it| it.get("17"))).len(), events.len());
    let fills = Vec::from_iter(events.iter().filter(|it| it.has("150=F")).map(|it| it.get("11")));
    assert_eq!(fills, ["plain", "away", "killed", "lost"]);
    // "lost" did not wait to be placed, so that report may have been lost and sent again too.
    for id in fills {
        let told = events.iter().filter(|it| it.get("11") == id && !it.has("103=6"));
        assert_eq!(Vec::from_iter(told.map(|it| [it.get("150"), it.get("39")].concat())), ["AA", "00", "F2"], "{id}");
    }
    let wire = engine.wire.borrow().clone();
    assert!(!wire.iter().any(|it| it.has("35=3") || it.has("141=Y")), "{wire:#?}");
    wire.last().unwrap().is("35=5|49=QUILLMARK", "goodbye");

    let history = Command::new(PROGRAM).args(["history", "--json"]).env("QUILLMARK_DAEMON", home).output();
    let history = String::from_utf8(history.await.unwrap().stdout).unwrap();
    assert_eq!((history.matches("\"number\"").count(), history.matches("\"filled\"").count()), (6, 4));
}
