//! An archive that may be down when its auditor starts.
//!
//! An auditor of a running venue seldom needs its archive, and the venue is unguarded while it does not run.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use qm_market::Slot;
use qm_primitives::{Digest, Time};
use qm_protocol::{Header, Snapshot, Venue};
use qm_record::Record;

use crate::{Fetched, Next, RecordSource, Source};

/// A store that is down takes seconds to say so. Unless something is needed of it, it is tried no more often than this.
const TRY_EVERY: Duration = Duration::from_secs(60);

/// A [`RecordSource`] that is opened once it can be.
pub struct DeferredRecord {
    venue: Arc<Venue>,
    location: String,
    source: Option<RecordSource>,
    tried: Instant,
}

impl DeferredRecord {
    /// Touches no store.
    pub fn new(venue: Arc<Venue>, location: &str) -> Self {
        Self { venue, location: location.into(), source: None, tried: Instant::now() }
    }

    /// Opens it, unless it is open.
    pub fn open(&mut self) -> io::Result<&mut RecordSource> {
        let source = self.source.take().map_or_else(
            || {
                self.tried = Instant::now();
                RecordSource::new(self.venue.clone(), Record::open_of(&self.location, &self.venue)?)
            },
            Ok,
        )?;
        Ok(self.source.insert(source))
    }

    fn if_at_hand(&mut self) -> Option<&mut RecordSource> {
        if self.tried.elapsed() < TRY_EVERY { self.source.as_mut() } else { self.open().ok() }
    }
}

impl Source for DeferredRecord {
    fn next(&mut self, height: u64) -> io::Result<Next> {
        // Even a damaged manifest will pass, so it is no reason to skip blocks.
        self.open().map_err(io::Error::other)?.next(height)
    }

    fn damage(&mut self) -> Option<String> {
        self.source.as_mut()?.damage()
    }

    fn proof(&mut self, digest: &Digest) -> io::Result<Fetched> {
        self.open()?.proof(digest)
    }

    fn checkpoint_before(&mut self, slot: Slot) -> io::Result<Option<Arc<Snapshot>>> {
        self.if_at_hand().map_or(Ok(None), |source| source.checkpoint_before(slot))
    }

    fn has_expired(&mut self, slot: Slot, closed: Time, proved: &Header) -> io::Result<bool> {
        self.if_at_hand().map_or(Ok(false), |source| source.has_expired(slot, closed, proved))
    }
}
