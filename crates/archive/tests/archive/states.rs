//! The states that await an auditor.

use qm_ledger::UnauditedState;
use qm_mpc::hash_words;
use qm_primitives::{Word, Words};

use crate::*;

fn state_under(tape: JobId) -> Words {
    Vec::from_iter(tape.0.to_le_bytes().map(|byte| Word::new(byte.into()))).into()
}

/// The auditor is away for 50 slots, and then perhaps comes back. Only node 6 has the states.
fn scene(comes_back: bool) -> (Scene, Vec<UnauditedState>) {
    let mut stage = Stage::new(|_| {});
    stage.state = |tape| hash_words(&state_under(tape));
    let mut stage = stage.open();
    stage.slots(50);
    let overdue = stage.ledger.overdue_states();
    assert!(overdue.len() > 15);
    if comes_back {
        stage.is_audited = true;
        stage.slots(10);
    }
    let scene = Scene::of(stage);
    let files = overdue.iter().map(|state| (state.digest, encode(&state_under(state.tape))));
    scene.held.lock().unwrap().proofs.extend(files);
    (scene, overdue)
}

fn held(record: &Record, states: &[UnauditedState]) -> usize {
    let is_held =
        |it: &&UnauditedState| record.unaudited_state(&it.digest).unwrap() == Some(encode(&state_under(it.tape)));
    states.iter().filter(is_held).count()
}

fn lacking(scene: &Scene) -> u64 {
    let of = |note: &Note| if let Note::Status(status) = note { Some(status.states_lacking) } else { None };
    scene.notes.iter().rev().find_map(of).unwrap()
}

#[test]
fn overdue_states_are_kept_and_a_damaged_one_is_not_counted_until_it_is_mended() {
    let (mut scene, states) = scene(false);
    let ((machine, _), record, config) = (scene.machine(), scene.record(), scene.config());
    scene.start(machine, &record, &config);
    scene.run_past_the_end();
    assert_eq!((held(&record, &states), lacking(&scene)), (states.len(), 0));

    let digest = states[4].digest;
    record.put_unaudited_state(&digest, b"damaged".into()).unwrap();
    let sound = scene.held.lock().unwrap().proofs.remove(&digest).unwrap();
    scene.run_for(120_000);
    assert_eq!(lacking(&scene), 1);
    scene.held.lock().unwrap().proofs.insert(digest, sound);
    scene.run_for(60_000);
    assert_eq!((held(&record, &states), lacking(&scene)), (states.len(), 0));
}

#[test]
fn an_archive_that_has_lost_its_store_gets_the_states_from_another_though_no_node_has_them() {
    let (mut scene, states) = scene(false);
    let [(first, endpoint), (second, _)] = [(); 2].map(|()| scene.machine());
    let [kept, empty] = [(); 2].map(|()| scene.record());
    scene.start(first, &kept, &scene.config());
    scene.run_past_the_end();
    states.iter().for_each(|state| drop(scene.held.lock().unwrap().proofs.remove(&state.digest)));
    scene.start(second, &empty, &Config { peers: vec![endpoint], ..scene.config() });
    scene.run_for(120_000);
    assert_eq!(held(&empty, &states), states.len());
}

#[test]
fn states_go_once_an_auditor_has_passed_them() {
    let (mut scene, states) = scene(true);
    let ((machine, _), record, config) = (scene.machine(), scene.record(), scene.config());
    scene.start(machine, &record, &config);
    scene.run_for(49_000);
    assert!(held(&record, &states) > 5);
    scene.run_past_the_end();
    assert_eq!(record.list("unaudited").unwrap(), [""; 0]);
}
