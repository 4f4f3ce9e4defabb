//! What is still known, long after the relays and the console have started afresh.

use std::fs;

use serde_json::Value;

use crate::site::Site;

/// `trader` has had one order filled, and one node has been slashed.
pub fn outlives_crashes_and_a_lost_disk(site: &mut Site, trader: &str) {
    for name in ["node0", "validator0"] {
        site.until("an archive to have the server's history", || site.gauge(name, "unarchived_seconds") < 30);
    }
    site.stop("archive");
    site.stop(trader);
    fs::remove_dir_all(site.path(trader).join("data")).unwrap();
    site.until("the servers to miss the archive", || site.gauge("validator0", "unarchived_seconds") > 30);
    site.start_unit("archive", "archive");

    site.start_daemon("trader", trader);
    site.until_healthy(trader);
    site.until("the daemon to learn its history", || site.gauge(trader, "slots_missing") == 0);
    let history: Value = serde_json::from_str(&site.ok(&format!("history --json --daemon {trader}"))).unwrap();
    let filled = Vec::from_iter(history.as_array().unwrap().iter().filter(|ticket| ticket["state"] == "filled"));
    assert_eq!((filled.len(), &filled[0]["price"], &filled[0]["proof"]), (1, &"100.02".into(), &"proved".into()));

    let port = site.give_ports("console") + 2;
    site.start("console", &format!("console --genesis genesis.json --archive archive.json --listen 127.0.0.1:{port}"));
    site.until("the console to show the evidence", || site.monitor("console", "/v1/overview").contains("node3-"));
    site.stop("console");
    assert_eq!([site.gauge("archive", "blocks_missing"), site.gauge("archive", "proofs_missing")], [0, 0]);
}
