//! Joint zero-knowledge proofs that a tape is well made, and that a slot ran by its circuit. They are sound even if all
//! seven nodes collude, and any three nodes can prove a slot. This crate knows no market.
//!
//! `docs/proof.md` gives the routine and the arithmetic of its soundness. The code reads in this order:
//!
//! | module | subject |
//! | --- | --- |
//! | `code`, `leaves`, `commitment` | how a node commits to its shares |
//! | `layout`, `tag`, `statement`, `rules` | what is committed, and what is proved of it |
//! | `sumcheck`, `folding`, `claim` | how the rules become one linear claim about one row |
//! | `verifier` | how that claim is checked |
//! | `prover` | how a crew computes its messages on shares |
//! | `fingerprint`, `evidence` | a party's own check, and blame |
//! | `state_masks` | opening a state's masks against their commitments, when the venue is over |

mod claim;
mod code;
mod commitment;
mod convolution;
mod evidence;
mod fingerprint;
mod folding;
mod layout;
mod leaves;
mod params;
mod prover;
mod roots;
mod rules;
mod showing;
mod state_masks;
mod statement;
mod sumcheck;
mod tag;
#[cfg(feature = "testing")]
pub mod testing;
#[cfg(test)]
mod tests;
mod transcript;
mod vector;
mod verifier;

pub use commitment::Leaves;
pub use evidence::{BrokenPledge, Evidence, FalseRoots};
pub use fingerprint::{Fingerprint, FingerprintWeights, fingerprints};
pub use params::Params;
pub use prover::{Holding, ParentState, ProvedSlot, ProvedStock, Prover, SlotWitness, replay_tape};
use qm_primitives::NodeId;
pub use roots::{Roots, SlotCommitments};
pub use showing::FalseOpening;
pub use state_masks::{MaskShare, OpenedMasks, TooFewRightShares};
pub use statement::{Parent, Setting, SlotStatement, Stock};

/// What is wrong with a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// It does not decode, or a part of it has the wrong size.
    #[error("the proof is malformed")]
    Malformed,
    /// The packets, outcomes or opening balances are not as many as the circuit has, or a row is too short.
    #[error("the statement does not fit the circuit")]
    Statement,
    /// The provers are too few or too many, or have not committed to what they open.
    #[error("these nodes may not make this proof")]
    Crew,
    /// The roots are for another job or another claim, or a join changed earlier ones.
    #[error("the roots are not those of this making or join")]
    Roots,
    /// The [`SlotCommitments`] are not those of this proof and statement.
    #[error("the ledger's commitments are not this proof's")]
    Commitments,
    /// The sumcheck fails: a rule is broken, a message is wrong, or the proof is of something else.
    #[error("the committed words do not follow the rules of this statement")]
    Sum,
    /// The queries were drawn without the work that makes it dear to draw them again.
    #[error("the nonce does not show the work that the queries need")]
    Work,
    /// An opened column is not what this node committed to.
    #[error("a column of {0} is not under its root")]
    Path(NodeId),
    /// This node's commitment is not on one polynomial with the first three's.
    #[error("the commitment of {0} does not agree with the others")]
    Consistency(NodeId),
    /// The response was not made from the committed words. This is how a false proof fails if its makers persist.
    #[error("the response does not fit the committed words")]
    Response,
    /// The masks that were committed for the public party are not its own, so its outcome reads as other than proved.
    #[error("the public party's fingerprint does not fit")]
    PublicOutcome,
}

fn need(holds: bool, otherwise: Rejected) -> Result<(), Rejected> {
    if holds { Ok(()) } else { Err(otherwise) }
}
