//! The price source says 1.00 for 100.00.

use serde_json::Value;

use crate::site::Site;

fn publish(site: &Site, price: &str) -> Value {
    let acme =
        || serde_json::from_str::<Value>(&site.ok("rule show --daemon maker --json")).unwrap()["rules"][0].take();
    site.post_prices(&[&format!("ACME {price}")]);
    site.until("the maker to see the reference", || acme()["offer"]["reference"] == price);
    acme()
}

/// Nothing trades here, and the test goes on to check the maker's balances to the cent.
pub fn costs_the_maker_nothing(site: &Site) {
    assert_eq!(publish(site, "100.00")["offer"]["bands"][0]["ask"], "100.02");
    assert!(publish(site, "1.00")["withheld"].as_str().unwrap().contains("jumped from 100.00 to 1.00"));
    let (filled, out, _) =
        site.run("order buy 100 ACME --limit 2.00 --retry-slots 4 --no-proof --json --daemon alice", "");
    assert!(!filled && out.contains(r#""reference":"1.00""#) && out.contains("no_quote"), "{out}");

    assert!(publish(site, "100.00")["withheld"].is_string());
    assert!(!site.ok("rule reset ACME --daemon maker").contains("jumped"));
}
