//! The ledger: a deterministic state machine with no I/O, which validators, nodes, relays and auditors all run.
//!
//! A block's transactions record what has been said. The ledger then looks at the time and at who answers, ends the
//! jobs that cannot finish, refuses the slots that cannot be served, and opens the jobs that are wanted. Nodes do
//! nothing but what its state asks of them, so a node that has forgotten everything only has to read it.
//!
//! `docs/protocol.md` states the rules in words. To read them in code, start at [`Ledger::apply`].

mod accounts;
mod accusations;
mod attempts;
mod attendance;
mod bonds;
mod ceremony;
mod crews;
mod demands;
mod epochs;
mod failures;
mod follower;
mod inputs;
mod inquiries;
mod jobs;
mod ledger;
#[cfg(test)]
mod models;
mod notices;
mod pace;
mod permits;
mod planning;
mod proofs;
mod quotes;
mod ration;
mod rejection;
mod results;
mod slots;
mod stock;
#[cfg(feature = "testing")]
pub mod testing;

pub use accounts::{Instructed, SettledTransfer};
pub use accusations::OpenAccusation;
pub use attempts::{Attempt, HiddenState};
pub use attendance::{AwayMark, WINDOW_TOLERANCES};
pub use bonds::Bond;
pub use ceremony::{Ceremony, PairKey};
pub use demands::{FinishedRun, OpenDemand};
pub use epochs::EpochRecord;
pub use failures::FailedJob;
pub use follower::{Followed, Follower};
pub use inputs::{ProofInputs, RunInputs};
pub use jobs::OpenJob;
pub use ledger::{Applied, Ledger, RestoreError};
pub use proofs::{ProofRecord, ProofRoots};
pub use quotes::Quotes;
pub use rejection::Rejection;
pub use slots::SlotRecord;
pub use stock::{Making, StockItem};
