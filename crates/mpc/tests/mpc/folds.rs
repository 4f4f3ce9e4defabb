//! Rounds that any four peers' folds finish, and that are partly sent ahead.

use std::time::Duration;

use p3_field::PrimeCharacteristicRing;
use qm_mpc::testing::{Dealer, Envelope, Network};
use qm_mpc::*;
use qm_primitives::{NodeId, NodeSet, Time, Word, Words};

/// Long rounds and short, none a whole number of chunks.
const LENGTHS: [usize; 5] = [9 * CHUNK_WORDS + 5, 7, 10 * CHUNK_WORDS + 1, 8 * CHUNK_WORDS + 9, 3];

fn words(round: usize) -> Words {
    (0..LENGTHS[round]).map(|i| Word::from_usize(i + round)).collect()
}

/// In which round how many words of which later round are known: all of one round, and part of another.
const AHEAD: [(usize, usize, usize); 3] = [(0, 2, CHUNK_WORDS + 3), (1, 2, LENGTHS[2]), (1, 3, 5 * CHUNK_WORDS - 1)];

fn start(dealer: &Dealer, members: NodeSet) -> Network<Vec<Words>> {
    dealer.start(JobId(1), Crew { members, mode: Mode::Vouched }, |mut link| async move {
        let (x, mut opened) = (point(link.me()), Vec::new());
        let shares = |round| Vec::from_iter(words(round).iter().map(|&w| w + x * (w + Word::TWO + x * w * w)));
        for round in 0..LENGTHS.len() {
            link.offer(shares(round)).await?;
            for (_, later, known) in AHEAD.into_iter().filter(|ahead| ahead.0 == round) {
                link.send_ahead((later - round) as u32, &shares(later)[..known]);
            }
            opened.push(link.opening().await?.words);
        }
        Ok(opened)
    })
}

#[track_caller]
fn opens_right(honest: NodeSet, carry: impl FnMut(Envelope) -> Vec<Envelope>) -> Duration {
    crew_opens_right(NodeSet::ALL, honest, carry)
}

/// Gives the time at which the last message was sent.
#[track_caller]
fn crew_opens_right(members: NodeSet, honest: NodeSet, mut carry: impl FnMut(Envelope) -> Vec<Envelope>) -> Duration {
    let (mut network, mut last) = (start(&Dealer::new(1, 0), members), Time::default());
    network.settle_with(|envelope| {
        last = if honest.contains(envelope.from) && honest.contains(envelope.to) { envelope.arrives } else { last };
        carry(envelope)
    });
    let results = network.results();
    for node in honest.iter() {
        assert_eq!(results[&node], Ok((0..LENGTHS.len()).map(words).collect()), "{node}");
    }
    last.since(Time::default())
}

fn folded(envelope: &mut Envelope) -> Option<&mut Words> {
    match &mut envelope.message {
        Message::Part(_, Part { payload: Payload::Fold(words), .. }) | Message::Ahead(.., words) => Some(words),
        _ => None,
    }
}

#[test]
fn a_healthy_crew_sends_each_peer_half_a_word_for_each_word_and_asks_for_nothing() {
    for members in (5..=7).flat_map(|size| NodeSet::ALL.subsets(size)) {
        let (mut sent, mut ahead) = (0, 0);
        crew_opens_right(members, members, |mut envelope| {
            let words = folded(&mut envelope).map_or(0, |words| words.len());
            match envelope.message {
                Message::Part(..) => sent += words,
                Message::Ahead(..) => ahead += words,
                _ => panic!("{members:?} asked for something"),
            }
            vec![envelope]
        });
        let links = members.len() * (members.len() - 1);
        assert_eq!(sent + ahead, links * LENGTHS.iter().map(|len| len.div_ceil(2)).sum::<usize>());
        assert_eq!(ahead, links * (LENGTHS[2] / 2 + (AHEAD[2].2 / 2).div_ceil(2)));
    }
}

#[test]
fn any_two_that_send_wrong_shares_only_ahead_change_nothing() {
    for liars in NodeSet::ALL.subsets(2) {
        opens_right(NodeSet::ALL - liars, |mut envelope| {
            if let (true, Message::Ahead(.., words)) = (liars.contains(envelope.from), &mut envelope.message) {
                *words = words.iter().map(|&word| word + Word::ONE).collect();
            }
            vec![envelope]
        });
    }
}

#[test]
fn any_two_that_are_dead_cost_no_time() {
    for dead in NodeSet::ALL.subsets(2) {
        let took = opens_right(NodeSet::ALL - dead, |it| Vec::from_iter((!dead.contains(it.from)).then_some(it)));
        assert_eq!(took, Duration::from_millis(LENGTHS.len() as u64), "{dead:?}");
    }
}

#[test]
fn any_two_that_send_wrong_or_short_folds_change_nothing() {
    for liars in NodeSet::ALL.subsets(2) {
        opens_right(NodeSet::ALL - liars, |mut envelope| {
            let (is_liar, is_first) = (liars.contains(envelope.from), liars.iter().next() == Some(envelope.from));
            if let Some(words) = folded(&mut envelope).filter(|_| is_liar) {
                *words = words.iter().skip(is_first.into()).map(|&word| word + Word::ONE).collect();
            }
            vec![envelope]
        });
    }
}

/// It signs all that it should, so nothing can be demanded of it, and no four folds are left.
#[test]
fn a_member_of_five_that_keeps_back_its_folds_or_garbles_them_costs_a_few_hops_once() {
    for (members, garbles) in NodeSet::ALL.subsets(5).zip([false, true].into_iter().cycle()) {
        for liar in members.iter() {
            let took = crew_opens_right(members, members - liar.into(), |mut envelope| {
                let is_liar = envelope.from == liar;
                if let Some(words) = folded(&mut envelope).filter(|_| is_liar) {
                    *words = words.iter().filter(|_| garbles).map(|&word| word + Word::ONE).collect();
                }
                vec![envelope]
            });
            assert!(took <= Duration::from_millis(LENGTHS.len() as u64 + 6), "{liar} of {members:?} cost {took:?}");
        }
    }
}

#[test]
fn any_one_lost_message_costs_only_time() {
    let to = NodeId::all().next();
    for lost in 0..6 * (LENGTHS.len() + AHEAD.len()) {
        let mut count = 0;
        opens_right(NodeSet::ALL, |envelope| {
            count += usize::from(Some(envelope.to) == to);
            Vec::from_iter((Some(envelope.to) != to || count != lost + 1).then_some(envelope))
        });
    }
}

/// Its sender answers with whole shares, which must serve beside the others' folds. Among five, all would wait.
#[test]
fn a_fold_that_is_seen_to_be_lost_costs_no_wait() {
    let five: NodeSet = NodeId::all().take(5).collect();
    let mut is_lost = false;
    let took = crew_opens_right(five, five, |envelope| {
        let is_first = matches!(envelope.message, Message::Part(..)) && !std::mem::replace(&mut is_lost, true);
        Vec::from_iter((!is_first).then_some(envelope))
    });
    assert!(took < Duration::from_millis(50), "{took:?}");
}

/// Each of the five would otherwise wait for the dead, one after another.
#[test]
fn a_spoilt_fold_costs_no_wait_when_the_rest_of_the_crew_is_dead() {
    let five: NodeSet = NodeId::all().take(5).collect();
    let took = crew_opens_right(NodeSet::ALL, five, |envelope| {
        let is_lost = !five.contains(envelope.from) || matches!(envelope.message, Message::Ahead(..));
        Vec::from_iter((!is_lost).then_some(envelope))
    });
    assert!(took < Duration::from_millis(50), "{took:?}");
}

/// Each wrong fold that is tried costs a pass over the round. A liar that put it right in time, and so went unnoticed,
/// could do that in every round. Here it does so once, and its later folds, though right and early, must not be used.
#[test]
fn a_wrong_fold_is_held_against_its_sender_though_the_right_one_follows() {
    let [victim, liar, slow, slower] = [0, 1, 5, 6].map(|seat| NodeId::new(seat).unwrap());
    let (lag, mut last) = (Duration::from_millis(10), Time::default());
    opens_right(NodeSet::ALL - liar.into(), |mut envelope| {
        let round = envelope.message.part_mut().map(|part| part.header.body.round);
        if envelope.from == victim && round == Some(2) {
            last = envelope.arrives;
        }
        if envelope.to == victim && [slow, slower].contains(&envelope.from) {
            envelope.arrives = envelope.arrives + if round == Some(0) { lag } else { 2 * lag };
        }
        if (envelope.from, envelope.to, round) != (liar, victim, Some(0)) {
            return vec![envelope];
        }
        let right = Envelope { arrives: envelope.arrives + lag / 2, ..envelope.clone() };
        let words = folded(&mut envelope).unwrap();
        *words = words.iter().map(|&word| word + Word::ONE).collect();
        vec![envelope, right]
    });
    assert!(last > Time::default() + 2 * lag, "round 1 did not wait for a fourth honest peer: {last:?}");
}
