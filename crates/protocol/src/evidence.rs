//! Why a node lost its bond, in a form that anyone can check.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::{JobId, PairKeys, Reveal, Unproven};
use qm_primitives::{Digest, NODES, NodeId, NodeSet, Signature, Signed};

use crate::{Certificate, Claim, Epoch, Operator, Receipt, Task, Transaction, Venue};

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
    /// A claim that differs from the one that four others signed for the same attempt.
    WrongResult(Box<WrongResult>),
}

/// Two honest nodes never sign different claims for one attempt. In a full crew each has used only words that five vouched
/// for. In a triple each has seen the other confirm all the inputs and words. An inquiry signs only if its
/// words are vouched for, and all of the triple confirmed those. Nobody else signs, and no id is used twice.
/// So one honest witness is enough, and three would include one. Four are a majority, so that no three nodes which are
/// wrong in the same way, as after a bad release, can convict the rest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WrongResult {
    /// The accused, and its signature on `wrong`.
    pub accused: (NodeId, Signature),
    /// What it signed.
    pub wrong: Claim,
    /// Their signatures on `right`.
    pub witnesses: [(NodeId, Signature); Self::WITNESSES],
    /// What they signed.
    pub right: Claim,
}

impl WrongResult {
    /// How many it takes.
    pub const WITNESSES: usize = NODES / 2 + 1;

    fn witnesses(&self) -> NodeSet {
        self.witnesses.iter().map(|&(node, _)| node).collect()
    }

    fn verify(&self, signers: &qm_mpc::Committee) -> Result<(), Unproven> {
        if (self.witnesses() - self.accused.0.into()).len() < Self::WITNESSES {
            return Err(Unproven::Witnesses);
        }
        let votes = self.witnesses.iter().map(|vote| (vote, &self.right)).chain([(&self.accused, &self.wrong)]);
        for ((node, signature), claim) in votes {
            signers.identities[node.index()]
                .verify(&signers.venue, claim, signature)
                .map_err(|_| Unproven::Signature)?;
        }
        conflict(&self.wrong, &self.right, |claim| claim.attempt)
    }
}

impl Evidence {
    /// The node that it accuses.
    pub fn accused(&self) -> NodeId {
        match self {
            Self::TwoReceipts(both) => both[0].body.node,
            Self::TwoClaims(node, _) => *node,
            Self::Engine(evidence) => evidence.accused().body.author,
            Self::Proof(evidence) => evidence.accused(),
            Self::WrongResult(wrong) => wrong.accused.0,
        }
    }

    /// The nodes on whose word it rests. It holds only if at most two of them are corrupt.
    pub fn witnesses(&self) -> NodeSet {
        match self {
            Self::WrongResult(wrong) => wrong.witnesses(),
            _ => self.testimony().iter().map(|header| header.body.author).collect(),
        }
    }

    /// The headers that its witnesses signed, if that is how they bear witness.
    pub fn testimony(&self) -> &[Signed<qm_mpc::Header>] {
        match self {
            Self::TwoReceipts(_) | Self::TwoClaims(..) | Self::WrongResult(_) => &[],
            Self::Engine(evidence) => match &**evidence {
                qm_mpc::Evidence::WrongShare(wrong) => &wrong.witnesses,
                qm_mpc::Evidence::TwoHeaders(_) | qm_mpc::Evidence::WrongTape(_) => &[],
            },
            Self::Proof(evidence) => evidence.witnesses(),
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
            Self::WrongResult(_) => Offence::WrongResult,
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
                let making = |link: qm_mpc::Link, prss| {
                    qm_proof::replay_tape(venue.genesis.proof, venue.circuit_of(link.job()).clone())(link, prss)
                };
                evidence.verify(&signers, &making).map(drop)
            }
            Self::Proof(evidence) => evidence.verify(&venue.genesis.proof, &signers).map(drop),
            Self::WrongResult(wrong) => wrong.verify(&signers),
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

/// A proof that the ledger took on its signers' word, and that is said not to verify. It holds all that it takes to
/// check that, so it can be brought long after the ledger has forgotten the slot. The ledger's `Charge` reads it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FalseProof {
    /// Of the header which says that a result is [proved](crate::Bulletin::Proved).
    pub certificate: Certificate,
    /// The encoded statement that the header names.
    pub statement: Arc<Vec<u8>>,
    /// The job that made the proof: the slot's own, or that of a tape or sheet which the result stands on.
    pub job: JobId,
    /// The bytes whose hash the statement gives for that job.
    pub proof: Arc<Vec<u8>>,
    /// The slot's nonces, if what is wrong is the public party's fingerprint. Otherwise none.
    pub nonces: Vec<Reveal>,
}

impl FalseProof {
    /// The longest that validators take. At 40,000 traders one is about 5.5 MB. At 160,000, a checkpoint with four of
    /// these only just fits in a message.
    pub const MAX_BYTES: usize = 75 << 18;

    /// Its name in a slashing, and in a validator's answer.
    pub fn id(&self) -> Digest {
        Digest::of("quillmark false proof", self)
    }
}

impl std::fmt::Debug for FalseProof {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "FalseProof(job {}, block {})", self.job.0, self.certificate.header.height)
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
    /// A gap or an unanswered call that outlasts five tolerances, or half of all runs left undone.
    Silence,
    /// Its signature on the hash of a proof that does not verify.
    FalseProof,
    /// Its vote for another result than the true one.
    WrongResult,
}

impl Offence {
    /// The name that records and interfaces use.
    pub fn name(self) -> &'static str {
        ["wrong_share", "wrong_tape", "equivocation", "silence", "false_proof", "wrong_result"][self as usize]
    }
}
