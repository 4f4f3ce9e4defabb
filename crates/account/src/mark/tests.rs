use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};

use qm_store::testing::{ENTRIES, OWN_SHELVES, OldRecords, specimen, table};
use qm_store::{Entry, Shelf, StoreError, decode, open_database, read_table, scratch_copy};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use redb::{ReadableDatabase, ReadableTable, TableDefinition, TableHandle};
use tempfile::TempDir;

use super::*;

const OWNER: &str = "trader 0";
const RECENT: Shelf<u64> = Shelf::new("recent");
const RECENT_ROWS: u64 = 5;

/// Records whose whole contents follow from how many transactions they have had.
struct Counted {
    store: Store,
    mark: Mark,
    folder: TempDir,
    row_bytes: usize,
}

impl Counted {
    fn new(row_bytes: usize) -> Self {
        Self::open(tempfile::tempdir().unwrap(), row_bytes).unwrap()
    }

    fn open(folder: TempDir, row_bytes: usize) -> Result<Self, StoreError> {
        let (store, mark) = Store::open(&folder.path().join("records"), OWNER.into())?;
        Ok(Self { store, mark, folder, row_bytes })
    }

    fn file(&self) -> std::path::PathBuf {
        self.folder.path().join("records")
    }

    /// An entry is long while it is the last.
    fn body(&self, number: u64) -> String {
        format!("{number:0width$}", width = if number == self.mark.entries { 8 } else { 1 } * self.row_bytes)
    }

    fn transact(&mut self) {
        self.mark.entries += 1;
        let last = self.mark.entries;
        let entry = |number| Entry::new(number, Some(&format!("id-{number}")), &self.body(number));
        let entries = Vec::from_iter(((last - 1).max(1)..=last).map(entry));
        let changes = [RECENT.put("a", last, &last), RECENT.clear("a", 0..(last + 1).saturating_sub(RECENT_ROWS))];
        self.store.commit(&self.mark, &entries, &changes).unwrap();
    }

    fn check(&self) {
        let numbers = 1..=self.mark.entries;
        let entries: Vec<String> = self.store.snapshot().unwrap().map(Result::unwrap).collect();
        assert!(entries == Vec::from_iter(numbers.clone().map(|number| self.body(number))));
        for number in numbers.clone() {
            assert!(self.store.named(&format!("id-{number}")).unwrap() == Some(self.body(number)));
        }
        let recent = numbers.filter(|number| number + RECENT_ROWS > self.mark.entries).map(|number| (number, number));
        assert_eq!(RECENT.range(&self.store, "a", 0..=u64::MAX, usize::MAX).unwrap(), Vec::from_iter(recent));
    }

    /// Opens a folder that has only a log with these bytes.
    fn with_log(&self, bytes: &[u8]) -> Result<Self, StoreError> {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("records"), bytes).unwrap();
        Self::open(folder, self.row_bytes)
    }
}

#[test]
fn a_copy_made_in_any_order_among_writes_has_all_that_was_written_before_it_began() {
    let mut copies_across_a_compaction = 0;
    for seed in 0..4 {
        let (mut random, mut records) = (ChaCha8Rng::seed_from_u64(seed), Counted::new(2000));
        for _ in 0..8 {
            records.transact();
            // A change of the mark alone must be in the copy too.
            records.mark.alarm = Some(records.mark.entries.to_string());
            records.store.commit(&records.mark, &[], &[]).unwrap();
            let (before, inode) = (records.mark.clone(), records.file().metadata().unwrap().ino());
            let mut files = Vec::from_iter(fs::read_dir(records.folder.path()).unwrap().map(Result::unwrap));
            files.sort_by_key(fs::DirEntry::file_name);
            files.shuffle(&mut random);
            let copy = tempfile::tempdir().unwrap();
            for file in files {
                let mut source = File::open(file.path()).unwrap();
                let mut target = File::create(copy.path().join(file.file_name())).unwrap();
                let mut piece =
                    vec![0; source.metadata().unwrap().len() as usize / 12 + random.random_range(50_000..90_000)];
                while let read @ 1.. = source.read(&mut piece).unwrap() {
                    target.write_all(&piece[..read]).unwrap();
                    (0..random.random_range(0..4)).for_each(|_| records.transact());
                    records.mark.next = Some(records.mark.next.unwrap_or_default().next());
                    records.store.commit(&records.mark, &[], &[]).unwrap();
                }
            }
            let restored = Counted::open(copy, records.row_bytes).unwrap();
            assert!(restored.mark.entries >= before.entries);
            assert_eq!(restored.mark.alarm, before.alarm);
            restored.check();
            copies_across_a_compaction += usize::from(records.file().metadata().unwrap().ino() != inode);
        }
        records.with_log(&fs::read(records.file()).unwrap()).unwrap().check();
    }
    assert!(copies_across_a_compaction >= 4);
}

#[test]
fn a_flipped_bit_anywhere_in_the_records_is_refused() {
    let mut records = Counted::new(1);
    (0..2).for_each(|_| records.transact());
    let (sound, file) = (fs::read(records.file()).unwrap(), records.file());
    drop(records.store);
    let log = File::options().write(true).open(&file).unwrap();
    for (at, byte) in (0..).zip(sound) {
        log.write_all_at(&[byte ^ (1 << (at % 8))], at).unwrap();
        // A last sector that holds nothing but zeros is what a power cut leaves.
        let looks_torn = at % 512 == 0 && at + 1 == log.metadata().unwrap().len();
        assert!(looks_torn || matches!(Store::read_mark(&file, OWNER.into()), Err(StoreError::Damaged)), "{at}");
        log.write_all_at(&[byte], at).unwrap();
    }
    Counted::open(records.folder, 1).unwrap().check();
}

#[test]
fn a_last_transaction_that_was_cut_short_or_torn_is_dropped_and_the_records_go_on() {
    let mut records = Counted::new(200);
    records.transact();
    let start = records.file().metadata().unwrap().len() as usize;
    records.transact();
    let whole = fs::read(records.file()).unwrap();
    let cut = (start..whole.len()).step_by(151).chain([start + 1, whole.len() - 1]).map(|end| whole[..end].to_vec());
    let torn = (start / 512..whole.len() / 512).map(|sector| {
        let mut bytes = whole.clone();
        bytes[start.max(512 * sector)..512 * (sector + 1)].fill(0);
        bytes
    });
    for bytes in cut.chain(torn) {
        let mut reopened = records.with_log(&bytes).unwrap();
        assert_eq!(reopened.mark.entries, 1);
        reopened.transact();
        let again = records.with_log(&fs::read(reopened.file()).unwrap()).unwrap();
        assert_eq!(again.mark.entries, 2);
        again.check();
    }
    for sector in 0..start / 512 {
        let mut bytes = whole.clone();
        bytes[512 * sector..][..512].fill(0);
        assert!(matches!(records.with_log(&bytes), Err(StoreError::Damaged)));
    }
}

#[test]
fn a_flipped_bit_in_the_index_is_mended_from_the_log() {
    let mut records = Counted::new(40);
    (0..3).for_each(|_| records.transact());
    let (row, index) = (records.body(2), records.file().with_added_extension("index"));
    drop(records.store);
    let mut bytes = fs::read(&index).unwrap();
    let places = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(row.as_bytes())));
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| bytes[at] ^= 1);
    fs::write(index, bytes).unwrap();
    Counted::open(records.folder, 40).unwrap().check();
}

#[test]
fn an_idle_daemons_log_alone_is_never_far_behind() {
    let mut records = Counted::new(1);
    for slot in 0..1000 {
        records.mark.next = Some(Slot(slot));
        records.store.commit(&records.mark, &[], &[]).unwrap();
    }
    let log = fs::read(records.file()).unwrap();
    assert!(log.len() < 30_000);
    assert!(records.with_log(&log).unwrap().mark.next > Some(Slot(999 - LOGGED_EVERY_SLOTS)));
}

#[test]
fn the_log_stays_short_and_locked_and_a_compaction_that_fails_loses_nothing() {
    let mut records = Counted::new(4000);
    let draft = records.file().with_added_extension("draft");
    fs::remove_file(&draft).and_then(|()| fs::create_dir(&draft)).unwrap();
    (0..50).for_each(|_| records.transact());
    fs::remove_dir(draft).unwrap();
    (0..250).for_each(|_| records.transact());
    assert!(records.file().metadata().unwrap().len() < 4_000_000, "of 11 MB that were written");
    assert!(matches!(Store::open(&records.file(), OWNER.into()), Err(StoreError::InUse)));
    let reopened = records.with_log(&fs::read(records.file()).unwrap()).unwrap();
    assert_eq!(reopened.mark.entries, 300);
    reopened.check();
}

#[test]
fn the_records_of_format_1_keep_every_entry_and_stay_as_they_are_until_their_owner_opens_them() {
    for name in ["alice", "bob", "maker"] {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("records");
        fs::copy(format!("{}/../selftest/specimen/{name}/records", env!("CARGO_MANIFEST_DIR")), &file).unwrap();
        let mark: Mark = decode(&OldRecords::open(&file, &Mark::default()).unwrap().unwrap().mark).unwrap();
        assert!(Store::read_mark(&file, mark.owner.clone()).unwrap() == mark);
        assert!(matches!(Store::open(&file, OWNER.into()), Err(StoreError::Foreign)));
        let entries: Vec<serde_json::Value> = {
            let old = open_database(&file, 1 << 20).unwrap();
            let table = read_table(&old, TableDefinition::<u64, &[u8]>::new(ENTRIES)).unwrap().unwrap();
            Vec::from_iter(table.iter().unwrap().map(|row| decode(row.unwrap().1.value()).unwrap()))
        };
        for _ in 0..2 {
            let (store, opened) = Store::open(&file, mark.owner.clone()).unwrap();
            assert!(opened == mark && mark.entries == entries.len() as u64);
            assert_eq!(Vec::<serde_json::Value>::from_iter(store.snapshot().unwrap().map(Result::unwrap)), entries);
        }
    }
}

#[test]
fn the_records_of_format_2_keep_their_names_their_fix_sessions_and_their_postscript() {
    let folder = specimen();
    let file = folder.path().join("records");
    let base: Mark = decode(&OldRecords::open(&file, &Mark::default()).unwrap().unwrap().mark).unwrap();
    let mut rows = Vec::new();
    {
        let old = open_database(&file, 1 << 20).unwrap();
        let tables = old.begin_read().unwrap();
        for shelf in tables.list_tables().unwrap().filter(|table| !OWN_SHELVES.contains(&table.name())) {
            for row in tables.open_table(table(shelf.name())).unwrap().iter().unwrap() {
                let (key, json) = row.unwrap();
                rows.push((shelf.name().to_owned(), key.value().0.to_owned(), key.value().1, json.value().to_vec()));
            }
        }
    }
    assert!(rows.iter().filter(|(_, name, ..)| name == "OMS").count() >= 3);
    for _ in 0..2 {
        let (store, mark) = Store::open(&file, base.owner.clone()).unwrap();
        assert!(mark.next > base.next);
        for (shelf, name, number, json) in &rows {
            assert_eq!(store.row(shelf, (name, *number)).unwrap().as_ref(), Some(json));
        }
        let price = |id| store.named::<qm_api::Ticket>(id).unwrap().unwrap().price.is_some();
        assert_eq!(["by-fix", "by-http", "unfilled"].map(price), [true, true, false]);
    }
}

#[test]
fn an_export_reads_old_records_from_a_copy_and_leaves_them_to_their_own_program() {
    let folder = specimen();
    let old_mark = || OldRecords::open(&folder.path().join("records"), &Mark::default()).unwrap().unwrap().mark;
    let before = old_mark();
    let copy = scratch_copy(folder.path()).unwrap();
    let (store, mark) = Store::open(&copy.path().join("records"), decode::<Mark>(&before).unwrap().owner).unwrap();
    crate::slot_log::take_over_file(&copy.path().join("slots"), &store, &mark).unwrap();
    assert!(crate::slot_log::SLOTS.get(&store, "", 6).unwrap().unwrap().proof.is_some());
    assert!(old_mark() == before && folder.path().join("slots").exists());
}
