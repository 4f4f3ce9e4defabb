//! `quillmark-vault`: arguments, and the commands that do one step. `docs/vault.md` is its manual.

mod carrier;
mod daemon;
mod folder;
mod outbox;
mod paying;
mod peers;
mod search;
mod status;
mod tokens;
mod trial;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::OnceLock;
use std::time::SystemTime;

use alloy::eips::BlockId;
use alloy::primitives::B256;
use alloy::rpc::types::TransactionReceipt;
use alloy::signers::local::PrivateKeySigner;
use alloy::sol_types::SolCall;
use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use clap::builder::NonEmptyStringValueParser;
use qm_vault::chain::{ChainError, OnChain, request};
use qm_vault::contract::Vault;
use qm_vault::{Claim, FinalArrivals, Signed, Statement, UNOPENED, decide, final_list, gather};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use crate::carrier::Excuse;
use crate::folder::{Config, Folder, Views, read, read_lines, read_typed};
use crate::outbox::Outbox;
use crate::paying::Purpose;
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
    /// Pay tokens in for an account. It is safe to repeat
    Deposit {
        folder: PathBuf,
        #[command(flatten)]
        amount: Amount,
        /// The account's name, which `quillmark transfers` prints
        #[arg(long, value_name = "NAME", value_parser = read_name)]
        to: B256,
        #[command(flatten)]
        once: Once,
    },
    /// Post an operator's bond. What is left of it comes back to this key. It is safe to repeat
    Bond {
        folder: PathBuf,
        /// The node's public.json
        operator: PathBuf,
        #[command(flatten)]
        once: Once,
    },
    /// As the custodian: back balances that the ledger already has. It is safe to repeat
    PayIn {
        folder: PathBuf,
        #[command(flatten)]
        amount: Amount,
        #[command(flatten)]
        once: Once,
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

#[derive(clap::Args)]
struct Once {
    /// Your own name for this payment. Each is paid once from this folder. With none, a payment that has the terms of an
    /// earlier one is not made
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    reference: Option<String>,
}

/// What became of a statement or a claim. A `Value` could not hold a listing's `unit`.
#[derive(Serialize)]
struct Told<'a, T> {
    state: &'a str,
    what: &'a T,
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
            Self::Deposit { folder, amount, to, once } => {
                let party = Party::open(folder).await?;
                let serves = party.vault.read(Vault::venueCall, BlockId::latest()).await?;
                ensure!(serves != UNOPENED, "nothing was sent: the vault serves no venue yet");
                let (token, amount) = amount.read(&party.vault).await?;
                party.pay(&token, amount, Purpose::Deposit { account: to }, once.reference).await
            }
            Self::Bond { folder, operator, once } => {
                let (party, operator) = (Party::open(folder).await?, read_operator(&operator)?);
                let (cash, amount) = (Listed::named(&party.vault, "cash").await?, party.folder.genesis()?.terms.bond);
                party.pay(&cash, amount, Purpose::Bond { operator }, once.reference).await
            }
            Self::PayIn { folder, amount, once } => {
                let party = Party::open(folder).await?;
                let (token, amount) = amount.read(&party.vault).await?;
                party.pay(&token, amount, Purpose::Backing, once.reference).await
            }
            Self::Sign { folder } => {
                let party = Party::open(folder).await?;
                let Views { ledger, vault, .. } = party.views().await?;
                let decision = decide(&ledger, &vault);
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
                let Views { ledger, vault, .. } = Party::open(folder).await?.views().await?;
                final_list(&ledger, &vault)?.claims().try_for_each(|claim| print(&claim))
            }
            Self::Claim { folder, claims } => {
                let (party, mut claims) = (Party::open(folder).await?, read_lines::<Claim>(&claims)?);
                // Each takes what it can of the daily cap.
                claims.sort_by_key(|it| it.payment.amount);
                let call =
                    |Claim { payment, proof }| (payment.clone(), Vault::claimCall { payment, proof }.abi_encode());
                party.bring_each(claims.into_iter().map(call)).await
            }
            Self::Enact { folder, terms } => {
                Party::open(folder).await?.bring(Vault::enactCall { terms: read(&terms)? }).await
            }
            Self::Veto { folder } => Party::open(folder).await?.hurry(Vault::vetoCall).await,
            Self::Pause { folder } => Party::open(folder).await?.hurry(Vault::pauseCall).await,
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

    async fn views(&self) -> Result<Views> {
        self.folder.views(&self.vault, &mut FinalArrivals::default()).await
    }

    async fn bring(&self, call: impl SolCall) -> Result<()> {
        print(&receipt_as_told(&self.vault.bring(&self.key, call.abi_encode()).await?))
    }

    /// Brings it before whatever this key's daemon has sent.
    async fn hurry(self, call: impl SolCall) -> Result<()> {
        let call = request(self.vault.id().address, call.abi_encode());
        print(&receipt_as_told(&Outbox::open(self.folder, self.key).hurry(self.vault.node(), call).await?))
    }

    /// One member's damaged file must not keep the others' signatures back.
    async fn carry(&self, files: &[PathBuf]) -> Result<()> {
        let read = |it: &PathBuf| read_lines::<Signed>(it).map_err(|error| eprintln!("left out: {error:#}")).ok();
        let signed = Vec::from_iter(files.iter().filter_map(read));
        let gathered = gather(self.vault.id(), &self.vault.council().await?, signed.concat());
        let is_whole = signed.len() == files.len() && gathered.ignored == 0;
        if gathered.ignored > 0 {
            eprintln!("left out: {} signatures that are damaged, or by no member of this vault", gathered.ignored);
        }
        for statement in &gathered.short {
            print(&Told { what: statement, state: "lacks signatures" })?;
        }
        let (ready, short) = (gathered.ready, gathered.short.len());
        self.bring_each(ready.iter().map(|(it, approval)| (it, it.call(approval.clone()).into()))).await?;
        ensure!(short == 0, "{short} lack signatures");
        ensure!(is_whole || !ready.is_empty(), "nothing was brought");
        Ok(())
    }

    /// One that is refused holds up no other.
    async fn bring_each(&self, calls: impl Iterator<Item = (impl Serialize, Vec<u8>)>) -> Result<()> {
        let mut refused = 0;
        for (what, call) in calls {
            let state = match self.vault.bring(&self.key, call).await {
                Ok(receipt) => match receipt.decoded_log::<Vault::Sent>().filter(|sent| sent.rest > 0) {
                    Some(sent) => format!("{} more waits for the daily cap", sent.rest),
                    None => "brought".into(),
                },
                Err(error @ (ChainError::Refused(_) | ChainError::Fails(_) | ChainError::Reverted(_))) => {
                    refused += usize::from(Excuse::of(&error).is_none());
                    Excuse::of(&error).map_or_else(|| error.to_string(), |it| it.words().into())
                }
                Err(error) => return Err(error.into()),
            };
            print(&Told { what: &what, state: &state })?;
        }
        ensure!(refused == 0, "{refused} were refused");
        Ok(())
    }
}

fn receipt_as_told(receipt: &TransactionReceipt) -> Value {
    let mut told = json!({ "transaction": receipt.transaction_hash });
    receipt.decoded_log::<Vault::Arrived>().into_iter().for_each(|it| told["arrival"] = it.number.into());
    told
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
