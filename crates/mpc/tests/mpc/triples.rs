//! Three nodes by themselves, whose parts travel under locks and are partly sent ahead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use p3_field::PrimeCharacteristicRing;
use qm_mpc::testing::{Dealer, Envelope, Network};
use qm_mpc::*;
use qm_primitives::{Digest, NodeId, NodeSet, Time, Word, Words};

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
fn opens_right(tapped: NodeSet, mut carry: impl FnMut(Envelope) -> Vec<Envelope>) -> Duration {
    let (mut network, mut last) = (start(&Dealer::new(1, 0)).tapping(tapped), Time::default());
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
    opens_right(triple(), |envelope| {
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
    let healthy = opens_right(triple(), |envelope| vec![envelope]);
    for lost in 0..6 * LAST {
        let mut pieces = 0..;
        let is_lost = |it: &Envelope| matches!(it.message, Message::Ahead(..));
        let took =
            opens_right(triple(), |it| if is_lost(&it) && pieces.next() == Some(lost) { vec![] } else { vec![it] });
        assert_eq!(took, healthy + Duration::from_millis(2), "piece {lost}");
    }
    (0..20).for_each(|seed| _ = opens_right(NodeSet::EMPTY, bad_network(seed)));
}

#[test]
fn a_wrong_piece_spoils_a_triples_job_and_its_sender_is_named() {
    let mut network = start(&Dealer::new(1, 0)).tapping(nodes(&[0]));
    network.settle_with(|mut envelope| {
        if let (true, Message::Ahead(.., words)) = (envelope.from == node(0), &mut envelope.message) {
            *words = words.iter().map(|&word| word + Word::ONE).collect();
        }
        vec![envelope]
    });
    let results = network.results();
    assert!([1, 2].iter().all(|&honest| results[&node(honest)] == Err(Fault::Spoilt(nodes(&[0])))));
}

/// Node 0 tells the others different words in the opening whose round is `split`. It then agrees with each of them, and they
/// hear of each other last. Gives all that the honest two sent, to anybody.
fn split_in(dealer: &Dealer, split: u32) -> Vec<Envelope> {
    let (mut network, mut liar) = (start(dealer).tapping(nodes(&[0])), Liar::default());
    let (mut sent, mut echoed) = (Vec::new(), BTreeSet::new());
    network.settle_with(|mut envelope| {
        let Envelope { from, to, .. } = envelope;
        let round = header(&envelope).map(|header| header.round);
        if from == node(0) {
            if round == Some(split) {
                liar.lie(dealer, &mut envelope, Word::from_usize(to.index()));
            }
            return if round > Some(split) { vec![] } else { vec![envelope] };
        }
        sent.push(envelope.clone());
        let mut carried = Vec::new();
        if is_round(&envelope, split + 1) && echoed.insert(from) {
            let mut echo = Envelope { from: node(0), to: from, ..envelope.clone() };
            let part = echo.message.part_mut().unwrap();
            part.header.body.author = node(0);
            part.sign_again(&dealer.committee.venue, &dealer.identities[0]);
            carried.push(echo);
        }
        let lag = Duration::from_millis(if echoed.contains(&from) && to != node(0) { 50 } else { 0 });
        carried.push(Envelope { arrives: envelope.arrives + lag, ..envelope });
        carried
    });
    assert_eq!(echoed.len(), 2);
    assert!([1, 2].iter().all(|&honest| network.sessions[&node(honest)].is_finished()));
    sent
}

/// The rounds of readiness whose locks of `owner`'s node 0 can open. It has every text that was shut, whoever for, and tries
/// its keys on every transcript that anybody had, with every token and opener that it was sent.
fn opened_by_the_liar(sent: &[Envelope], owner: NodeId) -> BTreeSet<u32> {
    let (mut keys, mut tokens, mut openers) = (Vec::new(), Vec::new(), Vec::new());
    for envelope in sent.iter().filter(|envelope| envelope.to == node(0)) {
        match envelope.message.clone() {
            Message::Lock(.., Locking::Token(key, token)) => {
                keys.push(key);
                tokens.push(token);
            }
            Message::Lock(.., Locking::Open(opener)) => openers.push(opener),
            _ => {}
        }
    }
    let subjects =
        BTreeSet::from_iter(sent.iter().filter_map(header).map(|it| lock_subject(RUN, it.round, it.transcript)));
    tokens.extend(keys.iter().flat_map(|key| subjects.iter().map(|subject| key.token(subject))));
    for (&own, &other) in tokens.iter().flat_map(|own| tokens.iter().map(move |other| (own, other))) {
        openers.push(Opener::new(owner, triple() - owner.into(), |peer| if peer == node(0) { own } else { other }));
    }
    let openers = BTreeMap::from_iter(openers.into_iter().map(|opener| (opener.check(), opener)));
    let opened = sent.iter().filter(|envelope| envelope.from == owner).filter_map(|envelope| {
        let Message::Lock(_, round, Locking::Shut(shut)) = envelope.message.clone() else { return None };
        shut.clone().open(openers.get(&shut.check)?).map(|_| round)
    });
    opened.collect()
}

#[test]
fn a_member_that_tells_the_others_different_words_can_open_no_later_part_or_piece() {
    let dealer = Dealer::new(1, 0);
    for split in (1..2 * LAST as u32).step_by(2) {
        let sent = split_in(&dealer, split);
        let is_shut_after =
            |it: &&Envelope| matches!(it.message, Message::Lock(_, round, Locking::Shut(_)) if round > split);
        assert!(sent.iter().filter(is_shut_after).count() >= 4, "both went on, each on its own transcript");
        for honest in [node(1), node(2)] {
            assert_eq!(opened_by_the_liar(&sent, honest), (0..split).step_by(2).collect(), "{honest}");
        }
        // Nor does a header or a piece come in the clear, by itself or in a record.
        for Envelope { message, .. } in &sent {
            let parts = match message {
                Message::Part(_, part) => std::slice::from_ref(part),
                Message::Record(_, parts) => parts,
                Message::Ahead(..) => panic!("a piece in the clear"),
                _ => &[],
            };
            assert!(parts.iter().all(|part| part.header.body.round <= split + 1));
        }
    }
}

/// Or else the tokens would do nothing, and the test above would show little.
#[test]
fn tokens_alone_open_what_is_shut_on_one_transcript() {
    let mut sent = Vec::new();
    opens_right(NodeSet::EMPTY, |envelope| {
        sent.extend(Some(envelope.clone()).filter(|it| !matches!(it.message, Message::Lock(.., Locking::Open(_)))));
        vec![envelope]
    });
    // Node 1 began before it had node 2's key, so it had no token for the first round.
    assert_eq!(opened_by_the_liar(&sent, node(2)), (2..=2 * LAST as u32).step_by(2).collect());
}

#[test]
fn a_member_that_has_not_heard_all_to_be_ready_gives_nothing_in_the_clear_whatever_it_is_asked() {
    let mut network = start(&Dealer::new(1, 0));
    network.settle_with(|envelope| {
        if envelope.from == node(0) {
            let gives = matches!(envelope.message, Message::Lock(_, 2.., Locking::Open(_)) | Message::Ahead(..));
            assert!(!gives && header(&envelope).is_none_or(|header| header.round <= 2), "{envelope:?}");
        }
        if envelope.from == node(1) && envelope.to == node(0) && header(&envelope).is_some_and(|it| it.round >= 2) {
            let ask = |want| Envelope { message: Message::Ask(RUN, 3, want), ..envelope.clone() };
            return [Want::Shares, Want::Follow, Want::Again].map(ask).into();
        }
        vec![envelope]
    });
    assert_eq!([0, 2].map(|seat| network.sessions[&node(seat)].rounds()), [3, 5]);
    assert_eq!(network.sessions[&node(0)].waiting_for(), nodes(&[1]));
}

#[test]
fn a_healthy_triple_takes_one_hop_for_each_opening_and_two_more() {
    assert_eq!(opens_right(NodeSet::EMPTY, |it| vec![it]), Duration::from_millis(LENGTHS.len() as u64 + 2));
}

#[test]
fn wrong_or_missing_tokens_and_keys_cost_a_hop_each_time_and_nobody_is_asked_or_blamed() {
    let wrong_key = Lock::new(node(0), &[9; 32]).key_for(node(1));
    for trick in 0..3 {
        let took = opens_right(NodeSet::EMPTY, |mut envelope| {
            assert!(!matches!(envelope.message, Message::Ask(..)));
            match &mut envelope.message {
                Message::Lock(.., Locking::Token(key, token)) if envelope.from == node(0) => match trick {
                    0 => *token = wrong_key.token(&Digest::default()),
                    1 => *key = wrong_key.clone(),
                    _ => return vec![],
                },
                _ => {}
            }
            vec![envelope]
        });
        assert!(took <= Duration::from_millis(2 * LENGTHS.len() as u64 + 1), "trick {trick} cost {took:?}");
    }
}

#[test]
fn any_one_lost_message_costs_a_triple_only_time_and_no_text_is_shut_twice() {
    let mut messages = 0;
    opens_right(NodeSet::EMPTY, |envelope| {
        messages += 1;
        vec![envelope]
    });
    for lost in 0..messages {
        let (mut places, mut texts) = (0.., BTreeSet::new());
        opens_right(NodeSet::EMPTY, |envelope| {
            if let Message::Lock(.., Locking::Shut(shut)) = &envelope.message {
                assert!(texts.insert((envelope.to, shut.check, shut.number)));
            }
            Vec::from_iter((places.next() != Some(lost)).then_some(envelope))
        });
    }
}

#[test]
fn a_lie_under_a_lock_is_taken_as_one_in_the_clear() {
    let dealer = Dealer::new(1, 0);
    let (mut network, mut liar) = (start(&dealer).tapping(nodes(&[0])), Liar::default());
    let opener = Lock::new(node(0), &[9; 32]).opener(&Digest::default(), NodeSet::EMPTY);
    network.settle_with(|mut envelope| {
        if envelope.from != node(0) || !is_round(&envelope, 3) {
            return vec![envelope];
        }
        let error = Word::from_usize(envelope.to.index());
        liar.lie(&dealer, &mut envelope, error);
        let said = [Locking::Shut(Shut::new(&opener, 0, &envelope.message)), Locking::Open(opener.clone())];
        said.map(|it| Envelope { message: Message::Lock(RUN, 2, it), ..envelope.clone() }).into()
    });
    let convicted = network.evidence().into_iter().map(|evidence| evidence.accused().body.author);
    assert_eq!(NodeSet::from_iter(convicted), nodes(&[0]));
}

#[test]
fn a_flood_of_texts_that_nothing_opens_costs_a_triple_only_time() {
    let bytes = Arc::new(vec![0; 1 << 20]);
    let mut floods = 0..1;
    opens_right(NodeSet::EMPTY, |envelope| {
        let junk = |number| Locking::Shut(Shut { check: Digest::default(), number, bytes: bytes.clone() });
        let junk = (0..200).map(|it| Envelope { message: Message::Lock(RUN, it % 9, junk(it)), ..envelope.clone() });
        floods.next().map_or(Vec::new(), |_| junk.collect()).into_iter().chain([envelope.clone()]).collect()
    });
}
