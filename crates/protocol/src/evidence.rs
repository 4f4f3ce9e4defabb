//! Why a node lost its bond, in a form that anyone can check.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{NodeId, Signature, Signed};

use crate::{Claim, Receipt};

/// Proof that a node lied or equivocated. Silence needs none, as the ledger sees it for itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// Two different receipts for one slot.
    TwoReceipts(Box<[Signed<Receipt>; 2]>),
    /// Two different claims for one attempt.
    TwoClaims(NodeId, Box<[(Claim, Signature); 2]>),
    /// A wrong share, a wrong tape message, or two messages for one place.
    Engine(Box<qm_mpc::Evidence>),
    /// A wrong commitment, or a response that differs from the node's own columns.
    Proof(Box<qm_proof::Evidence>),
}

/// What a node is slashed for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Offence {
    /// A wrong share in a run or a proof.
    WrongShare,
    /// A wrong message or commitment in the making of a tape or sheet.
    WrongTape,
    /// Two different statements for one place.
    Equivocation,
    /// A gap longer than the tolerance.
    Silence,
}

impl Offence {
    /// The name that records and interfaces use.
    pub fn name(self) -> &'static str {
        ["wrong_share", "wrong_tape", "equivocation", "silence"][self as usize]
    }
}
