//! A daemon's records: numbered entries, which may have names, a mark that says how far they go, and the doors' shelves.
//!
//! All of them change in one transaction. So after a crash each slot is either wholly in the records or is reported
//! again, and no copy has a door's word without the order that it is about.
//!
//! | file | holds |
//! | --- | --- |
//! | `records` | the transactions, as a [log]. It is locked, which keeps a second daemon off the same folder, and so off the same pads |
//! | `records.even`, `records.odd` | a [`Postscript`] to the last transaction. In most slots the mark only moves on, and is written there |
//! | `records.index` | an [index] of the log, which can be made again |
//! | `records.draft` | a [shorter log](compaction) that is being written |
//!
//! So the log alone has all that anybody has been told, and a plain copy of the folder is a backup, whenever it is made.

mod compaction;
mod format2;
mod index;
mod log;
mod pages;
mod scratch;
#[cfg(feature = "testing")]
pub mod testing;
mod writer;

use std::marker::PhantomData;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_api::{Code, Problem};
use qm_net::Postscript;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::format2::OldRecords;
pub use self::format2::{open_database, read_table};
use self::index::Index;
use self::log::Log;
pub use self::scratch::scratch_copy;
use self::writer::Writer;

/// The shelves of the entries, by number alone; of their numbers, by name; and of the index's own mark.
const ENTRIES: &str = "entries";
const NAMES: Shelf<u64> = Shelf::new("names");
const MARK: &str = "mark";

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
    #[error("the index of the records is damaged: restart the daemon, which makes it again")]
    Index,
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

/// What a failure of a file or of the index means.
pub fn disk(error: impl Into<redb::Error>) -> StoreError {
    match error.into() {
        redb::Error::DatabaseAlreadyOpen => StoreError::InUse,
        redb::Error::Corrupted(_) => StoreError::Damaged,
        redb::Error::Io(error) if pages::is_damage(&error) => StoreError::Index,
        other => StoreError::Disk(other.to_string()),
    }
}

/// What says how far the records go. It is kept as a JSON object.
pub trait Marking: Clone + Serialize + DeserializeOwned {
    /// That of records which have nothing.
    fn blank(owner: String) -> Self;

    /// Whose records they are.
    fn owner(&self) -> &str;

    /// Whether it has only moved on from an earlier one, so that a postscript will do.
    fn is_just_past(&self, earlier: &Self) -> bool;
}

/// A mark as a transaction has it. No two are alike, so neither a postscript nor an index is taken for another transaction's.
fn as_base(mark: &impl Marking) -> Result<Vec<u8>, StoreError> {
    #[derive(Serialize)]
    struct Base<'a, M> {
        #[serde(flatten)]
        mark: &'a M,
        nonce: u64,
    }
    serde_json::to_vec(&Base { mark, nonce: rand::random() }).map_err(|_| StoreError::Damaged)
}

/// The latest mark that follows this base, if it is this owner's.
fn mark_after<M: Marking>(base: Vec<u8>, file: &Path, owner: &str) -> Result<M, StoreError> {
    let mark: M = decode(&Postscript::read(file, base).map_err(disk)?)?;
    if mark.owner() == owner { Ok(mark) } else { Err(StoreError::Foreign) }
}

/// An entry to be written.
pub struct Entry {
    number: u64,
    name: Option<String>,
    json: Vec<u8>,
}

impl Entry {
    /// It takes the place of any with this number.
    pub fn new(number: u64, name: Option<&str>, body: &impl Serialize) -> Self {
        Self { number, name: name.map(str::to_owned), json: serde_json::to_vec(body).unwrap_or_default() }
    }

    /// Its number.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Its body, or the part of that which `T` has.
    pub fn read<T: DeserializeOwned>(&self) -> Result<T, StoreError> {
        decode(&self.json)
    }
}

/// A table of rows of one type, each under a name and a number.
pub struct Shelf<T>(&'static str, PhantomData<T>);

/// A change to a [`Shelf`], which waits for the next commit. The log holds it as borsh encodes it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Change {
    shelf: String,
    name: String,
    edit: Edit,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Edit {
    Put(u64, Vec<u8>),
    Clear(Range<u64>),
}

/// The body of one of the log's frames. Those that a log begins with have no mark, but for the last of them.
fn frame(mark: Option<&[u8]>, changes: &[Change]) -> Vec<u8> {
    qm_primitives::encode(&(mark, changes))
}

impl<T: Serialize + DeserializeOwned> Shelf<T> {
    /// The name is stored, so it must never change.
    pub const fn new(name: &'static str) -> Self {
        Self(name, PhantomData)
    }

    /// Adds a row, or replaces it.
    pub fn put(&self, name: &str, number: u64, row: &T) -> Change {
        Change {
            shelf: self.0.into(),
            name: name.into(),
            edit: Edit::Put(number, serde_json::to_vec(row).unwrap_or_default()),
        }
    }

    /// Removes the rows with this name and these numbers.
    pub fn clear(&self, name: &str, numbers: Range<u64>) -> Change {
        Change { shelf: self.0.into(), name: name.into(), edit: Edit::Clear(numbers) }
    }

    /// One row, as of the last commit.
    pub fn get<M>(&self, store: &Store<M>, name: &str, number: u64) -> Result<Option<T>, StoreError> {
        Ok(self.range(store, name, number..=number, 1)?.pop().map(|(_, row)| row))
    }

    /// The first `most` rows with this name and these numbers.
    pub fn range<M>(
        &self,
        store: &Store<M>,
        name: &str,
        numbers: RangeInclusive<u64>,
        most: usize,
    ) -> Result<Vec<(u64, T)>, StoreError> {
        let rows = store.index.rows(self.0, (name, *numbers.start())..=(name, *numbers.end()))?;
        rows.take(most).map(|row| row.and_then(|row| Ok((row.number, decode(&row.json)?)))).collect()
    }

    /// Looks up the rows that have no name, as they are now. It can be used on another thread while the records change.
    pub fn snapshot<M>(
        &self,
        store: &Store<M>,
    ) -> Result<impl Fn(u64) -> Result<Option<T>, StoreError> + Send + use<T, M>, StoreError> {
        let view = store.index.view(self.0)?;
        Ok(move |number| view.get(("", number))?.map(|json| decode(&json)).transpose())
    }

    /// Whether so many rows have this name.
    pub fn has_at_least<M>(&self, store: &Store<M>, name: &str, count: usize) -> Result<bool, StoreError> {
        Ok(store.index.rows(self.0, (name, 0)..=(name, u64::MAX))?.take(count).count() == count)
    }
}

/// See the module.
pub struct Store<M> {
    index: Index,
    writer: Mutex<Writer<M>>,
}

impl<M: Marking> Store<M> {
    /// Makes the records if there are none, and turns those of an earlier format into a log.
    pub fn open(file: &Path, owner: String) -> Result<(Self, M), StoreError> {
        let blank = M::blank(owner);
        let first_frame = frame(Some(&as_base(&blank)?), &[]);
        let make = |draft: &Path| Log::create(draft).map_err(std::io::Error::other)?.append(&first_frame);
        qm_net::make_private_file(file, make).map_err(disk)?;
        if let Some(old) = OldRecords::open(file, &blank)? {
            mark_after::<M>(old.mark.clone(), file, blank.owner())?;
            old.turn_into_a_log(file)?;
        }
        let (writer, index, base) = Writer::open(file)?;
        let mark = mark_after::<M>(base, file, blank.owner())?;
        let store = Self { index, writer: writer.into() };
        store.commit(&mark, &[], &[]).map(|()| (store, mark))
    }

    /// The mark of records that are left in the format which they have.
    pub fn read_mark(file: &Path, owner: String) -> Result<M, StoreError> {
        let blank = M::blank(owner);
        let base = match OldRecords::open(file, &blank)? {
            Some(old) => old.mark,
            None => writer::read(&mut Log::open(file)?, |_, _| Ok(()))?.last_mark,
        };
        mark_after::<M>(base, file, blank.owner())
    }

    /// Once this returns, the change survives a power cut.
    pub fn commit(&self, mark: &M, changed: &[Entry], shelved: &[Change]) -> Result<(), StoreError> {
        let bodies = changed.iter().map(|Entry { number, json, .. }| Change {
            shelf: ENTRIES.into(),
            name: String::new(),
            edit: Edit::Put(*number, json.clone()),
        });
        let names = changed.iter().filter_map(|entry| Some(NAMES.put(entry.name.as_ref()?, 0, &entry.number)));
        let changes = Vec::from_iter(bodies.chain(names).chain(shelved.iter().cloned()));
        self.writer.lock().unwrap_or_else(PoisonError::into_inner).commit(&self.index, mark, &changes)
    }

    /// It must be there.
    pub fn entry<T: DeserializeOwned>(&self, number: u64) -> Result<T, StoreError> {
        decode(&self.index.get(ENTRIES, ("", number))?.ok_or(StoreError::Damaged)?)
    }

    /// The entry with this name.
    pub fn named<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, StoreError> {
        NAMES.get(self, name, 0)?.map(|number| self.entry(number)).transpose()
    }

    /// The entries whose names begin so, each with its name. They are read as they are asked for.
    pub fn prefixed<T: DeserializeOwned>(
        &self,
        prefix: &str,
    ) -> Result<impl Iterator<Item = Result<(String, T), StoreError>>, StoreError> {
        let names = self.index.rows(NAMES.0, (prefix, 0)..(&format!("{prefix}{}", char::MAX), 0))?;
        Ok(names.map(|row| row.and_then(|row| Ok((row.name, self.entry(decode(&row.json)?)?)))))
    }

    /// Every entry as it is now, oldest first. It can be read on another thread while the records change.
    pub fn snapshot<T: DeserializeOwned>(
        &self,
    ) -> Result<impl Iterator<Item = Result<T, StoreError>> + Send + use<T, M>, StoreError> {
        self.snapshot_of(0..u64::MAX)
    }

    /// The same for those with these numbers.
    pub fn snapshot_of<T: DeserializeOwned>(
        &self,
        numbers: Range<u64>,
    ) -> Result<impl Iterator<Item = Result<T, StoreError>> + Send + use<T, M>, StoreError> {
        Ok(self.index.rows(ENTRIES, ("", numbers.start)..("", numbers.end))?.map(|row| decode(&row?.json)))
    }

    /// The last `most` entries with numbers below `before`, newest first.
    pub fn latest<T: DeserializeOwned>(&self, before: u64, most: usize) -> Result<Vec<T>, StoreError> {
        self.index.rows(ENTRIES, ..("", before))?.rev().take(most).map(|row| decode(&row?.json)).collect()
    }
}

/// Its error quotes nothing.
pub fn decode<T: DeserializeOwned>(json: &[u8]) -> Result<T, StoreError> {
    serde_json::from_slice(json).map_err(|_| StoreError::Damaged)
}
