//! `docs/emergencies.md`: an asset is listed, traded and delisted, while every daemon runs on.

use std::fs;

use serde_json::Value;

use crate::site::Site;

const RULES: &str = "[[rule]]\nsymbol = 'COIN'\nspread_bps = 2\nmax_reference_age_slots = 30\nfills = [2, 0, 0, 0]\n";

/// What a command prints last.
fn json(site: &Site, line: &str) -> Value {
    let (_, printed, _) = site.run(&format!("{line} --json"), "");
    printed.lines().last().and_then(|last| serde_json::from_str(last).ok()).unwrap_or_default()
}

#[test]
fn an_asset_is_listed_traded_and_delisted_while_the_venue_runs() {
    let mut site = Site::described("");
    let description = site.read("venue.toml").replace("# assets = 8", "assets = 3").replace("# panel = 2", "panel = 1");
    site.write("venue.toml", &description.replace("# panels.ACME = [0, 1]", "panels.ACME = [0]"));
    site.found();
    site.open();
    site.refuses("custodian custodian deposit maker0 1 COIN --reference early", "is not listed");

    site.stop("bob");
    let listed = site.ok("custodian custodian list COIN --typical-price 720000");
    assert!(listed.contains("once it has a panel and a price"), "{listed}");
    site.refuses("custodian custodian list CORK --typical-price 1", "no blank place is left");
    site.ok("custodian custodian panel COIN maker0");
    site.ok("custodian custodian deposit maker0 1.5 COIN --reference coins");
    site.ok("custodian custodian deposit alice.json 100000.00 cash --reference wire");

    // Were only those to ask whose settings name the asset, their calls would show that.
    site.write("bob.log", "");
    site.start_daemon("trader", "bob");
    site.until_healthy("bob");
    assert!(site.read("bob.log").contains(r#""peer":"validator"#), "{}", site.read("bob.log"));

    // Its new disk has never heard of the asset that its rules name.
    site.stop("maker");
    fs::remove_file(site.path("maker/data/listed")).ok();
    site.write("maker/rules.toml", RULES);
    site.start_daemon("maker", "maker");
    site.until_healthy("maker");
    site.until("a fill", || {
        site.post_prices(&["ACME 100.00", "BOLT 7.50", "COIN 720000"]);
        json(&site, "order buy 0.025 COIN --limit 721000 --retry-slots 4 --daemon alice")["price"] == "720150"
    });
    site.write("consent", &site.ok("consent alice withdraw 0.025 COIN --to wallet"));

    assert!(site.ok("custodian custodian delist COIN").contains("It is not quoted from slot"));
    site.refuses("custodian custodian deposit maker0 1 COIN --reference late", "delisted");
    site.write("voucher", &site.ok("custodian custodian withdraw alice.json 0.025 COIN --consent consent"));
    assert!(site.ok("voucher voucher").contains(r#""amount":"0.025","holding":"COIN""#));
    let status = site.status();
    assert!(status["assets"][2]["delisted_from_slot"].is_u64() && status["assets"][2]["panel"][0] == 0, "{status}");
    site.until("the notice", || site.read("bob.log").contains("COIN is delisted from slot"));
}
