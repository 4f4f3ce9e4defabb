//! Deleting old proofs, and keeping the manifest up to date. This worker is its only writer.
//!
//! Each segment lists the proofs that no later result stands on. They go once its last block is older, by the ledger's
//! clock, than the time for which proofs are kept, and the slots of that time have been sealed since. So a clock that
//! leaps deletes nothing. The manifest stops promising them first.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use qm_primitives::Time;
use qm_protocol::{Bulletin, Core, Event, Venue};
use qm_record::{Manifest, Record, if_sound};

use crate::archive::{Errand, halt};
use crate::{Note, Out};

const SEGMENTS_AT_ONCE: usize = 64;

pub(crate) struct Expiry {
    venue: Arc<Venue>,
    record: Record,
    keep: Duration,
    keep_seals: u64,
    /// As it should be in the record, once that has been read.
    manifest: Option<Manifest>,
    /// Nothing expires before the ledger's steady time is this.
    due: Time,
    /// Nor before it has this many seals.
    due_seals: u64,
    /// The first block of the segment that those two are from, if there was a hole before it.
    after_hole: Option<u64>,
}

impl Expiry {
    pub fn new(venue: Arc<Venue>, record: Record, keep: Duration) -> Self {
        Self {
            record,
            keep,
            keep_seals: keep.div_duration_f64(venue.genesis.terms.span(1)) as u64,
            venue,
            manifest: None,
            due: Time(0),
            due_seals: 0,
            after_hole: None,
        }
    }

    fn expire(&mut self, through: u64, ledger_time: Time, seals: u64) -> io::Result<()> {
        let is_due = |it: &Self| it.due <= ledger_time && it.due_seals <= seals;
        let stored = if_sound(self.record.manifest())?;
        let last = self.manifest.take().or(stored.clone()).unwrap_or_else(|| Manifest::new(self.venue.id));
        let keep_proofs_seconds = Some(self.keep.as_secs());
        let mut manifest = Manifest { keep_proofs_seconds, proofs_through_height: through, ..last };
        let (mut expired, mut expired_through) = (Vec::new(), manifest.expired_through_height);
        if let Some(first) = self.after_hole
            && self.record.segments_from(expired_through + 1)?.next().transpose()?.is_some_and(|it| it.first < first)
        {
            // Older blocks have been copied into the hole.
            (self.due, self.due_seals) = (Time(0), 0);
        }
        let segments = is_due(self).then(|| self.record.segments_from(expired_through + 1)).transpose()?;
        for entry in segments.into_iter().flatten().take(SEGMENTS_AT_ONCE) {
            let entry = entry?;
            self.after_hole = (entry.first > expired_through + 1).then_some(entry.first);
            // Stocktaking will make a hole of it.
            let Some(segment) = if_sound(self.record.sound_segment(&self.venue, entry))? else { continue };
            let headers = segment.blocks.iter().map(|block| &block.certificate.header);
            if let Some(last) = headers.clone().next_back() {
                (self.due, self.due_seals) = (last.steady_time() + self.keep, last.seals + self.keep_seals);
            }
            if !is_due(self) || entry.last > through {
                break;
            }
            for bulletin in headers.flat_map(|header| &header.bulletins) {
                if let Bulletin::Proved { slot, .. } = bulletin {
                    manifest.proofs_from_slot = manifest.proofs_from_slot.max(slot.0 + 1);
                }
            }
            expired.extend(segment.expiring);
            expired_through = entry.last;
        }
        if Some(&manifest) != stored.as_ref() {
            self.record.put_manifest(&manifest)?;
        }
        expired.iter().try_for_each(|proof| self.record.remove_proof(proof))?;
        // This goes into the record in the next pass. A restart before then deletes the same again.
        self.manifest = Some(Manifest { expired_through_height: expired_through, ..manifest });
        Ok(())
    }
}

impl Core for Expiry {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        if let Event::Note(Note::Internal(Errand::Expire(through, ledger_time, seals))) = event
            && let Err(error) = self.expire(through, ledger_time, seals)
        {
            out.push(halt(&error));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn name(&self) -> &'static str {
        "expiry"
    }
}
