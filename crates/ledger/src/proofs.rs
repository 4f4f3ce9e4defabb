//! Proving results.
//!
//! Every slot proof is made by a triple that has committed to the tape, the sheet and the parent's tape. All three
//! report it, so an honest node has checked it. Proofs may be recorded in any order. Each names the commitment to the
//! state that it starts from and to the one that it leaves, and the ledger holds neighbours to the same one.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::{Crew, JobId};
use qm_primitives::{Digest, NodeSet, SMALL_CREW, Time};
use qm_proof::{Roots, SlotCommitments};
use qm_protocol::{Bulletin, Task};

use crate::rejection::{Checked, valid_if};
use crate::{Attempt, Ledger, OpenJob};

/// With this many proofs under way, the next goes to whichever triple has least to do.
const SHARED_FROM: usize = 2;

/// The commitments that a slot proof is about.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProofRoots {
    /// To the attempt's tape.
    pub tape: Roots,
    /// To its sheet.
    pub sheet: Roots,
    /// To its parent's tape, unless it started from the opening balances.
    pub parent: Option<Roots>,
}

/// A recorded slot proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProofRecord {
    /// The job that made it.
    pub job: JobId,
    /// The triple that made it, and keeps it.
    pub provers: NodeSet,
    /// What it is about.
    pub roots: Arc<ProofRoots>,
    /// What links it to its neighbours, and to each party.
    pub commitments: SlotCommitments,
    /// Its hash.
    pub digest: Digest,
    /// When it was recorded.
    pub at: Time,
}

impl Ledger {
    /// How many final results still lack their proofs or their nonces.
    pub fn backlog(&self) -> usize {
        self.slots().filter(|record| record.is_in_backlog()).count()
    }

    /// The nodes that could prove an attempt.
    pub(crate) fn provers(&self, attempt: &Attempt) -> NodeSet {
        attempt.stock().fold(self.holders(attempt), |provers, item| provers & self.makers_of(item))
    }

    /// Whether every triple that could prove an attempt now has been at fault, if there is one at all.
    pub(crate) fn lacks_provers(&self, attempt: &Attempt) -> bool {
        let provers = self.provers(attempt) & self.answering(attempt.epoch);
        provers.subsets(SMALL_CREW).all(|triple| self.state.crews.strikes(triple) > 0)
    }

    pub(crate) fn open_proofs(&mut self) {
        let unproved = self.slots().filter(|record| record.is_settled() && record.proof.is_none());
        for slot in Vec::from_iter(unproved.map(|record| record.slot)) {
            let proving = self.jobs().filter(|work| matches!(work.job.task, Task::Prove(_) | Task::Rerun(_)));
            let busy: Vec<_> = proving.map(|work| work.job.slot).filter(|&it| it < self.state.next_verdict).collect();
            if busy.len() >= self.proof_ration() || self.state.time < self.state.crews.rest_until {
                return;
            }
            let Some(attempt) = self.slot(slot).and_then(|record| record.attempt.as_ref()) else { continue };
            let needs_rerun = self.slot(slot).is_some_and(|record| record.words_lost);
            if busy.contains(&slot) || !(needs_rerun || attempt.stock().all(|item| self.can_be_opened(item))) {
                continue;
            }
            let provers = self.provers(attempt) & self.answering(attempt.epoch);
            if let Some(triple) = self.triple_to_prove(slot, provers) {
                self.open_proof(slot, triple);
            }
        }
    }

    /// The same triple makes every proof while it keeps up, so that each node's traffic is the same in every slot. Once
    /// proofs overlap or runs are behind they are shared out, or those three would slow everything to their own pace.
    fn triple_to_prove(&self, slot: Slot, from: NodeSet) -> Option<NodeSet> {
        let proving = self.jobs().filter(|work| matches!(work.job.task, Task::Prove(_)));
        // Without the last proof, ties would always go to the same seats.
        let last = self.slots().rev().find_map(|record| record.proof.as_ref()).map(|proof| proof.provers);
        let load = |triple: NodeSet| {
            let busy: usize = proving.clone().map(|work| (work.job.crew.members & triple).len()).sum();
            busy * (SMALL_CREW + 1) + last.map_or(0, |last| (last & triple).len())
        };
        let crews = &self.state.crews;
        let is_retry = self.failed_jobs().any(|failed| failed.work.job.task == Task::Prove(slot));
        if proving.clone().count() < SHARED_FROM && !self.is_behind() {
            crews.triple(from, |_| true)
        } else if is_retry {
            crews.least_suspect(from.subsets(SMALL_CREW), load)
        } else {
            crews.forgiving(self.state.time).least_suspect(from.subsets(SMALL_CREW), load)
        }
    }

    /// Opens the proof of a slot's result, or first its rerun if the words are lost.
    pub(crate) fn open_proof(&mut self, slot: Slot, triple: NodeSet) {
        let Some(record) = self.slot(slot) else { return };
        let (Some(attempt), result) = (record.attempt.clone(), record.result.clone()) else { return };
        let task = if record.words_lost { Task::Rerun(slot) } else { Task::Prove(slot) };
        let roots_of = |item| self.stock_item(item).map(|item| item.roots.clone());
        let parent = attempt.parent.tape.and_then(|(_, tape)| roots_of(tape));
        let roots = roots_of(attempt.tape).zip(roots_of(attempt.sheet));
        self.state.crews.keep(triple);
        let work = self.open_job(attempt.epoch, task, Crew::whole(triple));
        work.roots = roots.map(|(tape, sheet)| Arc::new(ProofRoots { tape, sheet, parent }));
        (work.attempt, work.result) = (Some(attempt), result);
    }

    pub(crate) fn record_words_lost(&mut self, slot: Slot) {
        self.state.slots.entry(slot).and_modify(|record| record.words_lost = true);
    }

    pub(crate) fn record_rerun(&mut self, slot: Slot) {
        self.state.slots.entry(slot).and_modify(|record| (record.words_lost, record.was_rerun) = (false, true));
    }

    pub(crate) fn check_proof(&self, work: &OpenJob, claim: &Digest, commitments: &SlotCommitments) -> Checked {
        valid_if(work.result.as_ref().is_some_and(|it| it.claim.digest() == *claim), "the proof is of another claim")?;
        let linked = work.attempt.as_ref().is_some_and(|attempt| {
            let fits = |tape, root| self.stock_item(tape).is_some_and(|it| it.state_root.is_none_or(|it| it == root));
            let follows = match (attempt.parent.tape, commitments.parent_state) {
                (Some((_, tape)), Some(root)) => fits(tape, root),
                (tape, root) => tape.is_none() && root.is_none(),
            };
            follows && fits(attempt.tape, commitments.state)
        });
        valid_if(linked, "the proof does not link to those of its neighbours")
    }

    pub(crate) fn record_proof(&mut self, work: &OpenJob, commitments: SlotCommitments, digest: Digest) {
        let (Some(attempt), Some(roots)) = (&work.attempt, work.roots.clone()) else { return };
        let parent = attempt.parent.tape.map(|(_, tape)| tape).zip(commitments.parent_state);
        for (tape, root) in parent.into_iter().chain([(attempt.tape, commitments.state)]) {
            self.state.stock.entry(tape).and_modify(|item| item.state_root = Some(root));
        }
        let (slot, job, provers) = (attempt.slot, work.job.id, work.job.crew.members);
        let proof = ProofRecord { job, provers, roots, commitments, digest, at: self.state.time };
        self.state.slots.entry(slot).and_modify(|record| record.proof = Some(proof));
        if slot < self.state.next_verdict {
            self.announce_proof(slot);
        } else {
            self.state.pace.note(attempt.crew.mode, self.since(attempt.opened));
            self.settle_in_order();
        }
    }

    /// Nobody is told of a candidate's proof before its verdict: it shows nothing if an earlier candidate fails.
    pub(crate) fn announce_proof(&mut self, slot: Slot) {
        if let Some(&ProofRecord { digest, commitments, .. }) = self.slot(slot).and_then(|it| it.proof.as_ref()) {
            self.bulletins.push(Bulletin::Proved { slot, proof: digest, commitments });
        }
    }
}
