//! Why a node lost its bond, in a form that anyone can check.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::{JobId, PairKeys, Unproven};
use qm_primitives::{Digest, NODES, NodeId, Signature, Signed};

use crate::{Claim, Epoch, Operator, Receipt, Task, Transaction, Venue};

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

impl Evidence {
    /// The node that it accuses.
    pub fn accused(&self) -> NodeId {
        match self {
            Self::TwoReceipts(both) => both[0].body.node,
            Self::TwoClaims(node, _) => *node,
            Self::Engine(evidence) => evidence.accused().body.author,
            Self::Proof(evidence) => evidence.accused(),
        }
    }

    /// Its name in a slashing.
    pub fn id(&self, epoch: Epoch) -> Digest {
        Transaction::Evidence(epoch, self.clone()).id()
    }

    /// Whether checking it means making a tape again, which takes seconds.
    pub fn needs_replay(&self) -> bool {
        matches!(self, Self::Engine(evidence) if matches!(**evidence, qm_mpc::Evidence::WrongTape(_)))
    }

    /// What it accuses the node of.
    pub fn offence(&self) -> Offence {
        let wrong = |job: JobId| if Task::commits_to_stock(job) { Offence::WrongTape } else { Offence::WrongShare };
        match self {
            Self::TwoReceipts(_) | Self::TwoClaims(..) => Offence::Equivocation,
            Self::Engine(evidence) if matches!(**evidence, qm_mpc::Evidence::TwoHeaders(_)) => Offence::Equivocation,
            Self::Engine(evidence) => wrong(evidence.job()),
            Self::Proof(evidence) => wrong(evidence.job()),
        }
    }

    /// Checks it against one committee: its operators, and its keys if it has made them. The ledger and an auditor
    /// both use this.
    pub fn verify(&self, venue: &Venue, nodes: &[Operator; NODES], keys: Option<&PairKeys>) -> Result<(), Unproven> {
        let signers = qm_mpc::Committee { venue: venue.id, identities: nodes.each_ref().map(|it| it.endpoint.key) };
        let key = &signers.identities[self.accused().index()];
        match self {
            Self::TwoReceipts(both) => {
                let [a, b] =
                    both.each_ref().map(|signed| signed.verify(&venue.id, key).map_err(|_| Unproven::Signature));
                conflict(a?, b?, |receipt| (receipt.epoch, receipt.slot, receipt.node))
            }
            Self::TwoClaims(_, both) => {
                let signed = both.iter().all(|(claim, signature)| key.verify(&venue.id, claim, signature).is_ok());
                signed.then_some(()).ok_or(Unproven::Signature)?;
                conflict(&both[0].0, &both[1].0, |claim| claim.attempt)
            }
            Self::Engine(evidence) => {
                // An accuser who could choose the keys could make any honest message look wrong.
                if matches!(&**evidence, qm_mpc::Evidence::WrongTape(wrong) if Some(&wrong.tape.keys) != keys) {
                    return Err(Unproven::Seeds);
                }
                // Only a replay needs the circuit, so only a replay builds it.
                let making =
                    |link, prss| qm_proof::replay_tape(venue.genesis.proof, venue.circuit().clone())(link, prss);
                evidence.verify(&signers, &making).map(drop)
            }
            Self::Proof(evidence) => evidence.verify(&venue.genesis.proof, &signers).map(drop),
        }
    }
}

fn conflict<T: PartialEq, P: PartialEq>(first: &T, second: &T, place: impl Fn(&T) -> P) -> Result<(), Unproven> {
    if place(first) != place(second) {
        Err(Unproven::Place)
    } else if first == second {
        Err(Unproven::Innocent)
    } else {
        Ok(())
    }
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
