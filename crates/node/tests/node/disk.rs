use std::sync::Arc;

use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_node::{KEYS_PREFIX, STATE_PREFIX};
use qm_primitives::{Digest, encode};
use qm_protocol::{Disk, Event, MemoryDisk, Message, Peer, RelayId};

use crate::bench::{Bench, VALIDATOR, seat};

#[test]
fn a_full_disk_halts_the_node_with_a_clear_error() {
    let (mut stage, disk) = (Stage::new(|_| {}), MemoryDisk::default());
    stage.up = Default::default();
    disk.set_full(true);
    let mut bench = Bench::on(stage, disk);
    bench.run(500);
    assert!(bench.halted.unwrap().starts_with("the disk is full"));
}

#[test]
fn the_epoch_key_is_on_file_before_it_is_posted_and_a_later_life_uses_it() {
    let mut stage = Stage::new(|_| {});
    stage.up = Default::default();
    let mut bench = Bench::on(stage, MemoryDisk::default());
    bench.run(500);
    assert_eq!(bench.stage.ledger.latest_epoch().ceremony.posted().len(), 1);
    let key = |bench: &Bench| bench.disk.read(&bench.disk.list(KEYS_PREFIX).unwrap()[0]).unwrap();
    let first = key(&bench);
    bench.restart();
    bench.run(500);
    assert_eq!(key(&bench), first);
}

#[test]
fn a_guest_is_served_proofs_and_a_state_that_nobody_needs_is_withheld_and_pruned() {
    let (disk, digests) = (MemoryDisk::default(), [Digest([1; 32]), Digest([2; 32])]);
    disk.write(&format!("{STATE_PREFIX}000000000000-{}", digests[0]), b"state").unwrap();
    disk.write(&format!("proof-000000000000-{}", digests[1]), b"proof").unwrap();
    let mut bench = Bench::on(Stage::opened(), disk);
    for digest in digests {
        bench.give(Event::Message(Peer::Guest(1), Message::Fetch(digest)));
    }
    let answers = bench
        .sent
        .iter()
        .filter_map(|(_, it)| if let Message::Fetched(_, it) = it { Some(it.as_deref().cloned()) } else { None });
    assert_eq!(Vec::from_iter(answers), [None, Some(b"proof".to_vec())]);
    bench.run(500);
    let files = Vec::from_iter(bench.disk.list("").unwrap().into_iter().filter(|name| !name.starts_with("seen-")));
    let operator = bench.stage.keyring.node(seat().index()).identity.public();
    let spare = format!("spare-{}", hex::encode(bench.stage.ledger.spare_key(&operator).unwrap().1.0));
    assert_eq!(files, [format!("{KEYS_PREFIX}0"), format!("proof-000000000000-{}", digests[1]), spare]);
}

#[test]
fn a_state_is_served_to_a_validator_and_to_no_guest_or_relay() {
    let (mut stage, disk) = (Stage::opened(), MemoryDisk::default());
    stage.up = nodes(4..7);
    stage.slots(3);
    let state = stage.ledger.scarce_states().next().unwrap();
    disk.write(&format!("{STATE_PREFIX}{:012}-{}", state.tape.0, state.digest), b"state").unwrap();
    let mut bench = Bench::on(stage, disk);
    bench.wake();
    for peer in [Peer::Guest(1), Peer::Relay(RelayId(0)), VALIDATOR] {
        bench.give(Event::Message(peer, Message::Fetch(state.digest)));
    }
    let answers = bench
        .sent
        .iter()
        .filter_map(|(_, it)| if let Message::Fetched(_, it) = it { Some(it.as_deref().cloned()) } else { None });
    assert_eq!(Vec::from_iter(answers), [None, None, Some(b"state".to_vec())]);
}

#[test]
fn a_node_fetches_a_slots_proof_that_no_prover_has_sent_it() {
    let mut bench = Bench::on(Stage::opened(), MemoryDisk::default());
    let peer = Peer::Node(node(0));
    bench.give(Event::Connected { peer, key: bench.stage.venue.genesis.nodes[0].endpoint.key });
    while bench.stage.ledger.slot(Slot(1)).is_none_or(|record| record.proof.is_none()) {
        bench.step();
    }
    let proof = bench.stage.ledger.slot(Slot(1)).unwrap().proof.clone().unwrap();
    bench.give(Event::Message(peer, Message::Proof(Slot(1), Arc::new(b"another".to_vec()))));
    bench.run(3000);
    assert!(bench.sent.iter().any(|(_, message)| matches!(message, Message::Fetch(it) if *it == proof.digest)));
    bench.give(Event::Message(peer, Message::Fetched(proof.digest, Some(Arc::new(encode(&proof.job))))));
    bench.run(100);
    assert!(bench.disk.list("proof-").unwrap().iter().any(|name| name.ends_with(&proof.digest.to_string())));
}

#[test]
fn a_proof_of_the_stock_that_was_damaged_before_the_start_is_fetched_again() {
    let (stage, disk) = (Stage::opened(), MemoryDisk::default());
    let proofs =
        (0..200).map(|job| encode(&qm_mpc::JobId(job))).map(|proof| (qm_protocol::proof_digest(&proof), proof));
    let damaged = stage.ledger.stock().filter(|item| !item.is_sheet()).last().unwrap().makings[0].proof;
    for (digest, proof) in proofs {
        disk.write(&format!("proof-000000000000-{digest}"), if digest == damaged { &[] } else { &proof }).unwrap();
    }
    assert!(disk.list("proof-").unwrap().iter().any(|name| name.ends_with(&damaged.to_string())));
    let mut bench = Bench::on(stage, disk);
    bench.give(Event::Connected { peer: Peer::Node(node(0)), key: bench.stage.venue.genesis.nodes[0].endpoint.key });
    bench.run(3000);
    let is_fetched = bench.sent.iter().any(|(_, message)| matches!(message, Message::Fetch(it) if *it == damaged));
    assert!(is_fetched, "it believes the file's name");
}
