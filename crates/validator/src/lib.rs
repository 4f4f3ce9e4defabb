//! A validator: it orders blocks with its peers, executes them, and certifies what came of them.
//!
//! [`Validator`] is the core, which has no I/O. `qm-consensus` orders its blocks without looking inside them. The two
//! exchange only [`Request`]s and [`Reply`]s, and `qm-validator-process` joins them on the network.
//!
//! A block's way through the core:
//! 1. `intake` checks what peers send. It waits in `pool`, `sealing` or `tally`, and `conflicts` sees it pass.
//! 2. `leading` makes a block of it, or vets another leader's. `clearway` keeps it out of a seal's or a result's way.
//! 3. Once the block is final, `chain` executes it, and `attest` gathers the signatures on its header.
//!    `forerunners` spares nodes and relays the wait for that.
//! 4. `history` sends it to followers, and `archive` puts it on disk. `trail` keeps its fingerprint for far longer.
//!
//! Beside these, `judging` checks the evidence that is too slow for a block, and `states` keeps the masked
//! balances that would be on only three nodes' disks. `proofs` does the same for their proofs.
//!
//! `docs/ledger.md` says what this guarantees.

mod archive;
mod attest;
mod chain;
mod clearway;
mod clock;
mod conflicts;
mod feeds;
mod forerunners;
mod history;
mod intake;
mod judging;
mod leading;
mod marks;
mod paces;
mod pool;
mod proofs;
mod reading;
mod sealing;
mod states;
mod tally;
#[cfg(test)]
mod tests;
mod trail;
mod validator;

pub use archive::ArchiveNote;
pub use proofs::ProofNote;
use qm_protocol::ordering;
pub use qm_protocol::ordering::{Reply, Request};
pub use reading::{StoredHistory, certified_height, certified_ledger};
pub use states::{StateNote, kept_state};
pub use validator::{Config, Note, StartError, Validator};

type Out = Vec<qm_protocol::Action<Note>>;
