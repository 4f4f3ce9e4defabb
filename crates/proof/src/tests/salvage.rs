//! A guarded proof that had its permit can be finished without its provers, and no other can.

use std::fmt::Debug;

use qm_mpc::testing::Network;
use qm_mpc::{Crew, Fault, Header, Inquiry, JobId, Kind, Link, Mode, Part, Session, Setup, Unproven, point};
use qm_primitives::{Digest, encode};

use super::showing::{false_opening, no_bit_turns_it_true, no_column_turns_it_true, turned_on};
use super::*;
use crate::{Holding, ProvedStock, Prover, Stock};

/// What is left of a guarded job whose members all fall silent when they have asked for the permit.
struct Abandoned {
    job: JobId,
    crew: Crew,
    /// The first member's.
    record: Vec<Part>,
    transcript: Digest,
    /// Those whom an inquiry must convict.
    liars: NodeSet,
}

fn abandon<T, F>(world: &World, members: NodeSet, program: impl Fn(Link) -> F) -> Abandoned
where
    T: Send + 'static,
    F: Future<Output = Result<T, Fault>> + Send + 'static,
{
    let (job, crew) = (world.next_job(), Crew::whole(members));
    let start = |me| (me, Session::new(Setup { guarded: true, ..world.dealer.setup(me, job, crew) }, &program));
    let mut sessions = Vec::from_iter(members.iter().map(start));
    while sessions[0].1.wants_permit().is_none() {
        for from in 0..sessions.len() {
            let author = sessions[from].0;
            for (to, message) in sessions[from].1.poll(Default::default()) {
                sessions.iter_mut().find(|(node, _)| *node == to).unwrap().1.receive(author, message);
            }
        }
    }
    Abandoned {
        job,
        crew,
        record: sessions[0].1.record(),
        transcript: sessions[0].1.wants_permit().unwrap(),
        liars: NodeSet::EMPTY,
    }
}

impl Abandoned {
    /// Five nodes play it again. Only node 0 has the record.
    fn settled_inquiry<T, F>(&self, world: &World, permit: Option<Digest>, program: impl Fn(Link) -> F) -> Network<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Fault>> + Send + 'static,
    {
        let (inquiry, inquirers) = (world.next_job(), Crew { members: nodes(&[0, 3, 4, 5, 6]), mode: Mode::Vouched });
        let mut network = Network::new(inquirers.members.iter().map(|me| {
            let record = if me.index() == 0 { self.record.clone() } else { Vec::new() };
            let failed = Some(Inquiry { job: self.job, crew: self.crew, record, permit });
            let setup = Setup { guarded: true, inquiry: failed, ..world.dealer.setup(me, inquiry, inquirers) };
            (me, Session::new(setup, &program))
        }));
        network.settle();
        network
    }

    /// What they all make of it.
    fn inquire<T, F>(&self, world: &World, permit: Option<Digest>, program: impl Fn(Link) -> F) -> Result<T, Fault>
    where
        T: Debug + PartialEq + Send + 'static,
        F: Future<Output = Result<T, Fault>> + Send + 'static,
    {
        let mut network = self.settled_inquiry(world, permit, program);
        let mut results = Vec::from_iter(network.results().into_values());
        assert_eq!(NodeSet::from_iter(network.evidence().iter().map(|it| it.accused().body.author)), self.liars);
        assert!(results.len() == 5 && results.windows(2).all(|pair| pair[0] == pair[1] || !self.liars.is_empty()));
        results.remove(0)
    }
}

#[test]
fn five_nodes_make_the_very_proof_that_was_permitted_and_none_that_was_not() {
    let world = world(SMALL);
    let ((_, play), provers) = (two_slots(&world), nodes(&[0, 1, 2]));
    let run = honest_run(&world, &play);
    let program = |link| world.clone().slot_program(link, play.clone(), run.clone(), Conduct::Honest);
    let abandoned = abandon(&world, provers, program);
    for permit in [None, Some(Digest::default())] {
        assert_eq!(abandoned.inquire(&world, permit, program), Err(Fault::Stopped));
    }

    let (job, proved) = (abandoned.job, abandoned.inquire(&world, Some(abandoned.transcript), program).unwrap());
    assert_eq!(world.work(job, provers, |_, link| program(link)), Ok(proved.clone()));
    assert_eq!(world.verify_slot(&play, &run.outcomes(), &Proving { job, provers, proved }), Ok(()));
}

#[test]
fn five_nodes_make_the_permitted_proof_for_a_join_or_convict_a_member_that_committed_to_something_else() {
    let world = world(SMALL);
    let (sheet, crew) = (world.make_sheet(nodes(&[0, 1, 2, 3, 4]), 0).unwrap(), nodes(&[0, 1, 2, 5, 6]));
    let join = |mut link: Link, liars: NodeSet| {
        let (world, sheet) = (world.clone(), sheet.clone());
        async move {
            let (me, setting) = (link.me(), world.setting());
            let accuse = |evidence| world.accused.lock().unwrap().push(evidence);
            let (prss, pads, made) = (world.prss(me, link.job()), world.pads(me, 0), world.prss(me, sheet.job));
            let mut prover = Prover { setting, link: &mut link, prss: &prss, accuse: &accuse, leaves: Vec::new() };
            let holding = Holding::Sheet(0, &pads, &made);
            let mut blocks = holding.blocks(&setting);
            // A wrong salt shows in no share.
            blocks[0].salts.iter_mut().for_each(|salt| *salt += Word::from_bool(liars.contains(me)));
            let (roots, argued) = prover.argue_join(holding, blocks, &sheet.proved.roots).await?;
            Ok(ProvedStock { roots, proof: encode(&prover.conclude(argued).await?) })
        }
    };
    let honest = |link| join(link, NodeSet::EMPTY);
    let abandoned = abandon(&world, crew, honest);
    let joined = abandoned.inquire(&world, Some(abandoned.transcript), honest).unwrap();
    let (earlier, setting) = (&sheet.proved.roots, world.setting());
    assert_eq!(
        setting.verify_join(Stock::Sheet(0), abandoned.job, crew, earlier, &joined.roots, &joined.proof),
        Ok(())
    );

    let abandoned = abandon(&world, crew, |link| join(link, nodes(&[5])));
    assert_eq!(abandoned.inquire(&world, None, honest), Err(Fault::Stopped));
    assert_eq!(*world.accused.lock().unwrap(), [], "no column is shown unless its opening was counted");
    assert_eq!(abandoned.inquire(&world, Some(abandoned.transcript), honest), Err(Fault::Spoilt(nodes(&[5]))));
    let (accused, committee) = (world.accused.lock().unwrap().clone(), &world.dealer.committee);
    let convicted = accused.iter().map(|evidence| evidence.verify(&SMALL, committee).map(NodeId::index));
    assert_eq!(Vec::from_iter(convicted), [Ok(5); 5]);

    let announced = abandoned.record.iter().filter(|part| part.header.body.kind == Kind::Announce);
    let paths = announced.rev().take(crew.len()).filter(|part| part.header.body.author.index() != 5);
    let false_charges = Vec::from_iter(paths.map(|part| turned_on(&false_opening(&accused[0]), part)));
    assert!(false_charges.iter().all(|charge| charge.verify(&SMALL, committee) == Err(Unproven::Innocent)));
    no_bit_turns_it_true(&world, &false_charges[0]);
    no_column_turns_it_true(&world, &false_charges[0], 2);
    assert!(accused[0].charge().contains("five nodes") && accused[0].witnesses().len() == 5);

    // The witnesses' shares count only if they follow from the very round in which the accused announced its paths.
    let mut other_round = false_opening(&accused[0]);
    other_round.salvage.as_mut().unwrap().0[0].round += 1;
    let mut other_paths = false_opening(&accused[0]);
    let header = Header { round: other_paths.header().round + 1, ..other_paths.header().clone() };
    other_paths.excerpt.header = world.dealer.identities[5].sign(&world.venue, header);
    assert_eq!([other_round, other_paths].map(|charge| charge.verify(&SMALL, committee)), [Err(Unproven::Place); 2]);
}

#[test]
fn two_liars_that_move_the_queries_are_convicted_and_no_other_column_is_opened() {
    let honest = world(SMALL);
    let ((_, play), provers) = (two_slots(&honest), nodes(&[0, 1, 2]));
    let run = honest_run(&honest, &play);
    let response = openings_in(&honest, |world| world.prove_slot(provers, &play, &run, Conduct::Honest)) - 1;
    let (mut lying, third) = (honest.clone(), point(provers.iter().next().unwrap()));
    // This changes neither the opened word nor the honest member's share.
    lying.wire = Arc::new(move |node, count, shares| {
        shares[0] += Word::from_bool(count == response) * point(node) * (point(node) - third);
    });
    let program =
        |world: &World, link| world.clone().slot_program(world.wired(link), play.clone(), run.clone(), Conduct::Honest);
    let abandoned = Abandoned { liars: nodes(&[1, 2]), ..abandon(&honest, provers, |link| program(&lying, link)) };
    let result = abandoned.inquire(&honest, Some(abandoned.transcript), |link| program(&honest, link));
    assert!(matches!(result, Err(Fault::Spoilt(_))), "{result:?}");
}

/// Those who finish a proof sign it, so they too must never be led to a false one.
#[test]
fn two_lying_inquirers_cannot_get_an_honest_one_to_finish_a_false_proof() {
    let honest = world(SMALL);
    let ((_, play), provers, liars) = (two_slots(&honest), nodes(&[0, 1, 2]), nodes(&[3, 6]));
    let run = honest_run(&honest, &play);
    let program =
        |world: &World, link| world.clone().slot_program(world.wired(link), play.clone(), run.clone(), Conduct::Honest);
    let abandoned = abandon(&honest, provers, |link| program(&honest, link));
    // The proof's own messages, then the columns, and then a lie that is never told.
    let columns = openings_in(&honest, |world| world.prove_slot(provers, &play, &run, Conduct::Honest));
    for message in 0..=columns + 1 {
        let lying = with_lie(&honest, liars, message);
        let mut network = abandoned.settled_inquiry(&honest, Some(abandoned.transcript), |link| program(&lying, link));
        let results = network.results().into_iter().filter(|&(node, _)| !liars.contains(node));
        let signed = Vec::from_iter(results.filter_map(|(_, result)| result.ok()));
        assert!(message <= columns || signed.len() == 3);
        for proved in signed {
            let proving = Proving { job: abandoned.job, provers, proved };
            assert_eq!(honest.verify_slot(&play, &run.outcomes(), &proving), Ok(()), "message {message}");
        }
    }
}
