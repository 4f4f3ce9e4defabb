//! The proofs of a triple that trades alone.

use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_primitives::{Digest, NODES, NodeSet, Time, encode};
use qm_protocol::{Archived, Disk, Holdings, LedgerMessage, Message, Peer, Product, Says, Watermark};

use super::bench::{Bench, MS};
use crate::Config;

/// Nodes 0, 1 and 6 have reported a candidate's proof, which has this hash and these bytes.
fn with_a_reported_proof(config: Config) -> (Bench, Slot, Digest, Arc<Vec<u8>>) {
    let mut stage = Stage::opened();
    stage.slots(3);
    stage.up = nodes([0, 1, 6]);
    stage.slots(3);
    stage.until(|ledger| ledger.scarce_proofs().next().is_some());
    let proof = stage.ledger.scarce_proofs().next().unwrap();
    (Bench::new(&stage, config), proof.slot, proof.digest, Arc::new(encode(&proof.job)))
}

/// Node 0 never answers, node 1 sends a false proof, and node 6 what it has. The others have none.
fn answer_fetches(bench: &mut Bench, digest: Digest, held: Option<&Arc<Vec<u8>>>, millis: u32) {
    for _ in 0..millis / 10 {
        bench.run(10 * MS);
        let asked = Vec::from_iter(bench.about_states.extract_if(.., |it| it.2 == Message::Fetch(digest)));
        for (validator, peer, _) in asked.into_iter().filter(|it| it.1 != Peer::Node(node(0))) {
            let false_proof = (peer == Peer::Node(node(1))).then(|| Arc::new(b"false".to_vec()));
            let answer = held.filter(|_| peer == Peer::Node(node(6))).cloned().or(false_proof);
            bench.send(peer, [validator], Message::Fetched(digest, answer));
        }
    }
}

fn files(bench: &Bench) -> usize {
    bench.seats.iter().map(|seat| seat.disk.list("proof-").unwrap().len()).sum()
}

#[test]
fn the_proof_that_the_ledger_names_is_kept_over_a_restart_and_served_until_the_archives_have_it() {
    let (mut bench, slot, digest, bytes) = with_a_reported_proof(Config::default());
    answer_fetches(&mut bench, digest, None, 100);
    assert_eq!((files(&bench), bench.core(0).ledger().next_verdict()), (0, slot), "a false proof is taken");
    answer_fetches(&mut bench, digest, Some(&bytes), 2000);
    assert!(bench.core(0).ledger().slot(slot).unwrap().is_settled() && files(&bench) >= 3);
    let keeper = (0..4).find(|&it| !bench.seats[it].disk.list("proof-").unwrap().is_empty()).unwrap();
    (0..4).for_each(|validator| bench.kill(validator));
    bench.nodes = NodeSet::EMPTY;
    bench.start(keeper);
    let height = bench.core(keeper).ledger().height();

    let mut is_served_an_hour_after = |height| {
        let holdings = Holdings { proofs: [Watermark { height, time: Time(0) }; NODES], ..Holdings::default() };
        let archived = Archived { holdings: vec![holdings], ..Archived::default() };
        bench.tell(&archived);
        bench.now = bench.now + Duration::from_secs(3600);
        bench.tell(&archived);
        bench.about_states.clear();
        bench.send(Peer::Guest(1), [keeper], Message::Fetch(digest));
        bench.run(300 * MS);
        bench.about_states.contains(&(keeper, Peer::Guest(1), Message::Fetched(digest, Some(bytes.clone()))))
    };
    assert!(is_served_an_hour_after(1), "the proof is lost");
    assert!(!is_served_an_hour_after(height));
    assert_eq!(bench.seats[keeper].disk.list("proof-").unwrap(), [""; 0]);
}

#[test]
fn a_validator_that_wants_no_archive_gives_no_empty_word_and_deletes_the_proof_later() {
    let (mut bench, slot, digest, bytes) = with_a_reported_proof(Config { no_archive: true, ..Config::default() });
    answer_fetches(&mut bench, digest, None, 100);
    assert_eq!(bench.core(0).ledger().next_verdict(), slot);
    answer_fetches(&mut bench, digest, Some(&bytes), 2000);
    assert!(bench.core(0).ledger().slot(slot).unwrap().is_settled() && files(&bench) >= 3);
    bench.now = bench.now + Duration::from_secs(3600);
    bench.run(300 * MS);
    assert_eq!(files(&bench), 0);
}

#[test]
fn a_candidates_proof_is_fetched_before_its_reports_are_in_a_block_and_only_if_all_three_agree() {
    let mut stage = Stage::opened();
    stage.up = nodes([0, 1, 6]);
    stage.until(|ledger| ledger.jobs().any(|work| ledger.is_urgent(work) && work.permit.is_some()));
    let work = stage.ledger.jobs().find(|work| stage.ledger.is_urgent(work)).unwrap();
    let product @ Product::Proof { claim, commitments, proof } = stage.product(work) else { panic!("it is a proof") };
    let another = Product::Proof { claim, commitments, proof: Digest([1; 32]) };
    for (last, fetches) in [(product.clone(), vec![proof]), (another, vec![])] {
        let mut bench = Bench::new(&stage, Config::default());
        bench.run(MS);
        for (seat, product) in [(0, product.clone()), (1, product.clone()), (6, last)] {
            let report = stage.says(work.job.epoch, node(seat), Says::Done(work.job.id, product));
            bench.send(Peer::Node(node(seat)), [0], Message::Ledger(LedgerMessage::Submit(report)));
        }
        let is_fetched = |digest| bench.about_states.iter().any(|it| it.2 == Message::Fetch(digest));
        assert_eq!(Vec::from_iter([proof, Digest([1; 32])].into_iter().filter(|&it| is_fetched(it))), fetches);
        assert!(bench.core(0).ledger().scarce_proofs().next().is_none());
    }
}
