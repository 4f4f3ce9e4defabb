//! The ledger: a deterministic state machine with no I/O, which validators, nodes, relays and auditors all run.
//!
//! A block's transactions record what has been said. The ledger then looks at the time and at who answers, ends the
//! jobs that cannot finish, refuses the slots that cannot be served, and opens the jobs that are wanted. Nodes do
//! nothing but what its state asks of them, so a node that has forgotten everything only has to read it.
//!
//! It has four parts, each a type that owns its state and reads only those above it:
//!
//! | part | holds |
//! | --- | --- |
//! | `registry` | accounts, committees and their keys, reference prices |
//! | `safety` | one verdict a slot; preprocessing is used once; openings are counted; when keys may be released |
//! | `accountability` | bonds, evidence, silence |
//! | `scheduling` | who is healthy, and which job is next. It only makes [`Proposal`]s, which `safety` admits or rejects |
//!
//! Beside them, `standbys` says which of an operator's machines has its seat.
//!
//! `docs/protocol.md` states the rules in words. To read them in code, start at [`Ledger::apply`].

mod accountability;
mod batches;
mod checkpoints;
mod context;
mod estate;
mod follower;
mod ledger;
mod lineage;
#[cfg(test)]
mod models;
mod notices;
mod queries;
mod registry;
mod rejection;
mod safety;
mod scheduling;
mod standbys;
#[cfg(feature = "stage")]
pub mod testing;

pub use accountability::{
    AwayMark, Bond, Charge, Demandable, FINED_AGAIN_MS, OpenAccusation, OpenCall, WINDOW_TOLERANCES,
};
pub use checkpoints::CHECKPOINT_SLOTS;
pub use estate::ForgottenState;
pub use follower::{Followed, Follower, TimeTeller};
pub use ledger::{Applied, Ledger, RestoreError};
pub use lineage::Lineage;
pub use queries::ScarceState;
pub use registry::{
    Ceremony, Consenters, EpochRecord, Instructed, LeftKeys, MAX_ADDRESS_BYTES, PairKey, SettledTransfer,
};
pub use rejection::Rejection;
pub use safety::{
    Attempt, Booking, FailedJob, HiddenState, Making, OpenJob, ProofError, ProofInputs, ProofRecord, ProofRoots,
    Proposal, ProvedResult, Reserve, ReserveChanges, RunInputs, ScarceProof, Signers, SlotRecord, StockItem,
    StockLevel, UnauditedState,
};
pub use scheduling::{AMPLE_ROOM, LEAST_ROOM};
pub use standbys::Machines;

/// Change it with any rule. It is in the known answers, whose recorded run does not reach every rule.
pub const RULES_LABEL: &str = "quillmark ledger rules 14";
