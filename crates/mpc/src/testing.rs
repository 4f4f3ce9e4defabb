//! For tests: ways to make a node of a [local](crate::local) committee lie.

pub use crate::local::{Dealer, Envelope, Network, Wiretap};
pub use crate::random::Tweak;
use crate::{ExchangeSecret, PairSecret, PartyKeys};

/// Takes the shares that a node is about to open, and gives those that it sends instead.
pub type Lie<T = qm_primitives::Word> = Box<dyn FnMut(Vec<T>) -> Vec<T> + Send + Sync>;

/// The bytes of a secret, for a test that searches a process's memory for them.
pub trait Exposed {
    /// Each key in it.
    fn exposed(&self) -> Vec<[u8; 32]>;
}

impl Exposed for ExchangeSecret {
    fn exposed(&self) -> Vec<[u8; 32]> {
        vec![self.scalar.to_bytes()]
    }
}

impl Exposed for PairSecret {
    fn exposed(&self) -> Vec<[u8; 32]> {
        vec![self.0.to_bytes()]
    }
}

impl Exposed for PartyKeys {
    fn exposed(&self) -> Vec<[u8; 32]> {
        self.keys.iter().map(|key| **key).collect()
    }
}
