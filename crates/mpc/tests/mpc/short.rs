//! Short corrections: nodes hold different slices of one tape.

use std::collections::BTreeMap;

use p3_field::PrimeCharacteristicRing;
use qm_mpc::testing::Envelope;
use qm_mpc::*;
use qm_primitives::{NodeId, NodeSet, Word, encode};

use crate::world::*;

/// Enough for the first and last rounds to go in slices.
const SENDERS: usize = 1500;

fn crews() -> [NodeSet; 3] {
    [NodeSet::ALL, nodes(&[0, 1, 3, 4, 5, 6]), nodes(&[1, 2, 4, 5, 6])]
}

/// What each node stores once `makers` have made the tape, and the others have fetched it.
fn stored(world: &World, makers: NodeSet) -> BTreeMap<NodeId, TapeWords> {
    let mut network = world.dealer.start_tape(&world.circuit, TAPE, makers);
    network.settle();
    let made = BTreeMap::from_iter(network.results().into_iter().map(|(node, words)| (node, words.unwrap())));
    let fetched = |node| made.values().next().unwrap().clone().only_for(node);
    NodeId::all().map(|node| (node, made.get(&node).cloned().unwrap_or_else(|| fetched(node)))).collect()
}

fn pool<'a>(words: impl IntoIterator<Item = &'a TapeWords>) -> TapeWords {
    words.into_iter().cloned().reduce(TapeWords::pooled_with).unwrap()
}

fn expand(world: &World, node: NodeId, words: &TapeWords) -> Result<Tape, Fault> {
    let outcomes = world.dealer.outcome_shares(node, &world.circuit, TAPE);
    Tape::expand(&world.circuit, &world.dealer.node(node).prss(TAPE), words.clone(), outcomes)
}

#[test]
fn all_seven_run_on_their_own_slices_of_a_tape_by_any_crew() {
    let world = World::new(SENDERS);
    for makers in crews() {
        let stored = stored(&world, makers);
        assert!(stored.values().all(|words| words.digest() == pool(stored.values()).digest()));
        let mut network = world
            .dealer
            .start(RUN, ALL, |link| World { tape: (TAPE, stored[&link.me()].clone()), ..world.clone() }.program(link));
        network.settle();
        world.check_all(&mut network, NodeSet::ALL);
        assert!(network.evidence().is_empty());
    }
}

#[test]
fn a_short_correction_goes_to_four_peers_and_is_held_by_five_makers() {
    let world = World::new(SENDERS);
    for makers in crews() {
        let (mut network, mut told) = (world.dealer.start_tape(&world.circuit, TAPE, makers), BTreeMap::new());
        network.settle_with(|envelope| {
            if let Message::Part(_, Part { header, payload: Payload::Words(words) }) = &envelope.message
                && header.body.kind == Kind::Slice
            {
                *told.entry(header.body.round).or_insert(0) += words.len();
            }
            vec![envelope]
        });
        let (stored, lists) = (stored(&world, makers), &world.tape.1.0);
        let (bits, products) = (lists[0].len(), lists.last().unwrap().len());
        assert!(products > CHUNK_WORDS);
        assert_eq!(told.pop_first().unwrap().1, (makers.len() - 1) * bits);
        assert_eq!(told.pop_last().unwrap().1, 4 * products);
        let held_by = |node| stored[&node].0.last().unwrap().to_vec().len();
        assert_eq!(makers.iter().map(held_by).sum::<usize>(), 5 * products);
        assert!((NodeSet::ALL - makers).iter().all(|node| held_by(node) == 0));
    }
}

/// So of five makers one may lose its disk while two withhold theirs.
#[test]
fn a_wiped_node_gets_its_slices_from_any_three_peers_and_from_any_one_of_five_makers() {
    let world = World::new(SENDERS);
    for makers in crews() {
        let stored = stored(&world, makers);
        for (&wiped, lost) in &stored {
            let others = NodeSet::ALL - wiped.into();
            let single = (makers & others).subsets(1).filter(|_| makers.len() == 5);
            for peers in others.subsets(3).chain(single) {
                let answers = Vec::from_iter(peers.iter().map(|peer| stored[&peer].clone().only_for(wiped)));
                assert!(pool(&answers) == *lost, "{wiped:?} from {peers:?}");
            }
        }
    }
}

#[test]
fn too_few_slices_are_refused_and_a_changed_word_or_name_changes_the_digest() {
    let world = World::new(SENDERS);
    let stored = stored(&world, NodeSet::ALL);
    let (own, anothers) = (&stored[&node(0)], &stored[&node(1)]);
    assert!(expand(&world, node(0), own).is_ok());
    assert!(!anothers.are_enough_for(node(0)) && expand(&world, node(0), anothers).is_err());

    let bytes = encode(own);
    assert!(borsh::from_slice::<TapeWords>(&bytes).unwrap() == *own);
    let bare = encode(&NodeId::all().fold(own.clone(), TapeWords::only_for));
    for (bytes, places) in [(&bytes, bytes.len() - 8..bytes.len()), (&bare, bare.len() - 80..bare.len())] {
        for at in places {
            let mut changed = bytes.clone();
            changed[at] ^= 1;
            assert!(!borsh::from_slice::<TapeWords>(&changed).is_ok_and(|it| it.digest() == own.digest()), "{at}");
        }
    }
}

/// Node 1 tells node 2 another word of its first short slice than it tells the rest.
#[test]
fn an_opener_that_tells_two_holders_different_words_stops_the_making_and_frames_neither() {
    let world = World::new(SENDERS);
    let (committee, making) = (&world.dealer.committee, making(&world.circuit));
    for (makers, signs_for_it) in [crews()[0], crews()[2]].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut network, mut lied_in, mut last_words) =
            (world.dealer.start_tape(&world.circuit, TAPE, makers), None, 0);
        network.settle_with(|mut envelope: Envelope| {
            let is_target = (envelope.from, envelope.to) == (node(1), node(2));
            if let Some(part) = envelope.message.part_mut()
                && let Payload::Words(words) = &part.payload
            {
                let Header { kind, round, .. } = part.header.body;
                last_words = last_words.max(round);
                if is_target && kind == Kind::Slice && round > 2 && !words.is_empty() && lied_in.is_none() {
                    let mut words = words.to_vec();
                    words[0] += Word::ONE;
                    if signs_for_it {
                        part.header.body.hashes = hash_chunks(&words);
                        part.sign_again(&committee.venue, &world.dealer.identities[1]);
                    }
                    (part.payload, lied_in) = (Payload::Words(words.into()), Some(round));
                }
            }
            vec![envelope]
        });
        assert_eq!(Some(last_words), lied_in, "a share has followed from the lie");
        let results = network.results();
        assert!(results.values().all(Result::is_err));
        assert!(results[&node(2)].as_ref().is_err_and(|fault| fault.suspects().contains(node(1))));

        let void = VoidTape {
            crew: Crew::whole(makers),
            keys: world.dealer.keys.clone(),
            seeds: world.dealer.reveals(Purpose::Seed(TAPE)),
        };
        let mut evidence = network.evidence();
        for holder in [node(2), node(4)] {
            evidence.extend(void.find_liars(committee, &network.sessions[&holder].record(), &making).unwrap());
        }
        assert_eq!(world.convicted(&evidence), if signs_for_it { nodes(&[1]) } else { NodeSet::EMPTY });
    }
}
