//! Long rounds, which are spread over all six links.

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

fn start(dealer: &Dealer) -> Network<Vec<Words>> {
    dealer.start(JobId(1), Crew { members: NodeSet::ALL, mode: Mode::Vouched }, |mut link| async move {
        let (x, mut opened) = (point(link.me()), Vec::new());
        for round in 0..LENGTHS.len() {
            let shares = words(round).iter().map(|&word| word + x * (word + Word::TWO + x * word * word)).collect();
            opened.push(link.open(shares).await?.words);
        }
        Ok(opened)
    })
}

/// Gives the time at which the last message was sent.
#[track_caller]
fn opens_right(honest: NodeSet, mut carry: impl FnMut(Envelope) -> Vec<Envelope>) -> Duration {
    let (mut network, mut last) = (start(&Dealer::new(1, 0)), Time::default());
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

fn stripe(envelope: &mut Envelope) -> Option<&mut Words> {
    if let Payload::Stripe(words) = &mut envelope.message.part_mut()?.payload { Some(words) } else { None }
}

#[test]
fn a_healthy_crew_sends_two_words_for_each_word_and_asks_for_nothing() {
    let mut sent = 0;
    opens_right(NodeSet::ALL, |mut envelope| {
        assert!(matches!(envelope.message, Message::Part(..)));
        sent += stripe(&mut envelope).map_or(0, |words| words.len());
        vec![envelope]
    });
    assert_eq!(sent, 7 * 2 * (LENGTHS[0] + LENGTHS[2] + LENGTHS[3]));
}

#[test]
fn any_two_that_are_dead_cost_one_wait() {
    for dead in NodeSet::ALL.subsets(2) {
        let took = opens_right(NodeSet::ALL - dead, |it| Vec::from_iter((!dead.contains(it.from)).then_some(it)));
        assert!(took < Duration::from_millis(500), "{dead:?} cost {took:?}");
    }
}

#[test]
fn any_two_that_send_wrong_or_short_stripes_change_nothing() {
    for liars in NodeSet::ALL.subsets(2) {
        opens_right(NodeSet::ALL - liars, |mut envelope| {
            let (is_liar, is_first) = (liars.contains(envelope.from), liars.iter().next() == Some(envelope.from));
            if let Some(words) = stripe(&mut envelope).filter(|_| is_liar) {
                *words = words.iter().skip(is_first.into()).map(|&word| word + Word::ONE).collect();
            }
            vec![envelope]
        });
    }
}

#[test]
fn any_one_lost_message_costs_only_time() {
    let to = NodeId::all().next();
    for lost in 0..6 * LENGTHS.len() {
        let mut count = 0;
        opens_right(NodeSet::ALL, |envelope| {
            count += usize::from(Some(envelope.to) == to);
            Vec::from_iter((Some(envelope.to) != to || count != lost + 1).then_some(envelope))
        });
    }
}
