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
use qm_protocol::{Announced, Bulletin, Claim, Epoch, Refusal, SlotResult, Verdict, outcome_pages};

use super::Safety;
use crate::context::{Context, Effect};
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};
use crate::{Attempt, Rejection, SettledTransfer};

/// Far more than any circuit has.
const MAX_ROUNDS: usize = 4096;

impl Safety {
    /// Checks a result that need not have enough votes yet, and says how many it needs.
    pub fn check_vote(&self, cx: Context, result: &SlotResult) -> Result<usize, Rejection> {
        let needed = self.check_signatures(cx, result)?;
        let claim = &result.claim;
        valid_if(result.lottery.len() <= PAIRS, "the lottery has too many parts")?;
        let purpose = self.attempt_to_vote_on(claim.attempt)?.lottery;
        let lottery = Revealed::from_reveals(keys(cx, claim.epoch)?, purpose, &result.lottery);
        valid_if(lottery.is_ok_and(|it| it.digest() == claim.lottery), "the lottery is not the slot's")?;
        valid_if(result.outcomes.len() == cx.venue.matching.outcomes_len(), "there is not one outcome for each party")?;
        valid_if(outcome_pages(&result.outcomes).root() == claim.outcomes, "the outcomes are not those claimed")?;
        Ok(needed)
    }

    /// The cheap part of [`Ledger::check_vote`], for a vote whose claim has passed that already. It does not look at
    /// the outcomes or the lottery.
    pub fn check_signatures(&self, cx: Context, result: &SlotResult) -> Result<usize, Rejection> {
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
        let nodes = &cx.registry.known_epoch(attempt.epoch)?.nodes;
        for (node, signature) in &result.signatures {
            let signed = nodes[node.index()].endpoint.key.verify(&cx.venue.id, claim, signature).is_ok();
            valid_if(signed, "a vote is not signed by the holder of its seat")?;
        }
        Ok(if attempt.crew.mode == Mode::Vouched { FULL_CREW } else { SMALL_CREW })
    }

    /// Whether a vote on an attempt must wait for a later block.
    pub fn is_early_for(&self, attempt: JobId) -> bool {
        matches!(self.attempt_to_vote_on(attempt), Err(Rejection::Early(_)))
    }

    pub fn attempt_to_vote_on(&self, id: JobId) -> Checked<&Attempt> {
        let attempt = self.known_job(id)?.attempt.as_deref().filter(|attempt| attempt.job == id);
        let attempt = attempt.ok_or_else(|| Rejection::invalid("that job is not an attempt"))?;
        early_if(attempt.follows.is_some(), "the run that it follows has no result").map(|()| attempt)
    }

    pub fn check_result(&self, cx: Context, result: &SlotResult) -> Checked {
        valid_if(result.signatures.len() >= self.check_vote(cx, result)?, "the result has too few votes")
    }

    pub fn record_result(&mut self, cx: Context, result: &SlotResult, out: &mut Vec<Effect>) {
        let mut run = self.jobs.remove(&result.claim.attempt).expect("the result was checked");
        let record = self.slots.get_mut(&result.claim.slot).expect("the result was checked");
        record.result = Some(Arc::new(result.clone()));
        run.result = record.result.clone();
        out.push(Effect::Succeeded(Box::new(run.clone())));
        match run.job.crew.mode {
            Mode::Vouched => self.settle_in_order(cx, out),
            Mode::Whole => {
                let (triple, attempt) = (run.job.crew.members, run.attempt.clone().expect("the result was checked"));
                record.candidate_run = Some(run);
                self.hand_on(cx, attempt.job, |_| attempt.state(cx.venue, &result.claim));
                self.open_proof(cx, result.claim.slot, triple);
            }
        }
    }

    /// Refuses the first slot that is waiting for an attempt. The verdict comes once those before it have theirs.
    pub fn refuse(&mut self, cx: Context, slot: Slot, refusal: Refusal, out: &mut Vec<Effect>) -> Checked {
        self.first_waiting(slot)?;
        self.booking = None;
        self.slots.entry(slot).and_modify(|record| record.refusal = Some(refusal));
        self.settle_in_order(cx, out);
        Ok(())
    }

    /// Gives every verdict that is due, in slot order: a refusal, or a result that is known to be right.
    pub fn settle_in_order(&mut self, cx: Context, out: &mut Vec<Effect>) {
        while let Some(record) = self.slots.get_mut(&self.next_verdict) {
            if let Some(refusal) = record.refusal {
                self.give_verdict(cx, Verdict::Refused(refusal), out);
                continue;
            }
            let (Some(attempt), Some(result)) = (record.attempt.clone(), record.result.clone()) else { return };
            if attempt.crew.mode == Mode::Whole && record.proof.is_none() {
                return;
            }
            record.candidate_run = None;
            self.settle(cx, &attempt, &result.claim, out);
        }
    }

    fn settle(&mut self, cx: Context, attempt: &Arc<Attempt>, claim: &Claim, out: &mut Vec<Effect>) {
        let Attempt { epoch, slot, tape, pad, roster, below_floor, .. } = **attempt;
        self.hidden = attempt.state(cx.venue, claim);
        self.await_audit(attempt);
        out.push(Effect::Settled(Arc::clone(attempt)));
        self.hand_on(cx, attempt.job, |it| it.hidden.clone());
        let (packets, outcomes) = (attempt.packets.root(), claim.outcomes);
        let (prices, ages) = (attempt.references.clone(), self.slots[&slot].ages.clone());
        let announced = Announced { slot, prices, ages, turn: cx.turn(slot) };
        let (claim, references) = (claim.digest().into(), announced.into());
        let transferred = attempt.transfers.iter().map(|it| (it.transfer.account, it.transfer.holding)).collect();
        self.give_verdict(
            cx,
            Verdict::Result {
                claim,
                epoch,
                tape,
                pad,
                roster,
                unread_makers: attempt.unread_makers().collect(),
                below_floor,
                packets,
                outcomes,
                references,
                transferred,
            },
            out,
        );
        self.announce_proof(cx, slot, out);
    }

    fn give_verdict(&mut self, cx: Context, verdict: Verdict, out: &mut Vec<Effect>) {
        let slot = self.next_verdict;
        self.next_verdict = slot.next();
        if verdict.refusal() != Some(Refusal::Paused) {
            self.refusing = verdict.refusal().map(|why| (slot, why));
        }
        self.slots.entry(slot).and_modify(|record| record.verdict = Some(verdict.clone()));
        out.push(Bulletin::Verdict(slot, verdict).into());
        out.extend(cx.registry.coming_floor(slot).map(|floor| Bulletin::Floor(floor).into()));
        out.extend(cx.registry.standing(slot).map(Effect::from));
    }

    /// All the nonces of a settled slot, once they have been released.
    pub fn nonces(&self, cx: Context, slot: Slot) -> Option<Revealed> {
        let record = self.slot(slot)?;
        let attempt = record.attempt.as_ref()?;
        Revealed::from_reveals(keys(cx, attempt.epoch).ok()?, Purpose::Nonce(attempt.tape), &record.nonces).ok()
    }

    pub fn check_release(&self, cx: Context, slot: Slot, reveal: &Reveal) -> Checked {
        early_if(slot >= self.next_verdict, "that slot has no verdict")?;
        obsolete_if(self.is_void(slot), "that result is void")?;
        let wanted = self.slot(slot).filter(|it| it.is_settled() && !(it.missing_nonces() & reveal.pairs()).is_empty());
        let attempt = wanted.and_then(|record| record.attempt.as_ref());
        obsolete_if(attempt.is_none(), "those nonces are not wanted")?;
        attempt
            .iter()
            .try_for_each(|it| reveal.verify(keys(cx, it.epoch)?, Purpose::Nonce(it.tape)).map_err(Rejection::invalid))
    }

    pub fn record_release(&mut self, cx: Context, slot: Slot, reveal: &Reveal, out: &mut Vec<Effect>) {
        let record = self.slots.get_mut(&slot).expect("the release was checked");
        record.nonces.push(reveal.clone());
        let (attempt, result) = record.attempt.clone().zip(record.result.clone()).expect("the slot has a result");
        if !attempt.transfers.is_empty()
            && record.missing_nonces().is_empty()
            && let Some(nonces) = self.nonces(cx, slot)
        {
            let verdicts = attempt.transfer_verdicts(cx.venue, &result.outcomes, &nonces);
            for (&instructed, took_effect) in attempt.transfers.iter().zip(verdicts) {
                out.push(Effect::Transferred(SettledTransfer { instructed, slot, took_effect }));
            }
        }
    }
}

fn keys(cx: Context<'_>, epoch: Epoch) -> Checked<&PairKeys> {
    cx.registry.known_epoch(epoch)?.keys.as_ref().ok_or(Rejection::Early("that epoch has no keys"))
}
