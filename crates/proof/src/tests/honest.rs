//! True statements have proofs.

use qm_circuit::{Builder, Quadratic};
use qm_mpc::Purpose;

use super::*;
use crate::{Fingerprint, FingerprintWeights, Rejected, Stock, fingerprints};

fn verify_stock(world: &World, play: &Play) {
    let (tape, sheet) = (&play.tape, &play.sheet);
    world.setting().verify_making(Stock::Tape, tape.job, &tape.proved.roots, &tape.proved.proof).unwrap();
    world
        .setting()
        .verify_making(Stock::Sheet(sheet.slot), sheet.job, &sheet.proved.roots, &sheet.proved.proof)
        .unwrap();
}

#[test]
fn two_slots_verify_whoever_makes_and_proves_them() {
    let secure = Params::secure(&toy::circuit(SENDERS));
    assert!(secure.is_secure() && !Params::toy().is_secure());
    for (params, makers, crews) in [
        (SMALL, NodeSet::ALL, [[0, 1, 2], [4, 5, 6]]),
        (Params::toy(), nodes(&[1, 2, 3, 5, 6]), [[1, 3, 6], [2, 3, 5]]),
        (secure, nodes(&[0, 2, 3, 4, 5, 6]), [[0, 2, 3], [0, 4, 5]]),
    ] {
        let (world, mut state, mut parent) = (world(params), opening(), None);
        for (slot, crew) in (0..).zip(crews) {
            let play = play(&world, makers, slot, state);
            verify_stock(&world, &play);
            let run = honest_run(&world, &play);
            let proving = world.prove_slot(nodes(&crew), &play, &run, Conduct::Honest).unwrap();
            world.verify_slot(&play, &run.outcomes(), &proving).unwrap();
            assert!(proving.proved.commitments.follows(parent.as_ref()));
            assert_eq!(world.setting().state_root(&run.state()), proving.proved.commitments.state);
            (state, parent) = (play.state_after(&run), Some(proving.proved.commitments));
        }
    }
}

#[test]
fn gates_of_every_shape_verify_and_an_error_in_one_entry_does_not() {
    // The long ones span several stripes, tiles and rows, and the number of tiles is at times a power of two.
    for (batch, rows, inner, cols) in
        [(1, 1, 64, 1), (3, 5, 1, 7), (2, 1, 19, 3), (5, 4, 33, 1), (2, 45, 37, 34), (2500, 1, 1, 1)]
    {
        let builder = Builder::default();
        let (input, state) = (builder.input(SENDERS, 2).sum(1), builder.carry(SENDERS));
        let left = builder.units(&[batch, rows, inner]).0;
        let right = builder.bits(&[batch, inner, cols]);
        let (left, right) = (left.times(&left).wire(), right.times(&right).wire());
        let product = left.matmul(&right).wire().tensor();
        // The state has a block of masks of its own, and it too can be a factor.
        let state = Quadratic::from(input + state).state();
        state.times(&state).wire();
        let world = World::new(Dealer::new(1, SENDERS + 1), Arc::new(builder.finish(SENDERS + 1)), Params::toy());
        let (play, crew) = (play(&world, nodes(&[0, 1, 2, 4, 6]), 0, bare_opening()), nodes(&[0, 1, 2]));
        verify_stock(&world, &play);
        let forged = world.forge(&play, &mut |id, values| values[values.len() / 2] += Word::from_bool(id == product));
        for (run, verdict) in [(honest_run(&world, &play), Ok(())), (forged, Err(Rejected::Response))] {
            let proving = world.prove_slot(crew, &play, &run, Conduct::Persistent).unwrap();
            assert_eq!(world.verify_slot(&play, &run.outcomes(), &proving), verdict);
        }
    }
}

#[test]
fn every_triple_proves_the_same_commitments_in_as_many_bytes() {
    let world = world(SMALL);
    let (_, play) = two_slots(&world);
    let run = honest_run(&world, &play);
    let results = NodeSet::ALL.subsets(3).map(|triple| {
        let proving = world.prove_slot(triple, &play, &run, Conduct::Honest).unwrap();
        world.verify_slot(&play, &run.outcomes(), &proving).unwrap();
        (proving.proved.commitments, proving.proved.proof.len())
    });
    let results: Vec<_> = results.collect();
    assert_eq!(results, vec![results[0]; 35]);
}

#[test]
fn nodes_that_join_late_can_prove_and_the_fingerprints_stay_the_same() {
    let world = world(SMALL);
    let mut play = play(&world, nodes(&[0, 1, 2, 3, 4]), 0, opening());
    let (run, late) = (honest_run(&world, &play), nodes(&[0, 5, 6]));
    let before = world.prove_slot(nodes(&[0, 1, 2]), &play, &run, Conduct::Honest).unwrap();
    assert!(world.prove_slot(late, &play, &run, Conduct::Honest).is_err());

    let (crew, jobs) = (nodes(&[1, 2, 4, 5, 6]), [world.next_job(), world.next_job()]);
    let joined = [world.join_tape(jobs[0], crew, &play.tape), world.join_sheet(jobs[1], crew, &play.sheet)];
    let stock = [(Stock::Tape, &mut play.tape.proved), (Stock::Sheet(0), &mut play.sheet.proved)];
    for (((stock, made), joined), job) in stock.into_iter().zip(joined).zip(jobs) {
        let joined = joined.unwrap();
        world.setting().verify_join(stock, job, crew, &made.roots, &joined.roots, &joined.proof).unwrap();
        assert!(joined.roots.extends(&made.roots) && joined.roots.makers() == NodeSet::ALL);
        made.roots = joined.roots;
    }
    let after = world.prove_slot(late, &play, &run, Conduct::Honest).unwrap();
    world.verify_slot(&play, &run.outcomes(), &after).unwrap();
    world.verify_slot(&play, &run.outcomes(), &before).unwrap();
    assert_eq!(after.proved.commitments, before.proved.commitments);
}

/// The parties whose fingerprints are not what their keys give.
pub fn cheated(world: &World, play: &Play, proving: &Proving) -> Vec<usize> {
    let commitments = &proving.proved.commitments;
    let (pages, weights) =
        (fingerprints(&proving.proved.proof, commitments).unwrap(), FingerprintWeights::new(commitments, 2));
    let nonces = world.dealer.revealed(Purpose::Nonce(play.tape.job));
    let is_cheated = |&party: &usize| {
        let (stretch, mut opening, mut shown) = (Fingerprint::stretch(party), Vec::new(), Fingerprint::default());
        pages.open(&stretch, &mut opening);
        assert!(Fingerprint::paging(SENDERS + 1).check(&commitments.fingerprints, &stretch, &opening, &mut shown.0));
        let (keys, (sends, gets)) = (&world.dealer.parties[party], if party < SENDERS { (2, 2) } else { (0, 1) });
        shown != weights.expected(&keys.pad(play.sheet.slot, sends), &keys.outcome_masks(&nonces, gets))
    };
    (0..=SENDERS).filter(is_cheated).collect()
}

pub fn verify_public_outcome(world: &World, play: &Play, proving: &Proving) -> Result<(), Rejected> {
    let nonces = world.dealer.revealed(Purpose::Nonce(play.tape.job));
    world.setting().verify_public_outcome(&proving.proved.commitments, &nonces, &proving.proved.proof)
}

#[test]
fn every_party_finds_its_own_fingerprint() {
    let world = world(SMALL);
    let (_, play) = two_slots(&world);
    let proving = world.prove_slot(nodes(&[2, 3, 5]), &play, &honest_run(&world, &play), Conduct::Honest).unwrap();
    assert_eq!(cheated(&world, &play, &proving), []);
    assert_eq!(verify_public_outcome(&world, &play, &proving), Ok(()));
}

#[test]
fn colluders_who_change_nothing_have_a_true_proof() {
    let world = world(SMALL);
    let (_, play) = two_slots(&world);
    let run = world.forge(&play, &mut |_, _| ());
    assert_eq!(run, honest_run(&world, &play));
    let proving = world.prove_slot(nodes(&[2, 3, 5]), &play, &run, Conduct::Persistent).unwrap();
    world.verify_slot(&play, &run.outcomes(), &proving).unwrap();
}
