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

use super::{Safety, Signers};
use crate::context::{Context, Effect};
use crate::rejection::{Checked, valid_if};
use crate::{Attempt, OpenJob, Rejection};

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
    /// Who gave that hash: the provers, or those who finished the proof for them.
    pub signers: Signers,
    /// When it was recorded.
    pub at: Time,
}

impl Safety {
    /// How many final results still lack their proofs or their nonces.
    pub fn backlog(&self) -> usize {
        self.slots().filter(|record| record.is_in_backlog()).count()
    }

    /// The nodes that could prove an attempt.
    pub fn provers(&self, cx: Context, attempt: &Attempt) -> NodeSet {
        attempt
            .stock()
            .fold(cx.members(self.working_epoch(cx, attempt.epoch)), |provers, item| provers & self.makers_of(item))
    }

    /// The attempts whose results are final, and whose proofs can be started now, oldest first.
    pub fn provable(&self, cx: Context) -> impl Iterator<Item = &Attempt> {
        let is_in_hand = |slot| self.jobs().any(|work| [Task::Prove(slot), Task::Rerun(slot)].contains(&work.job.task));
        let unproved = self.slots().filter(move |it| it.is_settled() && it.proof.is_none() && !is_in_hand(it.slot));
        unproved.filter_map(move |record| {
            let attempt = record.attempt.as_deref()?;
            // A reserve is not risked on a committee that may be too few to salvage the proof, if a fuller one is coming.
            let must_wait =
                cx.registry.is_fuller(cx.registry.latest_epoch().epoch, self.working_epoch(cx, attempt.epoch));
            let may_open = |item| self.can_be_opened(cx, item) && (self.has_slack(cx, item) || !must_wait);
            (record.words_lost || attempt.stock().all(may_open)).then_some(attempt)
        })
    }

    pub(super) fn start_proof(&mut self, cx: Context, slot: Slot, triple: NodeSet) -> Checked {
        let attempt = self.provable(cx).find(|attempt| attempt.slot == slot);
        let provers = self.provers(cx, attempt.ok_or_else(|| Rejection::invalid("that slot needs no proof now"))?);
        valid_if(triple.len() == SMALL_CREW && provers.covers(triple), "three that have committed must prove")?;
        self.open_proof(cx, slot, triple);
        Ok(())
    }

    /// Opens the proof of a slot's result, or first its rerun if the words are lost.
    pub fn open_proof(&mut self, cx: Context, slot: Slot, triple: NodeSet) {
        let record = &self.slots[&slot];
        let (attempt, result) = (record.attempt.clone().expect("the slot has a result"), record.result.clone());
        let task = if record.words_lost { Task::Rerun(slot) } else { Task::Prove(slot) };
        let roots_of = |item| self.stock_item(item).map(|item| item.roots.clone());
        let parent = attempt.parent.tape.and_then(|(_, tape)| roots_of(tape));
        let roots = roots_of(attempt.tape).zip(roots_of(attempt.sheet));
        let opens_reserve = slot < self.next_verdict && !attempt.stock().all(|item| self.has_slack(cx, item));
        let guarded = opens_reserve && !record.words_lost;
        let work = self.open_job(cx, self.working_epoch(cx, attempt.epoch), task, Crew::whole(triple));
        work.roots = roots.map(|(tape, sheet)| Arc::new(ProofRoots { tape, sheet, parent }));
        (work.attempt, work.result, work.guarded) = (Some(attempt), result, guarded);
    }

    pub fn record_rerun(&mut self, slot: Slot) {
        self.slots.entry(slot).and_modify(|record| (record.words_lost, record.was_rerun) = (false, true));
    }

    pub fn check_proof(&self, work: &OpenJob, claim: &Digest, commitments: &SlotCommitments) -> Checked {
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

    pub fn record_proof(
        &mut self,
        cx: Context,
        work: &OpenJob,
        commitments: SlotCommitments,
        digest: Digest,
        signers: Signers,
        out: &mut Vec<Effect>,
    ) {
        let (Some(attempt), Some(roots)) = (&work.attempt, work.roots.clone()) else { return };
        let parent = attempt.parent.tape.map(|(_, tape)| tape).zip(commitments.parent_state);
        for (tape, root) in parent.into_iter().chain([(attempt.tape, commitments.state)]) {
            self.stock.entry(tape).and_modify(|item| item.state_root = Some(root));
        }
        let (slot, job, provers) = (attempt.slot, work.job.id, work.job.crew.members);
        let proof = ProofRecord { job, provers, roots, commitments, digest, signers, at: cx.time };
        self.slots.entry(slot).and_modify(|record| record.proof = Some(proof));
        if slot < self.next_verdict {
            self.announce_proof(cx, slot, out);
        } else {
            self.settle_in_order(cx, out);
        }
    }

    /// Nobody is told of a candidate's proof before its verdict: it shows nothing if an earlier candidate fails.
    pub fn announce_proof(&self, cx: Context, slot: Slot, out: &mut Vec<Effect>) {
        if let Some(&ProofRecord { digest, commitments, .. }) = self.slot(slot).and_then(|it| it.proof.as_ref()) {
            let statement = self.proved(cx, slot).expect("all that a kept slot stands on is kept").digest();
            out.push(Bulletin::Proved { slot, proof: digest, commitments: commitments.into(), statement }.into());
        }
    }
}
