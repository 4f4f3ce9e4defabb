//! This node's shares of tapes, pads and states, worked out before a trader is waiting for them.
//!
//! They are the only bulky secrets that a node has. They stay in memory, and only while each pass asks for them, or
//! the ledger's stock has their tape or sheet.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use qm_ledger::StockItem;
use qm_mpc::{JobId, Shares, Tape, TapeShares, carry_masks};
use qm_protocol::{Epoch, Urgency};

use super::kept::Kept;
use crate::chore::Later;
use crate::context::Context;
use crate::keys::{Keys, parties};
use crate::store::{Goods, Label, Store};

/// Runs that are behind follow each other faster than a tape is expanded in spare time, and one that fails needs
/// another tape at once.
const AHEAD_SLOTS: usize = 2;

#[derive(Default)]
pub(super) struct Prepared {
    tapes: Cache<Expanded>,
    pads: Cache<Shares>,
    state_masks: Cache<Shares>,
    pub kept: Kept,
}

pub(super) struct Expanded {
    /// Until a run takes it.
    unused: Mutex<Option<Tape>>,
    pub shares: TapeShares,
}

impl Expanded {
    fn new(tape: Tape) -> Arc<Self> {
        Arc::new(Self { shares: tape.shares().clone(), unused: Mutex::new(Some(tape)) })
    }
}

/// Values by the job that made their tape or sheet.
struct Cache<T>(BTreeMap<JobId, Entry<T>>);

struct Entry<T> {
    value: Later<Arc<T>>,
    urgency: Urgency,
    is_wanted: bool,
}

impl<T> Default for Cache<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Send + Sync + 'static> Cache<T> {
    /// The value, or else has `start` begin on it. Urgent work does not wait for what is being done in spare time.
    fn get(&mut self, id: JobId, urgency: Urgency, start: impl FnOnce() -> Option<Later<Arc<T>>>) -> Option<Arc<T>> {
        let will_do = |it: &Entry<T>| it.value.get().is_some() || it.urgency == Urgency::Now || urgency == it.urgency;
        if !self.0.get(&id).is_some_and(will_do) {
            self.0.insert(id, Entry { value: start()?, urgency, is_wanted: true });
        }
        self.keep(id)
    }

    fn keep(&mut self, id: JobId) -> Option<Arc<T>> {
        let entry = self.0.get_mut(&id)?;
        entry.is_wanted = true;
        entry.value.get().cloned()
    }

    fn sweep(&mut self) -> Vec<(JobId, Entry<T>)> {
        self.0.extract_if(.., |_, entry| !std::mem::take(&mut entry.is_wanted)).collect()
    }
}

impl Prepared {
    pub fn tape(
        &mut self,
        cx: &mut Context,
        (keys, store): (&Keys, &mut Store),
        item: &StockItem,
        urgency: Urgency,
    ) -> Option<Arc<Expanded>> {
        self.adopt(item);
        self.tapes.get(item.id, urgency, || {
            let (accounts, kept) = (keys.of_accounts(item.epoch, item.roster)?.clone(), self.kept.outcomes(item.id));
            let Goods::Tape(words) = store.need(cx, Label::of_tape(item))? else { return None };
            let (venue, id, covered) = (cx.own.venue.clone(), item.id, parties(&cx.own.venue, item.roster));
            Some(cx.vital_chore("tape", urgency, move || {
                let circuit = venue.circuit_of(id);
                let outcomes = match kept {
                    Some(outcomes) => Arc::unwrap_or_clone(outcomes),
                    None => accounts.outcome_shares(circuit, id, &covered).map_err(unfit)?,
                };
                Tape::expand(circuit, &accounts.keys().prss(id), words, outcomes).map(Expanded::new).map_err(unfit)
            }))
        })
    }

    /// How many tapes it has expanded, or is expanding.
    pub fn tapes_held(&self) -> usize {
        self.tapes.0.len()
    }

    /// Has a tape ready at once, if its making has left it in memory.
    fn adopt(&mut self, item: &StockItem) {
        if let Some(made) = self.kept.take_tape(item.id, item.words) {
            let value = Later::ready(Expanded::new(made));
            self.tapes.0.insert(item.id, Entry { value, urgency: Urgency::Now, is_wanted: true });
        }
    }

    /// Takes the right to run a tape. A rerun or an inquiry finds it gone, and has the tape expanded again.
    pub fn take_tape(&mut self, cx: &mut Context, expanded: &Expanded) -> Option<Tape> {
        let tape = expanded.unused.lock().ok()?.take();
        if tape.is_none() {
            self.tapes.0.remove(&expanded.shares.job());
            cx.wake_at(cx.now);
        }
        tape
    }

    pub fn pads(&mut self, cx: &mut Context, keys: &Keys, sheet: &StockItem, urgency: Urgency) -> Option<Arc<Shares>> {
        if let Some(pads) = self.kept.pads(sheet.id) {
            return Some(pads);
        }
        self.pads.get(sheet.id, urgency, || {
            let (accounts, pad) = (keys.of_accounts(sheet.epoch, sheet.roster)?.clone(), sheet.pad?);
            let (venue, covered) = (cx.own.venue.clone(), parties(&cx.own.venue, sheet.roster));
            let pads = move || accounts.pad_shares(venue.circuit(), pad.0, &covered).map(Arc::new).map_err(unfit);
            Some(cx.vital_chore("pads", urgency, pads))
        })
    }

    pub fn state_masks(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        (epoch, tape): (Epoch, JobId),
        urgency: Urgency,
    ) -> Option<Arc<Shares>> {
        self.state_masks.get(tape, urgency, || {
            let (keys, venue) = (keys.of_node(epoch)?.clone(), cx.own.venue.clone());
            Some(cx.chore(urgency, move || Arc::new(carry_masks(venue.circuit_after(tape), &keys.prss(tape)))))
        })
    }

    /// Has ready all that the next runs will start from, and keeps what those under way will be proved with. Work
    /// starts only when `may_start`.
    pub fn look_ahead(&mut self, cx: &mut Context, keys: &Keys, store: &mut Store, may_start: bool) {
        let (ledger, mut tapes, mut sheets, mut states) = (cx.ledger, Vec::new(), Vec::new(), Vec::new());
        states.extend(ledger.hidden_state().tape);
        for (_, attempt) in ledger.chain() {
            tapes.extend(ledger.stock_item(attempt.tape));
            sheets.extend(ledger.stock_item(attempt.sheet));
            states.push((attempt.epoch, attempt.tape));
        }
        let booked = ledger.booking().and_then(|booking| ledger.stock_item(booking.attempt.tape));
        let next_slot = ledger.waiting().next().map_or(ledger.next_seal(), |record| record.slot);
        let next_tapes = ledger.next_tapes();
        tapes.extend(booked.iter().chain(&next_tapes).take(AHEAD_SLOTS));
        // Each new tape goes before the old ones, which must not be expanded over and over.
        booked.iter().chain(&next_tapes).take(2 * AHEAD_SLOTS).for_each(|tape| _ = self.tapes.keep(tape.id));
        sheets.extend(ledger.served_from(next_slot).take(AHEAD_SLOTS).filter_map(|slot| ledger.sheet_of(slot)));
        // A proof may have to wait before it starts, and must not then find its run's tape thrown away.
        let mine = ledger.jobs().filter(|work| work.job.crew.members.contains(cx.seat) && work.asked.is_empty());
        for id in mine.filter_map(|work| work.attempt.as_ref()).flat_map(|attempt| attempt.stock()) {
            _ = (self.tapes.keep(id), self.pads.keep(id), self.state_masks.keep(id));
        }
        for tape in tapes {
            self.adopt(tape);
            if self.tapes.keep(tape.id).is_none() && (may_start || store.is_seeking(&tape.words)) {
                self.tape(cx, (keys, store), tape, Urgency::Background);
            }
        }
        for sheet in sheets {
            if self.pads.keep(sheet.id).is_none() && may_start {
                self.pads(cx, keys, sheet, Urgency::Background);
            }
        }
        for state in states {
            if self.state_masks.keep(state.1).is_none() && may_start {
                self.state_masks(cx, keys, state, Urgency::Background);
            }
        }
    }

    /// Ends a pass. Zeroising a tape takes milliseconds, so a worker does it.
    pub fn sweep(&mut self, cx: &mut Context) {
        let spare = (self.tapes.sweep(), self.pads.sweep(), self.state_masks.sweep(), self.kept.sweep(cx.ledger));
        if !(spare.0.is_empty() && spare.1.is_empty() && spare.2.is_empty() && spare.3.is_empty()) {
            cx.chore(Urgency::Background, move || drop(spare));
        }
    }
}

fn unfit(error: impl std::fmt::Display) -> String {
    format!("the ledger's stock does not fit this program's circuit: {error}")
}
