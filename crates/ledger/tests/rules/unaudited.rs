use qm_ledger::most_unaudited;
use qm_ledger::testing::Stage;
use qm_market::Slot;
use qm_protocol::{AuditorKey, Command, Refusal};

use crate::false_proofs::uphold;
use crate::*;

fn audit(stage: &mut Stage, before: Slot) {
    let word = stage.audited(before);
    accept(stage, word);
}

/// KN4. Its provers keep the proof back, or the auditor is away, for longer than `challenge_slots`, and over a rotation.
/// The venue ends just as one does whose `challenge_slots` were enough.
#[test]
fn a_false_proof_that_is_found_late_still_leaves_the_balances_before_it() {
    for speaks_first in [true, false] {
        let [late, in_time] = [10, 1000].map(|challenge_slots| {
            let mut stage = Stage::new(|it| it.terms.challenge_slots = challenge_slots).open();
            if speaks_first {
                audit(&mut stage, Slot(0));
            }
            let false_proof = stage.false_proofs(Slot(1)).remove(0);
            let (_, tape) = stage.ledger.slot(Slot(1)).unwrap().attempt.as_ref().unwrap().parent.tape.unwrap();
            let before = stage.ledger.stock_item(tape).unwrap().clone();
            audit(&mut stage, Slot(1));
            let rotation = stage.instruct(Command::NewEpoch(Vec::new()), &[]);
            accept(&mut stage, rotation);
            stage.slots(80);
            assert!(stage.ledger.hidden_state().tape.unwrap().0 > FIRST);
            uphold(&mut stage, &false_proof);
            stage.slots(20);

            assert!(stage.ledger.keeps_state(tape), "the balances before it are gone");
            let estate = stage.ledger.estate().unwrap();
            let state = estate.masked().unwrap();
            assert!(!estate.epoch(FIRST.0).unwrap().dealings.is_empty(), "their keys are gone");
            assert_eq!((state.tape, &state.roots, state.state_root), (tape, before.first_roots(), before.state_root));
            (state.slot, state.openings)
        });
        assert_eq!(late, in_time);
    }
}

#[test]
fn a_state_and_its_keys_go_once_the_result_that_started_from_it_is_verified() {
    let mut stage = Stage::opened();
    audit(&mut stage, Slot(0));
    stage.until(|ledger| ledger.hidden_state().slot == Some(Slot(0)));
    let (_, tape) = stage.ledger.hidden_state().tape.unwrap();
    let rotation = stage.instruct(Command::NewEpoch(Vec::new()), &[]);
    accept(&mut stage, rotation);
    stage.slots(80);
    for (before, kept) in [(Slot(1), [true, true]), (Slot(2), [false, true]), (Slot(80), [false, false])] {
        audit(&mut stage, before);
        let has_keys = stage.ledger.epochs_in_use().any(|record| record.epoch == FIRST);
        assert_eq!([stage.ledger.keeps_state(tape), has_keys], kept, "{before}");
    }
}

#[test]
fn only_the_custodians_auditor_is_heard_and_only_of_more_slots_that_have_verdicts() {
    let mut stage = Stage::opened();
    stage.slots(4);
    let strangers = AuditorKey::of(&stage.keyring.trader(0)).vouch(&stage.venue.id, Slot(2));
    let elsewhere = AuditorKey::of(&stage.keyring.custodian()).vouch(&Default::default(), Slot(2));
    for word in [strangers, elsewhere, stage.audited(stage.ledger.next_verdict().next())] {
        assert!(stage.ledger.check(&word).is_err());
    }
    audit(&mut stage, Slot(2));
    assert!([1, 2].into_iter().all(|slot| is_obsolete(&stage, &stage.audited(Slot(slot)))));
}

#[test]
fn at_full_size_the_auditor_may_be_away_for_half_an_hour() {
    let stage = Stage::new(|blueprint| {
        (blueprint.limits.assets, blueprint.ladder) = (32, qm_market::Ladder::usual(32));
        blueprint.shape = qm_matching::Shape::for_peak(40_000, 120, 32, 500).unwrap();
    });
    assert!((1800..2100).contains(&most_unaudited(&stage.venue)));
}

#[test]
fn slots_are_refused_while_too_many_results_await_the_auditor() {
    let mut stage = Stage::opened();
    stage.leave_unaudited(most_unaudited(&stage.venue) - 2);
    stage.slots(5);
    audit(&mut stage, Slot(1));
    stage.slots(3);
    assert_eq!(stage.refusals(), [3, 4].map(|slot| (slot, Refusal::Unaudited)));
}
