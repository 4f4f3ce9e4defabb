//! Keeping the balances that every unverified result started from.
//!
//! Colluders can keep a false proof back for as long as they like, so no age makes it safe to forget a state. A state and
//! its keys are kept until an auditor has verified the result that started from it. Disks are finite, and old keys are
//! worth stealing, so slots are refused while too many are kept.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{Digest, Signed};
use qm_protocol::{Audited, Epoch, Venue};

use super::Safety;
use crate::context::Context;
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};
use crate::{Attempt, StockItem};

/// What is kept for the results that an auditor has yet to verify.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Unaudited {
    /// The first slot that none has vouched for.
    pub from: Slot,
    /// By the tape whose masks each is under. No epoch has none.
    states: BTreeMap<Epoch, BTreeMap<JobId, Kept>>,
}

/// All that a halt needs of a state's tape, and that the false proof's own statement lacks.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Kept {
    digest: Digest,
    /// No later slot's result started from it.
    parent_of: Slot,
    /// As of when the tape left the stock.
    openings: u8,
}

/// A state that is kept for an auditor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnauditedState {
    /// Whose masks it is under.
    pub tape: JobId,
    /// Its hash.
    pub digest: Digest,
    /// The slot whose result started from it.
    pub parent_of: Slot,
}

impl Unaudited {
    /// Nothing is kept in a venue that has no auditor.
    pub fn opening(venue: &Venue) -> Option<Arc<Self>> {
        let has_auditor = !venue.audits().auditors.is_empty();
        has_auditor.then(|| Arc::new(Self { from: venue.first_slot(), states: BTreeMap::new() }))
    }

    fn keep(&mut self, tape: &StockItem, kept: Kept) {
        self.states.entry(tape.epoch).or_default().insert(tape.id, Kept { openings: tape.openings, ..kept });
    }
}

impl Safety {
    /// The first slot that no auditor has vouched for, unless the venue has none.
    pub fn audited_before(&self) -> Option<Slot> {
        self.unaudited.as_ref().map(|unaudited| unaudited.from)
    }

    /// The states that are kept for them.
    pub fn unaudited_states(&self) -> impl Iterator<Item = UnauditedState> {
        let states = self.unaudited.iter().flat_map(|unaudited| unaudited.states.values()).flatten();
        states.map(|(&tape, kept)| UnauditedState { tape, digest: kept.digest, parent_of: kept.parent_of })
    }

    /// How many states are kept.
    pub fn unaudited(&self) -> usize {
        self.unaudited.iter().flat_map(|unaudited| unaudited.states.values()).map(BTreeMap::len).sum()
    }

    /// Whether no more may be.
    pub fn awaits_auditor(&self, cx: Context) -> bool {
        self.unaudited() >= cx.venue.audits().unaudited_slots as usize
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
        let auditor = signed.body.auditor;
        let is_signed = cx.registry.posts.auditors.contains(&auditor) && signed.verify(&cx.venue.id, &auditor).is_ok();
        valid_if(is_signed, "it is not signed by one of the venue's auditors")?;
        obsolete_if(self.halt.is_some(), "the venue is halted")?;
        obsolete_if(Some(signed.body.before) <= self.audited_before(), "an auditor has said as much")?;
        early_if(signed.body.before > self.next_verdict, "not all those slots have verdicts")
    }

    pub fn record_audited(&mut self, before: Slot) {
        let Some(unaudited) = self.unaudited.as_mut().map(Arc::make_mut) else { return };
        unaudited.from = before;
        unaudited.states.values_mut().for_each(|states| states.retain(|_, kept| kept.parent_of >= before));
        unaudited.states.retain(|_, states| !states.is_empty());
    }

    /// This attempt's result has become final.
    pub(super) fn await_audit(&mut self, attempt: &Attempt) {
        let parent = attempt.parent.tape.and_then(|(_, tape)| self.stock.get(&tape));
        if let Some((unaudited, tape)) = self.unaudited.as_mut().zip(parent) {
            Arc::make_mut(unaudited)
                .keep(tape, Kept { digest: attempt.parent.digest, parent_of: attempt.slot, openings: 0 });
        }
    }

    /// This tape has left the stock, so nobody will open it again.
    pub(super) fn note_last_openings(&mut self, tape: &StockItem) {
        if let Some(unaudited) = &mut self.unaudited
            && let Some(&kept) = unaudited.states.get(&tape.epoch).and_then(|states| states.get(&tape.id))
        {
            Arc::make_mut(unaudited).keep(tape, kept);
        }
    }
}

#[cfg(feature = "stage")]
impl Safety {
    /// Has this many states await the auditor, as if slot 0 had left them. To stage thousands would take minutes.
    pub(crate) fn pretend_unaudited(&mut self, count: u64) {
        let states = (1..=count)
            .map(|nth| (JobId(nth << 32), Kept { digest: Digest::default(), parent_of: Slot(0), openings: 3 }));
        let unaudited = self.unaudited.as_mut().expect("the venue has an auditor");
        Arc::make_mut(unaudited).states.insert(Epoch(0), states.collect());
    }
}
