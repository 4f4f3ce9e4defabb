use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// The one encoding of `value`.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// A BLAKE3 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// Hashes `value` for one purpose. No two purposes may share a `domain`.
    pub fn of(domain: &str, value: &(impl BorshSerialize + ?Sized)) -> Self {
        // BLAKE3 is several times faster on long writes than on Borsh's many short ones.
        Self(blake3::hash(&encode(&(domain, value))).into())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..6]))
    }
}
