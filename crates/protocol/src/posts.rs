//! Who signs transfers and prices, and who relays. The genesis file names the first holders, and its **trustee**, whose
//! key is kept offline, replaces one by a [`Decree`].

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{Statement, VerifyingKey};

use crate::{Action, Endpoint, Genesis, Peer, RelayId, Secrets};

/// The trustee's word. It is numbered apart from the custodian's instructions, so a thief of that key cannot hold it up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decree {
    /// A venue's decrees are numbered from 0, and applied in that order.
    pub number: u64,
    /// What it changes.
    pub appointment: Appointment,
}

/// A post, and its new holder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each is named after its post")]
pub enum Appointment {
    PriceSource(VerifyingKey),
    /// With the key of its own auditor, which takes the place of the last one's.
    Custodian {
        key: VerifyingKey,
        auditor: VerifyingKey,
    },
    Relay(RelayId, Endpoint),
    Trustee(VerifyingKey),
    SecondAuditor(VerifyingKey),
}

/// Who holds each post.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Posts {
    /// The number that the next decree must have.
    pub next_decree: u64,
    /// With none, the holders change only by a succession.
    pub trustee: Option<VerifyingKey>,
    /// Signs instructions and payments.
    pub custodian: VerifyingKey,
    /// The custodian's own, and perhaps a second. Either's word lets nodes forget a state.
    pub auditors: Vec<VerifyingKey>,
    /// Signs reference prices.
    pub price_source: VerifyingKey,
    /// Those that differ from the genesis file's.
    pub relays: NewRelays,
    /// Every key that has been replaced, at this venue or a predecessor. None gets a post again.
    pub revoked: BTreeSet<VerifyingKey>,
}

/// The relays that have taken the places of some in the genesis file.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewRelays {
    /// How many times one has been replaced.
    pub edition: u64,
    /// By place.
    pub replaced: BTreeMap<RelayId, Endpoint>,
}

impl Statement for Decree {
    const DOMAIN: &'static str = "quillmark decree";
}

impl Appointment {
    /// That of whoever has these secrets, as custodian.
    pub fn of_custodian(secrets: &Secrets) -> Self {
        Self::Custodian { key: secrets.identity.public(), auditor: secrets.auditor().identity.public() }
    }

    /// The new holder's.
    pub fn key(&self) -> VerifyingKey {
        match *self {
            Self::PriceSource(key)
            | Self::Custodian { key, .. }
            | Self::SecondAuditor(key)
            | Self::Trustee(key)
            | Self::Relay(_, Endpoint { key, .. }) => key,
        }
    }
}

impl fmt::Display for Decree {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let post = match &self.appointment {
            Appointment::PriceSource(_) => "the price source".into(),
            Appointment::Custodian { auditor, .. } => {
                format!("the custodian, whose auditor is {},", hex::encode(auditor.0))
            }
            Appointment::SecondAuditor(_) => "the second auditor".into(),
            Appointment::Relay(id, endpoint) => format!("relay{}, at {:?},", id.0, endpoint.address),
            Appointment::Trustee(_) => "the trustee".into(),
        };
        write!(f, "decree {}: {post} has the key {}", self.number, hex::encode(self.appointment.key().0))
    }
}

impl NewRelays {
    /// Every relay, in order.
    pub fn all<'a>(&'a self, genesis: &'a Genesis) -> impl Iterator<Item = &'a Endpoint> {
        (0..).map(RelayId).zip(&genesis.relays).map(|(id, first)| self.replaced.get(&id).unwrap_or(first))
    }

    /// Has a process know them, unless it knows this edition or a later.
    pub fn introduce<N>(&self, known_edition: &mut u64, dial: bool, out: &mut Vec<Action<N>>) {
        if *known_edition < self.edition {
            *known_edition = self.edition;
            let know = |(&id, endpoint): (_, &Endpoint)| Action::Know {
                peer: Peer::Relay(id),
                endpoint: endpoint.clone(),
                dial,
            };
            out.extend(self.replaced.iter().map(know));
        }
    }
}
