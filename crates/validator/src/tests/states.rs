//! The states of a triple that trades alone.

use std::collections::BTreeSet;
use std::sync::Arc;

use qm_ledger::testing::{Stage, node, nodes};
use qm_ledger::{Ledger, ScarceState};
use qm_mpc::{JobId, hash_words};
use qm_primitives::{Word, Words, encode};
use qm_protocol::{Action, Disk, Event, MemoryDisk, Message, Peer, Task, ValidatorId};

use super::bench::{Bench, MS};
use crate::states::States;
use crate::{Config, Note, kept_state};

fn state_under(tape: JobId) -> Words {
    vec![Word::new(tape.0 as u32); 3].into()
}

fn stage_of_a_triple() -> Stage {
    let mut stage = Stage::opened().with_auditor();
    stage.state = |tape| hash_words(&state_under(tape));
    stage.slots(3);
    stage.up = nodes([0, 1, 6]);
    stage.slots(3);
    stage
}

/// Node 0 never answers, node 1 sends a false state, and node 6 the true one. The others have none.
fn answer_fetches(bench: &mut Bench, states: &[ScarceState], millis: u32) {
    for _ in 0..millis / 10 {
        bench.run(10 * MS);
        let asked = Vec::from_iter(bench.about_states.extract_if(.., |it| matches!(it.2, Message::Fetch(_))));
        for (validator, peer, message) in asked.into_iter().filter(|it| it.1 != Peer::Node(node(0))) {
            let Message::Fetch(digest) = message else { continue };
            let tape = states.iter().find(|it| it.digest == digest).map(|it| it.tape);
            let tape =
                if peer == Peer::Node(node(1)) { Some(JobId(0)) } else { tape.filter(|_| peer == Peer::Node(node(6))) };
            bench.send(peer, [validator], Message::Fetched(digest, tape.map(|it| Arc::new(encode(&state_under(it))))));
        }
    }
}

/// Four validators that have fetched the last state of a triple.
fn with_the_last_state() -> (Stage, Bench) {
    let stage = stage_of_a_triple();
    let mut bench = Bench::new(&stage, Config::default());
    answer_fetches(&mut bench, &Vec::from_iter(stage.ledger.scarce_states()), 500);
    (0..4).for_each(|validator| assert!(has_last_state(&bench, &stage, validator)));
    (stage, bench)
}

fn has_last_state(bench: &Bench, stage: &Stage, validator: usize) -> bool {
    let hidden = stage.ledger.hidden_state();
    kept_state(&bench.seats[validator].disk, hidden).unwrap() == hidden.tape.map(|(_, tape)| state_under(tape))
}

#[test]
fn a_triple_is_told_that_its_candidates_state_is_kept_only_once_the_true_one_is_on_disk() {
    let mut stage = stage_of_a_triple();
    stage.hold = |job| matches!(job.task, Task::Prove(_));
    stage.until(|ledger| ledger.chain().any(|(record, _)| record.result.is_some()));
    let (states, mut bench) = (Vec::from_iter(stage.ledger.scarce_states()), Bench::new(&stage, Config::default()));
    let told = |bench: &Bench| {
        let kept =
            bench.about_states.iter().filter(|it| matches!(it.2, Message::Kept(of, _) if of == states[1].digest));
        BTreeSet::from_iter(kept.map(|it| (it.0, it.1)))
    };
    answer_fetches(&mut bench, &[], 100);
    assert_eq!(told(&bench), BTreeSet::new());
    answer_fetches(&mut bench, &states, 1500);
    assert_eq!(told(&bench).len(), 4 * 3);
    assert_eq!(bench.failed, 0, "a block waited for it");
}

#[test]
fn a_validator_passes_on_its_colleagues_word_and_no_word_that_one_gives_for_another() {
    let mut stage = stage_of_a_triple();
    stage.hold = |job| matches!(job.task, Task::Prove(_));
    stage.until(|ledger| ledger.chain().any(|(record, _)| record.result.is_some()));
    let (states, mut bench) = (Vec::from_iter(stage.ledger.scarce_states()), Bench::new(&stage, Config::default()));
    let digest = states[1].digest;
    let word =
        |id: u8| stage.keyring.validator(id.into()).identity.signature(&stage.venue.id, &qm_protocol::Keeping(digest));
    let signed_by = |signers: [u8; 4]| Message::Kept(digest, (0..4).map(ValidatorId).zip(signers.map(word)).collect());
    answer_fetches(&mut bench, &states, 500);
    (1..4).for_each(|validator| bench.kill(validator));
    bench.send(Peer::Validator(ValidatorId(3)), [0], signed_by([3; 4]));
    bench.about_states.clear();
    answer_fetches(&mut bench, &states, 500);
    assert!(!bench.about_states.is_empty() && bench.about_states.iter().all(|it| it.2 == signed_by([0, 1, 2, 3])));
}

#[test]
fn a_validator_whose_copy_of_a_state_is_lost_or_damaged_gets_it_from_a_colleague() {
    let (stage, mut bench) = with_the_last_state();
    (0..2).for_each(|validator| bench.kill(validator));
    (bench.seats[0].disk, bench.seats[0].stored) = (MemoryDisk::default(), 0);
    let damaged = &bench.seats[1].disk;
    damaged
        .list("state-")
        .unwrap()
        .iter()
        .for_each(|name| damaged.write(name, &encode(&state_under(JobId(0)))).unwrap());
    (0..2).for_each(|validator| bench.start(validator));
    answer_fetches(&mut bench, &[], 2000);
    assert!(has_last_state(&bench, &stage, 0) && has_last_state(&bench, &stage, 1));
}

#[test]
fn validators_that_all_restart_still_serve_the_last_state_and_ask_nobody_for_it() {
    let (stage, mut bench) = with_the_last_state();
    (0..4).for_each(|validator| bench.kill(validator));
    bench.about_states.clear();
    (0..4).for_each(|validator| bench.start(validator));
    bench.run(1000 * MS);
    assert_eq!(bench.about_states, []);

    let hidden = stage.ledger.hidden_state();
    bench.send(Peer::Node(node(3)), 0..4, Message::Fetch(hidden.digest));
    let whole = Message::Fetched(hidden.digest, hidden.tape.map(|(_, tape)| Arc::new(encode(&state_under(tape)))));
    assert_eq!(bench.about_states.iter().filter(|it| it.2 == whole).count(), 4);
}

#[test]
fn a_validator_that_never_restarts_deletes_the_states_that_it_has_fetched() {
    let (mut stage, disk, mut out) = (stage_of_a_triple(), Arc::new(MemoryDisk::default()), Vec::new());
    stage.up = nodes(0..7);
    stage.slots(30);
    let mut states = States::open(disk.clone(), ValidatorId(0), stage.keyring.validator(0).identity).unwrap();
    states.start(&mut out);
    let Some(Action::Spawn(_, _, mut keeper)) = out.pop() else { panic!("it has no worker") };
    let (mut ledger, holder, mut seen) = (Ledger::new(stage.venue.clone()), Peer::Node(node(6)), BTreeSet::new());
    for block in &stage.blocks {
        ledger.apply(&block.block);
        let now = ledger.time();
        states.advance(now, &ledger, [holder].into_iter(), &mut out);
        while let Some(action) = out.pop() {
            match action {
                Action::Send(_, Message::Fetch(digest)) => {
                    let state = ledger.scarce_states().find(|it| it.digest == digest).unwrap();
                    assert_eq!(state.holders.len(), 3, "it fetches a full crew's state");
                    states.on_fetched(now, holder, digest, Some(Arc::new(encode(&state_under(state.tape)))), &mut out);
                }
                Action::Tell(_, note) => keeper.handle(now, Event::Note(note), &mut out),
                Action::Report(Note::State(note)) => states.errand_done(note),
                _ => {}
            }
        }
        seen.extend(disk.list("state-").unwrap());
    }
    assert!(seen.len() >= 2, "{seen:?}");
    assert_eq!(disk.list("state-").unwrap(), [""; 0]);
}

#[test]
fn a_node_is_sent_a_state_once_a_second_at_most_and_a_guest_never() {
    let (stage, mut bench) = with_the_last_state();
    let (digest, asker) = (stage.ledger.hidden_state().digest, Peer::Node(node(3)));
    let mut is_sent = |peer, after| {
        bench.run(after * MS);
        bench.about_states.clear();
        bench.send(peer, [2], Message::Fetch(digest));
        bench.about_states.iter().any(|it| it.1 == peer && matches!(it.2, Message::Fetched(_, Some(_))))
    };
    assert_eq!([is_sent(asker, 0), is_sent(asker, 900), is_sent(asker, 100)], [true, false, true]);
    assert!(!is_sent(Peer::Guest(1), 0));
}

#[test]
fn a_validator_deletes_the_states_that_no_halt_can_go_back_to_and_fetches_none_of_a_full_crew() {
    let (mut stage, earlier) = with_the_last_state();
    stage.up = nodes(0..7);
    stage.until(|ledger| ledger.scarce_states().next().is_none());
    for (slots, files) in [(0, 1), (30, 0)] {
        stage.slots(slots);
        let mut bench = Bench::new(&stage, Config::default());
        bench.kill(0);
        for name in earlier.seats[0].disk.list("state-").unwrap() {
            bench.seats[0].disk.write(&name, &earlier.seats[0].disk.read(&name).unwrap().unwrap()).unwrap();
        }
        bench.start(0);
        bench.about_states.clear();
        bench.run(500 * MS);
        assert_eq!((bench.seats[0].disk.list("state-").unwrap().len(), bench.about_states.len()), (files, 0));
    }
}

#[test]
fn a_colleague_that_says_that_it_keeps_a_state_and_never_sends_it_is_waited_for_only_once() {
    let mut stage = stage_of_a_triple();
    stage.slots(4);
    let (disk, me, mut out) = (Arc::new(MemoryDisk::default()), ValidatorId(3), Vec::new());
    let mut states = States::open(disk, me, stage.keyring.validator(3).identity).unwrap();
    let linked = [0, 1, 6].map(|seat| Peer::Node(node(seat))).into_iter();
    let linked = linked.chain((0..3).map(|id| Peer::Validator(ValidatorId(id))));
    let (mut ledger, mut first_asked) = (Ledger::new(stage.venue.clone()), Vec::<(_, Peer)>::new());
    for block in &stage.blocks {
        ledger.apply(&block.block);
        let now = ledger.time();
        states.advance(now, &ledger, linked.clone(), &mut out);
        for state in ledger.scarce_states() {
            states.on_kept(ValidatorId(0), state.digest, &[(ValidatorId(0), qm_primitives::Signature([0; 64]))].into());
        }
        states.advance(now, &ledger, linked.clone(), &mut out);
        // Nobody answers in time.
        states.advance(now + 500 * MS, &ledger, linked.clone(), &mut out);
        for action in out.drain(..) {
            if let Action::Send(to, Message::Fetch(digest)) = action
                && first_asked.iter().all(|&(asked_for, _)| asked_for != digest)
            {
                first_asked.push((digest, to[0]));
            }
        }
    }
    let of_colleagues = Vec::from_iter(first_asked.iter().map(|(_, peer)| matches!(peer, Peer::Validator(_))));
    assert!(of_colleagues.len() > 3 && of_colleagues[0] && !of_colleagues[1..].contains(&true), "{first_asked:?}");
}
