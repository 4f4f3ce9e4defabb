//! Evidence of a wrong tape message, which takes seconds to check, and so is never checked inside a block.
//!
//! A node brings it over its own signature, and it waits in the state. Each validator replays the making in the
//! background, and puts its **finding** on the ledger. The ledger acts when so many agree that one of them is honest.
//! Then the accused loses its bond, or else the accuser loses the right to accuse. So each operator can cause two
//! replays in its life. Followers replay nothing, and anyone can still check the evidence from its file.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{NodeId, Signed};
use qm_protocol::{Accusation, Epoch, Evidence, Finding, ValidatorId};

use crate::rejection::{Checked, obsolete_if, valid_if};
use crate::{Ledger, Rejection};

/// An accusation that awaits the validators' findings.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenAccusation {
    /// What is to be checked.
    pub accusation: Arc<Accusation>,
    /// Whether it holds, by each validator that has said.
    pub findings: BTreeMap<ValidatorId, bool>,
}

impl Ledger {
    /// The accusation that validators are to check now. They go one at a time, as one finding often settles the rest.
    pub fn next_accusation(&self) -> Option<&OpenAccusation> {
        self.state.accusations.first()
    }

    pub(crate) fn check_accusation(&self, epoch: Epoch, by: NodeId, evidence: &Evidence) -> Checked {
        valid_if(evidence.needs_replay(), "that evidence needs no accuser")?;
        let mut open = self.state.accusations.iter().map(|it| (it.accusation.by, it.accusation.evidence.accused()));
        obsolete_if(open.any(|it| it == (by, evidence.accused())), "the node's last accusation is being checked")?;
        self.check_standing(epoch, by, evidence.accused())
    }

    fn check_standing(&self, epoch: Epoch, by: NodeId, accused: NodeId) -> Checked {
        let has_lied = self.bond_of(epoch, by).is_none_or(|bond| bond.accused_falsely);
        obsolete_if(has_lied, "the node has accused falsely before")?;
        self.check_at_stake(epoch, accused)
    }

    pub(crate) fn record_accusation(&mut self, epoch: Epoch, by: NodeId, evidence: &Evidence) {
        let accusation = Arc::new(Accusation { epoch, by, evidence: evidence.clone() });
        self.state.accusations.push(OpenAccusation { accusation, findings: BTreeMap::new() });
    }

    pub(crate) fn check_finding(&self, signed: &Signed<Finding>) -> Checked {
        let Finding { validator, accusation, .. } = &signed.body;
        let signer = self.venue.genesis.validators.get(usize::from(validator.0));
        let is_signed = signer.is_some_and(|signer| signed.verify(&self.venue.id, &signer.key).is_ok());
        valid_if(is_signed, "the finding is not signed by that validator")?;
        let open = self.next_accusation().filter(|open| open.accusation == *accusation);
        let open = open.ok_or(Rejection::Obsolete("that accusation is not being checked"))?;
        obsolete_if(open.findings.contains_key(validator), "the validator has given its finding")
    }

    pub(crate) fn record_finding(&mut self, &Finding { validator, ref accusation, holds }: &Finding) {
        let may_be_corrupt = self.venue.genesis.validators.len() - self.venue.quorum();
        let Some(open) = self.state.accusations.first_mut() else { return };
        open.findings.insert(validator, holds);
        if open.findings.values().filter(|&&found| found == holds).count() <= may_be_corrupt {
            return;
        }
        if holds {
            self.record_evidence(accusation.epoch, &accusation.evidence);
        } else {
            if let Some(bond) = self.bond_mut(accusation.epoch, accusation.by) {
                bond.accused_falsely = true;
            }
            self.prune_accusations();
        }
    }

    /// Drops those whose accused has nothing left to lose, or whose accuser is no longer believed.
    pub(crate) fn prune_accusations(&mut self) {
        let mut open = std::mem::take(&mut self.state.accusations);
        open.retain(|OpenAccusation { accusation: it, .. }| {
            self.check_standing(it.epoch, it.by, it.evidence.accused()).is_ok()
        });
        self.state.accusations = open;
    }
}
