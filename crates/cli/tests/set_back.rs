//! `quillmark audit`, on the record of a venue whose time was set back.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::Stage;
use qm_market::Slot;
use qm_matching::Matching;
use qm_primitives::Time;
use qm_proof::Params;
use qm_protocol::{Blueprint, Transaction};
use qm_record::{Record, Segment};

/// From the first block on, the steady time is a day ahead of the clock, and the last block cannot say so.
#[test]
fn an_audit_does_not_end_early_and_pass_if_the_last_block_is_damaged() {
    let secure = |it: &mut Blueprint| {
        it.proof = Params::secure(&Matching::new(it.shape, it.limits, it.ladder.clone()).unwrap().circuit());
    };
    let mut stage = Stage::new(secure);
    stage.now = Time::now() + Duration::from_hours(24);
    stage.block(Vec::new());
    stage.now = Time::now() - Duration::from_hours(1);
    stage.block(vec![Transaction::SetBack]);
    (0..5).for_each(|_| _ = stage.block(Vec::new()));
    let mut blocks = stage.blocks.clone();
    Arc::make_mut(&mut blocks.last_mut().unwrap().block).time.0 += 1;

    let folder = tempfile::tempdir().unwrap();
    let location = folder.path().join("record").display().to_string();
    let record = Record::create(&location, &stage.venue).unwrap();
    record.put_segment(Slot(0), &Segment { blocks, ..Segment::default() }).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_quillmark")).args(["audit", &location]).output().unwrap();
    let [said, complaint] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(!output.status.success() && said.contains("1 to 6"), "{said}{complaint}");
}
