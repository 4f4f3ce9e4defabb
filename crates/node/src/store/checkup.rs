//! Reading the stock that an earlier life has left, one file at a time. Until then a file's name is all that vouches for it.

use std::sync::Arc;

use qm_protocol::Urgency;

use super::{Kind, Label, Store};
use crate::chore::Later;
use crate::context::Context;

#[derive(Default)]
pub(super) struct Checkup {
    unread: Vec<Label>,
    /// With whether its file is sound.
    reading: Option<(Label, Later<bool>)>,
}

impl Store {
    /// Doubts every tape and proof that is on the disk now.
    pub fn begin_checkup(&mut self) {
        let tapes = self.on_disk.values().filter(|label| label.kind == Kind::Tape);
        self.checkup.unread = tapes.chain(self.proofs.labels()).copied().collect();
    }

    /// How many are still in doubt.
    pub fn unchecked(&self) -> usize {
        self.checkup.unread.len() + usize::from(self.checkup.reading.is_some())
    }

    /// Starts to read the next that is `in_stock`. Says whether the last was damaged, and so counts as absent from now on.
    pub fn check_up(&mut self, cx: &mut Context, in_stock: impl Fn(&Label) -> bool) -> bool {
        let mut is_damaged = false;
        if let Some((label, is_sound)) = &self.checkup.reading {
            let Some(is_sound) = is_sound.get() else { return false };
            is_damaged = !is_sound && self.filed(&label.digest) == Some(label);
            if is_damaged {
                tracing::warn!(file = label.file_name(), "a file is damaged, and will be fetched again");
                self.on_disk.remove(&label.digest);
                self.proofs.forget(&label.digest);
            }
        }
        let next = std::iter::from_fn(|| self.checkup.unread.pop()).find(in_stock);
        self.checkup.reading = next.map(|label| {
            let (own, seat) = (cx.own.clone(), cx.seat);
            let read = move || {
                let bytes = own.disk.read(&label.file_name())?;
                Ok(bytes.and_then(|bytes| label.check(&own.venue, Arc::new(bytes))).is_some_and(|it| it.serve(seat)))
            };
            (label, cx.disk_chore(Urgency::Background, read))
        });
        is_damaged
    }
}
