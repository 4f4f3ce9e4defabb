//! A node's machines, and how its seat passes from one to another.
//!
//! All of an operator's machines sign with its identity key, but each proves a **link key** of its own when it calls. The first
//! machine's is the identity key. Servers know a seat by the link key of its latest [`Takeover`], so any other machine is a
//! guest everywhere.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{Statement, VerifyingKey};

use crate::{Endpoint, Terms};

/// A restart, or a cut that heals by itself, should be over sooner.
const UNSERVED: Duration = Duration::from_secs(30);

/// A machine takes its operator's seat. It signs this with its link key, or it could name another server's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Takeover {
    /// The node's identity key.
    pub operator: VerifyingKey,
    /// An operator's takeovers are numbered from 1.
    pub number: u32,
    /// Where the seat is to be called from now on.
    pub endpoint: Endpoint,
}

/// An operator owns to its takeovers. A thief of the node's key must not be able to, so its **acknowledger** signs this: a
/// key that is on none of its servers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    /// The node's identity key.
    pub operator: VerifyingKey,
    /// The last that it covers.
    pub number: u32,
}

impl Statement for Takeover {
    const DOMAIN: &'static str = "quillmark takeover";
}

impl Statement for Acknowledgement {
    const DOMAIN: &'static str = "quillmark acknowledgement";
}

impl Terms {
    /// For how long a seat must be unserved before it can be taken over. That is well short of [silence](Self::silence_slots).
    pub fn vacancy(&self) -> Duration {
        UNSERVED.max(self.span(3)).min(self.span(self.tolerance_slots) * 3)
    }
}

/// The nonce of an [away notice](crate::Says::Away) that claims a seat, from the machine that has it after so many takeovers.
pub fn claim_nonce(random: &[u8; 32], takeovers: u32) -> [u8; 16] {
    let mut nonce: [u8; 16] = std::array::from_fn(|i| random[i]);
    nonce[8] |= 1;
    nonce[12..].copy_from_slice(&takeovers.to_le_bytes());
    nonce
}

/// After how many takeovers an away notice claims its seat. One whose upper half is 0 is an excuse, and claims none.
pub fn claimed_after(nonce: &[u8; 16]) -> Option<u32> {
    let nonce = u128::from_le_bytes(*nonce);
    (nonce > u64::MAX.into()).then_some((nonce >> 96) as u32)
}
