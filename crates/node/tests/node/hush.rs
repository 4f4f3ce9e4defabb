//! Holding back the long frames of background jobs.

use std::time::Duration;

use qm_ledger::testing::Stage;
use qm_protocol::{MemoryDisk, Task};

use crate::bench::Bench;

#[test]
fn long_frames_are_held_back_after_each_close_until_a_making_is_five_slots_old() {
    let mut stage = Stage::opened();
    stage.hold = |job| matches!(job.task, Task::MakeTape(_));
    let mut bench = Bench::on(stage, MemoryDisk::default());
    bench.run_to(bench.close(7) + Duration::from_millis(500));
    let is_hushed = |slot| bench.hushes.contains(&(bench.close(slot) + Duration::from_millis(600)));
    assert_eq!([2, 4, 6, 7].map(is_hushed), [true, true, false, false]);
}
