//! Evidence that is too slow to check inside a block: a wrong tape message, or a false proof.
//!
//! An **accusation** waits in the state. Each validator checks it in the background, and puts its **finding** on the
//! ledger, which acts when so many agree that one of them is honest. Followers check nothing, and anyone can still
//! check the evidence from its file.
//!
//! Only one who has a name to lose can open an accusation, and if it is false no more are taken from them. A node opens
//! one of a wrong tape over its own signature. A false proof may come from anybody, so it goes to a validator first,
//! whose finding that it holds opens it.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{NodeId, Signed};
use qm_protocol::{Accusation, Epoch, Evidence, FalseProof, Finding, Ground, Offence, ValidatorId};

use super::{Accountability, Charge};
use crate::Rejection;
use crate::context::{Context, Effect};
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};
use crate::safety::Safety;

/// An accusation that awaits the validators' findings.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenAccusation {
    /// What is to be checked.
    pub accusation: Arc<Accusation>,
    /// Whether it holds, by each validator that has said.
    pub findings: BTreeMap<ValidatorId, bool>,
}

impl Accountability {
    /// The accusation that validators are to check now. They go one at a time, as one finding often settles the rest.
    pub fn next_accusation(&self) -> Option<&OpenAccusation> {
        self.accusations.first()
    }

    pub fn check_accusation(&self, cx: Context, epoch: Epoch, by: NodeId, evidence: &Evidence) -> Checked {
        valid_if(evidence.needs_replay(), "that evidence needs no accuser")?;
        let is_open = self.accusations.iter().any(|open| match &*open.accusation {
            Accusation::WrongTape { by: earlier, evidence: of, .. } => {
                (*earlier, of.accused()) == (by, evidence.accused())
            }
            Accusation::FalseProof(_) => false,
        });
        obsolete_if(is_open, "the node's last accusation is being checked")?;
        self.check_standing(cx, epoch, by, evidence.accused())
    }

    fn check_standing(&self, cx: Context, epoch: Epoch, by: NodeId, accused: NodeId) -> Checked {
        let has_lied = self.bond_of(cx, epoch, by).is_none_or(|bond| bond.accused_falsely);
        obsolete_if(has_lied, "the node has accused falsely before")?;
        self.check_at_stake(cx, epoch, accused)
    }

    pub fn record_accusation(&mut self, epoch: Epoch, by: NodeId, evidence: &Evidence) {
        let accusation = Arc::new(Accusation::WrongTape { epoch, by, evidence: evidence.clone() });
        self.accusations.push(OpenAccusation { accusation, findings: BTreeMap::new() });
    }

    /// Checks that the ledger took this proof, and that it would change anything if it were false.
    pub fn check_false_proof(&self, cx: Context, safety: &Safety, false_proof: &FalseProof) -> Checked<Charge> {
        let charge = Charge::new(cx.venue, false_proof)?;
        let is_dealt_with = safety.is_void(charge.attempt().slot) && self.with_bonds(cx, &charge).is_empty();
        obsolete_if(is_dealt_with, "that result is void, and its signers have nothing left to lose").map(|()| charge)
    }

    fn with_bonds(&self, cx: Context, Charge { accused, .. }: &Charge) -> Vec<NodeId> {
        accused.nodes.iter().filter(|&node| self.check_at_stake(cx, accused.epoch, node).is_ok()).collect()
    }

    pub fn check_finding(&self, cx: Context, safety: &Safety, signed: &Signed<Finding>) -> Checked {
        let Finding { validator, accusation, holds } = &signed.body;
        let signer = cx.venue.genesis.validators.get(usize::from(validator.0));
        let is_signed = signer.is_some_and(|signer| signed.verify(&cx.venue.id, &signer.key).is_ok());
        valid_if(is_signed, "the finding is not signed by that validator")?;
        match (self.accusations.iter().find(|open| open.accusation == *accusation), &**accusation) {
            (Some(open), _) => {
                obsolete_if(open.findings.contains_key(validator), "the validator has given its finding")
            }
            (None, Accusation::FalseProof(false_proof)) if *holds => {
                obsolete_if(self.discredited.contains(validator), "the validator has upheld a false accusation")?;
                self.check_false_proof(cx, safety, false_proof)?;
                let upholds_another = self.accusations.iter().any(|open| open.findings.get(validator) == Some(&true));
                early_if(upholds_another, "the validator's last accusation is being checked")
            }
            (None, _) => Err(Rejection::Obsolete("that accusation is not being checked")),
        }
    }

    pub fn record_finding(&mut self, cx: Context, safety: &mut Safety, finding: &Finding, out: &mut Vec<Effect>) {
        let &Finding { validator, ref accusation, holds } = finding;
        let at = self.accusations.iter().position(|open| open.accusation == *accusation).unwrap_or_else(|| {
            self.accusations.push(OpenAccusation { accusation: accusation.clone(), findings: BTreeMap::new() });
            self.accusations.len() - 1
        });
        let findings = &mut self.accusations[at].findings;
        findings.insert(validator, holds);
        let may_be_corrupt = cx.venue.genesis.validators.len() - cx.venue.quorum();
        if findings.values().filter(|&&found| found == holds).count() <= may_be_corrupt {
            return;
        }
        let findings = self.accusations.remove(at).findings;
        self.discredited.extend(findings.into_iter().filter(|&(_, upheld)| upheld && !holds).map(|(by, _)| by));
        match (&**accusation, holds) {
            (Accusation::WrongTape { epoch, evidence, .. }, true) => {
                self.record_evidence(cx, safety, *epoch, evidence, out)
            }
            (&Accusation::WrongTape { epoch, by, .. }, false) => {
                self.bond_mut(cx, epoch, by).into_iter().for_each(|bond| bond.accused_falsely = true);
            }
            (Accusation::FalseProof(false_proof), true) => self.record_false_proof(cx, safety, false_proof, out),
            (Accusation::FalseProof(_), false) => {}
        }
        self.prune_accusations(cx);
    }

    fn record_false_proof(
        &mut self,
        cx: Context,
        safety: &mut Safety,
        false_proof: &FalseProof,
        out: &mut Vec<Effect>,
    ) {
        let charge = Charge::new(cx.venue, false_proof).expect("it was checked when it was opened");
        safety.halt_at(cx, &charge.statement, out);
        let ground = Ground::Evidence(false_proof.id());
        for node in self.with_bonds(cx, &charge) {
            self.convict(cx, safety, (charge.accused.epoch, node), Offence::FalseProof, ground, out);
        }
    }

    /// Drops those of a wrong tape whose accused has nothing left to lose, or whose accuser is no longer believed.
    pub fn prune_accusations(&mut self, cx: Context) {
        let mut open = std::mem::take(&mut self.accusations);
        open.retain(|open| match &*open.accusation {
            Accusation::WrongTape { epoch, by, evidence } => {
                self.check_standing(cx, *epoch, *by, evidence.accused()).is_ok()
            }
            Accusation::FalseProof(_) => true,
        });
        self.accusations = open;
    }
}
