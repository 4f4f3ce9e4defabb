//! A prover that lies is named, with evidence, and an honest one never is.

use std::collections::BTreeMap;
use std::sync::Mutex;

use qm_mpc::testing::Network;
use qm_mpc::{Crew, Fault, Inquiry, JobId, Link, Mode, Purpose, Session, Setup, Unproven, VoidTape, hash_words};
use qm_mpc::{interpolate, point};
use qm_primitives::{Words, encode};

use super::*;
use crate::claim::{KIT_ROWS, Reduced};
use crate::commitment::{Block, Opening, SALT, Shape};
use crate::evidence::{BrokenPledge, Pledge};
use crate::layout::Layout;
use crate::tag::BLINDER;
use crate::vector::{DEGREE, flatten};
use crate::{Evidence, Holding, Prover, Rejected, Stock, replay_tape};

/// Those whom the provers have accused, with evidence that verifies.
fn convicted(world: &World) -> NodeSet {
    let accused = std::mem::take(&mut *world.accused.lock().unwrap());
    assert!(accused.iter().all(|evidence| evidence.job() > JobId(0)), "each names its job");
    accused.iter().map(|evidence| evidence.verify(&world.params, &world.dealer.committee).unwrap()).collect()
}

fn broken_pledge(world: &World) -> BrokenPledge {
    let Evidence::Response(broken) = world.accused.lock().unwrap()[0].clone() else { panic!("another charge") };
    *broken
}

/// Makes a sheet in which `liars` commit to a wrong pad. Gives its roots, and its columns as the proof of a join.
async fn wrong_sheet(
    world: World,
    mut link: Link,
    liars: NodeSet,
    conduct: Conduct,
) -> Result<(crate::Roots, Vec<u8>), Fault> {
    let (prss, mut pads) = (world.prss(link.me(), link.job()), world.pads(link.me(), 0));
    pads[0] += Word::from_bool(liars.contains(link.me()));
    let (setting, job, accuse) = (world.setting(), link.job(), |evidence| world.accused.lock().unwrap().push(evidence));
    let mut prover = Prover { setting, link: &mut link, prss: &prss, accuse: &accuse, leaves: Vec::new() };
    let (made, mut argued) = prover.tag_sheet(0, Holding::Sheet(0, &pads, &prss).blocks(&setting)).await?;
    argued.instance = setting.join(Stock::Sheet(0), job, made.roots.makers(), &made.roots, &made.roots)?;
    argued.reduced = Reduced::without_rules(&argued.instance, &argued.kits);
    Ok((made.roots, encode(&conduct.conclude(&mut prover, argued).await?)))
}

/// Has every node respond with the share that nodes 0, 1 and 2 imply. They are polled first.
fn with_true_responses(world: &World) -> World {
    let (mut world, sent) = (world.clone(), Mutex::new(BTreeMap::new()));
    world.wire = Arc::new(move |node, _, shares| {
        let mut sent = sent.lock().unwrap();
        sent.insert(node, shares.to_vec());
        if node.index() > 2 {
            let first: Vec<_> = sent.iter().take(3).map(|(&node, shares)| (node, &shares[..])).collect();
            shares.copy_from_slice(&interpolate(&first, point(node)));
        }
    });
    world
}

#[test]
fn a_node_that_commits_to_a_wrong_share_is_convicted_however_it_responds() {
    let (world, liar) = (world(SMALL), nodes(&[6]));
    let mut network = world
        .dealer
        .start(JobId(1), Crew::whole(NodeSet::ALL), |link| wrong_sheet(world.clone(), link, liar, Conduct::Honest));
    network.settle();
    let making = replay_tape(SMALL, world.circuit.clone());
    let culprits =
        network.evidence().into_iter().map(|evidence| evidence.verify(&world.dealer.committee, &making).unwrap());
    assert_eq!(culprits.collect::<NodeSet>(), liar);

    let result = with_true_responses(&world)
        .work(JobId(2), NodeSet::ALL, |world, link| wrong_sheet(world, link, liar, Conduct::Honest));
    assert_eq!((result, convicted(&world)), (Err(Fault::Spoilt(liar)), liar));
}

#[test]
fn a_join_whose_commitments_do_not_agree_is_refused_even_if_all_collude() {
    let world = with_true_responses(&world(SMALL));
    for liars in [nodes(&[6]), nodes(&[4, 5, 6])] {
        let job = world.next_job();
        let (roots, proof) =
            world.work(job, NodeSet::ALL, |world, link| wrong_sheet(world, link, liars, Conduct::Persistent)).unwrap();
        let refusal = world.setting().verify_join(Stock::Sheet(0), job, NodeSet::ALL, &roots, &roots, &proof);
        assert_eq!(refusal, Err(Rejected::Consistency(liars.iter().next().unwrap())));
    }
}

#[test]
fn a_response_that_differs_from_its_own_columns_convicts_in_a_triple_and_a_true_one_never_does() {
    let honest = world(SMALL);
    let (_, play) = two_slots(&honest);
    let (run, liar) = (honest_run(&honest, &play), nodes(&[4]));
    let prove = |world: &World| world.prove_slot(nodes(&[1, 4, 6]), &play, &run, Conduct::Honest).map(drop);
    // The first word of a response is padding, so this lie passes the check of the sum.
    assert_eq!(prove(&with_lie(&honest, liar, openings_in(&honest, prove) - 1)), Err(Fault::Spoilt(liar)));
    let evidence = broken_pledge(&honest);
    assert_eq!(convicted(&honest), liar);

    let (committee, identity) = (&honest.dealer.committee, &honest.dealer.identities[4]);
    let mut response = evidence.response.to_vec();
    response[0] -= Word::ONE;
    let mut pledge = evidence.pledge.body.clone();
    pledge.response = hash_words(&response);
    let innocent =
        BrokenPledge { pledge: identity.sign(&committee.venue, pledge), response: response.into(), ..evidence.clone() };
    assert_eq!(innocent.verify(&SMALL, committee), Err(Unproven::Innocent));
    let bytes = encode(&innocent);
    for at in 0..bytes.len() {
        let mut framed = bytes.clone();
        framed[at] ^= 1 << (at / 4 % 8);
        assert!(
            !borsh::from_slice::<BrokenPledge>(&framed).is_ok_and(|framed| framed.verify(&SMALL, committee).is_ok()),
            "byte {at}"
        );
    }
    // A corrupt node may sign anything, and that must not upset whoever checks it.
    let empty = Pledge { blocks: Vec::new(), row_weights: hash_words(&[]), ..innocent.pledge.body.clone() };
    let (pledge, row_weights) = (identity.sign(&committee.venue, empty), Words::default());
    let absurd =
        BrokenPledge { pledge, row_weights, column: SMALL.columns() as u32, openings: Vec::new(), ..innocent.clone() };
    assert_eq!(absurd.verify(&SMALL, committee), Err(Unproven::Words));
    let other_weights =
        Words::from(flatten(crate::vector::elements(&innocent.row_weights).map(|weight| weight.double())));
    assert_eq!(BrokenPledge { row_weights: other_weights, ..innocent }.verify(&SMALL, committee), Err(Unproven::Words));
}

#[test]
fn an_inquiry_convicts_the_sender_of_any_wrong_message_of_a_slot_proof() {
    let honest = world(SMALL);
    let first = play(&honest, nodes(&[0, 1, 2, 4, 6]), 0, opening());
    let play = play(&honest, nodes(&[0, 1, 2, 4, 6]), 1, first.state_after(&honest_run(&honest, &first)));
    let (run, liar, crew) = (honest_run(&honest, &play), nodes(&[4]), Crew::whole(nodes(&[1, 4, 6])));
    let program =
        |world: &World, link| world.clone().slot_program(world.wired(link), play.clone(), run.clone(), Conduct::Honest);
    for message in 0..openings_in(&honest, |world| world.prove_slot(crew.members, &play, &run, Conduct::Honest)) {
        let (job, inquiry, world) = (honest.next_job(), honest.next_job(), with_lie(&honest, liar, message));
        let mut failed = honest.dealer.start(job, crew, |link| program(&world, link));
        failed.settle();
        // Nodes 3 and 5 never committed to the tape.
        let inquirers = Crew { members: nodes(&[0, 1, 2, 3, 5]), mode: Mode::Vouched };
        let mut network = Network::new(inquirers.members.iter().map(|me| {
            let record = failed.sessions.get(&me).map(Session::record).unwrap_or_default();
            let setup = Setup {
                inquiry: Some(Inquiry { job, crew, record, permit: None }),
                ..honest.dealer.setup(me, inquiry, inquirers)
            };
            (me, Session::new(setup, |link| program(&honest, link)))
        }));
        network.settle();
        let making = replay_tape(SMALL, honest.circuit.clone());
        let culprits =
            network.evidence().into_iter().map(|evidence| evidence.verify(&honest.dealer.committee, &making).unwrap());
        assert_eq!(culprits.collect::<NodeSet>(), liar, "message {message}");
    }
}

#[test]
fn a_void_tapes_seeds_convict_the_sender_of_any_wrong_message_of_degree_four_and_nobody_else() {
    let (honest, liar, crew) = (world(SMALL), nodes(&[3]), Crew::whole(nodes(&[0, 1, 2, 3, 4])));
    let (committee, making) = (&honest.dealer.committee, replay_tape(SMALL, honest.circuit.clone()));
    let messages = openings_in(&honest, |world| world.make_tape(crew.members));
    let verdicts = (0..=messages).map(|message| {
        let (job, world) = (honest.next_job(), with_lie(&honest, liar, message));
        let mut network = honest.dealer.start(job, crew, |link| world.clone().tape_program(world.wired(link)));
        network.settle();
        let void =
            VoidTape { crew, keys: honest.dealer.keys.clone(), seeds: honest.dealer.reveals(Purpose::Seed(job)) };
        let evidence =
            void.find_liars(committee, &network.sessions.values().next().unwrap().record(), &making).unwrap();
        evidence.iter().map(|evidence| evidence.verify(committee, &making).unwrap()).collect::<NodeSet>()
    });
    let verdicts: Vec<_> = verdicts.collect();
    // The last is the response, which has the outcome masks in it, and so does not follow from the seeds.
    assert_eq!(verdicts, [vec![liar; messages - 1], vec![NodeSet::EMPTY; 2]].concat());
}

/// The evidence against a prover of a slot, if all its words were zero.
fn blank_evidence(params: &Params, circuit: &qm_circuit::Circuit, like: &BrokenPledge) -> BrokenPledge {
    let Layout { masks, state, pads, words, .. } = Layout::of(circuit);
    let masks = masks + crate::Setting { venue: Default::default(), params: *params, circuit }.tape_pads();
    let secret = [masks, state + BLINDER, pads + BLINDER, state + BLINDER].map(|words| Shape::secret(params, words));
    let kit = Shape { rows: KIT_ROWS as u32, secret: true };
    let shapes = [&secret[..], &[kit], &[words, state, state].map(|words| Shape::public(params, words))].concat();
    let zeros = |len: usize| Words::from(vec![Word::ZERO; len]);
    let paths = Block::public(qm_mpc::Shares::zeros(1)).commit(params).open(params, &[0]).paths;
    let opening = |shape: &Shape| {
        let salts = zeros(if shape.secret { SALT } else { 0 });
        Opening { columns: zeros(shape.rows()), paths: paths.clone().salted(salts) }
    };
    let mut pledge = like.pledge.clone();
    pledge.body.blocks = shapes.iter().map(|&shape| (shape, Default::default())).collect();
    let (rows, openings) =
        (shapes.iter().map(|shape| shape.rows()).sum::<usize>(), shapes.iter().map(opening).collect());
    BrokenPledge {
        pledge,
        row_weights: zeros(DEGREE * rows),
        response: zeros(DEGREE * params.row()),
        column: 0,
        openings,
    }
}

/// A slot proof opens the most blocks. Real evidence from a small one shows that the blank has the right length.
#[test]
fn evidence_from_a_proof_is_under_a_megabyte_at_full_size() {
    let mut world = world(SMALL);
    let ((_, play), provers) = (two_slots(&world), nodes(&[0, 1, 2]));
    let run = honest_run(&world, &play);
    let response = openings_in(&world, |world| world.prove_slot(provers, &play, &run, Conduct::Honest)) - 1;
    world.wire =
        Arc::new(move |node, count, shares| shares[0] += Word::from_bool((node.index(), count) == (0, response)));
    world.prove_slot(provers, &play, &run, Conduct::Honest).unwrap_err();
    let real = broken_pledge(&world);
    assert_eq!(encode(&blank_evidence(&SMALL, &world.circuit, &real)).len(), encode(&real).len());

    let shape = qm_matching::Shape::for_peak(40_000, 120, 32, 500).unwrap();
    let circuit =
        qm_matching::Matching::new(shape, Default::default(), qm_market::Ladder::usual(32)).unwrap().circuit();
    let bytes = encode(&blank_evidence(&Params::secure(&circuit), &circuit, &real)).len();
    println!("{bytes} bytes");
    // The rest of an evidence file is one certificate.
    assert!(bytes < 990_000);
}
