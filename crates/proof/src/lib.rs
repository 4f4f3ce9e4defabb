//! Commitments, sumchecks, the prover and the verifier.

mod params;
mod roots;

pub use params::Params;
pub use roots::{Roots, SlotCommitments};
