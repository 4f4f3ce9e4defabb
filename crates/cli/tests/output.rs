//! A command's exit code says what it did, whatever becomes of its output.

#![cfg(test)]

use std::fs::File;
use std::process::{Command, Stdio};

fn closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

fn full_disk() -> Stdio {
    File::create("/dev/full").unwrap().into()
}

#[test]
fn a_command_outlasts_a_closed_pipe_and_a_full_disk() {
    for broken in [closed_pipe, full_disk] {
        let folder = tempfile::tempdir().unwrap();
        let mut keygen = Command::new(env!("CARGO_BIN_EXE_quillmark"));
        keygen.args(["keygen", "trader"]).arg(folder.path());
        let mut run = || keygen.stdout(broken()).stderr(broken()).status().unwrap().code();
        assert_eq!(run(), Some(0));
        assert!(folder.path().join("public.json").exists());
        assert_eq!(run(), Some(1), "keys are never overwritten");
    }
}

#[test]
fn the_version_gives_the_commit_and_the_width_of_the_vectors() {
    let version = Command::new(env!("CARGO_BIN_EXE_quillmark")).arg("--version").output().unwrap();
    let version = String::from_utf8(version.stdout).unwrap();
    let details = version.strip_prefix(concat!("quillmark ", env!("CARGO_PKG_VERSION"), " (commit ")).unwrap();
    let (commit, vectors) = details.split_once(", ").unwrap();
    let is_a_hash = commit.len() >= 8 && commit[..8].bytes().all(|digit| digit.is_ascii_hexdigit());
    assert!(is_a_hash || commit == "unknown", "{version}");
    let widest =
        if cfg!(target_feature = "avx512ifma") { "512-bit vectors with IFMA)\n" } else { "512-bit vectors)\n" };
    assert_eq!(vectors == widest, cfg!(target_feature = "avx512f"), "{version}");
}

#[test]
fn a_service_does_not_wait_for_a_log_that_nobody_reads() {
    use std::io::Write;
    let (mut log, _unread) = std::os::unix::net::UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[0; 4096]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let (empty, mut relay) = (tempfile::tempdir().unwrap(), Command::new(env!("CARGO_BIN_EXE_quillmark")));
    let mut relay = relay.arg("relay").arg(empty.path()).stderr(std::os::fd::OwnedFd::from(log)).spawn().unwrap();
    let began = std::time::Instant::now();
    while relay.try_wait().unwrap().is_none() && began.elapsed().as_secs() < 60 {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    relay.kill().unwrap();
    assert_eq!(relay.wait().unwrap().code(), Some(1));
}
