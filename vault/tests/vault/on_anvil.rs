//! The program against a trial chain on loopback. The ledger is played by the test.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Output, Stdio};

use alloy::network::TransactionBuilder;
use alloy::primitives::{Address, B256, U256};
use alloy::providers::Provider;
use alloy::rpc::types::TransactionRequest;
use alloy::sol_types::SolCall;
use qm_vault::chain::{ChainError, Node};
use qm_vault::contract::{Token, Vault};
use qm_vault::{Bond, FinalArrivals, FinalBalance, IntakeError, LedgerView, VaultId, WindingUp, Withdrawal, digest};
use serde::Serialize;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::bench::{CUSTODIAN, FUND, SUCCESSOR, TrialToken, UNITS, USERS, VENUE, id, key, pay, terms};

mod alarms;
mod paying;
mod sending;
mod tokens;

const CUSTOMER: u8 = 5;
const CARRIER: u8 = 6;
const ACCOUNT: B256 = B256::repeat_byte(0xac);

/// Ends with the test.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

struct Trial {
    anvil: Running,
    url: String,
    node: Node,
    folder: TempDir,
    cash: Address,
    vault: VaultId,
    final_after: u64,
}

impl Trial {
    /// A block is final once four more are on it. The customer has 10,000 of cash.
    async fn start() -> Self {
        Self::start_with(2, &[]).await
    }

    async fn start_with(epoch: u64, flags: &[&str]) -> Self {
        let platform = match (std::env::consts::OS, std::env::consts::ARCH) {
            ("macos", "aarch64") => "darwin-arm64",
            ("macos", _) => "darwin-amd64",
            (_, "aarch64") => "linux-arm64",
            _ => "linux-amd64",
        };
        let mut command =
            Command::new(format!("{}/node_modules/@foundry-rs/anvil-{platform}/bin/anvil", env!("CARGO_MANIFEST_DIR")));
        command.args(["--host", "127.0.0.1", "--port", "0", "--slots-in-an-epoch", &epoch.to_string()]);
        command.args(flags).stdout(Stdio::piped());
        let mut anvil = Running(command.spawn().unwrap());
        let mut lines = BufReader::new(anvil.0.stdout.take().unwrap()).lines().map_while(Result::ok);
        let url = lines.find_map(|line| Some(format!("http://{}", line.strip_prefix("Listening on ")?))).unwrap();
        std::thread::spawn(move || lines.for_each(drop));

        let (node, folder) = (Node::new(url.parse().unwrap()).unwrap(), TempDir::new().unwrap());
        let vault = VaultId { chain: 0, address: Address::ZERO };
        let mut trial = Self { anvil, url, node, folder, cash: Address::ZERO, vault, final_after: 2 * epoch };
        for member in 0..=CARRIER {
            trial.settle(member, &[]);
            trial.ask("anvil_setBalance", json!([key(member).address(), U256::from(u64::MAX)])).await;
        }
        let mut tokens = [Address::ZERO; 2];
        for token in &mut tokens {
            let create = TransactionRequest::default().with_deploy_code(TrialToken::BYTECODE.clone());
            *token = trial.node.send(&key(CARRIER), create).await.unwrap().contract_address.unwrap();
        }
        trial.cash = tokens[0];
        let cents = TrialToken::describeCall { newSymbol: "USD".into(), newDecimals: 6 };
        trial.node.send(&key(CARRIER), trial.to_cash(cents)).await.unwrap();
        let mint = TrialToken::mintCall { to: key(CUSTOMER).address(), value: U256::from(10_000 * UNITS[0]) };
        trial.node.send(&key(CARRIER), trial.to_cash(mint)).await.unwrap();
        trial.write("terms.json", &[terms(tokens)]);
        let printed = trial.run(CARRIER, &["deploy", "terms.json"]);
        trial.vault = serde_json::from_value(printed[0].clone()).unwrap();
        trial.name(trial.vault);
        trial.fails(CUSTOMER, &["deposit", "1", "USD", "--to", &ACCOUNT.to_string()], "serves no venue yet");
        trial.finalize().await;
        assert_eq!(
            trial.round(&LedgerView { venue: VENUE, ..LedgerView::default() }, &[0, 1, 2, CUSTODIAN]),
            ["brought"]
        );
        trial.finalize().await;
        trial
    }

    /// Makes a member's folder, with these lines added to its settings.
    fn settle(&self, member: u8, lines: &[String]) {
        let folder = self.folder.path().join(member.to_string());
        std::fs::create_dir_all(&folder).unwrap();
        std::fs::write(folder.join("vault.key"), key(member).to_bytes().to_string()).unwrap();
        std::fs::set_permissions(folder.join("vault.key"), std::fs::Permissions::from_mode(0o600)).unwrap();
        let config =
            format!("node = '{}'\ngenesis = '../genesis.json'\nturn_seconds = 1\n{}", self.url, lines.join("\n"));
        std::fs::write(folder.join("vault.toml"), config).unwrap();
    }

    fn name(&self, vault: VaultId) {
        self.write(
            "genesis.json",
            &[json!({ "symbols": ["ACME"], "cash_decimals": 2, "terms": { "bond": 500 }, "vault": vault })],
        );
    }

    /// So many cents.
    fn deposit(&self, account: B256, cents: u64) {
        let amount = format!("{}.{:02}", cents / 100, cents % 100);
        self.run(CUSTOMER, &["deposit", &amount, "USD", "--to", &account.to_string()]);
    }

    async fn ask(&self, method: &'static str, parameters: Value) {
        let _: Value = self.node.provider().raw_request(method.into(), parameters).await.unwrap();
    }

    async fn finalize(&self) {
        self.ask("anvil_mine", json!([self.final_after])).await;
    }

    /// Puts empty blocks in the place of the last few.
    async fn reorganise(&self, depth: u64) {
        self.ask("anvil_reorg", json!([depth, []])).await;
    }

    fn to_cash(&self, call: impl SolCall) -> TransactionRequest {
        TransactionRequest::default().with_to(self.cash).with_input(call.abi_encode())
    }

    async fn balance(&self, owner: Address) -> u64 {
        let raw = self.node.provider().call(self.to_cash(Token::balanceOfCall { owner })).await.unwrap();
        (U256::from_be_slice(&raw) / U256::from(UNITS[0])).to()
    }

    fn write(&self, name: &str, values: &[impl Serialize]) {
        let lines: String = values.iter().map(|it| serde_json::to_string(it).unwrap() + "\n").collect();
        std::fs::write(self.folder.path().join(name), lines).unwrap();
    }

    fn output(&self, member: u8, arguments: &[&str]) -> Output {
        self.command(member, arguments).output().unwrap()
    }

    fn command(&self, member: u8, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_quillmark-vault"));
        command.args([arguments[0], &member.to_string()]).args(&arguments[1..]).current_dir(&self.folder);
        command
    }

    fn run(&self, member: u8, arguments: &[&str]) -> Vec<Value> {
        let output = self.output(member, arguments);
        assert!(output.status.success(), "{arguments:?}: {output:?}");
        serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
    }

    fn fails(&self, member: u8, arguments: &[&str], with: &str) {
        let output = self.output(member, arguments);
        assert!(
            output.status.code() == Some(1) && String::from_utf8_lossy(&output.stderr).contains(with),
            "{output:?}"
        );
    }

    /// The ledger takes what is final.
    async fn witness(&self, ledger: &mut LedgerView) {
        let mut known = FinalArrivals::default();
        self.node.vault(self.vault).await.unwrap().follow(&mut known).await.unwrap();
        for (number, arrival) in (0..).zip(known.arrivals()).skip(ledger.taken as usize) {
            if arrival.isBond {
                ledger.bonds.insert(number, Bond { left: arrival.amount, is_released: false });
            } else if arrival.beneficiary == ACCOUNT {
                ledger.totals[0] += arrival.amount;
            } else {
                ledger.refused.insert(number);
            }
        }
        (ledger.taken, ledger.digest) = (known.arrivals().len() as u64, digest(known.arrivals()));
    }

    fn show(&self, ledger: &LedgerView) {
        (0..=CUSTODIAN).for_each(|member| self.write(&format!("{member}/ledger-view.json"), &[ledger]));
    }

    /// These members sign, each in a new process that remembers nothing. Gives what became of each statement.
    fn round(&self, ledger: &LedgerView, members: &[u8]) -> Vec<String> {
        self.show(ledger);
        let signed = Vec::from_iter(members.iter().flat_map(|&it| self.run(it, &["sign"])));
        self.write("signed.jsonl", &signed);
        let output = self.output(CARRIER, &["carry", "signed.jsonl"]);
        let told = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
        let states = Vec::from_iter(told.map(|it| it.unwrap()["state"].as_str().unwrap().to_owned()));
        assert_eq!(output.status.success(), !states.contains(&"lacks signatures".into()), "{output:?}");
        states
    }

    /// The customer has deposited this much, and so much of it is debited for the first user.
    async fn owing(&self, deposited: u64, amounts: &[u64]) -> LedgerView {
        let payees = [(ACCOUNT, USERS[0])].into();
        let mut ledger =
            LedgerView { venue: VENUE, vouched_before: 11, totals: vec![0, 0], payees, ..LedgerView::default() };
        self.deposit(ACCOUNT, deposited);
        self.finalize().await;
        self.witness(&mut ledger).await;
        amounts.iter().for_each(|&amount| debit(&mut ledger, amount));
        self.show(&ledger);
        ledger
    }

    /// Three signers' and the custodian's. Only the custodian's turn ever comes.
    fn start_daemons(&self) -> [Running; 4] {
        let free = || std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let addresses = [(); 4].map(|()| free()).map(|it| it.local_addr().unwrap().to_string());
        [0, 1, 2, 3].map(|seat| {
            let (member, mut peers) = ([0, 1, 2, CUSTODIAN][seat], addresses.to_vec());
            self.settle(member, &[format!("listen = '{}'", peers.remove(seat)), format!("peers = {peers:?}")]);
            let path = self.folder.path().join(format!("{member}/vault.toml"));
            if member != CUSTODIAN {
                let config = std::fs::read_to_string(&path).unwrap();
                std::fs::write(path, config.replace("turn_seconds = 1", "turn_seconds = 9999")).unwrap();
            }
            self.start_daemon(member)
        })
    }

    fn start_daemon(&self, member: u8) -> Running {
        let log = std::fs::File::create(self.folder.path().join(format!("{member}.log"))).unwrap();
        Running(self.command(member, &["run"]).stderr(log).spawn().unwrap())
    }

    fn text(&self, name: &str) -> String {
        std::fs::read_to_string(self.folder.path().join(name)).unwrap_or_default()
    }

    fn status(&self, member: u8) -> String {
        String::from_utf8(self.output(member, &["status"]).stdout).unwrap()
    }

    async fn until(&self, what: &str, holds: impl AsyncFn() -> bool) {
        for _ in 0..480 {
            if holds().await {
                return;
            }
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        }
        panic!("gave up waiting for {what}: {}", self.text(&format!("{CUSTODIAN}.log")));
    }

    /// How many of this key's transactions the node has, mined or not.
    async fn sent_by(&self, member: u8) -> u64 {
        self.node.provider().get_transaction_count(key(member).address()).pending().await.unwrap()
    }

    fn states(&self, arguments: &[&str]) -> Vec<String> {
        self.run(CARRIER, arguments).iter().map(|it| it["state"].as_str().unwrap().to_owned()).collect()
    }
}

fn debit(ledger: &mut LedgerView, amount: u64) {
    let id = id(ledger.withdrawals.len() as u8 + 1);
    ledger.withdrawals.push(Withdrawal { id, account: ACCOUNT, holding: 0, amount, debited: Some(10) });
    ledger.totals[0] -= amount;
}

#[tokio::test]
async fn tokens_come_out_exact_through_reorganisations_a_succession_and_a_winding_up() {
    let (trial, all) = (Trial::start().await, [1, 2, 3, CUSTODIAN]);
    let mut ledger =
        LedgerView { venue: VENUE, totals: vec![0, 0], payees: [(ACCOUNT, USERS[0])].into(), ..LedgerView::default() };

    // A deposit is undone before it is final, and another takes its number.
    trial.deposit(ACCOUNT, 7777);
    trial.witness(&mut ledger).await;
    assert_eq!(ledger.taken, 0);
    trial.reorganise(1).await;
    trial.deposit(ACCOUNT, 900);
    trial.deposit(id(9), 40);
    trial.write("node.json", &[json!({ "node": { "endpoint": { "key": format!("{:x}", id(8)) } } })]);
    trial.run(CUSTOMER, &["bond", "node.json"]);
    trial.finalize().await;
    trial.witness(&mut ledger).await;
    assert_eq!((ledger.taken, ledger.totals[0]), (3, 900));
    assert_eq!(trial.round(&ledger, &all), ["brought"]);
    assert_eq!(trial.balance(key(CUSTOMER).address()).await, 10_000 - 900 - 500);
    trial.finalize().await;

    // A withdrawal waits for the audit, and for enough members. Its payment is undone, and brought again.
    ledger.withdrawals.push(Withdrawal { id: id(1), account: ACCOUNT, holding: 0, amount: 100, debited: Some(10) });
    ledger.totals[0] -= 100;
    assert!(trial.round(&ledger, &all).is_empty());
    ledger.vouched_before = 11;
    assert_eq!(trial.round(&ledger, &[0, 1, CUSTODIAN]), ["lacks signatures"]);
    assert_eq!(trial.round(&ledger, &[0, 1, 2, 3]), ["lacks signatures"]);
    assert_eq!(trial.round(&ledger, &all), ["brought"]);
    trial.reorganise(1).await;
    assert_eq!(trial.balance(USERS[0]).await, 0);
    assert_eq!(trial.round(&ledger, &[0, 2, 3, CUSTODIAN]), ["brought"]);
    assert_eq!(trial.round(&ledger, &all), ["done before"]);
    assert_eq!(trial.balance(USERS[0]).await, 100);
    trial.finalize().await;

    // The successor inherits that withdrawal, and fines an operator.
    (ledger.venue, ledger.predecessors, ledger.first_slot) = (SUCCESSOR, vec![VENUE], 11);
    ledger.bonds.insert(2, Bond { left: 300, is_released: false });
    assert_eq!(trial.round(&ledger, &all), ["brought"]);
    trial.finalize().await;
    assert_eq!(trial.round(&ledger, &[0, 1, 2]), ["brought"]);
    assert_eq!(trial.states(&["carry", "signed.jsonl"]), ["done before"]);
    trial.finalize().await;

    let balances = vec![FinalBalance { account: ACCOUNT, holding: 0, amount: 800 }];
    ledger.winding_up = Some(WindingUp { end_slot: 11, balances });
    ledger.bonds.insert(2, Bond { left: 300, is_released: true });
    for statements in [1, 2, 0] {
        assert_eq!(trial.round(&ledger, &all), vec!["brought"; statements]);
        trial.finalize().await;
    }
    trial.write("claims.jsonl", &trial.run(0, &["claims"]));
    assert_eq!(trial.states(&["claim", "claims.jsonl"]).iter().filter(|it| *it == "brought").count(), 1);
    assert_eq!(trial.states(&["claim", "claims.jsonl"]), ["done before"; 3]);
    for (who, balance) in [(trial.vault.address, 0), (USERS[0], 900), (FUND, 200), (key(CUSTOMER).address(), 8_900)] {
        assert_eq!(trial.balance(who).await, balance);
    }
}

#[tokio::test]
async fn a_member_that_has_wound_up_follows_a_later_successor_unless_the_vault_is_closed() {
    let trial = Trial::start().await;
    let old = trial.owing(900, &[]).await;
    let balances = vec![FinalBalance { account: ACCOUNT, holding: 0, amount: 900 }];
    let last = LedgerView { winding_up: Some(WindingUp { end_slot: 11, balances }), ..old.clone() };
    trial.write("0/final-view.json", &[&last]);
    let signs = |ledger: &LedgerView, what: &str| {
        trial.write("0/ledger-view.json", &[ledger]);
        assert!(trial.run(0, &["sign"])[0]["statement"].get(what).is_some(), "{what}");
    };
    let new = LedgerView { venue: SUCCESSOR, predecessors: vec![VENUE], ..old.clone() };
    signs(&old, "close");
    signs(&new, "succeed");
    assert_eq!(trial.round(&last, &[1, 2, 3, CUSTODIAN]), ["brought"]);
    trial.finalize().await;
    signs(&new, "settle");
}

#[tokio::test]
async fn a_reorganisation_of_final_blocks_stops_the_follower() {
    let trial = Trial::start().await;
    trial.deposit(ACCOUNT, 900);
    trial.finalize().await;
    let (vault, mut known) = (trial.node.vault(trial.vault).await.unwrap(), FinalArrivals::default());
    vault.follow(&mut known).await.unwrap();
    assert_eq!(known.arrivals().len(), 1);
    trial.reorganise(5).await;
    assert!(matches!(vault.follow(&mut known).await, Err(ChainError::Intake(IntakeError::FinalityBroken(_)))));
}

#[tokio::test]
async fn members_pause_resume_and_change_the_terms() {
    let trial = Trial::start().await;
    let endorse = |statement: Value| {
        trial.write("statement.json", &[statement]);
        let signed = [0, 1, 2, CUSTODIAN].map(|it| trial.run(it, &["endorse", "statement.json"]).remove(0));
        trial.write("signed.jsonl", &signed);
        assert_eq!(trial.states(&["carry", "missing.jsonl", "signed.jsonl"]), ["brought"]);
    };
    trial.run(3, &["pause"]);
    trial.fails(CUSTOMER, &["deposit", "1", "cash", "--to", &ACCOUNT.to_string()], "it is paused");
    endorse(json!({ "resume": { "pause": 1, "rearm": true } }));

    let mut terms: Value =
        serde_json::from_slice(&std::fs::read(trial.folder.path().join("terms.json")).unwrap()).unwrap();
    terms["custodian"] = json!(key(CUSTOMER).address());
    trial.write("terms.json", &[&terms]);
    endorse(json!({ "announce": { "nonce": 0, "terms": terms, "with_custodian": false } }));
    trial.run(CUSTODIAN, &["veto"]);
    endorse(json!({ "announce": { "nonce": 1, "terms": terms, "with_custodian": true } }));
    trial.fails(CARRIER, &["enact", "terms.json"], "the notice runs until");
    trial.ask("evm_increaseTime", json!([7 * 86_400])).await;
    trial.finalize().await;
    trial.run(CARRIER, &["enact", "terms.json"]);
    trial.run(CUSTOMER, &["pay-in", "0.05", "USD"]);
    assert_eq!(trial.balance(trial.vault.address).await, 5);
}

#[tokio::test]
async fn bad_input_and_a_dead_node_give_errors() {
    let (mut trial, account) = (Trial::start().await, ACCOUNT.to_string());
    let deposit = |amount, token| ["deposit", amount, token, "--to", &account];
    trial.fails(CUSTOMER, &deposit("1", "BOLT"), "no token \"BOLT\", but only USD, TRIAL");
    trial.fails(CUSTOMER, &deposit("100.01", "USD"), "has 100 USD, and not 100.01 USD");
    for amount in ["0", "0.001", "0.0100001", "1,000", "1e3", ".5", "999999999999999999999"] {
        trial.fails(CUSTOMER, &deposit(amount, "USD"), "give a multiple of 0.01 USD");
    }
    trial.fails(CUSTOMER, &deposit("1.500", "USD"), "may mark thousands");
    trial.fails(CUSTOMER, &["bond", "terms.json"], "keygen node");
    trial.fails(CUSTOMER, &["pause"], "neither a signer's nor the custodian's");
    trial.fails(9, &["pause"], "9/vault.key");
    trial.fails(0, &["keygen", "--node", &trial.url], "never overwritten");
    trial.fails(9, &["keygen", "--node", "localhost"], "such as http://");
    trial.fails(0, &["run"], "where to `listen`");
    trial.write("statement.json", &[pay(1, 1)]);
    trial.fails(0, &["endorse", "statement.json"], "only from an audit");
    trial.write("0/ledger-view.json", &[pay(1, 1)]);
    trial.fails(0, &["sign"], "ledger-view.json");
    for (vault, error) in [
        (VaultId { chain: 1, ..trial.vault }, "the vault is on chain 1"),
        (VaultId { address: FUND, ..trial.vault }, "there is no vault at"),
    ] {
        trial.name(vault);
        trial.fails(CUSTOMER, &deposit("1", "USD"), error);
    }
    assert_eq!(trial.balance(key(CUSTOMER).address()).await, 10_000);
    trial.name(trial.vault);
    trial.anvil.0.kill().and_then(|()| trial.anvil.0.wait()).unwrap();
    trial.fails(0, &["status"], "the chain node failed");
    trial.fails(CUSTOMER, &deposit("1", "USD"), "nothing was sent: the chain node failed: Connection refused");
}

#[tokio::test]
async fn terms_with_a_slip_in_an_address_are_neither_deployed_nor_endorsed() {
    let (trial, fund) = (Trial::start().await, "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed");
    let path = trial.folder.path().join("terms.json");
    let mut terms: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    terms["fund"] = fund.into();
    std::fs::write(&path, format!("\u{feff}{terms:#}").replace('\n', "\r\n")).unwrap();
    trial.run(CARRIER, &["deploy", "terms.json"]);

    terms["fund"] = fund.replace("605", "650").into();
    trial.write("terms.json", &[&terms]);
    trial.write("statement.json", &[json!({ "announce": { "nonce": 0, "terms": terms, "with_custodian": true } })]);
    trial.fails(CARRIER, &["deploy", "terms.json"], "not its checksum");
    trial.fails(0, &["endorse", "statement.json"], "not its checksum");
}

#[tokio::test]
async fn nothing_is_paid_in_that_the_venue_would_count_as_another_amount() {
    let trial = Trial::start().await;
    let genesis = json!({ "symbols": [], "cash_decimals": 4, "terms": { "bond": 500 }, "vault": trial.vault });
    trial.write("genesis.json", &[genesis]);
    let why = "would count 0.01 USD as 0.0001 cash";
    trial.fails(CUSTOMER, &["deposit", "1", "USD", "--to", &ACCOUNT.to_string()], why);
    assert_eq!(trial.balance(key(CUSTOMER).address()).await, 10_000);
    let status = trial.output(CUSTOMER, &["status", "--check"]);
    let shown = String::from_utf8(status.stdout).unwrap();
    assert!(!status.status.success() && shown.contains(why) && shown.contains("counts as one lot"), "{shown}");
}

#[tokio::test]
async fn daemons_pay_once_past_a_blocked_payee_a_peer_that_talks_nonsense_and_a_stuck_transaction() {
    let trial = Trial::start().await;
    let payees = [(ACCOUNT, USERS[0]), (id(7), USERS[1])].into();
    let mut ledger =
        LedgerView { venue: VENUE, vouched_before: 11, totals: vec![0, 0], payees, ..LedgerView::default() };
    trial.deposit(ACCOUNT, 900);
    let block = TrialToken::setBlockedCall { who: USERS[1], isBlocked: true };
    trial.node.send(&key(CARRIER), trial.to_cash(block)).await.unwrap();
    trial.finalize().await;
    trial.witness(&mut ledger).await;
    let withdrawal =
        |number, account| Withdrawal { id: id(number), account, holding: 0, amount: 100, debited: Some(10) };
    (ledger.withdrawals, ledger.totals[0]) =
        (vec![withdrawal(1, id(7)), withdrawal(2, ACCOUNT), withdrawal(3, ACCOUNT)], 600);
    trial.show(&ledger);

    // The chain's node stands in the place of signer 3.
    let free = || std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut addresses = [(); 5].map(|()| free()).map(|it| it.local_addr().unwrap().to_string());
    addresses[3] = trial.url.replace("http://", "");
    trial.ask("evm_setAutomine", json!([false])).await;
    let _daemons = [0, 1, 2, CUSTODIAN].map(|member| {
        let (mut peers, log) = (addresses.to_vec(), trial.folder.path().join(format!("{member}.log")));
        trial.settle(member, &[format!("listen = '{}'", peers.remove(member.into())), format!("peers = {peers:?}")]);
        Running(trial.command(member, &["run"]).stderr(std::fs::File::create(log).unwrap()).spawn().unwrap())
    });
    let log = || std::fs::read_to_string(trial.folder.path().join(format!("{CUSTODIAN}.log"))).unwrap();
    let until = async |what: &str, holds: &dyn Fn() -> bool, mines: bool| {
        for _ in 0..240 {
            if holds() {
                return;
            }
            trial.ask("anvil_mine", json!([u8::from(mines)])).await;
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        }
        panic!("gave up waiting for {what}: {}", log());
    };
    until("a stuck transaction", &|| log().contains("the fee is raised"), false).await;
    assert!(
        log().contains(&format!("{} does not answer", addresses[3])) && log().contains("the call fails"),
        "{}",
        log()
    );
    let told =
        || serde_json::from_slice::<Value>(&std::fs::read(trial.folder.path().join("0/chain-view.json")).unwrap());
    until("both to be final", &|| told().unwrap()["paid"].as_array().unwrap().len() == 2, true).await;
    assert_eq!((trial.balance(USERS[0]).await, trial.balance(trial.vault.address).await), (200, 700));
}

#[tokio::test]
async fn a_member_that_does_not_answer_is_an_alarm_though_no_payment_is_due() {
    let trial = Trial::start().await;
    trial.show(&LedgerView { venue: VENUE, totals: vec![0, 0], ..LedgerView::default() });
    let (own, peer) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap(), &trial.url[7..]);
    trial.settle(0, &[format!("listen = '{own}'"), format!("peers = ['{peer}']")]);
    let status = || String::from_utf8(trial.output(0, &["status"]).stdout).unwrap();
    let [own, peer] = [&own.to_string(), peer].map(|it| format!("the member at {it} does not answer"));
    assert!(status().contains(&own) && status().contains(&peer), "{}", status());

    let mut daemon = Running(trial.command(0, &["run"]).stderr(Stdio::piped()).spawn().unwrap());
    let (lines, (sender, logged)) =
        (BufReader::new(daemon.0.stderr.take().unwrap()).lines(), std::sync::mpsc::channel());
    std::thread::spawn(move || lines.map_while(Result::ok).try_for_each(|line| sender.send(line)));
    while !logged.recv_timeout(std::time::Duration::from_secs(120)).unwrap().contains(&peer) {}
    assert!(!status().contains(&own) && status().contains(&peer), "{}", status());
}

#[tokio::test]
async fn arrivals_past_one_page_are_read_whole_and_in_order() {
    let trial = Trial::start().await;
    let (vault, customer) = (trial.node.vault(trial.vault).await.unwrap(), key(CUSTOMER));
    vault.allow(&customer, 0, 10_000).await.unwrap();
    let (accounts, mut known) =
        (Vec::from_iter((0..520).map(|it| B256::from(U256::from(it)))), FinalArrivals::default());
    trial.ask("anvil_impersonateAccount", json!([customer.address()])).await;
    for some in [&accounts[..3], &accounts[3..]] {
        for &account in some {
            let input = alloy::hex::encode_prefixed(Vault::depositCall { account, holding: 0, amount: 1 }.abi_encode());
            let deposit =
                json!({ "from": customer.address(), "to": trial.vault.address, "input": input, "gas": "0x40000" });
            trial.ask("eth_sendTransaction", json!([deposit])).await;
        }
        // Anvil mines after it answers, so this waits behind them all.
        vault.allow(&customer, 0, 9_000).await.unwrap();
        trial.finalize().await;
        vault.follow(&mut known).await.unwrap();
    }
    assert_eq!(Vec::from_iter(known.arrivals().iter().map(|it| it.beneficiary)), accounts);
}
