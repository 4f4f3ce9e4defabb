//! The proofs that one result stands on: its own, and those of its tape, its sheet and its parent's tape, with each
//! join that it used. The links between results are checked by the ledger.
//!
//! Each account checks its own fingerprint. The public party's, on which the verdicts on withdrawals rest, is checked
//! here.

use std::collections::BTreeSet;
use std::sync::Arc;

use qm_ledger::{Ledger, Making, SlotRecord};
use qm_market::Slot;
use qm_mpc::{JobId, Revealed};
use qm_primitives::Digest;
use qm_proof::{Rejected, Roots, Stock};
use qm_protocol::{Venue, proof_digest};
use rayon::prelude::*;

/// All that it takes to check one result, apart from the proofs themselves.
#[derive(Clone, Debug)]
pub struct SlotProofs {
    record: SlotRecord,
    stock: Vec<StockProof>,
    nonces: Option<Revealed>,
}

#[derive(Clone, Debug)]
struct StockProof {
    stock: Stock,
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
    False { digest: Digest, subject: String, why: Rejected },
}

impl SlotProofs {
    /// `None` unless the ledger has the slot's proof.
    pub fn new(ledger: &Ledger, slot: Slot) -> Option<Self> {
        let record = ledger.slot(slot)?;
        let (attempt, roots) = (record.attempt.as_ref()?, &record.proof.as_ref()?.roots);
        let mut stock = Vec::new();
        for (id, used) in attempt.stock().zip([&roots.tape, &roots.sheet].into_iter().chain(&roots.parent)) {
            let item = ledger.stock_item(id)?;
            let (kind, mut earlier) = (item.sheet_of.map_or(Stock::Tape, |slot| Stock::Sheet(slot.0)), None);
            for making in item.makings.iter().take_while(|making| used.extends(&making.roots)) {
                stock.push(StockProof {
                    stock: kind,
                    making: making.clone(),
                    earlier: earlier.replace(making.roots.clone()),
                });
            }
        }
        let nonces = if attempt.transfers.is_empty() { None } else { ledger.nonces(slot) };
        Some(Self { record: record.clone(), stock, nonces })
    }

    /// The slot.
    pub fn slot(&self) -> Slot {
        self.record.slot
    }

    /// The hash of the slot's own proof.
    pub fn slot_digest(&self) -> Digest {
        self.record.proof.as_ref().map(|proof| proof.digest).unwrap_or_default()
    }

    /// The hashes of all its proofs, its own first.
    pub fn digests(&self) -> impl Iterator<Item = Digest> {
        std::iter::once(self.slot_digest()).chain(self.stock.iter().map(|it| it.making.proof))
    }

    /// The makings and joins that it stands on.
    pub fn makings(&self) -> impl Iterator<Item = JobId> {
        self.stock.iter().map(|it| it.making.job)
    }

    /// Leaves out those that have been checked for an earlier slot. They go by job: a proof's hash is only the nodes'
    /// word, and a false tape could name that of a true one.
    pub fn skip(&mut self, checked: &BTreeSet<JobId>) {
        self.stock.retain(|it| !checked.contains(&it.making.job));
    }

    /// Checks every proof that `fetch` can give. A false one is reported before a missing one.
    pub fn verify(
        &self,
        venue: &Venue,
        fetch: impl Fn(&Digest) -> Option<Arc<Vec<u8>>> + Sync,
    ) -> Result<(), ProofError> {
        let setting = venue.setting();
        let check = |digest: Digest, subject: String, verify: &dyn Fn(&[u8]) -> Result<(), Rejected>| {
            let bytes = fetch(&digest).ok_or(ProofError::Missing(digest))?;
            if proof_digest(&bytes) != digest {
                return Err(ProofError::Damaged(digest));
            }
            verify(&bytes).map_err(|why| ProofError::False { digest, subject, why })
        };
        let of_stock = |StockProof { stock, making, earlier }: &StockProof| {
            let Making { job, crew, roots, proof } = making;
            let subject = format!("the {} of job {}", if *stock == Stock::Tape { "tape" } else { "sheet" }, job.0);
            check(*proof, subject, &|bytes| match earlier {
                None => setting.verify_making(*stock, *job, roots, bytes),
                Some(earlier) => setting.verify_join(*stock, *job, *crew, earlier, roots, bytes),
            })
        };
        let of_slot = || {
            check(self.slot_digest(), "the slot".to_owned(), &|bytes| {
                let (inputs, proof) =
                    self.record.proof_inputs(venue).zip(self.record.proof.as_ref()).ok_or(Rejected::Statement)?;
                setting.verify_slot(&inputs.statement(), &proof.commitments, bytes)
            })
        };
        let verdicts = self.nonces.as_ref().zip(self.record.proof.as_ref()).map(|(nonces, proof)| {
            let verify = |bytes: &[u8]| setting.verify_public_outcome(&proof.commitments, nonces, bytes);
            check(proof.digest, "the slot's verdicts on transfers".to_owned(), &verify)
        });
        let (slot, stock): (_, Vec<_>) = rayon::join(of_slot, || self.stock.par_iter().map(of_stock).collect());
        let errors = stock.into_iter().chain(verdicts).chain([slot]).filter_map(Result::err);
        errors.min_by_key(|error| matches!(error, ProofError::Missing(_))).map_or(Ok(()), Err)
    }
}
