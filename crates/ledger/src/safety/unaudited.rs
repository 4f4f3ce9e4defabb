//! Keeping the balances that every unverified result started from.
//!
//! Colluders can keep a false proof back for as long as they like, so no age makes it safe to forget a state. Once the
//! custodian's auditor has spoken, a state and its keys are kept until it has verified the result that started from it.
//! Disks are finite, so slots are refused while too many are kept.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::Signed;
use qm_protocol::{Audited, Epoch, Venue};

use super::Safety;
use crate::context::Context;
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};
use crate::{Attempt, StockItem};

/// No more states are kept for the auditor than this, nor more than take so many bytes of a node's disk.
const MOST_STATES: usize = 14_400;
const MOST_BYTES: usize = 16 << 30;

/// What is kept for the results that the custodian's auditor has yet to verify.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Unaudited {
    /// The first slot that it has not vouched for.
    pub from: Slot,
    /// By the tape whose masks each is under. No epoch has none.
    states: BTreeMap<Epoch, BTreeMap<JobId, Kept>>,
}

/// All that a halt needs of a state's tape, and that the false proof's own statement lacks.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Kept {
    /// No later slot's result started from it.
    parent_of: Slot,
    /// As of when the tape left the stock.
    openings: u8,
}

impl Unaudited {
    fn keep(&mut self, tape: &StockItem, parent_of: Slot) {
        self.states.entry(tape.epoch).or_default().insert(tape.id, Kept { parent_of, openings: tape.openings });
    }
}

/// How many results may await the custodian's auditor.
pub fn most_unaudited(venue: &Venue) -> usize {
    let state_bytes = venue.matching.state_len() * size_of::<u32>();
    // Proofs may be that far behind with nobody at fault.
    let least = 2 * venue.genesis.terms.backlog_slots.max(venue.genesis.terms.challenge_slots) as usize;
    (MOST_BYTES / state_bytes).min(MOST_STATES).max(least)
}

impl Safety {
    /// The first slot that the custodian's auditor has not vouched for, once it has spoken.
    pub fn audited_before(&self) -> Option<Slot> {
        self.unaudited.as_ref().map(|unaudited| unaudited.from)
    }

    /// How many states are kept for it.
    pub fn unaudited(&self) -> usize {
        self.unaudited.iter().flat_map(|unaudited| unaudited.states.values()).map(BTreeMap::len).sum()
    }

    /// Whether no more may be.
    pub fn awaits_auditor(&self, cx: Context) -> bool {
        self.unaudited() >= most_unaudited(cx.venue)
    }

    /// The epochs whose keys they are under.
    pub(super) fn unaudited_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.unaudited.iter().flat_map(|unaudited| unaudited.states.keys().copied())
    }

    /// How often a tape has been opened, if its state is one of them.
    pub(super) fn unaudited_openings(&self, tape: JobId) -> Option<u8> {
        self.unaudited.as_ref()?.states.values().find_map(|states| states.get(&tape)).map(|kept| kept.openings)
    }

    pub fn check_audited(&self, cx: Context, signed: &Signed<Audited>) -> Checked {
        let is_signed = Audited::verify(signed, &cx.venue.id, &cx.registry.posts.custodian).is_ok();
        valid_if(is_signed, "it is not signed by the custodian's auditor")?;
        obsolete_if(self.halt.is_some(), "the venue is halted")?;
        obsolete_if(Some(signed.body.before) <= self.audited_before(), "the auditor has said as much")?;
        early_if(signed.body.before > self.next_verdict, "not all those slots have verdicts")
    }

    pub fn record_audited(&mut self, before: Slot) {
        let mut unaudited = self.unaudited.take().map_or_else(|| self.all_states(before), Arc::unwrap_or_clone);
        unaudited.from = before;
        unaudited.states.values_mut().for_each(|states| states.retain(|_, kept| kept.parent_of >= before));
        unaudited.states.retain(|_, states| !states.is_empty());
        self.unaudited = Some(Arc::new(unaudited));
    }

    /// What there is to keep when the auditor first speaks.
    fn all_states(&self, from: Slot) -> Unaudited {
        let mut unaudited = Unaudited { from, states: BTreeMap::new() };
        if let Some(last) = self.hidden.slot {
            let earlier = self.stock().chain(self.past()).filter(|tape| tape.used_in.is_some_and(|slot| slot < last));
            earlier.for_each(|tape| unaudited.keep(tape, last));
        }
        unaudited
    }

    /// This attempt's result has become final.
    pub(super) fn await_audit(&mut self, attempt: &Attempt) {
        let parent = attempt.parent.tape.and_then(|(_, tape)| self.stock.get(&tape));
        if let Some((unaudited, tape)) = self.unaudited.as_mut().zip(parent) {
            Arc::make_mut(unaudited).keep(tape, attempt.slot);
        }
    }

    /// This tape has left the stock, so nobody will open it again.
    pub(super) fn note_last_openings(&mut self, tape: &StockItem) {
        if let Some(unaudited) = &mut self.unaudited
            && let Some(&kept) = unaudited.states.get(&tape.epoch).and_then(|states| states.get(&tape.id))
        {
            Arc::make_mut(unaudited).keep(tape, kept.parent_of);
        }
    }
}

#[cfg(feature = "stage")]
impl Safety {
    /// Has this many states await the auditor, as if slot 0 had left them. To stage thousands would take minutes.
    pub(crate) fn pretend_unaudited(&mut self, count: u64) {
        let states = (1..=count).map(|nth| (JobId(nth << 32), Kept { parent_of: Slot(0), openings: 3 }));
        let unaudited = self.unaudited.as_mut().expect("the auditor has spoken");
        Arc::make_mut(unaudited).states.insert(Epoch(0), states.collect());
    }
}
