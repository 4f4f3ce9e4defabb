//! What an account hands to a compliance officer.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Account;
use qm_mpc::{KeyError, ViewingKey};
use qm_primitives::Digest;

use crate::{Committee, Epoch, Secrets};

/// Reads one account's orders and outcomes in some epochs. It gives no MAC key and no identity key, so it cannot
/// trade.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewingKeys {
    /// The hash of the genesis file.
    pub venue: Digest,
    /// Whose they are.
    pub account: Account,
    /// One for each epoch.
    pub keys: Vec<(Epoch, ViewingKey)>,
}

impl ViewingKeys {
    /// An account's viewing keys for these committees.
    pub fn new<'a>(
        venue: Digest,
        account: Account,
        secrets: &Secrets,
        committees: impl IntoIterator<Item = &'a Committee>,
    ) -> Result<Self, KeyError> {
        let key = |committee: &Committee| Ok((committee.epoch, ViewingKey::new(&committee.keys, &secrets.exchange)?));
        Ok(Self { venue, account, keys: committees.into_iter().map(key).collect::<Result<_, _>>()? })
    }

    /// The text of a file that holds them.
    pub fn to_text(&self) -> String {
        hex::encode(qm_primitives::encode(self)) + "\n"
    }

    /// Reads such a file.
    pub fn from_text(text: &str) -> Option<Self> {
        borsh::from_slice(&hex::decode(text.trim()).ok()?).ok()
    }
}
