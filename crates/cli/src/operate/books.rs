//! The custodian's books: `books.jsonl` in its folder, which is only ever added to.
//!
//! They hold what the ledger cannot. Each entry is on disk before the step that rests on it:
//!
//! | entry | is written before | so that |
//! | --- | --- | --- |
//! | `signed` | a transfer is sent | no other command is taken for one that was cut short |
//! | `taken` | the next command has its turn | that one reads the ledger at least so far, whatever its clock says |
//! | `verdict` | an instruction lets the ledger forget it | every verdict is on the ledger or here |
//! | `pay` | a command says to pay | the last resort knows what is still owed, though the ledger had stalled |

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use qm_audit::{Next, RecordSource, Source};
use qm_ledger::{Instructed, Ledger, SettledTransfer};
use qm_market::{Direction, Slot};
use qm_protocol::Venue;
use qm_record::Record;
use serde::{Deserialize, Serialize};

use super::consent::describe_transfer;
use crate::status_line::with_progress;

const BOOKS: &str = "books.jsonl";
pub const MAY_BE_BEHIND: &str = "THESE BOOKS MAY BE BEHIND, as the ledger has an instruction that was not given from \
                                 them. Make sure that this was not paid from other ones";
pub const PAID_ELSEWHERE: &str = "The ledger has its payment, and these books do not: they are behind, or that command \
                                  was cut short. Check with your bank whether it was paid";

/// As they were when they were opened, with what this command has added.
pub struct Books {
    folder: PathBuf,
    venue: String,
    /// The transfers that were signed in this folder, by number. At most one of each number is on the ledger.
    signed: BTreeMap<u64, Vec<Instructed>>,
    taken: BTreeSet<u64>,
    verdicts: BTreeMap<u64, SettledTransfer>,
    paid: BTreeSet<u64>,
    unwritten: Vec<Entry>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Entry {
    Venue(String),
    Signed(Instructed),
    Taken(u64),
    Verdict(SettledTransfer),
    Pay(u64),
}

/// What has become of a transfer that the ledger took.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// No result has applied it yet.
    Waiting,
    /// This slot's result has, and the keys that show its verdict are not out.
    Unreleased(Slot),
    Done(Slot),
    NotCovered(Slot),
    /// The venue has halted, and its final balances lack it.
    Void,
}

/// The right to give the next instruction from a folder. It ends with the process, however that ends.
pub struct Turn {
    _lock: File,
}

impl Turn {
    /// `None` while another command has it.
    pub fn take(folder: &Path) -> Result<Option<Self>> {
        let lock =
            File::create(folder.join("lock")).with_context(|| format!("cannot write in {}", folder.display()))?;
        match lock.try_lock() {
            Ok(()) => Ok(Some(Self { _lock: lock })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }
}

impl Fate {
    pub fn of(settled: &SettledTransfer) -> Self {
        if settled.took_effect { Self::Done(settled.slot) } else { Self::NotCovered(settled.slot) }
    }
}

impl Books {
    /// They are empty if the folder has none. This writes nothing.
    pub fn open(folder: &Path, venue: &Venue) -> Result<Self> {
        let (path, (signed, taken, verdicts, paid, unwritten)) = (folder.join(BOOKS), Default::default());
        let venue = venue.id.to_string();
        let mut books = Self { folder: folder.into(), venue, signed, taken, verdicts, paid, unwritten };
        let mut bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
        };
        if bytes.is_empty() {
            books.unwritten.push(Entry::Venue(books.venue.clone()));
        }
        // A power cut leaves the start of a write, perhaps with zeros after it. Nothing was done on such an entry.
        bytes.retain(|&byte| byte != 0);
        for (line, number) in bytes.split(|&byte| byte == b'\n').zip(1..) {
            match serde_json::from_slice(line) {
                Ok(Entry::Venue(id)) => ensure!(id == books.venue, "{} holds another venue's books", path.display()),
                Ok(entry) => books.take_in(entry),
                Err(error) if error.is_eof() => {}
                Err(_) => bail!("line {number} of {} is damaged. Mend it from a backup", path.display()),
            }
        }
        Ok(books)
    }

    fn take_in(&mut self, entry: Entry) {
        match entry {
            Entry::Venue(_) => {}
            Entry::Signed(instructed) => self.signed.entry(instructed.sequence).or_default().push(instructed),
            Entry::Taken(number) => _ = self.taken.insert(number),
            Entry::Verdict(settled) => _ = self.verdicts.insert(settled.instructed.sequence, settled),
            Entry::Pay(number) => _ = self.paid.insert(number),
        }
    }

    fn add(&mut self, entry: Entry) {
        self.unwritten.push(entry.clone());
        self.take_in(entry);
    }

    /// Puts on disk all that has been noted.
    pub fn write(&mut self) -> Result<()> {
        if self.unwritten.is_empty() {
            return Ok(());
        }
        // The first line break ends a line that a crash has torn.
        let mut lines = String::from("\n");
        for entry in &self.unwritten {
            lines += &(serde_json::to_string(entry)? + "\n");
        }
        let path = self.folder.join(BOOKS);
        let append = || {
            let mut file = File::options().create(true).append(true).open(&path)?;
            file.write_all(lines.as_bytes())?;
            file.sync_all().and_then(|()| File::open(&self.folder)?.sync_all())
        };
        append().with_context(|| format!("cannot write {}", path.display()))?;
        self.unwritten.clear();
        Ok(())
    }

    pub fn note_signed(&mut self, instructed: Instructed) {
        self.add(Entry::Signed(instructed));
    }

    pub fn note_taken(&mut self, number: u64) {
        self.add(Entry::Taken(number));
    }

    pub fn note_paid(&mut self, number: u64) {
        self.add(Entry::Pay(number));
    }

    /// Copies the verdicts that the ledger has, and says how many it has ever given.
    pub fn note_verdicts(&mut self, ledger: &Ledger) -> u64 {
        for settled in ledger.settled_transfers() {
            if !self.verdicts.contains_key(&settled.instructed.sequence) {
                self.add(Entry::Verdict(*settled));
            }
        }
        ledger.forgotten_transfers() + ledger.settled_transfers().count() as u64
    }

    /// The ledger's next instruction has at least this number.
    pub fn next_instruction(&self) -> u64 {
        self.taken.last().map_or(0, |number| number + 1)
    }

    /// The transfers that were signed in this folder under a number.
    pub fn signed(&self, number: u64) -> &[Instructed] {
        self.signed.get(&number).map_or(&[], Vec::as_slice)
    }

    /// Those that were signed in this folder, and whose number this ledger has not reached.
    pub fn unsent(&self, ledger: &Ledger) -> Vec<Instructed> {
        self.signed.range(ledger.next_instruction()..).flat_map(|(_, signed)| distinct(signed)).collect()
    }

    /// Those that were signed in this folder, and whose number went to another instruction.
    pub fn displaced(&self, ledger: &Ledger) -> Vec<Instructed> {
        let (fates, is_whole) = (self.fates(ledger), self.lacking(ledger) == 0);
        let is_displaced = |it: &Instructed| match fates.get(&it.sequence) {
            Some((taken, _)) => taken.transfer != it.transfer || self.is_rival_deposit(taken),
            None => is_whole,
        };
        let passed = self.signed.range(..ledger.next_instruction());
        passed.flat_map(|(_, signed)| distinct(signed)).filter(is_displaced).collect()
    }

    /// What to say of one of those. To old books, a repeat of their own deposit looks like another's equal one.
    pub fn describe_displaced(&self, ledger: &Ledger, signed: &Instructed) -> String {
        let what = describe_transfer(ledger.venue(), signed);
        if self.fate(ledger, signed.sequence).is_some_and(|(taken, _)| taken.transfer == signed.transfer) {
            return format!(
                "TAKEN ONCE, from other books: {what}. If that was a repeat of the one that was signed here, nothing \
                 more is owed. Find out whether the two were for the same money."
            );
        }
        let advice = match signed.transfer.direction {
            Direction::Deposit => {
                "Unless it was credited as another instruction, any money that you took for it is in no balance"
            }
            Direction::Withdrawal => "Pay nothing for it",
        };
        format!("NEVER TAKEN, as its number went to another: {what}. {advice}.")
    }

    /// Whether another copy of this folder gave it, while an equal deposit was signed here under its number. A
    /// withdrawal is the one that its owner consented to, whoever sent it.
    pub fn is_rival_deposit(&self, taken: &Instructed) -> bool {
        let own = self.signed(taken.sequence);
        taken.transfer.direction == Direction::Deposit
            && own.iter().any(|signed| signed.transfer == taken.transfer)
            && !own.contains(taken)
    }

    /// Whether a command in this folder has said to pay it.
    pub fn has_paid(&self, number: u64) -> bool {
        self.paid.contains(&number)
    }

    /// The same, or one that had other books has told the ledger that it was about to.
    pub fn is_paid(&self, ledger: &Ledger, number: u64) -> bool {
        let is_withdrawal = |(it, _): (Instructed, _)| it.transfer.direction == Direction::Withdrawal;
        let is_posted = number < ledger.next_instruction() && !ledger.is_unpaid(number);
        self.has_paid(number) || (is_posted && self.fate(ledger, number).is_some_and(is_withdrawal))
    }

    /// The last instruction on the ledger that they do not know as their own. If there is one, they are an old copy or
    /// not the only ones, and others may have said "pay" for any withdrawal up to there while the ledger was stalled.
    pub fn last_given_elsewhere(&self, ledger: &Ledger) -> Option<u64> {
        let is_signed = |number| self.fate(ledger, number).is_some_and(|(it, _)| self.signed(number).contains(&it));
        (0..ledger.next_instruction()).rfind(|&number| !self.taken.contains(&number) && !is_signed(number))
    }

    /// The last slot in which they know of a verdict.
    pub fn last_slot(&self) -> Option<Slot> {
        self.verdicts.values().map(|settled| settled.slot).max()
    }

    /// Every transfer that they or the ledger know to have been taken, by number.
    pub fn fates(&self, ledger: &Ledger) -> BTreeMap<u64, (Instructed, Fate)> {
        let booked = self.verdicts.values().map(|settled| (settled.instructed, standing(ledger, settled)));
        on_ledger(ledger).chain(booked).map(|(instructed, fate)| (instructed.sequence, (instructed, fate))).collect()
    }

    /// One of those.
    pub fn fate(&self, ledger: &Ledger, number: u64) -> Option<(Instructed, Fate)> {
        let booked = self.verdicts.get(&number).map(|settled| (settled.instructed, standing(ledger, settled)));
        booked.or_else(|| on_ledger(ledger).find(|(instructed, _)| instructed.sequence == number))
    }

    /// How many verdicts are neither on the ledger nor here: these books are an old copy, or not the only ones.
    pub fn lacking(&self, ledger: &Ledger) -> u64 {
        let kept = BTreeSet::from_iter(on_ledger(ledger).map(|(instructed, _)| instructed.sequence));
        let only_here = self.verdicts.range(..ledger.next_instruction()).filter(|(number, _)| !kept.contains(number));
        ledger.forgotten_transfers().saturating_sub(only_here.count() as u64)
    }

    /// Fails unless they and the ledger have every verdict between them.
    pub fn check_whole(&self, ledger: &Ledger) -> Result<()> {
        let lacking = self.lacking(ledger);
        ensure!(
            lacking == 0,
            "{} lacks {lacking} verdicts that the ledger no longer keeps. Give --archive, to read them from there",
            self.folder.join(BOOKS).display()
        );
        Ok(())
    }

    /// With the verdicts that they lack noted, as far as this archive has them.
    pub async fn filled_from(mut self, archive: &Record, ledger: &Ledger) -> Result<Self> {
        if self.lacking(ledger) == 0 {
            return Ok(self);
        }
        let (archive, ledger) = (archive.clone(), ledger.clone());
        let fill = move || self.fill_from(archive, &ledger).map(|()| self);
        with_progress("reading old verdicts from the archive", fill).await
    }

    /// Executes the archive's blocks, from the last checkpoint before which they lack nothing.
    fn fill_from(&mut self, archive: Record, latest: &Ledger) -> Result<()> {
        let venue = latest.venue();
        let mut ledger = latest.clone();
        while self.lacking(&ledger) > 0 {
            ledger = match archive.snapshot_up_to(ledger.height() - 1)? {
                Some(checkpoint) if checkpoint.certificate.header.height < ledger.height() => {
                    Ledger::restore(venue.clone(), &checkpoint)?
                }
                _ => Ledger::new(venue.clone()),
            };
        }
        let mut source = RecordSource::new(venue.clone(), archive)?;
        while self.note_verdicts(&ledger) < latest.forgotten_transfers() {
            match source.next(ledger.height() + 1)? {
                Next::Block(block) => {
                    let header = block.verify(venue)?;
                    ensure!(ledger.apply(&block.block).header == *header, "block {} is out of place", header.height);
                }
                Next::Checkpoint(checkpoint) => ledger = Ledger::restore(venue.clone(), &checkpoint)?,
                Next::Wait | Next::End | Next::Cut => break,
            }
        }
        Ok(())
    }
}

/// Those of one number, without the repeats.
fn distinct(signed: &[Instructed]) -> impl Iterator<Item = Instructed> {
    let is_first = |&(at, it): &(usize, &Instructed)| signed[..at].iter().all(|before| before.transfer != it.transfer);
    signed.iter().enumerate().filter(is_first).map(|(_, it)| *it)
}

/// Whether a halt has voided the result of this slot, if it had one.
pub fn is_void(ledger: &Ledger, slot: Slot) -> bool {
    ledger.halt().is_some_and(|halt| halt.void_from <= slot)
}

fn standing(ledger: &Ledger, settled: &SettledTransfer) -> Fate {
    if is_void(ledger, settled.slot) { Fate::Void } else { Fate::of(settled) }
}

fn on_ledger(ledger: &Ledger) -> impl Iterator<Item = (Instructed, Fate)> {
    let unapplied = if ledger.halt().is_some() { Fate::Void } else { Fate::Waiting };
    let queued = ledger.queued_transfers().iter().map(move |&instructed| (instructed, unapplied));
    let results = ledger.slots().filter(|record| record.is_settled() && !is_void(ledger, record.slot));
    let unreleased = results.filter(|record| !record.missing_nonces().is_empty()).flat_map(|record| {
        let transfers = record.attempt.iter().flat_map(|attempt| &attempt.transfers);
        transfers.map(|&instructed| (instructed, Fate::Unreleased(record.slot)))
    });
    let settled = ledger.settled_transfers().map(|settled| (settled.instructed, standing(ledger, settled)));
    queued.chain(unreleased).chain(settled)
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::{BLOCK_TIME, Stage};
    use qm_market::{Account, Direction, Holding, TraderId, Transfer};
    use qm_protocol::{Command, Memo};
    use qm_record::Segment;
    use tempfile::TempDir;

    use super::*;

    /// Instruction 0 is a withdrawal, and so many deposits follow it that the ledger forgets its verdict.
    fn busy_venue(folder: &Path) -> Stage {
        let mut stage = Stage::new(|it| (it.terms.challenge_slots, it.shape.transfers) = (2, 32)).open();
        let (account, direction) = (Account::Trader(TraderId(0)), Direction::Withdrawal);
        let withdrawal = Command::Transfer(Transfer { account, holding: Holding::Cash, amount: 5, direction });
        stage.block(vec![stage.instruct(withdrawal, &[stage.keyring.trader(0)])]);
        let (mut books, accounts) =
            (Books::open(folder, &stage.venue).unwrap(), Vec::from_iter(stage.ledger.accounts().map(|it| it.0)));
        for _ in 0..100 {
            stage.slots(1);
            let memo = Memo { reference: 0, booked: books.note_verdicts(&stage.ledger) };
            for (&account, holding) in accounts.iter().flat_map(|it| Holding::all(2).map(move |held| (it, held))) {
                let deposit = Transfer { account, holding, amount: 1, direction: Direction::Deposit };
                stage.now = stage.now - BLOCK_TIME;
                stage.block(vec![stage.instruct_with(Command::Transfer(deposit), &[], memo)]);
            }
        }
        books.write().unwrap();
        assert!(stage.ledger.forgotten_transfers() > 1000);
        stage
    }

    #[test]
    fn every_verdict_is_on_the_ledger_or_in_the_books_and_lost_books_get_theirs_from_an_archive() {
        let [folder, empty] = [(); 2].map(|()| TempDir::new().unwrap());
        let stage = busy_venue(folder.path());
        let (ledger, books) = (&stage.ledger, Books::open(folder.path(), &stage.venue).unwrap());
        assert_eq!(books.fate(ledger, 0).unwrap().1, Fate::Done(Slot(0)));
        assert!(books.check_whole(ledger).is_ok() && books.fates(ledger).into_keys().eq(0..ledger.next_instruction()));

        let mut lost = Books::open(empty.path(), &stage.venue).unwrap();
        assert_eq!((lost.fate(ledger, 0), lost.lacking(ledger)), (None, ledger.forgotten_transfers()));
        lost.note_signed(books.fate(ledger, 0).unwrap().0);
        assert_eq!(lost.displaced(ledger), [], "a transfer whose verdict they lack may have been taken");
        let archive = Record::in_memory(&stage.venue).unwrap();
        archive.put_segment(Slot(0), &Segment { blocks: stage.blocks.clone(), ..Segment::default() }).unwrap();
        for checkpoint in &stage.snapshots {
            let next_seal = Ledger::restore(stage.venue.clone(), checkpoint).unwrap().next_seal();
            archive.put_snapshot(next_seal, checkpoint).unwrap();
        }
        lost.fill_from(archive, ledger).unwrap();
        assert!(lost.check_whole(ledger).is_ok() && lost.fates(ledger) == books.fates(ledger));
    }

    #[test]
    fn a_torn_entry_is_passed_over_and_a_damaged_one_is_not() {
        let (folder, stage) = (TempDir::new().unwrap(), Stage::new(|_| {}));
        let (open, path) = (|| Books::open(folder.path(), &stage.venue), folder.path().join(BOOKS));
        let pay = |number| {
            let mut books = open().unwrap();
            books.note_paid(number);
            books.write().unwrap();
        };
        pay(12);
        let whole = fs::read_to_string(&path).unwrap();
        for cut in 0..whole.len() - 1 {
            fs::write(&path, format!("{}\0\0", &whole[..cut])).unwrap();
            pay(3);
            assert_eq!(open().unwrap().paid, [3].into());
        }
        fs::write(&path, whole.replace("pay", "pby")).unwrap();
        assert!(open().is_err());
        fs::write(&path, whole).unwrap();
        assert!(open().is_ok() && Books::open(folder.path(), &Stage::new(|it| it.terms.bond += 1).venue).is_err());
    }
}
