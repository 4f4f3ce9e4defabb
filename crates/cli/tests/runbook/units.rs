//! A very dear coin and a very cheap one, traded in their own units.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use serde_json::{Value, json};

use crate::site::{PROGRAM, Site, seen_now};

const ASSETS: &str = r#"
[asset.DEAR]
typical_price = "720000"
[asset.CHEAP]
typical_price = "0.00001234"
"#;
/// Steps of a fraction of a basis point, which are the hardest to keep from being rounded away.
const FINE_LADDER: &str = r"
rungs = [-135, -44, -16, -7, -4, -3, -2, -1, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 17, 21, 27, 37, 52, 76, 116, 181, 290, 470]
steps.DEAR = [25, 50, 75, 100]
steps.CHEAP = [25, 50, 75, 100]
";
const RULES: &str = r#"
[[rule]]
symbol = "DEAR"
spread_bps = 2
fills = [2, 2, 2, 0]
floor = 700000
indicative_bps = [2, 2, 2, 2]
cap = { window_slots = 10, lots = 40.5 }
[[rule]]
symbol = "CHEAP"
spread_bps = 0.5
fills = [2, 0, 0, 0]
ceiling = 0.0000125
"#;

/// A price source that goes on until it is dropped.
fn feed(site: &mut Site) -> Sender<()> {
    let (file, (stay, has_left)) = (site.path("feed"), channel());
    let write =
        move || qm_net::write_atomically(&file, &[seen_now(&["DEAR 720000.12", "CHEAP 0.00001234"]).as_bytes()]);
    write().unwrap();
    std::thread::spawn(move || {
        while has_left.recv_timeout(Duration::from_millis(300)) == Err(RecvTimeoutError::Timeout) {
            _ = write();
        }
    });
    site.start("prices", "prices prices --file feed");
    stay
}

fn ask(site: &Site, line: &str) -> Value {
    serde_json::from_str(&site.run(&format!("{line} --json"), "").1).unwrap_or_default()
}

fn start_alice(site: &mut Site) {
    let (http, fix) = (site.port("alice"), site.port("alice") + 1);
    site.start("alice", &format!("trader alice --listen 127.0.0.1:{http} --fix 127.0.0.1:{fix}"));
    site.until_healthy("alice");
}

#[test]
fn a_dear_coin_and_a_cheap_one_trade_in_their_own_units_at_the_spreads_that_are_quoted() {
    let mut site = Site::described("challenge_slots = 10");
    let described = (site.read("venue.toml").replace("\"ACME\", \"BOLT\"", "\"DEAR\", \"CHEAP\""))
        .replace("cash_decimals = 2", "")
        .replace("steps.BOLT", &format!("{FINE_LADDER}# steps.BOLT"))
        .replace("cash = \"100000.00\"", "cash = \"2000000\"")
        .replace("ACME = \"40\"", "DEAR = \"0.5\"")
        .replace("ACME = \"50000\", BOLT = \"50000\"", "DEAR = \"12.5\", CHEAP = \"900000000000\"");
    site.write("venue.toml", &format!("{described}{}", ASSETS.replace("1234\"", "1234\"\nlot = \"1000\"")));
    site.refuses("genesis venue.toml", "step of 0.25 bps away: take a lot of 1000000");
    site.write("venue.toml", &format!("{described}{ASSETS}"));
    site.found();
    crate::site::servers().for_each(|(role, name)| site.start_unit(role, &name));
    site.start_unit("archive", "archive");
    site.write("maker/rules.toml", RULES);
    site.write("alice/limits.toml", "collar_bps = 500\n[asset.DEAR]\norder_lots = 0.75\n");
    site.start_daemon("maker", "maker");
    site.start_daemon("trader", "bob");
    let _feed = feed(&mut site);
    start_alice(&mut site);
    site.until("references", || ask(&site, "quotes --daemon alice")["assets"][1]["reference"] == "0.0000123400");

    let band = |asset: usize, band: usize| ask(&site, "quotes --daemon bob")["assets"][asset]["bands"][band].clone();
    site.until("a trader that has no fill to see a price", || band(0, 2)["ask"] == "720163");
    assert_eq!(
        [&band(0, 2)["ask_source"], &band(0, 3)["ask"], &band(1, 0)["ask"]],
        [&json!("makers"), &Value::Null, &Value::Null]
    );
    assert!(site.ok("quotes --daemon bob").contains("No price is firm"));

    // The steps of those bands are 0.75 and 0.25 basis points.
    let order = |terms: &str| site.ok(&format!("order {terms} --retry-slots 30 --no-proof --daemon alice"));
    assert!(order("buy 0.25 DEAR --limit 721000").contains("bought 0.25 DEAR at 720163"));
    assert!(order("buy 1000000 CHEAP --limit 0.0000124").contains("bought 1000000 CHEAP at 0.0000123407"));
    site.refuses("order buy 0.25005 DEAR --limit 721000 --daemon alice", "a multiple of 0.0001");
    site.refuses("order buy 0.8 DEAR --limit 721000 --daemon alice", "order_lots = 0.75: its size is 0.8");

    site.start("block", "block buy 0.5 DEAR --limit 721000 --over 60s --min-slice 0.11 --id b --daemon alice");
    site.until("a slice to fill", || ask(&site, "parent show b --daemon alice")["legs"][0]["filled"].is_string());
    start_alice(&mut site);
    assert!(
        site.ok("block buy 0.5 DEAR --limit 721000 --over 60s --min-slice 0.11 --id b --daemon alice")
            .contains("b is filled")
    );

    let holds = |name: &str, lots: Value| {
        site.until(name, || ask(&site, &format!("balances --daemon {name}"))["lots"] == lots);
    };
    holds("alice", json!({"DEAR": "0.75", "CHEAP": 1_000_000}));
    holds("maker", json!({"DEAR": "11.75", "CHEAP": 899_999_000_000_u64}));
    // 0.75 at 720,163, and a million at 0.0000123407.
    assert_eq!(ask(&site, "balances --daemon alice")["cash"], "1459865.4093");
    assert!(site.ok("fills --csv --daemon alice").contains(",DEAR,buy,0.25,720163,180040.7500,720000,720000,"));
    site.ok(&format!("viewing-key alice.view --daemon alice --epochs {}", site.status()["epoch"]));
    site.run("audit --genesis genesis.json --archive archive --viewing-key alice.view --csv alice.csv", "");
    assert!(site.read("alice.csv").contains(",order,DEAR,buy,0.25,721000,filled,720163,"));

    let Some(python) = std::env::var_os("QUILLMARK_PYTHON") else {
        return qm_net::cannot_run("QUILLMARK_PYTHON names no interpreter for the other doors");
    };
    let mut pytest = std::process::Command::new(python);
    pytest.args([
        "-m",
        "pytest",
        "-v",
        "-p",
        "no:cacheprovider",
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/test_units.py"),
    ]);
    pytest.env("QUILLMARK_LOCAL", site.path("")).env("QUILLMARK_PROGRAM", PROGRAM);
    assert!(pytest.env("QUILLMARK_FIX", (site.port("alice") + 1).to_string()).status().unwrap().success());
}
