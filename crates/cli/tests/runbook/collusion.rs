//! All seven nodes mint cash for an accomplice, and the custodian's auditor is all that stands in their way.

use qm_sim::adversary::{Colluder, CoverUp};
use serde_json::{Value, json};

use crate::last_resort::read_balances_from_the_dead;
use crate::site::{Site, servers};
use crate::withdraw;

/// Bob has 500.00 of his own. This is covered only by what is minted, and is less than the venue holds.
const LOOT: &str = "1000000.00 cash";

/// Its `challenge_slots` is the usual two minutes.
pub fn colluding_venue() -> Site {
    colluding_venue_with("")
}

fn colluding_venue_with(terms: &str) -> Site {
    open_colluding(Site::founded_with(&format!("backlog_slots = 8\n{terms}")))
}

fn open_colluding(mut site: Site) -> Site {
    for (role, name) in servers() {
        if role == "node" {
            site.start(&name, &format!("--log-json collude {name}"))
        } else {
            site.start_unit(role, &name)
        }
    }
    site.start_unit("archive", "archive");
    site.start_clients();
    assert!(withdraw(&site, "bob", "100.00 cash"), "until they mint, every proof is true");
    site
}

pub fn mint(site: &Site, cover_up: CoverUp) {
    let (units, cents) = (cover_up.deposit() / 100, cover_up.deposit() % 100);
    assert!(cover_up.deposit() < 100_000_000 && 100_000_000 < Colluder::CREDITED);
    site.ok(&format!("custodian custodian deposit bob.json {units}.{cents:02} cash --reference wire --no-wait"));
}

/// The slot whose result has the deposit that calls for minting, which is the only deposit.
fn slot_of_minting(site: &Site) -> u64 {
    let list = site.ok("custodian custodian transfers");
    list.lines().find_map(|line| line.split_once("credited in slot ")?.1.parse().ok()).unwrap()
}

/// That of the custodian's auditor.
fn own_report(site: &Site) -> Value {
    serde_json::from_str(&site.run("audit show custodian/audit --json", "").1).unwrap()
}

fn has_slot(ranges: &Value, slot: u64) -> bool {
    ranges.as_array().unwrap().iter().any(|range| (range[0].as_u64()..=range[1].as_u64()).contains(&Some(slot)))
}

/// Those that stand. On a busy machine an honest proof can be late too, and that finding is mended when it comes.
fn findings(site: &Site) -> Vec<Value> {
    let report = own_report(site);
    report["findings"].as_array().unwrap().iter().filter(|finding| finding["standing"] != "mended").cloned().collect()
}

/// A finding that has mended itself is still an alarm, until a person clears it.
fn clear_mended_findings(site: &Site) {
    for finding in own_report(site)["findings"].as_array().unwrap().iter().filter(|it| it["standing"] == "mended") {
        let (first, last) = (&finding["first"], &finding["last"]);
        site.ok(&format!("audit accept custodian/audit --by erin --reason late --slots {first}-{last}"));
    }
}

/// An outsider's audit fails for this slot, and for no other once the honest proofs are in.
fn is_the_only_slot_without_a_proof(site: &Site, slot: u64) {
    let failed_audit = |range: &str| {
        let (passed, report, _) = site.run(&format!("audit --genesis genesis.json --json {range}"), "");
        assert!(!passed, "{report}");
        serde_json::from_str::<Value>(&report).unwrap()
    };
    let report = failed_audit("");
    assert!(has_slot(&report["uncovered"], slot), "{report}");
    let last = report["asked"][0][1].as_u64().unwrap();
    site.until("every honest proof", || {
        let report = own_report(site);
        (0..=last).all(|other| other == slot || has_slot(&report["covered"], other))
    });
    let report = failed_audit(&format!("--to {last}"));
    assert_eq!(report["uncovered"], json!([[slot, slot]]), "{report}");
}

/// Waits for the custodian's auditor to find this, and gives the slot.
fn until_found(site: &Site, kind: &str) -> u64 {
    let slot = || findings(site).iter().rfind(|finding| finding["kind"] == kind)?["first"].as_u64();
    site.until(&format!("the auditor to find {kind}"), || slot().is_some());
    site.until("the auditor to be unhealthy", || site.monitor("auditor", "/health").contains("503"));
    slot().unwrap()
}

#[test]
fn nobody_is_paid_after_a_result_that_is_never_proved_until_a_person_accepts_the_gap() {
    let mut site = colluding_venue();
    mint(&site, CoverUp::NeverProve);
    site.write("consent", &site.ok(&format!("consent bob withdraw {LOOT}")));
    let pay = format!("custodian custodian withdraw bob.json {LOOT} --consent consent");
    site.refuses(&pay, "NOT VERIFIED");
    let slot = slot_of_minting(&site);
    let is_the_colluders = |it: &Value| it["kind"] == "unproved" && has_slot(&json!([[it["first"], it["last"]]]), slot);
    site.until("the auditor to find it unproved", || findings(&site).iter().any(is_the_colluders));
    site.until("the auditor to be unhealthy", || site.monitor("auditor", "/health").contains("503"));
    assert!(site.ok("custodian custodian transfers").contains("NOT VERIFIED, so do not pay"));

    is_the_only_slot_without_a_proof(&site, slot);
    site.ok(&format!("audit --genesis genesis.json --to {}", slot - 1));

    // With no auditor running, the command is its own, and goes on from the same place.
    site.stop("auditor");
    site.refuses(&pay, "has no proof on the ledger");
    site.start_auditor();
    site.until("the auditor to go on", || site.monitor("auditor", "/health").contains("audit accept"));
    assert!(findings(&site).iter().all(|finding| finding["kind"] != "gap"), "the restarts have left no gap");
    site.until("no other finding to stand", || matches!(&findings(&site)[..], [only] if is_the_colluders(only)));

    let accept = "audit accept custodian/audit --by dana --reason rashly --slots";
    site.refuses(&format!("{accept} {slot}-{}", slot + 1000), "has said nothing of slot");
    site.ok(&format!("{accept} {slot}"));
    site.until("the auditor to be healthy", || {
        clear_mended_findings(&site);
        site.monitor("auditor", "/health").ends_with("ok\n")
    });
    let paid = site.ok(&pay);
    assert!(site.read("errors").contains("by dana") && paid.contains(r#""id":"#), "{paid}");
    assert!(site.read("custodian/audit/accepted.jsonl").contains("rashly"));
    let list = site.ok("custodian custodian transfers");
    assert!(list.contains("rests on a gap that was accepted") && list.contains("by dana"), "{list}");
}

#[test]
fn a_false_proof_is_found_before_a_withdrawal_is_paid_and_halts_the_venue() {
    let mut site = colluding_venue();
    // An audit of the archive tells the ledger nothing, so that covers the theft. The custodian's command is the first to tell.
    site.stop("auditor");
    mint(&site, CoverUp::None);
    // However late the proof is. A command that gave up on it would say only that there is none.
    site.until("the false proof", || site.run("audit archive", "").1.contains("is false"));
    assert!(site.status()["void_from"].is_null());
    site.write("consent", &site.ok(&format!("consent bob withdraw {LOOT}")));
    let pay = format!("custodian custodian withdraw bob.json {LOOT} --consent consent");
    site.refuses(&pay, "is false");
    site.until("the venue to halt", || site.status()["void_from"].is_u64());
    site.refuses(&pay, "NOT APPLIED");
    site.start_auditor();
    has_ended_before_the_false_proof(site, CoverUp::None);
}

#[test]
fn a_false_proof_halts_the_venue_though_its_nonces_are_kept_back() {
    let site = colluding_venue();
    mint(&site, CoverUp::KeepNoncesBack);
    site.until("the venue to halt", || site.status()["void_from"].is_u64());
    has_ended_before_the_false_proof(site, CoverUp::KeepNoncesBack);
}

#[test]
fn the_balances_outlast_a_false_proof_that_is_found_long_after_challenge_slots() {
    let mut site = colluding_venue_with("challenge_slots = 10");
    site.until("the ledger to hear from the auditor", || site.gauge("auditor", "vouched_before") > 0);
    site.stop("auditor");
    mint(&site, CoverUp::None);
    site.until("the false proof", || site.run("audit archive", "").1.contains("is false"));
    let next_slot = || site.status()["slots_decided"].as_u64().unwrap();
    let late = next_slot() + 30;
    site.until("thirty more slots", || next_slot() >= late);
    site.start_auditor();
    site.until("the venue to halt", || site.status()["void_from"].is_u64());
    has_ended_before_the_false_proof(site, CoverUp::None);
}

/// Nodes hand the states over to two archives. Each then gets a new disk, one archive loses its store, and the auditor comes
/// back. No new disk has the false proof either.
#[test]
fn the_balances_outlast_an_absent_auditor_seven_new_disks_and_a_lost_archive() {
    let mut site = Site::founded_with("backlog_slots = 8\nchallenge_slots = 10");
    site.keygen("archive", "spare");
    site.hand_genesis_to("spare");
    let nodes = Vec::from_iter(servers().filter(|(role, _)| *role == "node").map(|(_, name)| name));
    for name in nodes.iter().map(String::as_str).chain(["custodian"]) {
        let config = format!("{name}/config.toml");
        site.write(&config, &site.read(&config).replace("archive.json\"", "archive.json\", \"../spare.json\""));
    }
    site.start_unit("archive", "spare");
    let mut site = open_colluding(site);
    site.stop("auditor");
    mint(&site, CoverUp::None);
    site.until("the false proof", || site.run("audit archive", "").1.contains("is false"));

    let names = |site: &Site, folder: &str| {
        let files = std::fs::read_dir(site.path(folder)).into_iter().flatten().flatten();
        Vec::from_iter(files.map(|file| file.file_name().to_string_lossy().into_owned()))
    };
    let late = site.status()["slots_decided"].as_u64().unwrap() + 20;
    site.until("twenty more slots", || site.status()["slots_decided"].as_u64() >= Some(late));
    site.until("a node to leave states to the archives", || {
        let own = names(&site, "node0/data").concat();
        names(&site, "spare/data/unaudited").iter().filter(|state| !own.contains(*state)).count() > 5
    });
    for name in &nodes {
        site.stop(name);
        std::fs::remove_dir_all(site.path(name).join("data")).unwrap();
        site.start(name, &format!("--log-json collude {name}"));
        site.until_healthy(name);
    }
    site.stop("spare");
    std::fs::remove_dir_all(site.path("spare/data")).unwrap();

    site.start_auditor();
    site.until("the venue to halt", || site.status()["void_from"].is_u64());
    let (_, tape) = crate::erasure::ledger(&site).hidden_state().tape.unwrap();
    let state = format!("state-{:012}-", tape.0);
    site.until("the balances to come back", || names(&site, "node0/data").iter().any(|it| it.starts_with(&state)));
    has_ended_before_the_false_proof(site, CoverUp::None);
}

fn has_ended_before_the_false_proof(mut site: Site, cover_up: CoverUp) {
    let slot = until_found(&site, "false_proof");
    assert_eq!((until_found(&site, "void"), site.status()["void_from"].as_u64()), (slot, Some(slot)));
    site.refuses(&format!("audit accept custodian/audit --slots {slot} --by dana --reason rashly"), "only a gap");
    site.refuses("audit --genesis genesis.json", "does not verify");
    site.refuses("audit archive", "does not verify");
    site.ok(&format!("audit archive --to {}", slot - 1));
    site.refuses("custodian custodian deposit bob.json 1.00 cash --reference late", "would not take");

    let status = site.status();
    let broke = status["nodes"].as_array().unwrap().iter().filter(|node| node["bond"] == 0);
    assert_eq!(broke.count(), 3, "the three who signed the proof lose their bonds: {status}");
    // If the halt takes over five tolerances, those who keep the slot's nonces back are rightly fined for that first.
    let kept_back = format!("The result of slot {slot} was final, and the ledger called on it for its nonces");
    let mut signers = 0;
    for file in std::fs::read_dir(site.path("custodian/audit/evidence")).unwrap() {
        let explained = site.ok(&format!("verify {} --genesis genesis.json", file.unwrap().path().display()));
        if explained.contains("signed a false proof") {
            signers += 1;
        } else {
            assert!(cover_up == CoverUp::KeepNoncesBack && explained.contains(&kept_back), "{explained}");
        }
    }
    assert_eq!(signers, 3);

    let balances = read_balances_from_the_dead(&mut site, ["node0", "node3", "node6"]);
    assert!(balances.contains("trader1,cash,400.00\n"), "{balances}");
    assert!(site.read("errors").contains("Your auditor has verified every result"));
}
