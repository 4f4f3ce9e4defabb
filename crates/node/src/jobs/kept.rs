//! What a making leaves in memory for the run and the proofs that will use its tape or sheet.
//!
//! All of it can be worked out again from the keys, and is after a restart. Most is small, and costs much for its
//! size: about 10 MB a slot at 40,000 traders. A tape's own shares are over ten times that, so only some are kept.

use std::collections::BTreeMap;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_mpc::{JobId, OutcomeShares, Shares, Tape};
use qm_proof::Leaves;

/// The most memory for tapes' shares. Those that do not fit are expanded again before their runs.
const TAPES_BYTES: usize = 2 << 30;

/// What is kept of one tape or sheet.
#[derive(Default)]
pub(crate) struct Keepsake {
    pub leaves: Vec<Leaves>,
    pub outcomes: Option<Arc<OutcomeShares>>,
    pub pads: Option<Arc<Shares>>,
    pub tape: Option<Tape>,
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

    pub fn take_tape(&mut self, tape: JobId) -> Option<Tape> {
        self.0.get_mut(&tape)?.tape.take()
    }

    /// Gives up what the ledger has no more use for, and the newest tapes that there is no room for.
    pub fn sweep(&mut self, ledger: &Ledger) -> Vec<(JobId, Keepsake)> {
        let is_spent = |&id: &JobId, _: &mut Keepsake| ledger.stock_item(id).is_none() && ledger.job(id).is_none();
        let mut spare = Vec::from_iter(self.0.extract_if(.., is_spent));
        // All tapes are of one size.
        let room = self.0.values().find_map(|it| it.tape.as_ref()).map_or(0, |tape| TAPES_BYTES / tape.bytes().max(1));
        let excess = self.0.iter_mut().filter(|(_, it)| it.tape.is_some()).skip(room);
        spare.extend(excess.map(|(&id, it)| (id, Keepsake { tape: it.tape.take(), ..Keepsake::default() })));
        spare
    }
}
