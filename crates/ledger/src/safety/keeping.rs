//! Proofs that wait for the validators' disks.
//!
//! A proof that has been recorded is never made again, so it must by then be on more than its three provers' disks. Other
//! nodes take copies, but while under five reach each other there may be none. The job then stays open after its last report,
//! until a quorum of validators has signed that it keeps the proof. A candidate's always does.

use std::collections::BTreeSet;

use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{Digest, NodeSet, Signed};
use qm_protocol::{KeptProof, Product, ValidatorId};

use super::Safety;
use crate::OpenJob;
use crate::context::{Context, Effect};
use crate::rejection::{Checked, Rejection, obsolete_if, valid_if};

/// A proof that all three provers have reported, and that validators are to fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScarceProof<'a> {
    /// The job that made it.
    pub job: JobId,
    /// The slot that it proves.
    pub slot: Slot,
    /// Its hash.
    pub digest: Digest,
    /// Who have it.
    pub provers: NodeSet,
    /// The validators that have signed for it so far.
    pub keepers: &'a BTreeSet<ValidatorId>,
}

impl OpenJob {
    /// Its proof, if that lacks only the validators' word.
    pub fn scarce_proof(&self) -> Option<ScarceProof<'_>> {
        let keepers = self.keepers.as_ref()?;
        let (&Product::Proof { proof: digest, .. }, provers) = self.product()? else { return None };
        Some(ScarceProof { job: self.job.id, slot: self.job.slot, digest, provers, keepers })
    }
}

impl Safety {
    pub fn check_kept(&self, cx: Context, signed: &Signed<KeptProof>) -> Checked {
        let KeptProof { validator, job, proof } = signed.body;
        let signer = cx.venue.genesis.validators.get(usize::from(validator.0));
        let is_signed = signer.is_some_and(|signer| signed.verify(&cx.venue.id, &signer.key).is_ok());
        valid_if(is_signed, "the word is not signed by that validator")?;
        let awaited = self.known_job(job)?.scarce_proof().ok_or(Rejection::Early("that job has no proof to keep"))?;
        valid_if(awaited.digest == proof, "that is not the job's proof")?;
        obsolete_if(awaited.keepers.contains(&validator), "the validator has given its word")
    }

    pub fn record_kept(&mut self, cx: Context, kept: &KeptProof, out: &mut Vec<Effect>) {
        let keepers = self.jobs.get_mut(&kept.job).and_then(|work| work.keepers.as_mut());
        let keepers = keepers.expect("the word was checked");
        keepers.insert(kept.validator);
        if keepers.len() >= cx.venue.quorum() {
            self.finish(cx, kept.job, out);
        }
    }
}
