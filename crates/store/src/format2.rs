//! Reads the records of formats 1 and 2, which were a redb database, and turns them into a log.
//!
//! The log takes the database's place in one step, so a crash leaves one or the other. Its mark is the database's, byte
//! for byte, so the postscripts still follow it.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableHandle};

use super::compaction::Draft;
use super::{Change, ENTRIES, Edit, MARK, Marking, NAMES, StoreError, as_base, disk, index};

const MAGIC: &[u8] = b"redb";
const OLD_ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new(ENTRIES);
const OLD_NAMES: TableDefinition<&str, u64> = TableDefinition::new(NAMES.0);
const OLD_MARK: TableDefinition<(), &[u8]> = TableDefinition::new(MARK);
const CACHE_BYTES: usize = 4 << 20;
const ROWS_IN_A_FRAME: usize = 512;

/// Opens a database that an earlier format has left, and checks every page.
pub fn open_database(file: &Path, cache_bytes: usize) -> Result<Database, StoreError> {
    Database::builder().set_cache_size(cache_bytes).set_check_integrity_on_open(true).create(file).map_err(disk)
}

/// Nothing, if the table has never been written.
pub fn read_table<K: redb::Key, V: redb::Value>(
    database: &Database,
    table: TableDefinition<K, V>,
) -> Result<Option<redb::ReadOnlyTable<K, V>>, StoreError> {
    match database.begin_read().map_err(disk)?.open_table(table) {
        Err(redb::TableError::TableDoesNotExist(_)) => Ok(None),
        table => table.map(Some).map_err(disk),
    }
}

fn is_old(file: &Path) -> io::Result<bool> {
    let mut start = Vec::new();
    File::open(file)?.take(MAGIC.len() as u64).read_to_end(&mut start)?;
    Ok(start.is_empty() || start == MAGIC)
}

/// Records that are still a database.
pub struct OldRecords {
    database: Database,
    /// As JSON.
    pub mark: Vec<u8>,
}

impl OldRecords {
    /// Nothing, if the file is not of that kind. If they were never written, their mark is `blank`.
    pub fn open(file: &Path, blank: &impl Marking) -> Result<Option<Self>, StoreError> {
        if !is_old(file).map_err(disk)? {
            return Ok(None);
        }
        let database = open_database(file, CACHE_BYTES)?;
        let row = read_table(&database, OLD_MARK)?.map(|table| table.get_owned(())).transpose().map_err(disk)?;
        let mark = row.flatten().map_or_else(|| as_base(blank), |json| Ok(json.value().into()))?;
        Ok(Some(Self { database, mark }))
    }

    pub(super) fn turn_into_a_log(self, file: &Path) -> Result<(), StoreError> {
        let (mut draft, mut changes) = (Draft::beside(file)?, Vec::new());
        let mut put = |change| {
            changes.push(change);
            if changes.len() < ROWS_IN_A_FRAME { Ok(()) } else { draft.add(&std::mem::take(&mut changes)) }
        };
        let tables = self.database.begin_read().map_err(disk)?;
        for table in tables.list_tables().map_err(disk)? {
            let shelf = table.name();
            let change = |name: &str, number, json: &[u8]| Change {
                shelf: shelf.into(),
                name: name.into(),
                edit: Edit::Put(number, json.into()),
            };
            if shelf == ENTRIES {
                for row in tables.open_table(OLD_ENTRIES).map_err(disk)?.iter().map_err(disk)? {
                    let (number, json) = row.map_err(disk)?;
                    put(change("", number.value(), json.value()))?;
                }
            } else if shelf == NAMES.0 {
                for row in tables.open_table(OLD_NAMES).map_err(disk)?.iter().map_err(disk)? {
                    let (name, number) = row.map_err(disk)?;
                    put(NAMES.put(name.value(), 0, &number.value()))?;
                }
            } else if shelf != MARK {
                for row in tables.open_table(index::table(shelf)).map_err(disk)?.iter().map_err(disk)? {
                    let (key, json) = row.map_err(disk)?;
                    put(change(key.value().0, key.value().1, json.value()))?;
                }
            }
        }
        draft.add(&changes)?;
        draft.seal(&self.mark)?;
        draft.replace(file).map(drop)
    }
}
