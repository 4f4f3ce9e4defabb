//! Backups, old records and faults, for tests.
#![allow(clippy::unwrap_used, missing_docs, reason = "it is for tests")]

use std::path::Path;

use qm_net::Postscript;

pub use crate::format2::OldRecords;
pub use crate::index::table;
use crate::{Shelf, Store, StoreError};

pub const ENTRIES: &str = crate::ENTRIES;
/// The shelves that are no door's.
pub const OWN_SHELVES: [&str; 3] = [ENTRIES, crate::NAMES.0, crate::MARK];

/// A folder with the records that format 2 left.
pub fn specimen() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/specimen")).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
    }
    folder
}

/// All the files of the records in `folder`.
pub fn back_up(folder: &Path) -> Vec<u8> {
    let file = folder.join("records");
    let postscript = serde_json::to_vec(&Postscript::paths(&file).map(|path| std::fs::read(path).unwrap())).unwrap();
    [postscript, std::fs::read(file).unwrap()].join(&b'\n')
}

pub fn restore(folder: &Path, backup: &[u8]) {
    let (file, mut parts) = (folder.join("records"), backup.splitn(2, |&byte| byte == b'\n'));
    let postscript: [Vec<u8>; 2] = serde_json::from_slice(parts.next().unwrap()).unwrap();
    Postscript::paths(&file).iter().zip(postscript).for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
    std::fs::write(file, parts.next().unwrap()).unwrap();
}

impl<M> Store<M> {
    /// Makes the next commit wait for ever.
    pub fn hang(&self) {
        std::mem::forget(self.writer.lock());
    }

    /// Makes every later commit that changes this shelf fail.
    pub fn spoil<T>(&self, shelf: &Shelf<T>) -> Result<(), StoreError> {
        self.index.spoil(shelf.0)
    }

    pub fn row(&self, shelf: &str, key: (&str, u64)) -> Result<Option<Vec<u8>>, StoreError> {
        self.index.get(shelf, key)
    }
}

impl<T> Shelf<T> {
    pub fn count<M>(&self, store: &Store<M>) -> Result<u64, StoreError> {
        store.index.count(self.0)
    }
}
