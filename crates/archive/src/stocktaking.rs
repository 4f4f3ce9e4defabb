//! Looking for the proofs that a store lacks, though no list wants them: it was copied while it ran, or has lost objects.
//!
//! Nothing in a store says where it is short, and any mark of progress would be copied with it. So at each start this
//! worker executes again the blocks whose proofs are promised, a checkpoint at a time. It begins with the latest, as the
//! nodes keep only an hour. What it finds it stores as lists, which are then fetched like any other.

use std::io;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_primitives::Time;
use qm_protocol::{Bulletin, Core, Event, Header, Venue};
use qm_record::{Record, Wanted, proofs_of};

use crate::archive::halt;
use crate::{Note, Out};

pub(crate) struct Stocktaking {
    pub venue: Arc<Venue>,
    pub record: Record,
    /// The last block that it has yet to go through, or 0 once it has finished.
    pub last: u64,
}

impl Stocktaking {
    /// Goes through the blocks since the checkpoint before `last`. Damage is for an audit to find.
    fn step_back(&mut self) -> io::Result<()> {
        let mut ledger = Ledger::new(self.venue.clone());
        self.record.jump(&mut ledger, self.last)?;
        let first = ledger.height();
        self.record.execute(&mut ledger, self.last, |ledger, header| self.want_what_is_lacking(ledger, header))?;
        self.last = if first > self.record.manifest()?.expired_through_height { first } else { 0 };
        Ok(())
    }

    fn want_what_is_lacking(&self, ledger: &Ledger, header: &Header) -> io::Result<()> {
        let mut proofs = Vec::new();
        for bulletin in &header.bulletins {
            let Bulletin::Proved { slot, .. } = *bulletin else { continue };
            for proof in proofs_of(ledger, slot) {
                // The manifest is read afterwards, as it stops promising a proof before that is deleted.
                if !self.record.has_proof(&proof)? && slot.0 >= self.record.manifest()?.proofs_from_slot {
                    proofs.push(proof);
                }
            }
        }
        let Header { height, time, seals, .. } = *header;
        if proofs.is_empty() { Ok(()) } else { self.record.put_wanted(&Wanted { height, time, seals, proofs }) }
    }
}

impl Core for Stocktaking {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        if matches!(event, Event::Tick)
            && let Err(error) = self.step_back()
        {
            out.push(halt(&error));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        (self.last > 0).then_some(Time(0))
    }

    fn name(&self) -> &'static str {
        "stocktaking"
    }
}
