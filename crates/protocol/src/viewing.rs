//! What an account hands to a compliance officer.

use borsh::BorshDeserialize;
use qm_market::Account;
use qm_mpc::{JobId, KeyError, NarrowKey, ViewingKey};
use qm_primitives::Digest;

use crate::{Committee, Epoch, Secrets, Venue};

/// Reads one account's orders and outcomes in some epochs. It gives no MAC key and no identity key, so it cannot
/// trade.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ViewingKeys {
    /// The hash of the genesis file.
    pub venue: Digest,
    /// Whose they are.
    pub account: Account,
    /// One for each epoch.
    pub keys: Vec<(Epoch, ViewingKey)>,
    /// In place of that, for the epoch whose first result tells a maker of its fills before all of them.
    pub narrow: Option<(Epoch, NarrowKey)>,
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
        Ok(Self { venue, account, keys: committees.into_iter().map(key).collect::<Result<_, _>>()?, narrow: None })
    }

    /// A maker's, less what opens the result that this committee ran on this tape.
    pub fn without(
        mut self,
        venue: &Venue,
        secrets: &Secrets,
        committee: &Committee,
        tape: JobId,
    ) -> Result<Self, KeyError> {
        let key = NarrowKey::new(&committee.keys, venue.matching.party(self.account), &secrets.exchange, tape)?;
        self.keys.retain(|(epoch, _)| *epoch != committee.epoch);
        Ok(Self { narrow: Some((committee.epoch, key)), ..self })
    }

    /// The text of a file that holds them.
    pub fn to_text(&self) -> String {
        let Self { venue, account, keys, narrow } = self;
        // The programs of earlier formats read their own keys, which have no narrow one.
        let narrow = narrow.as_ref().map(qm_primitives::encode).unwrap_or_default();
        hex::encode([qm_primitives::encode(&(venue, account, keys)), narrow].concat()) + "\n"
    }

    /// Reads such a file.
    pub fn from_text(text: &str) -> Option<Self> {
        let mut rest = &hex::decode(text.trim()).ok()?[..];
        let (venue, account, keys) = BorshDeserialize::deserialize(&mut rest).ok()?;
        let narrow = if rest.is_empty() { None } else { Some(borsh::from_slice(rest).ok()?) };
        Some(Self { venue, account, keys, narrow })
    }
}
