//! The hashes that name deposits and payees never change. Another name for one reference would credit it twice.

#![cfg(test)]

use qm_protocol::{NamingKey, Payee, Secrets};

#[test]
fn a_deposit_and_a_payee_are_named_as_they_always_were() {
    let name = NamingKey::of(&Secrets::from_seed(&[1; 32])).name("wire 1");
    let payee = Payee { text: Payee::ON_FILE.into(), salt: [2; 16] }.digest();
    assert_eq!(
        format!("{name:016x} {}", hex::encode(payee.0)),
        "816aea614110c5d5 e8f17d5ca3c62416d3a33dd8dd524a13dea59594195ca1f3bedb1a9074fecba8"
    );
}
