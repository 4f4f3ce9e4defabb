//! `deposit`, `bond` and `pay-in`, repeated.

use super::*;

const NAME: &str = "0xacacacacacacacacacacacacacacacacacacacacacacacacacacacacacacacac";

#[tokio::test]
async fn a_payment_in_that_is_repeated_is_made_once() {
    let trial = Trial::start().await;
    let state = |member, arguments: &[&str]| trial.run(member, arguments)[0]["state"].clone();
    let mint = TrialToken::mintCall { to: key(CUSTODIAN).address(), value: U256::from(1_000 * UNITS[0]) };
    trial.node.send(&key(CARRIER), trial.to_cash(mint)).await.unwrap();
    trial.write("node.json", &[json!({ "node": { "endpoint": { "key": format!("{:x}", id(8)) } } })]);
    let (deposit, bond, pay_in) =
        (["deposit", "1", "USD", "--to", NAME], ["bond", "node.json"], ["pay-in", "2", "USD"]);
    for (member, command) in [(CUSTOMER, &deposit[..]), (CUSTODIAN, &pay_in)] {
        assert_eq!(state(member, command), "brought");
        trial.fails(member, command, "give a --reference");
        let named = [command, &["--reference", "second"]].concat();
        assert_eq!([state(member, &named), state(member, &named)], ["brought", "done before"]);
    }
    trial.fails(CUSTODIAN, &["pay-in", "3", "USD", "--reference", "second"], "other terms");
    assert_eq!([state(CUSTOMER, &bond), state(CUSTOMER, &bond)], ["brought", "done before"]);

    // A copy of the wallet knows of neither.
    std::fs::remove_file(trial.folder.path().join(format!("{CUSTOMER}/payments.jsonl"))).unwrap();
    trial.fails(CUSTOMER, &deposit, "arrival 1 paid that");
    assert_eq!(state(CUSTOMER, &bond), "done before");
    assert_eq!(trial.balance(trial.vault.address).await, 2 * 100 + 2 * 200 + 500);
}

#[tokio::test]
async fn a_deposit_that_was_killed_in_doubt_is_made_once_whether_it_was_mined_or_dropped() {
    let trial = Trial::start().await;
    trial.ask("evm_setAutomine", json!([false])).await;
    let attempts = || trial.text(&format!("{CUSTOMER}/payments.jsonl")).matches("\"was_told\":false").count();
    for (reference, is_dropped, paid) in [("kept", false, 100), ("dropped", true, 200)] {
        let deposit = ["deposit", "1", "USD", "--to", NAME, "--reference", reference];
        let (before, sent) = (attempts(), trial.sent_by(CUSTOMER).await);
        let first = Running(trial.command(CUSTOMER, &deposit).spawn().unwrap());
        trial.until("the allowance", async || trial.sent_by(CUSTOMER).await == sent + 1).await;
        trial.ask("anvil_mine", json!([1])).await;
        trial.until("the deposit", async || trial.sent_by(CUSTOMER).await == sent + 2).await;
        drop(first);
        if is_dropped {
            trial.ask("anvil_dropAllTransactions", json!([])).await;
        }
        let again = std::cell::RefCell::new(Running(trial.command(CUSTOMER, &deposit).spawn().unwrap()));
        let has_ended = async || {
            trial.ask("anvil_mine", json!([1])).await;
            again.borrow_mut().0.try_wait().unwrap().inspect(|status| assert!(status.success())).is_some()
        };
        trial.until("the repeat", has_ended).await;
        assert_eq!(
            (trial.balance(trial.vault.address).await, attempts() - before),
            (paid, 1 + usize::from(is_dropped))
        );
    }
}

#[tokio::test]
async fn a_deposit_that_was_undone_or_refunded_can_be_made_again() {
    let (trial, mut ledger) = (Trial::start().await, LedgerView { venue: VENUE, ..LedgerView::default() });
    trial.deposit(id(9), 40);
    trial.reorganise(1).await;
    trial.deposit(id(9), 40);
    trial.finalize().await;
    trial.witness(&mut ledger).await;
    assert_eq!((ledger.taken, trial.round(&ledger, &[0, 1, 2, CUSTODIAN])), (1, vec!["brought".into()]));
    trial.deposit(id(9), 40);
    assert_eq!(trial.balance(trial.vault.address).await, 40);
}

/// Pays one dollar in, and repeats that from a copy of the folder that was made beforehand.
async fn repeat_from_a_copy(member: u8, command: &[&str]) {
    const COPY: u8 = 9;
    let trial = Trial::start().await;
    let mint = TrialToken::mintCall { to: key(member).address(), value: U256::from(1_000 * UNITS[0]) };
    trial.node.send(&key(CARRIER), trial.to_cash(mint)).await.unwrap();
    let [original, copy] = [member, COPY].map(|it| trial.folder.path().join(it.to_string()));
    std::fs::create_dir(&copy).unwrap();
    for file in std::fs::read_dir(original).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), copy.join(file.file_name())).unwrap();
    }
    trial.run(member, command);
    trial.finalize().await;
    assert_eq!(trial.balance(trial.vault.address).await, 100);
    // More than one read of the logs.
    trial.ask("anvil_mine", json!([1_100])).await;
    // It may fail, or say that it was done before.
    trial.output(COPY, command);
    assert_eq!(trial.balance(trial.vault.address).await, 100, "it has paid again");
    let terms = command.split(|&word| word == "--reference").next().unwrap();
    let another = [terms, &["--reference", "April"]].concat();
    let states = [COPY, member].map(|folder| trial.run(folder, &another)[0]["state"].clone());
    assert_eq!((states, trial.balance(trial.vault.address).await), (["brought", "done before"].map(Into::into), 200));
}

#[tokio::test]
async fn a_pay_in_that_is_repeated_from_another_copy_of_the_folder_is_made_once() {
    repeat_from_a_copy(CUSTODIAN, &["pay-in", "1", "USD"]).await;
}

#[tokio::test]
async fn a_deposit_whose_reference_is_repeated_from_another_copy_of_the_folder_is_made_once() {
    repeat_from_a_copy(CUSTOMER, &["deposit", "1", "USD", "--to", NAME, "--reference", "March"]).await;
}

#[tokio::test]
#[should_panic(expected = "another venue's vault has the bond")]
async fn no_bond_is_paid_into_a_vault_that_serves_another_venue() {
    let trial = Trial::start().await;
    // The vault serves a venue already, and this genesis file is of one that does not succeed it.
    let other = json!({ "symbols": ["BOLT"], "cash_decimals": 2, "terms": { "bond": 700 }, "vault": trial.vault });
    trial.write("genesis.json", &[other]);
    trial.write("node.json", &[json!({ "node": { "endpoint": { "key": format!("{:x}", id(8)) } } })]);
    trial.output(CUSTOMER, &["bond", "node.json"]);
    assert_eq!(trial.balance(trial.vault.address).await, 0, "another venue's vault has the bond");
}
