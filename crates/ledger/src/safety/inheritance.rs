//! Starting from a predecessor's balances.
//!
//! The predecessor's last tape enters the stock as a used one, with the openings that it has had, so the usual rules
//! count the rest and link the first proof to its state. An attempt takes a first tape exactly when its parent is that
//! state: the usual circuit would misread it, and the first circuit any other.

use qm_market::Slot;
use qm_mpc::{Crew, JobId};
use qm_primitives::{Digest, NodeSet};
use qm_proof::Roots;
use qm_protocol::{Epoch, Roster, Task, Venue};

use super::Safety;
use super::stock::check_makers;
use crate::StockItem;
use crate::context::Context;
use crate::rejection::{Checked, valid_if};

/// How many first tapes are kept until a result stands. An attempt that fails uses one up, and three nodes can make no more.
const FIRST_TAPES: usize = 4;

impl StockItem {
    pub(super) fn inherited(venue: &Venue) -> Option<Self> {
        let (estate, state) = (venue.predecessor()?, venue.predecessor()?.masked()?);
        // Only an estate of format 1 has joins among its roots.
        let first_roots = state.roots.first_of_format_1(estate.venue.id, state.tape);
        let roots = first_roots.unwrap_or_else(|| state.roots.clone());
        Some(Self::spent((Epoch(state.epoch), state.tape), state.slot, roots, state.openings, state.state_root))
    }

    /// As much of a tape that served in `slot` as it takes to open the state under its masks.
    pub(super) fn spent(
        (epoch, id): (Epoch, JobId),
        slot: Slot,
        roots: Roots,
        openings: u8,
        state_root: Option<Digest>,
    ) -> Self {
        Self {
            id,
            epoch,
            pad: None,
            sheet_of: None,
            roster: Roster { traders: 0, makers: 0 },
            words: Digest::default(),
            roots,
            makings: Vec::new(),
            openings,
            // Its own slot's proof is not this ledger's to make.
            served: 1,
            assigned: Some(id),
            used_in: Some(slot),
            state_root,
        }
    }
}

impl Safety {
    /// Does nothing. A new field does not compile until [its fate](crate::estate) is given here.
    pub fn account_for_estate(&self) {
        let Self {
            // In the estate, as far as they bear on the last balances.
            next_seal: _,
            next_verdict: _,
            slots: _,
            last_words: _,
            hidden: _,
            seals: _,
            halt: _,
            jobs_opened: _,
            // They are for the old venue's circuit and keys.
            established: _,
            booking: _,
            stock: _,
            reserve: _,
            spares: _,
            refusing: _,
            jobs: _,
            failed: _,
            // No successor can undo a predecessor's result. Its auditors hold payments until they have verified them all.
            past: _,
            unaudited: _,
        } = self;
    }

    /// Whether the last final balances are still the predecessor's.
    pub fn is_inheriting(&self, cx: Context) -> bool {
        self.hidden.tape.is_some_and(|(_, tape)| cx.venue.has_inherited(tape))
    }

    /// The tapes that the next attempt could take in an epoch, oldest first.
    pub fn next_tapes(&self, cx: Context, epoch: Epoch) -> impl Iterator<Item = &StockItem> + Clone + use<'_> {
        self.unused_tapes(epoch, self.next_parent().is_some_and(|(_, tape)| cx.venue.has_inherited(tape)))
    }

    /// How many more first tapes an epoch should have.
    pub fn first_tapes_lacking(&self, cx: Context, epoch: Epoch) -> usize {
        let may_need_one = self.is_inheriting(cx) && cx.registry.slots_of(epoch).end > self.next_verdict.0;
        if may_need_one { FIRST_TAPES.saturating_sub(self.unused_tapes(epoch, true).count()) } else { 0 }
    }

    pub(super) fn start_first_tape(&mut self, cx: Context, epoch: Epoch, crew: NodeSet) -> Checked {
        valid_if(self.is_inheriting(cx), "no run will start from a predecessor's balances")?;
        check_makers(cx, epoch, crew)?;
        let task = Task::MakeTape(cx.registry.roster(cx.venue));
        self.open_job_as(Task::first_tape_id(self.jobs_opened), cx, epoch, task, Crew::whole(crew));
        Ok(())
    }
}
