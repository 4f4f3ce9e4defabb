//! For tests: one process that holds every key, and a network in memory.

mod dealer;
mod network;

pub use dealer::Dealer;
pub use network::{Envelope, Network};

pub use crate::random::Tweak;
