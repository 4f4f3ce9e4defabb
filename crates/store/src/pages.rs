//! The index's file, which gives back only what was put in it.
//!
//! redb checks its pages only as it opens. A key, a count or a pointer that changed later would hide rows, and an id that is not
//! found is taken as new. So each page has a checksum in memory, from when it was last written, or first read.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

use super::StoreError;
use super::index::condemn;

/// redb reads and writes whole pages of this size, but for its header, which it keeps in memory.
const PAGE_BYTES: usize = 4096;

#[derive(Debug)]
pub struct CheckedPages {
    file: FileBackend,
    path: PathBuf,
    /// By the page's offset.
    sums: Mutex<HashMap<u64, [u8; 8]>>,
}

impl CheckedPages {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = FileBackend::new(File::options().read(true).write(true).open(path)?);
        Ok(Self { file, path: path.into(), sums: Mutex::default() })
    }

    fn sums(&self) -> MutexGuard<'_, HashMap<u64, [u8; 8]>> {
        self.sums.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The offset and the checksum of each page among these bytes, but for the header's.
fn pages(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, [u8; 8])> {
    let sums = bytes.as_chunks::<PAGE_BYTES>().0.iter().map(|page| blake3::hash(page).as_bytes().as_chunks().0[0]);
    (offset..).step_by(PAGE_BYTES).zip(sums).filter(|&(place, _)| place > 0)
}

/// Whether this is the error of a page that has changed.
pub fn is_damage(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<StoreError>())
}

impl StorageBackend for CheckedPages {
    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)?;
        let is_sound = pages(offset, out).all(|(place, sum)| *self.sums().entry(place).or_insert(sum) == sum);
        if is_sound { Ok(()) } else { Err(BackendError::Io(io::Error::other(condemn(&self.path)))) }
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.sums().retain(|&place, _| place < len);
        self.file.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.sums().extend(pages(offset, data));
        self.file.write(offset, data)
    }
}
