//! A venue ends between a maker's fill and the result that would have told of it.

use qm_protocol::estate::Estate;
use qm_sim::adversary::CoverUp;
use serde_json::{Value, json};

use crate::collusion::{colluding_venue, mint};
use crate::last_resort::{LEDGER, read_balances_from_the_dead};
use crate::site::{Site, servers};

const BUY: &str = "order buy 1 ACME --limit 101.00 --daemon alice";
const COPIES: &str = "--ledger copy0 --ledger copy2 --ledger copy3";
const OTHERS: [&str; 6] = ["archive", "custodian", "prices", "alice", "bob", "maker"];

/// A daemon's rows that are fills, oldest first.
fn fills(site: &Site, daemon: &str) -> Vec<Value> {
    let (_, rows, errors) = site.run(&format!("history --count 99 --json --daemon {daemon}"), "");
    let rows: Vec<Value> = serde_json::from_str(&rows).expect(&errors);
    let mut fills = Vec::from_iter(rows.into_iter().filter(|it| it["state"] == "filled" || it["void"] == false));
    fills.sort_by_key(|it| it["slot"].as_u64());
    fills
}

fn slots(fills: &[Value]) -> Vec<u64> {
    fills.iter().map(|it| it["slot"].as_u64().unwrap()).collect()
}

fn nodes() -> Vec<String> {
    servers().filter(|(role, _)| *role == "node").map(|(_, name)| name).collect()
}

/// The last resort counts the fill, and names it. A successor then tells the maker of it, once.
fn the_last_fill_reaches_the_maker(mut site: Site) {
    let (bought, told) = (slots(&fills(&site, "alice")), slots(&fills(&site, "maker")));
    assert_eq!(told, bought[..bought.len() - 1]);
    let (lots, status) = (50_000 - bought.len(), site.status());
    let day = chrono::Utc::now().format("%F");
    site.refuses(&format!("fills --date {day} --daemon maker"), "--partial");

    let (kept, ejected): (Vec<_>, Vec<_>) = (0..7).partition(|&seat| status["nodes"][seat]["bond"] != 0);
    let names = nodes();
    let balances = read_balances_from_the_dead(&mut site, [0, 1, 2].map(|at| &*names[kept[at]]));
    assert!(balances.contains(&format!("maker0,ACME,{lots}\n")), "{balances}");
    assert!(site.read("errors").contains("Tell maker 0 that its balances have a last fill: it sold 1 ACME at 100.02"));

    let mut described = site.read("venue.toml").split_once("\n[[traders]]").unwrap().0.to_owned();
    for seat in &ejected {
        site.keygen("node", &format!("new{seat}"));
        described = described.replace(&format!("node{seat}.json"), &format!("new{seat}.json"));
    }
    // Nodes that are killed may leave the last result without its proof, or its release keys.
    let unfinished = Estate::from_json(&site.read("estate.json")).unwrap().unfinished;
    let releasers = kept.iter().take(3).filter(|_| unfinished.iter().any(|it| it.unreleased.is_some()));
    let releases = Vec::from_iter(releasers.map(|seat| {
        site.write(&format!("release{seat}"), &site.ok(&format!("release node{seat} {LEDGER}")));
        format!("release{seat}")
    }));
    let slots_left = Vec::from_iter(unfinished.iter().map(|it| it.slot.0));
    let head = format!("predecessor = \"estate.json\"\naccept_unfinished = {slots_left:?}\nreleases = {releases:?}");
    site.write("next.toml", &format!("{head}\n{described}"));
    site.ok("genesis next.toml --out next.json");
    // A validator's own ledger is set aside as it moves.
    for index in [0, 2, 3] {
        let (own, copy) = (site.path(&format!("validator{index}/data")), site.path(&format!("copy{index}")));
        assert!(std::process::Command::new("cp").arg("-r").args([own, copy]).status().unwrap().success());
    }
    for name in (0..4).map(|index| format!("validator{index}")) {
        site.write(&format!("{name}.says"), &site.ok(&format!("succeed {name} --genesis next.json {COPIES}")));
    }
    let endorsed = "--genesis next.json --endorsement validator0.says validator1.says validator2.says";
    for name in kept.iter().map(|&seat| &*names[seat]).chain(["relay0", "relay1"]).chain(OTHERS) {
        let copy = if ["archive", "alice", "bob", "maker"].contains(&name) { "--ledger copy0" } else { "" };
        site.ok(&format!("succeed {name} {endorsed} {copy}"));
    }
    site.write("genesis.json", &site.read("next.json"));
    for name in kept.iter().map(|&seat| names[seat].clone()).chain(ejected.iter().map(|seat| format!("new{seat}"))) {
        site.hand_genesis_to(&name);
        site.start_unit("node", &name);
    }
    servers().filter(|(role, _)| *role != "node").for_each(|(role, name)| site.start_unit(role, &name));
    site.start_unit("archive", "archive");
    [("trader", "alice"), ("trader", "bob"), ("maker", "maker")].iter().for_each(|it| site.start_daemon(it.0, it.1));

    let holds = |answer: String| serde_json::from_str::<Value>(&answer).is_ok_and(|it| it["lots"]["ACME"] == lots);
    site.until("the maker to hold what it has left", || holds(site.run("balances --json --daemon maker", "").1));
    let last = fills(&site, "maker").pop().unwrap();
    assert_eq!(slots(&fills(&site, "maker")), bought);
    assert!(last["told_in"].as_u64() >= status["slots_decided"].as_u64(), "{last}");

    let export = |daemon: &str| {
        let rows = site.ok(&format!("fills --date {day} --partial --json --daemon {daemon}"));
        let standing = serde_json::from_str::<Vec<Value>>(&rows).unwrap().into_iter().filter(|it| it["void"] == false);
        Vec::from_iter(standing.map(|it| json!([it["slot"], it["time"], it["price"]])))
    };
    assert_eq!(export("maker"), export("alice"));

    // The successor's history has it under its own slot and time too, for a key that has its epoch.
    let serving = site.status()["epoch"].clone();
    let listed = |key: &str, epochs: &str| {
        site.ok(&format!("viewing-key {key}.view --daemon maker --epochs {epochs} --predecessor archive"));
        site.run(
            &format!("audit --genesis genesis.json --archive archive --viewing-key {key}.view --csv {key}.csv"),
            "",
        );
        let table = site.read(&format!("{key}.csv"));
        let rows = table.lines().map(|line| Vec::from_iter(line.split(',')));
        let rows = rows.filter(|row| row[4] == "fill" && row[9] != "void");
        Vec::from_iter(rows.map(|row| json!([row[1].parse::<u64>().unwrap(), row[0], row[10]])))
    };
    assert_eq!(listed("whole", &format!("0-{serving}")), export("alice"));
    assert_eq!(listed("later", &serving.to_string()), [(); 0].map(|()| Value::Null));
}

#[test]
fn a_fill_in_a_venues_last_result_is_in_the_last_resort_and_a_successor_tells_its_maker_once() {
    let mut site = Site::founded();
    site.open();
    // The nodes are killed as soon as an order has filled. If the next result beats that, they get another turn.
    loop {
        site.post_prices(&["ACME 100.00", "BOLT 7.50"]);
        assert!(site.ok(&format!("{BUY} --retry-slots 20 --no-proof")).contains("100.02"));
        nodes().iter().for_each(|name| site.stop(name));
        let last = *slots(&fills(&site, "alice")).last().unwrap();
        site.until("the next slots to be refused", || site.status()["slots_decided"].as_u64() > Some(last + 3));
        if fills(&site, "maker").len() < fills(&site, "alice").len() {
            break;
        }
        nodes().iter().for_each(|name| site.start_unit("node", name));
        nodes().iter().for_each(|name| site.until_healthy(name));
    }
    the_last_fill_reaches_the_maker(site);
}

#[test]
fn a_fill_stands_though_a_halt_voids_the_result_that_told_of_it_and_a_successor_tells_it_again() {
    let mut site = colluding_venue();
    site.post_prices(&["ACME 100.00", "BOLT 7.50"]);
    site.ok(&format!("{BUY} --retry-slots 20"));
    (0..20).for_each(|number| site.start(&format!("order{number}"), BUY));
    site.until("an order to fill in every slot", || fills(&site, "alice").len() > 2);
    mint(&site, CoverUp::None);
    site.until("the venue to halt", || site.status()["void_from"].is_u64());
    let void_from = site.status()["void_from"].as_u64().unwrap();
    site.until("the daemons to hear of it", || {
        slots(&fills(&site, "alice")).last() < Some(&void_from)
            && fills(&site, "maker").iter().all(|it| it["told_in"].as_u64() < Some(void_from))
    });
    the_last_fill_reaches_the_maker(site);
}
