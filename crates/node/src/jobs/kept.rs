//! What a making leaves in memory for the run and the proofs that will use its tape or sheet.
//!
//! All of it can be worked out again from the keys, and is after a restart. It is the part that costs the most for its
//! size: about 10 MB a slot at 40,000 traders, where a whole tape's shares would be over 40.

use std::collections::BTreeMap;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_mpc::{JobId, OutcomeShares, Shares};
use qm_proof::Leaves;

/// What is kept of one tape or sheet.
#[derive(Default)]
pub(crate) struct Keepsake {
    pub leaves: Vec<Leaves>,
    pub outcomes: Option<Arc<OutcomeShares>>,
    pub pads: Option<Arc<Shares>>,
}

/// By the job that made the tape or sheet. The ledger's stock bounds it.
#[derive(Default)]
pub(super) struct Kept(BTreeMap<JobId, Keepsake>);

impl Kept {
    /// What a join leaves does not replace what the making did.
    pub fn insert(&mut self, item: JobId, keepsake: Keepsake) {
        self.0.entry(item).or_insert(keepsake);
    }

    pub fn leaves(&self, items: impl IntoIterator<Item = JobId>) -> Vec<Leaves> {
        items.into_iter().filter_map(|item| self.0.get(&item)).flat_map(|it| it.leaves.clone()).collect()
    }

    pub fn outcomes(&self, tape: JobId) -> Option<Arc<OutcomeShares>> {
        self.0.get(&tape)?.outcomes.clone()
    }

    pub fn pads(&self, sheet: JobId) -> Option<Arc<Shares>> {
        self.0.get(&sheet)?.pads.clone()
    }

    /// Gives up what the ledger has no more use for.
    pub fn sweep(&mut self, ledger: &Ledger) -> Vec<(JobId, Keepsake)> {
        self.0.extract_if(.., |&id, _| ledger.stock_item(id).is_none() && ledger.job(id).is_none()).collect()
    }
}
