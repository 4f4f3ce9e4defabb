//! Crews at work, with two members who sign anything. The others finish right or not at all, and blame only those two.
#![no_main]

use std::fmt::Debug;

use qm_fuzz::Choices;
use qm_fuzz::crews::settle;
use qm_fuzz::toy::{nodes, second_slot};
use qm_mpc::testing::Network;
use qm_mpc::{Crew, Inputs, JobId, Mode, state_masks};
use qm_primitives::NodeSet;
use qm_proof::testing::{Conduct, World};

const JOB: JobId = JobId(1000);

/// A job, as something that takes choices. If `must_finish`, no honest member may fail.
fn job<T: PartialEq + Debug + 'static>(
    world: &World,
    must_finish: bool,
    start: impl Fn(&World) -> Network<T> + 'static,
) -> Box<dyn Fn(&mut Choices)> {
    let (world, mut calm, mut sent) = (world.clone(), start(world), 0);
    calm.settle_with(|envelope| {
        sent += usize::from(nodes([0, 4]).contains(envelope.from));
        vec![envelope]
    });
    let right = calm.results().pop_first().unwrap().1.unwrap();
    Box::new(move |choices| {
        let results = settle(&world, start(&world), sent, choices);
        assert!(results.iter().flatten().all(|result| *result == right), "an honest node has a wrong result");
        assert!(!must_finish || results.iter().flatten().count() == 5, "two nodes stopped a full crew");
    })
}

fn prepare() -> impl FnMut(&mut Choices) {
    let (world, play, words) = second_slot();
    let (whole, played) = (|members| Crew { members, mode: Mode::Whole }, play.clone());
    let prove = move |it: &World| {
        let program = |link| it.clone().slot_program(link, played.clone(), words.clone(), Conduct::Honest);
        it.dealer.start(JOB, whole(nodes(0..3)), program)
    };
    let jobs = [
        job(&world, false, move |it| it.dealer.start(JOB, whole(nodes(0..5)), |link| it.clone().tape_program(link))),
        job(&world, false, prove.clone()),
        // The liar sends its parts in the clear, so that changes reach into them.
        job(&world, false, move |it| prove(it).tapping(nodes([0]))),
        job(&world, true, move |world| {
            world.dealer.start(JOB, Crew { members: NodeSet::ALL, mode: Mode::Vouched }, |mut link| {
                let (world, play, me) = (world.clone(), play.clone(), link.me());
                async move {
                    let parent = world.prss(me, play.parent.tape.as_ref().unwrap().job);
                    let (state_masks, pads) = (&state_masks(&world.circuit, &parent), &world.pads(me, 1));
                    let (state, packets, public) = (&play.parent.words, &play.packets, &play.public);
                    let inputs = Inputs { state: Some(state), state_masks, packets, pads, public, rerun: None };
                    Ok(qm_mpc::run(&mut link, &world.circuit, world.expand(me, &play.tape), inputs).await?.words)
                }
            })
        }),
    ];
    move |choices| choices.among(&jobs)(choices)
}

qm_fuzz::choices_target!(prepare, 256);
