//! The custodian's folder: its [`Books`] in `books.jsonl`, which is only ever added to, and the turn to write there.

use std::fs::{File, TryLockError};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use qm_audit::{Next, RecordSource, Source};
use qm_custody::Books;
use qm_home::status_line::with_progress;
use qm_home::stored;
use qm_ledger::Ledger;
use qm_primitives::Digest;
use qm_protocol::Venue;
use qm_record::Record;

pub const BOOKS: &str = "books.jsonl";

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

/// They are empty if the folder has none. This writes nothing.
pub fn open(folder: &Path, venue: &Venue) -> Result<Books> {
    read(folder, venue.id)
}

/// A successor's, which on disk may still be from before any of these successions.
pub fn inherited(folder: &Path, venue: &Venue, successions: &[qm_protocol::Succession]) -> Result<Books> {
    open(folder, venue).or_else(|error| {
        let mut steps = successions.iter().enumerate();
        let found = steps.find_map(|(at, step)| Some((at, read(folder, step.estate.venue.id).ok()?)));
        let (at, mut books) = found.ok_or(error)?;
        successions[at..].iter().try_for_each(|step| books.succeed(&step.estate, step.successor))?;
        Ok(books)
    })
}

fn read(folder: &Path, venue: Digest) -> Result<Books> {
    let path = folder.join(BOOKS);
    Books::parse(&stored::read(&path)?.unwrap_or_default(), venue)
        .with_context(|| format!("cannot read {}", path.display()))
}

/// It changes whenever they do.
pub fn length(folder: &Path) -> u64 {
    std::fs::metadata(folder.join(BOOKS)).map_or(0, |it| it.len())
}

/// Puts on disk all that has been noted.
pub fn write(folder: &Path, books: &mut Books) -> Result<()> {
    let path = folder.join(BOOKS);
    books.write_with(|lines| stored::append(&path, lines)).with_context(|| format!("cannot write {}", path.display()))
}

/// Fails if they and the ledger differ on a verdict.
pub fn check_true(books: &Books, ledger: &Ledger) -> Result<()> {
    books.check_against(ledger).with_context(|| format!("cannot use {BOOKS}"))
}

/// Fails unless they and the ledger agree, and have every verdict between them.
pub fn check_whole(books: &Books, ledger: &Ledger) -> Result<()> {
    check_true(books, ledger)?;
    let lacking = books.lacking(ledger);
    ensure!(
        lacking == 0,
        "{BOOKS} lacks {lacking} verdicts that the ledger no longer keeps. Give --archive, to read them from there"
    );
    Ok(())
}

/// With the verdicts that they lack noted, as far as this archive has them.
pub async fn filled_from(mut books: Books, archive: &Record, ledger: &Ledger) -> Result<Books> {
    if books.lacking(ledger) == 0 {
        return Ok(books);
    }
    let (archive, ledger) = (archive.clone(), ledger.clone());
    let fill = move || fill_from(&mut books, archive, &ledger).map(|()| books);
    with_progress("reading old verdicts from the archive", fill).await
}

/// Executes the archive's blocks, from the last checkpoint before which they lack nothing. Then it turns to earlier venues.
fn fill_from(books: &mut Books, archive: Record, latest: &Ledger) -> Result<()> {
    let venue = latest.venue();
    let mut ledger = latest.clone();
    // A successor's first state may have forgotten some already.
    while books.lacking(&ledger) > 0 && ledger.height() > 0 {
        ledger = match archive.snapshot_up_to(ledger.height() - 1)? {
            Some(checkpoint) if checkpoint.certificate.header.height < ledger.height() => {
                Ledger::restore(venue.clone(), &checkpoint)?
            }
            _ => Ledger::new(venue.clone()),
        };
    }
    let mut source = RecordSource::new(venue.clone(), archive.clone())?;
    books.note_verdicts(&ledger);
    // A voucher's record can change until it is forgotten.
    while ledger.forgotten_transfers() < latest.forgotten_transfers() {
        match source.next(ledger.height() + 1)? {
            Next::Block(block) => {
                let header = block.verify(venue)?;
                ensure!(ledger.apply(&block.block).header == *header, "block {} is out of place", header.height);
            }
            Next::Checkpoint(checkpoint) => ledger = Ledger::restore(venue.clone(), &checkpoint)?,
            Next::Wait | Next::End | Next::Cut => break,
        }
        books.note_verdicts(&ledger);
    }
    crate::succeed::recover_verdicts(books, &archive, latest)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use qm_custody::{Fate, Numbers};
    use qm_ledger::testing::{BLOCK_TIME, Stage};
    use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
    use qm_protocol::Memo;
    use qm_record::Segment;
    use tempfile::TempDir;

    use super::*;

    /// Instruction 0 is a withdrawal, and so many deposits follow it that the ledger forgets its verdict.
    fn busy_venue(folder: &Path) -> Stage {
        let mut stage = Stage::new(|it| (it.terms.challenge_slots, it.shape.transfers) = (2, 32)).with_auditor().open();
        let (account, direction) = (Account::Trader(TraderId(0)), Direction::Withdrawal);
        let withdrawal = stage.named(Transfer { account, holding: Holding::Cash, amount: 5, direction });
        stage.block(vec![stage.instruct(withdrawal, &[stage.keyring.trader(0)])]);
        let (mut books, accounts) =
            (open(folder, &stage.venue).unwrap(), Vec::from_iter(stage.ledger.accounts().map(|it| it.0)));
        for _ in 0..100 {
            stage.slots(1);
            stage.block(stage.countersignatures());
            let memo = Memo { reference: 0, booked: books.note_verdicts(&stage.ledger) };
            for (&account, holding) in accounts.iter().flat_map(|it| Holding::all(2).map(move |held| (it, held))) {
                let deposit = Transfer { account, holding, amount: 1, direction: Direction::Deposit };
                stage.now = stage.now - BLOCK_TIME;
                stage.block(vec![stage.instruct_with(stage.named(deposit), &[], memo)]);
            }
        }
        write(folder, &mut books).unwrap();
        assert!(stage.ledger.forgotten_transfers() > 1000);
        stage
    }

    #[test]
    fn every_verdict_is_on_the_ledger_or_in_the_books_and_lost_books_get_theirs_from_an_archive() {
        let [folder, empty] = [(); 2].map(|()| TempDir::new().unwrap());
        let mut stage = busy_venue(folder.path());
        let (ledger, books) = (&stage.ledger, open(folder.path(), &stage.venue).unwrap());
        assert_eq!(books.fate(ledger, 0).unwrap().1, Fate::Done(Slot(0)));
        assert!(
            check_whole(&books, ledger).is_ok() && books.fates(ledger).into_keys().eq(0..ledger.next_instruction())
        );

        let mut lost = open(empty.path(), &stage.venue).unwrap();
        assert_eq!((lost.fate(ledger, 0), lost.lacking(ledger)), (None, ledger.forgotten_transfers()));
        lost.note_signed(books.fate(ledger, 0).unwrap().0);
        assert_eq!(lost.displaced(ledger), [], "a transfer whose verdict they lack may have been taken");
        let deposits = 1..=ledger.next_instruction() - 1;
        assert_eq!(books.unaccepted(ledger), Numbers::from([deposits.clone()]));
        assert_eq!(
            lost.unaccepted(ledger),
            Numbers::from([0..=*deposits.end()]),
            "a deposit hides among forgotten verdicts"
        );
        let store = TempDir::new().unwrap();
        let record_of = |venue: &Venue| Record::create(store.path().to_str().unwrap(), venue).unwrap();
        let archive = record_of(&stage.venue);
        for blocks in stage.blocks.chunks(500) {
            archive.put_segment(Slot(0), &Segment { blocks: blocks.into(), ..Segment::default() }).unwrap();
        }
        for checkpoint in &stage.snapshots {
            let next_seal = Ledger::restore(stage.venue.clone(), checkpoint).unwrap().next_seal();
            archive.put_snapshot(next_seal, checkpoint).unwrap();
        }
        fill_from(&mut lost, archive, ledger).unwrap();
        assert!(check_whole(&lost, ledger).is_ok() && lost.fates(ledger) == books.fates(ledger));
        assert!(lost.voucher(ledger, 0).is_some_and(|it| it.is_complete && Some(it) == books.voucher(ledger, 0)));

        stage.until(|ledger| ledger.backlog() == 0);
        let genesis = stage.venue.genesis.clone().succeeding(stage.ledger.estate().unwrap());
        let (successor, mut lost) = (Ledger::new(Venue::new(genesis).unwrap().into()), Books::default());
        let apart = Record::create(empty.path().to_str().unwrap(), successor.venue()).unwrap();
        fill_from(&mut lost, apart, &successor).unwrap();
        assert!(check_whole(&lost, &successor).is_err(), "a successor's own record has no earlier verdict");
        fill_from(&mut lost, record_of(successor.venue()), &successor).unwrap();
        check_whole(&lost, &successor).expect("the predecessor's record has them all");
        assert_eq!(lost.fates(&successor), books.fates(&successor));
        assert_eq!(lost.voucher(&successor, 0), books.voucher(&successor, 0));
    }

    /// Estates are taken only at the ends of segments.
    #[test]
    #[should_panic(expected = "a verdict is not recovered")]
    fn lost_books_get_a_predecessors_verdict_that_was_given_and_forgotten_within_one_segment() {
        let [folder, store] = [(); 2].map(|()| TempDir::new().unwrap());
        let mut stage = busy_venue(folder.path());
        let record_of = |venue: &Venue| Record::create(store.path().to_str().unwrap(), venue).unwrap();
        stage.until(|ledger| ledger.backlog() == 0);
        let segment = Segment { blocks: stage.blocks.clone(), ..Segment::default() };
        record_of(&stage.venue).put_segment(Slot(0), &segment).unwrap();
        let genesis = stage.venue.genesis.clone().succeeding(stage.ledger.estate().unwrap());
        let (successor, mut lost) = (Ledger::new(Venue::new(genesis).unwrap().into()), Books::default());
        fill_from(&mut lost, record_of(successor.venue()), &successor).unwrap();
        check_whole(&lost, &successor).expect("a verdict is not recovered");
    }

    #[test]
    fn a_torn_entry_is_passed_over_and_a_damaged_one_is_not() {
        let (folder, stage) = (TempDir::new().unwrap(), Stage::new(|_| {}));
        let (reopen, path) = (|| open(folder.path(), &stage.venue), folder.path().join(BOOKS));
        let pay = |number| {
            let mut books = reopen().unwrap();
            books.note_issued(number);
            write(folder.path(), &mut books).unwrap();
        };
        pay(12);
        let whole = fs::read_to_string(&path).unwrap();
        for cut in 0..whole.len() - 1 {
            fs::write(&path, format!("{}\0\0", &whole[..cut])).unwrap();
            pay(3);
            assert_eq!(Vec::from_iter((0..20).filter(|&number| reopen().unwrap().has_issued(number))), [3]);
        }
        fs::write(&path, whole.replace("issued", "isrued")).unwrap();
        assert!(reopen().is_err());
        fs::write(&path, whole).unwrap();
        assert!(reopen().is_ok() && open(folder.path(), &Stage::new(|it| it.terms.bond += 1).venue).is_err());
    }
}
