//! For tests: one process that holds every key, and a network in memory.

mod dealer;
mod network;

pub use dealer::Dealer;
pub use network::{Envelope, Network};

pub use crate::random::Tweak;

/// Takes the shares that a node is about to open, and gives those that it sends instead.
pub type Lie<T = qm_primitives::Word> = Box<dyn FnMut(Vec<T>) -> Vec<T> + Send + Sync>;
