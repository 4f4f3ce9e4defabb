//! The real program, on real processes. Slots are long and the market is tiny, so that two cores are enough.

#![cfg(test)]

#[path = "replay/audit.rs"]
mod audit;
#[path = "replay/split.rs"]
mod split;

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

const PROGRAM: &str = env!("CARGO_BIN_EXE_quillmark");

/// Maker 1 is the cheaper seller until slot 2, and has one fill a slot. Nobody buys from the traders.
const WORKLOAD: [(&str, &str); 6] = [
    (
        "venue.json",
        r#"{"traders": 6, "makers": 2, "assets": 1, "slots": 4, "bands": [100, 1000, 10000, 65535],
            "ladder": {"rungs": [-2, -1, 0, 1, 2, 3, 4, 5], "steps": [1000, 1000, 1000, 1000], "most_fills": 4}}"#,
    ),
    ("market.csv", "slot,asset,reference\n0,0,10000\n"),
    (
        "rules.csv",
        "slot,maker,asset,side,band,spread,fills\n0,0,0,buy,0,2000,4\n0,1,0,buy,0,1000,1\n2,1,0,buy,0,3000,1\n",
    ),
    (
        "funds.csv",
        "party,id,asset,amount\nmaker,0,0,1000\nmaker,1,0,1000\ntrader,0,cash,1000000\ntrader,1,cash,5\ntrader,5,0,50\n",
    ),
    (
        "orders.csv",
        "slot,trader,asset,side,size,limit\n0,0,0,buy,10,10100\n1,1,0,buy,10,10100\n1,5,0,sell,10,9000\n\
         2,0,0,buy,5,10100\n3,4,7,buy,70000,10100\n",
    ),
    ("faults.csv", "slot,action,target,slots\n1,kill,node2,2\n"),
];

fn write_workload(folder: &Path) {
    WORKLOAD.iter().for_each(|(name, text)| fs::write(folder.join(name), text).unwrap());
}

fn wait_until(what: &str, holds: &dyn Fn() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < Duration::from_secs(120), "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Some columns of each row of a table, sorted.
fn rows(record: &Path, table: &str, columns: &[usize]) -> Vec<String> {
    let text = fs::read_to_string(record.join(format!("{table}.csv"))).unwrap();
    let pick = |line: &str| Vec::from_iter(columns.iter().filter_map(|&at| line.split(',').nth(at))).join(",");
    let mut rows: Vec<_> = text.lines().skip(1).map(pick).collect();
    rows.sort();
    rows
}

#[test]
fn hidden_orders_are_matched_settled_and_proved_while_a_node_is_killed() {
    let folder = tempfile::tempdir().unwrap();
    let record = folder.path().join("record");
    write_workload(folder.path());
    let mut replay = Command::new(PROGRAM);
    replay.arg("replay").arg(folder.path()).arg("--record").arg(&record).arg("--dir").arg(folder.path());
    assert!(replay.args(["--slot-ms", "3000", "--peak", "6", "--stock", "8"]).status().unwrap().success());

    let outcomes = ["0,0,filled,10010", "1,1,unfunded,", "1,5,no_quote,", "2,0,filled,10020", "3,4,invalid,"];
    assert_eq!(rows(&record, "outcomes", &[0, 1, 3, 4]), outcomes);
    assert_eq!(rows(&record, "reports", &[0, 1, 5, 6]), ["0,1,1,10", "2,0,1,5"]);
    assert_eq!(rows(&record, "rules", &[0, 1, 5, 6]), ["0,0,2000,4", "0,1,1000,1", "2,1,3000,1"]);
    let mut held = rows(&record, "balances", &[0, 1, 2, 3]);
    held.retain(|row| !row.ends_with(",0"));
    let makers = ["maker,0,0,995", "maker,0,cash,50100", "maker,1,0,990", "maker,1,cash,100100"];
    assert_eq!(held, [makers, ["trader,0,0,15", "trader,0,cash,849800", "trader,1,cash,5", "trader,5,0,50"]].concat());
    assert_eq!(rows(&record, "slots", &[1]), ["result"; 4]);
    assert!(rows(&record, "slots", &[3]).iter().all(|proved_ms| !proved_ms.is_empty()));
    assert!(rows(&record, "slashings", &[1]).is_empty());
    let trace = String::from_utf8(Command::new(PROGRAM).arg("trace").arg(&record).output().unwrap().stdout).unwrap();
    for step in ["node waiting_for_node3", "validator seal_final", "relay clients_sent", "orders slowest"] {
        assert!(trace.contains(step), "{trace}");
    }
    audit::holds_the_record_to_its_proofs_and_reads_it_with_a_viewing_key(folder.path(), &record);
}

#[cfg(target_os = "linux")]
#[test]
fn no_process_outlives_a_replay_that_is_killed_not_even_a_paused_one() {
    use rustix::process::{Pid, Signal, kill_process};

    let folder = tempfile::tempdir().unwrap();
    write_workload(folder.path());
    let mut replay = Command::new(PROGRAM);
    replay.arg("replay").arg(folder.path()).arg("--record").arg(folder.path().join("record"));
    let mut replay = replay.arg("--dir").arg(folder.path()).stderr(Stdio::null()).spawn().unwrap();

    let children = || -> Vec<Pid> {
        let marker = format!("perform\0{}", folder.path().display());
        let is_ours =
            |pid: &i32| fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains(&marker));
        let pids = fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        pids.filter(is_ours).filter_map(Pid::from_raw).collect()
    };
    let has_started =
        |relay| fs::read_to_string(folder.path().join(format!("local/{relay}/log"))).is_ok_and(|it| !it.is_empty());
    wait_until("the relays started", &|| has_started("relay0") && has_started("relay1"));
    let is_relay =
        |pid: &Pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains("\0relay0"));
    kill_process(children().into_iter().find(is_relay).unwrap(), Signal::STOP).unwrap();
    replay.kill().unwrap();
    replay.wait().unwrap();
    wait_until("every process was gone", &|| children().is_empty());
}

#[test]
fn a_bad_workload_is_refused_with_its_file_and_line() {
    let folder = tempfile::tempdir().unwrap();
    write_workload(folder.path());
    fs::write(folder.path().join("orders.csv"), "slot,trader,asset,side,size,limit\n0,6,0,buy,1,1\n").unwrap();
    let output = Command::new(PROGRAM).arg("replay").arg(folder.path()).args(["--record", "unused"]).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("orders.csv, line 2: there is no trader 6"));
}
