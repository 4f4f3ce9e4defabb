use std::time::Duration;

use qm_ledger::Ledger;
use qm_ledger::testing::Stage;
use qm_primitives::{Word, Words, encode};
use qm_protocol::{Body, Bulletin, PacketTable, Row};

use crate::{is_proof, is_run};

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

fn with_a_backlog() -> Stage {
    let mut stage = Stage::new(|it| it.shape = qm_matching::Shape::for_peak(10_000, 3, 2, 2).unwrap()).open();
    stage.slots(15);
    stage.hold = |job| is_proof(&job.task);
    while stage.snapshots.is_empty() {
        stage.step();
    }
    stage
}

#[test]
fn a_checkpoint_encodes_no_table_and_no_outcomes_and_holds_each_once() {
    let stage = with_a_backlog();
    let (state, slots) = (&stage.snapshots[0].state, stage.ledger.slots().count());
    assert!(slots >= 15 && (2..=2 * slots).contains(&state.bodies.len()));
    for kept in &state.bodies {
        // Its first byte is its kind.
        let start = &encode(kept.body())[1..65];
        assert!(!state.main.windows(start.len()).any(|window| window == start));
    }
    let sent = borsh::from_slice(&encode(&stage.snapshots[0])).unwrap();
    assert!(Ledger::restore(stage.venue.clone(), &sent).unwrap().slots().eq(stage.ledger.slots()));
}

#[test]
fn a_checkpoint_with_any_other_body_is_refused() {
    let stage = with_a_backlog();
    let is_taken = |at: usize, body: &Body| {
        let mut snapshot = stage.snapshots[0].clone();
        snapshot.state.bodies[at] = borsh::from_slice(&encode(body)).unwrap();
        snapshot.verify(&stage.venue).is_ok()
    };
    for (at, kept) in stage.snapshots[0].state.bodies.iter().enumerate() {
        let others = match kept.body() {
            Body::Table(table) => {
                let mut changed = PacketTable::clone(table);
                assert!(changed.set(Row(0), None) && changed != **table);
                vec![Body::Table(changed.into()), Body::Outcomes(Words::default())]
            }
            Body::Outcomes(words) => {
                let (mut longer, mut changed) = (words.to_vec(), words.to_vec());
                longer.push(Word::new(0));
                changed[0] += Word::new(1);
                vec![Body::Outcomes(longer.into()), Body::Outcomes(changed.into())]
            }
        };
        assert!(is_taken(at, kept.body()) && !others.iter().any(|body| is_taken(at, body)));
    }
}
