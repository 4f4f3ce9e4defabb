//! Making tapes: rare words, liars, and what the seeds give away.

use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Source, TensorId};
use qm_mpc::testing::{Dealer, Network};
use qm_mpc::*;
use qm_primitives::{MODULUS, NodeId, NodeSet, Word, encode};

use crate::runs::bad_network;
use crate::world::*;

const VOID: JobId = JobId(7);

fn void(dealer: &Dealer, members: NodeSet) -> VoidTape {
    VoidTape { crew: Crew::whole(members), keys: dealer.keys.clone(), seeds: dealer.reveals(Purpose::Seed(VOID)) }
}

#[test]
fn every_crew_makes_the_same_tape_on_a_bad_network() {
    let world = World::new(500);
    assert!(world.tape.1.0.iter().any(|words| words.len() > 2 * CHUNK_WORDS));
    for (seed, members) in (0..).zip([NodeSet::ALL, nodes(&[0, 1, 3, 4, 5, 6]), nodes(&[1, 2, 4, 5, 6])]) {
        let mut network = world.dealer.start_tape(&world.circuit, TAPE, members);
        network.settle_with(bad_network(seed));
        let held = Vec::from_iter(network.results().into_values().map(Result::unwrap));
        assert_eq!(Vec::from_iter(held.iter().map(TapeWords::digest)), vec![held[0].digest(); members.len()]);
        let words = |tape: &TapeWords| Vec::from_iter(tape.0.iter().map(Sliced::to_vec));
        assert!(words(&held.into_iter().reduce(TapeWords::pooled_with).unwrap()) == words(&world.tape.1));
    }
}

#[test]
fn four_cannot_make_a_tape_and_words_of_another_shape_are_refused() {
    let world = World::new(3);
    let mut network = world.dealer.start_tape(&world.circuit, TAPE, nodes(&[0, 1, 2, 3]));
    network.settle_with(|_| panic!("nothing may be sent"));
    assert!(network.results().values().all(|result| matches!(result, Err(Fault::Unfit(_)))));
    let (prss, outcomes) = (world.dealer.node(node(0)).prss(TAPE), OutcomeShares::zeros(&world.circuit));
    assert!(Tape::expand(&world.circuit, &prss, World::new(4).tape.1, outcomes).is_err());
}

#[test]
fn a_makers_own_tape_is_the_same_as_an_expanded_one() {
    let World { dealer, circuit, tape: (_, words), .. } = World::new(3);
    let made = || {
        let mut network = dealer.start(TAPE, Crew::whole(NodeSet::ALL), |mut link| {
            let (circuit, prss) = (circuit.clone(), dealer.node(link.me()).prss(TAPE));
            let outcomes = dealer.outcome_shares(link.me(), &circuit, TAPE);
            async move { make_tape(&mut link, &circuit, &prss, outcomes).await }
        });
        network.settle();
        network.results().remove(&node(0)).unwrap().unwrap()
    };
    let contents = |tape: Tape| {
        let (shares, ids) = (tape.shares(), (0..circuit.tensors.len()).map(TensorId));
        let lists = ids.flat_map(|id| [shares.mask(id), shares.product(id)]).chain([shares.blinders()]);
        (shares.name(), shares.words().clone(), Vec::from_iter(lists.map(<[_]>::to_vec)))
    };
    let expanded = dealer.expand(node(0), &circuit, TAPE, &words);
    assert!(contents(made()) == contents(expanded));
    let claimed = made().with_claim(vec![Word::ONE].into()).into_shares();
    assert_eq!(claimed.digest(), claimed.words().digest());
}

/// Makers report the first, and a node that fetches the tape checks it by the second.
#[test]
fn a_tapes_shares_and_its_words_have_one_digest_with_a_claim_and_without() {
    let World { dealer, circuit, tape: (_, words), .. } = World::new(3);
    let (expand, mut digests) = (|words: &_| dealer.expand(node(0), &circuit, TAPE, words), vec![words.digest()]);
    assert_eq!(expand(&words).shares().digest(), words.digest());
    for claim in [vec![], vec![Word::ZERO], vec![Word::ONE]] {
        let mut stored = words.clone();
        stored.0.push(claim.clone().into());
        let digest = stored.digest();
        assert_eq!(
            [expand(&words).with_claim(claim.into()), expand(&stored)].map(|it| it.shares().digest()),
            [digest; 2]
        );
        assert!(!digests.contains(&digest), "the claim is not in it");
        digests.push(digest);
    }
}

/// Keys with which the secrets of every stream of this label are all `secret`.
fn forcing(name: &'static str, secret: Word, tensors: Vec<u64>) -> Dealer {
    let tweak =
        move |pair: Pair, stream, _, word| match stream {
            Stream::Random(_, Label(label, tensor)) if label == name && tensors.contains(&tensor) => {
                if pair.index() == 0 { secret } else { Word::ZERO }
            }
            _ => word,
        };
    Dealer::with_tweak(0, 4, Arc::new(tweak))
}

fn tensors(world: &World, test: fn(&Source) -> bool) -> Vec<u64> {
    (0..).zip(&world.circuit.tensors).filter(|(_, tensor)| test(&tensor.source)).map(|(t, _)| t).collect()
}

#[test]
fn a_zero_square_or_unit_ends_the_making_and_blames_nobody() {
    let world = World::new(3);
    let (bits, units) =
        (tensors(&world, |s| matches!(s, Source::Bits)), tensors(&world, |s| matches!(s, Source::Units)));
    for (name, tensors) in [("mask", bits), ("mask", units.clone()), ("inverse", units)] {
        let mut network = forcing(name, Word::ZERO, tensors).start_tape(&world.circuit, TAPE, NodeSet::ALL);
        network.settle();
        assert_eq!(Vec::from_iter(network.results().into_values()), vec![Err(Fault::Unlucky); 7]);
        assert!(network.evidence().is_empty() && network.sessions.values_mut().all(|s| s.demand().is_none()));
    }
}

#[test]
fn masks_of_zero_and_bits_that_are_all_alike_give_right_answers() {
    let world = World::new(3);
    let (bits, gates) =
        (tensors(&world, |s| matches!(s, Source::Bits)), tensors(&world, |s| matches!(s, Source::Gate(_))));
    let top = Word::new(MODULUS - 1);
    for (secret, tensors) in [(Word::ONE, &bits), (top, &bits), (Word::ZERO, &gates), (top, &gates)] {
        let world = World::with(forcing("mask", secret, tensors.clone()), 3);
        let mut network = world.start(ALL);
        network.settle();
        world.check_all(&mut network, NodeSet::ALL);
        assert!(network.evidence().is_empty());
    }
}

#[test]
fn bits_are_bits_and_about_half_are_ones() {
    let world = World::new(100);
    let tapes =
        Vec::from_iter(NodeId::all().map(|node| world.dealer.expand(node, &world.circuit, TAPE, &world.tape.1)));
    let masks = |t| world.dealer.reconstruct(|node| tapes[node.index()].shares().mask(TensorId(t as usize)).to_vec());
    let masks = Vec::from_iter(tensors(&world, |s| matches!(s, Source::Bits)).into_iter().flat_map(masks));
    let count = |mask| masks.iter().filter(|&&other| other == mask).count();
    assert_eq!(count(Word::ZERO) + count(Word::NEG_ONE), masks.len());
    assert!(count(Word::ZERO).abs_diff(masks.len() / 2) < 2 * masks.len().isqrt());
}

/// A making in which node 1 spoils round `at`. In a sliced round it need only spoil node 6's slice.
fn spoilt_making(world: &World, members: NodeSet, at: u32) -> Network<TapeWords> {
    let mut network = world.dealer.start_tape(&world.circuit, VOID, members);
    let mut held = Vec::new();
    network.settle_with(|envelope| {
        if envelope.from != node(1) || !is_round(&envelope, at) || held.len() == members.len() - 1 {
            return if envelope.from == node(1) && is_round(&envelope, at) { vec![] } else { vec![envelope] };
        }
        held.push(envelope);
        if held.len() < members.len() - 1 {
            return vec![];
        }
        let mut sent = held.clone();
        let last = sent.iter_mut().find(|envelope| envelope.to == node(6)).unwrap().message.part_mut().unwrap();
        let Payload::Words(words) = &last.payload else { panic!("no words") };
        let (honest, mut words) = (words.clone(), words.to_vec());
        *words.last_mut().unwrap() += Word::ONE;
        *last.header.body.hashes.last_mut().unwrap() = *hash_chunks(&words).last().unwrap();
        last.sign_again(&world.dealer.committee.venue, &world.dealer.identities[1]);
        let header = last.header.clone();
        for part in sent.iter_mut().filter_map(|envelope| envelope.message.part_mut()) {
            part.header = header.clone();
            if part.payload == Payload::Words(honest.clone()) {
                part.payload = Payload::Words(words.clone().into());
            }
        }
        sent
    });
    network
}

#[test]
fn the_seeds_convict_whoever_spoilt_a_tape_and_nobody_that_it_misled() {
    let world = World::new(1500);
    let (committee, making) = (&world.dealer.committee, making(&world.circuit));
    let five = nodes(&[1, 2, 3, 5, 6]);
    let mut kinds = Vec::new();
    for (members, at) in [(five, 1), (five, 2), (NodeSet::ALL, 1), (five, 4)] {
        let network = spoilt_making(&world, members, at);
        let record = network.sessions[&node(6)].record();
        let evidence = void(&world.dealer, members).find_liars(committee, &record, &making).unwrap();
        assert_eq!(world.convicted(&evidence), nodes(&[1]));
        assert!(encode(&evidence).len() < 10_000);
        kinds.push(evidence[0].accused().body.kind);

        let Evidence::WrongTape(real) = &evidence[0] else { panic!("{evidence:?}") };
        let is_near = |header: &Header| header.author == node(6) && header.round.abs_diff(at + 1) <= 1;
        for part in record.iter().filter(|part| is_near(&part.header.body)) {
            let framed = Evidence::WrongTape(Box::new(WrongTape { accused: part.header.clone(), ..*real.clone() }));
            assert_eq!(framed.verify(committee, &making), Err(Unproven::Innocent));
        }
    }
    assert!(kinds.contains(&Kind::Products) && kinds.contains(&Kind::Slice));
}

#[test]
fn seven_makers_name_a_single_liar_at_once() {
    let mut network = spoilt_making(&World::new(1500), NodeSet::ALL, 1);
    assert_eq!(network.results()[&node(6)], Err(Fault::Spoilt(nodes(&[1]))));
}

/// A crew opens a chunk of zeros for each member. Each of the `liars` adds one to its last share, which is node 6's to open.
fn opening_zeros(members: NodeSet, liars: NodeSet) -> Network<bool> {
    let dealer = Dealer::new(1, 0);
    dealer.start(VOID, Crew::whole(members), |mut link| {
        let mut shares = dealer.node(link.me()).prss(VOID).zero(Label("test", 0), members.len() * CHUNK_WORDS);
        *shares.last_mut().unwrap() += Word::from_bool(liars.contains(link.me()));
        async move { Ok(link.open_products(shares.into_vec()).await?.iter().all(|&word| word == Word::ZERO)) }
    })
}

#[test]
fn a_slices_opener_is_sent_only_the_four_shares_that_it_lacks() {
    let (mut network, mut words) = (opening_zeros(NodeSet::ALL, NodeSet::EMPTY), 0);
    network.settle_with(|envelope| {
        if let Message::Part(_, Part { header, payload: Payload::Words(shares) }) = &envelope.message
            && header.body.kind == Kind::Products
        {
            words += shares.len();
        }
        vec![envelope]
    });
    assert_eq!(Vec::from_iter(network.results().into_values()), [Ok(true); 7]);
    assert_eq!(words, 7 * 4 * CHUNK_WORDS);
}

#[test]
fn a_wrong_share_is_seen_among_six_and_traced_among_seven_whether_or_not_it_is_sent() {
    for liar in (0..6).map(node).map(NodeSet::from) {
        let absent = (NodeSet::ALL - liar).iter().next().unwrap();
        let six = NodeSet::ALL - absent.into();
        for (members, suspects) in [(NodeSet::ALL, liar), (six, six - node(6).into())] {
            let mut network = opening_zeros(members, liar);
            network.settle();
            assert_eq!(network.results()[&node(6)], Err(Fault::Spoilt(suspects)));
        }
    }
}

#[test]
fn any_two_liars_spoil_an_opening_even_if_they_answer_no_call() {
    for liars in nodes(&[0, 1, 2, 3, 4, 5]).subsets(2) {
        let mut network = opening_zeros(NodeSet::ALL, liars);
        let is_heard =
            |it: &qm_mpc::testing::Envelope| !(liars.contains(it.to) && matches!(it.message, Message::Ask(..)));
        network.settle_with(|envelope| Vec::from_iter(Some(envelope).filter(is_heard)));
        assert_eq!(network.results()[&node(6)], Err(Fault::Spoilt(NodeSet::ALL - node(6).into())), "{liars:?}");
    }
}

#[test]
fn false_seeds_keys_or_crews_frame_no_maker() {
    let (world, other) = (World::new(3), Dealer::new(1, 1));
    let (committee, making) = (&world.dealer.committee, making(&world.circuit));
    let mut network = world.dealer.start_tape(&world.circuit, VOID, NodeSet::ALL);
    network.settle();
    let (record, tape) = (network.sessions[&node(0)].record(), void(&world.dealer, NodeSet::ALL));
    assert_eq!(tape.find_liars(committee, &record, &making), Ok(vec![]));

    let accused = &record.iter().find(|part| part.header.body.kind == Kind::Products).unwrap().header;
    let verdict = |tape| {
        Evidence::WrongTape(Box::new(WrongTape { accused: accused.clone(), tape, announced: vec![] }))
            .verify(committee, &making)
    };
    assert_eq!(verdict(tape.clone()), Err(Unproven::Innocent));
    assert_eq!(verdict(void(&other, NodeSet::ALL)), Err(Unproven::Innocent));
    for members in [NodeSet::EMPTY, nodes(&[0]), nodes(&[0, 1, 2, 3, 4])] {
        assert_eq!(verdict(void(&world.dealer, members)), Err(Unproven::Innocent));
    }
    for purpose in [Purpose::Seed(TAPE), Purpose::Nonce(VOID)] {
        assert_eq!(verdict(VoidTape { seeds: world.dealer.reveals(purpose), ..tape.clone() }), Err(Unproven::Seeds));
    }
}

/// Why a used tape's seeds must never be revealed, and that nothing else which is revealed stands in for them.
#[test]
fn only_a_tapes_own_seeds_unmask_its_state() {
    let world = World::new(3);
    let mut network = world.start(ALL);
    network.settle();
    let state = world.check_all(&mut network, NodeSet::ALL).words.state();
    let unmask = |purpose| -> Option<Vec<Word>> {
        let revealed = world.dealer.revealed(purpose);
        let prss: Vec<_> =
            NodeId::all().map(|node| Prss::from_seeds(node, &world.dealer.keys, &revealed)).collect::<Option<_>>()?;
        let masks = world.dealer.reconstruct(|node| state_masks(&world.circuit, &prss[node.index()]).into_vec());
        Some(world.circuit.state_values(&state, &masks))
    };
    let balances = qm_circuit::toy::expected(&world.weights, &world.inputs, &world.balances).0;
    assert_eq!(unmask(Purpose::Seed(TAPE)), Some(balances.clone()));
    assert!(unmask(Purpose::Seed(VOID)).unwrap().iter().zip(&balances).all(|(a, b)| a != b));
    assert_eq!(unmask(Purpose::Nonce(TAPE)), None);
    let values = |purpose| encode(&world.dealer.reveals(purpose)[0])[8..40].to_vec();
    assert_ne!(values(Purpose::Nonce(TAPE)), values(Purpose::Seed(TAPE)));
    assert_ne!(values(Purpose::Lottery(TAPE.0)), values(Purpose::Seed(TAPE)));
}
