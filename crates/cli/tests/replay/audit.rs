//! `quillmark audit`, on the record of a real run.

use std::fs;
use std::path::Path;
use std::process::Command;

use qm_market::{Account, MakerId, Slot, TraderId};
use qm_protocol::{Bulletin, FinalBlock, Secrets, Venue, Verdict, ViewingKeys};
use qm_record::{Record, Segment};

use crate::PROGRAM;

/// Whether it passed, and what it printed.
fn audit(record: &Path, viewing_key: Option<&Path>) -> (bool, String) {
    let key = viewing_key.into_iter().flat_map(|path| [Path::new("--viewing-key"), path]);
    let output = Command::new(PROGRAM).arg("audit").arg(record).args(key).output().unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

/// Finds an account's secrets among the key files of the run's processes.
fn secrets_of(folder: &Path, venue: &Venue, account: Account) -> Secrets {
    let identity = venue.genesis.accounts().find(|(it, _)| *it == account).unwrap().1.0.identity;
    let files = fs::read_dir(folder.join("local")).unwrap().map(|entry| entry.unwrap().path().join("key"));
    let seeds: String = files.filter_map(|file| fs::read_to_string(file).ok()).collect();
    let mut all = seeds.lines().map(|seed| Secrets::from_seed(&hex::decode(seed).unwrap().try_into().unwrap()));
    all.find(|secrets| secrets.identity.public() == identity).unwrap()
}

pub fn holds_the_record_to_its_proofs_and_reads_it_with_a_viewing_key(folder: &Path, record: &Path) {
    let venue = Venue::from_json(&fs::read_to_string(record.join("genesis.json")).unwrap()).unwrap();
    let blocks = Record::open(record.to_str().unwrap()).unwrap().blocks_from(1).unwrap();
    let blocks = Vec::from_iter(blocks.map(Result::unwrap));
    let bulletins = Vec::from_iter(blocks.iter().flat_map(|block| block.certificate.header.bulletins.clone()));
    let view = |account, holder| {
        let committees =
            bulletins.iter().filter_map(|it| if let Bulletin::Committee(it) = it { Some(&**it) } else { None });
        let keys = ViewingKeys::new(venue.id, account, &secrets_of(folder, &venue, holder), committees).unwrap();
        fs::write(folder.join("viewing-key"), keys.to_text()).unwrap();
        let (passed, printed) = audit(record, Some(&folder.join("viewing-key")));
        passed.then(|| Vec::from_iter(printed.lines().filter(|line| line.starts_with("slot ")).map(str::to_owned)))
    };
    let (trader, maker) = (Account::Trader(TraderId(0)), Account::Maker(MakerId(1)));
    let lines = view(trader, trader).unwrap();
    assert!(lines[0].starts_with("slot 0: buy 10 ACME, limit 101.00") && lines[0].contains("filled at 100.10"));
    assert!(lines[1].starts_with("slot 2: buy 5 ACME") && lines[1].contains("filled at 100.20"));
    assert!(lines.len() == 2 && lines.iter().all(|line| line.ends_with("fingerprint fits")));
    let mut lines = view(maker, maker).unwrap();
    // After the workload's last slot, its makers start again from the first.
    lines.retain(|line| {
        !line.contains("not_quoted") && ('0'..'4').any(|slot| line.starts_with(&format!("slot {slot}:")))
    });
    let shown = [
        "slot 0: buy 100 ACME, 1 fills: quoted at 100.10, 1000 millionths from the reference",
        "slot 0: buy 10 ACME, 1 fills: filled at 100.10",
        "slot 2: buy 100 ACME, 1 fills: quoted at 100.30, 3000 millionths from the reference",
    ];
    assert_eq!(lines, shown.map(|line| format!("{line}; the proof's fingerprint fits")));
    assert_eq!(view(trader, maker), None, "another account's key reads nothing");

    for file in fs::read_dir(record.join("proofs")).unwrap().take(3).map(|entry| entry.unwrap().path()) {
        let proof = fs::read(&file).unwrap();
        fs::write(&file, &proof[1..]).unwrap();
        let (passed, printed) = audit(record, None);
        assert!(!passed && printed.contains(file.file_name().unwrap().to_str().unwrap()), "{printed}");
        fs::remove_file(&file).unwrap();
        assert!(!audit(record, None).0, "the last ten results need all their proofs");
        fs::write(&file, proof).unwrap();
    }
    a_record_that_ends_early_does_not_pass(&venue, &blocks, &folder.join("unfinished"));
}

/// The copy has no proofs, and ends with the first result's verdict.
fn a_record_that_ends_early_does_not_pass(venue: &Venue, blocks: &[FinalBlock], copy: &Path) {
    let is_result = |it: &Bulletin| matches!(it, Bulletin::Verdict(_, Verdict::Result { .. }));
    let first = blocks.iter().position(|block| block.certificate.header.bulletins.iter().any(is_result)).unwrap();
    let segment = Segment { blocks: blocks[..=first].to_vec(), ..Segment::default() };
    Record::create(copy.to_str().unwrap(), venue).unwrap().put_segment(Slot(0), &segment).unwrap();
    let (passed, printed) = audit(copy, None);
    assert!(!passed && printed.contains("UNVERIFIED slot 0"), "{printed}");
}
