//! `quillmark verify`, on each kind of evidence from a venue with proofs of full strength. It is given two files, and
//! the venue that they came from never had an address to call.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::fs;
use std::process::Command;
use std::sync::Arc;

use qm_audit::{Clerk, Dossier};
use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_matching::Matching;
use qm_mpc::testing::Dealer;
use qm_mpc::{Header, JobId, Kind};
use qm_primitives::{Digest, NodeSet, Word};
use qm_proof::Params;
use qm_proof::testing::{Conduct, State, World, pledge_again};
use qm_protocol::{Accusation, Blueprint, Call, Epoch, Evidence, Genesis, Says, Transaction};
use qm_sim::adversary::Misbehaviour;
use qm_sim::{Harm, Plan, Role, simulate};

/// What it printed, or else its complaint.
fn verify(file: &[u8], genesis: &Genesis) -> Result<String, String> {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("evidence"), file).unwrap();
    fs::write(folder.path().join("genesis.json"), genesis.to_json()).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_quillmark"));
    command.current_dir(folder.path()).env_clear().args(["verify", "evidence", "--genesis", "genesis.json"]);
    let output = command.output().unwrap();
    let [said, complaint] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(said) } else { Err(said + &complaint) }
}

/// The file is against node 1. It must be explained in these words, and no altered one may pass.
fn is_explained(dossier: &Dossier, genesis: &Genesis, words: [&str; 2]) {
    let file = dossier.to_bytes();
    let said = verify(&file, genesis).unwrap();
    assert!(said.starts_with("node1, of epoch 0, ") && said.ends_with("\nThe evidence verifies.\n"), "{said}");
    assert!(words.iter().all(|words| said.contains(words)), "{said}");

    let is_refused = |file: &[u8], genesis| {
        verify(file, genesis).is_err_and(|it| it.contains("evidence does not verify") && !it.contains("verifies"))
    };
    for at in (0..16).map(|nth| nth * (file.len() - 1) / 15) {
        let mut altered = file.clone();
        altered[at] ^= 1;
        assert!(is_refused(&altered, genesis), "byte {at} of {} can change", file.len());
    }
    let mut framed = dossier.clone();
    framed.slashing.node = node(2);
    assert!(is_refused(&framed.to_bytes(), genesis) && is_refused(&file[..file.len() - 1], genesis));
    assert!(is_refused(&file, &Genesis { name: "another venue".into(), ..genesis.clone() }));
}

/// Node 1 does `harm` for some slots of a simulated venue.
fn after(harm: Harm, slots: u64, words: [&str; 2]) {
    let plan = Plan { secure_proofs: true, stock_slots: 3, tolerance_slots: Some(2), ..Plan::calm(61, 3) };
    let record = simulate(&plan.with(0..slots * 1000, Role::nodes([1]), harm));
    is_explained(record.dossiers.first().expect("it is slashed"), &record.ledger.venue().genesis, words);
}

/// For what no adversary of the simulator does, or does quickly. The ledger is the real one.
fn staged(play: impl FnOnce(&mut Stage), words: [&str; 2]) {
    let secure = |it: &mut Blueprint| {
        (it.proof, it.terms.tolerance_slots) =
            (Params::secure(&Matching::new(it.shape, it.limits.clone(), it.ladder.clone()).unwrap().circuit()), 2);
    };
    let mut stage = Stage::new(secure).open();
    play(&mut stage);
    let mut clerk = Clerk::new(&stage.venue);
    let dossier = stage.blocks.iter().flat_map(|block| clerk.observe(block)).last();
    is_explained(&dossier.expect("it is slashed"), &stage.venue.genesis, words);
}

#[test]
fn a_wrong_share() {
    after(Harm::Misbehave(Misbehaviour::Lie), 3, ["sent a wrong share", "off the polynomial"]);
}

#[test]
fn a_wrong_tape_message() {
    after(Harm::Misbehave(Misbehaviour::LieOnTape), 3, ["while stock was being made", "The tape was never used"]);
}

#[test]
fn two_receipts() {
    after(Harm::Misbehave(Misbehaviour::Equivocate), 3, ["two conflicting statements", "two receipts for slot 1"]);
}

#[test]
fn two_results() {
    after(Harm::Misbehave(Misbehaviour::VoteTwice), 3, ["two conflicting statements", "two different results"]);
}

#[test]
fn a_wrong_result() {
    after(Harm::Misbehave(Misbehaviour::VoteWrongly), 3, ["signed a wrong result", "four other nodes signed"]);
}

#[test]
fn roots_that_do_not_parse() {
    let how = Misbehaviour::Forge(qm_sim::adversary::Forgery::ShortRoots);
    after(Harm::Misbehave(how), 3, ["sent a wrong message", "roots of the wrong length"]);
}

#[test]
fn a_gap_in_its_receipts() {
    after(Harm::Pause, 13, ["was silent for longer than five tolerances", "It gave no receipt from slot"]);
}

#[test]
fn an_unanswered_demand() {
    after(
        Harm::Misbehave(Misbehaviour::Shirk),
        15,
        ["left a call unanswered for longer than five tolerances", "seconds later it had"],
    );
}

#[test]
fn too_many_absences() {
    let play = |stage: &mut Stage| (0..63).for_each(|_| stage.quit_a_run(node(1)));
    staged(play, ["left over half of them undone", "name it as absent"]);
}

#[test]
fn nonces_that_it_kept_back() {
    let play = |stage: &mut Stage| {
        stage.mute = NodeSet::ALL;
        stage.slots(1);
        stage.senders = 0;
        stage.slots(3);
        let lost = |seat| stage.says(Epoch(0), node(seat), Says::Answer(Call::Nonces(Slot(0)), None));
        stage.block([0, 2, 3, 4, 5, 6].map(lost).into());
        stage.slots(12);
    };
    staged(
        play,
        ["left a call unanswered for longer than five tolerances", "neither released them nor said that it had lost"],
    );
}

#[test]
fn silence_until_it_is_replaced() {
    let play = |stage: &mut Stage| {
        (stage.senders, stage.up) = (0, NodeSet::ALL - node(1).into());
        stage.slots(130);
        let newcomer = stage.keyring.node(7);
        let replace = qm_protocol::Command::NewEpoch(vec![(node(1), newcomer.operator("127.0.0.1:9"))]);
        stage.block(vec![stage.instruct(replace, &[newcomer])]);
    };
    staged(play, ["until it was replaced", "took 900000 of its bond"]);
}

#[test]
fn columns_that_do_not_parse() {
    after(Harm::Misbehave(Misbehaviour::Smudge), 3, ["sent a wrong", "columns or paths of the wrong length"]);
}

#[test]
fn two_messages_for_one_round() {
    let play = |stage: &mut Stage| {
        let (job, author, transcript) = (JobId(9), node(1), Digest::default());
        let header = |kind| Header { job, round: 4, author, transcript, kind, hashes: Vec::new() };
        let both =
            [Kind::Ready, Kind::Confirm].map(|it| stage.keyring.node(1).identity.sign(&stage.venue.id, header(it)));
        let evidence = Evidence::Engine(Box::new(qm_mpc::Evidence::TwoHeaders(Box::new(both))));
        stage.block(vec![Transaction::Evidence(Epoch(0), evidence)]);
    };
    staged(play, ["two conflicting statements", "For round 4 of job 9 it signed two different messages"]);
}

#[test]
fn a_false_proof() {
    let mut stage = Stage::new(|it| {
        it.proof = Params::secure(&Matching::new(it.shape, it.limits.clone(), it.ladder.clone()).unwrap().circuit())
    });
    stage.up = nodes([0, 1, 3, 4, 5]);
    let mut stage = stage.open();
    let tapes_proof = Arc::new(Accusation::FalseProof(stage.false_proofs(Slot(0)).remove(1)));
    let tape = stage.ledger.proved(Slot(0)).unwrap().attempt().tape;
    stage.block(vec![stage.finding(0, &tapes_proof, true), stage.finding(3, &tapes_proof, true)]);
    let dossier = Clerk::new(&stage.venue).observe(stage.blocks.last().unwrap()).remove(1);
    let subject = format!("of the tape of job {} is false", tape.0);
    is_explained(&dossier, &stage.venue.genesis, ["signed a false proof", &subject]);
}

/// Node 1 lies in its response in the proof of a toy slot, and pledges that under its key in the staged venue.
#[test]
fn a_response_that_its_own_column_contradicts() {
    let play = |stage: &mut Stage| {
        let params = stage.venue.genesis.proof;
        let mut world = World::new(Dealer::new(1, 4), Arc::new(qm_circuit::toy::circuit(3)), params);
        let words = |count| vec![Word::new(1); count];
        let opening = State { words: qm_circuit::toy::opening(&words(3)).into(), tape: None };
        let slot = world.play(nodes(0..5), 0, opening, &words(6), vec![words(3).into()]).unwrap();
        let run = world.run(nodes(0..3), &slot).unwrap();
        // Only the response is as long as a row.
        world.wire = Arc::new(move |from, _, shares| {
            shares[0] += Word::new((from == node(1) && shares.len() >= 1 << params.log_row).into());
        });
        world.prove_slot(nodes(0..3), &slot, &run, Conduct::Honest).unwrap_err();
        let mut evidence = world.accused.lock().unwrap().remove(0);
        pledge_again(&mut evidence, &stage.venue.id, &stage.keyring.node(1).identity);
        stage.block(vec![Transaction::Evidence(Epoch(0), Evidence::Proof(Box::new(evidence)))]);
    };
    staged(play, ["sent a wrong", "a response that its own committed column contradicts"]);
}
