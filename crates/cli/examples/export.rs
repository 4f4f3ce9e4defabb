//! Times `quillmark fills --csv` at a running maker's daemon whose day has many fills, and gives both programs' memory.
//!
//!     cargo build --release -p quillmark
//!     cargo run --release -p quillmark --example export -- target/release/quillmark [FILLS]
#![allow(clippy::unwrap_used, clippy::print_stdout, reason = "it is a benchmark")]

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use qm_account::line::Line;
use qm_account::slot_log::SLOTS;
use qm_ledger::testing::Stage;
use qm_market::{Account, MakerId, Slot};
use qm_primitives::Time;
use qm_protocol::{SetBack, Venue};
use serde_json::json;

/// So a million take 83,334 slots of a second, which is most of a day.
const FILLS_IN_A_SLOT: u64 = 12;

/// In MB, without what is mapped from files.
fn memory(process: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    let kilobytes =
        status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.trim_end_matches("kB").trim().parse().ok());
    kilobytes.unwrap_or(0) / 1000
}

fn write_records(venue: &Venue, file: &std::path::Path, fills: u64) {
    let mut line = Line::open(venue, Account::Maker(MakerId(0)), file).unwrap();
    line.mark.calendar.follow(Time(0), SetBack(0), None);
    let references = serde_json::Map::from_iter((0..32).map(|asset| (asset.to_string(), json!(10_000 + asset))));
    let kept = serde_json::from_value(json!({"has_fill": true, "references": references, "proof": "proved"})).unwrap();
    for number in 1..=fills {
        let (slot, symbol) = (number / FILLS_IN_A_SLOT, &venue.genesis.symbols[number as usize % 2]);
        let fill = json!({
            "number": number, "slot": slot, "told_in": slot + 1, "symbol": symbol, "side": "buy", "orders": 1, "lots": 1 + number % 999,
            "price": format!("100.{:02}", number % 97), "void": false, "time_ms": 1000 * slot, "reference": "100.00",
        });
        line.entries.push(qm_store::Entry::new(number, None, &fill));
        line.changes.extend(number.is_multiple_of(FILLS_IN_A_SLOT).then(|| SLOTS.put("", slot, &kept)));
        (line.mark.entries, line.mark.stops.forgiven, line.mark.next) = (number, number, Some(Slot(slot + 2)));
        if number.is_multiple_of(5000) || number == fills {
            line.commit().unwrap();
        }
    }
}

fn main() {
    let program = fs::canonicalize(std::env::args().nth(1).unwrap()).unwrap();
    let fills = std::env::args().nth(2).map_or(1_000_000, |fills| fills.parse().unwrap());
    let (stage, folder) = (Stage::new(|_| {}), tempfile::tempdir().unwrap());
    let (mut genesis, path) = (stage.venue.genesis.clone(), |name| folder.path().join(name));
    genesis.proof = qm_proof::Params::secure(&stage.venue.matching.circuit());
    let nodes = genesis.nodes.iter_mut().map(|node| &mut node.endpoint);
    nodes.chain(&mut genesis.validators).chain(&mut genesis.relays).for_each(|it| it.address = "127.0.0.1:1".into());
    let venue = qm_selftest::record(genesis).unwrap();
    fs::write(path("genesis.json"), venue.genesis.to_json()).unwrap();
    fs::write(path("config.toml"), "genesis = 'genesis.json'").unwrap();
    qm_net::write_privately(&path("key"), &[hex::encode(stage.keyring.maker(0).seed()).as_bytes()]).unwrap();
    qm_net::make_private_folder(&path("data")).unwrap();
    fs::write(path("data").join(format!("venue-{}", hex::encode(venue.id.0))), "").unwrap();
    write_records(&venue, &path("data/records"), fills);

    let start = |words: &str, out: Stdio| {
        let mut command = Command::new(&program);
        command.args(words.split(' ')).current_dir(folder.path()).stdout(out).stderr(Stdio::null()).spawn().unwrap()
    };
    let mut daemon = start("maker . --listen 127.0.0.1:0", Stdio::null());
    while !start("balances", Stdio::null()).wait().unwrap().success() {
        assert!(daemon.try_wait().unwrap().is_none(), "the daemon did not start");
        std::thread::sleep(Duration::from_millis(100));
    }
    println!("the idle daemon has {} MB", memory(daemon.id()));
    for _ in 0..3 {
        let (began, mut command) = (Instant::now(), start("fills --date 1970-01-01 --csv --partial", Stdio::piped()));
        let table = BufReader::new(command.stdout.take().unwrap());
        let (rows, mut most) = (std::thread::spawn(|| table.split(b'\n').skip(1).count()), [0; 2]);
        while command.try_wait().unwrap().is_none() {
            most = [most[0].max(memory(daemon.id())), most[1].max(memory(command.id()))];
            std::thread::sleep(Duration::from_millis(5));
        }
        let (rows, seconds) = (rows.join().unwrap(), began.elapsed().as_secs_f64());
        println!(
            "{rows} of {fills} rows in {seconds:.2} s, with at most {} MB in the daemon and {} MB in the command",
            most[0], most[1]
        );
    }
    daemon.kill().and_then(|()| daemon.wait()).unwrap();
}
