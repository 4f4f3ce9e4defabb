//! `quillmark-vault`: each command does one step, and prints JSON, one value to a line.

use std::io::Write as _;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use alloy::primitives::B256;
use alloy::signers::local::PrivateKeySigner;
use alloy::sol_types::SolCall;
use alloy::transports::http::reqwest::Url;
use clap::{Parser, Subcommand};
use qm_vault::chain::{ChainError, Node, OnChain};
use qm_vault::contract::{Vault, VaultErrors};
use qm_vault::{Claim, FinalArrivals, LedgerView, Signed, Statement, VaultView, decide, final_list, gather};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;

type Outcome<T = ()> = Result<T, Box<dyn std::error::Error>>;

/// Takes tokens in and out of a venue's vault.
#[derive(Parser)]
struct Options {
    /// Your own chain node, over HTTP.
    #[arg(long)]
    node: Url,
    /// The file that holds what `deploy` printed.
    #[arg(long, default_value = "vault.json")]
    vault: PathBuf,
    /// The file that holds your secp256k1 key, in hex.
    #[arg(long, default_value = "vault.key")]
    key: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Makes a vault for a venue.
    Deploy { venue: B256, terms: PathBuf },
    /// Pays tokens in for an account, in the ledger's units. Each run pays again.
    Deposit { account: B256, holding: u8, amount: u64 },
    /// Posts an operator's bond, in the ledger's units of cash. Each run pays again.
    Bond { operator: B256, amount: u64 },
    /// As the custodian, backs balances that the ledger already has. Each run pays again.
    PayIn { holding: u8, amount: u64 },
    /// Lists the final arrivals, from this number.
    Arrivals {
        #[arg(default_value_t = 0)]
        first: u64,
    },
    /// Signs all that your own audit of the ledger bears out.
    Sign { ledger: PathBuf },
    /// Signs the statement in this file, which announces or cancels a change, or ends a pause.
    Endorse { statement: PathBuf },
    /// Brings every statement for which these files have enough signatures. It is safe to repeat.
    Carry {
        #[arg(required = true)]
        signed: Vec<PathBuf>,
    },
    /// Prints a closed vault's claims.
    Claims { ledger: PathBuf },
    /// Brings the claims in this file. It is safe to repeat.
    Claim { claims: PathBuf },
    /// Adopts announced terms that are due.
    Enact { terms: PathBuf },
    /// As the custodian, drops an announced change that you did not sign.
    Veto,
    /// As a signer or the custodian, stops the vault.
    Pause,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    match Options::parse().run().await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::FAILURE
        }
    }
}

impl Options {
    async fn run(&self) -> Outcome {
        match self.command {
            Command::Deploy { venue, ref terms } => {
                print(&Node::new(self.node.clone())?.deploy(&self.key()?, venue, read(terms)?).await?)
            }
            Command::Deposit { account, holding, amount } => {
                self.pay_in(holding, amount, Vault::depositCall { account, holding, amount }).await
            }
            Command::Bond { operator, amount } => {
                self.pay_in(0, amount, Vault::postBondCall { operator, amount }).await
            }
            Command::PayIn { holding, amount } => {
                self.pay_in(holding, amount, Vault::payInCall { holding, amount }).await
            }
            Command::Arrivals { first } => {
                let mut known = FinalArrivals::default();
                self.vault().await?.follow(&mut known).await?;
                let mut wanted = (0..).zip(known.arrivals()).filter(|&(number, _)| number >= first);
                wanted.try_for_each(|(number, arrival)| print(&json!({ "number": number, "arrival": arrival })))
            }
            Command::Sign { ref ledger } => {
                let (key, (vault, ledger, view)) = (self.key()?, self.views(ledger).await?);
                let decision = decide(&ledger, &view);
                decision.holds.iter().for_each(|hold| eprintln!("held: {hold}"));
                decision.statements.into_iter().try_for_each(|it| print(&it.sign(vault.id(), &key)))
            }
            Command::Endorse { ref statement } => match read::<Statement>(statement)? {
                it if it.is_about_money() => Err("only `sign` signs about money, and only from an audit".into()),
                it => print(&it.sign(read(&self.vault)?, &self.key()?)),
            },
            Command::Carry { ref signed } => self.carry(signed).await,
            Command::Claims { ref ledger } => {
                let (_, ledger, view) = self.views(ledger).await?;
                final_list(&ledger, &view)?.claims().try_for_each(|claim| print(&claim))
            }
            Command::Claim { ref claims } => {
                let claims = read_lines::<Claim>(claims)?
                    .into_iter()
                    .map(|Claim { payment, proof }| (json!(payment), Vault::claimCall { payment, proof }.abi_encode()));
                self.bring_each(&self.vault().await?, claims).await
            }
            Command::Enact { ref terms } => self.bring(Vault::enactCall { terms: read(terms)? }).await,
            Command::Veto => self.bring(Vault::vetoCall).await,
            Command::Pause => self.bring(Vault::pauseCall).await,
        }
    }

    fn key(&self) -> Outcome<PrivateKeySigner> {
        let wrong = |_| format!("{} is not a secp256k1 key in hex", self.key.display()).into();
        text(&self.key)?.trim().parse().map_err(wrong)
    }

    async fn vault(&self) -> Outcome<OnChain> {
        Ok(Node::new(self.node.clone())?.vault(read(&self.vault)?).await?)
    }

    async fn views(&self, ledger: &Path) -> Outcome<(OnChain, LedgerView, VaultView)> {
        let (ledger, vault) = (read(ledger)?, self.vault().await?);
        let view = vault.view(&mut FinalArrivals::default(), &ledger).await?;
        Ok((vault, ledger, view))
    }

    async fn bring(&self, call: impl SolCall) -> Outcome {
        let receipt = self.vault().await?.bring(&self.key()?, call.abi_encode()).await?;
        print(&json!({ "transaction": receipt.transaction_hash }))
    }

    async fn pay_in(&self, holding: u8, amount: u64, call: impl SolCall) -> Outcome {
        self.vault().await?.allow(&self.key()?, holding, amount).await?;
        self.bring(call).await
    }

    /// One member's damaged file must not keep the others' signatures back.
    async fn carry(&self, files: &[PathBuf]) -> Outcome {
        let vault = self.vault().await?;
        let signed =
            files.iter().filter_map(|it| read_lines::<Signed>(it).map_err(|e| eprintln!("left out: {e}")).ok());
        let gathered = gather(vault.id(), &vault.council().await?, signed.flatten());
        if gathered.ignored > 0 {
            eprintln!("left out: {} signatures that are damaged, or by no member of this vault", gathered.ignored);
        }
        for statement in &gathered.short {
            print(&json!({ "what": statement, "state": "lacks signatures" }))?;
        }
        let ready = gathered.ready.into_iter().map(|(it, approval)| (json!(it), it.call(approval).into()));
        self.bring_each(&vault, ready).await
    }

    /// One that is refused holds up no other.
    async fn bring_each(&self, vault: &OnChain, calls: impl Iterator<Item = (serde_json::Value, Vec<u8>)>) -> Outcome {
        use VaultErrors::{AlreadyPaid, AlreadySettled, BondIsAlreadyLower, CapReached, EnforcedPause, NoBondLeft};
        let (key, mut refused) = (self.key()?, 0);
        for (what, call) in calls {
            let state = match vault.bring(&key, call).await {
                Ok(receipt) => match receipt.decoded_log::<Vault::Sent>().filter(|sent| sent.rest > 0) {
                    Some(sent) => format!("{} more waits for the daily cap", sent.rest),
                    None => "brought".into(),
                },
                Err(ChainError::Refused(
                    AlreadyPaid(_) | AlreadySettled(_) | BondIsAlreadyLower(_) | NoBondLeft(_),
                )) => "done before".into(),
                Err(ChainError::Refused(CapReached(_))) => "waits for the daily cap".into(),
                Err(ChainError::Refused(EnforcedPause(_))) => "waits for the pause to end".into(),
                Err(error @ (ChainError::Refused(_) | ChainError::Fails(_) | ChainError::Reverted(_))) => {
                    refused += 1;
                    error.to_string()
                }
                Err(error) => return Err(error.into()),
            };
            print(&json!({ "what": what, "state": state }))?;
        }
        if refused == 0 { Ok(()) } else { Err(format!("{refused} refused").into()) }
    }
}

fn text(path: &Path) -> Outcome<String> {
    Ok(std::fs::read_to_string(path).map_err(|error| format!("{}: {error}", path.display()))?)
}

fn read<T: DeserializeOwned>(path: &Path) -> Outcome<T> {
    Ok(serde_json::from_str(&text(path)?).map_err(|error| format!("{}: {error}", path.display()))?)
}

fn read_lines<T: DeserializeOwned>(path: &Path) -> Outcome<Vec<T>> {
    let values = serde_json::Deserializer::from_str(&text(path)?).into_iter().collect::<Result<_, _>>();
    Ok(values.map_err(|error| format!("{}: {error}", path.display()))?)
}

fn print(value: &impl Serialize) -> Outcome {
    Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string(value)?)?)
}
