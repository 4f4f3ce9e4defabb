//! What a node reveals, and when. Each of these, too early, gives away somebody's secret.

use std::collections::BTreeSet;
use std::time::Duration;

use qm_ledger::testing::{Stage, nodes};
use qm_market::Slot;
use qm_protocol::{LedgerMessage, MemoryDisk, Message, Says, Task, Transaction};

use crate::bench::Bench;

fn has_released(bench: &Bench, slot: Slot) -> bool {
    bench.sent.iter().any(|(_, message)| match message {
        Message::Release(of, _) => *of == slot,
        Message::Ledger(LedgerMessage::Submit(Transaction::Notice(notice))) => {
            matches!(notice.body.says, Says::Release(of, _) if of == slot)
        }
        _ => false,
    })
}

#[test]
fn the_lottery_waits_for_the_seal() {
    let mut bench = Bench::on(Stage::opened(), MemoryDisk::default());
    bench.stage.hold = |job| matches!(job.task, Task::Run(_));
    let has_revealed = |bench: &Bench| bench.sent.iter().any(|(_, it)| matches!(it, Message::Lottery(Slot(0), _)));
    while bench.stage.now < bench.close(0) + Duration::from_millis(500) {
        bench.block_without_seal();
    }
    assert!(!has_revealed(&bench));
    bench.run(200);
    assert!(has_revealed(&bench));
}

#[test]
fn nonces_wait_for_the_result() {
    let mut bench = Bench::on(Stage::opened(), MemoryDisk::default());
    bench.stage.hold = |job| matches!(job.task, Task::Run(_));
    bench.run_to(bench.close(1));
    assert!(bench.stage.ledger.slot(Slot(0)).unwrap().attempt.is_some() && !has_released(&bench, Slot(0)));
    bench.stage.hold = |_| false;
    bench.run(200);
    assert!(has_released(&bench, Slot(0)));
}

#[test]
fn nonces_wait_until_the_disk_shows_their_result() {
    let mut bench = Bench::on(Stage::opened(), MemoryDisk::default());
    bench.run_to(bench.close(5));
    assert_eq!(bench.releases, Vec::from_iter((0..5).map(|slot| (Slot(slot), Some(Slot(slot))))));
}

#[test]
fn the_nonces_of_a_refused_slot_are_never_released() {
    let mut bench = Bench::on(Stage::opened(), MemoryDisk::default());
    bench.stage.hold = |job| matches!(job.task, Task::Run(_));
    bench.run_to(bench.close(8));
    assert!(!bench.stage.refusals().is_empty() && (0..8).all(|slot| !has_released(&bench, Slot(slot))));
}

#[test]
fn seeds_are_revealed_for_void_tapes_and_for_no_other_failed_job() {
    let mut bench = Bench::on(Stage::opened(), MemoryDisk::default());
    bench.stage.spoilers = nodes([1]);
    bench.run_to(bench.close(5));
    bench.wake();
    let (void, others): (Vec<_>, Vec<_>) = bench.stage.ledger.failed_jobs().partition(|failed| failed.is_void());
    assert!(!void.is_empty() && others.iter().any(|failed| failed.is_spoilt()));
    let revealed =
        bench.sent.iter().filter_map(|(_, it)| if let Message::Seeds(job, _) = it { Some(*job) } else { None });
    assert_eq!(BTreeSet::from_iter(revealed), void.iter().map(|failed| failed.work.job.id).collect());
}
