//! Keeps the log, its index and its postscript in step.

use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use qm_net::Postscript;
use redb::Durability;
use tracing::{info, warn};

use super::compaction::{Compaction, Draft};
use super::index::{Index, Staged};
use super::log::Log;
use super::{Change, Edit, MARK, Marking, StoreError, as_base, disk, frame};

/// A log is compacted once it is twice as long as it was after the last time, and this much more.
const SLACK_BYTES: u64 = 1 << 20;
/// The index is synced with one transaction in so many. A start applies the later ones again.
const INDEX_SYNCED_EVERY: u64 = 256;

pub struct Writer<M> {
    path: PathBuf,
    log: Log,
    /// The mark of this life's last transaction, and what follows it.
    last: Option<(M, Postscript)>,
    transactions: u64,
    /// The length of the log at which the next compaction begins.
    compact_at: u64,
    compaction: Option<Compaction>,
    /// A write has failed. Only a new reading of the log can tell how much of it is there.
    is_broken: bool,
}

/// What a reading of a whole log has found.
pub struct Reading {
    pub last_mark: Vec<u8>,
    /// Where its first mark ends, which is how long it was when it was made.
    first_length: u64,
}

/// Checks every frame, and shows `visit` its mark and its encoded changes.
pub fn read(
    log: &mut Log,
    mut visit: impl FnMut(Option<&[u8]>, &[u8]) -> Result<(), StoreError>,
) -> Result<Reading, StoreError> {
    let mut reading: Option<Reading> = None;
    while let Some(body) = log.next()? {
        let mut changes = body.as_slice();
        let mark = Option::<Vec<u8>>::deserialize(&mut changes).map_err(|_| StoreError::Damaged)?;
        visit(mark.as_deref(), changes)?;
        if let Some(last_mark) = mark {
            reading =
                Some(Reading { last_mark, first_length: reading.map_or(log.place(), |so_far| so_far.first_length) });
        }
    }
    // No log takes its place before it has a mark.
    reading.ok_or(StoreError::Damaged)
}

/// Applies to an index the frames that follow its own mark. Nothing, if the log lacks that mark.
fn catch_up(index: &Index, own_mark: Option<&[u8]>, log: &mut Log) -> Result<Option<Reading>, StoreError> {
    let (staged, mut is_past_own) = (index.stage()?, own_mark.is_none());
    let reading = read(log, |mark, changes| {
        if is_past_own {
            staged.apply(&borsh::from_slice::<Vec<Change>>(changes).map_err(|_| StoreError::Damaged)?)?;
        }
        is_past_own |= mark == own_mark;
        Ok(())
    })?;
    if !is_past_own {
        return Ok(None);
    }
    note_mark(&staged, &reading.last_mark)?;
    staged.commit(Durability::Immediate).map(|()| Some(reading))
}

fn note_mark(staged: &Staged, mark: &[u8]) -> Result<(), StoreError> {
    staged.apply(&[Change { shelf: MARK.into(), name: String::new(), edit: Edit::Put(0, mark.into()) }])
}

/// The index in this file and its mark, if it is sound.
fn sound_index(path: &Path) -> Option<(Index, Vec<u8>)> {
    let index = Index::open(path).ok()?;
    let mark = index.get(MARK, ("", 0)).ok()??;
    Some((index, mark))
}

impl<M: Marking> Writer<M> {
    /// Gives also the log's index, and its last mark.
    pub fn open(path: &Path) -> Result<(Self, Index, Vec<u8>), StoreError> {
        let (mut log, index_path) = (Log::open(path)?, path.with_added_extension("index"));
        let caught_up = match sound_index(&index_path) {
            Some((index, mark)) => catch_up(&index, Some(&mark), &mut log)?.map(|reading| (index, reading)),
            None => None,
        };
        let (index, Reading { last_mark, first_length }) = match caught_up {
            Some(both) => both,
            None => {
                info!("making the index of the records");
                log = log.rewind();
                let index = Index::create(&index_path)?;
                let reading = catch_up(&index, None, &mut log)?.ok_or(StoreError::Damaged)?;
                (index, reading)
            }
        };
        log.trim().map_err(disk)?;
        // Frees the room of a compaction that was cut short.
        drop(Draft::beside(path));
        let compact_at = 2 * first_length + SLACK_BYTES;
        let writer = Self {
            path: path.into(),
            log,
            last: None,
            transactions: 0,
            compact_at,
            compaction: None,
            is_broken: false,
        };
        Ok((writer, index, last_mark))
    }

    pub fn commit(&mut self, index: &Index, mark: &M, changes: &[Change]) -> Result<(), StoreError> {
        if self.is_broken {
            return Err(StoreError::Disk("an earlier write was not finished".into()));
        }
        self.write(index, mark, changes).inspect_err(|_| self.is_broken = true)
    }

    fn write(&mut self, index: &Index, mark: &M, changes: &[Change]) -> Result<(), StoreError> {
        if let Some((logged, postscript)) = &mut self.last
            && changes.is_empty()
            && mark.is_just_past(logged)
        {
            return postscript.write(&serde_json::to_vec(mark).map_err(|_| StoreError::Damaged)?).map_err(disk);
        }
        let (base, staged) = (as_base(mark)?, index.stage()?);
        staged.apply(changes)?;
        note_mark(&staged, &base)?;
        self.log.append(&frame(Some(&base), changes)).and_then(|()| self.log.sync()).map_err(disk)?;
        self.transactions += 1;
        let is_synced = self.transactions.is_multiple_of(INDEX_SYNCED_EVERY);
        staged.commit(if is_synced { Durability::Immediate } else { Durability::None })?;
        self.last = Some((mark.clone(), Postscript::after(&self.path, &base).map_err(disk)?));
        self.compact(index, &base, changes)
    }

    fn compact(&mut self, index: &Index, mark: &[u8], changes: &[Change]) -> Result<(), StoreError> {
        if self.log.place() < self.compact_at {
            return Ok(());
        }
        let compaction = self.compaction.take().map_or_else(|| Compaction::begin(&self.path, index), Ok);
        match compaction.and_then(|compaction| compaction.step(index, mark, changes)) {
            Ok(compaction) if compaction.is_done() => {
                self.log = compaction.draft.replace(&self.path)?;
                self.compact_at = 2 * self.log.place() + SLACK_BYTES;
            }
            Ok(compaction) => self.compaction = Some(compaction),
            Err(StoreError::Index) => return Err(StoreError::Index),
            Err(error) => {
                warn!(%error, "cannot compact the records, which go on growing: see whether the disk is full");
                self.compact_at = self.log.place() + self.log.place() / 4;
            }
        }
        Ok(())
    }
}
