//! The scripts that run a whole venue, and judge it with code of their own. They need `python3`.

#![cfg(test)]

use std::path::{Path, PathBuf};
use std::process::Command;

use qm_net::Ports;

const PROGRAM: &str = env!("CARGO_BIN_EXE_quillmark");
/// How `blackbox.py` ends if it may not make network namespaces.
const NO_RIGHTS: i32 = 77;

fn script(name: &str) -> Command {
    Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts").join(name))
}

#[test]
fn a_replay_by_machines_py_on_three_local_machines_passes_its_checkers() {
    let (place, ports) = (tempfile::tempdir().unwrap(), [(); 3].map(|()| Ports::claim().unwrap()));
    let mut machines = script("machines.py");
    machines.args(["local", "--program", PROGRAM, "--hosts", &ports.each_ref().map(|it| it.address(0)).join(",")]);
    machines.arg("--dir").arg(place.path().join("run")).arg("--out").arg(place.path().join("out"));
    machines.args(["--workload", "--traders 8 --makers 2 --assets 1 --rate 2 --slots 4"]);
    assert!(machines.args(["--replay", "--slot-ms 3000 --stock 8"]).status().unwrap().success());

    let verdict = std::fs::read_to_string(place.path().join("out/2/verdict.txt")).unwrap();
    for checker in ["audit", "check.py", "check_faults.py"] {
        assert!(verdict.contains(&format!("--- {checker} exited with 0\n")), "{verdict}");
    }
}

/// CI names the operators' program in `QUILLMARK_SHIPPED`.
#[test]
fn every_promise_holds_in_blackbox_py_under_the_faults_that_are_tolerated() {
    if std::thread::available_parallelism().unwrap().get() < 4 {
        return eprintln!("not run: a whole venue needs four cores to keep one-second slots");
    }
    let mut blackbox = script("blackbox.py");
    blackbox.arg(std::env::var_os("QUILLMARK_SHIPPED").map_or(PROGRAM.into(), PathBuf::from));
    let status = blackbox.args(["--scenario", "tolerated", "--seconds", "20", "--stock", "24"]).status().unwrap();
    if status.code() == Some(NO_RIGHTS) {
        return eprintln!("not run: it needs the right to make network namespaces");
    }
    assert!(status.success());
}
