//! Gathers nodes' votes into results.

use std::collections::BTreeMap;

use qm_ledger::{Ledger, Rejection};
use qm_primitives::Digest;
use qm_protocol::SlotResult;

/// The votes so far for each claim. The caller lets in only one claim from each node for each open attempt.
#[derive(Default)]
pub(crate) struct Tallies(BTreeMap<Digest, Tally>);

struct Tally {
    /// Its outcomes and lottery are those of the first vote, and have been checked against the claim.
    result: SlotResult,
    needed: usize,
}

impl Tallies {
    pub fn add(&mut self, ledger: &Ledger, vote: SlotResult) -> Result<(), Rejection> {
        let claim = vote.claim.digest();
        if let Some(Tally { result, .. }) = self.0.get_mut(&claim) {
            ledger.check_signatures(&vote)?;
            result.signatures.extend(vote.signatures);
            result.signatures.sort_by_key(|&(node, _)| node);
            result.signatures.dedup_by_key(|&mut (node, _)| node);
        } else {
            self.0.insert(claim, Tally { needed: ledger.check_vote(&vote)?, result: vote });
        }
        Ok(())
    }

    /// The results that have enough votes.
    pub fn complete(&self) -> impl Iterator<Item = &SlotResult> {
        self.0.values().filter(|tally| tally.result.signatures.len() >= tally.needed).map(|tally| &tally.result)
    }

    /// Drops the votes for attempts that have ended.
    pub fn prune(&mut self, ledger: &Ledger) {
        self.0.retain(|_, tally| ledger.job(tally.result.claim.attempt).is_some());
    }
}
