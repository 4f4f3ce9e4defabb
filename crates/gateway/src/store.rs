//! A daemon's records: numbered entries, which may have names, a mark that says how far they go, and the doors' shelves.
//!
//! All of them change in one transaction. So after a crash each slot is either wholly in the records or is reported
//! again, and no copy has a door's word without the order that it is about. The file is locked, which keeps a second daemon off the same folder, and so off the same pads.
//!
//! In most slots only the mark changes, and it is then written as a [`Postscript`] to the last transaction.

use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use qm_market::{Balances, Slot};
use qm_net::Postscript;
use redb::{Database, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::desk::Pending;
use crate::maker::Stops;
use crate::{Code, Problem};

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const NAMES: TableDefinition<&str, u64> = TableDefinition::new("names");
const MARK: TableDefinition<(), &[u8]> = TableDefinition::new("mark");

const CACHE_BYTES: usize = 16 << 20;

/// The records cannot be read or written.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum StoreError {
    #[error("another daemon is using this folder: stop it first, as two for one account would use a pad twice")]
    InUse,
    #[error("these records are those of another account or venue: give this one a folder of its own")]
    Foreign,
    // The decoder's own error might quote an order.
    #[error("a record is damaged: restore the folder from a backup, or move it aside")]
    Damaged,
    #[error("the FIX journal `data/fix` cannot be moved into the records: {0}")]
    Journal(Box<StoreError>),
    #[error("the disk failed: {0}")]
    Disk(String),
}

impl From<StoreError> for Problem {
    fn from(error: StoreError) -> Self {
        Code::Stopped.because(error.to_string())
    }
}

pub fn disk(error: impl Into<redb::Error>) -> StoreError {
    match error.into() {
        redb::Error::DatabaseAlreadyOpen => StoreError::InUse,
        other => StoreError::Disk(other.to_string()),
    }
}

/// Opens a database that only its owner can read. One whose making was cut short could never be opened, so a new one is
/// made beside its place.
pub fn open_database(file: &Path, cache_bytes: usize) -> Result<Database, StoreError> {
    let make = |draft: &Path| Database::create(draft).map(drop).map_err(std::io::Error::other);
    qm_net::make_private_file(file, make).map_err(disk)?;
    Database::builder().set_cache_size(cache_bytes).create(file).map_err(disk)
}

/// How far the records go.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// The account and the venue.
    pub owner: String,
    /// The first slot that is not in them.
    pub next: Option<Slot>,
    /// The slots before `next` that are not in them either.
    pub gaps: qm_client::Gaps,
    /// Those of the gaps in which a life may have run that these records know nothing of, unless a person has waived that.
    pub doubts: qm_client::Gaps,
    /// The slots that are in them, and whose fingerprints must come from an archive.
    pub unchecked: qm_client::Gaps,
    /// The results whose fingerprints are awaited from a relay. Both are the same with orders and without.
    pub unproved: BTreeSet<Slot>,
    /// What `next` was when an outage's slots began to come, until a later verdict has. They are written only if an order
    /// ends in one, so `next` would show the relays which that was.
    pub outage_from: Option<Slot>,
    /// Before `next`, if all were known.
    pub balances: Option<Balances>,
    /// How many entries there are. They are numbered from 1.
    pub entries: u64,
    /// What a trader's open orders rest on.
    pub orders: Pending,
    /// If the venue has been halted, the first slot whose result is void.
    pub void_from: Option<Slot>,
    /// The ids of a trader's parent orders that are working.
    #[serde(default)]
    pub parents: Vec<String>,
    /// What a trader's limit for the day rests on.
    #[serde(default)]
    pub traded: crate::desk::Traded,
    /// The first alarm that nobody has cleared.
    pub alarm: Option<String>,
    /// What keeps a maker from quoting.
    pub stops: Stops,
    /// When slot 0 closed by the venue's schedule, in microseconds since 1970.
    pub first_close_us: Option<u64>,
    /// The venues that came before the owner's, oldest first.
    #[serde(default)]
    pub earlier: Vec<crate::succession::Earlier>,
}

impl Mark {
    /// When a slot closed, where the owner's own venue has slots of this length.
    pub fn close(&self, slot: Slot, slot_ms: u32) -> Option<qm_primitives::Time> {
        match self.earlier.iter().find(|venue| slot < venue.end) {
            Some(earlier) => earlier.close(slot),
            None => Some(qm_primitives::Time(self.first_close_us? + slot.0 * u64::from(slot_ms) * 1000)),
        }
    }
}

/// An entry to be written.
pub struct Entry {
    number: u64,
    name: Option<String>,
    json: Vec<u8>,
}

impl Entry {
    pub fn new(number: u64, name: Option<&str>, body: &impl Serialize) -> Self {
        Self { number, name: name.map(str::to_owned), json: serde_json::to_vec(body).unwrap_or_default() }
    }
}

/// A table of rows of one type, each under a name and a number.
pub struct Shelf<T>(&'static str, PhantomData<T>);

/// A change to a [`Shelf`], which waits for the next commit.
pub struct Change {
    shelf: &'static str,
    name: String,
    edit: Edit,
}

enum Edit {
    Put(u64, Vec<u8>),
    Clear(Range<u64>),
}

fn rows(shelf: &'static str) -> TableDefinition<'static, (&'static str, u64), &'static [u8]> {
    TableDefinition::new(shelf)
}

impl<T: Serialize + DeserializeOwned> Shelf<T> {
    pub const fn new(name: &'static str) -> Self {
        Self(name, PhantomData)
    }

    pub fn put(&self, name: &str, number: u64, row: &T) -> Change {
        Change {
            shelf: self.0,
            name: name.into(),
            edit: Edit::Put(number, serde_json::to_vec(row).unwrap_or_default()),
        }
    }

    pub fn clear(&self, name: &str, numbers: Range<u64>) -> Change {
        Change { shelf: self.0, name: name.into(), edit: Edit::Clear(numbers) }
    }

    pub fn get(&self, store: &Store, name: &str, number: u64) -> Result<Option<T>, StoreError> {
        Ok(self.range(store, name, number..=number, 1)?.pop().map(|(_, row)| row))
    }

    /// The first `most` rows with this name and these numbers.
    pub fn range(
        &self,
        store: &Store,
        name: &str,
        numbers: RangeInclusive<u64>,
        most: usize,
    ) -> Result<Vec<(u64, T)>, StoreError> {
        let Some(table) = read_table(&store.0, rows(self.0))? else { return Ok(Vec::new()) };
        let range = table.range((name, *numbers.start())..=(name, *numbers.end())).map_err(disk)?;
        let read = range.take(most).map(|row| {
            let (key, json) = row.map_err(disk)?;
            Ok((key.value().1, decode(json.value())?))
        });
        read.collect()
    }

    /// Whether so many rows have this name.
    pub fn has_at_least(&self, store: &Store, name: &str, count: usize) -> Result<bool, StoreError> {
        let Some(table) = read_table(&store.0, rows(self.0))? else { return Ok(count == 0) };
        Ok(table.range((name, 0)..=(name, u64::MAX)).map_err(disk)?.take(count).count() == count)
    }

    pub fn count(&self, store: &Store) -> Result<u64, StoreError> {
        read_table(&store.0, rows(self.0))?.map_or(Ok(0), |table| table.len().map_err(disk))
    }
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

/// A mark as a transaction has it. No two are alike, so a postscript is never read beside an earlier transaction's rows.
#[derive(Serialize)]
struct Base<'a> {
    #[serde(flatten)]
    mark: &'a Mark,
    nonce: u64,
}

/// The database, its file, and the postscript to its last transaction unless a write has failed.
pub struct Store(Database, PathBuf, Mutex<Option<Postscript>>);

/// All the files of the records in `folder`.
#[cfg(test)]
pub fn back_up(folder: &Path) -> Vec<u8> {
    let file = folder.join("records");
    let postscript = serde_json::to_vec(&Postscript::paths(&file).map(|path| std::fs::read(path).unwrap())).unwrap();
    [postscript, std::fs::read(file).unwrap()].join(&b'\n')
}

#[cfg(test)]
pub fn restore(folder: &Path, backup: &[u8]) {
    let (file, mut parts) = (folder.join("records"), backup.splitn(2, |&byte| byte == b'\n'));
    let postscript: [Vec<u8>; 2] = serde_json::from_slice(parts.next().unwrap()).unwrap();
    Postscript::paths(&file).iter().zip(postscript).for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
    std::fs::write(file, parts.next().unwrap()).unwrap();
}

impl Store {
    pub fn open(file: &Path, owner: String) -> Result<(Self, Mark), StoreError> {
        let store = Self(open_database(file, CACHE_BYTES)?, file.into(), Mutex::default());
        let found = match read_table(&store.0, MARK)? {
            Some(table) => table
                .get(())
                .map_err(disk)?
                .map(|json| decode(&Postscript::read(file, json.value().into()).map_err(disk)?))
                .transpose()?,
            None => None,
        };
        let mark = found.unwrap_or_else(|| Mark { owner: owner.clone(), ..Mark::default() });
        if mark.owner != owner {
            return Err(StoreError::Foreign);
        }
        store.commit(&mark, &[], &[]).map(|()| (store, mark))
    }

    /// Once this returns, the change survives a power cut.
    pub fn commit(&self, mark: &Mark, changed: &[Entry], shelved: &[Change]) -> Result<(), StoreError> {
        let mut kept = self.2.lock().unwrap_or_else(PoisonError::into_inner);
        *kept = Some(match kept.take().filter(|_| changed.is_empty() && shelved.is_empty()) {
            Some(mut postscript) => {
                postscript.write(&serde_json::to_vec(mark).map_err(|_| StoreError::Damaged)?).map_err(disk)?;
                postscript
            }
            None => {
                let base =
                    serde_json::to_vec(&Base { mark, nonce: rand::random() }).map_err(|_| StoreError::Damaged)?;
                self.transact(&base, changed, shelved)?;
                Postscript::after(&self.1, &base).map_err(disk)?
            }
        });
        Ok(())
    }

    fn transact(&self, mark: &[u8], changed: &[Entry], shelved: &[Change]) -> Result<(), StoreError> {
        let transaction = self.0.begin_write().map_err(disk)?;
        {
            let mut entries = transaction.open_table(ENTRIES).map_err(disk)?;
            let mut names = transaction.open_table(NAMES).map_err(disk)?;
            for entry in changed {
                entries.insert(entry.number, entry.json.as_slice()).map_err(disk)?;
                if let Some(name) = &entry.name {
                    names.insert(name.as_str(), entry.number).map_err(disk)?;
                }
            }
            for Change { shelf, name, edit } in shelved {
                let (mut table, name) = (transaction.open_table(rows(shelf)).map_err(disk)?, name.as_str());
                match edit {
                    Edit::Put(number, json) => table.insert((name, *number), json.as_slice()).map(drop),
                    Edit::Clear(numbers) => table.retain_in((name, numbers.start)..(name, numbers.end), |_, _| false),
                }
                .map_err(disk)?;
            }
            transaction.open_table(MARK).map_err(disk)?.insert((), mark).map_err(disk)?;
        }
        transaction.commit().map_err(disk)
    }

    /// Makes every later commit that changes this shelf fail.
    #[cfg(test)]
    pub fn spoil<T>(&self, shelf: &Shelf<T>) -> Result<(), StoreError> {
        let transaction = self.0.begin_write().unwrap();
        transaction.delete_table(rows(shelf.0)).unwrap();
        transaction.open_table(TableDefinition::<(), ()>::new(shelf.0)).unwrap();
        transaction.commit().map_err(disk)
    }

    pub fn entry<T: DeserializeOwned>(&self, number: u64) -> Result<T, StoreError> {
        let entries = self.0.begin_read().map_err(disk)?.open_table(ENTRIES).map_err(disk)?;
        decode(entries.get(number).map_err(disk)?.ok_or(StoreError::Damaged)?.value())
    }

    pub fn named<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, StoreError> {
        let names = self.0.begin_read().map_err(disk)?.open_table(NAMES).map_err(disk)?;
        names.get(name).map_err(disk)?.map(|number| self.entry(number.value())).transpose()
    }

    /// The entries whose names begin so, each with its name. They are read as they are asked for.
    pub fn prefixed<T: DeserializeOwned>(
        &self,
        prefix: &str,
    ) -> Result<impl Iterator<Item = Result<(String, T), StoreError>>, StoreError> {
        let names = self.0.begin_read().map_err(disk)?.open_table(NAMES).map_err(disk)?;
        let range = names.range(prefix..format!("{prefix}{}", char::MAX).as_str()).map_err(disk)?;
        let numbers = range.map(|row| row.map(|(name, number)| (name.value().to_owned(), number.value())));
        let numbers: Vec<_> = numbers.collect::<Result<_, _>>().map_err(disk)?;
        Ok(numbers.into_iter().map(|(name, number)| Ok((name, self.entry(number)?))))
    }

    /// Every entry as it is now, oldest first. It can be read on another thread while the records change.
    pub fn snapshot<T: DeserializeOwned>(
        &self,
    ) -> Result<impl Iterator<Item = Result<T, StoreError>> + Send + use<T>, StoreError> {
        let entries = self.0.begin_read().map_err(disk)?.open_table(ENTRIES).map_err(disk)?;
        let count = entries.len().map_err(disk)?;
        Ok((1..=count)
            .map(move |number| decode(entries.get(number).map_err(disk)?.ok_or(StoreError::Damaged)?.value())))
    }

    /// The last `most` entries with numbers below `before`, newest first.
    pub fn latest<T: DeserializeOwned>(&self, before: u64, most: usize) -> Result<Vec<T>, StoreError> {
        let entries = self.0.begin_read().map_err(disk)?.open_table(ENTRIES).map_err(disk)?;
        let range = entries.range(..before).map_err(disk)?;
        range.rev().take(most).map(|entry| decode(entry.map_err(disk)?.1.value())).collect()
    }
}

pub fn decode<T: DeserializeOwned>(json: &[u8]) -> Result<T, StoreError> {
    serde_json::from_slice(json).map_err(|_| StoreError::Damaged)
}
