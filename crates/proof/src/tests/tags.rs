//! Makers who all collude can commit to shares that do not agree. A block still stands for one list of words.

use qm_mpc::{Label, Stream};
use qm_primitives::{Digest, NODES, encode};

use super::lies::cannot_be_proved;
use super::*;
use crate::prover::Secret;
use crate::{MaskShare, Rejected, Roots};

type Tagged = fn(&mut Play) -> &mut Roots;

const TAPE: Tagged = |play| &mut play.tape.proved.roots;
const SHEET: Tagged = |play| &mut play.sheet.proved.roots;
const PARENT: Tagged = |play| &mut play.parent.tape.as_mut().unwrap().proved.roots;

fn shift_tag(roots: &mut Roots, by: Word) {
    let tag = &mut roots.stated.as_mut().unwrap().tag;
    *tag = tag.iter().map(|&word| word + by).collect();
}

/// The same keys, except that the first word of some streams is another.
fn shifted(is_shifted: impl Fn(Stream) -> bool + Send + Sync + 'static) -> World {
    let tweak = move |_, stream, index, word| word + Word::from_bool(index == 0 && is_shifted(stream));
    World::new(Dealer::with_tweak(1, SENDERS + 1, Arc::new(tweak)), Arc::new(toy::circuit(SENDERS)), SMALL)
}

fn with_other_first_state() -> World {
    shifted(|stream| matches!(stream, Stream::Random(job, Label("state mask", _)) if job.0 == 1))
}

/// The roots of a making in which the last three nodes committed as they did in `other`.
fn splice(roots: &Roots, other: &Roots) -> Roots {
    let mut roots = roots.clone();
    roots.seats[4..].clone_from_slice(&other.seats[4..]);
    roots
}

fn verdict(world: &World, play: &Play, provers: NodeSet) -> Result<(), Rejected> {
    let run = world.run(provers, play).unwrap();
    world.verify_slot(play, &run.outcomes(), &world.prove_slot(provers, play, &run, Conduct::Persistent).unwrap())
}

#[test]
fn a_slot_proof_checks_each_of_its_three_tags_and_errors_in_two_do_not_cancel() {
    let world = world(SMALL);
    let (_, honest) = two_slots(&world);
    let run = honest_run(&world, &honest);
    for (first, second) in [(TAPE, SHEET), (SHEET, PARENT), (PARENT, TAPE)] {
        let mut play = honest.clone();
        shift_tag(first(&mut play), Word::ONE);
        cannot_be_proved(&world, &play, &run);
        shift_tag(second(&mut play), Word::NEG_ONE);
        cannot_be_proved(&world, &play, &run);
    }
}

#[test]
fn two_triples_cannot_read_different_pads_or_balances_from_one_making() {
    let (honest, [first, last]) = (world(SMALL), [nodes(&[0, 1, 2]), nodes(&[4, 5, 6])]);
    let (_, play) = two_slots(&honest);
    let other_pad = shifted(|stream| matches!(stream, Stream::Pad { party: 0, slot: 1 }));
    for (other, tagged) in [(other_pad, SHEET), (with_other_first_state(), PARENT)] {
        let (mut play, (_, mut other_play)) = (play.clone(), two_slots(&other));
        assert_eq!(verdict(&other, &other_play, last), Ok(()), "under their own tag the other words do");
        let roots = splice(tagged(&mut play), tagged(&mut other_play));
        (*tagged(&mut play), *tagged(&mut other_play)) = (roots.clone(), roots);
        assert_eq!(verdict(&honest, &play, first), Ok(()));
        assert_eq!(verdict(&other, &other_play, last), Err(Rejected::Response));
    }
}

#[test]
fn three_makers_cannot_open_other_masks_than_those_with_the_tag_though_they_committed_to_them() {
    let worlds = [world(SMALL), with_other_first_state()];
    let [tape, other] = worlds.each_ref().map(|world| world.make_tape(NodeSet::ALL).unwrap());
    let opens = |world: &World, roots: &Roots, seats: [usize; 3]| {
        let share = |node| (node, MaskShare::new(&world.setting(), &world.prss(node, tape.job)));
        let shares = Vec::from_iter(nodes(&seats).iter().map(share));
        world.setting().open_masks(roots, &Vec::from_iter(shares.iter().map(|(node, it)| (*node, it)))).is_ok()
    };
    let roots = splice(&tape.proved.roots, &other.proved.roots);
    assert!(opens(&worlds[0], &roots, [0, 1, 2]) && opens(&worlds[1], &other.proved.roots, [4, 5, 6]));
    assert!(!opens(&worlds[1], &roots, [4, 5, 6]));
}

#[test]
fn only_a_parent_may_have_no_tag_and_its_roots_are_then_written_as_in_format_1() {
    let world = world(SMALL);
    let ((_, mut play), crew) = (two_slots(&world), nodes(&[0, 1, 2]));
    let (run, job) = (honest_run(&world, &play), play.parent.tape.as_ref().unwrap().job);
    let proving = world.prove_slot(crew, &play, &run, Conduct::Honest).unwrap();
    for tagged in [TAPE, SHEET] {
        let mut play = play.clone();
        let earlier = tagged(&mut play).clone();
        assert_eq!(borsh::from_slice::<Roots>(&encode(&earlier)).unwrap(), earlier);
        tagged(&mut play).stated = None;
        assert!(!tagged(&mut play).extends(&earlier), "a join keeps the tag");
        assert_eq!(world.verify_slot(&play, &run.outcomes(), &proving), Err(Rejected::Roots));
    }

    let (proof, roots) = (play.parent.tape.clone().unwrap().proved.proof, PARENT(&mut play));
    roots.stated = None;
    assert_eq!(world.setting().verify_making(crate::Stock::Tape, job, roots, &proof), Err(Rejected::Roots));
    for node in NodeId::all() {
        let prss = world.prss(node, job);
        let block = Secret::StateMasks.block(&SMALL, &prss, qm_mpc::state_masks(&world.circuit, &prss));
        roots.seats[node.index()][1] = block.commit(&SMALL).root();
    }
    let format_1: (Digest, [Vec<Digest>; NODES]) = (roots.origin, roots.seats.clone());
    assert_eq!((encode(roots), borsh::from_slice(&encode(&format_1)).unwrap()), (encode(&format_1), roots.clone()));
    assert_eq!(verdict(&world, &play, crew), Ok(()));
}
