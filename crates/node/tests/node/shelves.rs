//! Which files of a deep reserve a node keeps.

use std::collections::BTreeSet;

use qm_ledger::StockItem;
use qm_ledger::testing::Stage;
use qm_node::{Config, Note};
use qm_protocol::*;

use crate::bench::{Bench, seat};

fn file_of(tape: &StockItem) -> String {
    format!("tape-{:012}-{}", tape.id.0, tape.words)
}

fn tapes_in_reserve(stage: &Stage) -> BTreeSet<String> {
    stage.ledger.reserve().items().filter(|item| !item.is_sheet()).map(file_of).collect()
}

fn on_disk(bench: &Bench) -> BTreeSet<String> {
    bench.disk.list("tape-").unwrap().into_iter().collect()
}

/// It has an empty file for every tape that has been made. Nothing more is made for the reserve.
fn with_a_deep_reserve(checks_stock: bool) -> Bench {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (120, 1000)).open();
    stage.slots(130);
    (stage.senders, stage.hold) = (0, |job: &Job| matches!(job.task, Task::MakeTape(_) | Task::MakeSpare(_)));
    let disk = MemoryDisk::default();
    let items = stage.ledger.stock().chain(stage.ledger.reserve().items());
    items.filter(|item| !item.is_sheet()).for_each(|tape| disk.write(&file_of(tape), b"").unwrap());
    let mut bench = Bench::configured(stage, disk, Config { checks_stock, ..Config::default() });
    (0..10).for_each(|_| bench.block_without_seal());
    bench
}

#[test]
fn the_reserves_tapes_are_kept_until_it_is_discarded() {
    let mut bench = with_a_deep_reserve(false);
    let reserve = tapes_in_reserve(&bench.stage);
    bench.run(3000);
    assert!(reserve.len() > 120, "only {} are set aside", reserve.len());
    assert_eq!(&reserve - &on_disk(&bench), BTreeSet::new());
    bench.stage.hold = |_| false;
    bench.stage.block(vec![bench.stage.instruct(Command::NewEpoch(Vec::new()), &[])]);
    bench.run(150_000);
    assert_eq!(bench.stage.ledger.reserve().count(Epoch(0), false), 0);
    assert_eq!(&on_disk(&bench) & &reserve, BTreeSet::new());
}

#[test]
fn a_node_whose_disk_is_filling_up_says_so_and_keeps_what_it_has_of_the_reserve() {
    let mut bench = with_a_deep_reserve(false);
    bench.give(Event::Note(Note::Archived(Archived { is_filling_up: true, ..Archived::default() })));
    let earlier = tapes_in_reserve(&bench.stage);
    bench.run(4000);
    assert_eq!(bench.stage.ledger.disks_filling_up(), seat().into());
    assert!(on_disk(&bench).is_superset(&earlier));
}

#[test]
fn after_a_start_a_deep_reserve_is_read_at_a_tape_a_slot_and_a_damaged_one_is_found() {
    let [checked, unchecked] = [true, false].map(|checks_stock| {
        let mut bench = with_a_deep_reserve(checks_stock);
        bench.run(15_000);
        let before = bench.files_lacking as isize;
        bench.run(10_000);
        bench.files_lacking as isize - before
    });
    assert_eq!(checked - unchecked, 10);
}
