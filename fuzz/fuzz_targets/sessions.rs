//! Crews at work, with two members who sign anything. The others finish right or not at all, and blame only those two.
#![no_main]

use std::collections::BTreeMap;
use std::fmt::Debug;

use qm_fuzz::toy::{nodes, second_slot};
use qm_fuzz::{Choices, bend, parts, rehash};
use qm_mpc::testing::{Envelope, Network};
use qm_mpc::{Crew, Fault, Inputs, JobId, Mode, state_masks};
use qm_primitives::NodeSet;
use qm_proof::testing::{Conduct, World};

const JOB: JobId = JobId(1000);

/// Returns the honest members' results. Each choice bends one of the `sent` messages that the corrupt send.
fn settle<T>(world: &World, mut network: Network<T>, sent: usize, choices: &mut Choices) -> Vec<Result<T, Fault>> {
    let (corrupt, mut count, mut plot) = (nodes([0, 4]), 0, BTreeMap::new());
    while choices.are_left() {
        let bytes = Vec::from_iter((0..24).map(|_| choices.below(256) as u8));
        plot.insert(choices.below(sent), bytes);
    }
    network.settle_with(|envelope| {
        count += usize::from(corrupt.contains(envelope.from));
        let Some(bytes) = plot.remove(&count.wrapping_sub(1)) else { return vec![envelope] };
        let choices = &mut Choices::new(&bytes);
        let (keeps_real, rehashes) = (choices.one_in(3), choices.one_in(2));
        let mut message = bend(&envelope.message, choices);
        for part in parts(&mut message).iter_mut().filter(|part| corrupt.contains(part.header.body.author)) {
            rehashes.then(|| rehash(part));
            part.sign_again(&world.venue, &world.dealer.identities[part.header.body.author.index()]);
        }
        let bent = Envelope { message, ..envelope };
        [bent].into_iter().chain(keeps_real.then_some(envelope)).collect()
    });
    network.sessions.retain(|node, _| !corrupt.contains(*node));
    assert!(
        network.evidence().iter().all(|it| corrupt.contains(it.accused().body.author)),
        "an honest node is accused"
    );
    assert!(world.accused.lock().unwrap().drain(..).all(|it| corrupt.contains(it.accused())));
    network.results().into_values().collect()
}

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
    let jobs = [
        job(&world, false, move |it| it.dealer.start(JOB, whole(nodes(0..5)), |link| it.clone().tape_program(link))),
        job(&world, false, move |it| {
            let program = |link| it.clone().slot_program(link, played.clone(), words.clone(), Conduct::Honest);
            it.dealer.start(JOB, whole(nodes(0..3)), program)
        }),
        job(&world, true, move |world| {
            world.dealer.start(JOB, Crew { members: NodeSet::ALL, mode: Mode::Vouched }, |mut link| {
                let (world, play, me) = (world.clone(), play.clone(), link.me());
                async move {
                    let parent = world.prss(me, play.parent.tape.as_ref().unwrap().job);
                    let (state_masks, pads) = (&state_masks(&world.circuit, &parent), &world.pads(me, 1));
                    let (state, packets, public) = (&play.parent.words, &play.packets, &play.public);
                    let inputs = Inputs { state, state_masks, packets, pads, public, rerun: None };
                    Ok(qm_mpc::run(&mut link, &world.circuit, world.expand(me, &play.tape), inputs).await?.words)
                }
            })
        }),
    ];
    move |choices| choices.among(&jobs)(choices)
}

qm_fuzz::choices_target!(prepare, 256);
