//! The contract on revm, the cores alone, and the program against anvil.
#![allow(clippy::unwrap_used, reason = "tests")]

mod bench;
mod contract;
mod council;
mod intake;
mod invariants;
mod on_anvil;
mod signer;
