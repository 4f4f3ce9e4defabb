//! What a node shows its peers with its receipt, and when that gives its lottery values away.

use std::time::Duration;

use qm_ledger::testing::{node, nodes};
use qm_market::Slot;
use qm_mpc::{Lock, PairSet, Purpose, Reveal, Token};
use qm_primitives::{Digest, NodeId, NodeSet};
use qm_protocol::{Agreeing, Epoch, Event, Message, Peer, Showing};

use crate::bench::{Bench, seat};

/// Goes on until the node has signed for a slot, which is not yet sealed.
fn signed_for(bench: &mut Bench, slot: u64) {
    bench.run_to(bench.close(slot));
    bench.wake();
}

fn bench() -> Bench {
    let mut bench = Bench::idle();
    signed_for(&mut bench, 3);
    bench
}

fn shown_to(bench: &Bench, slot: u64, peer: NodeId) -> Option<&Showing> {
    bench.sent.iter().find_map(|(to, message)| match message {
        Message::Agreeing(at, Agreeing::Signed(showing)) if at.0 == slot && *to == [Peer::Node(peer)] => {
            Some(&**showing)
        }
        _ => None,
    })
}

fn values(bench: &Bench, slot: u64, of: NodeId) -> Reveal {
    bench.stage.keys(Epoch(0), of).reveal(Purpose::Lottery(slot), PairSet::ALL)
}

/// The token that `peer` gives for the node's lock, if it has signed for `subject`.
fn token(bench: &Bench, slot: u64, peer: NodeId, subject: &Digest) -> Token {
    shown_to(bench, slot - 1, peer).unwrap().next_key.token(subject)
}

fn subject(bench: &Bench, slot: u64) -> Digest {
    bench.receipt(Slot(slot)).unwrap().receipt.body.subject(&bench.stage.venue.id)
}

fn show(bench: &mut Bench, slot: u64, peers: NodeSet, subject: Digest) {
    for peer in peers.iter() {
        let lock = Lock::new(peer, &[0; 32]);
        let (lottery, next_key) = (lock.close(&subject, &values(bench, slot, peer)), lock.key_for(seat()));
        let showing = Box::new(Showing { subject, lottery, tokens: Default::default(), next_key });
        bench.give(Event::Message(Peer::Node(peer), Message::Agreeing(Slot(slot), Agreeing::Signed(showing))));
    }
}

fn agree(bench: &mut Bench, slot: u64, peers: NodeSet, subject: Digest) {
    for peer in peers.iter() {
        let agreed = Agreeing::Agreed(subject, values(bench, slot, peer));
        bench.give(Event::Message(Peer::Node(peer), Message::Agreeing(Slot(slot), agreed)));
    }
}

fn has_revealed(bench: &Bench, slot: u64) -> bool {
    let reveals = |it: &Message| matches!(it, Message::Agreeing(at, Agreeing::Agreed(..)) | Message::Lottery(at, _) if at.0 == slot);
    bench.sent.iter().any(|(_, message)| reveals(message))
}

#[test]
fn the_lock_on_the_lottery_opens_only_if_every_peer_has_signed_for_the_same() {
    let (bench, other) = (bench(), Digest::default());
    let open = |dissenters: NodeSet| {
        let seen_by = |peer| if dissenters.contains(peer) { other } else { subject(&bench, 3) };
        shown_to(&bench, 3, node(0)).unwrap().lottery.open(seat(), |peer| token(&bench, 3, peer, &seen_by(peer)))
    };
    assert_eq!(open(NodeSet::EMPTY), Some(values(&bench, 3, seat())));
    assert!((0..6).all(|peer| open(nodes([peer])).is_none()));
}

#[test]
fn no_token_of_an_earlier_slot_opens_a_later_lock_on_the_same_empty_table() {
    let mut bench = bench();
    signed_for(&mut bench, 4);
    assert_eq!(bench.receipt(Slot(3)).unwrap().table, bench.receipt(Slot(4)).unwrap().table);
    let open = |replayed: NodeSet| {
        let token_of = |peer| if replayed.contains(peer) { 3 } else { 4 };
        let token_of = |peer| token(&bench, token_of(peer), peer, &subject(&bench, token_of(peer)));
        shown_to(&bench, 4, node(0)).unwrap().lottery.open(seat(), token_of)
    };
    assert!(open(NodeSet::EMPTY).is_some() && open(nodes([2])).is_none() && open(nodes(0..6)).is_none());
    let stale = subject(&bench, 3);
    show(&mut bench, 4, nodes(0..6), stale);
    agree(&mut bench, 4, nodes(0..6), stale);
    assert!(!has_revealed(&bench, 4));
}

#[test]
fn six_equal_receipts_and_the_word_of_two_reveal_nothing_and_the_seventh_or_a_third_does() {
    for is_seventh in [true, false] {
        let mut bench = bench();
        let subject = subject(&bench, 3);
        for _ in 0..2 {
            show(&mut bench, 3, nodes(0..5), subject);
            agree(&mut bench, 3, nodes(0..2), subject);
        }
        assert!(!has_revealed(&bench, 3));
        if is_seventh {
            show(&mut bench, 3, nodes([5]), subject)
        } else {
            agree(&mut bench, 3, nodes([5]), subject)
        }
        assert!(has_revealed(&bench, 3));
    }
}

#[test]
fn a_node_that_restarts_after_its_receipt_shows_no_other_and_agrees_to_nothing() {
    let mut bench = bench();
    let subject = subject(&bench, 3);
    bench.sent.clear();
    bench.restart();
    while bench.stage.now < bench.close(3) + Duration::from_millis(500) {
        bench.block_without_seal();
    }
    show(&mut bench, 3, nodes(0..6), subject);
    agree(&mut bench, 3, nodes(0..6), subject);
    assert!(shown_to(&bench, 3, node(0)).is_none() && !has_revealed(&bench, 3));
    signed_for(&mut bench, 5);
    assert!(shown_to(&bench, 5, node(0)).is_some());
}
