//! A venue's auditors, and how they tell the ledger what they have verified.
//!
//! The first is the custodian's own. It is a service on the network, so it must not hold the key that moves money, and has
//! one that is derived from it. A second has a key of its own, and may be run by somebody else.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_matching::Matching;
use qm_primitives::{Statement, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::secrets::derive;
use crate::{Secrets, Terms};

/// Unless the founders say otherwise, no more states await an audit than this, nor more than take so many bytes.
const USUAL_STATES: usize = 14_400;
const USUAL_BYTES: usize = 17 << 30;

/// What a genesis file says of audits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Audits {
    /// The custodian's own, and perhaps a second. With none, a false proof can be undone only for `challenge_slots`.
    #[serde(with = "crate::json::hex_list")]
    pub auditors: Vec<VerifyingKey>,
    /// Slots are refused while this many results await an auditor.
    pub unaudited_slots: u32,
}

impl Audits {
    /// How many auditors a venue can have.
    pub const MOST_AUDITORS: usize = 2;

    /// With the usual limit for a venue of this size.
    pub fn new(auditors: Vec<VerifyingKey>, matching: &Matching, terms: &Terms) -> Self {
        let affordable = (USUAL_BYTES / (matching.state_len() * size_of::<u32>())).min(USUAL_STATES) as u32;
        Self { auditors, unaudited_slots: affordable.max(2 * terms.backlog_slots.max(terms.challenge_slots)) }
    }

    /// They end a genesis file's encoding, and a file from before format 4 has none. So that one keeps its hash.
    pub(crate) fn serialize_last<W: io::Write>(audits: &Option<Self>, writer: &mut W) -> io::Result<()> {
        audits.iter().try_for_each(|audits| BorshSerialize::serialize(audits, writer))
    }
}

/// An auditor's word that no halt will go back to before a slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Audited {
    /// The first slot that is not refused, verified or accepted.
    pub before: Slot,
    /// Its signer.
    pub auditor: VerifyingKey,
}

impl Statement for Audited {
    const DOMAIN: &'static str = "quillmark slots audited";
}

impl Secrets {
    /// Those of this custodian's own auditor. The custodian's do not follow from them.
    pub fn auditor(&self) -> Self {
        Self::from_seed(&derive(self.seed(), &"auditor"))
    }
}
