//! `docs/standbys.md`: two standbys end an outage of four nodes.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

use crate::buy_ten;
use crate::site::Site;

/// Makes `standby<seat>` and its acknowledger, as the page says.
fn prepare(site: &mut Site, seat: usize) {
    let (node, standby, acknowledger) = (format!("node{seat}"), format!("standby{seat}"), format!("ack{seat}"));
    site.write(&format!("{acknowledger}.json"), &site.ok(&format!("keygen acknowledger {acknowledger}")));
    site.hand_genesis_to(&acknowledger);
    let config = format!("acknowledger = \"../{acknowledger}.json\"\n{}", site.read(&format!("{node}/config.toml")));
    site.write(&format!("{node}/config.toml"), &config);

    fs::create_dir(site.path(&standby)).unwrap();
    for file in ["key", "genesis.json"] {
        fs::copy(site.path(&node).join(file), site.path(&standby).join(file)).unwrap();
    }
    let (port, old) = (site.give_ports(&standby), site.port(&node));
    let config = config.replace(&format!("listen = \"127.0.0.1:{old}\""), "");
    let config = config.replace(&format!(":{}\"", old + 2), &format!(":{}\"", port + 2));
    site.write(&format!("{standby}/config.toml"), &config);
    site.refuses(&format!("standby {standby}"), "needs `standby_address`");
    site.write(&format!("{standby}/config.toml"), &format!("standby_address = \"127.0.0.1:{port}\"\n{config}"));
    site.refuses(&format!("node {standby}"), "run `quillmark standby`");
}

fn signal(site: &Site, name: &str, signal: Signal) {
    kill_process(Pid::from_raw(site.process_id(name) as i32).unwrap(), signal).unwrap();
}

#[test]
fn standbys_end_an_outage_of_four_nodes_and_keep_their_seats_when_the_first_machines_are_back() {
    let mut site = Site::founded();
    (0..2).for_each(|seat| prepare(&mut site, seat));
    ["standby0", "standby1"].iter().for_each(|name| site.start_unit("standby", name));
    site.open();
    buy_ten(&site, "alice");
    assert_eq!(["node0", "standby0"].map(|name| site.gauge(name, "standing_by")), [0, 1]);
    assert!(site.ok("acknowledge ack0 --seat 0").contains("No takeover of node0"));

    signal(&site, "node0", Signal::STOP);
    ["node1", "node2", "node3"].iter().for_each(|name| site.stop(name));
    site.until("the stock to run out", || site.gauge("node4", "refusing") == 1);
    site.until("five nodes to trade", || site.status()["run_by"] == serde_json::json!([0, 1, 4, 5, 6]));
    signal(&site, "node0", Signal::CONT);
    (1..4).for_each(|seat| site.start_unit("node", &format!("node{seat}")));
    site.names().iter().for_each(|name| site.until_healthy(name));
    site.until("both to stand by", || ["node0", "node1"].iter().all(|name| site.gauge(name, "standing_by") == 1));
    buy_ten(&site, "alice");

    let (status, address) = (site.status(), format!("127.0.0.1:{}", site.port("standby0")));
    assert_eq!(status["nodes"][0]["address"], address);
    assert!(status["slashings"].as_array().unwrap().iter().all(|it| it["seat"].as_u64().unwrap() >= 2), "{status}");
    assert_eq!((site.ok("status").matches("SeatTakenOver").count(), site.gauge("node6", "seats_taken_over")), (2, 2));
    site.refuses("acknowledge node0 --seat 0 --takeover 1", "has another acknowledger");
    site.refuses("acknowledge ack0 --seat 0 --takeover 2", "only 1 takeovers");
    assert!(site.ok("acknowledge ack0 --seat 0").contains(&address));
    for seat in 0..2 {
        assert!(site.ok(&format!("acknowledge ack{seat} --seat {seat} --takeover 1")).starts_with("Acknowledged"));
    }
    assert!(!site.ok("status").contains("SeatTakenOver"));

    // The way back.
    site.terminate("standby1");
    site.until("node1 to have its seat", || site.gauge("node1", "standing_by") == 0);
    site.until_healthy("node1");
    buy_ten(&site, "alice");
    assert!(site.ok("status").contains("takeover 2"));
}
