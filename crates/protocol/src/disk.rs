//! A process's own storage.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Named files, written whole. A disk may come back from a restart old, empty or damaged, so whatever is read from it
/// is checked against the ledger.
pub trait Disk: Send + Sync + 'static {
    /// Replaces a file. Once this returns it survives a power cut, and a cut before that leaves the old file.
    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()>;
    /// Says that a file which starts with these bytes will soon be written, so that a slow disk can get on with it. It
    /// changes nothing that can be read.
    fn write_ahead(&self, _head: Vec<u8>) -> io::Result<()> {
        Ok(())
    }
    /// A file's contents, or `None` if it is absent, is on a bad sector or fails its checksum.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>>;
    /// Removes a file, if it is there.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// The same for a secret, which a real disk overwrites first.
    fn erase(&self, name: &str) -> io::Result<()> {
        self.remove(name)
    }
    /// As [`Disk::write`], for a secret. A real disk then overwrites the file that was replaced.
    fn replace_secret(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.write(name, bytes)
    }
    /// The names that start with `prefix`, in order.
    fn list(&self, prefix: &str) -> io::Result<Vec<String>>;
}

/// What an operator is told is the matter, when a process halts on this error.
pub fn disk_trouble(error: &io::Error) -> &'static str {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => "the disk is full",
        _ => "the disk has failed",
    }
}

/// A disk in memory, for tests and the simulator. Clones share their files, so it outlives the core that uses it.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk(Arc<Mutex<Memory>>);

#[derive(Clone, Debug, Default)]
struct Memory {
    files: BTreeMap<String, Arc<[u8]>>,
    full: bool,
}

impl MemoryDisk {
    /// A separate disk with the same files, as a backup would be.
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(self.memory().clone())))
    }

    /// While it is full, every write fails.
    pub fn set_full(&self, full: bool) {
        self.memory().full = full;
    }

    /// Whether writes fail.
    pub fn is_full(&self) -> bool {
        self.memory().full
    }

    /// The size of all its files.
    pub fn used_bytes(&self) -> usize {
        self.memory().files.values().map(|bytes| bytes.len()).sum()
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Disk for MemoryDisk {
    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut memory = self.memory();
        if memory.full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        memory.files.insert(name.to_owned(), bytes.into());
        Ok(())
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.memory().files.get(name).map(|bytes| bytes.to_vec()))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.memory().files.remove(name);
        Ok(())
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(self.memory().files.keys().filter(|name| name.starts_with(prefix)).cloned().collect())
    }
}
