//! `public.json`: the part of a party's keys that it hands to the others.

use std::path::Path;

use anyhow::{Context, Result, bail};
use qm_primitives::VerifyingKey;
use qm_protocol::{AccountKeys, Endpoint, Operator, Secrets};
use serde::{Deserialize, Serialize};

use crate::folder::read_text;

/// Whom keys are for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Party {
    Node,
    Validator,
    Relay,
    Archive,
    Custodian,
    /// A second one. The first comes with the custodian's keys
    Auditor,
    Prices,
    Trustee,
    /// For a node that has standbys
    Acknowledger,
    Trader,
    Maker,
}

/// A party's public keys, and a server's address. It names the role, so that none is given another's by mistake.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Card {
    Node(Operator),
    Validator(Endpoint),
    Relay(Endpoint),
    Archive(Endpoint),
    Custodian(CustodianKeys),
    Auditor(AccountKeys),
    Prices(AccountKeys),
    Trustee(AccountKeys),
    Acknowledger(AccountKeys),
    Trader(AccountKeys),
    Maker(AccountKeys),
}

/// A custodian's public keys, and its own auditor's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CustodianKeys {
    #[serde(flatten)]
    pub own: AccountKeys,
    /// A card from before format 4 has none.
    auditor: Option<AccountKeys>,
}

impl CustodianKeys {
    pub fn auditor(&self) -> Result<VerifyingKey> {
        self.auditor.as_ref().map(|keys| keys.identity).context(
            "the custodian's public.json does not name its auditor, as an earlier release wrote it. Have the custodian \
             repeat `quillmark keygen custodian FOLDER` with this program, which writes a new one and changes no key",
        )
    }
}

impl Card {
    pub fn new(party: Party, secrets: &Secrets, address: Option<&str>) -> Result<Self> {
        Ok(match (party, address) {
            (Party::Node, Some(address)) => Self::Node(secrets.operator(address)),
            (Party::Validator, Some(address)) => Self::Validator(secrets.endpoint(address)),
            (Party::Relay, Some(address)) => Self::Relay(secrets.endpoint(address)),
            (Party::Archive, Some(address)) => Self::Archive(secrets.endpoint(address)),
            (Party::Node | Party::Validator | Party::Relay | Party::Archive, None) => {
                bail!("a server needs --address HOST:PORT, where the others will call it")
            }
            (_, Some(_)) => {
                bail!("only a node, a validator, a relay or an archive has an address: leave out --address")
            }
            (Party::Custodian, None) => Self::Custodian(CustodianKeys {
                own: secrets.account_keys(),
                auditor: Some(secrets.auditor().account_keys()),
            }),
            (Party::Auditor, None) => Self::Auditor(secrets.account_keys()),
            (Party::Prices, None) => Self::Prices(secrets.account_keys()),
            (Party::Trustee, None) => Self::Trustee(secrets.account_keys()),
            (Party::Acknowledger, None) => Self::Acknowledger(secrets.account_keys()),
            (Party::Trader, None) => Self::Trader(secrets.account_keys()),
            (Party::Maker, None) => Self::Maker(secrets.account_keys()),
        })
    }

    pub fn read(path: &Path) -> Result<Self> {
        // The parser's own error could quote a secret key file that was named by mistake.
        let card = serde_json::from_str(&read_text(path)?).ok();
        card.with_context(|| format!("{} is not a public.json that `quillmark keygen` wrote", path.display()))
    }

    pub fn operator(self) -> Option<Operator> {
        if let Self::Node(operator) = self { Some(operator) } else { None }
    }
}

/// Reads a card that must be of one role. `pick` takes its keys if it is.
pub fn read_as<T>(path: &Path, role: &str, pick: impl FnOnce(Card) -> Option<T>) -> Result<T> {
    pick(Card::read(path)?)
        .with_context(|| format!("{} is for another role: give one from `quillmark keygen {role}`", path.display()))
}

/// Reads an archive's card.
pub fn read_archive(path: &Path) -> Result<Endpoint> {
    read_as(path, "archive", |card| if let Card::Archive(endpoint) = card { Some(endpoint) } else { None })
}

/// Reads the card of a node's acknowledger.
pub fn read_acknowledger(path: &Path) -> Result<VerifyingKey> {
    read_as(path, "acknowledger", |card| if let Card::Acknowledger(keys) = card { Some(keys.identity) } else { None })
}
