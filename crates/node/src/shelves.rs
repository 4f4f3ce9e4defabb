//! What a node knows of the reserve. That may have tens of thousands of files, so a pass reads only what has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qm_ledger::{Reserve, StockItem};
use qm_mpc::JobId;
use qm_primitives::{Digest, Time};
use qm_protocol::{Epoch, Says};

use crate::context::Context;
use crate::store::{Kind, Label, Store};

/// Of what it lacks, a pass looks at this many labels. So a few that are lost do not hold up the rest.
pub(crate) const AT_ONCE: usize = 16;

#[derive(Default)]
pub(crate) struct Shelves {
    reserve: Arc<Reserve>,
    /// The epochs in use that this node serves.
    served: Vec<Epoch>,
    /// The files of their items that the disk lacks. The last is fetched first: the tapes, in the order of their use.
    lacking: BTreeMap<(bool, JobId, Digest), Label>,
    /// The tapes that it has had no room to keep.
    declined: BTreeMap<JobId, Label>,
    pub is_disk_filling_up: bool,
    /// Since when tapes have been lacking and no fetch of one has begun, by the ledger's time.
    pub tapes_wait_since: Time,
}

/// An item's tape, if it has one that is unused, and the proofs of its makings.
pub(crate) fn files_of(cx: &Context, item: &StockItem) -> impl Iterator<Item = Label> {
    let tape = (!item.is_sheet() && item.assigned.is_none()).then(|| Label::of_tape(item));
    let now = cx.ledger.next_seal();
    tape.into_iter().chain(item.makings.iter().map(move |making| Label::of_making(now, making)))
}

fn place_of(item: JobId, label: &Label) -> (bool, JobId, Digest) {
    (label.kind == Kind::Tape, item, label.digest)
}

impl Shelves {
    pub fn review(&mut self, cx: &mut Context, store: &mut Store) {
        let served = Vec::from_iter(cx.ledger.epochs_in_use().filter(|it| cx.serves(it)).map(|it| it.epoch));
        if !Arc::ptr_eq(&self.reserve, cx.ledger.reserve()) {
            self.follow(cx, store);
        }
        if served != self.served {
            self.served = served;
            self.recount(cx, store);
        }
        if !self.is_sparing(cx) {
            let declined = std::mem::take(&mut self.declined);
            self.lacking.extend(declined.into_iter().map(|(id, label)| (place_of(id, &label), label)));
        }
        let next = self.lacking.iter().rev().take(AT_ONCE);
        let found = Vec::from_iter(next.filter(|(_, label)| store.is_on_disk(&label.digest)).map(|(&place, _)| place));
        found.iter().for_each(|place| _ = self.lacking.remove(place));
        if let Some(slot) = cx.ledger.wants_word_of_disk(cx.seat).filter(|_| self.is_disk_filling_up) {
            let serving = cx.ledger.epoch_of(cx.ledger.next_seal());
            if cx.serves(serving) {
                cx.say(serving.epoch, Says::FillingUp(slot));
            }
        }
    }

    fn follow(&mut self, cx: &Context, store: &mut Store) {
        let (earlier, is_sparing) =
            (std::mem::replace(&mut self.reserve, cx.ledger.reserve().clone()), self.is_sparing(cx));
        let changes = cx.ledger.reserve().since(&earlier);
        let mut were_kept = BTreeSet::new();
        for item in changes.gone {
            were_kept.extend(self.declined.remove(&item.id).is_none().then_some(item.id));
            for label in files_of(cx, item) {
                self.lacking.remove(&place_of(item.id, &label));
                store.unshelve(&label.digest);
            }
        }
        for item in changes.come {
            // What an earlier life has kept is not thrown away.
            let is_declined = is_sparing && !self.served.is_empty() && !were_kept.contains(&item.id);
            for label in files_of(cx, item) {
                if is_declined && label.kind == Kind::Tape {
                    self.declined.insert(item.id, label);
                } else {
                    store.shelve(label.digest);
                    self.note_if_lacking(store, item, label);
                }
            }
        }
    }

    /// Looks for every file again, as one has turned out to be damaged or the node serves other epochs.
    pub fn recount(&mut self, cx: &Context, store: &Store) {
        self.lacking.clear();
        for item in cx.ledger.reserve().items() {
            files_of(cx, item).for_each(|label| self.note_if_lacking(store, item, label));
        }
    }

    fn note_if_lacking(&mut self, store: &Store, item: &StockItem, label: Label) {
        if self.served.contains(&item.epoch) && !store.is_on_disk(&label.digest) && !self.has_declined(&label) {
            self.lacking.insert(place_of(item.id, &label), label);
        }
    }

    /// Whether it takes no more tapes of the reserve. It always keeps as many as are assured.
    pub fn is_sparing(&self, cx: &Context) -> bool {
        self.is_disk_filling_up && cx.ledger.has_deep_tapes()
    }

    pub fn has_declined(&self, label: &Label) -> bool {
        label.kind == Kind::Tape && self.declined.contains_key(&JobId(label.number))
    }

    /// The files to fetch next.
    pub fn wanted(&self, cx: &Context) -> impl Iterator<Item = Label> {
        let last = if self.is_sparing(cx) {
            (true, JobId(0), Digest::default())
        } else {
            (true, JobId(u64::MAX), Digest::default())
        };
        self.lacking.range(..last).rev().take(AT_ONCE).map(|(_, &label)| label)
    }

    /// How many of the reserve's files the disk lacks.
    pub fn lacking(&self) -> usize {
        self.lacking.len() + self.declined.len()
    }
}
