//! Where a client that has restarted tells its relays that it goes on from.
//!
//! Its embedder's records are held up by an order's writes, or end at the one that found the disk full. So where they end
//! must not be told. The client asks from a fixed span before where its journal says that it had got to, which no order moves.
//! If the records are not near that, it asks from the last round number before them. It reads this **lead-in** as it does any
//! slots, and reports nothing of it.

use std::ops::Range;
use std::sync::Arc;

use qm_market::Slot;
use qm_protocol::{Action, Terms};

use crate::{Config, Gaps, Note, Out, Report};

/// Records that are up to this many slots behind the journal are hidden altogether.
const HIDDEN_SLOTS: u32 = 8;
/// An embedder whose records take more room once in each such period, order or no order, can find its disk full in any.
pub const PERIOD_SLOTS: u64 = 32;

/// See the module.
#[derive(Default)]
pub(crate) struct LeadIn {
    slots: Range<Slot>,
    /// Those that the embedder has asked for all the same.
    lacked: Gaps,
    /// The journal's cursor goes no further back than this, so quick restarts do not lengthen the lead-in.
    pub reached: Option<Slot>,
}

impl LeadIn {
    /// Only an embedder that keeps a whole history has one. `reached` is the journal's cursor.
    pub fn new(config: &Config, terms: &Terms, reached: Option<Slot>) -> Self {
        let (Some(resume), Some(reached), true) = (config.resume, reached, config.whole_history) else {
            return Self::default();
        };
        let usual = reached.0.saturating_sub(terms.stretched(HIDDEN_SLOTS).into());
        let is_near = (usual..reached.0 + PERIOD_SLOTS).contains(&resume.0);
        let first = if is_near { usual } else { resume.0 - resume.0 % PERIOD_SLOTS };
        Self { slots: Slot(first)..resume, lacked: config.gaps.clone(), reached: is_near.then_some(reached) }
    }

    pub fn first(&self) -> Option<Slot> {
        (!self.slots.is_empty()).then_some(self.slots.start)
    }

    /// Takes out the reports about it.
    pub fn hide(&self, out: &mut Out) {
        if !self.slots.is_empty() {
            out.retain_mut(|action| if let Action::Report(Note::Report(it)) = action { self.trim(it) } else { true });
        }
    }

    /// Says whether anything is left.
    fn trim(&self, report: &mut Report) -> bool {
        let end = self.slots.end;
        match report {
            Report::Settled(settled) => settled.slot >= end,
            Report::Placed(slot, _)
            | Report::Unknown(slot)
            | Report::Proved(slot)
            | Report::Mismatch(slot, _)
            | Report::Unchecked(slot) => *slot >= end,
            Report::Trouble(trouble) => trouble.alarm().is_none_or(|(slot, _)| slot >= end),
            Report::Refused(slots) | Report::Missing(slots) => {
                slots.start = slots.start.max(end);
                slots.start < slots.end
            }
            Report::Recovered(recovered) => Arc::get_mut(recovered).is_none_or(|recovered| {
                let is_wanted = |slot| !self.slots.contains(&slot) || self.lacked.contains(slot);
                recovered.slots.retain(|recalled| is_wanted(recalled.settled.slot));
                !recovered.slots.is_empty() || !recovered.void.is_empty()
            }),
            _ => true,
        }
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.slots.contains(&slot)
    }
}
