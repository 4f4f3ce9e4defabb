//! What an account hands to a compliance officer.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Account;
use qm_mpc::{JobId, KeyError, LockedLeaves, NarrowKey, PairKeys, PartyKeys, ViewingKey};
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
    /// That result, for whoever also has a key for the epoch of those fills.
    pub bridge: Option<Bridge>,
}

/// What opens an epoch's first result, given the keys of the epoch whose last fills it tells of.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bridge {
    /// That earlier epoch.
    pub from: Epoch,
    /// The result's.
    pub to: Epoch,
    /// What the narrow key for that lacks.
    pub leaves: LockedLeaves,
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
        let keys = committees.into_iter().map(key).collect::<Result<_, _>>()?;
        Ok(Self { venue, account, keys, narrow: None, bridge: None })
    }

    /// A maker's, less what opens the result that this committee ran on this tape. Together with keys for the `earlier`
    /// epoch, whose fills that result tells of, they open it all the same.
    pub fn without(
        mut self,
        venue: &Venue,
        secrets: &Secrets,
        committee: &Committee,
        tape: JobId,
        earlier: Option<&PairKeys>,
    ) -> Result<Self, KeyError> {
        let key = NarrowKey::new(&committee.keys, venue.matching.party(self.account), &secrets.exchange, tape)?;
        if let Some(earlier) = earlier {
            let (from, to) = (Epoch(earlier.scope.epoch), committee.epoch);
            let own = |keys, epoch| PartyKeys::new(keys, venue.party_in(self.account, epoch), &secrets.exchange);
            self.bridge = Some(Bridge { from, to, leaves: own(&committee.keys, to)?.lock(tape, &own(earlier, from)?) });
        }
        self.keys.retain(|(epoch, _)| *epoch != committee.epoch);
        Ok(Self { narrow: Some((committee.epoch, key)), ..self })
    }

    /// The text of a file that holds them.
    pub fn to_text(&self) -> String {
        let Self { venue, account, keys, narrow, bridge } = self;
        // The programs of earlier formats read their own keys, which may have no narrow one, and have no bridge.
        let narrow = narrow.as_ref().map(qm_primitives::encode).unwrap_or_default();
        let bridge = bridge.as_ref().map(qm_primitives::encode).unwrap_or_default();
        hex::encode([qm_primitives::encode(&(venue, account, keys)), narrow, bridge].concat()) + "\n"
    }

    /// Reads such a file.
    pub fn from_text(text: &str) -> Option<Self> {
        let mut rest = &hex::decode(text.trim()).ok()?[..];
        let (venue, account, keys) = BorshDeserialize::deserialize(&mut rest).ok()?;
        let narrow = if rest.is_empty() { None } else { Some(BorshDeserialize::deserialize(&mut rest).ok()?) };
        let bridge = if rest.is_empty() { None } else { Some(borsh::from_slice(rest).ok()?) };
        Some(Self { venue, account, keys, narrow, bridge })
    }
}

impl Venue {
    /// The public keys of an epoch that the predecessor's estate has.
    pub fn inherited_keys(&self, epoch: Epoch) -> Option<&PairKeys> {
        let keys = self.predecessor().filter(|_| epoch < self.first_epoch())?.epochs.iter();
        keys.filter(|keys| keys.epoch == epoch.0).find_map(|keys| keys.public.as_ref())
    }

    /// An account's number in an epoch's keys. That of the inherited state may have had room for fewer traders.
    pub fn party_in(&self, account: Account, epoch: Epoch) -> usize {
        let inherited = self.predecessor().filter(|_| epoch < self.first_epoch()).and_then(|it| it.inheritance());
        match (account, inherited) {
            (Account::Maker(maker), Some(state)) => state.shape.traders as usize + usize::from(maker.0),
            _ => self.matching.party(account),
        }
    }
}
