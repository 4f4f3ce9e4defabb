use qm_ledger::testing::Stage;
use qm_market::Slot;
use qm_protocol::{Appointment, Audited, Command, Refusal, Secrets, Transaction};

use crate::false_proofs::uphold;
use crate::*;

fn word_of(auditor: &Secrets, venue: &qm_primitives::Digest, before: Slot) -> Transaction {
    Transaction::Audited(auditor.identity.sign(venue, Audited { before, auditor: auditor.identity.public() }))
}

fn audit(stage: &mut Stage, before: Slot) {
    let word = stage.audited(before);
    accept(stage, word);
}

/// Its provers keep the proof back, or the auditor is away, for longer than `challenge_slots`, and over a rotation.
/// The venue ends just as one does whose `challenge_slots` were enough.
#[test]
fn a_false_proof_that_is_found_late_still_leaves_the_balances_before_it() {
    for has_spoken in [true, false] {
        let [late, in_time] = [10, 1000].map(|challenge_slots| {
            let mut stage = Stage::new(|it| it.terms.challenge_slots = challenge_slots).open();
            let false_proof = stage.false_proofs(Slot(1)).remove(0);
            let (_, tape) = stage.ledger.slot(Slot(1)).unwrap().attempt.as_ref().unwrap().parent.tape.unwrap();
            let before = stage.ledger.stock_item(tape).unwrap().clone();
            if has_spoken {
                audit(&mut stage, Slot(1));
            }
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
    let strangers = word_of(&stage.keyring.trader(0).auditor(), &stage.venue.id, Slot(2));
    let elsewhere = word_of(&stage.keyring.auditor(0), &Default::default(), Slot(2));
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
    assert!((1800..2100).contains(&stage.venue.audits().unaudited_slots));
}

#[test]
fn slots_are_refused_while_too_many_results_await_the_auditor() {
    let mut stage = Stage::opened();
    stage.leave_unaudited(stage.venue.audits().unaudited_slots as usize - 2);
    stage.slots(5);
    audit(&mut stage, Slot(1));
    stage.slots(3);
    assert_eq!(stage.refusals(), [3, 4].map(|slot| (slot, Refusal::Unaudited)));
}

#[test]
fn a_late_false_proof_leaves_the_balances_though_the_custodians_auditor_has_never_run() {
    let mut stage = Stage::new(|it| it.terms.challenge_slots = 10).open();
    let accusation = qm_protocol::Accusation::FalseProof(stage.false_proofs(Slot(1)).remove(0)).into();
    stage.slots(20);
    stage.block([0, 1].map(|validator| stage.finding(validator, &accusation, true)).into());
    let (_, tape) = stage.ledger.halt().and(stage.ledger.hidden_state().tape).unwrap();
    assert!(stage.ledger.keeps_state(tape), "the balances before it are gone");
}

#[test]
fn a_venue_that_says_it_has_no_auditor_keeps_nothing_for_one_and_hears_none() {
    let mut stage = Stage::new(|it| it.auditors = 0).open();
    stage.slots(20);
    assert_eq!((stage.ledger.unaudited(), stage.ledger.audited_before()), (0, None));
    assert!(is_invalid(&stage, &stage.audited(Slot(2))));
    assert!(is_invalid(&stage, &stage.decree(Appointment::SecondAuditor(stage.keyring.auditor(1).identity.public()))));
}

#[test]
fn either_auditors_word_counts_until_a_decree_replaces_it() {
    let mut stage = Stage::new(|it| it.auditors = 2).open();
    stage.slots(8);
    let ([own, second, third], heir) = ([0, 1, 2].map(|it| stage.keyring.auditor(it)), stage.keyring.trader(20));
    let mut before = Slot(0);
    let mut is_heard = |stage: &mut Stage, auditor: &Secrets| {
        before = before.next();
        let word = word_of(auditor, &stage.venue.id, before);
        stage.block(vec![word]);
        stage.ledger.audited_before() == Some(before)
    };
    assert_eq!([&second, &own, &third].map(|it| is_heard(&mut stage, it)), [true, true, false]);
    for appointment in [Appointment::of_custodian(&heir), Appointment::SecondAuditor(third.identity.public())] {
        let decree = stage.decree(appointment);
        accept(&mut stage, decree);
    }
    assert_eq!([&own, &second, &heir.auditor(), &third].map(|it| is_heard(&mut stage, it)), [false, false, true, true]);
}

#[test]
fn the_ledger_knows_the_hash_of_each_state_that_it_keeps() {
    let mut stage = Stage::opened();
    stage.slots(30);
    let states = Vec::from_iter(stage.ledger.unaudited_states());
    assert!(states.len() > 25 && states.iter().all(|state| state.digest == (stage.state)(state.tape)));
}
