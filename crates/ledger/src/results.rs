//! Taking results, giving verdicts, and the nonces that follow them.
//!
//! A full crew's words are right, so its result is final at once. It needs five votes, so that any three survivors
//! include a node that has the new state on disk. A triple's words may be wrong, so its result is only a candidate
//! until its proof is recorded, and every slot before it has a verdict. No nonce is taken, and no honest node releases
//! one, before the verdict.

use std::sync::Arc;

use qm_market::Slot;
use qm_mpc::{JobId, Mode, PAIRS, PairKeys, Purpose, Reveal, Revealed};
use qm_primitives::{FULL_CREW, NodeSet, SMALL_CREW};
use qm_protocol::{Bulletin, Claim, Epoch, Refusal, SlotResult, Verdict, outcome_pages};

use crate::rejection::{Checked, early_if, obsolete_if, valid_if};
use crate::{Attempt, Ledger, Rejection, SettledTransfer};

/// Far more than any circuit has.
const MAX_ROUNDS: usize = 4096;

impl Ledger {
    /// Checks a result that need not have enough votes yet, and says how many it needs.
    pub fn check_vote(&self, result: &SlotResult) -> Result<usize, Rejection> {
        let needed = self.check_signatures(result)?;
        let claim = &result.claim;
        valid_if(result.lottery.len() <= PAIRS, "the lottery has too many parts")?;
        let lottery = Revealed::from_reveals(self.keys(claim.epoch)?, Purpose::Lottery(claim.slot.0), &result.lottery);
        valid_if(lottery.is_ok_and(|it| it.digest() == claim.lottery), "the lottery is not the slot's")?;
        valid_if(
            result.outcomes.len() == self.venue.matching.outcomes_len(),
            "there is not one outcome for each party",
        )?;
        valid_if(outcome_pages(&result.outcomes).root() == claim.outcomes, "the outcomes are not those claimed")?;
        Ok(needed)
    }

    /// The cheap part of [`Ledger::check_vote`], for a vote whose claim has passed that already. It does not look at
    /// the outcomes or the lottery.
    pub fn check_signatures(&self, result: &SlotResult) -> Result<usize, Rejection> {
        let claim = &result.claim;
        let attempt = self.attempt_to_vote_on(claim.attempt)?;
        let place = (attempt.epoch, attempt.slot, attempt.parent.digest);
        valid_if(
            (claim.epoch, claim.slot, claim.parent) == place,
            "the claim is not for the attempt's slot and parent",
        )?;
        valid_if(claim.rounds.len() <= MAX_ROUNDS, "the claim has too many rounds")?;

        let signers: NodeSet = result.signatures.iter().map(|&(node, _)| node).collect();
        let distinct = !signers.is_empty() && result.signatures.is_sorted_by(|a, b| a.0 < b.0);
        valid_if(distinct && attempt.crew.members.covers(signers), "the votes are not the crew's, one each, in order")?;
        let nodes = &self.known_epoch(attempt.epoch)?.nodes;
        for (node, signature) in &result.signatures {
            let signed = nodes[node.index()].endpoint.key.verify(&self.venue.id, claim, signature).is_ok();
            valid_if(signed, "a vote is not signed by the holder of its seat")?;
        }
        Ok(if attempt.crew.mode == Mode::Vouched { FULL_CREW } else { SMALL_CREW })
    }

    /// Whether a vote on an attempt must wait for a later block.
    pub fn is_early_for(&self, attempt: JobId) -> bool {
        matches!(self.attempt_to_vote_on(attempt), Err(Rejection::Early(_)))
    }

    pub(crate) fn attempt_to_vote_on(&self, id: JobId) -> Checked<&Attempt> {
        let attempt = self.known_job(id)?.attempt.as_deref().filter(|attempt| attempt.job == id);
        let attempt = attempt.ok_or_else(|| Rejection::invalid("that job is not an attempt"))?;
        early_if(attempt.follows.is_some(), "the run that it follows has no result").map(|()| attempt)
    }

    pub(crate) fn check_result(&self, result: &SlotResult) -> Checked {
        valid_if(result.signatures.len() >= self.check_vote(result)?, "the result has too few votes")
    }

    pub(crate) fn record_result(&mut self, result: &SlotResult) {
        let Some(mut run) = self.close_job(result.claim.attempt) else { return };
        let Some(record) = self.state.slots.get_mut(&result.claim.slot) else { return };
        record.result = Some(Arc::new(result.clone()));
        run.result = record.result.clone();
        match run.job.crew.mode {
            Mode::Vouched => {
                let opened = run.attempt.as_ref().map_or(run.job.opened, |attempt| attempt.opened);
                self.state.pace.note(Mode::Vouched, self.since(opened));
                self.remember_finished_run(run);
                self.settle_in_order();
            }
            Mode::Whole => {
                let triple = run.job.crew.members;
                record.candidate_run = Some(run);
                self.open_proof(result.claim.slot, triple);
            }
        }
    }

    /// Gives every verdict that is due, in slot order.
    pub(crate) fn give_verdicts(&mut self) {
        loop {
            self.settle_in_order();
            let Some(record) = self.undecided().next() else { return };
            let refusal = match (record.refusal, record.attempt.clone()) {
                (Some(refusal), _) => refusal,
                (None, Some(attempt)) if self.is_out_of_time(record, &attempt) => {
                    self.cut_short(&attempt);
                    Refusal::Deadline
                }
                _ => return,
            };
            self.give_verdict(Verdict::Refused(refusal));
        }
    }

    /// Makes final each result that is known to be right, up to the first slot that has none.
    pub(crate) fn settle_in_order(&mut self) {
        while let Some(record) = self.state.slots.get_mut(&self.state.next_verdict) {
            let (Some(attempt), Some(result)) = (record.attempt.clone(), record.result.clone()) else { return };
            if attempt.crew.mode == Mode::Whole && record.proof.is_none() {
                return;
            }
            record.candidate_run = None;
            self.settle(&attempt, &result.claim);
        }
    }

    fn settle(&mut self, attempt: &Attempt, claim: &Claim) {
        let &Attempt { epoch, slot, tape, roster, .. } = attempt;
        self.state.hidden = attempt.state(&self.venue, claim);
        self.state.accounts.dequeue(&attempt.transfers);
        self.hand_on(attempt.job);
        let (packets, outcomes) = (attempt.packets.root(), claim.outcomes);
        self.give_verdict(Verdict::Result { claim: claim.digest(), epoch, tape, roster, packets, outcomes });
        self.announce_proof(slot);
    }

    fn give_verdict(&mut self, verdict: Verdict) {
        let slot = self.state.next_verdict;
        self.state.next_verdict = slot.next();
        self.state.slots.entry(slot).and_modify(|record| record.verdict = Some(verdict.clone()));
        self.bulletins.push(Bulletin::Verdict(slot, verdict));
        let ticker = self.slot(slot).map(|record| record.quotes.ticker(&self.venue.genesis.limits));
        self.bulletins.extend(ticker.map(|halves| Bulletin::Ticker(slot, halves.map(|half| half.digest()))));
    }

    fn keys(&self, epoch: Epoch) -> Checked<&PairKeys> {
        self.known_epoch(epoch)?.keys.as_ref().ok_or(Rejection::Early("that epoch has no keys"))
    }

    /// All the nonces of a settled slot, once they have been released.
    pub fn nonces(&self, slot: Slot) -> Option<Revealed> {
        let record = self.slot(slot)?;
        let attempt = record.attempt.as_ref()?;
        Revealed::from_reveals(self.keys(attempt.epoch).ok()?, Purpose::Nonce(attempt.tape), &record.nonces).ok()
    }

    pub(crate) fn check_release(&self, slot: Slot, reveal: &Reveal) -> Checked {
        early_if(slot >= self.state.next_verdict, "that slot has no verdict")?;
        let wanted = self.slot(slot).filter(|it| it.is_settled() && !(it.missing_nonces() & reveal.pairs()).is_empty());
        let attempt = wanted.and_then(|record| record.attempt.as_ref());
        obsolete_if(attempt.is_none(), "those nonces are not wanted")?;
        attempt
            .iter()
            .try_for_each(|it| reveal.verify(self.keys(it.epoch)?, Purpose::Nonce(it.tape)).map_err(Rejection::invalid))
    }

    pub(crate) fn record_release(&mut self, slot: Slot, reveal: &Reveal) {
        let Some(record) = self.state.slots.get_mut(&slot) else { return };
        record.nonces.push(reveal.clone());
        let complete = record.missing_nonces().is_empty();
        let (Some(attempt), Some(result)) = (record.attempt.clone(), record.result.clone()) else { return };
        if let Some(nonces) = (complete && !attempt.transfers.is_empty()).then(|| self.nonces(slot)).flatten() {
            let verdicts = attempt.transfer_verdicts(&self.venue, &result.outcomes, &nonces);
            for (&instructed, took_effect) in attempt.transfers.iter().zip(verdicts) {
                self.state.accounts.settle(SettledTransfer { instructed, slot, took_effect });
            }
        }
    }
}
