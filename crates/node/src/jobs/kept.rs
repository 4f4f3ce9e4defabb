//! What a making leaves in memory for the run and the proofs that will use its tape or sheet.
//!
//! All of it can be worked out again from the keys, and is after a restart. Most is small, and costs much for its
//! size: about 10 MB a slot at 40,000 traders. A tape's own shares are over ten times that, so only the newest are kept.

use std::collections::BTreeMap;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_mpc::{JobId, OutcomeShares, Shares, Tape};
use qm_primitives::Digest;
use qm_proof::Leaves;

/// Of so many tapes the shares are kept. Runs take the newest first, and any other is expanded again.
const MOST_TAPES: usize = 2;
/// The most tapes and sheets of which anything is kept: the largest working stock, and those of the longest backlog.
const MOST_ITEMS: usize = 1280;

/// What is kept of one tape or sheet.
#[derive(Default)]
pub(crate) struct Keepsake {
    pub leaves: Vec<Leaves>,
    pub outcomes: Option<Arc<OutcomeShares>>,
    pub pads: Option<Arc<Shares>>,
    /// With the hash of its words.
    pub tape: Option<(Digest, Tape)>,
}

/// By the job that made the tape or sheet.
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

    /// A tape, if it has these `words`. This node's own making may have gone otherwise than the ledger has it.
    pub fn take_tape(&mut self, tape: JobId, words: Digest) -> Option<Tape> {
        self.0.get_mut(&tape)?.tape.take_if(|(made, _)| *made == words).map(|(_, tape)| tape)
    }

    /// Gives up what the ledger has no more use for, or has set aside, and the newest that there is no room for.
    pub fn sweep(&mut self, ledger: &Ledger) -> Vec<(JobId, Keepsake)> {
        let is_spent = |&id: &JobId, _: &mut Keepsake| {
            ledger.reserve().get(id).is_some() || ledger.stock_item(id).is_none() && ledger.job(id).is_none()
        };
        let mut spare = Vec::from_iter(self.0.extract_if(.., is_spent));
        spare.extend(self.shed_items());
        spare.extend(self.shed_tapes());
        spare
    }

    fn shed_items(&mut self) -> impl Iterator<Item = (JobId, Keepsake)> {
        (MOST_ITEMS..self.0.len()).filter_map(|_| self.0.pop_last())
    }

    fn shed_tapes(&mut self) -> impl Iterator<Item = (JobId, Keepsake)> {
        let older = self.0.iter_mut().rev().filter(|(_, it)| it.tape.is_some()).skip(MOST_TAPES);
        older.map(|(&id, it)| (id, Keepsake { tape: it.tape.take(), ..Keepsake::default() }))
    }
}

#[cfg(test)]
mod tests {
    use qm_circuit::toy;
    use qm_mpc::testing::Dealer;
    use qm_primitives::{NodeId, NodeSet};
    use qm_proof::Params;
    use qm_proof::testing::World;

    use super::*;

    fn tape() -> Tape {
        let circuit = Arc::new(toy::circuit(1));
        let world = World::new(Dealer::new(0, circuit.parties), circuit, Params::toy());
        world.expand(NodeId::new(0).unwrap(), &world.make_tape(NodeSet::ALL).unwrap())
    }

    #[test]
    fn of_an_hours_stock_only_the_oldest_items_stay_in_memory() {
        let mut kept = Kept::default();
        for id in 0..7200 {
            kept.insert(JobId(id), Keepsake { pads: Some(Arc::default()), ..Keepsake::default() });
        }
        assert_eq!(kept.shed_items().count(), 7200 - MOST_ITEMS);
        assert!((0..7200).filter(|&id| kept.pads(JobId(id)).is_some()).eq(0..MOST_ITEMS as u64));
    }

    #[test]
    fn the_newest_tapes_are_kept_and_each_is_given_once_and_only_for_its_own_words() {
        let (mut kept, words) = (Kept::default(), Digest([1; 32]));
        for id in (0..4).map(JobId) {
            kept.insert(
                id,
                Keepsake { tape: Some((words, tape())), pads: Some(Arc::default()), ..Keepsake::default() },
            );
        }
        kept.insert(JobId(4), Keepsake::default());
        let shed = Vec::from_iter(kept.shed_tapes().map(|(id, it)| (id.0, it.tape.is_some())));
        assert_eq!(shed, [(1, true), (0, true)]);
        assert!(kept.pads(JobId(1)).is_some(), "only the tape's shares go");
        assert!(kept.take_tape(JobId(2), Digest::default()).is_none());
        let given = [0, 1, 2, 2, 3].map(|id| kept.take_tape(JobId(id), words).is_some());
        assert_eq!(given, [false, false, true, false, true]);
    }
}
