//! Who signs transfers and prices, and who relays. The genesis file names the first holders, and its **trustee**, whose
//! key is kept offline, replaces one by a [`Decree`]. It also adds and retires relays.

use std::collections::BTreeSet;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{Statement, VerifyingKey};

use crate::{Endpoint, NewRelays, RelayId, Secrets};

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
    /// It gets the lowest place that is free.
    AddedRelay(Endpoint),
    RetiredRelay(RelayId),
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

impl Statement for Decree {
    const DOMAIN: &'static str = "quillmark decree";
}

impl Appointment {
    /// That of whoever has these secrets, as custodian.
    pub fn of_custodian(secrets: &Secrets) -> Self {
        Self::Custodian { key: secrets.identity.public(), auditor: secrets.auditor().identity.public() }
    }

    /// The new holder's, if there is one.
    pub fn key(&self) -> Option<VerifyingKey> {
        match *self {
            Self::PriceSource(key)
            | Self::Custodian { key, .. }
            | Self::SecondAuditor(key)
            | Self::Trustee(key)
            | Self::Relay(_, Endpoint { key, .. })
            | Self::AddedRelay(Endpoint { key, .. }) => Some(key),
            Self::RetiredRelay(_) => None,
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
            Appointment::AddedRelay(endpoint) => format!("one more relay, at {:?},", endpoint.address),
            Appointment::RetiredRelay(id) => format!("relay{}", id.0),
        };
        match self.appointment.key() {
            Some(key) => write!(f, "decree {}: {post} has the key {}", self.number, hex::encode(key.0)),
            None => write!(f, "decree {}: {post} is retired", self.number),
        }
    }
}
