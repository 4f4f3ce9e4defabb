//! A bound on how long an auditor of a running venue waits for its archive.
//!
//! A store or a mount that hangs gives no error for minutes, or ever, and the venue is unguarded meanwhile.

use std::io;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::{Digest, Time};
use qm_protocol::{Header, Snapshot};

use crate::{Fetched, Next, Source};

/// An archive whose calls fail once they have taken too long. Later ones fail at once, until that one has ended.
#[derive(Debug)]
pub struct Impatient<S> {
    source: Arc<Mutex<S>>,
    patience: Duration,
}

impl<S: Send + 'static> Impatient<S> {
    /// Each call has this long.
    pub fn new(source: S, patience: Duration) -> Self {
        Self { source: Arc::new(Mutex::new(source)), patience }
    }

    /// Makes a call on a thread of its own.
    pub fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut S) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let silent = || io::Error::new(io::ErrorKind::TimedOut, "the archive's store does not answer");
        drop(self.source.try_lock().map_err(|_| silent())?);
        let (source, (answer, answered)) = (self.source.clone(), mpsc::channel());
        std::thread::Builder::new().name("archive".into()).spawn(move || {
            let outcome = source.lock().ok().map(|mut source| call(&mut source));
            _ = answer.send(outcome);
        })?;
        answered.recv_timeout(self.patience).ok().flatten().ok_or_else(silent)?
    }
}

impl<S: Source + Send + 'static> Source for Impatient<S> {
    fn next(&mut self, height: u64) -> io::Result<Next> {
        self.call(move |source| source.next(height))
    }

    fn damage(&mut self) -> Option<String> {
        self.source.try_lock().ok()?.damage()
    }

    fn proof(&mut self, &digest: &Digest) -> io::Result<Fetched> {
        self.call(move |source| source.proof(&digest))
    }

    fn checkpoint_before(&mut self, slot: Slot) -> io::Result<Option<Arc<Snapshot>>> {
        // It would only save reading.
        Ok(self.call(move |source| source.checkpoint_before(slot)).unwrap_or_default())
    }

    fn has_expired(&mut self, slot: Slot, closed: Time, proved: &Header) -> io::Result<bool> {
        let proved = proved.clone();
        // The servers may have the proof, and if not it is reported as missing.
        Ok(self.call(move |source| source.has_expired(slot, closed, &proved)).unwrap_or(false))
    }
}
