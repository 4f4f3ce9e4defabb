//! A vault that cannot pay says so, and a chain node that keeps few states is no such case.

use super::*;

#[tokio::test]
async fn a_payment_that_cannot_be_brought_is_an_alarm_until_it_is() {
    let trial = Trial::start().await;
    trial.owing(900, &[100]).await;
    let block = |is_blocked| trial.to_cash(TrialToken::setBlockedCall { who: USERS[0], isBlocked: is_blocked });
    trial.node.send(&key(CARRIER), block(true)).await.unwrap();
    let _daemons = trial.start_daemons();
    let says = |words: &str| trial.status(CUSTODIAN).lines().any(|it| it.starts_with("ALARM") && it.contains(words));
    trial.until("the token's refusal", async || says("the call fails")).await;

    let gas = async |wei| trial.ask("anvil_setBalance", json!([key(CUSTODIAN).address(), U256::from(wei)])).await;
    gas(1000).await;
    trial.node.send(&key(CARRIER), block(false)).await.unwrap();
    assert!(says("has no gas"));
    trial.until("the node's refusal", async || says("payments wait") && !says("the call fails")).await;
    gas(u64::MAX).await;
    trial.until("the payment", async || trial.balance(USERS[0]).await == 100 && !says("payments wait")).await;
}

#[tokio::test]
async fn a_wait_that_does_not_end_is_an_alarm_at_the_member_that_is_behind_and_at_those_that_lack_its_word() {
    let trial = Trial::start().await;
    let ledger = trial.owing(900, &[100]).await;
    trial.write("0/ledger-view.json", &[LedgerView { taken: 2, ..ledger }]);
    let _daemons = trial.start_daemons();
    trial.until("the first", async || trial.status(0).contains("ALARM      payments wait, as the ledger has")).await;
    trial.until("the second", async || trial.status(CUSTODIAN).contains("lacks other members' signatures")).await;
}

#[tokio::test]
async fn a_chain_node_with_old_blocks_is_an_alarm() {
    let trial = Trial::start_with(2, &["--timestamp", "1700000000"]).await;
    trial.settle(0, &["listen = '127.0.0.1:0'".into()]);
    assert!(trial.status(0).contains("has had no block since") && !trial.status(0).contains("no final block"));
    trial.ask("evm_increaseTime", json!([3 * 3600])).await;
    trial.ask("anvil_mine", json!([1])).await;
    assert!(trial.status(0).contains("has had no final block since"), "{}", trial.status(0));
}

#[tokio::test]
async fn a_node_that_has_pruned_the_final_state_shows_each_event_just_when_it_is_final() {
    let trial = Trial::start_with(10, &["--prune-history", "8"]).await;
    let (all, vault) = ([0, 1, 2, CUSTODIAN], trial.node.vault(trial.vault).await.unwrap());
    let finalized = alloy::eips::BlockId::finalized();
    assert!(vault.read(Vault::venueCall, finalized).await.is_err(), "the node has that state");
    let view = async |ledger: &LedgerView| {
        let mut known = FinalArrivals::default();
        vault.view(vault.follow(&mut known).await.unwrap(), &known, ledger).await.unwrap()
    };
    trial.write("node.json", &[json!({ "node": { "endpoint": { "key": format!("{:x}", id(8)) } } })]);
    trial.run(CUSTOMER, &["bond", "node.json"]);
    let mut ledger = trial.owing(900, &[100]).await;
    ledger.bonds.insert(0, Bond { left: 300, is_released: false });
    let step = async |ledger: &LedgerView, brought| {
        let before = view(ledger).await;
        assert_eq!(trial.round(ledger, &all), vec!["brought"; brought]);
        assert_eq!(view(ledger).await, before);
        trial.finalize().await;
        assert_ne!(view(ledger).await, before);
    };
    let before = view(&ledger).await;
    trial.deposit(id(9), 40);
    let mint = TrialToken::mintCall { to: key(CUSTODIAN).address(), value: U256::from(100 * UNITS[0]) };
    trial.node.send(&key(CARRIER), trial.to_cash(mint)).await.unwrap();
    trial.run(CUSTODIAN, &["pay-in", "1", "USD"]);
    assert_eq!(view(&ledger).await, before);
    step(&ledger, 2).await;
    (ledger.venue, ledger.predecessors) = (SUCCESSOR, vec![VENUE]);
    step(&ledger, 1).await;
    let balances = vec![FinalBalance { account: ACCOUNT, holding: 0, amount: 800 }];
    ledger.winding_up = Some(WindingUp { end_slot: 11, balances });
    ledger.bonds.insert(0, Bond { left: 200, is_released: true });
    step(&ledger, 2).await;
    step(&ledger, 2).await;
}

#[test]
fn a_revert_with_no_data_is_the_calls_fault_and_not_the_nodes() {
    let answer = serde_json::from_str(r#"{"code": -32000, "message": "execution reverted"}"#).unwrap();
    assert!(matches!(alloy::transports::TransportError::ErrorResp(answer).into(), ChainError::Fails(_)));
}
