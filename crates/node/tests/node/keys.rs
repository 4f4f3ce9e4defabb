//! A node that was cheated in the making of keys, and one that is asked for them.

use std::collections::BTreeSet;

use qm_ledger::testing::{Stage, node, nodes};
use qm_mpc::{ExchangeSecret, Pair};
use qm_protocol::{Epoch, Event, KeysWanted, MemoryDisk, Message, Peer, Says};

use crate::bench::{Bench, seat};

#[test]
fn a_node_that_was_dealt_a_false_key_while_away_gets_a_new_epoch_in_which_the_cheat_does_not_deal() {
    let mut stage = Stage::new(|_| {});
    (stage.up, stage.senders) = (nodes(0..6), 0);
    stage.until(|ledger| !ledger.latest_epoch().ceremony.pairs.is_empty());
    let (pair, ceremony) = (Pair::of(node(0), node(1)).unwrap(), stage.ledger.latest_epoch().ceremony.clone());
    let (cheat, mut wrong_keys) = (ceremony.pairs[pair.index()].dealer, ceremony.exchange);
    wrong_keys[seat().index()] = stage.keyring.node(9).exchange.public();
    stage.block(vec![stage.says(Epoch(0), cheat, Says::Deal(pair, stage.deal(pair, &wrong_keys)))]);

    let mut bench = Bench::on(stage.open(), MemoryDisk::default());
    bench.run(2000);
    let latest = bench.stage.ledger.latest_epoch();
    assert_eq!(latest.epoch, Epoch(1));
    assert!(latest.keys.is_some() && latest.ceremony.pairs.iter().all(|turn| turn.dealer != cheat));
}

#[test]
fn keys_are_handed_back_only_to_the_operator_that_was_dealt_them() {
    let mut bench = Bench::idle();
    bench.run(2000);
    let fresh = ExchangeSecret::from_seed(&[5; 32]);
    let mut ask = |seat: usize, signer: usize, epoch| {
        let wanted = KeysWanted { epoch: Epoch(epoch), key: fresh.public() };
        let wanted = bench.stage.keyring.node(signer).identity.sign(&bench.stage.venue.id, wanted);
        bench.sent.clear();
        bench.give(Event::Message(Peer::Node(node(seat)), Message::KeysWanted(wanted)));
        let public = bench.stage.ledger.latest_epoch().keys.as_ref().unwrap();
        // Whatever it is sent, as if it held every seat.
        let opened = |(_, message): &(_, Message)| match message {
            Message::Handover(_, it) => Vec::from_iter(nodes(0..7).iter().flat_map(|any| it.open(public, any, &fresh))),
            _ => Vec::new(),
        };
        BTreeSet::from_iter(bench.sent.iter().flat_map(opened).map(|(pair, _)| pair))
    };
    let common = ask(0, 0, 0);
    assert!(common.len() == 10 && common.iter().all(|pair| pair.holders().contains(node(0))));
    assert!(ask(0, 0, 0).is_empty(), "it answered twice at once");
    assert!(ask(1, 2, 0).is_empty(), "it answered another node");
    assert!(ask(2, 9, 0).is_empty(), "it answered a newcomer to the seat");
    assert!(ask(3, 3, 1).is_empty(), "it answered for an epoch that is not in use");
}
