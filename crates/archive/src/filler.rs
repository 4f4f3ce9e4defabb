//! Filling a hole in the record.
//!
//! A server feeds each link from one height, so a hole is copied on links of its own while the archive stays at the tip.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use qm_primitives::Time;
use qm_protocol::{Action, Core, Event, Venue};
use qm_record::Record;

use crate::archive::halt;
use crate::copier::Copier;
use crate::{Config, Note, Out};

/// It gives up once nobody has supplied a block for this long.
const PATIENCE: Duration = Duration::from_secs(20);

/// Copies as much of one hole as any validator or other archive has, and then reports [`Note::Finished`]. The proofs
/// that those blocks name are left, in the record, for the [`Archive`](crate::Archive) to fetch.
pub struct Filler {
    copier: Copier,
    give_up_at: Option<Time>,
    is_finished: bool,
}

impl Filler {
    /// A filler of the blocks at these heights. It reads the record back to the last checkpoint before them.
    pub fn new(venue: Arc<Venue>, record: Record, config: Config, hole: Range<u64>) -> io::Result<Self> {
        let copier = Copier::open(venue, record, config, (hole.start - 1, hole.end - 1), 0)?;
        Ok(Self { copier, give_up_at: None, is_finished: false })
    }

    fn step(&mut self, now: Time, event: Event<Note>, out: &mut Out) -> io::Result<()> {
        if let Event::ClockSet(step) = event {
            step.shift(&mut self.give_up_at);
        }
        let height = self.copier.height();
        self.copier.handle(now, event, out)?;
        self.copier.lists.clear();
        self.copier.stock_changes.clear();
        if self.copier.height() > height {
            self.give_up_at = None;
        }
        if self.copier.is_done() || *self.give_up_at.get_or_insert(now + PATIENCE) <= now {
            self.copier.flush()?;
            self.is_finished = true;
            out.push(Action::Report(Note::Finished));
        }
        Ok(())
    }
}

impl Core for Filler {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Out) {
        if !self.is_finished
            && let Err(error) = self.step(now, event, out)
        {
            out.push(halt(&error));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        if self.is_finished { None } else { self.copier.wake_at().into_iter().chain(self.give_up_at).min() }
    }
}
