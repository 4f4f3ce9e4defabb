//! The scripts that run a whole venue, and judge it with code of their own. They need `python3`.

#![cfg(test)]

use std::path::{Path, PathBuf};
use std::process::Command;

use qm_net::{Ports, cannot_run};

const PROGRAM: &str = env!("CARGO_BIN_EXE_quillmark");
/// How `blackbox.py` ends if it may not make network namespaces.
const NO_RIGHTS: i32 = 77;

fn script(name: &str) -> Command {
    Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts").join(name))
}

/// CI names the operators' program in `QUILLMARK_SHIPPED`.
fn shipped() -> PathBuf {
    std::env::var_os("QUILLMARK_SHIPPED").map_or(PROGRAM.into(), PathBuf::from)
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

#[test]
fn every_promise_holds_in_blackbox_py_under_the_faults_that_are_tolerated() {
    if std::thread::available_parallelism().unwrap().get() < 4 {
        return cannot_run("a whole venue needs four cores to keep one-second slots");
    }
    let mut blackbox = script("blackbox.py");
    blackbox.arg(shipped()).args(["--cores", "7"]);
    let status = blackbox.args(["--scenario", "tolerated", "--seconds", "20", "--stock", "24"]).status().unwrap();
    if status.code() == Some(NO_RIGHTS) {
        return cannot_run("it needs the right to make network namespaces");
    }
    assert!(status.success());
}

/// CI builds the programs of earlier formats, and names them in `QUILLMARK_1` to `QUILLMARK_4`.
fn carry_over(formats: &[u32], flags: &[&str]) {
    let named = formats.iter().map(|format| std::env::var_os(format!("QUILLMARK_{format}")));
    let Some(older) = named.collect::<Option<Vec<_>>>() else {
        return cannot_run("it needs QUILLMARK_N to name what `scripts/dist --format-N` builds");
    };
    let (ports, mut lived_in) = (Ports::claim().unwrap(), script("succession/lived_in.py"));
    lived_in.args(older).arg(shipped()).args(flags).arg(format!("--port={}", ports.port(0)));
    assert!(lived_in.status().unwrap().success());
}

#[test]
fn a_lived_in_venue_of_format_4_comes_through_whole() {
    carry_over(&[4], &[]);
}

#[test]
fn a_lived_in_venue_of_format_3_comes_through_whole() {
    carry_over(&[3], &[]);
}

#[test]
fn a_lived_in_venue_comes_through_formats_2_3_and_4_in_turn() {
    carry_over(&[2, 3, 4], &[]);
}

#[test]
fn a_lived_in_venue_of_format_2_comes_through_whole() {
    carry_over(&[2], &[]);
}

#[test]
fn a_lived_in_venue_of_format_1_comes_through_whole() {
    carry_over(&[1], &[]);
}

#[test]
fn a_lived_in_venue_comes_through_an_archive_that_missed_its_end_and_a_successor_that_never_started() {
    carry_over(&[2, 2], &["--mishaps"]);
}

#[test]
fn a_lived_in_venue_loses_no_history_though_its_archive_was_away_for_its_last_results() {
    carry_over(&[2], &["--archive-away"]);
}
