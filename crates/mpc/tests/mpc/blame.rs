//! Liars in runs, and attempts to frame honest nodes.

use std::collections::{BTreeMap, BTreeSet};

use p3_field::PrimeCharacteristicRing;
use qm_mpc::testing::{Envelope, Network, Wiretap};
use qm_mpc::*;
use qm_primitives::{Digest, NodeId, NodeSet, Signed, Time, Word, encode};

use crate::runs::bad_network;
use crate::world::*;

/// The transcripts on which honest nodes signed shares, by round. Two in one round would give away a secret.
#[derive(Default)]
struct Transcripts(BTreeMap<u32, BTreeSet<Digest>>, BTreeMap<(NodeId, NodeId), Wiretap>);

impl Transcripts {
    fn watch(&mut self, envelope: &Envelope, liars: NodeSet) {
        for message in self.1.entry((envelope.from, envelope.to)).or_default().pass(envelope.message.clone()) {
            let Message::Part(_, Part { header: Signed { body: header, .. }, .. }) = message else { continue };
            if header.kind != Kind::Shares || liars.contains(header.author) {
                continue;
            }
            let seen = self.0.entry(header.round).or_default();
            seen.insert(header.transcript);
            assert_eq!(seen.len(), 1, "two transcripts in round {}", header.round);
        }
    }
}

fn sign(world: &World, header: Header) -> Signed<Header> {
    world.dealer.identities[header.author.index()].sign(&world.dealer.committee.venue, header)
}

/// Runs a full crew in which `liars` add `error(receiver)` in every round from the second on.
fn with_liars(
    world: &World,
    liars: NodeSet,
    error: impl Fn(NodeId) -> Word,
    mut carry: impl FnMut(Envelope) -> Vec<Envelope>,
) -> Vec<Evidence> {
    let (mut network, mut liar, mut transcripts) = (world.start(ALL), Liar::in_run(world), Transcripts::default());
    network.settle_with(|mut envelope| {
        transcripts.watch(&envelope, liars);
        if liars.contains(envelope.from) && !is_round(&envelope, 0) {
            let error = error(envelope.to);
            liar.lie(&world.dealer, &mut envelope, error);
        }
        carry(envelope)
    });
    world.check_all(&mut network, NodeSet::ALL - liars);
    network.sessions.retain(|node, _| !liars.contains(*node));
    network.evidence()
}

#[test]
fn any_two_liars_change_nothing_and_are_both_convicted() {
    let world = World::new(3);
    for liars in NodeSet::ALL.subsets(2) {
        assert_eq!(world.convicted(&with_liars(&world, liars, |_| Word::ONE, |envelope| vec![envelope])), liars);
    }
}

#[test]
fn liars_who_tell_each_peer_something_else_are_convicted() {
    let world = World::new(3);
    for (seed, liars) in (0..).zip(NodeSet::ALL.subsets(2)) {
        let evidence = with_liars(&world, liars, |to| Word::from_usize(to.index() % 3), bad_network(seed));
        assert_eq!(world.convicted(&evidence), liars);
    }
}

#[test]
fn a_lie_that_comes_after_the_run_is_convicted_on_one_chunk() {
    let (world, liars) = (World::new(3000), nodes(&[4]));
    let late = |mut envelope: Envelope| {
        envelope.arrives = if liars.contains(envelope.from) { Time(5_000_000) } else { envelope.arrives };
        vec![envelope]
    };
    let evidence = with_liars(&world, liars, |_| Word::ONE, late);
    assert_eq!(world.convicted(&evidence), liars);
    assert!(evidence.iter().all(|evidence| encode(evidence).len() < 3 * 4 * CHUNK_WORDS + 3000));
}

#[test]
fn wrong_shares_under_a_right_header_are_asked_around_once() {
    let (world, liars) = (World::new(3), nodes(&[2, 3]));
    let mut network = world.start(ALL);
    network.settle_with(|mut envelope| {
        let asks_again = matches!(envelope.message, Message::Ask(_, 1.., Want::Shares));
        assert!(!asks_again || liars.contains(envelope.from), "{envelope:?}");
        if let Some(Part { payload: Payload::Words(words) | Payload::Fold(words), .. }) = envelope.message.part_mut()
            && liars.contains(envelope.from)
        {
            *words = words.iter().skip(envelope.from.index() % 2).map(|&word| word + Word::ONE).collect();
        }
        vec![envelope]
    });
    world.check_all(&mut network, NodeSet::ALL - liars);
    assert!(network.now < Time(50_000), "{:?}", network.now);
}

#[test]
fn hostile_sizes_and_places_stop_nobody() {
    let (world, liars) = (World::new(3), nodes(&[0, 4]));
    let changes: [fn(&mut Part); 12] = [
        |part| part.header.body.hashes.clear(),
        |part| part.header.body.hashes.push(Digest::default()),
        |part| part.header.body.hashes = vec![Digest::default(); 5000],
        |part| part.header.body.round = u32::MAX,
        |part| part.header.body.round += 500,
        |part| part.header.body.kind = Kind::Announce,
        |part| part.header.body.author = node(1),
        |part| part.header.body.job = TAPE,
        |part| part.payload = Payload::Words(vec![Word::ONE; 3 * CHUNK_WORDS].into()),
        |part| part.payload = Payload::Bytes(vec![0; 100].into()),
        |part| part.payload = Payload::Fold(vec![Word::ONE; 3 * CHUNK_WORDS].into()),
        |part| part.payload = Payload::Fold(Vec::new().into()),
    ];
    for (change, crew) in changes.iter().flat_map(|change| [(change, ALL), (change, Crew::whole(nodes(&[0, 1, 2])))]) {
        let mut network = world.start(crew).tapping(liars);
        network.settle_with(|mut envelope| {
            let from = envelope.from;
            let Some(part) = envelope.message.part_mut().filter(|_| liars.contains(from)) else {
                return vec![envelope];
            };
            change(part);
            part.sign_again(&world.dealer.committee.venue, &world.dealer.identities[from.index()]);
            let record = Message::Record(RUN, vec![part.clone(); 3]);
            let asks = [Want::Shares, Want::Follow, Want::Again].map(|want| Message::Ask(RUN, u32::MAX, want));
            let extras = asks.into_iter().chain([record]).map(|message| Envelope { message, ..envelope.clone() });
            extras.chain([envelope.clone()]).collect()
        });
        if crew == ALL {
            world.check_all(&mut network, NodeSet::ALL - liars);
        }
        network.results().values().flatten().for_each(|run| world.check(run));
        assert!(liars.covers(world.convicted(&network.evidence())));
    }
}

#[test]
fn asking_over_and_over_buys_one_answer() {
    let world = World::new(3);
    let mut network = world.start(ALL);
    network.settle();
    let (now, session) = (network.now, network.sessions.get_mut(&node(0)).unwrap());
    let mut ask = || {
        session.receive(node(5), Message::Ask(RUN, 0, Want::Again));
        session.poll(now).len()
    };
    assert_eq!([ask(), ask(), ask()], [world.circuit.rounds, 0, 0]);
}

#[test]
fn framing_fails() {
    let (world, liars) = (World::new(3), nodes(&[5, 6]));
    let mut headers = BTreeMap::new();
    let evidence = with_liars(
        &world,
        liars,
        |_| Word::ONE,
        |envelope| {
            if let Message::Part(_, Part { header, .. }) = &envelope.message {
                headers.insert((header.body.round, header.body.author), header.clone());
            }
            vec![envelope]
        },
    );
    let Evidence::WrongShare(real) = &evidence[0] else { panic!("{evidence:?}") };
    let verdict = |evidence: Evidence| evidence.verify(&world.dealer.committee, &making(&world.circuit));
    let altered = |change: &dyn Fn(&mut WrongShare)| {
        let mut wrong = real.clone();
        change(&mut wrong);
        verdict(Evidence::WrongShare(wrong))
    };
    let round = real.accused.body.round;
    let honest = |round: u32, index: usize| headers[&(round, node(index))].clone();

    // The liars stand as witnesses against node 4, with right shares and then with wrong ones.
    let basis = Vec::from_iter(real.witnesses.iter().zip(&real.shares).map(|(w, shares)| (w.body.author, &**shares)));
    let hashes = hash_chunks(&interpolate(&basis, point(node(5))));
    let truthful = sign(&world, Header { hashes, ..honest(round, 5).body });
    let against_four = |witness: Signed<Header>| {
        altered(&|wrong| (wrong.accused, wrong.witnesses[4]) = (honest(round, 4), witness.clone()))
    };
    assert_eq!(against_four(truthful.clone()), Err(Unproven::Innocent));
    assert_eq!(against_four(honest(round, 5)), Err(Unproven::Words));
    assert_eq!(against_four(honest(round, 3)), Err(Unproven::Witnesses));
    let other_round = altered(&|wrong| (wrong.accused, wrong.witnesses[4]) = (honest(round + 1, 4), truthful.clone()));
    assert_eq!(other_round, Err(Unproven::Place));
    assert_eq!(altered(&|wrong| wrong.accused.body.author = node(4)), Err(Unproven::Signature));
    assert_eq!(altered(&|wrong| wrong.chunk = u32::MAX), Err(Unproven::Words));
    assert_eq!(altered(&|wrong| wrong.shares = Default::default()), Err(Unproven::Words));
    assert_eq!(altered(&|wrong| wrong.shares[1] = wrong.shares[0].clone()), Err(Unproven::Words));

    let two = |first, second| verdict(Evidence::TwoHeaders(Box::new([first, second])));
    assert_eq!(two(honest(1, 0), honest(1, 0)), Err(Unproven::Innocent));
    assert_eq!(two(honest(1, 0), honest(2, 0)), Err(Unproven::Place));
    assert_eq!(two(honest(1, 5), honest(1, 0)), Err(Unproven::Place));
    assert_eq!(two(honest(round, 5), truthful), Ok(node(5)));

    let bytes = encode(&evidence[0]);
    for at in 0..bytes.len() {
        let mut bytes = bytes.clone();
        bytes[at] ^= 1;
        assert!(!borsh::from_slice(&bytes).is_ok_and(|evidence| verdict(evidence).is_ok()), "byte {at}");
    }
    let elsewhere = Committee { venue: Digest::default(), ..(*world.dealer.committee).clone() };
    assert_eq!(evidence[0].verify(&elsewhere, &making(&world.circuit)), Err(Unproven::Signature));
}

#[test]
fn a_liar_in_a_triple_cannot_split_it_onto_two_transcripts() {
    let (world, triple) = (World::new(3), nodes(&[0, 1, 2]));
    let (mut network, mut liar, mut transcripts) =
        (world.start(Crew::whole(triple)).tapping(nodes(&[0])), Liar::default(), Transcripts::default());
    let mut readies = BTreeMap::new();
    network.settle_with(|mut envelope| {
        transcripts.watch(&envelope, nodes(&[0]));
        if envelope.from == node(0) && is_round(&envelope, 3) {
            let error = Word::from_usize(envelope.to.index());
            liar.lie(&world.dealer, &mut envelope, error);
        }
        // It then agrees with each of them.
        let Some(ready) = header(&envelope).filter(|header| header.round == 4).cloned() else { return vec![envelope] };
        if envelope.from == node(0) || readies.insert(envelope.from, ()).is_some() {
            return if envelope.from == node(0) { vec![] } else { vec![envelope] };
        }
        let echo = Part { header: sign(&world, Header { author: node(0), ..ready }), payload: Payload::None };
        vec![Envelope { from: node(0), to: envelope.from, message: Message::Part(RUN, echo), ..envelope }, envelope]
    });
    assert_eq!(transcripts.0.keys().max(), Some(&3));
    assert!(network.results().values().all(|result| result.is_err()));
    assert_eq!(world.convicted(&network.evidence()), nodes(&[0]));
}

fn inquiry(world: &World, failed: Crew, records: &BTreeMap<NodeId, Vec<Part>>, members: NodeSet) -> Network<Run> {
    Network::new(members.iter().map(|me| {
        let inquiry = Some(Inquiry {
            job: RUN,
            crew: failed,
            record: records.get(&me).cloned().unwrap_or_default(),
            permit: None,
        });
        let setup = Setup { inquiry, ..world.dealer.setup(me, JobId(3), Crew { members, ..ALL }) };
        (me, Session::new(setup, |link| world.program(link)))
    }))
}

/// Node 0 tells both others the same lie in round `at`, and then signs whatever they sign.
fn spoilt_run(world: &World, crew: Crew, at: u32, transcripts: &mut Transcripts) -> BTreeMap<NodeId, Vec<Part>> {
    let (mut network, mut liar) = (world.start(crew).tapping(nodes(&[0])), Liar::default());
    network.settle_with(|mut envelope| {
        transcripts.watch(&envelope, nodes(&[0]));
        liar.watch(&envelope);
        let Some(sent) = header(&envelope).cloned() else {
            return Vec::from_iter(
                matches!(envelope.message, Message::Ahead(..) | Message::Lock(..)).then_some(envelope),
            );
        };
        if envelope.from == node(0) {
            if sent.round == at {
                liar.lie(&world.dealer, &mut envelope, Word::ONE);
            }
            return if sent.round > at { vec![] } else { vec![envelope] };
        }
        if sent.round != at + 1 {
            return vec![envelope];
        }
        let echo = Part { header: sign(world, Header { author: node(0), ..sent }), payload: Payload::None };
        vec![Envelope { from: node(0), message: Message::Part(RUN, echo), ..envelope }, envelope]
    });
    [1, 2].map(|index| (node(index), network.sessions[&node(index)].record())).into()
}

#[test]
fn an_inquiry_convicts_the_liar_in_a_triple_and_goes_no_further() {
    let (world, crew) = (World::new(3), Crew::whole(nodes(&[0, 1, 2])));
    for (at, members) in
        [(1, NodeSet::ALL), (5, nodes(&[2, 3, 4, 5, 6])), (2 * world.circuit.rounds as u32 - 1, NodeSet::ALL)]
    {
        // The honest two go on from the wrong word, so the inquiry must not go on from the right one.
        let mut transcripts = Transcripts::default();
        let records = spoilt_run(&world, crew, at, &mut transcripts);
        let (mut network, mut carry) = (inquiry(&world, crew, &records, members), bad_network(at.into()));
        network.sessions.remove(&node(0));
        network.settle_with(|envelope| {
            transcripts.watch(&envelope, nodes(&[0]));
            assert!(header(&envelope).is_none_or(|header| header.round <= at));
            carry(envelope)
        });
        assert_eq!(world.convicted(&network.evidence()), nodes(&[0]));
        assert_eq!(network.results().values().filter(|result| result.is_err()).count(), network.sessions.len());
    }
}

/// Four witnesses are too few, so the run only stalls.
#[test]
fn an_inquiry_with_a_sixth_node_convicts_the_liar_in_a_vouched_crew_of_five() {
    let (world, crew) = (World::new(3), Crew { members: nodes(&[0, 1, 2, 3, 4]), ..ALL });
    let (mut network, mut liar, mut transcripts) = (world.start(crew), Liar::in_run(&world), Transcripts::default());
    let mut carry = |mut envelope: Envelope| {
        transcripts.watch(&envelope, nodes(&[0]));
        if envelope.from == node(0) && is_round(&envelope, 1) {
            liar.lie(&world.dealer, &mut envelope, Word::ONE);
        }
        vec![envelope]
    };
    network.settle_with(&mut carry);
    network.sessions.remove(&node(0));
    network.sessions.values_mut().for_each(Session::stop);
    assert!(network.results().values().all(|result| matches!(result, Err(Fault::Spoilt(_)))));
    assert!(network.evidence().is_empty());

    let records = network.sessions.iter().map(|(&node, session)| (node, session.record())).collect();
    let mut network = inquiry(&world, crew, &records, nodes(&[1, 2, 3, 4, 6]));
    network.settle_with(carry);
    assert_eq!(world.convicted(&network.evidence()), nodes(&[0]));
}

#[test]
fn an_inquiry_into_an_honest_run_convicts_nobody_and_one_with_no_record_sends_no_share() {
    let (world, crew) = (World::new(3), Crew::whole(nodes(&[0, 1, 2])));
    let mut network = world.start(crew);
    network.settle();
    let records = [(node(1), network.sessions[&node(1)].record())].into();
    let mut network = inquiry(&world, crew, &records, NodeSet::ALL);
    network.settle();
    world.check_all(&mut network, NodeSet::ALL);
    assert!(network.evidence().is_empty());

    inquiry(&world, crew, &BTreeMap::new(), NodeSet::ALL).settle_with(|envelope| {
        assert!(header(&envelope).is_none());
        vec![envelope]
    });
}

#[test]
fn a_withheld_header_can_be_demanded_and_a_wrong_answer_convicts() {
    let world = World::new(3);
    let committee = &world.dealer.committee;
    for (crew, silent_from) in [(ALL, 2), (Crew::whole(nodes(&[0, 1, 2])), 3)] {
        let mut network = world.start(crew).tapping(nodes(&[0]));
        let is_withheld =
            |e: &Envelope| e.from == node(0) && header(e).is_some_and(|header| header.round >= silent_from);
        network.settle_with(|envelope| if is_withheld(&envelope) { vec![] } else { vec![envelope] });
        let demand = network.sessions.get_mut(&node(1)).unwrap().demand().unwrap();
        let owed = demand.verify(committee, crew).unwrap();
        assert_eq!((demand.accused, owed.job, owed.round), (nodes(&[0]), RUN, silent_from));

        let answer = network.sessions.get_mut(&node(0)).unwrap().answer(&demand).unwrap();
        assert_eq!(owed.verify_answer(committee, &answer), Ok(node(0)));
        let elsewhere = sign(&world, Header { transcript: Digest::default(), ..answer.body.clone() });
        assert_eq!(owed.verify_answer(committee, &elsewhere), Err(Unproven::Place));
        if crew == ALL {
            let wrong = sign(&world, Header { hashes: vec![Digest::default()], ..answer.body });
            network.sessions.get_mut(&node(1)).unwrap().overhear(wrong);
            assert_eq!(world.convicted(&network.evidence()), nodes(&[0]));
        }
    }
}

#[test]
fn two_liars_cannot_demand_what_an_honest_node_cannot_give() {
    let (world, triple) = (World::new(3), Crew::whole(nodes(&[0, 1, 2])));
    let committee = &world.dealer.committee;
    let invented =
        |kind, author| Header { job: RUN, round: 90, author, transcript: Digest::default(), kind, hashes: vec![] };
    for (crew, kind, copies) in [(ALL, Kind::Shares, 5), (triple, Kind::Ready, 2), (triple, Kind::Ready, 3)] {
        let headers = (0..copies).map(|i| sign(&world, invented(kind, node(1 + i % 2)))).collect();
        assert_eq!(Demand { accused: nodes(&[0]), headers }.verify(committee, crew), Err(Unproven::Witnesses));
    }

    // They keep back their own readiness, and show it only in the demand, after the job has been given up.
    let (mut network, mut headers) = (world.start(triple), BTreeMap::new());
    network.settle_with(|envelope| {
        if let Message::Part(_, part) = &envelope.message
            && is_round(&envelope, 2)
        {
            headers.insert(envelope.from, part.header.clone());
            return vec![];
        }
        vec![envelope]
    });
    let demand = Demand { accused: nodes(&[0]), headers: headers.into_values().collect() };
    let session = network.sessions.get_mut(&node(0)).unwrap();
    session.stop();
    let answer = session.answer(&demand).unwrap();
    assert_eq!(demand.verify(committee, triple).unwrap().verify_answer(committee, &answer), Ok(node(0)));
}
