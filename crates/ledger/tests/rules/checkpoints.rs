use std::time::Duration;

use qm_ledger::testing::Stage;
use qm_protocol::Bulletin;

use crate::is_run;

/// As at full size, each verdict comes when the next slot is about to close.
#[test]
fn a_venue_with_no_quiet_moment_has_its_checkpoints_just_after_a_verdict_and_never_with_a_seal() {
    let mut stage = Stage::opened();
    let schedule = stage.ledger.schedule().unwrap();
    while stage.ledger.next_seal().0 < 130 {
        let is_late = schedule.close(stage.ledger.next_verdict()) + Duration::from_millis(800) <= stage.now;
        stage.hold = if is_late { |_| false } else { |job| is_run(&job.task) };
        stage.step();
    }
    assert_eq!((stage.refusals(), stage.snapshots.len() >= 2), (Vec::new(), true));
    for snapshot in &stage.snapshots {
        let header = &snapshot.certificate.header;
        assert!(header.bulletins.iter().all(|it| matches!(it, Bulletin::Committee(_))), "{:?}", header.bulletins);
        let just_before = &stage.blocks[..header.height as usize - 1].last_chunk::<3>().unwrap();
        assert!(just_before.iter().any(|block| block.certificate.header.verdicts().count() > 0));
    }
}
