//! Three nodes by themselves, with rounds that are partly sent ahead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use p3_field::PrimeCharacteristicRing;
use qm_mpc::testing::{Dealer, Envelope, Network};
use qm_mpc::*;
use qm_primitives::{NodeId, NodeSet, Time, Word, Words};

use crate::runs::bad_network;
use crate::world::{Liar, RUN, header, is_round, node, nodes};

const LENGTHS: [usize; 4] = [5, 9, 700, 3 * CHUNK_WORDS + 5];
/// So many words of the last opening are known from the start, and so many more after each other.
const KNOWN: usize = CHUNK_WORDS - 7;
const LAST: usize = LENGTHS.len() - 1;

fn words(opening: usize) -> Words {
    (0..LENGTHS[opening]).map(|i| Word::from_usize(i + opening)).collect()
}

fn triple() -> NodeSet {
    nodes(&[0, 1, 2])
}

fn start(dealer: &Dealer) -> Network<Vec<Words>> {
    dealer.start(RUN, Crew::whole(triple()), |mut link| async move {
        let (x, mut opened) = (point(link.me()), Vec::new());
        let shares = |opening| Vec::from_iter(words(opening).iter().map(|&w| w + x * (w + Word::TWO + x * w * w)));
        for opening in 0..=LAST {
            link.offer(shares(opening)).await?;
            if opening < LAST {
                link.send_ahead((LAST - opening) as u32, &shares(LAST)[..KNOWN * (opening + 1)]);
            }
            opened.push(link.opening().await?.words);
        }
        Ok(opened)
    })
}

/// Gives the time at which the last message came.
#[track_caller]
fn opens_right(mut carry: impl FnMut(Envelope) -> Vec<Envelope>) -> Duration {
    let (mut network, mut last) = (start(&Dealer::new(1, 0)), Time::default());
    network.settle_with(|envelope| {
        last = last.max(envelope.arrives);
        carry(envelope)
    });
    let results = network.results();
    assert!(triple().iter().all(|node| results[&node] == Ok((0..=LAST).map(words).collect())));
    assert!(network.evidence().is_empty());
    last.since(Time::default())
}

#[test]
fn a_healthy_triple_sends_each_peer_each_share_once_and_those_that_it_knows_early_ahead() {
    let (mut sent, mut ahead) = (0, 0);
    opens_right(|envelope| {
        match &envelope.message {
            Message::Part(_, Part { payload: Payload::Words(words) | Payload::Rest(_, words), .. }) => {
                sent += words.len()
            }
            Message::Ahead(.., words) => ahead += words.len(),
            message => assert!(!matches!(message, Message::Ask(..)), "{message:?}"),
        }
        vec![envelope]
    });
    assert_eq!(sent + ahead, 6 * LENGTHS.iter().sum::<usize>());
    assert_eq!(ahead, 6 * (KNOWN * LAST / 32 * 32));
}

#[test]
fn a_lost_piece_costs_a_triple_one_round_trip_and_a_bad_network_only_time() {
    let healthy = opens_right(|envelope| vec![envelope]);
    for lost in 0..6 * LAST {
        let mut pieces = 0..;
        let is_lost = |it: &Envelope| matches!(it.message, Message::Ahead(..));
        let took = opens_right(|it| if is_lost(&it) && pieces.next() == Some(lost) { vec![] } else { vec![it] });
        assert_eq!(took, healthy + Duration::from_millis(2), "piece {lost}");
    }
    (0..20).for_each(|seed| _ = opens_right(bad_network(seed)));
}

#[test]
fn a_wrong_piece_spoils_a_triples_job_and_its_sender_is_named() {
    let mut network = start(&Dealer::new(1, 0));
    network.settle_with(|mut envelope| {
        if let (true, Message::Ahead(.., words)) = (envelope.from == node(0), &mut envelope.message) {
            *words = words.iter().map(|&word| word + Word::ONE).collect();
        }
        vec![envelope]
    });
    let results = network.results();
    assert!([1, 2].iter().all(|&honest| results[&node(honest)] == Err(Fault::Spoilt(nodes(&[0])))));
}

/// It then agrees with each of them, so only the other honest member's word can stop one from going on.
#[test]
fn a_member_that_tells_the_others_different_words_gets_no_later_piece() {
    let dealer = Dealer::new(1, 0);
    for opening in 0..LAST as u32 - 1 {
        let (mut network, mut liar, split) = (start(&dealer), Liar::default(), 2 * opening + 1);
        let (mut pieces, mut echoed) = (BTreeMap::<NodeId, u32>::new(), BTreeSet::new());
        network.settle_with(|mut envelope| {
            let Envelope { from, to, .. } = envelope;
            let round = header(&envelope).map(|header| header.round);
            if from == node(0) {
                if round == Some(split) {
                    liar.lie(&dealer, &mut envelope, Word::from_usize(to.index()));
                }
                return if round > Some(split) { vec![] } else { vec![envelope] };
            }
            if to == node(0) && matches!(envelope.message, Message::Ahead(..)) {
                *pieces.entry(from).or_default() += 1;
            }
            if !is_round(&envelope, split + 1) || !echoed.insert(from) {
                return vec![envelope];
            }
            let mut echo = Envelope { from: node(0), to: from, ..envelope.clone() };
            let part = echo.message.part_mut().unwrap();
            part.header.body.author = node(0);
            part.sign_again(&dealer.committee.venue, &dealer.identities[0]);
            // The honest members hear of each other last.
            let arrives = envelope.arrives + Duration::from_millis(50);
            vec![echo, Envelope { arrives, ..envelope }]
        });
        assert_eq!(echoed.len(), 2);
        assert_eq!(pieces, [(node(1), opening + 1), (node(2), opening + 1)].into());
    }
}
