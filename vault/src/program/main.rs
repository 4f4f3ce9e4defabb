//! `quillmark-vault`: arguments, and the commands that do one step. `docs/vault.md` is its manual.

mod carrier;
mod daemon;
mod folder;
mod peers;
mod status;
mod tokens;
mod trial;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::OnceLock;
use std::time::SystemTime;

use alloy::eips::BlockId;
use alloy::primitives::{B256, U256};
use alloy::signers::local::PrivateKeySigner;
use alloy::sol_types::SolCall;
use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use qm_vault::chain::{ChainError, OnChain};
use qm_vault::contract::{Token, Vault};
use qm_vault::{Claim, FinalArrivals, LedgerView, Signed, Statement, UNOPENED, VaultView, decide, final_list, gather};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use crate::folder::{Config, Folder, read, read_lines, read_typed};
use crate::tokens::Listed;

/// A file to log to, in place of stderr.
static LOG: OnceLock<PathBuf> = OnceLock::new();

/// Takes tokens in and out of a venue's vault
#[derive(Parser)]
#[command(name = "quillmark-vault")]
enum Command {
    /// Run a chain, a vault and its members on this machine, beside `quillmark up`
    Trial(trial::Trial),
    /// Put a key and settings in a folder, and print the key's address
    Keygen {
        folder: PathBuf,
        #[command(flatten)]
        config: Config,
    },
    /// Make a vault, and print its chain and address
    Deploy {
        folder: PathBuf,
        /// Its members, its fund and its tokens, as JSON
        terms: PathBuf,
    },
    /// As a signer or the custodian: witness, sign and bring payments, beside the auditor in this folder
    Run { folder: PathBuf },
    /// Show the vault, and what a member signs or holds back
    Status {
        folder: PathBuf,
        /// Fail if there is an alarm
        #[arg(long)]
        check: bool,
    },
    /// Pay tokens in for an account. Each run pays again
    Deposit {
        folder: PathBuf,
        #[command(flatten)]
        amount: Amount,
        /// The account's name, which `quillmark transfers` prints
        #[arg(long, value_name = "NAME", value_parser = read_name)]
        to: B256,
    },
    /// Post an operator's bond. What is left of it comes back to this key. Each run pays again
    Bond {
        folder: PathBuf,
        /// The node's public.json
        operator: PathBuf,
    },
    /// As the custodian: back balances that the ledger already has. Each run pays again
    PayIn {
        folder: PathBuf,
        #[command(flatten)]
        amount: Amount,
    },
    /// Print your signatures on all that your auditor bears out, for `carry`
    Sign { folder: PathBuf },
    /// Sign a statement that announces or cancels a change, or ends a pause
    Endorse { folder: PathBuf, statement: PathBuf },
    /// Bring every statement for which these files have enough signatures. It is safe to repeat
    Carry {
        folder: PathBuf,
        #[arg(required = true)]
        signed: Vec<PathBuf>,
    },
    /// As a member: print a closed vault's claims
    Claims { folder: PathBuf },
    /// Bring the claims in this file. It is safe to repeat
    Claim { folder: PathBuf, claims: PathBuf },
    /// Adopt announced terms that are due
    Enact { folder: PathBuf, terms: PathBuf },
    /// As the custodian: drop an announced change that you did not sign
    Veto { folder: PathBuf },
    /// As a member: stop every deposit and payment
    Pause { folder: PathBuf },
}

#[derive(clap::Args)]
struct Amount {
    /// In tokens, as a wallet shows them
    amount: String,
    /// The token's symbol or address, or "cash"
    token: String,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    let command = Command::parse();
    let runs_until_stopped = matches!(command, Command::Trial(_) | Command::Run { .. });
    // Dropping a command stops whatever it has started.
    let done = tokio::select! {
        biased;
        stopped = stop_signal(), if runs_until_stopped => stopped,
        done = command.run() => done,
    };
    done.map_or_else(
        |error| (_ = writeln!(std::io::stderr(), "error: {error:#}"), ExitCode::FAILURE).1,
        |()| ExitCode::SUCCESS,
    )
}

async fn stop_signal() -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

impl Command {
    async fn run(self) -> Result<()> {
        match self {
            Self::Trial(trial) => trial.run().await,
            Self::Keygen { folder, config } => {
                let key = PrivateKeySigner::random();
                Folder(folder).create(&key, &config)?;
                say(&key.address().to_string())
            }
            Self::Deploy { folder, terms } => {
                let folder = Folder(folder);
                print(&folder.config()?.node()?.deploy(&folder.key()?, read_typed(&terms)?).await?)
            }
            Self::Run { folder } => {
                let folder = Folder(folder);
                let listener = daemon::listen(&folder).await?;
                daemon::run(folder, listener).await
            }
            Self::Status { folder, check } => status::show(&Folder(folder), check).await,
            Self::Deposit { folder, amount, to } => {
                let party = Party::open(folder).await?;
                let serves = party.vault.read(Vault::venueCall, BlockId::latest()).await?;
                ensure!(serves != UNOPENED, "nothing was sent: the vault serves no venue yet");
                let (token, amount) = amount.read(&party.vault).await?;
                party.pay(&token, amount, Vault::depositCall { account: to, holding: token.holding, amount }).await
            }
            Self::Bond { folder, operator } => {
                let (party, operator) = (Party::open(folder).await?, read_operator(&operator)?);
                let (cash, amount) = (Listed::named(&party.vault, "cash").await?, party.folder.genesis()?.terms.bond);
                party.pay(&cash, amount, Vault::postBondCall { operator, amount }).await
            }
            Self::PayIn { folder, amount } => {
                let party = Party::open(folder).await?;
                let (token, amount) = amount.read(&party.vault).await?;
                party.pay(&token, amount, Vault::payInCall { holding: token.holding, amount }).await
            }
            Self::Sign { folder } => {
                let party = Party::open(folder).await?;
                let (ledger, view) = party.views().await?;
                let decision = decide(&ledger, &view);
                decision.holds.iter().for_each(|hold| eprintln!("held: {hold}"));
                decision.statements.into_iter().try_for_each(|it| print(&it.sign(party.vault.id(), &party.key)))
            }
            Self::Endorse { folder, statement } => match (Folder(folder), read_typed::<Statement>(&statement)?) {
                (_, it) if it.is_about_money() => {
                    bail!("only `run` and `sign` sign about money, and only from an audit")
                }
                (folder, it) => print(&it.sign(folder.vault_id()?, &folder.key()?)),
            },
            Self::Carry { folder, signed } => Party::open(folder).await?.carry(&signed).await,
            Self::Claims { folder } => {
                let (ledger, view) = Party::open(folder).await?.views().await?;
                final_list(&ledger, &view)?.claims().try_for_each(|claim| print(&claim))
            }
            Self::Claim { folder, claims } => {
                let call =
                    |Claim { payment, proof }| (json!(payment), Vault::claimCall { payment, proof }.abi_encode());
                Party::open(folder).await?.bring_each(read_lines(&claims)?.into_iter().map(call)).await
            }
            Self::Enact { folder, terms } => {
                Party::open(folder).await?.bring(Vault::enactCall { terms: read(&terms)? }).await
            }
            Self::Veto { folder } => Party::open(folder).await?.bring(Vault::vetoCall).await,
            Self::Pause { folder } => Party::open(folder).await?.bring(Vault::pauseCall).await,
        }
    }
}

impl Amount {
    async fn read(&self, vault: &OnChain) -> Result<(Listed, u64)> {
        let token = Listed::named(vault, &self.token).await?;
        token.read(&self.amount).map(|amount| (token, amount))
    }
}

fn read_name(text: &str) -> Result<B256, &'static str> {
    text.parse().map_err(|_| "give the 0x and 64 digits that `quillmark transfers` prints for the account")
}

fn read_operator(card: &Path) -> Result<B256> {
    let key =
        read::<Value>(card).ok().and_then(|it| serde_json::from_value(it["node"]["endpoint"]["key"].clone()).ok());
    key.with_context(|| format!("{} is not a public.json from `quillmark keygen node`", card.display()))
}

/// One who has reached the vault.
struct Party {
    folder: Folder,
    key: PrivateKeySigner,
    vault: OnChain,
}

impl Party {
    async fn open(folder: PathBuf) -> Result<Self> {
        let folder = Folder(folder);
        Ok(Self { key: folder.key()?, vault: folder.vault().await.context("nothing was sent")?, folder })
    }

    async fn views(&self) -> Result<(LedgerView, VaultView)> {
        let (ledger, _) = self.folder.ledger()?;
        let view = self.vault.view(&mut FinalArrivals::default(), &ledger).await?;
        Ok((ledger, view))
    }

    async fn bring(&self, call: impl SolCall) -> Result<()> {
        let receipt = self.vault.bring(&self.key, call.abi_encode()).await?;
        let mut told = json!({ "transaction": receipt.transaction_hash });
        receipt.decoded_log::<Vault::Arrived>().into_iter().for_each(|it| told["arrival"] = it.number.into());
        print(&told)
    }

    async fn pay(&self, token: &Listed, amount: u64, call: impl SolCall) -> Result<()> {
        token.check_unit(&self.folder.genesis()?).context("nothing was sent")?;
        let owner = self.key.address();
        let has = self.vault.node().ask(token.listing.token, Token::balanceOfCall { owner }).await?;
        let has: u128 = (has / U256::from(token.listing.unit)).saturating_to();
        ensure!(
            has >= amount.into(),
            "nothing was sent: {owner} has {}, and not {}",
            token.show(has),
            token.show(amount.into())
        );
        self.vault.allow(&self.key, token.holding, amount).await?;
        self.bring(call).await
    }

    /// One member's damaged file must not keep the others' signatures back.
    async fn carry(&self, files: &[PathBuf]) -> Result<()> {
        let signed =
            files.iter().filter_map(|it| read_lines::<Signed>(it).map_err(|e| eprintln!("left out: {e:#}")).ok());
        let gathered = gather(self.vault.id(), &self.vault.council().await?, signed.flatten());
        if gathered.ignored > 0 {
            eprintln!("left out: {} signatures that are damaged, or by no member of this vault", gathered.ignored);
        }
        for statement in &gathered.short {
            print(&json!({ "what": statement, "state": "lacks signatures" }))?;
        }
        self.bring_each(gathered.ready.into_iter().map(|(it, approval)| (json!(it), it.call(approval).into()))).await
    }

    /// One that is refused holds up no other.
    async fn bring_each(&self, calls: impl Iterator<Item = (Value, Vec<u8>)>) -> Result<()> {
        let mut refused = 0;
        for (what, call) in calls {
            let state = match self.vault.bring(&self.key, call).await {
                Ok(receipt) => match receipt.decoded_log::<Vault::Sent>().filter(|sent| sent.rest > 0) {
                    Some(sent) => format!("{} more waits for the daily cap", sent.rest),
                    None => "brought".into(),
                },
                Err(error @ (ChainError::Refused(_) | ChainError::Fails(_) | ChainError::Reverted(_))) => {
                    refused += usize::from(carrier::excuse(&error).is_none());
                    carrier::excuse(&error).map_or_else(|| error.to_string(), Into::into)
                }
                Err(error) => return Err(error.into()),
            };
            print(&json!({ "what": what, "state": state }))?;
        }
        ensure!(refused == 0, "{refused} were refused");
        Ok(())
    }
}

fn say(text: &str) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

fn print(value: &impl Serialize) -> Result<()> {
    say(&serde_json::to_string(value)?)
}

/// One line of a daemon's log. A log that cannot be written stops no payment.
fn log(mut line: Value) {
    line["time"] = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs()).into();
    let line = format!("{line}\n");
    _ = match LOG.get() {
        Some(path) => std::fs::File::options()
            .create(true)
            .append(true)
            .open(path)
            .and_then(|mut it| it.write_all(line.as_bytes())),
        None => std::io::stderr().write_all(line.as_bytes()),
    };
}
