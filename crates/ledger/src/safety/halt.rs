//! Halting the venue, and going back to the last balances that were proved.
//!
//! A false proof takes three corrupt nodes, so nothing that the committee has done since can be believed, and it cannot
//! be left to go on. Slots are still sealed, and each is refused, so that every client is told in the usual way.

use qm_market::Slot;
use qm_mpc::JobId;
use qm_protocol::{Bulletin, Halt, Refusal};

use super::Safety;
use crate::context::{Context, Effect};
use crate::{Attempt, ProvedResult};

impl Safety {
    /// How the venue ended, if it has.
    pub fn halt(&self) -> Option<Halt> {
        self.halt
    }

    /// Whether a result has been declared void.
    pub fn is_void(&self, slot: Slot) -> bool {
        self.halt.is_some_and(|halt| halt.void_from <= slot)
    }

    /// Whether the balances that were left under a tape must be kept, in case the venue goes back to them.
    pub fn keeps_state(&self, tape: JobId) -> bool {
        self.unaudited_openings(tape).is_some() || self.has_recent_state(tape)
    }

    /// Whether they are kept by their age alone.
    pub fn has_recent_state(&self, tape: JobId) -> bool {
        self.stock_item(tape).is_some_and(|item| item.state_root.is_some()) || self.past().any(|item| item.id == tape)
    }

    /// No halt can go back to balances from before this slot.
    pub fn undoable_from(&self) -> Slot {
        self.stock()
            .chain(self.past())
            .filter_map(|tape| tape.used_in)
            .chain(self.audited_before())
            .min()
            .unwrap_or(self.next_verdict)
    }

    /// Declares an attempt's result void, with all after it. An earlier result that is still unproved or unreleased now
    /// always will be, so the void starts there.
    pub fn halt_at(&mut self, cx: Context, statement: &ProvedResult, out: &mut Vec<Effect>) {
        let disproved: &Attempt = statement.attempt();
        let unverified = self.slots().find(|record| record.is_in_backlog() && record.slot < disproved.slot);
        let first = unverified.and_then(|record| record.attempt.as_deref()).unwrap_or(disproved).clone();
        if self.is_void(first.slot) {
            return;
        }
        let halt = Halt { void_from: first.slot };
        (self.halt, self.hidden) = (Some(halt), first.parent);
        if let Some((_, id)) = self.hidden.tape.filter(|(_, id)| !self.stock.contains_key(id)) {
            // A result that is in the backlog holds its parent's tape in the stock, so this is the disproved one's.
            let recent = self.past().find(|tape| tape.id == id).cloned();
            let tape = recent.or_else(|| statement.parent_tape(self.unaudited_openings(id)?));
            self.stock.extend(tape.map(|tape| (id, tape)));
        }

        let void = self.slots.range(halt.void_from..).filter_map(|(_, record)| record.attempt.as_ref());
        out.push(Effect::Voided(halt.void_from, void.flat_map(|attempt| attempt.transfers.clone()).collect()));
        out.push(Bulletin::Halted(halt).into());
        self.booking = None;
        self.jobs.clear();
        self.failed.clear();
        for (_, record) in self.slots.range_mut(self.next_verdict..) {
            (record.attempt, record.result, record.proof, record.candidate_run) = (None, None, None, None);
            record.refusal = Some(Refusal::Halted(halt));
        }
        self.settle_in_order(cx, out);
    }
}
