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
mod scratch;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Balances, Slot};
use qm_net::Postscript;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::format2::OldRecords;
pub use self::format2::{open_database, read_table};
use self::index::Index;
use self::log::Log;
pub use self::scratch::scratch_copy;
use self::writer::Writer;
use crate::desk::Pending;
use crate::maker::Stops;
use crate::{Code, Problem};

/// The shelves of the entries, by number alone; of their numbers, by name; and of the index's own mark.
const ENTRIES: &str = "entries";
const NAMES: Shelf<u64> = Shelf::new("names");
const MARK: &str = "mark";

/// A mark that only moves on is still logged once in so many slots. A copy whose postscripts are of no use hears those again.
const LOGGED_EVERY_SLOTS: u64 = qm_client::PERIOD_SLOTS;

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

pub fn disk(error: impl Into<redb::Error>) -> StoreError {
    match error.into() {
        redb::Error::DatabaseAlreadyOpen => StoreError::InUse,
        redb::Error::Corrupted(_) => StoreError::Damaged,
        other => StoreError::Disk(other.to_string()),
    }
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
    /// The edition of the brakes beside which these records were last written.
    pub brakes: Option<crate::line::Edition>,
    /// What the ledger's word says of them.
    #[serde(default)]
    pub said: crate::line::Said,
    /// What keeps a maker from quoting.
    pub stops: Stops,
    /// When the slots of the owner's own venue closed.
    #[serde(flatten)]
    pub calendar: crate::line::Calendar,
    /// The venues that came before the owner's, oldest first.
    #[serde(default)]
    pub earlier: Vec<crate::succession::Earlier>,
}

impl Mark {
    /// As a transaction has it. No two are alike, so neither a postscript nor an index is taken for another transaction's.
    fn as_base(&self) -> Result<Vec<u8>, StoreError> {
        #[derive(Serialize)]
        struct Base<'a> {
            #[serde(flatten)]
            mark: &'a Mark,
            nonce: u64,
        }
        serde_json::to_vec(&Base { mark: self, nonce: rand::random() }).map_err(|_| StoreError::Damaged)
    }

    /// The latest that follows this base, if it is this owner's.
    fn after(base: Vec<u8>, file: &Path, owner: &str) -> Result<Self, StoreError> {
        let mark: Self = decode(&Postscript::read(file, base).map_err(disk)?)?;
        if mark.owner == owner { Ok(mark) } else { Err(StoreError::Foreign) }
    }

    /// Whether it differs from an earlier one only by a few slots in which nothing happened to the account.
    fn is_just_past(&self, earlier: &Self) -> bool {
        let period = |mark: &Self| mark.next.map(|next| next.0 / LOGGED_EVERY_SLOTS);
        period(self) == period(earlier)
            && *self == Self { next: self.next, unproved: self.unproved.clone(), ..earlier.clone() }
    }

    /// When a slot closed, where the owner's own venue has slots of this length.
    pub fn close(&self, slot: Slot, slot_ms: u32) -> Option<qm_primitives::Time> {
        match self.earlier.iter().find(|venue| slot < venue.end) {
            Some(earlier) => earlier.calendar.close(slot, earlier.slot_ms),
            None if Some(slot) < self.next => self.calendar.close(slot, slot_ms),
            None => self.calendar.coming_close(slot, slot_ms),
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
    pub const fn new(name: &'static str) -> Self {
        Self(name, PhantomData)
    }

    pub fn put(&self, name: &str, number: u64, row: &T) -> Change {
        Change {
            shelf: self.0.into(),
            name: name.into(),
            edit: Edit::Put(number, serde_json::to_vec(row).unwrap_or_default()),
        }
    }

    pub fn clear(&self, name: &str, numbers: Range<u64>) -> Change {
        Change { shelf: self.0.into(), name: name.into(), edit: Edit::Clear(numbers) }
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
        let rows = store.index.rows(self.0, (name, *numbers.start())..=(name, *numbers.end()))?;
        rows.take(most).map(|row| row.and_then(|row| Ok((row.number, decode(&row.json)?)))).collect()
    }

    /// Looks up the rows that have no name, as they are now. It can be used on another thread while the records change.
    pub fn snapshot(
        &self,
        store: &Store,
    ) -> Result<impl Fn(u64) -> Result<Option<T>, StoreError> + Send + use<T>, StoreError> {
        let view = store.index.view(self.0)?;
        Ok(move |number| view.get(("", number))?.map(|json| decode(&json)).transpose())
    }

    /// Whether so many rows have this name.
    pub fn has_at_least(&self, store: &Store, name: &str, count: usize) -> Result<bool, StoreError> {
        Ok(store.index.rows(self.0, (name, 0)..=(name, u64::MAX))?.take(count).count() == count)
    }

    #[cfg(test)]
    pub fn count(&self, store: &Store) -> Result<u64, StoreError> {
        store.index.count(self.0)
    }
}

/// See the module.
pub struct Store {
    index: Index,
    writer: Mutex<Writer>,
}

/// A folder with the records that format 2 left.
#[cfg(test)]
pub fn specimen() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/specimen")).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
    }
    folder
}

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
    /// Makes the records if there are none, and turns those of an earlier format into a log.
    pub fn open(file: &Path, owner: String) -> Result<(Self, Mark), StoreError> {
        let blank = Mark { owner, ..Mark::default() };
        let first_frame = frame(Some(&blank.as_base()?), &[]);
        let make = |draft: &Path| Log::create(draft).map_err(std::io::Error::other)?.append(&first_frame);
        qm_net::make_private_file(file, make).map_err(disk)?;
        if let Some(old) = OldRecords::open(file, &blank)? {
            Mark::after(old.mark.clone(), file, &blank.owner)?;
            old.turn_into_a_log(file)?;
        }
        let (writer, index, base) = Writer::open(file)?;
        let mark = Mark::after(base, file, &blank.owner)?;
        let store = Self { index, writer: writer.into() };
        store.commit(&mark, &[], &[]).map(|()| (store, mark))
    }

    /// The mark of records that are left in the format which they have.
    pub fn read_mark(file: &Path, owner: String) -> Result<Mark, StoreError> {
        let blank = Mark { owner, ..Mark::default() };
        let base = match OldRecords::open(file, &blank)? {
            Some(old) => old.mark,
            None => writer::read(&mut Log::open(file)?, |_, _| Ok(()))?.last_mark,
        };
        Mark::after(base, file, &blank.owner)
    }

    /// Once this returns, the change survives a power cut.
    pub fn commit(&self, mark: &Mark, changed: &[Entry], shelved: &[Change]) -> Result<(), StoreError> {
        let bodies = changed.iter().map(|Entry { number, json, .. }| Change {
            shelf: ENTRIES.into(),
            name: String::new(),
            edit: Edit::Put(*number, json.clone()),
        });
        let names = changed.iter().filter_map(|entry| Some(NAMES.put(entry.name.as_ref()?, 0, &entry.number)));
        let changes = Vec::from_iter(bodies.chain(names).chain(shelved.iter().cloned()));
        self.writer.lock().unwrap_or_else(PoisonError::into_inner).commit(&self.index, mark, &changes)
    }

    /// Makes the next commit wait for ever.
    #[cfg(test)]
    pub fn hang(&self) {
        std::mem::forget(self.writer.lock());
    }

    /// Makes every later commit that changes this shelf fail.
    #[cfg(test)]
    pub fn spoil<T>(&self, shelf: &Shelf<T>) -> Result<(), StoreError> {
        self.index.spoil(shelf.0)
    }

    pub fn entry<T: DeserializeOwned>(&self, number: u64) -> Result<T, StoreError> {
        decode(&self.index.get(ENTRIES, ("", number))?.ok_or(StoreError::Damaged)?)
    }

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
    ) -> Result<impl Iterator<Item = Result<T, StoreError>> + Send + use<T>, StoreError> {
        Ok(self.index.rows(ENTRIES, ..)?.map(|row| decode(&row?.json)))
    }

    /// The last `most` entries with numbers below `before`, newest first.
    pub fn latest<T: DeserializeOwned>(&self, before: u64, most: usize) -> Result<Vec<T>, StoreError> {
        self.index.rows(ENTRIES, ..("", before))?.rev().take(most).map(|row| decode(&row?.json)).collect()
    }
}

pub fn decode<T: DeserializeOwned>(json: &[u8]) -> Result<T, StoreError> {
    serde_json::from_slice(json).map_err(|_| StoreError::Damaged)
}
