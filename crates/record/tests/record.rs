//! A staged venue's blocks, written and read back.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use qm_ledger::Ledger;
use qm_ledger::testing::{Stage, node};
use qm_market::Slot;
use qm_primitives::Word;
use qm_protocol::{Bulletin, Epoch, Ground, Header, Offence, Slashing};
use qm_record::{Record, Segment, Writer};

/// Writes the blocks whose heights pass `keep`, ten to a segment.
fn write(stage: &Stage, record: &Record, keep: impl Fn(u64) -> bool) {
    let mut ledger = Ledger::new(stage.venue.clone());
    for blocks in stage.blocks.chunks(10) {
        let mut writer = Writer::new(record.clone(), &ledger);
        for block in blocks {
            ledger.apply(&block.block);
            if keep(ledger.height()) {
                writer.push(block.clone(), &ledger).unwrap();
            }
        }
        writer.flush().unwrap();
    }
}

#[test]
fn blocks_come_back_once_each_and_holes_show() {
    let (mut stage, folder) = (Stage::opened(), tempfile::tempdir().unwrap());
    stage.slots(12);
    let record = Record::create(folder.path().to_str().unwrap(), &stage.venue).unwrap();
    write(&stage, &record, |height| !(15..=30).contains(&height));
    assert_eq!(record.holes_after(0).unwrap().first(), Some(&(15..31)));

    // These overlap the segments that are there.
    write(&stage, &record, |_| true);
    assert_eq!(record.holes_after(0).unwrap(), []);
    assert_eq!(Vec::from_iter(record.blocks_from(13).unwrap().map(Result::unwrap)), stage.blocks[12..]);
    assert_eq!(record.tip().unwrap().as_ref(), stage.blocks.last());
    assert!(record.committee(Epoch(0)).unwrap().is_some());
    for slot in (0..10).map(Slot) {
        let segment = record.segment(record.segment_of(slot).unwrap().unwrap()).unwrap();
        let mut bulletins = segment.blocks.iter().flat_map(|block| &block.certificate.header.bulletins);
        assert!(bulletins.any(|it| matches!(it, Bulletin::Sealed { slot: sealed, .. } if *sealed == slot)));
    }
}

#[test]
fn the_ledger_is_read_from_the_last_sound_checkpoint_and_never_from_a_forged_block() {
    let mut stage = Stage::opened();
    while stage.snapshots.len() < 2 {
        stage.slots(1);
    }
    stage.slots(1);
    let (record, mut forged) = (Record::in_memory(&stage.venue).unwrap(), stage.snapshots[1].clone());
    let (start, end) = (stage.snapshots[0].certificate.header.height, stage.ledger.height());
    write(&stage, &record, |height| start < height && height < end);
    record.put_snapshot(Slot(0), &stage.snapshots[0]).unwrap();
    forged.state.main.push(0);
    record.put_snapshot(Slot(0), &forged).unwrap();
    let mut last = stage.blocks.last().unwrap().clone();
    last.certificate.signatures.truncate(1);
    record.put_segment(Slot(0), &Segment { blocks: vec![last], ..Segment::default() }).unwrap();

    let mut ledger = Ledger::new(stage.venue.clone());
    record.advance(&mut ledger).unwrap();
    assert_eq!((ledger.height(), record.last_height().unwrap()), (end - 1, end));
    write(&stage, &record, |height| height >= end - 1);
    record.advance(&mut ledger).unwrap();
    assert_eq!(ledger.head(), stage.ledger.head());
}

/// A tenth, and then the rest when the operator is replaced.
#[test]
fn two_fines_of_one_node_in_one_block_have_a_file_each() {
    let stage = Stage::opened();
    let (slot, epoch, offence, ground) = (Slot(0), Epoch(0), Offence::Silence, Ground::Gap(Slot(0)));
    let fines = [(5, 1), (6, 1), (5, 9)].map(|(seat, amount)| Slashing {
        slot,
        epoch,
        node: node(seat),
        offence,
        amount,
        ground,
    });
    let bulletins = fines.iter().cloned().map(Bulletin::Slashed).collect();
    let header = Header { height: 572, bulletins, ..stage.blocks[0].certificate.header.clone() };
    let (record, names) =
        (Record::in_memory(&stage.venue).unwrap(), fines.map(|it| Record::evidence_name(&header, &it)));
    // The first two are as format 1 names them.
    assert_eq!(names, ["evidence/node5-silence-572", "evidence/node6-silence-572", "evidence/node5-silence.2-572"]);
    names.iter().for_each(|name| record.put_evidence(name, Vec::new()).unwrap());
    assert_eq!(Vec::from_iter(record.evidence_names().unwrap().into_iter().map(|(height, _)| height)), [572; 3]);
}

#[test]
fn a_record_is_of_one_venue() {
    let folder = tempfile::tempdir().unwrap();
    let create = |stage: Stage| Record::create(folder.path().to_str().unwrap(), &stage.venue);
    create(Stage::new(|_| {})).unwrap();
    assert!(create(Stage::new(|it| it.terms.bond += 1)).unwrap_err().to_string().contains("another venue"));
}

/// The name and the bytes are as format 1 wrote them.
#[test]
fn a_triples_state_in_an_archive_of_format_1_is_read() {
    let (stage, folder) = (Stage::opened(), tempfile::tempdir().unwrap());
    let record = Record::create(folder.path().to_str().unwrap(), &stage.venue).unwrap();
    std::fs::create_dir_all(folder.path().join("states")).unwrap();
    std::fs::write(folder.path().join("states/000000000007-41"), [2, 0, 0, 0, 5, 0, 0, 0, 0, 1, 0, 0]).unwrap();
    assert_eq!(record.state(Slot(7), 41).unwrap(), Some(vec![Word::new(5), Word::new(256)].into()));
    assert_eq!(record.state(Slot(7), 42).unwrap(), None);
}

#[test]
fn nothing_is_written_to_a_folder_that_has_taken_the_stores_place() {
    let (stage, folder) = (Stage::new(|_| {}), tempfile::tempdir().unwrap());
    let store = folder.path().join("store");
    let record = Record::create(store.to_str().unwrap(), &stage.venue).unwrap();
    std::fs::rename(&store, folder.path().join("unmounted")).unwrap();
    let refusal = record.put_evidence("evidence/node5-silence-572", Vec::new()).unwrap_err().to_string();
    assert!(refusal.contains("has been unmounted") && !store.exists(), "{refusal}");
}

/// The text is as f41fdff8 and 5c40f285 wrote it.
#[test]
fn a_manifest_without_a_checksum_is_read_and_no_flipped_bit_changes_one_that_has_it() {
    let stage = Stage::new(|_| {});
    let record = Record::in_memory(&stage.venue).unwrap();
    let fields = r#""keep_proofs_seconds": 604800, "proofs_from_slot": 7, "proofs_through_height": 1741, "expired_through_height": 9"#;
    record
        .put_object("manifest.json", format!(r#"{{"format": 1, "venue": "{}", {fields}}}"#, stage.venue.id).into())
        .unwrap();
    let manifest = record.manifest_of(&stage.venue).unwrap();
    assert_eq!((manifest.proofs_from_slot, manifest.proofs_through_height), (7, 1741));

    record.put_manifest(&manifest).unwrap();
    let text = record.object("manifest.json").unwrap().unwrap();
    for bit in 0..8 * text.len() {
        let mut flipped = text.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        record.put_object("manifest.json", flipped).unwrap();
        match record.manifest() {
            Ok(read) => assert_eq!(read, manifest),
            Err(error) => assert!(error.to_string().starts_with("manifest.json is damaged"), "{error}"),
        }
    }
}

#[test]
fn another_services_address_is_not_taken_for_a_folder() {
    let refusal = Record::create("gs://bucket/a", &Stage::new(|_| {}).venue).unwrap_err().to_string();
    assert!(refusal.contains("neither a folder nor s3://"), "{refusal}");
}

/// As after a predecessor's record that was at the top has been lost, and copied again into a folder of its own.
#[test]
fn a_store_with_only_a_successors_record_is_still_a_store() {
    let (old, place) = (Stage::opened(), tempfile::tempdir().unwrap());
    let successor =
        qm_protocol::Venue::new(old.venue.genesis.clone().succeeding(old.ledger.estate().unwrap())).unwrap();
    let (home, store) = (place.path().to_str().unwrap(), format!("{}/data", place.path().display()));
    for venue in [&*old.venue, &successor] {
        assert_eq!(Record::is_at(home), venue.id == successor.id);
        Record::create(&store, venue).unwrap();
    }
    for label in ["manifest.json", "genesis.json"] {
        std::fs::remove_file(format!("{store}/{label}")).unwrap();
    }
    for location in [home, &store] {
        assert!(Record::is_at(location), "it is taken for a validator's data");
        Record::open_of(location, &successor).unwrap();
    }
}
