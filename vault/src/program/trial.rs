//! `quillmark-vault trial`: a chain, a vault and its five members on this machine, beside `quillmark up`.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use alloy::eips::BlockId;
use alloy::network::TransactionBuilder;
use alloy::primitives::{Address, B256, U256};
use alloy::providers::Provider;
use alloy::rpc::types::TransactionRequest;
use alloy::signers::local::PrivateKeySigner;
use alloy::sol_types::SolCall;
use anyhow::{Context, Result, bail, ensure};
use qm_vault::UNOPENED;
use qm_vault::chain::{Node, OnChain, request};
use qm_vault::contract::{Listing, Terms, Token, TrialToken, Vault};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;

use crate::folder::{Config, Folder, read};
use crate::{daemon, say};

const ASSETS: usize = 2;
/// Cash has six decimals, and an asset has eighteen.
const CENT: u128 = 10_000;
const LOT: u128 = 1_000_000_000_000_000_000;
/// What the trader's wallet starts with, in the ledger's units.
const POCKET: u64 = 10_000_000;
/// Long enough for a slow machine to make its first stock.
const PATIENCE: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Trial {
    /// A new folder, for every party's keys and logs
    dir: PathBuf,
    /// The venue's program
    #[arg(long, default_value = "quillmark")]
    quillmark: PathBuf,
    /// The trial chain's program [default: the one that `npm ci` installed]
    #[arg(long)]
    anvil: Option<PathBuf>,
    /// More arguments for `quillmark up`
    #[arg(last = true)]
    up: Vec<String>,
}

/// Its first key pays for everything.
struct Chain {
    node: Node,
    url: String,
    founder: PrivateKeySigner,
}

impl Trial {
    pub async fn run(mut self) -> Result<()> {
        let is_unused = fs::read_dir(&self.dir).map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_unused, "{} is not empty, and a trial's chain is not kept: name a new folder", self.dir.display());
        fs::create_dir_all(&self.dir)?;
        self.dir = self.dir.canonicalize()?;
        let (mut tasks, local) = (JoinSet::new(), self.dir.join("local"));
        let chain = self.start_chain(&mut tasks).await?;

        // The custodian comes last, and its folder is for `up` to make.
        let signers = (0..4).map(|seat| self.dir.join(format!("signer{seat}")));
        let folders = Vec::from_iter(signers.chain([local.join("custodian/audit")]).map(Folder));
        let (keys, mut witnesses) = ([(); 5].map(|()| PrivateKeySigner::random()), Vec::new());
        for Folder(folder) in &folders[..4] {
            let card: Value =
                serde_json::from_str(&self.ask(&["keygen".as_ref(), "auditor".as_ref(), folder.as_ref()]).await?)?;
            witnesses.push(card["auditor"]["identity"].clone());
        }
        let (vault, listings) = chain.deploy(&keys).await?;
        let named = json!({ "chain": vault.id().chain, "address": vault.id().address, "witnesses": witnesses });
        let mut up = Command::new(&self.quillmark);
        up.args(["up", "--assets", &ASSETS.to_string(), "--vault", &named.to_string(), "--dir"]).arg(&self.dir);
        watch(&mut tasks, "`quillmark up`".into(), up.args(&self.up).kill_on_drop(true).spawn()?);

        let set_up = async {
            until("the genesis file", async || Ok(local.join("maker/rules.toml").exists())).await?;
            let members = self.start_members(&chain, &folders, &keys).await?;
            anyhow::Ok(members)
        };
        let mut members = alongside(&mut tasks, set_up).await?;
        let opened = async {
            chain.fill(&vault, &listings, &keys[4], &read(&local.join("genesis.json"))?).await?;
            let serves = async || Ok(vault.read(Vault::venueCall, BlockId::latest()).await? != UNOPENED);
            until("the vault to serve the venue", serves).await?;
            self.give_wallet(&chain, &listings, &local).await?;
            std::future::pending().await
        };
        alongside(&mut tasks, alongside(&mut members, opened)).await
    }

    async fn start_chain(&self, tasks: &mut JoinSet<Result<()>>) -> Result<Chain> {
        let platform = match (std::env::consts::OS, std::env::consts::ARCH) {
            ("macos", "aarch64") => "darwin-arm64",
            ("macos", _) => "darwin-amd64",
            (_, "aarch64") => "linux-arm64",
            _ => "linux-amd64",
        };
        let installed = format!("{}/node_modules/@foundry-rs/anvil-{platform}/bin/anvil", env!("CARGO_MANIFEST_DIR"));
        let program = self.anvil.clone().unwrap_or(installed.into());
        let mut anvil = Command::new(&program);
        anvil.args([
            "--host",
            "127.0.0.1",
            "--port",
            "0",
            "--slots-in-an-epoch",
            "2",
            "--block-time",
            "1",
            "--mixed-mining",
        ]);
        let anvil = anvil.args(["--prune-history", "64"]).stdout(Stdio::piped()).kill_on_drop(true).spawn();
        let mut anvil =
            anvil.with_context(|| format!("cannot run {}: run `npm ci`, or give --anvil", program.display()))?;
        let mut lines = BufReader::new(anvil.stdout.take().context("it has no output")?).lines();
        let url = loop {
            let line = lines.next_line().await?.context("the trial chain did not start")?;
            if let Some(address) = line.strip_prefix("Listening on ") {
                break format!("http://{address}");
            }
        };
        tokio::spawn(async move { while let Ok(Some(_)) = lines.next_line().await {} });
        watch(tasks, "the trial chain".into(), anvil);
        let chain = Chain { node: Node::new(url.parse()?)?, url, founder: PrivateKeySigner::random() };
        chain.give_gas(chain.founder.address()).await.map(|()| chain)
    }

    /// Each has an auditor and a daemon. `up` runs the custodian's auditor.
    async fn start_members(
        &self,
        chain: &Chain,
        folders: &[Folder],
        keys: &[PrivateKeySigner],
    ) -> Result<JoinSet<Result<()>>> {
        let (mut tasks, mut listeners, genesis) = (JoinSet::new(), Vec::new(), self.dir.join("local/genesis.json"));
        for _ in folders {
            listeners.push(TcpListener::bind("127.0.0.1:0").await?);
        }
        let addresses = listeners.iter().map(|it| Ok(it.local_addr()?.to_string())).collect::<Result<Vec<_>>>()?;
        for (seat, ((folder, key), listener)) in folders.iter().zip(keys).zip(listeners).enumerate() {
            let mut peers = addresses.clone();
            let listen = Some(peers.remove(seat));
            folder.create(
                key,
                &Config {
                    node: chain.url.clone(),
                    genesis: genesis.clone(),
                    listen,
                    peers,
                    turn_seconds: 2,
                    tokens: [].into(),
                },
            )?;
            if seat < 4 {
                let (log, mut auditor) = (File::create(folder.0.join("log"))?, Command::new(&self.quillmark));
                auditor.args(["audit", "--follow"]).arg(&folder.0).arg("--genesis").arg(&genesis);
                let auditor = auditor.env("RAYON_NUM_THREADS", "1").stdout(log.try_clone()?).stderr(log);
                watch(
                    &mut tasks,
                    format!("the auditor in {}", folder.0.display()),
                    auditor.kill_on_drop(true).spawn()?,
                );
            }
            tasks.spawn(daemon::run(folder.clone(), listener));
        }
        crate::LOG.get_or_init(|| self.dir.join("members.log"));
        Ok(tasks)
    }

    /// Gives `up`'s trader a wallet with tokens, and fixes that as its address.
    async fn give_wallet(&self, chain: &Chain, listings: &[Listing], local: &Path) -> Result<()> {
        let (wallet, trader, consent) = (PrivateKeySigner::random(), local.join("trader"), local.join("consent"));
        let (genesis, address) = (local.join("genesis.json"), wallet.address().to_string());
        let config = Config {
            node: chain.url.clone(),
            genesis,
            listen: None,
            peers: Vec::new(),
            turn_seconds: 2,
            tokens: [].into(),
        };
        Folder(trader.clone()).create(&wallet, &config)?;
        chain.give_gas(wallet.address()).await?;
        for listing in listings {
            chain.mint(listing, wallet.address(), POCKET).await?;
        }
        fs::write(
            &consent,
            self.ask(&["consent".as_ref(), trader.as_ref(), "payout".as_ref(), address.as_ref()]).await?,
        )?;
        // Its simulated traders come first, and its spare one last.
        let traders = read::<Value>(&config.genesis)?["traders"].as_array().map_or(0, Vec::len);
        let (account, custodian) = (format!("trader{}", traders.saturating_sub(2)), local.join("custodian"));
        let words =
            ["custodian".as_ref(), custodian.as_os_str(), "payout".as_ref(), account.as_ref(), address.as_ref()];
        let told = self.ask(&[&words[..], &["--consent".as_ref(), consent.as_ref()]].concat()).await?;
        let name = told.split_whitespace().last().unwrap_or_default();
        let [own, quillmark] = [std::env::args().next().unwrap_or_default(), self.quillmark.display().to_string()];
        let [trader, custodian, dir] = [&trader, &custodian, &self.dir].map(|it| it.display());
        say(&format!(
            "\nThe vault is open, on the chain at {}. The trader has a wallet with tokens:\n  \
             {own} status {trader}\n  \
             {own} deposit {trader} 2500.00 USD --to {name}\n  \
             {quillmark} consent {trader} withdraw 10 ACME > {dir}/consent\n  \
             {quillmark} custodian {custodian} withdraw {account} 10 ACME --consent {dir}/consent\n\
             The members log to {dir}/members.log.",
            chain.url
        ))
    }

    /// Runs one of the venue's commands to its end.
    async fn ask(&self, words: &[&OsStr]) -> Result<String> {
        let done = Command::new(&self.quillmark).args(words).kill_on_drop(true).output().await;
        let done = done.with_context(|| format!("cannot run {}: give --quillmark", self.quillmark.display()))?;
        ensure!(done.status.success(), "{words:?} failed: {}", String::from_utf8_lossy(&done.stderr));
        Ok(String::from_utf8(done.stdout)?)
    }
}

impl Chain {
    async fn give_gas(&self, to: Address) -> Result<()> {
        let _: Value = self.node.provider().raw_request("anvil_setBalance".into(), (to, U256::from(u128::MAX))).await?;
        Ok(())
    }

    async fn call(&self, key: &PrivateKeySigner, contract: Address, call: impl SolCall) -> Result<()> {
        Ok(self.node.send(key, request(contract, call.abi_encode())).await.map(drop)?)
    }

    async fn mint(&self, listing: &Listing, to: Address, amount: u64) -> Result<()> {
        let value = U256::from(amount) * U256::from(listing.unit);
        self.call(&self.founder, listing.token, TrialToken::mintCall { to, value }).await
    }

    async fn deploy(&self, members: &[PrivateKeySigner; 5]) -> Result<(OnChain, Vec<Listing>)> {
        let ([signers @ .., custodian], mut listings) = (members.each_ref().map(PrivateKeySigner::address), Vec::new());
        for member in members {
            self.give_gas(member.address()).await?;
        }
        for unit in [CENT].into_iter().chain([LOT; ASSETS]) {
            let create = TransactionRequest::default().with_deploy_code(TrialToken::BYTECODE.clone());
            let token = self.node.send(&self.founder, create).await?.contract_address.context("no token was made")?;
            listings.push(Listing { token, unit, dailyCap: 100 * POCKET, least: 1 });
        }
        let (fund, no_list) = (Address::repeat_byte(0xf0), B256::ZERO);
        let terms = Terms { signers, custodian, fund, listings: listings.clone(), correctedList: no_list };
        Ok((self.node.vault(self.node.deploy(&self.founder, terms).await?).await?, listings))
    }

    /// Names the tokens, pays in for the opening balances, and posts the bonds.
    async fn fill(
        &self,
        vault: &OnChain,
        listings: &[Listing],
        custodian: &PrivateKeySigner,
        genesis: &Value,
    ) -> Result<()> {
        let address = vault.id().address;
        let accounts = ["traders", "makers"].into_iter().filter_map(|kind| genesis[kind].as_array()).flatten();
        for (holding, listing) in (0..).zip(listings) {
            let asset = usize::from(holding).checked_sub(1);
            let symbol = asset.and_then(|it| genesis["symbols"][it].as_str()).unwrap_or("USD").into();
            let describe =
                TrialToken::describeCall { newSymbol: symbol, newDecimals: if holding == 0 { 6 } else { 18 } };
            self.call(&self.founder, listing.token, describe).await?;
            let held =
                |it: &Value| asset.map_or(&it["balances"]["cash"], |asset| &it["balances"]["lots"][asset]).as_u64();
            let amount = accounts.clone().filter_map(held).sum();
            self.mint(listing, custodian.address(), amount).await?;
            self.call(custodian, listing.token, Token::approveCall { spender: address, value: U256::MAX }).await?;
            self.call(custodian, address, Vault::payInCall { holding, amount }).await?;
        }
        let amount = genesis["terms"]["bond"].as_u64().context("the genesis file has no bond")?;
        self.mint(&listings[0], self.founder.address(), 7 * amount).await?;
        self.call(&self.founder, listings[0].token, Token::approveCall { spender: address, value: U256::MAX }).await?;
        for node in genesis["nodes"].as_array().into_iter().flatten() {
            let operator = serde_json::from_value(node["endpoint"]["key"].clone())?;
            self.call(&self.founder, address, Vault::postBondCall { operator, amount }).await?;
        }
        Ok(())
    }
}

/// The child is killed when the tasks are dropped.
fn watch(tasks: &mut JoinSet<Result<()>>, name: String, mut child: Child) {
    tasks.spawn(async move { bail!("{name} has ended, with {}", child.wait().await?) });
}

/// Fails as soon as any of the tasks ends.
async fn alongside<T>(tasks: &mut JoinSet<Result<()>>, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        done = work => done,
        Some(ended) = tasks.join_next() => ended?.and_then(|()| bail!("a member has stopped")),
    }
}

async fn until(what: &str, holds: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let waited = tokio::time::timeout(PATIENCE, async {
        while !holds().await? {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        Ok(())
    });
    waited.await.with_context(|| format!("gave up waiting for {what}"))?
}
