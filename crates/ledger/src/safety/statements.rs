//! What the proofs of one result are about, and checking them.
//!
//! A result stands on its own proof, and on those of its tape, its sheet and its parent's tape, with each join that it
//! used. The ledger checks none of them. It takes each on its signers' word, checks that neighbours link, and puts the
//! hash of the whole [`ProvedResult`] in a header. That is what makes a false proof evidence.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::{JobId, PairKeys, Purpose, Reveal, Revealed};
use qm_primitives::{Digest, NodeSet, encode};
use qm_proof::{Rejected, Roots, Stock};
use qm_protocol::{Certificate, Epoch, FalseProof, Pad, SlotResult, Venue, proof_digest};
use rayon::prelude::*;

use super::Safety;
use crate::context::Context;
use crate::{Attempt, Making, ProofInputs, ProofRecord, StockItem};

/// The nodes that gave the ledger a proof's hash, each over its own signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signers {
    /// The committee that they sit on.
    pub epoch: Epoch,
    /// Their seats. A member of the crew that said nothing, or something else, is not among them.
    pub nodes: NodeSet,
}

/// All that it takes to check one result, apart from the proofs themselves.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvedResult {
    attempt: Arc<Attempt>,
    result: Arc<SlotResult>,
    proof: ProofRecord,
    stock: Vec<StockProof>,
    /// What the slot's nonces are checked against.
    keys: Option<PairKeys>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct StockProof {
    item: JobId,
    pad: Option<Pad>,
    making: Making,
    /// For a join, the commitments before it.
    earlier: Option<Roots>,
}

/// Why a result is not shown to be right.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ProofError {
    #[error("the proof {0} is missing")]
    Missing(Digest),
    #[error("what is filed as the proof {0} has another hash")]
    Damaged(Digest),
    #[error("the proof {digest} of {subject} is false: {why}")]
    False { job: JobId, digest: Digest, subject: String, why: Rejected },
}

impl Safety {
    /// A slot's statement, once it has its proof and for as long as it is kept.
    pub fn proved(&self, cx: Context, slot: Slot) -> Option<ProvedResult> {
        let record = self.slot(slot)?;
        let (attempt, result, proof) = (record.attempt.clone()?, record.result.clone()?, record.proof.clone()?);
        let mut stock = Vec::new();
        let used = [&proof.roots.tape, &proof.roots.sheet].into_iter().chain(&proof.roots.parent);
        for (id, used) in attempt.stock().zip(used) {
            let (item, mut earlier) = (self.stock_item(id)?, None);
            for making in item.makings.iter().take_while(|making| used.extends(&making.roots)) {
                let earlier = earlier.replace(making.roots.clone());
                stock.push(StockProof { item: id, pad: item.pad, making: making.clone(), earlier });
            }
        }
        let keys = cx.registry.epoch(attempt.epoch).and_then(|record| record.keys.clone());
        Some(ProvedResult { attempt, result, proof, stock, keys })
    }
}

impl ProvedResult {
    /// The hash that [`Bulletin::Proved`](qm_protocol::Bulletin::Proved) names.
    pub fn digest(&self) -> Digest {
        Digest::of("quillmark proved result", self)
    }

    /// What was run.
    pub fn attempt(&self) -> &Arc<Attempt> {
        &self.attempt
    }

    /// The tape of the balances that it started from, which has been opened so many times.
    pub(super) fn parent_tape(&self, openings: u8) -> Option<StockItem> {
        let (tape, slot) = self.attempt.parent.tape.zip(self.attempt.parent.slot)?;
        let making = self.stock.iter().find(|stock| stock.item == tape.1).map(|stock| &stock.making);
        let first_roots = making.map(|making| &making.roots).or(self.proof.roots.parent.as_ref())?;
        Some(StockItem::spent(tape, slot, first_roots.clone(), openings, self.proof.commitments.parent_state))
    }

    /// The job that made each of its proofs, the proof's hash, and its signers. The slot's own comes first.
    pub fn proofs(&self) -> impl Iterator<Item = (JobId, Digest, Signers)> {
        let stock = self.stock.iter().map(|StockProof { making, .. }| (making.job, making.proof, making.signers));
        [(self.proof.job, self.proof.digest, self.proof.signers)].into_iter().chain(stock)
    }

    /// The slot's nonces, if these reveals give all of them.
    pub fn nonces(&self, reveals: &[Reveal]) -> Option<Revealed> {
        Revealed::from_reveals(self.keys.as_ref()?, Purpose::Nonce(self.attempt.tape), reveals).ok()
    }

    /// Checks every proof that `fetch` can give, but those of the jobs in `checked`. They go by job, as a false tape
    /// could name the hash of a true one. With the `nonces` it also checks the public party's fingerprint, on which the
    /// verdicts on transfers rest. A false proof is reported before a missing one.
    pub fn verify(
        &self,
        venue: &Venue,
        checked: &BTreeSet<JobId>,
        nonces: Option<&Revealed>,
        fetch: impl Fn(&Digest) -> Option<Arc<Vec<u8>>> + Sync,
    ) -> Result<(), ProofError> {
        let proofs =
            self.proofs().filter(|(job, ..)| !checked.contains(job)).map(|(job, digest, _)| (job, digest, None));
        let checks =
            Vec::from_iter(proofs.chain(nonces.map(|nonces| (self.proof.job, self.proof.digest, Some(nonces)))));
        let check = |(job, digest, nonces)| {
            let bytes = fetch(&digest).ok_or(ProofError::Missing(digest))?;
            if proof_digest(&bytes) != digest {
                return Err(ProofError::Damaged(digest));
            }
            self.verify_one(venue, job, nonces, &bytes)
        };
        let errors: Vec<_> = checks.into_par_iter().filter_map(|one| check(one).err()).collect();
        errors.into_iter().min_by_key(|error| !matches!(error, ProofError::False { .. })).map_or(Ok(()), Err)
    }

    /// Checks that `bytes` prove what `job` was to, or with the `nonces`, the public party's fingerprint in them.
    pub(crate) fn verify_one(
        &self,
        venue: &Venue,
        job: JobId,
        nonces: Option<&Revealed>,
        bytes: &[u8],
    ) -> Result<(), ProofError> {
        let (setting, commitments) = (venue.setting_of(self.attempt.tape), &self.proof.commitments);
        let (subject, outcome) = match (self.stock.iter().find(|stock| stock.making.job == job), nonces) {
            (Some(StockProof { item, pad, making, earlier }), _) => {
                let setting = venue.setting_of(*item);
                let (name, stock) = pad.map_or(("tape", Stock::Tape), |pad| ("sheet", Stock::Sheet(pad.0)));
                let outcome = match earlier {
                    None => setting.verify_making(stock, job, &making.roots, bytes),
                    Some(earlier) => setting.verify_join(stock, job, making.crew, earlier, &making.roots, bytes),
                };
                (format!("the {name} of job {}", job.0), outcome)
            }
            (None, Some(nonces)) => (
                "the slot's verdicts on transfers".to_owned(),
                setting.verify_public_outcome(commitments, nonces, bytes),
            ),
            (None, None) => {
                let (place, roots) = ((self.proof.job, self.proof.provers), &self.proof.roots);
                let inputs =
                    ProofInputs::new(venue, place, &self.attempt, &self.result, roots).ok_or(Rejected::Statement);
                (
                    "the slot".to_owned(),
                    inputs.and_then(|inputs| setting.verify_slot(&inputs.statement(), commitments, bytes)),
                )
            }
        };
        outcome.map_err(|why| ProofError::False { job, digest: proof_digest(bytes), subject, why })
    }

    /// The evidence, if `error` says that a proof is false. `certificate` is of the header that announced the result as
    /// proved, and `reveals` are the slot's nonces, as far as they are out.
    pub fn accuse(
        &self,
        certificate: &Certificate,
        error: &ProofError,
        reveals: &[Reveal],
        fetch: impl Fn(&Digest) -> Option<Arc<Vec<u8>>>,
    ) -> Option<FalseProof> {
        let ProofError::False { job, digest, why, .. } = error else { return None };
        let nonces = if *why == Rejected::PublicOutcome { reveals.to_vec() } else { Vec::new() };
        let (certificate, statement) = (certificate.clone(), Arc::new(encode(self)));
        Some(FalseProof { certificate, statement, job: *job, proof: fetch(digest)?, nonces })
    }
}
