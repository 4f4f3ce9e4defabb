//! A party's folder. A signer's is its auditor's too.
//!
//! | file | holds |
//! | --- | --- |
//! | `vault.key` | its secp256k1 key |
//! | `vault.toml` | its chain node, and the other members |
//! | `ledger-view.json` | what its auditor has read and verified |
//! | `final-view.json` | the same with the final balances, once its operator has wound the venue up |
//! | `arrivals.jsonl` | each arrival as the ledger took it, from its auditor |
//! | `chain-view.json` | what is final on the chain, for its auditor to tell the ledger |
//! | `payments.jsonl` | what this key has [paid in](crate::paying) |
//! | `brought.json` | its daemon's transactions that are [not yet mined](crate::outbox) |

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use alloy::primitives::{Address, B256};
use alloy::signers::local::PrivateKeySigner;
use alloy::transports::http::reqwest::Url;
use anyhow::{Context, Result, bail, ensure};
use qm_vault::chain::{Node, OnChain};
use qm_vault::contract::Arrival;
use qm_vault::{FinalArrivals, LedgerView, VaultId, VaultView};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Clone)]
pub struct Folder(pub PathBuf);

/// `vault.toml`.
#[derive(Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Your own chain node, such as http://127.0.0.1:8545
    #[arg(long)]
    pub node: String,
    /// The venue's genesis file, from the folder
    #[arg(long, default_value = "genesis.json")]
    pub genesis: PathBuf,
    /// For a member: where to serve its signatures and /health
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// For a member: where each of the other four listens
    #[arg(long = "peer", value_name = "HOST:PORT")]
    #[serde(default)]
    pub peers: Vec<String>,
    /// For how long a member leaves a payment to each member before it: a few of the chain's blocks
    #[arg(long, default_value_t = 60)]
    pub turn_seconds: u32,
    /// The address of each token whose own symbol is not its asset's, by the venue's symbol
    #[arg(skip)]
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tokens: BTreeMap<String, Address>,
}

/// As much of a genesis file as matters here.
#[derive(Deserialize)]
pub struct Genesis {
    pub symbols: Vec<String>,
    pub cash_decimals: u8,
    /// Any that is left off the end is one.
    #[serde(default)]
    pub lots: Vec<String>,
    pub terms: Terms,
    vault: Option<Named>,
}

#[derive(Deserialize)]
pub struct Terms {
    pub bond: u64,
}

#[derive(Deserialize)]
struct Named {
    chain: u64,
    address: Address,
}

/// What a member judges by.
pub struct Views {
    pub ledger: LedgerView,
    /// That of the ledger's last block.
    pub age: Duration,
    pub vault: VaultView,
}

/// An arrival as an auditor writes it.
#[derive(Deserialize)]
struct Noted {
    payer: Address,
    holding: u8,
    is_bond: bool,
    amount: u64,
    beneficiary: B256,
}

impl Config {
    fn check(&self) -> Result<()> {
        let has_port = |it: &&String| it.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        for address in self.listen.iter().chain(&self.peers) {
            ensure!(has_port(&address) && !address.contains('/'), "{address:?} must be a host and a port");
        }
        ensure!(self.turn_seconds > 0, "turn_seconds: at least 1");
        self.node().map(drop)
    }

    pub fn node(&self) -> Result<Node> {
        let url = self.node.parse::<Url>().ok().filter(|url| url.scheme() == "http");
        Ok(Node::new(url.context("node: give a chain node of your own, such as http://127.0.0.1:8545")?)?)
    }
}

impl Folder {
    /// Adds a key and settings to a folder, which may hold another role's files.
    pub fn create(&self, key: &PrivateKeySigner, config: &Config) -> Result<()> {
        config.check()?;
        let path = self.0.join("vault.key");
        ensure!(!path.exists(), "{} is there already, and keys are never overwritten", path.display());
        let write = || {
            fs::create_dir_all(&self.0)?;
            fs::write(self.0.join("vault.toml"), toml::to_string(config)?)?;
            let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path)?;
            writeln!(file, "{:x}", key.to_bytes())?;
            anyhow::Ok(file.sync_all().and(fs::File::open(&self.0)?.sync_all())?)
        };
        write().with_context(|| format!("cannot write in {}", self.0.display()))
    }

    pub fn key(&self) -> Result<PrivateKeySigner> {
        let path = self.0.join("vault.key");
        let key = text(&path)?.trim().parse().ok();
        let is_private = fs::metadata(&path)?.permissions().mode() & 0o077 == 0;
        ensure!(is_private, "others can read {}: run `chmod 600` on it", path.display());
        key.with_context(|| format!("{} is not a secp256k1 key in hex", path.display()))
    }

    pub fn config(&self) -> Result<Config> {
        let path = self.0.join("vault.toml");
        let text = text(&path).context("`quillmark-vault keygen` writes that")?;
        let config = toml::from_str::<Config>(&text).map_err(Into::into).and_then(|it| it.check().map(|()| it));
        config.with_context(|| format!("cannot use {}", path.display()))
    }

    pub fn genesis(&self) -> Result<Genesis> {
        read(&self.0.join(self.config()?.genesis))
    }

    pub fn vault_id(&self) -> Result<VaultId> {
        let Named { chain, address } = self.genesis()?.vault.context("the genesis file names no vault")?;
        Ok(VaultId { chain, address })
    }

    pub async fn vault(&self) -> Result<OnChain> {
        Ok(self.config()?.node()?.vault(self.vault_id()?).await?)
    }

    /// The ledger, and the age of its last block. A final one does not age.
    ///
    /// A member that has moved to a successor since `wind-up` has changed its mind, unless the vault is closed already.
    async fn ledger(&self, vault: &OnChain) -> Result<(LedgerView, Duration)> {
        let (path, running) = (self.0.join("final-view.json"), self.running_ledger());
        if !path.exists() {
            return running;
        }
        let last: LedgerView = read(&path)?;
        let has_moved = running.as_ref().is_ok_and(|(it, _)| it.predecessors.contains(&last.venue));
        if has_moved && !vault.is_closed_with(last.venue).await? { running } else { Ok((last, Duration::ZERO)) }
    }

    fn running_ledger(&self) -> Result<(LedgerView, Duration)> {
        let path = self.0.join("ledger-view.json");
        let ledger: LedgerView =
            read(&path).context("no auditor has read the ledger: run `quillmark audit --follow` in this folder")?;
        let made = UNIX_EPOCH + Duration::from_micros(ledger.time_us);
        Ok((ledger, made.elapsed().unwrap_or_default()))
    }

    /// The vault is read after the ledger, so that it has every arrival that the ledger has.
    pub async fn views(&self, vault: &OnChain, known: &mut FinalArrivals) -> Result<Views> {
        let (mut ledger, age) = self.ledger(vault).await?;
        let state = vault.follow(known).await?;
        if !ledger.has_taken(known.arrivals()) {
            ledger.correct(known.arrivals(), &self.noted_arrivals());
        }
        Ok(Views { vault: vault.view(state, known, &ledger).await?, ledger, age })
    }

    /// Whatever can be read of them. They count only if they have the ledger's hash.
    fn noted_arrivals(&self) -> BTreeMap<u64, Arrival> {
        let bytes = fs::read(self.0.join("arrivals.jsonl")).unwrap_or_default();
        let values = |line| serde_json::Deserializer::from_slice(line).into_iter().map_while(Result::ok);
        let arrival = |(number, Noted { payer, holding, is_bond, amount, beneficiary })| {
            (number, Arrival { payer, holding, isBond: is_bond, amount, beneficiary })
        };
        bytes.split(|&byte| byte == b'\n').flat_map(values).map(arrival).collect()
    }

    /// Writes a file that a crash may lose, and that no reader sees in part.
    pub fn replace(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let path = self.0.join(name);
        let draft = path.with_extension("new");
        let written = fs::write(&draft, serde_json::to_vec(value)?).and_then(|()| fs::rename(draft, &path));
        written.with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Without any byte order mark.
pub fn text(path: &Path) -> Result<String> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

/// Terms or a statement, which people write. Each address that has capitals must have those of its checksum (EIP-55).
pub fn read_typed<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let has_a_slip = |word: &&str| {
        let has_capitals = word.contains(|it: char| it.is_ascii_uppercase());
        word.parse::<Address>().is_ok_and(|address| has_capitals && address.to_checksum(None) != *word)
    };
    if let Some(word) = text(path)?.split('"').find(has_a_slip) {
        bail!("cannot use {}: the capitals in {word} are not its checksum, so copy it again", path.display());
    }
    read(path)
}

pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&text(path)?).with_context(|| format!("cannot use {}", path.display()))
}

/// One value after another.
pub fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let values = serde_json::Deserializer::from_str(&text(path)?).into_iter().collect::<Result<_, _>>();
    values.with_context(|| format!("cannot use {}", path.display()))
}
