//! A node that was left out or cheated in the making of keys, and one that is asked for them.

use std::collections::BTreeSet;

use qm_ledger::testing::{Stage, node, nodes};
use qm_mpc::{ExchangeSecret, Handover, Pair};
use qm_node::KEYS_PREFIX;
use qm_protocol::{Disk, Epoch, Event, KeysWanted, MemoryDisk, Message, Peer, Says};

use crate::bench::{Bench, entropy, seat};

/// Has the staged nodes answer the node's last request for keys.
fn hand_over_keys(bench: &mut Bench) {
    let wanted =
        |(_, message): &(_, Message)| if let Message::KeysWanted(it) = message { Some(it.body.clone()) } else { None };
    let KeysWanted { epoch, key } = bench.sent.iter().rev().find_map(wanted).expect("it asks");
    for giver in nodes(0..3).iter() {
        let handover = Handover::new(bench.stage.keys(epoch, giver), seat(), &key, &[giver.index() as u8; 32]).unwrap();
        bench.give(Event::Message(Peer::Node(giver), Message::Handover(epoch, handover)));
    }
}

fn is_ready(bench: &Bench) -> bool {
    bench.stage.ledger.latest_epoch().ceremony.ready.contains(seat())
}

#[test]
fn a_node_that_was_away_for_the_dealing_is_dealt_nothing_and_gets_its_keys_from_the_others() {
    let mut stage = Stage::new(|_| {});
    (stage.up, stage.senders) = (nodes(0..6), 0);
    let mut bench = Bench::on(stage.open(), MemoryDisk::default());
    let pairs = Pair::all().zip(&bench.stage.ledger.latest_epoch().ceremony.pairs);
    assert!(pairs.into_iter().all(|(pair, turn)| !turn.dealing.as_ref().unwrap().recipients(pair).contains(seat())));
    bench.run(1000);
    assert!(!is_ready(&bench));
    hand_over_keys(&mut bench);
    bench.run(500);
    assert!(is_ready(&bench));
}

#[test]
fn a_node_that_was_dealt_a_false_key_while_away_gets_the_true_one_from_the_others() {
    let mut stage = Stage::new(|_| {});
    stage.senders = 0;
    stage.until(|ledger| !ledger.latest_epoch().ceremony.pairs.is_empty());
    stage.up = nodes(0..6);
    let (pair, ceremony) = (Pair::of(node(0), node(1)).unwrap(), stage.ledger.latest_epoch().ceremony.clone());
    let (cheat, mut wrong_keys) = (ceremony.pairs[pair.index()].dealer, ceremony.exchange);
    wrong_keys[seat().index()] = Some(stage.keyring.node(9).exchange.public());
    stage.block(vec![stage.says(Epoch(0), cheat, Says::Deal(pair, stage.deal(pair, &wrong_keys)))]);

    let mut bench = Bench::on(stage.open(), MemoryDisk::default());
    bench.run(1000);
    assert!(!is_ready(&bench));
    hand_over_keys(&mut bench);
    bench.run(500);
    assert!(is_ready(&bench) && bench.stage.ledger.latest_epoch().epoch == Epoch(0));
}

/// A key settles with one honest recipient. So two dealers can give each of two nodes a key that the other lacks.
#[test]
fn a_node_that_lacks_one_key_still_gives_the_others_to_a_node_that_asks() {
    let mut stage = Stage::new(|_| {});
    // Only a node that posts its key after a turn has begun can be left out.
    (stage.senders, stage.up) = (0, qm_primitives::NodeSet::ALL - seat().into());
    stage.until(|ledger| !ledger.latest_epoch().ceremony.pairs.is_empty());
    stage.up.insert(seat());
    stage.block(vec![stage.says(Epoch(0), seat(), Says::EpochKey(Stage::epoch_key(Epoch(0), seat()).public()))]);
    let (lacked, ceremony) = (Pair::of(node(0), node(1)).unwrap(), stage.ledger.latest_epoch().ceremony.clone());
    let (cheat, mut recipients) = (ceremony.pairs[lacked.index()].dealer, ceremony.exchange);
    recipients[seat().index()] = None;
    stage.block(vec![stage.says(Epoch(0), cheat, Says::Deal(lacked, stage.deal(lacked, &recipients)))]);
    let mut bench = Bench::on(stage.open(), MemoryDisk::default());
    bench.run(1000);
    assert!(bench.sent.iter().any(|(_, message)| matches!(message, Message::KeysWanted(_))), "it lacks a key");

    let (asker, fresh) = (node(5), ExchangeSecret::from_seed(&[5; 32]));
    let wanted = KeysWanted { epoch: Epoch(0), key: fresh.public() };
    let wanted = bench.stage.operator(Epoch(0), asker).identity.sign(&bench.stage.venue.id, wanted);
    bench.give(Event::Message(Peer::Node(asker), Message::KeysWanted(wanted)));
    let public = bench.stage.ledger.latest_epoch().keys.as_ref().unwrap();
    let given = bench.sent.iter().flat_map(|(_, message)| match message {
        Message::Handover(_, it) => it.open(public, asker, &fresh),
        _ => Vec::new(),
    });
    let common = Pair::all().filter(|&pair| pair != lacked && pair.holders().covers(nodes([5, 6])));
    assert_eq!(Vec::from_iter(given.map(|(pair, _)| pair)), Vec::from_iter(common));
}

/// The asker may be a thief of that node's identity key.
#[test]
fn each_handing_over_of_keys_shows_in_the_status_and_a_refusal_does_not() {
    let mut bench = Bench::idle();
    bench.run(2000);
    for (signer, count) in [(1, 0), (0, 1), (0, 2)] {
        let wanted = KeysWanted { epoch: Epoch(0), key: ExchangeSecret::from_seed(&[5; 32]).public() };
        let wanted = bench.stage.keyring.node(signer).identity.sign(&bench.stage.venue.id, wanted);
        bench.give(Event::Message(Peer::Node(node(0)), Message::KeysWanted(wanted)));
        bench.run(1000);
        assert_eq!(bench.keys_handed_over, count);
    }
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

/// So nothing that stays in the node gives an erased key again, or the next one.
#[test]
fn each_epochs_key_is_a_draw_of_its_own_from_the_source_of_entropy() {
    let mut stage = Stage::new(|blueprint| blueprint.terms.rotation_slots = 1);
    (stage.up, stage.senders) = (nodes(0..6), 0);
    let (mut bench, mut seeds) = (Bench::on(stage, MemoryDisk::default()), BTreeSet::new());
    while bench.stage.ledger.latest_epoch().epoch < Epoch(2) {
        bench.run(500);
        seeds.extend(bench.disk.list(KEYS_PREFIX).unwrap().iter().flat_map(|name| bench.disk.read(name).unwrap()));
    }
    let drawn = BTreeSet::from_iter((0..100).map(|nth| entropy(0, nth).to_vec()));
    assert!(seeds.len() >= 2 && seeds.is_subset(&drawn));
    bench.run(500);
    assert!(!bench.disk.list(KEYS_PREFIX).unwrap().contains(&format!("{KEYS_PREFIX}0")), "the first is erased");
}

/// A node writes the file only if it has had to agree many of the keys afresh.
#[test]
fn a_restarted_node_reads_the_accounts_keys_from_a_file_that_goes_with_its_epoch() {
    let mut stage = Stage::new(|it| {
        it.shape = qm_matching::Shape::for_peak(300, 3, 2, 2).unwrap();
        it.traders.resize(300, Default::default());
    });
    stage.senders = 0;
    let mut bench = Bench::on(stage.open(), MemoryDisk::default());
    bench.run(1000);
    let filed = bench.disk.read("agreed-0").unwrap().expect("it is filed");
    let marked = [&filed[..], b"mark"].concat();
    let damaged = Vec::from_iter(filed.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at % 100 == 50)));
    for (before, after) in [(&marked, &marked), (&damaged, &filed)] {
        bench.disk.write("agreed-0", before).unwrap();
        bench.restart();
        bench.advise();
        bench.run(6000);
        assert!(bench.halted.is_none() && bench.disk.read("agreed-0").unwrap().as_ref() == Some(after));
        assert!(bench.receipt(qm_market::Slot(bench.stage.ledger.next_seal().0 - 1)).is_some());
    }
}
