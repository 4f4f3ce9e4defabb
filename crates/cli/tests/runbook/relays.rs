//! Relays are added and retired while daemons trade.

use crate::buy_ten;
use crate::site::Site;

const ADDED: [&str; 2] = ["relay2", "relay3"];

fn decree(site: &Site, what: &str) -> String {
    let number = &site.status()["next_decree"];
    site.write("decree", &site.ok(&format!("decree sign trustee {what} --number {number}")));
    site.ok("decree post decree")
}

#[test]
fn every_relay_of_the_genesis_file_gives_way_to_one_that_was_added() {
    let mut site = Site::described("");
    site.keygen("trustee", "trustee");
    site.write("venue.toml", &site.read("venue.toml").replace("# trustee = ", "trustee = "));
    ADDED.iter().for_each(|name| site.keygen("relay", name));
    site.found();
    site.open();
    site.refuses("decree sign trustee relay2.json --number 0", "--add-relay");
    site.refuses("decree sign trustee prices.json --add-relay --number 0", "not a relay's");
    site.write("decree", &site.ok("decree sign trustee --retire-relay 0 --number 0"));
    site.refuses("decree post decree", "add another first");

    for name in ADDED {
        site.start_unit("relay", name);
        assert!(decree(&site, &format!("{name}.json --add-relay")).contains(&format!("It is {name}.")));
        site.until_healthy(name);
    }
    for place in 0..2 {
        assert!(decree(&site, &format!("--retire-relay {place}")).contains("Keep it running until slot"));
    }
    assert!(site.ok("decree post decree").contains("relay1 is retired"), "it is safe to repeat");
    assert!(site.ok("status").contains("Retired: keep it running"));
    buy_ten(&site, "alice");
    let accounts = || ["relay0", "relay1", "relay2", "relay3"].map(|name| site.gauge(name, "accounts"));
    site.until("the daemons to move", || accounts() == [0, 0, 3, 3]);
    buy_ten(&site, "alice");

    site.until("the old relays to be cut off", || site.status()["relays"].as_array().unwrap().len() == 2);
    assert!(!site.ok("status").contains("RelaySilent"));
    ["relay0", "relay1"].iter().for_each(|name| site.stop(name));
    site.start_daemon("trader", "alice");
    site.start_unit("node", "node1");
    site.names().iter().for_each(|name| site.until_healthy(name));
    buy_ten(&site, "alice");

    // It has heard of no decree, and calls the old relays first.
    site.stop("bob");
    std::fs::remove_dir_all(site.path("bob/data")).unwrap();
    site.start_daemon("trader", "bob");
    site.until("bob to find the new relays", || site.monitor("bob", "/metrics").contains("quillmark_relays 2"));
}
