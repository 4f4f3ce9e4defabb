//! Silence, counted so that only a node's own gap can cost it anything.
//!
//! The unit is the **beat**: a seal, but at most one in each slot's length of ledger time. So a ledger that stalls
//! counts nothing, and one that catches up counts no faster than the clock. No node's clock is used.
//!
//! - A receipt, sealed or late, ends a node's gap up to that slot. An away notice ends it altogether.
//! - A gap is silence once its first receipt is more than the tolerance overdue, and again after each further
//!   tolerance.
//! - A beat is an absence if the previous one's receipt has still not come, or was excused. More than half of the last
//!   sixty tolerances' beats being absences is silence too, or a node could send only away notices for ever.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_protocol::Ground;

/// Absences are remembered for this many tolerances.
pub const WINDOW_TOLERANCES: u32 = 60;

/// A node's latest away notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AwayMark {
    /// The notice's nonce.
    pub nonce: [u8; 16],
    /// The block that it came in. No earlier life of the node can have worked on a job that was opened in this block
    /// or a later one.
    pub height: u64,
    /// The first slot that no earlier life can have signed a receipt for. It owes none before this.
    pub first_slot: Slot,
}

/// Counts beats.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Metronome {
    pub beats: u64,
    /// The slot that was open at the last beat.
    last: Option<Slot>,
}

impl Metronome {
    /// Whether a seal that is recorded while `open` is the open slot is a beat.
    pub fn strikes(&mut self, open: Slot) -> bool {
        let strikes = self.last < Some(open);
        self.last = self.last.max(Some(open));
        self.beats += u64::from(strikes);
        strikes
    }
}

/// What one node owes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Attendance {
    /// The first slot for which it has given neither a receipt nor an excuse.
    pub owes_from: Slot,
    /// The slots of the beats in its present gap that it has not been slashed for.
    gap: VecDeque<Slot>,
    excused: bool,
    /// The number and slot of each beat in the window that was an absence.
    absences: VecDeque<(u64, Slot)>,
}

impl Attendance {
    pub fn absences(&self) -> usize {
        self.absences.len()
    }

    /// Whether the next beat will be an absence.
    pub fn is_absent(&self) -> bool {
        self.excused || !self.gap.is_empty()
    }

    /// A receipt for `slot` is on the ledger.
    pub fn hear(&mut self, slot: Slot) {
        self.owes_from = self.owes_from.max(slot.next());
        self.gap.retain(|&missed| missed > slot);
    }

    /// It cannot give what it owes for the slots before `first_slot`, and says so.
    pub fn excuse(&mut self, first_slot: Slot) {
        self.owes_from = self.owes_from.max(first_slot);
        self.gap.retain(|&missed| missed >= first_slot);
        self.excused = true;
    }

    /// Counts beat number `beat`, the seal of `slot`. Gives the ground for a slashing, if there is one.
    pub fn beat(&mut self, beat: u64, slot: Slot, sealed_receipt: bool, tolerance: u32) -> Option<Ground> {
        let (tolerance, window) = (tolerance as usize, u64::from(tolerance) * u64::from(WINDOW_TOLERANCES));
        if self.is_absent() {
            self.absences.push_back((beat, slot));
        }
        self.excused = false;
        self.absences.pop_front_if(|&mut (at, _)| at + window <= beat);
        if sealed_receipt {
            self.hear(slot);
        } else if slot >= self.owes_from {
            self.gap.push_back(slot);
        }

        // The first and last beats may each be anywhere in their slots, so it takes two more to span a tolerance.
        let ground = if self.gap.len() >= tolerance + 2 {
            self.gap.drain(..tolerance).next().map(Ground::Gap)
        } else {
            let too_many = self.absences.len() as u64 > window / 2;
            self.absences.front().filter(|_| too_many).map(|&(_, first)| Ground::Absences(first))
        };
        // One offence is punished once.
        if ground.is_some() {
            self.absences.clear();
        }
        ground
    }
}
