//! Reading the stock that an earlier life has left, one file at a time. Until then a file's name is all that vouches for it.

use std::sync::Arc;

use qm_market::Slot;
use qm_protocol::Urgency;

use super::{Kind, Label, Portion, Store};
use crate::chore::Later;
use crate::context::Context;

#[derive(Default)]
pub(super) struct Checkup {
    unread: Vec<Label>,
    /// Those of a deep reserve, which come last. They would keep a disk busy for an hour, so one is read in each slot.
    deep: Vec<Label>,
    deep_from: Slot,
    /// With whether its file is whole, if it is sound.
    reading: Option<(Label, Later<Option<bool>>)>,
}

impl Store {
    /// Doubts every tape and proof that is on the disk now.
    pub fn begin_checkup(&mut self) {
        let tapes = self.on_disk.values().filter(|label| label.kind == Kind::Tape);
        self.checkup.unread = tapes.chain(self.proofs.labels()).copied().collect();
    }

    /// How many are still in doubt, but for those of a deep reserve.
    pub fn unchecked(&self) -> usize {
        self.checkup.unread.len() + usize::from(self.checkup.reading.is_some() && self.checkup.deep_from == Slot(0))
    }

    /// Starts to read the next that is `in_stock`, or in the reserve. Says whether the last was damaged, and so counts as absent from now on.
    pub fn check_up(&mut self, cx: &mut Context, in_stock: impl Fn(&Label) -> bool) -> bool {
        let mut is_damaged = false;
        if let Some((label, is_whole)) = &self.checkup.reading {
            let Some(&is_whole) = is_whole.get() else { return false };
            is_damaged = is_whole.is_none() && self.filed(&label.digest) == Some(label);
            if is_whole == Some(false) {
                self.completion.note(cx, *label);
            }
            if is_damaged {
                tracing::warn!(file = label.file_name(), "a file is damaged, and will be fetched again");
                self.on_disk.remove(&label.digest);
                self.shelf.tapes.remove(&label.digest);
                self.proofs.forget(&label.digest);
            }
        }
        let (Checkup { unread, deep, deep_from, .. }, now) = (&mut self.checkup, cx.ledger.next_seal());
        let is_shelved = |label: &Label| self.shelf.kept.contains(&label.digest);
        let is_deep = !unread.is_empty() && cx.ledger.has_deep_tapes();
        let mut next = std::iter::from_fn(|| unread.pop()).find(|label| {
            deep.extend((is_deep && is_shelved(label)).then_some(label));
            if is_shelved(label) { !is_deep } else { in_stock(label) }
        });
        if next.is_none() && !deep.is_empty() && now >= *deep_from {
            *deep_from = now.next();
            next = std::iter::from_fn(|| deep.pop()).find(|label| is_shelved(label) || in_stock(label));
        }
        self.checkup.reading = next.map(|label| {
            let (own, seat) = (cx.own.clone(), cx.seat);
            let read = move || {
                let bytes = own.disk.read(&label.file_name())?;
                let goods = bytes.and_then(|bytes| label.check(&own.venue, Arc::new(bytes)));
                Ok(goods.filter(|it| it.have(Portion::Needed(seat))).map(|it| it.have(Portion::Spared(seat))))
            };
            (label, cx.disk_chore(Urgency::Background, read))
        });
        is_damaged
    }
}
