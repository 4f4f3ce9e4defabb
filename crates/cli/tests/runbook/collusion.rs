//! All seven nodes mint cash for an accomplice, and the custodian's auditor is all that stands in their way.

use qm_sim::adversary::{Colluder, CoverUp};
use serde_json::Value;

use crate::last_resort::read_balances_from_the_dead;
use crate::site::{Site, servers, take_turn};
use crate::withdraw;

/// Bob has 500.00 of his own. This is covered only by what is minted, and is less than the venue holds.
const LOOT: &str = "1000000.00 cash";

fn colluding_venue() -> Site {
    let mut site = Site::founded_with("backlog_slots = 8");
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

fn mint(site: &Site, cover_up: CoverUp) {
    let (units, cents) = (cover_up.deposit() / 100, cover_up.deposit() % 100);
    assert!(cover_up.deposit() < 100_000_000 && 100_000_000 < Colluder::CREDITED);
    site.ok(&format!("custodian custodian deposit bob.json {units}.{cents:02} cash --no-wait"));
}

/// Those that stand. On a busy machine an honest proof can be late too, and that finding is mended when it comes.
fn findings(site: &Site) -> Vec<Value> {
    let report: Value = serde_json::from_str(&site.run("audit show custodian/audit --json", "").1).unwrap();
    report["findings"].as_array().unwrap().iter().filter(|finding| finding["standing"] != "mended").cloned().collect()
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
    let _turn = take_turn();
    let mut site = colluding_venue();
    mint(&site, CoverUp::NeverProve);
    site.write("consent", &site.ok(&format!("consent bob withdraw {LOOT}")));
    let pay = format!("custodian custodian withdraw bob.json {LOOT} --consent consent");
    site.refuses(&pay, "NOT VERIFIED");
    let slot = until_found(&site, "unproved");
    assert!(site.ok("custodian custodian transfers").contains("NOT VERIFIED, so do not pay"));

    let (passed, report, _) = site.run("audit --genesis genesis.json --json", "");
    let report: Value = serde_json::from_str(&report).unwrap();
    assert!(!passed && report["uncovered"] == serde_json::json!([[slot, slot]]), "{report}");
    site.ok(&format!("audit --genesis genesis.json --to {}", slot - 1));

    // With no auditor running, the command is its own, and goes on from the same place.
    site.stop("auditor");
    site.refuses(&pay, "has no proof on the ledger");
    site.start_auditor();
    site.until("the auditor to go on", || site.monitor("auditor", "/health").contains("audit accept"));
    assert_eq!(findings(&site).len(), 1, "the restarts have left no gap");

    let accept = "audit accept custodian/audit --by dana --reason rashly --slots";
    site.refuses(&format!("{accept} {slot}-{}", slot + 1000), "has said nothing of slot");
    site.ok(&format!("{accept} {slot}"));
    site.until_healthy("auditor");
    let paid = site.ok(&pay);
    assert!(paid.contains("by dana") && paid.contains("Pay instruction"), "{paid}");
    assert!(site.read("custodian/audit/accepted.jsonl").contains("rashly"));
}

#[test]
fn a_false_proof_is_found_before_a_withdrawal_is_paid_and_halts_the_venue() {
    let _turn = take_turn();
    let mut site = colluding_venue();
    // Nobody is watching, so the ledger covers the theft. The custodian's command is the first to look.
    site.stop("auditor");
    mint(&site, CoverUp::None);
    site.write("consent", &site.ok(&format!("consent bob withdraw {LOOT}")));
    let pay = format!("custodian custodian withdraw bob.json {LOOT} --consent consent");
    site.refuses(&pay, "is false");
    site.until("the venue to halt", || site.status()["void_from"].is_u64());
    site.refuses(&pay, "NOT APPLIED");
    site.start_auditor();
    has_ended_before_the_false_proof(site);
}

#[test]
fn a_false_proof_halts_the_venue_though_its_nonces_are_kept_back() {
    let _turn = take_turn();
    let site = colluding_venue();
    mint(&site, CoverUp::KeepNoncesBack);
    site.until("the venue to halt", || site.status()["void_from"].is_u64());
    has_ended_before_the_false_proof(site);
}

fn has_ended_before_the_false_proof(mut site: Site) {
    let slot = until_found(&site, "false_proof");
    assert_eq!((until_found(&site, "void"), site.status()["void_from"].as_u64()), (slot, Some(slot)));
    site.refuses(&format!("audit accept custodian/audit --slots {slot} --by dana --reason rashly"), "only a gap");
    site.refuses("audit --genesis genesis.json", "does not verify");
    site.refuses("audit archive", "does not verify");
    site.ok(&format!("audit archive --to {}", slot - 1));
    site.refuses("custodian custodian deposit bob.json 1.00 cash", "would not take");

    let status = site.status();
    let broke = status["nodes"].as_array().unwrap().iter().filter(|node| node["bond"] == 0);
    assert_eq!(broke.count(), 3, "the three who signed the proof lose their bonds: {status}");
    let files = Vec::from_iter(std::fs::read_dir(site.path("custodian/audit/evidence")).unwrap());
    assert_eq!(files.len(), 3);
    for file in files {
        let explained = site.ok(&format!("verify {} --genesis genesis.json", file.unwrap().path().display()));
        assert!(explained.contains("signed a false proof"), "{explained}");
    }

    let balances = read_balances_from_the_dead(&mut site, ["node0", "node3", "node6"]);
    assert!(balances.contains("trader1,cash,400.00\n"), "{balances}");
    assert!(site.read("errors").contains("Your auditor has verified every result"));
}
