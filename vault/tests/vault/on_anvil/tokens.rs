//! A token is tied to its asset by name and unit.

use qm_vault::Named;

use super::*;

impl Trial {
    fn terms(&self) -> qm_vault::contract::Terms {
        serde_json::from_str(&self.text("terms.json")).unwrap()
    }

    /// Announces these terms, and lets the notice pass.
    async fn adopt(&self, terms: qm_vault::contract::Terms) {
        self.write("terms.json", &[&terms]);
        self.write("statement.json", &[qm_vault::Statement::Announce { nonce: 0, terms, with_custodian: true }]);
        let signed = [0, 1, 2, CUSTODIAN].map(|it| self.output(it, &["endorse", "statement.json"]).stdout);
        std::fs::write(self.folder.path().join("signed.jsonl"), signed.concat()).unwrap();
        assert_eq!(self.states(&["carry", "signed.jsonl"]), ["brought"]);
        self.ask("evm_increaseTime", json!([7 * 86_400])).await;
        self.finalize().await;
        self.run(CARRIER, &["enact", "terms.json"]);
        self.finalize().await;
    }
}

#[tokio::test]
async fn a_token_with_no_decimals_and_a_unit_past_64_bits_is_listed_and_hinders_no_other() {
    let trial = Trial::start().await;
    let (mut terms, token) = (trial.terms(), Address::repeat_byte(0x70));
    // It answers `balanceOf` with zero, and reverts any shorter call.
    trial.ask("anvil_setCode", json!([token, "0x60243610600b5760205ff35b5f5ffd"])).await;
    terms.listings.push(qm_vault::contract::Listing { token, unit: 100 * UNITS[1], dailyCap: 1, least: 1 });
    trial.adopt(terms).await;
    trial.deposit(ACCOUNT, 900);
    assert!(trial.status(CUSTOMER).contains("100000000000000000000 0x7070"), "{}", trial.status(CUSTOMER));
}

#[tokio::test]
async fn a_witness_has_a_token_credited_only_as_the_asset_with_its_name_and_unit() {
    let trial = Trial::start().await;
    let given = format!("tokens = {{ ACME = '{}' }}", trial.terms().listings[1].token);
    for (assets, total, config, is_tied) in [
        (&[("TRIAL", "1")][..], 0, "", true),
        (&[], 0, "", false),
        (&[("ACME", "1")], 0, "", false),
        (&[("TRIAL", "100")], 5, "", false),
        (&[("ACME", "1"), ("TRIAL", "1")], 5, "", false),
        (&[("ACME", "1")], 0, &given, true),
        // Its balances are in that token already.
        (&[("ACME", "1")], 5, "", true),
    ] {
        let named = assets.iter().map(|&(symbol, lot)| Named { symbol: symbol.into(), lot: lot.into() });
        trial.show(&LedgerView {
            venue: VENUE,
            assets: Some(named.collect()),
            totals: vec![0, total],
            ..Default::default()
        });
        trial.settle(0, &["listen = '127.0.0.1:0'".into(), config.into()]);
        let daemon = trial.start_daemon(0);
        trial.until("its view", async || !trial.text("0/chain-view.json").is_empty()).await;
        drop(daemon);
        let told: Value = serde_json::from_str(&trial.text("0/chain-view.json")).unwrap();
        assert_eq!(told["untied"], json!(Vec::from_iter((!is_tied).then_some(1))), "{assets:?}");
        assert_eq!(trial.status(0).contains("deposits of it go back"), !is_tied && !assets.is_empty(), "{assets:?}");
        std::fs::remove_file(trial.folder.path().join("0/chain-view.json")).unwrap();
    }
}

#[tokio::test]
async fn a_member_corrects_a_false_arrival_from_what_its_auditor_noted_in_a_view_of_format_4() {
    let trial = Trial::start().await;
    trial.deposit(ACCOUNT, 900);
    trial.finalize().await;
    let (payer, beneficiary) = (USERS[1], id(9));
    let false_one = qm_vault::contract::Arrival { payer, holding: 0, isBond: false, amount: 5, beneficiary };
    let view = json!({
        "venue": VENUE, "predecessors": [], "first_slot": 0, "time_us": 0, "vouched_before": 0, "totals": [0, 0], "taken": 1,
        "digest": digest(&[false_one]), "refused": [0], "payees": {}, "withdrawals": [], "bonds": {},
    });
    trial.write("0/ledger-view.json", &[view]);
    assert!(trial.run(0, &["sign"]).is_empty());
    let noted = json!([0, { "payer": payer, "holding": 0, "is_bond": false, "amount": 5, "beneficiary": format!("{beneficiary:x}") }]);
    std::fs::write(trial.folder.path().join("0/arrivals.jsonl"), format!("\n[0, {{\"pay\n{noted}")).unwrap();
    assert_eq!(trial.run(0, &["sign"])[0]["statement"], json!({ "refund": { "venue": VENUE, "arrival": 0 } }));
}
