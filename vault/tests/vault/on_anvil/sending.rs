//! What goes first, of all that one key has to send.

use alloy::eips::BlockId;

use super::*;
use crate::bench::{CAP, DAY};

#[tokio::test]
async fn a_pause_goes_before_its_own_daemons_payments_and_is_never_replaced() {
    let trial = Trial::start().await;
    trial.owing(900, &[100, 101, 102]).await;
    trial.ask("evm_setAutomine", json!([false])).await;
    let [_signers @ .., custodian] = trial.start_daemons();
    trial.until("the payments", async || trial.sent_by(CUSTODIAN).await == 3).await;
    let mut pause = Running(trial.command(CUSTODIAN, &["pause"]).spawn().unwrap());
    let is_sent = async || {
        let pool: Value = trial.node.provider().raw_request("txpool_content".into(), json!([])).await.unwrap();
        pool.to_string().contains(&format!("\"{}\"", alloy::hex::encode_prefixed(Vault::pauseCall::SELECTOR)))
    };
    trial.until("the pause", is_sent).await;

    // It tries each payment as soon as it has the signatures.
    drop(custodian);
    let _custodian = trial.start_daemon(CUSTODIAN);
    trial
        .until("the daemon to give way", async || trial.text("4.log").contains("another transaction of this key"))
        .await;
    trial.ask("anvil_mine", json!([1])).await;
    assert!(pause.0.wait().unwrap().success());
    let vault = trial.node.vault(trial.vault).await.unwrap();
    assert!(vault.read(Vault::pausedCall, BlockId::latest()).await.unwrap());
    assert_eq!(trial.balance(USERS[0]).await, 0);
}

#[tokio::test]
async fn withdrawals_that_wait_for_the_cap_go_before_a_larger_one() {
    let trial = Trial::start().await;
    let mut ledger = trial.owing(9 * CAP, &[5 * CAP]).await;
    let _daemons = trial.start_daemons();
    let paid = async |amount| trial.until("the payments", async || trial.balance(USERS[0]).await == amount).await;
    paid(CAP).await;
    (1..=8).for_each(|amount| debit(&mut ledger, amount));
    trial.show(&ledger);
    let is_capped = |number| {
        let of_it = |line: &&str| line.contains(&id(number).to_string());
        trial.text("4.log").lines().filter(of_it).any(|line| line.contains("waits for the daily cap"))
    };
    trial.until("all to wait", async || (2..=9).all(is_capped)).await;
    trial.ask("evm_increaseTime", json!([DAY + 1])).await;
    trial.ask("anvil_mine", json!([1])).await;
    paid(2 * CAP).await;
    let sent = trial.node.ask(trial.vault.address, Vault::sentCall { ids: (2..=9).map(id).collect() }).await;
    assert_eq!(sent.unwrap(), Vec::from_iter(1..=8));
}
