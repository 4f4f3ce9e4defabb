//! Real tokens for a venue: the side of the vault that is not on the chain.
//!
//! Only [`chain`] has a socket, and nothing here has a clock or a file.
//!
//! - In: [`FinalArrivals`] follows the chain's final blocks, and a [`ChainView`] is what the auditor then tells the ledger.
//! - Out: [`decide`] says what a signer may sign, from its own [`LedgerView`] and [`VaultView`]. [`gather`] turns enough
//!   signatures into calls, which anybody may bring.
//!
//! A signer stores nothing. The contract remembers what was paid and which venue it serves, so a signer that is killed,
//! or comes back with an empty disk, only signs the same statements again.

pub mod chain;
pub mod contract;
mod correction;
mod final_list;
mod gathering;
mod intake;
mod refusal;
mod signer;
mod statement;
mod undoing;
mod views;

pub use correction::Correction;
pub use final_list::{Claim, FinalList};
pub use gathering::{Council, Gathered, gather};
pub use intake::{Block, FinalArrivals, IntakeError, Reading};
pub use signer::{Decision, Hold, decide, final_list};
pub use statement::{Signed, Statement, VaultId};
pub use views::{
    Bond, ChainView, FinalBalance, LedgerView, Named, UNOPENED, VaultView, WindingUp, Withdrawal, digest, refund_id,
};
