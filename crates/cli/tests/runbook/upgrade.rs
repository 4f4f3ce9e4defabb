//! The runbook's upgrade, rotation and replacement, one after another, while two traders trade without a pause.
//!
//! `QUILLMARK_UPGRADE_FROM` names the build to start on. Without it, this build is upgraded to itself.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::site::{PATIENCE, PROGRAM, Site, servers};

#[test]
fn a_venue_is_upgraded_and_changes_its_keys_and_a_node_under_load_and_loses_no_order_or_bond() {
    let mut site = Site::founded();
    // The variable makes this a true upgrade. In one, 115 of 117 orders filled, 2 were in a refused slot, and no bond
    // was touched. Off by default, as it needs a second build. Set it to the running build before you roll out a
    // release. See journal/first-use.md, "The runbook, run as written".
    site.install(&std::env::var_os("QUILLMARK_UPGRADE_FROM").map_or(PROGRAM.into(), PathBuf::from));
    site.open();
    std::fs::create_dir(site.path("feed")).unwrap();
    site.write("feed/prices", "");
    site.start_unit("prices", "prices");

    let (load, folder) = (Load::default(), site.path(""));
    let tickets = std::thread::scope(|all| {
        let _ends = Ends(&load);
        all.spawn(|| load.feed_prices(&folder));
        let (load, folder) = (&load, &folder);
        let traders = ["alice", "bob"].map(|name| all.spawn(move || load.trade(folder, name)));
        upgrade(&mut site, load);
        assert!(site.ok("custodian custodian new-epoch").contains("Epoch 1 has taken over, with 7 nodes"));
        load.until_a_fill(&site);
        retire_node3(&mut site);
        load.until_a_fill(&site);
        load.is_over.store(true, Relaxed);
        traders.map(|trader| trader.join().unwrap())
    });

    // By then the venue has stated every balance afresh, so they are not only the daemons' own sums.
    let proved = site.gauge("alice", "proved");
    site.until("every balance to be stated", || {
        ["alice", "bob"].iter().all(|it| site.gauge(it, "proved") > proved + 5)
    });
    for ((name, cash, lots), tickets) in [("alice", 10_000_000, 0), ("bob", 50_000, 40)].into_iter().zip(tickets) {
        check_books(&site, name, (cash, lots), &tickets);
    }
    let status = site.status();
    assert_eq!(status["slashings"], Value::Array(Vec::new()));
    assert!(status["nodes"].as_array().unwrap().iter().all(|node| node["bond"] == 1_000_000));
    let [verified, gaps, refused] =
        ["results_verified", "audit_gaps", "slots_refused"].map(|gauge| site.gauge("auditor", gauge));
    println!("the auditor verified {verified} results, and found {gaps} gaps. {refused} slots were refused");
    site.read("auditor.log").lines().filter(|line| line.contains("refused")).for_each(|line| println!("{line}"));
    assert!(verified > 0 && gaps == 0);
    site.terminate("auditor");
}

fn upgrade(site: &mut Site, load: &Load) {
    load.until_a_fill(site);
    site.install(Path::new(PROGRAM));
    for (role, name) in servers().chain([("prices", "prices".into())]) {
        site.until("there to be no alarm", || site.run("status --check --json", "").0);
        site.terminate(&name);
        if name == "validator3" {
            site.until("its absence to be an alarm", || site.ok("status").contains("ValidatorSilent: validator3"));
        } else if name == "relay1" {
            site.until("its absence to be an alarm", || site.ok("status").contains("RelaySilent: relay1"));
        }
        site.start_unit(role, &name);
        site.until_healthy(&name);
        load.until_a_fill(site);
    }
    for (role, name) in [("maker", "maker"), ("trader", "alice"), ("trader", "bob")] {
        site.terminate(name);
        site.start_daemon(role, name);
        site.until_healthy(name);
        load.until_a_fill(site);
    }
}

fn retire_node3(site: &mut Site) {
    site.keygen("node", "newcomer");
    site.hand_genesis_to("newcomer");
    site.start_unit("node", "newcomer");
    site.until("the newcomer to follow the ledger", || site.monitor("newcomer", "/health").contains("no seat"));
    site.write("consent", &site.ok("consent newcomer join --seat node3=newcomer.json"));
    let operators = crate::operators_consent(site, &["node0", "node1", "node2"]);
    let done =
        site.ok(&format!("custodian custodian new-epoch --seat node3=newcomer.json --consent consent {operators}"));
    assert!(done.contains("has taken over, with 7 nodes"));
    site.terminate("node3");
    site.until_healthy("newcomer");
}

/// Each order ended once, as a proved fill or with a reason, and the balances moved by just the fills.
fn check_books(site: &Site, trader: &str, (mut cash, mut lots): (i64, i64), tickets: &[Value]) {
    let cents = |amount: &Value| amount.as_str().unwrap().replace('.', "").parse::<i64>().unwrap();
    let mut unfilled = Vec::new();
    for ticket in tickets {
        if ticket["state"] == "unfilled" {
            unfilled.push(format!("{} in slot {}", ticket["reason"], ticket["slot"]));
            continue;
        }
        assert!(ticket["state"] == "filled" && ticket["proof"] == "proved", "{ticket}");
        let bought = if ticket["side"] == "buy" { 1 } else { -1 };
        (cash, lots) = (cash - bought * cents(&ticket["price"]), lots + bought);
    }
    println!("{trader} sent {} orders. These did not fill: {}", tickets.len(), unfilled.join(", "));
    let json =
        |line: &str| serde_json::from_str::<Value>(&site.ok(&format!("{line} --json --daemon {trader}"))).unwrap();
    let held = json("balances");
    assert_eq!((cents(&held["cash"]), held["lots"]["ACME"].as_i64()), (cash, Some(lots)));
    assert_eq!(json("history --count 1")[0]["number"], tickets.len());
}

#[derive(Default)]
struct Load {
    fills: AtomicUsize,
    is_over: AtomicBool,
}

/// Ends the load even if the test fails.
struct Ends<'a>(&'a Load);

impl Drop for Ends<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Relaxed);
    }
}

impl Load {
    fn feed_prices(&self, site: &Path) {
        while !self.is_over.load(Relaxed) {
            std::fs::write(site.join("feed/next"), crate::site::seen_now(&["ACME 100.00", "BOLT 7.50"])).unwrap();
            std::fs::rename(site.join("feed/next"), site.join("feed/prices")).unwrap();
            std::thread::sleep(Duration::from_millis(500));
        }
    }

    /// Buys a lot and sells it by turns, with an order always on its way. Returns how each ended.
    fn trade(&self, site: &Path, trader: &str) -> Vec<Value> {
        let (mut orders, mut holds_one) = (Vec::new(), false);
        while !self.is_over.load(Relaxed) {
            let terms = if holds_one { "sell 1 ACME --limit 99" } else { "buy 1 ACME --limit 101" };
            orders.push(format!("order {terms} --id {} --json --daemon {trader}", orders.len()));
            let filled = follow(site, &format!("{} --no-proof", orders[orders.len() - 1]))["state"] == "filled";
            holds_one ^= filled;
            self.fills.fetch_add(filled.into(), Relaxed);
        }
        orders.iter().map(|order| follow(site, order)).collect()
    }

    fn until_a_fill(&self, site: &Site) {
        let before = self.fills.load(Relaxed);
        site.until("an order to fill", || self.fills.load(Relaxed) > before);
    }
}

/// Gives an order's last state. While its daemon is away the command fails, and is repeated with the same id.
fn follow(site: &Path, order: &str) -> Value {
    let give_up = Instant::now() + PATIENCE;
    loop {
        let output = Command::new(site.join("quillmark")).args(order.split(' ')).current_dir(site).output().unwrap();
        if matches!(output.status.code(), Some(0 | 3)) {
            return serde_json::from_str(String::from_utf8(output.stdout).unwrap().lines().last().unwrap()).unwrap();
        }
        assert!(Instant::now() < give_up, "`{order}`: {}", String::from_utf8_lossy(&output.stderr));
        std::thread::sleep(Duration::from_millis(200));
    }
}
