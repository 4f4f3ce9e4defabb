//! False statements have no proofs. One liar's honest partners stop before any column is opened, and if all collude
//! and persist, the verifier refuses.

use qm_circuit::{Builder, Quadratic, Role, Source, TensorId};
use qm_mpc::{Fault, JobId, Pair, Stream, TapeWords};

use super::honest::{cheated, verify_public_outcome};
use super::*;
use crate::{Prover, Rejected};

const PROVERS: [usize; 3] = [1, 4, 6];

/// Checks that `run` cannot be passed off as the run of `play`.
#[track_caller]
pub fn cannot_be_proved(world: &World, play: &Play, run: &RunWords) {
    assert!(matches!(world.prove_slot(nodes(&PROVERS), play, run, Conduct::Honest), Err(Fault::Spoilt(_))));
    let proving = world.prove_slot(nodes(&PROVERS), play, run, Conduct::Persistent).unwrap();
    assert_eq!(world.verify_slot(play, &run.outcomes(), &proving), Err(Rejected::Response));
}

/// The verdict on a slot whose tape has these `corrections`, if all collude. Honest makers must come to the same.
#[track_caller]
fn verdict_on_tape(world: &World, job: JobId, corrections: &TapeWords) -> Result<(), Rejected> {
    let makers = nodes(&[0, 1, 2, 3, 4]);
    let is_right = world.work(job, makers, |world, mut link| {
        let (tape, prss) =
            (world.dealer.expand(link.me(), &world.circuit, job, corrections), world.prss(link.me(), job));
        async move {
            let mut prover =
                Prover { setting: world.setting(), link: &mut link, prss: &prss, accuse: &drop, leaves: Vec::new() };
            Ok(prover.fold_tape(tape.shares()).await?.is_right)
        }
    });
    let (tape, sheet) = (world.forge_tape(job, makers, corrections).unwrap(), world.make_sheet(makers, 0).unwrap());
    let parent = State { words: Word::zero_vec(world.circuit.carry_len()).into(), tape: None };
    let packets = world.dealer.packets(&world.circuit, 0, &words(&[-4, 30, 4, 5, -9, 11]));
    let verdict =
        world.verdict_on_tape(&Play { tape, sheet, parent, packets, public: vec![words(&[1, 2, 3]).into()] }).unwrap();
    assert_eq!(is_right, Ok(verdict.is_ok()));
    verdict
}

#[test]
fn an_error_in_any_gate_is_caught() {
    let world = world(SMALL);
    let (_, play) = two_slots(&world);
    let roles = world.circuit.gates().map(|(id, gate)| {
        let mut last_entry = |at, values: &mut [Word]| values[values.len() - 1] += Word::from_bool(at == id);
        cannot_be_proved(&world, &play, &world.forge(&play, &mut last_entry));
        gate.role
    });
    let roles: Vec<_> = roles.collect();
    assert!([Role::Wire, Role::State, Role::Open].iter().all(|role| roles.contains(role)));
    assert!(roles.iter().any(|role| matches!(role, Role::Outcome { .. })));
}

/// Four gates with one left factor, and so with the same weights on their rows. Two have one column, and two have three.
fn gates_with_one_left_factor() -> (World, [TensorId; 4]) {
    let builder = Builder::default();
    let (left, input) = (builder.words(&[2, 5, 3]).wire(), builder.input(SENDERS, 2));
    let gates = [1, 1, 3, 3].map(|cols| left.matmul(&builder.words(&[2, 3, cols]).wire()).wire().tensor());
    Quadratic::from(builder.carry(SENDERS) + input.at(1, 0)).state();
    (World::new(Dealer::new(1, SENDERS + 1), Arc::new(builder.finish(SENDERS + 1)), SMALL), gates)
}

#[test]
fn errors_in_two_gates_with_the_same_weights_on_their_rows_do_not_cancel() {
    let (world, gates) = gates_with_one_left_factor();
    let play = play(&world, NodeSet::ALL, 0, bare_opening());
    let run = honest_run(&world, &play);
    let proving = world.prove_slot(nodes(&PROVERS), &play, &run, Conduct::Honest).unwrap();
    assert_eq!(world.verify_slot(&play, &run.outcomes(), &proving), Ok(()));
    for pair in gates.windows(2) {
        let mut tamper = |at, values: &mut [Word]| {
            values[0] += Word::from_bool(at == pair[0]) - Word::from_bool(at == pair[1]);
        };
        cannot_be_proved(&world, &play, &world.forge(&play, &mut tamper));
    }
}

#[test]
fn errors_in_two_products_of_masks_with_the_same_weights_on_their_rows_do_not_cancel() {
    let (world, _) = gates_with_one_left_factor();
    let job = world.next_job();
    let honest = world.dealer.make_tape(&world.circuit, job).unwrap();
    assert_eq!(Vec::from_iter(honest.0.iter().map(|stage| stage.len())), [10 + 10 + 30 + 30]);
    for (up, down) in [(0, 0), (0, 10), (9, 19), (10, 20), (20, 50), (49, 79)] {
        let mut words = honest.0[0].to_vec();
        words[up] += Word::ONE;
        words[down] -= Word::ONE;
        let verdict = verdict_on_tape(&world, job, &TapeWords(vec![words.into()]));
        assert_eq!(verdict, if up == down { Ok(()) } else { Err(Rejected::Response) }, "{up} and {down}");
    }
}

/// The rows are longer than a tile, and end within one.
#[test]
fn errors_in_monomials_that_share_a_factor_do_not_cancel() {
    let (builder, len) = (Builder::default(), 2 * SMALL.tile() + 3);
    builder.words(&[3, len]).monomials(&builder.words(&[len]));
    Quadratic::from(builder.carry(SENDERS) + builder.input(SENDERS, 2).at(1, 0)).state();
    let world = World::new(Dealer::new(1, SENDERS + 1), Arc::new(builder.finish(SENDERS + 1)), SMALL);
    let job = world.next_job();
    let honest = world.dealer.make_tape(&world.circuit, job).unwrap();
    assert_eq!(Vec::from_iter(honest.0.iter().map(|stage| stage.len())), [3 * len]);
    for (up, down) in [(0, 0), (0, len), (len, 2 * len), (len - 1, 3 * len - 1), (len - 1, len), (SMALL.tile(), len)] {
        let mut words = honest.0[0].to_vec();
        words[up] += Word::ONE;
        words[down] -= Word::ONE;
        let verdict = verdict_on_tape(&world, job, &TapeWords(vec![words.into()]));
        assert_eq!(verdict, if up == down { Ok(()) } else { Err(Rejected::Response) }, "{up} and {down}");
    }
}

#[test]
fn provers_cannot_draw_their_queries_without_the_work() {
    let params = Params { log_row: 10, openings: 3, ..SMALL }.with_enough_queries();
    assert_eq!(params.work_bits(), 17);
    let world = world(params);
    let play = play(&world, NodeSet::ALL, 0, opening());
    let run = honest_run(&world, &play);
    for (conduct, verdict) in [(Conduct::Careless, Ok(())), (Conduct::Idle, Err(Rejected::Work))] {
        let proving = world.prove_slot(nodes(&PROVERS), &play, &run, conduct).unwrap();
        assert_eq!(world.verify_slot(&play, &run.outcomes(), &proving), verdict);
    }
}

#[test]
fn a_run_of_another_slot_cannot_be_passed_off_as_the_sealed_one() {
    let world = world(SMALL);
    let (_, sealed) = two_slots(&world);
    let changes: [fn(&mut Play); 5] = [
        |play| play.public = vec![words(&[1, 2, 4]).into()],
        |play| play.packets[1] += Word::ONE,
        |play| play.packets.reverse(),
        |play| play.parent = opening(),
        |play| play.parent.words = play.parent.words.iter().map(|&word| word + Word::ONE).collect(),
    ];
    for change in changes {
        let mut other = sealed.clone();
        change(&mut other);
        cannot_be_proved(&world, &sealed, &honest_run(&world, &other));
    }
}

#[test]
fn the_first_slot_must_start_from_the_opening_balances() {
    let world = world(SMALL);
    let sealed = play(&world, NodeSet::ALL, 0, opening());
    let richer =
        Play { parent: State { words: toy::opening(&words(&[100, 201, 300])).into(), tape: None }, ..sealed.clone() };
    cannot_be_proved(&world, &sealed, &honest_run(&world, &richer));
}

#[test]
fn a_true_proof_from_another_state_does_not_follow_its_parent() {
    let world = world(SMALL);
    let (parent, mut play) = two_slots(&world);
    play.parent.words = play.parent.words.iter().map(|&word| word + Word::ONE).collect();
    let run = honest_run(&world, &play);
    let mut proving = world.prove_slot(nodes(&PROVERS), &play, &run, Conduct::Honest).unwrap();
    assert!(!proving.proved.commitments.follows(Some(&parent.proved.commitments)));
    proving.proved.commitments.parent_state = Some(parent.proved.commitments.state);
    assert!(world.verify_slot(&play, &run.outcomes(), &proving).is_err());
}

#[test]
fn a_wrong_share_of_any_message_of_a_slot_proof_is_caught() {
    let honest = world(SMALL);
    let (_, play) = two_slots(&honest);
    let (run, liar) = (honest_run(&honest, &play), nodes(&[4]));
    // The fingerprints, each round of each sumcheck, and the response.
    for message in 0..openings_in(&honest, |world| world.prove_slot(nodes(&PROVERS), &play, &run, Conduct::Honest)) {
        let world = with_lie(&honest, liar, message);
        assert!(matches!(world.prove_slot(nodes(&PROVERS), &play, &run, Conduct::Honest), Err(Fault::Spoilt(_))));
        let proving = world.prove_slot(nodes(&PROVERS), &play, &run, Conduct::Persistent).unwrap();
        assert_eq!(world.verify_slot(&play, &run.outcomes(), &proving), Err(Rejected::Response), "message {message}");
    }
}

#[test]
fn a_wrong_share_of_any_message_of_a_making_is_caught() {
    let (honest, makers) = (world(SMALL), nodes(&[0, 1, 2, 3, 4]));
    for message in 0..openings_in(&honest, |world| world.make_tape(makers)) {
        assert!(
            matches!(with_lie(&honest, nodes(&[3]), message).make_tape(makers), Err(Fault::Spoilt(_))),
            "{message}"
        );
    }
}

#[test]
fn colluders_cannot_choose_a_non_bit_a_zero_unit_a_wrong_monomial_or_a_wrong_product() {
    let world = world(SMALL);
    let job = world.next_job();
    let honest = world.dealer.make_tape(&world.circuit, job).unwrap();
    let verify = |words: &TapeWords| verdict_on_tape(&world, job, words);
    assert_eq!(verify(&honest), Ok(()));
    // Each correction sets one committed word. This tries the first and the last of each tensor.
    let (circuit, mut places) = (&world.circuit, Vec::new());
    let those = |wanted: fn(&Source) -> bool| {
        (0..circuit.tensors.len()).map(TensorId).filter(|&id| wanted(&circuit[id].source)).collect::<Vec<_>>()
    };
    let random = those(|source| matches!(source, Source::Bits | Source::Units));
    let products = those(|source| matches!(source, Source::Gate(gate) if gate.multiplies_masks()));
    let stages = [vec![random], circuit.monomial_layers(), vec![products]].concat();
    assert!(stages.len() == honest.0.len() && stages.len() > 2);
    for (stage, tensors) in stages.iter().enumerate() {
        let end = tensors.iter().fold(0, |start, &id| {
            places.extend([(stage, start, Word::ZERO), (stage, start + circuit[id].len - 1, Word::TWO)]);
            start + circuit[id].len
        });
        assert_eq!(end, honest.0[stage].len());
    }
    for (stage, at, factor) in places {
        let (mut tape, mut words) = (honest.clone(), honest.0[stage].to_vec());
        words[at] *= factor;
        tape.0[stage] = words.into();
        assert_eq!(verify(&tape), Err(Rejected::Response), "word {at} of stage {stage}");
    }
}

#[test]
fn a_unit_that_is_zero_has_no_inverse_to_commit_to() {
    let circuit = Arc::new(toy::circuit(SENDERS));
    let units = (0..circuit.tensors.len()).rfind(|&id| matches!(circuit[TensorId(id)].source, Source::Units)).unwrap();
    let zeroed = move |_: Pair, stream, _, word| match stream {
        Stream::Random(_, qm_mpc::Label("mask", id)) if id == units as u64 => Word::ZERO,
        _ => word,
    };
    let words = Dealer::new(1, SENDERS + 1).make_tape(&circuit, JobId(1)).unwrap();
    let world = World::new(Dealer::with_tweak(1, SENDERS + 1, Arc::new(zeroed)), circuit, SMALL);
    assert_eq!(verdict_on_tape(&world, world.next_job(), &words), Err(Rejected::Response));
}

#[test]
fn a_wrong_pad_that_all_commit_to_passes_the_proof_but_not_its_owner() {
    let honest = world(SMALL);
    let shifted =
        |_, stream, index, word| word + Word::from_bool(index == 1 && matches!(stream, Stream::Pad { party: 2, .. }));
    let colluders = World::new(Dealer::with_tweak(1, SENDERS + 1, Arc::new(shifted)), honest.circuit.clone(), SMALL);
    let mut play = play(&colluders, NodeSet::ALL, 0, opening());
    play.packets = honest.dealer.packets(&honest.circuit, 0, &words(&[-4, 30, 4, 5, -9, 11]));
    let run = honest_run(&colluders, &play);
    let proving = colluders.prove_slot(nodes(&PROVERS), &play, &run, Conduct::Honest).unwrap();
    honest.verify_slot(&play, &run.outcomes(), &proving).unwrap();
    assert_eq!(cheated(&honest, &play, &proving), [2]);
}

#[test]
fn a_wrong_outcome_mask_that_all_commit_to_passes_the_proof_but_not_its_owner() {
    let honest = world(SMALL);
    let shifted = |_, stream, index, word| {
        word + Word::from_bool(index == 5 && matches!(stream, Stream::Outcome { party: 1, .. }))
    };
    let colluders = World::new(Dealer::with_tweak(1, SENDERS + 1, Arc::new(shifted)), honest.circuit.clone(), SMALL);
    let play = play(&colluders, NodeSet::ALL, 0, opening());
    let proving =
        colluders.prove_slot(nodes(&PROVERS), &play, &honest_run(&colluders, &play), Conduct::Honest).unwrap();
    assert_eq!(cheated(&honest, &play, &proving), [1]);
}

#[test]
fn a_wrong_mask_of_the_public_party_passes_the_proof_but_not_an_auditor() {
    let honest = world(SMALL);
    let shifted = |_, stream, index, word| {
        word + Word::from_bool(index == 4 && matches!(stream, Stream::Outcome { party: SENDERS, .. }))
    };
    let colluders = World::new(Dealer::with_tweak(1, SENDERS + 1, Arc::new(shifted)), honest.circuit.clone(), SMALL);
    let play = play(&colluders, NodeSet::ALL, 0, opening());
    let run = honest_run(&colluders, &play);
    let proving = colluders.prove_slot(nodes(&PROVERS), &play, &run, Conduct::Honest).unwrap();
    honest.verify_slot(&play, &run.outcomes(), &proving).unwrap();
    assert_eq!(verify_public_outcome(&honest, &play, &proving), Err(Rejected::PublicOutcome));
}
