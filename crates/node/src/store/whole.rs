//! Making whole the tapes that lie in stock.
//!
//! A making spares two nodes each slice, so two peers may both lack one. A third that has lost its disk, or has no room for the
//! reserve, could then never use that tape with them. So makers fetch what they were spared, and any one of them is enough.
//! The newest tape is used first, so in a healthy venue hardly one lies for long, and this costs a slot nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{Digest, FULL_CREW};
use qm_protocol::Urgency;

use super::search::Search;
use super::{Goods, Label, Store};
use crate::context::Context;

/// A tape is taken to lie in stock once it has been here for so many slots, or is in the reserve.
const LYING_SLOTS: u32 = 8;
/// One that no peers could supply is tried again after so many.
const RETRY_SLOTS: u32 = 120;

#[derive(Default)]
pub(super) struct Completion {
    /// The tapes whose files lack slices, each with the slot from which it is to be made whole.
    partial: BTreeMap<JobId, (Label, Slot)>,
    under_way: Option<(Label, Search)>,
    /// Once the venue has opened, one of the working stock is begun in a slot at most.
    next_turn: Slot,
}

impl Completion {
    pub fn note(&mut self, cx: &Context, label: Label) {
        self.partial.insert(JobId(label.number), (label, slots_on(cx, if has_opened(cx) { LYING_SLOTS } else { 0 })));
    }

    pub fn search(&mut self) -> Option<&mut Search> {
        self.under_way.as_mut().map(|(_, search)| search)
    }

    pub fn search_for(&mut self, digest: &Digest) -> Option<&mut Search> {
        self.under_way.as_mut().filter(|(label, _)| label.digest == *digest).map(|(_, search)| search)
    }
}

fn slots_on(cx: &Context, slots: u32) -> Slot {
    Slot(cx.ledger.next_seal().0 + u64::from(cx.own.venue.genesis.terms.stretched(slots)))
}

fn has_opened(cx: &Context) -> bool {
    cx.ledger.slots().next().is_some()
}

/// Whether no slot waits for its verdict, and five nodes keep up with their work.
fn is_quiet(cx: &Context) -> bool {
    let ledger = cx.ledger;
    ledger.next_verdict() == ledger.next_seal()
        && ledger.present(ledger.epoch_of(ledger.next_seal()).epoch).len() >= FULL_CREW
        && !ledger.is_busy()
        && !cx.is_disk_stuck()
}

impl Store {
    /// Goes on with the tape that is being made whole, or begins the oldest that is not, if the node `can_spare` the time and room.
    pub fn complete_tapes(&mut self, cx: &mut Context, can_spare: bool) {
        if self.completion.under_way.is_none() && cx.ledger.next_seal() >= self.completion.next_turn {
            self.completion.under_way =
                self.next_to_complete(cx, can_spare).map(|it| (it, Search::of_spared_slices(cx, it)));
        }
        let Some((label, mut search)) = self.completion.under_way.take() else { return };
        if let Some(spared) = search.advance(cx, &BTreeSet::new()) {
            self.add_slices(cx, label, spared);
        } else if search.fetching.has_asked_all() {
            self.completion.partial.insert(JobId(label.number), (label, slots_on(cx, RETRY_SLOTS)));
        } else {
            self.completion.under_way = Some((label, search));
        }
    }

    fn next_to_complete(&mut self, cx: &Context, can_spare: bool) -> Option<Label> {
        let (ledger, now) = (cx.ledger, cx.ledger.next_seal());
        if self.completion.partial.is_empty() || !is_quiet(cx) {
            return None;
        }
        self.completion.next_turn = if has_opened(cx) { now.next() } else { now };
        let is_unspent =
            |&id: &JobId| ledger.stock_item(id).map_or(ledger.job(id).is_some(), |it| it.assigned.is_none());
        self.completion.partial.retain(|id, _| is_unspent(id));
        let is_own = |id| ledger.stock_item(id).is_some_and(|it| it.makers().contains(cx.seat));
        let partial = self.completion.partial.iter().map(|(&id, &(label, from))| (id, label, from));
        let mut ready =
            partial.filter(|&(id, label, _)| can_spare && is_own(id) && self.filed(&label.digest).is_some());
        let in_reserve = ready
            .clone()
            .find(|&(id, _, from)| from <= slots_on(cx, LYING_SLOTS) && ledger.reserve().get(id).is_some());
        let (id, ..) = in_reserve.or_else(|| ready.find(|&(.., from)| from <= now))?;
        if in_reserve.is_some() {
            self.completion.next_turn = now;
        }
        self.completion.partial.remove(&id).map(|(label, _)| label)
    }

    fn add_slices(&mut self, cx: &mut Context, label: Label, spared: Goods) {
        if let Some((_, held)) = self.in_memory.get_mut(&label.digest) {
            *held = held.clone().pooled_with(spared.clone());
        }
        if self.filed(&label.digest).is_some() && !self.writing.contains_key(&label.digest) {
            let (own, file) = (cx.own.clone(), label.file_name());
            let rewrite = move || {
                let tape = own.disk.read(&file)?.and_then(|bytes| label.check(&own.venue, Arc::new(bytes)));
                tape.map_or(Ok(()), |tape| own.disk.write(&file, &tape.pooled_with(spared).encode()))
            };
            self.writing.insert(label.digest, (label, cx.disk_chore(Urgency::Background, rewrite)));
        }
    }
}
