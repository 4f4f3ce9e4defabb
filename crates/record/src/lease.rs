//! One writer to a bucket.
//!
//! The writer changes the object `writer` every few seconds while it writes, and only if that is still its own. Another takes
//! over once it has seen the object stand still. Each change is conditional, so of two that try at once one fails. No clocks
//! are compared, and a copied store or a killed writer needs no person.

use std::io;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use object_store::UpdateVersion;

use crate::store::Store;

const WRITER: &str = "writer";
/// No write begins later than this after a renewal did, and no retry later than twice this.
pub(crate) const RENEW_EVERY: Duration = Duration::from_secs(2);
/// An archive stores blocks every two seconds, so it renews more than once in so many of those.
const WATCHED_RENEWALS: u32 = 4;

#[derive(Debug)]
pub(crate) struct Lease {
    top: Store,
    /// Names this life of the writer.
    own: String,
    pub renew_every: Duration,
    renewed: Mutex<Instant>,
}

pub(crate) fn taken() -> io::Error {
    io::Error::other("another archive is writing to this store: stop one, or give each its own `store`")
}

impl Lease {
    pub fn take(top: Store, renew_every: Duration) -> io::Result<Self> {
        let found = top.get_versioned(WRITER)?;
        if found.is_some() {
            std::thread::sleep(WATCHED_RENEWALS * renew_every);
            if top.get_versioned(WRITER)? != found {
                return Err(taken());
            }
        }
        let (own, renewed) = (format!("{:032x}", rand::random::<u128>()), Instant::now().into());
        let lease = Self { top, own, renew_every, renewed };
        lease.write(found.map(|(_, version)| version)).map(|()| lease)
    }

    /// Fails if another writer has taken over.
    pub fn check(&self) -> io::Result<()> {
        let mut renewed = self.renewed.lock().unwrap_or_else(PoisonError::into_inner);
        if renewed.elapsed() >= self.renew_every {
            let began = Instant::now();
            self.write(self.own_version()?)?;
            *renewed = began;
        }
        Ok(())
    }

    /// `None` if the object has been deleted.
    fn own_version(&self) -> io::Result<Option<UpdateVersion>> {
        match self.top.get_versioned(WRITER)? {
            Some((bytes, _)) if !bytes.starts_with(self.own.as_bytes()) => Err(taken()),
            found => Ok(found.map(|(_, version)| version)),
        }
    }

    fn write(&self, over: Option<UpdateVersion>) -> io::Result<()> {
        let text = format!("{} {:x}\n", self.own, rand::random::<u64>());
        // A request that is repeated, as its answer was lost, fails on its own first try's account.
        if self.top.put_if(WRITER, text.into(), over)? || self.own_version()?.is_some() { Ok(()) } else { Err(taken()) }
    }
}
