//! A whole committee in one process: every key from one seed, and a network in memory. The self-test and the tests use
//! it. The self-test's answers follow from how [`Dealer`] derives its keys, so that must not change.

mod dealer;
mod network;
mod wiretap;

pub use dealer::Dealer;
pub use network::{Envelope, Network};
pub use wiretap::Wiretap;
