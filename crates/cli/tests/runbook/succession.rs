//! `docs/succession.md`, on the folders that release 5c40f285 left in `crates/selftest/specimen`.

use std::fs;
use std::net::TcpListener;
use std::path::Path;

use qm_protocol::estate::Estate;
use qm_protocol::{Disk, Secrets};
use serde_json::{Value, json};

use crate::site::{SPECIMEN, Site, servers};

const ENDORSED: &str = "--genesis genesis.json --endorsement validator0.says validator1.says validator2.says";
const OTHERS: [(&str, &str); 6] = [
    ("archive", "archive"),
    ("custodian", "custodian"),
    ("prices", "prices"),
    ("trader", "alice"),
    ("trader", "bob"),
    ("maker", "maker"),
];

/// Every folder is as the specimen left it, at this site's addresses. Only validator3 is new, as the old one is lost for
/// good. `genesis.json` is the successor's, which has more room and a third asset.
fn stopped_specimen() -> (Site, Estate) {
    let (site, specimen) = (Site::described("rotation_slots = 100000"), Path::new(SPECIMEN));
    let estate = Estate::from_json(&fs::read_to_string(specimen.join("estate.json")).unwrap()).unwrap();
    let old = &estate.venue;
    let terms: Value = serde_json::from_slice(&fs::read(specimen.join("terms.json")).unwrap()).unwrap();
    let genesis =
        json!({"name": old.name, "validators": old.validators, "relays": old.relays, "terms": terms, "build": {}});
    site.write("old.json", &genesis.to_string());
    let parties = servers().chain(OTHERS.map(|(role, name)| (role, name.to_owned())));
    for (role, name) in parties.filter(|(_, name)| name != "validator3") {
        let (folder, data) = (site.path(&name), site.path(&name).join("data"));
        fs::create_dir_all(folder.join(if role == "custodian" { "audit" } else { "data" })).unwrap();
        let state = fs::read_dir(specimen).unwrap().map(Result::unwrap);
        let state = state.filter(|file| role == "node" && file.file_name().to_string_lossy().starts_with("state-"));
        for file in fs::read_dir(specimen.join(&name)).unwrap().map(Result::unwrap).chain(state) {
            let place = match file.file_name().to_str().unwrap() {
                "key" | "books.jsonl" => folder.clone(),
                "report.json" => folder.join("audit"),
                _ => data.clone(),
            };
            fs::write(place.join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
        }
        if !["archive", "custodian", "prices"].contains(&role) {
            fs::write(data.join(format!("venue-{}", old.id)), "").unwrap();
        }
        site.write(&format!("{name}/genesis.json"), &genesis.to_string());

        let secrets = Secrets::from_seed(&hex::FromHex::from_hex(site.read(&format!("{name}/key")).trim()).unwrap());
        let address = format!("127.0.0.1:{}", site.port(&name));
        let keys = match role {
            "node" => json!(secrets.operator(address)),
            "validator" | "relay" | "archive" => json!(secrets.endpoint(address)),
            _ => json!(secrets.account_keys()),
        };
        site.write(&format!("{name}.json"), &json!({role: keys}).to_string());
        if role == "custodian" {
            site.write("custodian/public.json", &site.read("custodian.json"));
        }
    }
    let described =
        site.read("venue.toml").replace("\"BOLT\"]", "\"BOLT\", \"CORK\"]").replace("traders = 8", "traders = 210");
    site.write("estate.json", &estate.to_json());
    let described = format!("predecessor = \"estate.json\"\n{}", described.split_once("\n[[traders]]").unwrap().0);
    site.write("venue.toml", &format!("predecessor_genesis = \"old.json\"\n{described}"));
    site.refuses("genesis venue.toml", "repeat `quillmark keygen custodian FOLDER`");
    site.write("custodian.json", &site.ok("keygen custodian custodian"));
    site.refuses("keygen custodian custodian", "keys are never overwritten");
    site.refuses("genesis venue.toml", "rotation_slots: from 86400 s to");
    // Which of the last two is weaker depends on the length of this machine's slots.
    let accepted = r#"accept_weaker = ["rotation_slots", "floor_notice_slots", "tolerance_slots"]"#;
    site.write("venue.toml", &format!("{accepted}\n{}", site.read("venue.toml")));
    site.ok("genesis venue.toml");
    (site, estate)
}

fn endorse(site: &Site, validator: &str) {
    site.write(
        &format!("{validator}.says"),
        &site.ok(&format!("succeed {validator} --genesis genesis.json --ledger copy")),
    );
}

#[test]
fn a_venue_of_format_1_that_has_lost_a_validator_is_succeeded_trades_and_pays_what_it_owed_once() {
    let (mut site, estate) = stopped_specimen();
    ["validator0", "validator1", "validator2"].into_iter().for_each(|name| endorse(&site, name));
    let rest = servers().filter(|(role, _)| *role != "validator").map(|(_, name)| name);
    for name in rest.chain(OTHERS.map(|(_, name)| name.to_owned())) {
        site.start(&format!("{name}-moves"), &format!("succeed {name} {ENDORSED}"));
    }
    for command in site.names() {
        let (has_moved, said) = site.finish(&command);
        assert!(has_moved && said.contains("WARNING: the successor weakens rotation_slots"), "{said}");
        site.stop(&command);
    }
    site.hand_genesis_to("validator3");
    // The specimen's archive has no blocks. That is all that it may lack.
    servers().for_each(|(role, name)| site.start_unit(role, &name));
    site.start_unit("archive", "archive");
    let accepted = format!("accept_losses_before_slot = {}", estate.end.next_seal);
    let loss = format!("archive/data lacks blocks 1 to {}:", estate.end.height.min(1705));
    site.until("the archive to name its loss", || site.monitor("archive", "/health").contains(&loss));
    let health = site.monitor("archive", "/health");
    assert!(health.contains(&format!("`{accepted}`")), "{health}");
    site.write("archive/config.toml", &format!("{accepted}\n{}", site.read("archive/config.toml")));
    site.start_unit("archive", "archive");
    site.start_clients();

    site.ok("rule reset --daemon maker");
    site.post_prices(&["ACME 100.00", "BOLT 25.00"]);
    let order = |terms: &str| -> Value {
        let told = site.ok(&format!("order {terms} --daemon alice --json"));
        serde_json::Deserializer::from_str(&told).into_iter().last().unwrap().unwrap()
    };
    let old = order("sell 50 ACME --limit 99.00 --id alice-3 --retry-slots 8");
    assert_eq!(json!([old["slot"], old["price"], old["taken_ms"]]), json!([13, "99.95", 1_799_406_829_753_u64]));
    let new = order("sell 1 ACME --limit 99.00 --id alice-4 --retry-slots 25");
    let cents = 7_875_044 + new["price"].as_str().unwrap().replace('.', "").parse::<u64>().unwrap();
    let holds = |daemon: &str, cash: &str, [acme, bolt]: [u64; 2]| {
        let expected = json!({"cash": cash, "lots": {"ACME": acme, "BOLT": bolt, "CORK": 0}});
        let shown = || serde_json::from_str::<Value>(&site.ok(&format!("balances --daemon {daemon} --json"))).unwrap();
        site.until(&format!("{daemon} to hold {expected}"), || shown() == expected);
    };
    holds("alice", &format!("{}.{:02}", cents / 100, cents % 100), [199, 0]);
    holds("bob", "1999.25", [25, 7]);

    // A repeat leaves a running successor's data alone.
    site.ok("succeed archive --genesis genesis.json");
    assert_eq!(site.ok("succeed validator0 --genesis genesis.json"), site.read("validator0.says"));
    assert!(site.path("validator0/data/ledger").is_dir() && !site.path("validator0/founding").exists());

    let [owed, again] = [(); 2].map(|()| site.ok("custodian custodian voucher 6"));
    site.write("voucher.json", &owed);
    assert!(owed == again && site.ok("voucher voucher.json").contains(r#""account":"maker0","amount":"100""#));
    site.refuses("custodian custodian voucher 4", "Do not pay it again");
    assert!(site.ok("custodian custodian transfers").contains("9.99 cash to trader 3: credited"));
}

#[test]
fn no_folder_goes_to_a_rival_or_to_an_estate_that_is_too_old_and_a_move_that_was_cut_short_is_repeated() {
    let (site, mut estate) = stopped_specimen();
    (estate.end.height, estate.end.next_verdict, estate.end.next_instruction) = (1000, qm_market::Slot(8), 6);
    site.write("estate.json", &estate.to_json());
    site.ok("genesis venue.toml --out rival.json");
    let ledger = qm_net::FolderDisk::open(site.path("validator0/data/ledger")).unwrap();
    ledger.write("blocks-00000000000000000001-1-0", b"x").unwrap();
    fs::remove_file(site.path("validator0/founding")).unwrap();
    fs::create_dir_all(site.path("archive/data/blocks/00000000")).unwrap();
    site.write("archive/data/blocks/00000000/000000001706-000000001741-000000000016", "");
    for party in ["validator0", "archive", "node0", "alice", "maker", "custodian"] {
        site.refuses(&format!("succeed {party} --genesis rival.json --check"), "the estate is too old");
    }

    let running = TcpListener::bind(("127.0.0.1", site.port("validator0"))).unwrap();
    site.refuses("succeed validator0 --genesis genesis.json", "stop this folder's process");
    drop(running);
    // It fails after it has set its ledger aside.
    fs::create_dir(site.path("validator0/founding")).unwrap();
    let (moved, endorsement, _) = site.run("succeed validator0 --genesis genesis.json", "");
    assert!(!moved && endorsement.is_empty() && !site.path("validator0/data/ledger").exists());
    fs::remove_dir(site.path("validator0/founding")).unwrap();
    site.refuses("succeed validator0 --genesis rival.json", "has gone to another successor");
    ["validator0", "validator1"].into_iter().for_each(|name| endorse(&site, name));
    assert!(site.path(&format!("validator0/data/predecessors/{}/ledger", estate.venue.id)).is_dir());

    site.write("validator2.says", &site.read("validator1.says"));
    site.refuses(&format!("succeed node0 {ENDORSED}"), "3 of the old validators, and these are from 2");
    site.write("node0/data/keys-1", "an earlier epoch's");
    site.ok(&format!("succeed node0 {ENDORSED} --lost-validators"));
    let set_aside = fs::read_dir(site.path(&format!("node0/data/predecessors/{}", estate.venue.id))).unwrap();
    assert_eq!(Vec::from_iter(set_aside.map(|file| file.unwrap().file_name())), ["seen-1"]);
    assert!(site.path("node0/data/keys-2").exists() && !site.path("node0/data/keys-1").exists());

    let (disk, last) = (qm_net::FolderDisk::open(site.path("node0/data")).unwrap(), estate.masked().unwrap());
    let (name, copy) = (disk.list("state-").unwrap().remove(0), site.path("kept/ledger"));
    let state = disk.read(&name).unwrap().unwrap();
    qm_net::FolderDisk::open(copy)
        .unwrap()
        .write(&format!("state-{:012}-{:012}", last.slot.0, last.tape.0), &state)
        .unwrap();
    disk.remove(&name).unwrap();
    site.ok("succeed node0 --genesis genesis.json --ledger kept");
    assert_eq!(disk.read(&name).unwrap(), Some(state), "a validator's copy of the state is not taken");

    site.ok("estate genesis.json --never-started");
    site.refuses("genesis venue.toml --out mended.json", "predecessor_genesis");
    site.write("venue.toml", &site.read("venue.toml").replace("old.json", "genesis.json"));
    site.ok("genesis venue.toml --out mended.json");
    site.ok("succeed validator0 --genesis mended.json");
    site.refuses("succeed validator0 --genesis genesis.json", "yet another venue");

    // Whoever writes an estate could name validators of its own in it.
    endorse(&site, "validator2");
    let mut known: Value = serde_json::from_str(&site.read("old.json")).unwrap();
    known["validators"] = json!(estate.venue.relays);
    site.write("bob/genesis.json", &known.to_string());
    site.refuses(&format!("succeed bob {ENDORSED}"), "does not belong to the venue that this one succeeds");
}

#[test]
fn no_folder_lacks_its_old_fills_once_the_pinned_program_has_read_them_though_its_records_were_lost() {
    let (site, _) = stopped_specimen();
    ["validator0", "validator1", "validator2"].into_iter().for_each(|name| endorse(&site, name));
    let fills = || {
        // It fails, as the successor may trade on the same day.
        let (_, table, _) = site.run("fills --date 2027-01-08 --partial --json --daemon alice", "");
        let fills: Vec<Value> = serde_json::from_str(&table).unwrap();
        Vec::from_iter(
            fills.iter().map(|it| ["time", "slot", "side", "lots", "price", "proof"].map(|key| it[key].clone())),
        )
    };
    site.ok(&format!("succeed alice {ENDORSED}"));
    let as_they_were = fills();
    assert_eq!(as_they_were.len(), 2);

    for (role, name) in [("acknowledger", "owner"), ("trader", "former")] {
        site.ok(&format!("keygen {role} {name}"));
        site.write(&format!("{name}/genesis.json"), &site.read("old.json"));
    }
    site.ok(&format!("succeed owner {ENDORSED}"));
    site.refuses(&format!("succeed former {ENDORSED}"), "Keep the folder as it is");

    fs::remove_file(site.path("alice/data/records")).unwrap();
    let warning = |flags: &str| site.run(&format!("succeed alice --genesis genesis.json {flags}"), "").2;
    assert!(warning("").contains("lack slots 0 to 13"));
    assert!(!warning("--ledger copy").contains("lack"));
    assert_eq!(fills(), as_they_were);
}

#[test]
fn no_folder_is_stranded_by_a_backup_from_two_venues_ago_or_by_a_venue_that_never_started() {
    let (site, estate) = stopped_specimen();
    let backed_up = ["custodian/books.jsonl", "custodian/audit/report.json", "alice/data/records"];
    let backups = backed_up.map(|file| fs::read(site.path(file)).unwrap());
    let move_all = |genesis: &str, copies: &str| {
        for name in ["validator0", "validator1", "validator2"] {
            site.write(&format!("{name}.says"), &site.ok(&format!("succeed {name} --genesis {genesis} {copies}")));
        }
        for name in ["node0", "node1", "node2", "custodian", "alice"] {
            site.ok(&format!("succeed {name} {}", ENDORSED.replace("genesis.json", genesis)));
        }
    };
    move_all("genesis.json", "--ledger copy");
    site.ok("estate genesis.json --never-started");
    site.write("venue.toml", &site.read("venue.toml").replace("old.json", "genesis.json"));
    site.ok("genesis venue.toml --out third.json");
    move_all("third.json", "");

    let wind_up = || {
        site.write("request", &site.ok("last-resort request custodian --never-started"));
        for name in ["node0", "node1", "node2"] {
            site.ok(&format!("last-resort share {name} request --out {name}.share --never-started"));
        }
        site.ok("last-resort balances custodian node0.share node1.share node2.share --never-started")
    };
    let fills = || site.run("fills --date 2027-01-08 --csv --daemon alice", "").1;
    let before = (wind_up(), fills());
    assert!(before.0.contains("trader0,ACME,200") && before.1.lines().count() == 3, "{before:?}");

    fs::remove_dir_all(site.path("alice/data")).unwrap();
    assert!(site.run("succeed alice --genesis third.json", "").2.contains("lack slots 0 to 13"));
    fs::remove_dir_all(site.path("alice/data")).unwrap();
    fs::create_dir(site.path("alice/data")).unwrap();
    site.write(&format!("alice/data/venue-{}", estate.venue.id), "");
    backed_up.iter().zip(backups).for_each(|(file, bytes)| fs::write(site.path(file), bytes).unwrap());
    site.refuses("last-resort request custodian --never-started", "repeat `quillmark succeed`");
    ["custodian", "alice"].iter().for_each(|name| _ = site.ok(&format!("succeed {name} --genesis third.json")));
    assert_eq!((wind_up(), fills()), before);
}
