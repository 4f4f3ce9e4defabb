//! The bench's validator is corrupt here, and the node's links to the other three are slow to come up.

use std::time::Duration;

use qm_node::Note;
use qm_protocol::{Event, Peer, ValidatorId};

use crate::bench::{Bench, seat};

fn honest() -> [Peer; 3] {
    [1, 2, 3].map(|id| Peer::Validator(ValidatorId(id)))
}

fn link(bench: &mut Bench, id: u8) {
    let key = bench.stage.venue.genesis.validators[usize::from(id)].key;
    bench.give(Event::Connected { peer: Peer::Validator(ValidatorId(id)), key });
}

fn hang_up(bench: &mut Bench) {
    honest().into_iter().for_each(|peer| bench.give(Event::Disconnected(peer)));
}

fn well_linked() -> Bench {
    let mut bench = Bench::idle();
    (1..4).for_each(|id| link(&mut bench, id));
    bench.run_to(bench.close(2) + Duration::from_millis(500));
    assert!(is_in_the_seal(&bench));
    bench
}

fn is_in_the_seal(bench: &Bench) -> bool {
    bench.stage.ledger.slots().next_back().unwrap().receipts.contains(seat())
}

fn outage(bench: &mut Bench) {
    bench.stage.now = bench.stage.now + Duration::from_secs(60);
    bench.stage.block(Vec::new());
}

/// The validator serves it for so long, and then no more. Its first call to another gets through 14 s later.
#[track_caller]
fn assert_outlasts_a_betrayal(mut bench: Bench, millis: u64) {
    bench.run(millis);
    bench.is_paused = true;
    bench.run(14_000);
    bench.is_paused = false;
    link(&mut bench, 1);
    bench.give(Event::Note(Note::Doubted(honest()[1..].into())));
    bench.run(2000);
    assert_eq!(bench.stage.ledger.slashings(), [], "an honest node is fined");
    assert!(is_in_the_seal(&bench));
    bench.assert_clean_record();
}

#[test]
fn one_validator_cannot_end_a_nodes_time_to_call_the_others_again() {
    for millis in [1000, 5000] {
        let mut bench = well_linked();
        hang_up(&mut bench);
        outage(&mut bench);
        assert_outlasts_a_betrayal(bench, millis);
    }
}

#[test]
fn nor_if_the_node_has_yet_to_give_up_its_old_links() {
    let mut bench = well_linked();
    bench.give(Event::Note(Note::Doubted(honest().into())));
    outage(&mut bench);
    assert_outlasts_a_betrayal(bench, 1000);
}

#[test]
fn nor_if_the_node_starts_only_after_the_outage() {
    let mut bench = well_linked();
    outage(&mut bench);
    bench.is_paused = true;
    bench.run(2000);
    bench.is_paused = false;
    bench.restart();
    assert_outlasts_a_betrayal(bench, 4000);
}

#[test]
fn a_node_with_two_links_is_in_the_first_seal_after_an_outage() {
    let mut bench = well_linked();
    hang_up(&mut bench);
    outage(&mut bench);
    link(&mut bench, 3);
    let first = bench.stage.ledger.next_seal();
    bench.run(1000);
    assert!(bench.stage.ledger.slot(first).unwrap().receipts.contains(seat()));
}

/// The ledger gives it no more time here, so it must pay with late receipts meanwhile.
#[test]
fn a_node_that_is_left_with_one_link_stays_out_for_four_tolerances_and_loses_nothing() {
    let mut bench = well_linked();
    hang_up(&mut bench);
    let seals = Vec::from_iter((0..45).map(|_| {
        bench.run(1000);
        is_in_the_seal(&bench)
    }));
    assert_eq!(seals, [&[true][..], &[false; 40], &[true; 4]].concat());
    bench.assert_clean_record();
}
