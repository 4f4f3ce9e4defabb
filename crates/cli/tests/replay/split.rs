//! A replay on several machines, which here are hosts on loopback. To lose power is to be killed, with files left torn.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use qm_net::Ports;

use super::{PROGRAM, rows, wait_until, write_workload};

const MACHINES: [&str; 5] = [
    "node0 node1 node2 node3 node4 node5 validator0 validator1 validator2 validator3 relay0 relay1",
    "node6",
    "traders0",
    "traders1 makers0 prices0",
    "recorder0",
];

/// Dropping it cuts the power.
struct Machine(Child);

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn boot(folder: &Path) -> Machine {
    Machine(Command::new(PROGRAM).args(["replay", "host"]).arg(folder).spawn().unwrap())
}

fn prepare(workload: &Path, into: &str) -> Vec<PathBuf> {
    let mut prepare = Command::new(PROGRAM);
    prepare.current_dir(workload).args(["replay", "prepare", ".", "--hosts", "hosts", "--seed", "1", "--dir", into]);
    let output = prepare.args(["--slot-ms", "3000", "--peak", "6", "--stock", "8"]).output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap().lines().map(|folder| workload.join(folder)).collect()
}

fn tear(file: PathBuf, tail: &[u8]) {
    File::options().append(true).open(file).unwrap().write_all(tail).unwrap();
}

#[test]
fn machines_that_lose_power_or_are_replaced_rejoin_and_the_servers_wait_for_the_recorder() {
    let scratch = tempfile::tempdir().unwrap();
    let (home, record) = (scratch.path(), scratch.path().join("record"));
    write_workload(home);
    fs::write(home.join("faults.csv"), "slot,action,target,slots\n").unwrap();
    let ports = MACHINES.map(|_| Ports::claim().unwrap());
    let hosts = MACHINES.iter().zip(&ports).map(|(members, ports)| format!("{} {members}\n", ports.address(0)));
    fs::write(home.join("hosts"), String::from_iter(hosts)).unwrap();

    let mut folders = prepare(home, "first");
    let [servers, node, traders, others, recorder] = std::array::from_fn(|at| boot(&folders[at]));
    let bookmark = folders[2].join("part/bookmark.traders0");
    wait_until("a slot was settled", &|| bookmark.exists());
    let first_in = |folder: PathBuf| Some(fs::read_dir(folder).ok()?.next()?.ok()?.path());
    let segment = || first_in(first_in(folders[4].join("part/ledger/blocks"))?);
    let is_whole = |segment: &PathBuf| !segment.to_string_lossy().contains('#');
    wait_until("the recorder kept some blocks", &|| segment().is_some_and(|it| is_whole(&it)));
    drop((node, traders, recorder));
    tear(folders[2].join("part/outcomes.traders0.csv"), b"1,0,7,fil\0\0\0");
    // A segment is written under another name, and renamed once it is whole.
    fs::write(format!("{}#1", segment().unwrap().display()), [0; 1000]).unwrap();
    folders[1] = prepare(home, "second").remove(1);
    let (node, traders) = (boot(&folders[1]), boot(&folders[2]));

    // The recorder comes back long after everyone else has finished.
    wait_until("the last slot was settled", &|| fs::read_to_string(&bookmark).is_ok_and(|slot| slot == "4"));
    std::thread::sleep(std::time::Duration::from_secs(12));
    for mut machine in [boot(&folders[4]), servers, node, traders, others] {
        assert!(machine.0.wait().unwrap().success());
    }

    let mut collect = Command::new(PROGRAM);
    collect.args(["replay", "collect", "--record"]).arg(&record).args(folders.iter().map(|it| it.join("part")));
    assert!(collect.status().unwrap().success());
    assert!(Command::new(PROGRAM).arg("audit").arg(&record).status().unwrap().success());
    assert_eq!(rows(&record, "outcomes", &[0, 1]), ["0,0", "1,1", "1,5", "2,0", "3,4"]);
    let mut views = rows(&record, "views", &[0, 1, 2]);
    views.retain(|row| row.starts_with("traders0,"));
    assert_eq!(views, Vec::from_iter(rows(&record, "slots", &[0, 2]).iter().map(|row| format!("traders0,{row}"))));
    assert!(rows(&record, "slashings", &[1]).is_empty());
}
