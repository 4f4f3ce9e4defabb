//! The rows that the log has left, in a database where they can be looked up.
//!
//! It is seldom synced, a copy of it may be spoilt, and it is made again from the log unless it is
//! sound and names one of the log's marks. Each row has a checksum, and so has each [page](super::pages) while it is open.

use std::ops::{Bound, RangeBounds};
use std::path::{Path, PathBuf};

use redb::{Database, Durability, ReadableDatabase, TableDefinition, TableHandle};

use super::pages::CheckedPages;
use super::{Change, Edit, StoreError, disk, read_table};

const CACHE_BYTES: usize = 16 << 20;
const SUM_BYTES: usize = 8;

/// A row's name and number.
pub type Key<'a> = (&'a str, u64);

pub struct Row {
    pub name: String,
    pub number: u64,
    pub json: Vec<u8>,
}

pub struct Index {
    database: Database,
    path: PathBuf,
}

pub type Rows = Box<dyn DoubleEndedIterator<Item = Result<Row, StoreError>> + Send>;

/// A shelf as it was at one moment.
pub struct View {
    table: Option<redb::ReadOnlyTable<Key<'static>, &'static [u8]>>,
    path: PathBuf,
}

/// Changes that readers do not see yet.
pub struct Staged(redb::WriteTransaction);

/// Where a shelf's rows are.
pub fn table(shelf: &str) -> TableDefinition<'_, Key<'static>, &'static [u8]> {
    TableDefinition::new(shelf)
}

fn checksum((name, number): Key, json: &[u8]) -> [u8; SUM_BYTES] {
    let sum = blake3::Hasher::new().update(name.as_bytes()).update(&number.to_le_bytes()).update(json).finalize();
    sum.as_bytes().as_chunks().0[0]
}

/// Removes an index that has been found damaged, so that the next start makes another.
pub fn condemn(path: &Path) -> StoreError {
    std::fs::remove_file(path).ok();
    StoreError::Index
}

impl Index {
    /// Checks every page.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        qm_net::make_private_file(path, |_| Ok(())).map_err(disk)?;
        let pages = CheckedPages::open(path).map_err(disk)?;
        let database = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create_with_backend(pages);
        Ok(Self { database: database.map_err(disk)?, path: path.into() })
    }

    /// An empty one, in place of whatever the file held.
    pub fn create(path: &Path) -> Result<Self, StoreError> {
        qm_net::write_privately(path, &[]).map_err(disk)?;
        Self::open(path)
    }

    pub fn stage(&self) -> Result<Staged, StoreError> {
        self.database.begin_write().map(Staged).map_err(disk)
    }

    pub fn view(&self, shelf: &str) -> Result<View, StoreError> {
        Ok(View { table: read_table(&self.database, table(shelf))?, path: self.path.clone() })
    }

    pub fn rows<'a>(&self, shelf: &str, keys: impl RangeBounds<Key<'a>>) -> Result<Rows, StoreError> {
        self.view(shelf)?.rows(keys)
    }

    pub fn get(&self, shelf: &str, key: Key) -> Result<Option<Vec<u8>>, StoreError> {
        self.view(shelf)?.get(key)
    }

    #[cfg(feature = "testing")]
    pub fn count(&self, shelf: &str) -> Result<u64, StoreError> {
        read_table(&self.database, table(shelf))?
            .map_or(Ok(0), |table| redb::ReadableTableMetadata::len(&table).map_err(disk))
    }

    pub fn shelves(&self) -> Result<Vec<String>, StoreError> {
        let transaction = self.database.begin_read().map_err(disk)?;
        Ok(transaction.list_tables().map_err(disk)?.map(|table| table.name().into()).collect())
    }

    /// Makes every later change to this shelf fail.
    #[cfg(feature = "testing")]
    pub fn spoil(&self, shelf: &str) -> Result<(), StoreError> {
        let transaction = self.database.begin_write().map_err(disk)?;
        transaction.delete_table(table(shelf)).map_err(disk)?;
        transaction.open_table(TableDefinition::<(), ()>::new(shelf)).map_err(disk)?;
        transaction.commit().map_err(disk)
    }
}

impl View {
    /// In the order of their keys.
    fn rows<'a>(&self, keys: impl RangeBounds<Key<'a>>) -> Result<Rows, StoreError> {
        let keys: (Bound<Key>, Bound<Key>) = (keys.start_bound().cloned(), keys.end_bound().cloned());
        let range = self.table.as_ref().map(|table| table.range_owned(keys)).transpose();
        let path = self.path.clone();
        Ok(Box::new(range.map_err(disk)?.into_iter().flatten().map(move |row| {
            let (key, value) = row.map_err(disk)?;
            let (name, number) = key.value();
            match value.value().split_last_chunk() {
                Some((json, sum)) if checksum((name, number), json) == *sum => {
                    Ok(Row { name: name.into(), number, json: json.into() })
                }
                _ => Err(condemn(&path)),
            }
        })))
    }

    pub fn get(&self, key: Key) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.rows(key..=key)?.next().transpose()?.map(|row| row.json))
    }
}

impl Staged {
    pub fn apply(&self, changes: &[Change]) -> Result<(), StoreError> {
        for run in changes.chunk_by(|one, next| one.shelf == next.shelf) {
            let mut table = self.0.open_table(table(&run[0].shelf)).map_err(disk)?;
            for Change { name, edit, .. } in run {
                let name = name.as_str();
                match edit {
                    Edit::Put(number, json) => {
                        let value = [json, &checksum((name, *number), json)[..]].concat();
                        table.insert((name, *number), value.as_slice()).map(drop)
                    }
                    Edit::Clear(numbers) => table.retain_in((name, numbers.start)..(name, numbers.end), |_, _| false),
                }
                .map_err(disk)?;
            }
        }
        Ok(())
    }

    pub fn commit(mut self, durability: Durability) -> Result<(), StoreError> {
        self.0.set_durability(durability).map_err(disk)?;
        self.0.commit().map_err(disk)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_key_that_changes_on_disk_while_the_index_is_open_hides_no_row() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("index");
        let index = Index::create(&path).unwrap();
        let write = |shelf: &str, name: &str, number, bytes| {
            let (staged, edit) = (index.stage().unwrap(), Edit::Put(number, vec![7; bytes]));
            staged.apply(&[Change { shelf: shelf.into(), name: name.into(), edit }]).unwrap();
            staged.commit(Durability::Immediate).unwrap();
        };
        write("names", "z0100-pay", 0, 1);
        (0..2000).for_each(|number| write("filler", "", number, CACHE_BYTES / 512));
        // That reading pushes the name's page out of the cache.
        (0..3).for_each(|_| assert_eq!(index.rows("filler", ..).unwrap().count(), 2000));

        let (file, bytes) = (std::fs::File::options().write(true).open(&path).unwrap(), std::fs::read(&path).unwrap());
        for (place, _) in (0..).zip(bytes.windows(9)).filter(|(_, key)| key == b"z0100-pay") {
            file.write_all_at(b"x", place + 8).unwrap();
        }
        assert!(matches!(index.get("names", ("z0100-pay", 0)), Err(StoreError::Index)));
        assert!(!path.exists(), "the next start would not make it again");
    }
}
