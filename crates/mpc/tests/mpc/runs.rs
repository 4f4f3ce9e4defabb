//! Runs among honest nodes, on good networks and bad.

use std::collections::BTreeMap;
use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_mpc::testing::{Dealer, Envelope};
use qm_mpc::*;
use qm_primitives::{Digest, NodeSet, Time, Word, encode};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::*;

#[test]
fn slots_follow_one_another_across_crews_and_epochs() {
    let mut world = World::new(700);
    for (crew, new_epoch) in [(ALL, false), (Crew::whole(nodes(&[2, 5, 6])), true), (Crew::whole(NodeSet::ALL), false)]
    {
        let mut network = world.start(crew);
        network.settle();
        let run = world.check_all(&mut network, crew.members);
        assert_eq!(RunWords::new(&world.circuit, run.words.rounds().to_vec()).as_ref(), Some(&run.words));
        world = world.next(&run, if new_epoch { Arc::new(Dealer::new(1, 701)) } else { world.dealer.clone() });
    }
}

#[test]
fn each_of_the_35_triples_can_finish() {
    let world = World::new(3);
    for triple in NodeSet::ALL.subsets(3) {
        let mut network = world.start(Crew::whole(triple));
        network.settle();
        world.check_all(&mut network, triple);
    }
}

#[test]
fn a_healthy_run_takes_one_hop_a_round_and_its_traffic_never_changes() {
    let traffic = |world: &World| {
        let (mut network, mut trace, mut parts) = (world.start(ALL), Vec::new(), 0);
        network.settle_with(|envelope| {
            assert!(matches!(envelope.message, Message::Part(..) | Message::Ahead(..)));
            parts += usize::from(header(&envelope).is_some());
            trace.push((envelope.arrives, envelope.from, envelope.to, encode(&envelope.message).len()));
            vec![envelope]
        });
        assert_eq!(network.now, Time(1000 * world.circuit.rounds as u64));
        assert_eq!(parts, 42 * world.circuit.rounds);
        (trace, world.check_all(&mut network, NodeSet::ALL))
    };
    let busy = World::new(5);
    let (trace, run) = traffic(&busy);
    let idle = World { inputs: vec![Word::ONE; 10], ..busy.next(&run, busy.dealer.clone()) };
    assert_eq!(trace, traffic(&idle).0);
}

#[test]
fn any_two_may_be_dead_and_cost_no_time() {
    let world = World::new(3);
    for dead in NodeSet::ALL.subsets(2) {
        let mut network = world.start(ALL);
        network.sessions.retain(|node, _| !dead.contains(*node));
        let mut last = Time(0);
        network.settle_with(|envelope| {
            last = last.max(envelope.arrives);
            vec![envelope]
        });
        world.check_all(&mut network, NodeSet::ALL - dead);
        assert_eq!(last, Time(1000 * world.circuit.rounds as u64), "{dead:?}");
    }
}

#[test]
fn three_dead_stop_a_vouched_run() {
    let (world, dead) = (World::new(3), nodes(&[0, 3, 4]));
    let mut network = world.start(ALL);
    network.sessions.retain(|node, _| !dead.contains(*node));
    network.settle();
    assert!(network.results().is_empty());
    assert!(network.sessions.values().all(|session| session.waiting_for() == dead && session.rounds() == 1));
}

/// Otherwise the two could demand a header that it has no way to sign, in every slot, and so cost it its bond.
#[test]
fn while_one_is_dead_two_cannot_keep_a_member_from_reaching_the_last_round() {
    let (world, dead, victim) = (World::new(3), node(0), node(3));
    for corrupt in (NodeSet::ALL - dead.into() - victim.into()).subsets(2) {
        let mut network = world.start(ALL);
        network.sessions.remove(&dead);
        let mut last_signed = (0, Time(0));
        network.settle_with(|envelope| {
            if let Some(header) = header(&envelope).filter(|it| it.author == victim && it.round > last_signed.0) {
                last_signed = (header.round, envelope.arrives);
            }
            if corrupt.contains(envelope.from) && envelope.to == victim { vec![] } else { vec![envelope] }
        });
        assert_eq!(last_signed.0 as usize, world.circuit.rounds - 1, "{corrupt:?}");
        assert!(last_signed.1 < Time(0) + 3 * Patience::default().late, "{corrupt:?} took {last_signed:?}");
        assert!(network.evidence().is_empty());
    }
}

/// Two liars put a false polynomial through the shares of two honest members, and sign for what follows from it. The
/// other honest members have gone on from the true words.
#[test]
fn four_headers_for_false_words_are_not_enough_whoever_has_gone_on() {
    let (world, victim, witness, liars) = (World::new(3), node(0), node(1), nodes(&[5, 6]));
    let mut network = world.dealer.start(RUN, ALL, |mut link| async move {
        let x = point(link.me());
        Ok([link.open(vec![x]).await?.words, link.open(vec![x]).await?.words])
    });
    let false_share = |node| point(node) + (point(node) - point(victim)) * (point(node) - point(witness));
    network.settle_with(|mut envelope| {
        let (from, to_victim) = (envelope.from, envelope.to == victim);
        let Some(part) = envelope.message.part_mut().filter(|_| to_victim) else { return vec![envelope] };
        if liars.contains(from) && part.header.body.round == 0 {
            part.header.body.hashes = hash_chunks(&[false_share(from)]);
            part.payload = Payload::Words(vec![false_share(from)].into());
        } else if from != witness && part.header.body.round == 0 {
            return vec![];
        } else if liars.contains(from) {
            let before = Digest::of("quillmark job", &(world.dealer.committee.venue, (RUN, ALL)));
            let false_word = point(victim) * point(witness);
            part.header.body.transcript = Digest::of("quillmark opened", &(before, hash_words(&[false_word])));
        }
        vec![envelope]
    });
    assert_eq!((network.sessions[&victim].rounds(), network.sessions[&witness].rounds()), (1, 2));
}

#[test]
fn two_that_are_almost_late_in_every_round_cost_no_time() {
    let (world, slow) = (World::new(3), nodes(&[1, 2]));
    let (mut network, mut last) = (world.start(ALL), Time(0));
    network.settle_with(|mut envelope| {
        if slow.contains(envelope.from) {
            envelope.arrives = envelope.arrives + Patience::default().late * 9 / 10;
        } else if !slow.contains(envelope.to) {
            last = last.max(envelope.arrives);
        }
        vec![envelope]
    });
    world.check_all(&mut network, NodeSet::ALL);
    assert_eq!(last, Time(1000 * world.circuit.rounds as u64));
}

/// Loses a quarter of all messages, doubles some, and delays each by up to 50 ms.
pub fn bad_network(seed: u64) -> impl FnMut(Envelope) -> Vec<Envelope> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    move |envelope| {
        let copies = [0, 1, 1, 2][rng.random_range(0..4)];
        let delayed =
            |_| Envelope { arrives: Time(envelope.arrives.0 + rng.random_range(0..50_000)), ..envelope.clone() };
        (0..copies).map(delayed).collect()
    }
}

#[test]
fn loss_doubling_and_reordering_cost_only_time() {
    let world = World::new(3);
    let five = Crew { members: nodes(&[0, 2, 3, 5, 6]), ..ALL };
    for (seed, crew) in
        (0..24).zip([ALL, five, Crew::whole(nodes(&[1, 2, 6])), Crew::whole(NodeSet::ALL)].into_iter().cycle())
    {
        let mut network = world.start(crew);
        network.settle_with(bad_network(seed));
        world.check_all(&mut network, crew.members);
        assert!(network.evidence().is_empty());
    }
}

#[test]
fn a_node_that_was_cut_off_catches_up_from_finished_sessions() {
    let world = World::new(3);
    let mut network = world.start(ALL);
    let is_cut =
        |envelope: &Envelope| envelope.arrives < Time(900_000) && [envelope.from, envelope.to].contains(&node(3));
    network.settle_with(|envelope| if is_cut(&envelope) { vec![] } else { vec![envelope] });
    world.check_all(&mut network, NodeSet::ALL);
    assert!(network.now < Time(1_100_000), "{:?}", network.now);
}

#[test]
fn a_node_with_a_corrupt_state_falls_out_of_step_and_is_not_convicted() {
    let world = World::new(3);
    let corrupt = World { state: vec![Word::ONE; 3].into(), ..world.clone() };
    let program = |link: Link| if link.me() == node(2) { corrupt.program(link) } else { world.program(link) };
    let mut network = world.dealer.start(RUN, ALL, program);
    network.settle();
    world.check_all(&mut network, NodeSet::ALL - nodes(&[2]));
    assert!(network.evidence().is_empty());
}

#[test]
fn a_run_that_is_given_its_state_late_signs_what_any_other_does() {
    let world = World::new(3);
    let signed = |follows| {
        let (mut network, mut headers) = (World { follows, ..world.clone() }.start(ALL), BTreeMap::new());
        let mut watch = |envelope: Envelope| {
            headers.extend(header(&envelope).map(|it| ((it.round, it.author), it.clone())));
            vec![envelope]
        };
        network.settle_with(&mut watch);
        for session in network.sessions.values_mut().filter(|_| follows) {
            assert_eq!(session.rounds() as usize, world.circuit.carry_round());
            session.give_state(world.state.clone());
        }
        network.settle_with(watch);
        world.check_all(&mut network, NodeSet::ALL);
        headers
    };
    assert!(world.circuit.carry_round() > 0 && signed(true) == signed(false));
}

#[test]
fn nodes_that_are_given_a_wrong_state_late_drop_out_and_are_not_convicted() {
    let world = World { follows: true, ..World::new(3) };
    let mut network = world.start(ALL);
    network.settle();
    let wrong = [world.state.len(), 1].map(|len| vec![Word::ONE; len].into());
    for (node, session) in &mut network.sessions {
        session.give_state(wrong.get(node.index()).unwrap_or(&world.state).clone());
    }
    network.settle();
    world.check_all(&mut network, NodeSet::ALL - nodes(&[0, 1]));
    assert!(network.evidence().is_empty());
}

#[test]
fn a_rerun_gives_the_same_words_or_stops_at_the_first_difference() {
    let (mut world, triple) = (World::new(3), nodes(&[0, 3, 5]));
    let mut network = world.start(ALL);
    network.settle();
    let first = world.check_all(&mut network, NodeSet::ALL);
    world.rerun = Some(first.digests);
    let mut network = world.dealer.start(JobId(9), Crew::whole(triple), |link| world.program(link));
    network.settle();
    assert_eq!(world.check_all(&mut network, triple).words, first.words);

    // A lie that both honest members are told alike would pass their confirmation.
    let (mut liar, mut last_rounds) = (Liar::default(), BTreeMap::new());
    let mut network =
        world.dealer.start(JobId(10), Crew::whole(triple), |link| world.program(link)).tapping(nodes(&[0]));
    network.settle_with(|mut envelope| {
        if envelope.from == node(0) && is_round(&envelope, 3) {
            liar.lie(&world.dealer, &mut envelope, Word::ONE);
        }
        last_rounds.extend(header(&envelope).map(|header| (header.author, header.round)));
        if let Message::Lock(_, ready, Locking::Shut(_)) = envelope.message {
            last_rounds.insert(envelope.from, ready + 1);
        }
        vec![envelope]
    });
    let results = network.results();
    assert!([3, 5].map(node).iter().all(|node| results[node].is_err() && last_rounds[node] == 3));
}
