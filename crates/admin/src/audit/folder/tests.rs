use std::os::unix::fs::symlink;

use qm_audit::{Finding, Kind};
use qm_ledger::testing::Stage;
use qm_market::{Account, Direction, Holding, TraderId, Transfer};
use tempfile::TempDir;

use super::*;

/// A custodian's folder, whose `audit` is a link to another volume.
fn custodian() -> (Folder, AuditFolder, TempDir) {
    let place = TempDir::new().unwrap();
    let folder = Folder::create(place.path().join("custodian"), &Default::default(), &[]).unwrap();
    let audit = AuditFolder::of_custodian(&folder);
    fs::create_dir(place.path().join("volume")).unwrap();
    symlink(place.path().join("volume"), &audit.0).unwrap();
    (folder, audit, place)
}

/// Its instruction 0 is a deposit that no books gave.
fn minted() -> Stage {
    let (mut stage, account) = (Stage::opened(), Account::Trader(TraderId(0)));
    let deposit = Transfer { account, holding: Holding::Cash, amount: 100, direction: Direction::Deposit };
    stage.block(vec![stage.instruct(stage.named(deposit), &[])]);
    stage.until(|ledger| ledger.settled_transfers().count() == 1);
    stage
}

#[test]
fn a_custodians_own_folder_is_not_taken_for_its_auditors() {
    let (stage, place) = (Stage::new(|_| {}), tempfile::tempdir().unwrap());
    fs::write(place.path().join("genesis.json"), stage.venue.genesis.to_json()).unwrap();
    let error = AuditFolder(place.path().into()).venue().unwrap_err().to_string();
    assert!(error.contains("runs in `audit`"), "{error}");
}

#[test]
fn an_auditor_behind_a_link_watches_its_custodians_books() {
    let ((_, audit, _place), stage) = (custodian(), minted());
    let mut tenancy = audit.take().unwrap().unwrap();
    tenancy.compare_with_books(&stage.ledger).unwrap();
    assert!(tenancy.has_unaccepted());
    assert_eq!(audit.unaccepted(&stage.venue).unwrap(), [0..=0].into());
}

#[test]
fn an_auditor_notices_lost_books_with_no_further_instruction() {
    let ((folder, audit, _place), stage) = (custodian(), minted());
    let (mut tenancy, mut books) = (audit.take().unwrap().unwrap(), books::open(&folder.0, &stage.venue).unwrap());
    books.note_taken(0);
    books::write(&folder.0, &mut books).unwrap();
    tenancy.compare_with_books(&stage.ledger).unwrap();
    assert!(!tenancy.has_unaccepted());
    fs::remove_file(folder.0.join("books.jsonl")).unwrap();
    tenancy.compare_with_books(&stage.ledger).unwrap();
    assert!(tenancy.has_unaccepted());
}

#[test]
fn a_link_to_a_volume_that_is_not_mounted_gives_no_empty_report_or_books() {
    let ((folder, audit, place), venue) = (custodian(), Stage::new(|_| {}).venue);
    assert_eq!(audit.report(&venue).unwrap(), Report::default());
    assert_eq!(AuditFolder(place.path().join("unused")).report(&venue).unwrap(), Report::default());
    symlink(place.path().join("volume/books"), folder.0.join("books.jsonl")).unwrap();
    fs::remove_dir(place.path().join("volume")).unwrap();
    assert!(audit.report(&venue).is_err() && books::open(&folder.0, &venue).is_err());
}

#[test]
fn an_auditor_does_not_go_on_from_beyond_its_report() {
    let ((_, audit, _place), venue) = (custodian(), Stage::new(|_| {}).venue);
    let report = Report { asked: [5..=20].into(), covered: [5..=18].into(), ..Report::default() };
    audit.save_report(&venue, &report).unwrap();
    let tenancy = audit.take().unwrap().unwrap();
    let refusal = |from| tenancy.resume(&venue, Scope { from: Slot(from), ..Scope::default() }).err();
    assert!([0, 5, 19].into_iter().all(|from| refusal(from).is_none()));
    assert!(refusal(20).expect("it skips a slot").to_string().contains("slot 19"));
}

#[test]
fn a_flipped_bit_in_any_of_a_custodians_files_is_named_or_changes_nothing() {
    let ((folder, audit, _place), stage) = (custodian(), minted());
    let (venue, mut tenancy) = (&stage.venue, audit.take().unwrap().unwrap());
    let mut books = books::open(&folder.0, venue).unwrap();
    books.note_verdicts(&stage.ledger);
    books::write(&folder.0, &mut books).unwrap();
    let (first, last) = (Slot(13), Slot(14));
    let findings = vec![Finding { kind: Kind::Gap, first, last, detail: String::new() }];
    audit.save_report(venue, &Report { covered: [0..=12].into(), findings, ..Report::default() }).unwrap();
    audit.accept(venue, &Acceptance { first, last, by: "a".into(), reason: "b".into(), at: "c".into() }).unwrap();
    tenancy.compare_with_books(&stage.ledger).unwrap();

    let read = || -> Result<_> {
        Ok((audit.report(venue)?, audit.unaccepted(venue)?, books::open(&folder.0, venue)?.fates(&stage.ledger)))
    };
    let written = read().unwrap();
    for name in ["books.jsonl", "audit/report.json", "audit/accepted.jsonl", "audit/unaccepted.json"] {
        let (file, whole) = (folder.0.join(name), fs::read(folder.0.join(name)).unwrap());
        let opened = File::options().write(true).open(file).unwrap();
        let put = |at: usize, byte| std::os::unix::fs::FileExt::write_all_at(&opened, &[byte], at as u64).unwrap();
        for (at, bit) in (0..8 * whole.len()).map(|bit| (bit / 8, bit % 8)) {
            put(at, whole[at] ^ 1 << bit);
            match read() {
                Ok(read) => assert_eq!(read, written, "{name}, byte {at}"),
                Err(error) => assert!(error.to_string().contains(name), "{name}: {error}"),
            }
            put(at, whole[at]);
        }
    }
}
