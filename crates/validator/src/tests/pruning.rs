//! Which history a validator deletes.

use std::ops::Range;
use std::sync::Arc;

use qm_ledger::testing::Stage;
use qm_market::Slot;
use qm_primitives::{NodeSet, Time};
use qm_protocol::{Archived, Disk, Holdings, Hole, Room, Watermark};

use super::bench::Bench;
use crate::{Config, StoredHistory};

/// A venue that has not opened has a checkpoint in so many blocks.
const STRETCH: u64 = 2048;

/// Validators that have had four stretches, of which the first three are old.
fn with_old_history() -> Bench {
    let mut bench = Bench::new(&Stage::new(|_| {}), Config { keep_slots: 1, ..Config::default() });
    bench.run_until(|bench| bench.chain.len() as u64 > 4 * STRETCH + 20);
    bench
}

fn has_block(bench: &Bench, height: u64) -> bool {
    !StoredHistory::open(Arc::new(bench.seats[0].disk.clone())).unwrap().blocks_from(height).is_empty()
}

fn kept_stretches(bench: &Bench) -> Vec<u64> {
    (0..4).filter(|nth| has_block(bench, nth * STRETCH + 1) && has_block(bench, (nth + 1) * STRETCH)).collect()
}

fn holdings(height: u64, hole: Option<Range<u64>>) -> Holdings {
    let holes = hole.into_iter().map(|heights| Hole { heights, slots: Slot(0)..Slot(1) }).collect();
    Holdings { blocks: Watermark { height, time: Time(0) }, holes, ..Holdings::default() }
}

#[test]
fn old_blocks_are_deleted_only_once_every_archive_has_them_or_one_does_and_room_is_tight() {
    let mut bench = with_old_history();
    assert_eq!(kept_stretches(&bench), [0, 1, 2, 3], "blocks that no archive has are gone");
    bench.tell(&Archived { holdings: vec![holdings(STRETCH - 1, None)], room: Room::Tight, is_filling_up: false });
    assert_eq!((kept_stretches(&bench), bench.warned), (vec![0, 1, 2, 3], NodeSet::EMPTY));
    bench.tell(&Archived { holdings: Vec::new(), room: Room::Short, is_filling_up: false });
    assert_eq!((kept_stretches(&bench), bench.warned), (vec![0, 1, 2, 3], NodeSet::ALL));

    let holdings = vec![holdings(4 * STRETCH, Some(100..101)), holdings(2 * STRETCH, Some(1..200))];
    bench.tell(&Archived { holdings: holdings.clone(), room: Room::Ample, is_filling_up: false });
    assert_eq!(kept_stretches(&bench), [0, 2, 3]);
    bench.tell(&Archived { holdings, room: Room::Tight, is_filling_up: false });
    assert_eq!(kept_stretches(&bench), [0, 3]);
}

/// Every snapshot of f41fdff8 has a name that ends in 0.
#[test]
fn history_whose_names_do_not_give_its_age_is_read_and_kept() {
    let mut bench = with_old_history();
    bench.kill(0);
    let disk = bench.seats[0].disk.clone();
    for name in disk.list("snapshot-").unwrap() {
        let bytes = disk.read(&name).unwrap().unwrap();
        disk.remove(&name).unwrap();
        disk.write(&format!("{}-0", name.rsplit_once('-').unwrap().0), &bytes).unwrap();
    }
    bench.start(0);
    bench.tell(&Archived { holdings: vec![holdings(4 * STRETCH, None)], room: Room::Ample, is_filling_up: false });
    assert_eq!((kept_stretches(&bench), bench.core(0).ledger().height()), (vec![0, 1, 2, 3], bench.chain.len() as u64));
}

/// A checkpoint then comes about every ten slots.
#[test]
fn history_is_kept_for_its_slots_though_they_last_ten_seconds() {
    let mut stage = Stage::new(|it| it.terms.slot_ms = 10_000).open();
    stage.slots(8);
    let oldest_kept = stage.ledger.height();
    stage.slots(24);
    assert_eq!(stage.snapshots.len(), 3);
    let bench = Bench::new(&stage, Config { keep_slots: 25, no_archive: true, ..Config::default() });
    assert!(has_block(&bench, oldest_kept), "a block of 24 slots ago is gone");
}
