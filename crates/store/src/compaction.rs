//! Writes a shorter log, with only the rows that still count, and puts it in the old one's place.
//!
//! It goes a step with each transaction, on the office's thread, so it holds nothing up for long and keeps the office's
//! hush. A step copies some rows as they are then, and every change from then on goes to both logs. Whoever is copying
//! the old log keeps that file, which is whole.

use std::fs::{self, File};
use std::ops::Bound;
use std::path::{Path, PathBuf};

use super::index::{Index, Row};
use super::log::Log;
use super::{Change, Edit, MARK, StoreError, disk, frame};

/// About how many bytes of rows go into one frame.
pub const STEP_BYTES: usize = 256 << 10;

/// A log on its way to the place of the records.
pub struct Draft {
    log: Log,
    place: DraftsPlace,
}

/// It is left empty, and not removed, as a copy fails if a file that it has listed is gone.
struct DraftsPlace(PathBuf);

impl Drop for DraftsPlace {
    fn drop(&mut self) {
        _ = Log::create(&self.0);
    }
}

impl Draft {
    pub fn beside(records: &Path) -> Result<Self, StoreError> {
        let path = records.with_added_extension("draft");
        Ok(Self { log: Log::create(&path)?, place: DraftsPlace(path) })
    }

    pub fn add(&mut self, changes: &[Change]) -> Result<(), StoreError> {
        self.log.append(&frame(None, changes)).map_err(disk)
    }

    /// Ends it with a mark, and syncs it.
    pub fn seal(&mut self, mark: &[u8]) -> Result<(), StoreError> {
        self.log.append(&frame(Some(mark), &[])).and_then(|()| self.log.sync()).map_err(disk)
    }

    /// If this fails, either log may be in that place.
    pub fn replace(self, records: &Path) -> Result<Log, StoreError> {
        fs::rename(&self.place.0, records).map_err(disk)?;
        drop(self.place);
        File::open(records.with_file_name(".")).and_then(|folder| folder.sync_all()).map_err(disk)?;
        Ok(self.log)
    }
}

pub struct Compaction {
    pub draft: Draft,
    /// Those that are still to be copied, from the last.
    shelves: Vec<String>,
    /// The key of that shelf's last row that has been copied.
    copied: Option<(String, u64)>,
}

impl Compaction {
    pub fn begin(records: &Path, index: &Index) -> Result<Self, StoreError> {
        let shelves = index.shelves()?.into_iter().filter(|shelf| shelf != MARK).collect();
        Ok(Self { draft: Draft::beside(records)?, shelves, copied: None })
    }

    /// Follows a transaction that the index has taken in.
    pub fn step(mut self, index: &Index, mark: &[u8], changes: &[Change]) -> Result<Self, StoreError> {
        self.draft.add(changes)?;
        let rows = self.next_rows(index)?;
        self.draft.add(&rows)?;
        if self.is_done() {
            self.draft.seal(mark)?
        } else {
            self.draft.log.sync().map_err(disk)?
        }
        Ok(self)
    }

    pub fn is_done(&self) -> bool {
        self.shelves.is_empty()
    }

    fn next_rows(&mut self, index: &Index) -> Result<Vec<Change>, StoreError> {
        let (mut changes, mut bytes) = (Vec::new(), 0);
        while let Some(shelf) = self.shelves.last() {
            let copied = self.copied.take();
            let from = copied.as_ref().map_or(Bound::Unbounded, |(name, number)| Bound::Excluded((&**name, *number)));
            for row in index.rows(shelf, (from, Bound::Unbounded))? {
                let Row { name, number, json } = row?;
                bytes += shelf.len() + name.len() + json.len();
                changes.push(Change { shelf: shelf.clone(), name: name.clone(), edit: Edit::Put(number, json) });
                if bytes >= STEP_BYTES {
                    self.copied = Some((name, number));
                    return Ok(changes);
                }
            }
            self.shelves.pop();
        }
        Ok(changes)
    }
}
