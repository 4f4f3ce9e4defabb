//! For tests: ways to make a node of a [local](crate::local) committee lie.

pub use crate::local::{Dealer, Envelope, Network};
pub use crate::random::Tweak;

/// Takes the shares that a node is about to open, and gives those that it sends instead.
pub type Lie<T = qm_primitives::Word> = Box<dyn FnMut(Vec<T>) -> Vec<T> + Send + Sync>;
