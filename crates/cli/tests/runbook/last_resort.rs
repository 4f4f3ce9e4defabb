//! Every process is killed, and three operators give the custodian the balances from their disks.

use std::fs;

use qm_protocol::estate::{Estate, LastBalances};

use crate::site::Site;

pub const LEDGER: &str = "--ledger validator0/data --ledger validator2/data --ledger validator3/data";

/// Gives the lines of the custodian's table.
pub fn read_balances_from_the_dead(site: &mut Site, operators: [&str; 3]) -> String {
    site.names().iter().for_each(|name| site.stop(name));
    write_the_estate(site, operators[0]);
    site.refuses(&format!("last-resort request node0 {LEDGER}"), "custodian key");
    site.write("request", &site.ok(&format!("last-resort request custodian {LEDGER}")));
    for operator in operators {
        site.ok(&format!("last-resort share {operator} request --out {operator}.share {LEDGER}"));
    }
    site.refuses(&format!("last-resort share alice request --out alice.share {LEDGER}"), "no seat");

    let [first, second, third] = operators.map(|operator| format!("{operator}.share"));
    let balances = format!("last-resort balances custodian {LEDGER} {first} {second}");
    site.refuses(&format!("{balances} {second}"), "three operators");
    let mut changed = fs::read(site.path(&third)).unwrap();
    changed[1000] ^= 1;
    fs::write(site.path("changed.share"), changed).unwrap();
    site.refuses(&format!("{balances} changed.share"), "it is not signed by");
    site.ok(&format!("{balances} {third}"))
}

/// Whoever is given the same copies gets the same file.
fn write_the_estate(site: &Site, operator: &str) {
    site.refuses("estate custodian --ledger validator0/data", "the data of 3 validators");
    let written = ["custodian", operator, "genesis.json"].map(|own| {
        let hash = site.ok(&format!("estate {own} {LEDGER}"));
        (hash, fs::read_to_string(site.path("estate.json")).unwrap())
    });
    assert!(written.iter().all(|each| *each == written[0]));
    let estate = Estate::from_json(&written[0].1).unwrap();
    assert_eq!(hex::encode(estate.id().0), written[0].0.trim());
    assert!(matches!(estate.balances, LastBalances::Masked(_)));
}
