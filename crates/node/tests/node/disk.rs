use qm_ledger::testing::Stage;
use qm_node::{KEYS_PREFIX, STATE_PREFIX};
use qm_primitives::Digest;
use qm_protocol::{Disk, Event, MemoryDisk, Message, Peer};

use crate::bench::Bench;

#[test]
fn a_full_disk_halts_the_node_with_a_clear_error() {
    let (mut stage, disk) = (Stage::new(|_| {}), MemoryDisk::default());
    stage.up = Default::default();
    disk.set_full(true);
    let mut bench = Bench::on(stage, disk);
    bench.run(500);
    assert!(bench.halted.unwrap().starts_with("the disk is full"));
}

#[test]
fn the_epoch_key_is_on_file_before_it_is_posted_and_a_later_life_uses_it() {
    let mut stage = Stage::new(|_| {});
    stage.up = Default::default();
    let mut bench = Bench::on(stage, MemoryDisk::default());
    bench.run(500);
    assert_eq!(bench.stage.ledger.latest_epoch().ceremony.posted().len(), 1);
    let key = |bench: &Bench| bench.disk.read(&bench.disk.list(KEYS_PREFIX).unwrap()[0]).unwrap();
    let first = key(&bench);
    bench.restart();
    bench.run(500);
    assert_eq!(key(&bench), first);
}

#[test]
fn a_guest_is_served_proofs_only_and_a_state_that_nobody_needs_is_pruned() {
    let (disk, digests) = (MemoryDisk::default(), [Digest([1; 32]), Digest([2; 32])]);
    disk.write(&format!("{STATE_PREFIX}000000000000-{}", digests[0]), b"state").unwrap();
    disk.write(&format!("proof-000000000000-{}", digests[1]), b"proof").unwrap();
    let mut bench = Bench::on(Stage::opened(), disk);
    for digest in digests {
        bench.give(Event::Message(Peer::Guest(1), Message::Fetch(digest)));
    }
    let answers = bench
        .sent
        .iter()
        .filter_map(|(_, it)| if let Message::Fetched(_, it) = it { Some(it.as_deref().cloned()) } else { None });
    assert_eq!(Vec::from_iter(answers), [None, Some(b"proof".to_vec())]);
    bench.run(500);
    assert_eq!(bench.disk.list("").unwrap(), [format!("{KEYS_PREFIX}0"), format!("proof-000000000000-{}", digests[1])]);
}
