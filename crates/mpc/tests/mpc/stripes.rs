//! Long rounds, which are spread over all links, and partly sent ahead.

use std::ops::Range;
use std::time::Duration;

use p3_field::PrimeCharacteristicRing;
use qm_mpc::testing::{Dealer, Envelope, Network};
use qm_mpc::*;
use qm_primitives::{NODES, NodeId, NodeSet, Time, Word, Words};

/// Long rounds and short, none a whole number of chunks.
const LENGTHS: [usize; 5] = [9 * CHUNK_WORDS + 5, 7, 10 * CHUNK_WORDS + 1, 8 * CHUNK_WORDS + 9, 3];

fn words(round: usize) -> Words {
    (0..LENGTHS[round]).map(|i| Word::from_usize(i + round)).collect()
}

/// In which round which words of which later round go ahead: all of one round, and part of another.
const AHEAD: [(usize, usize, Range<usize>); 3] =
    [(0, 2, 0..CHUNK_WORDS + 3), (1, 2, CHUNK_WORDS + 3..LENGTHS[2]), (1, 3, 0..5 * CHUNK_WORDS - 1)];

fn start(dealer: &Dealer, members: NodeSet) -> Network<Vec<Words>> {
    start_shunning(dealer, members, [NodeSet::EMPTY; NODES])
}

fn start_shunning(dealer: &Dealer, members: NodeSet, shunned: [NodeSet; NODES]) -> Network<Vec<Words>> {
    let program = |mut link: Link| async move {
        let (x, mut opened) = (point(link.me()), Vec::new());
        let shares = |round| Vec::from_iter(words(round).iter().map(|&w| w + x * (w + Word::TWO + x * w * w)));
        for round in 0..LENGTHS.len() {
            link.offer(shares(round)).await?;
            for (_, later, piece) in AHEAD.into_iter().filter(|ahead| ahead.0 == round) {
                link.send_ahead((later - round) as u32, LENGTHS[later], &shares(later)[piece]);
            }
            opened.push(link.opening().await?.words);
        }
        Ok(opened)
    };
    let setup = |me| {
        let mut setup = dealer.setup(me, JobId(1), Crew { members, mode: Mode::Vouched });
        setup.shunned = shunned;
        setup
    };
    Network::new(members.iter().map(|me| (me, Session::new(setup(me), program))))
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

fn stripe(envelope: &mut Envelope) -> Option<&mut Words> {
    match &mut envelope.message {
        Message::Part(_, Part { payload: Payload::Stripe(words), .. }) | Message::Ahead(_, _, words) => Some(words),
        _ => None,
    }
}

#[test]
fn a_healthy_crew_sends_two_words_for_each_word_and_asks_for_nothing() {
    for members in (5..=7).flat_map(|size| NodeSet::ALL.subsets(size)) {
        let (mut sent, mut ahead) = (0, 0);
        crew_opens_right(members, members, |mut envelope| {
            let words = stripe(&mut envelope).map_or(0, |words| words.len());
            match envelope.message {
                Message::Part(..) => sent += words,
                Message::Ahead(..) => ahead += words,
                _ => panic!("{members:?} asked for something"),
            }
            vec![envelope]
        });
        assert_eq!(sent + ahead, members.len() * 2 * (LENGTHS[0] + LENGTHS[2] + LENGTHS[3]));
        assert_eq!(ahead, members.len() * 2 * (LENGTHS[2] + AHEAD[2].2.end));
    }
}

#[test]
fn members_that_take_different_numbers_of_stripes_ask_for_nothing() {
    for (picky, slow) in NodeId::all().zip(NodeId::all().skip(1)) {
        let mut shunned = [NodeSet::EMPTY; NODES];
        shunned[picky.index()] = slow.into();
        let mut network = start_shunning(&Dealer::new(1, 0), NodeSet::ALL, shunned);
        network.settle_with(|envelope| {
            assert!(!matches!(envelope.message, Message::Ask(..)), "{} asked for something", envelope.from);
            vec![envelope]
        });
        assert!(network.results().values().all(|result| *result == Ok((0..LENGTHS.len()).map(words).collect())));
    }
}

#[test]
fn any_two_that_send_wrong_shares_only_ahead_change_nothing() {
    for liars in NodeSet::ALL.subsets(2) {
        opens_right(NodeSet::ALL - liars, |mut envelope| {
            if let (true, Message::Ahead(_, _, words)) = (liars.contains(envelope.from), &mut envelope.message) {
                *words = words.iter().map(|&word| word + Word::ONE).collect();
            }
            vec![envelope]
        });
    }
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
    for lost in 0..6 * (LENGTHS.len() + AHEAD.len()) {
        let mut count = 0;
        opens_right(NodeSet::ALL, |envelope| {
            count += usize::from(Some(envelope.to) == to);
            Vec::from_iter((Some(envelope.to) != to || count != lost + 1).then_some(envelope))
        });
    }
}

/// Its sender answers with whole shares, which are of no use beside the others' stripes. Among five, all would wait.
#[test]
fn a_stripe_that_is_seen_to_be_lost_costs_no_wait() {
    let five: NodeSet = NodeId::all().take(5).collect();
    let mut is_lost = false;
    let took = crew_opens_right(five, five, |envelope| {
        let is_first = matches!(envelope.message, Message::Part(..)) && !std::mem::replace(&mut is_lost, true);
        Vec::from_iter((!is_first).then_some(envelope))
    });
    assert!(took < Duration::from_millis(50), "{took:?}");
}
