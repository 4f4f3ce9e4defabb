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

use super::Accountability;
use crate::Rejection;
use crate::context::{Context, Effect};
use crate::rejection::{Checked, obsolete_if, valid_if};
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
        let mut open = self.accusations.iter().map(|it| (it.accusation.by, it.accusation.evidence.accused()));
        obsolete_if(open.any(|it| it == (by, evidence.accused())), "the node's last accusation is being checked")?;
        self.check_standing(cx, epoch, by, evidence.accused())
    }

    fn check_standing(&self, cx: Context, epoch: Epoch, by: NodeId, accused: NodeId) -> Checked {
        let has_lied = self.bond_of(cx, epoch, by).is_none_or(|bond| bond.accused_falsely);
        obsolete_if(has_lied, "the node has accused falsely before")?;
        self.check_at_stake(cx, epoch, accused)
    }

    pub fn record_accusation(&mut self, epoch: Epoch, by: NodeId, evidence: &Evidence) {
        let accusation = Arc::new(Accusation { epoch, by, evidence: evidence.clone() });
        self.accusations.push(OpenAccusation { accusation, findings: BTreeMap::new() });
    }

    pub fn check_finding(&self, cx: Context, signed: &Signed<Finding>) -> Checked {
        let Finding { validator, accusation, .. } = &signed.body;
        let signer = cx.venue.genesis.validators.get(usize::from(validator.0));
        let is_signed = signer.is_some_and(|signer| signed.verify(&cx.venue.id, &signer.key).is_ok());
        valid_if(is_signed, "the finding is not signed by that validator")?;
        let open = self.next_accusation().filter(|open| open.accusation == *accusation);
        let open = open.ok_or(Rejection::Obsolete("that accusation is not being checked"))?;
        obsolete_if(open.findings.contains_key(validator), "the validator has given its finding")
    }

    pub fn record_finding(
        &mut self,
        cx: Context,
        safety: &Safety,
        &Finding { validator, ref accusation, holds }: &Finding,
        out: &mut Vec<Effect>,
    ) {
        let may_be_corrupt = cx.venue.genesis.validators.len() - cx.venue.quorum();
        let Some(open) = self.accusations.first_mut() else { return };
        open.findings.insert(validator, holds);
        if open.findings.values().filter(|&&found| found == holds).count() <= may_be_corrupt {
            return;
        }
        if holds {
            self.record_evidence(cx, safety, accusation.epoch, &accusation.evidence, out);
        } else {
            if let Some(bond) = self.bond_mut(cx, accusation.epoch, accusation.by) {
                bond.accused_falsely = true;
            }
            self.prune_accusations(cx);
        }
    }

    /// Drops those whose accused has nothing left to lose, or whose accuser is no longer believed.
    pub fn prune_accusations(&mut self, cx: Context) {
        let mut open = std::mem::take(&mut self.accusations);
        open.retain(|OpenAccusation { accusation: it, .. }| {
            self.check_standing(cx, it.epoch, it.by, it.evidence.accused()).is_ok()
        });
        self.accusations = open;
    }
}
