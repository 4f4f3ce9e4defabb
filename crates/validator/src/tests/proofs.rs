//! The proofs of a triple that trades alone.

use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::{Stage, node};
use qm_primitives::{NODES, NodeSet, Time, encode};
use qm_protocol::{Archived, Disk, Holdings, Message, Peer, Watermark};

use super::bench::{Bench, MS};
use crate::Config;

#[test]
fn the_proof_that_the_ledger_names_is_kept_over_a_restart_and_served_until_the_archives_have_it() {
    let mut stage = Stage::opened();
    stage.slots(3);
    let (slot, proof) = stage.ledger.slots().rev().find_map(|it| Some((it.slot, it.proof.clone()?))).unwrap();
    let (mut bench, bytes) = (Bench::new(&stage, Config::default()), Arc::new(encode(&proof.job)));
    bench.send(Peer::Node(node(0)), 0..2, Message::Proof(slot, Arc::new(b"false".to_vec())));
    bench.send(Peer::Node(node(6)), [0], Message::Proof(slot, bytes.clone()));
    assert_eq!(bench.seats[1].disk.list("proof-").unwrap(), [""; 0]);
    (0..4).for_each(|validator| bench.kill(validator));
    bench.nodes = NodeSet::EMPTY;
    bench.start(0);

    let mut is_served_an_hour_after = |height| {
        let holdings = Holdings { proofs: [Watermark { height, time: Time(0) }; NODES], ..Holdings::default() };
        let archived = Archived { holdings: vec![holdings], ..Archived::default() };
        bench.tell(&archived);
        bench.now = bench.now + Duration::from_secs(3600);
        bench.tell(&archived);
        bench.about_states.clear();
        bench.send(Peer::Guest(1), [0], Message::Fetch(proof.digest));
        bench.run(300 * MS);
        bench.about_states.contains(&(0, Peer::Guest(1), Message::Fetched(proof.digest, Some(bytes.clone()))))
    };
    assert!(is_served_an_hour_after(1), "the proof is lost");
    assert!(!is_served_an_hour_after(stage.ledger.height()));
    assert_eq!(bench.seats[0].disk.list("proof-").unwrap(), [""; 0]);
}
