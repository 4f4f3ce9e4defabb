//! Transactions, certificates, restarts and followers, at a venue that has not opened.

use std::time::Duration;

use qm_ledger::testing::Stage;
use qm_market::{Asset, Price, Slot};
use qm_primitives::{Digest, NodeId, Signed, SigningKey};
use qm_protocol::*;

use super::bench::{Bench, MS};
use crate::Config;
use crate::attest::{Attestations, Executed};
use crate::ordering::UNSTORED_BLOCKS;
use crate::pool::{MAX_IN_A_BLOCK, Pool};

const GUEST: Peer = Peer::Guest(1);
const SECOND: Duration = Duration::from_secs(1);

fn bench(keep_slots: Option<u64>) -> Bench {
    Bench::new(
        &Stage::new(|_| {}),
        Config { keep_slots: keep_slots.unwrap_or(u64::MAX), no_archive: true, ..Config::default() },
    )
}

fn references(bench: &Bench, key: &SigningKey, price: u32) -> Transaction {
    let references = References::fresh(Slot(0), vec![(Asset(0), Price(price))]);
    Transaction::References(key.sign(&bench.venue.id, references))
}

fn submit(transaction: &Transaction) -> Message {
    Message::Ledger(LedgerMessage::Submit(transaction.clone()))
}

fn follow(bench: &mut Bench, peer: Peer, index: usize, height: u64) {
    bench.received.remove(&peer);
    bench.send(peer, [index], Message::Ledger(LedgerMessage::Follow(height)));
}

/// The heights that `peer` was sent, each checked, and whether each was a snapshot.
fn heights(bench: &Bench, peer: Peer) -> Vec<(u64, bool)> {
    let height = |(_, message): &(_, LedgerMessage)| match message {
        LedgerMessage::Block(block) => (block.verify(&bench.venue).unwrap().height, false),
        LedgerMessage::Snapshot(snapshot) => (snapshot.verify(&bench.venue).unwrap().height, true),
        other => panic!("{other:?}"),
    };
    bench.received.get(&peer).into_iter().flatten().map(height).collect()
}

fn assert_serves_from(bench: &mut Bench, index: usize, first: u64) {
    follow(bench, GUEST, index, first);
    bench.run(SECOND);
    let tip = bench.chain.len() as u64;
    assert_eq!(heights(bench, GUEST), (first..=tip).map(|height| (height, false)).collect::<Vec<_>>());
    follow(bench, GUEST, index, u64::MAX);
}

#[test]
fn time_moves_when_nothing_happens() {
    let mut bench = bench(None);
    bench.run(SECOND);
    assert_eq!(bench.chain.len(), 20);
    assert_serves_from(&mut bench, 2, 1);
}

#[test]
fn a_transaction_outlives_a_block_that_fails_and_is_recorded_once() {
    let mut bench = bench(None);
    let transaction = references(&bench, &bench.keyring.price_source().identity, 100);
    // The first leader's clock is so far off that its block is refused.
    bench.seats[1].skew = 5_000;
    for _ in 0..3 {
        bench.send(GUEST, 0..4, submit(&transaction));
        bench.run(SECOND);
    }
    assert!(bench.failed > 0);
    assert_eq!(bench.chain.iter().filter(|block| block.transactions.contains(&transaction)).count(), 1);
    assert!(bench.core(0).ledger().time() <= bench.now);
    assert!(bench.received.is_empty());
}

#[test]
fn an_invalid_transaction_is_rejected_with_its_reason() {
    let mut bench = bench(None);
    let forged = references(&bench, &bench.keyring.custodian().identity, 100);
    let seal = Transaction::Seal(Seal::new(Slot(0), Default::default(), []));
    for (transaction, reason) in [(forged, "not signed by the price source"), (seal, "only validators")] {
        bench.send(GUEST, [0], submit(&transaction));
        let (_, LedgerMessage::Rejected(id, why)) = bench.received.remove(&GUEST).unwrap().remove(0) else { panic!() };
        assert!(id == transaction.id() && why.contains(reason), "{why}");
    }
    bench.run(SECOND);
    assert!(bench.chain.iter().all(|block| block.transactions.is_empty()));
}

#[test]
fn a_node_that_calls_is_told_a_date_for_its_away_notice_that_outlasts_a_few_others() {
    let (mut stage, node) = (Stage::new(|_| {}), NodeId::new(6).unwrap());
    stage.block(Vec::from_iter((0..20).map(|life| stage.away(node, u64::MAX / 2 + 10 * life))));
    let mut bench = Bench::new(&stage, Config::default());
    bench.run(SECOND);
    bench.kill(0);
    bench.start(0);
    let [(_, LedgerMessage::PastNotice(past))] = &bench.received[&Peer::Node(node)][..] else { panic!() };
    let Says::Away(_, date) = past.body.says else { panic!() };
    stage.block(Vec::from_iter((20..24).map(|life| stage.away(node, u64::MAX / 2 + 10 * life))));
    assert_eq!(stage.ledger.check(&stage.away(node, date.0 + 1)), Ok(()));
}

#[test]
fn a_node_that_calls_as_a_guest_is_told_a_date_if_its_away_notice_is_too_old() {
    let (mut stage, node) = (Stage::new(|_| {}), NodeId::new(6).unwrap());
    stage.block(Vec::from_iter((100..120).map(|life| stage.away(node, life))));
    let mut bench = Bench::new(&stage, Config::default());
    bench.run(SECOND);
    for life in [119, 7] {
        bench.send(GUEST, [0], submit(&stage.away(node, life)));
    }
    let [(_, LedgerMessage::PastNotice(past))] = &bench.received[&GUEST][..] else { panic!() };
    assert_eq!(Transaction::Notice(Signed::clone(past)), stage.away(node, 111));
}

#[test]
fn a_flood_of_guests_neither_fills_the_pool_nor_crowds_out_a_node() {
    let bench = bench(None);
    let (key, mut pool) = (bench.keyring.price_source().identity, Pool::default());
    let flood: Vec<_> = (0..2 * MAX_IN_A_BLOCK as u32).map(|price| references(&bench, &key, price)).collect();
    (0..).zip(&flood).for_each(|(guest, it)| pool.add(Peer::Guest(guest), it.id(), it.clone()));
    assert_eq!(flood.iter().filter(|it| pool.contains(&it.id())).count(), MAX_IN_A_BLOCK);

    let wanted = references(&bench, &key, u32::MAX);
    pool.add(Peer::Node(NodeId::new(6).unwrap()), wanted.id(), wanted.clone());
    let chosen = pool.choose(&[].into());
    assert!(chosen.len() == MAX_IN_A_BLOCK && chosen.contains(&wanted));
    assert!(!pool.choose(&[wanted.id()].into()).contains(&wanted), "it is in a parent already");
}

#[test]
fn clocks_may_differ_a_little_and_a_leader_cannot_set_the_time() {
    let mut bench = bench(None);
    bench.kill(3);
    (bench.seats[0].skew, bench.seats[1].skew) = (200, -200);
    // The turn that is under way sees its clock step back, and lasts that much longer.
    bench.run_until(|bench| bench.chain.len() == 1);
    bench.run(2 * SECOND);
    assert_eq!((bench.chain.len(), bench.failed), (41, 0));
    assert!(!bench.forge(SECOND, Vec::new(), |_| {}));
}

#[test]
fn lost_signatures_are_sent_again() {
    let mut bench = bench(None);
    follow(&mut bench, GUEST, 0, 1);
    bench.lose_attests = true;
    bench.run(SECOND);
    assert!(heights(&bench, GUEST).is_empty());
    bench.lose_attests = false;
    bench.run(300 * MS);
    assert_eq!(heights(&bench, GUEST).len(), bench.chain.len());
}

#[test]
fn what_was_certified_but_not_stored_is_certified_again_after_all_lose_power() {
    let mut bench = bench(None);
    follow(&mut bench, GUEST, 0, 1);
    bench.run(1300 * MS);
    let before = bench.received.remove(&GUEST).unwrap();
    (0..4).for_each(|index| bench.kill(index));
    bench.run(SECOND);
    (0..3).for_each(|index| bench.start(index));
    assert_serves_from(&mut bench, 1, 1);

    follow(&mut bench, GUEST, 2, 1);
    bench.run(SECOND);
    for ((_, before), (_, after)) in before.iter().zip(&bench.received[&GUEST]) {
        let (LedgerMessage::Block(before), LedgerMessage::Block(after)) = (before, after) else { panic!() };
        assert_eq!(before.certificate.header, after.certificate.header);
    }
}

#[test]
fn a_validator_with_an_old_or_damaged_disk_fetches_what_it_lacks() {
    let mut bench = bench(None);
    bench.run(2 * SECOND);
    let old = bench.seats[3].disk.copy();
    bench.run(3 * SECOND);
    let damaged = bench.seats[3].disk.copy();
    let file = &damaged.list("blocks").unwrap()[2];
    let mut bytes = damaged.read(file).unwrap().unwrap();
    bytes[200] ^= 1;
    damaged.write(file, &bytes).unwrap();
    for disk in [old, damaged] {
        bench.kill(3);
        bench.run(SECOND);
        bench.seats[3].disk = disk;
        bench.skip_to_tip(3);
        bench.start(3);
        bench.run(SECOND);
        assert_serves_from(&mut bench, 3, 1);
    }
}

#[test]
fn a_file_that_cannot_be_read_for_once_costs_none_of_those_after_it() {
    let mut bench = bench(None);
    bench.run(3 * SECOND);
    (0..4).for_each(|index| bench.kill(index));
    let disk = bench.seats[3].disk.clone();
    let files = disk.list("blocks").unwrap();
    disk.remove(&files[0]).unwrap();
    bench.skip_to_tip(3);
    bench.start(3);
    bench.run(SECOND);
    assert_eq!(disk.list("blocks").unwrap(), files[1..]);
}

#[test]
fn validators_whose_disks_are_all_old_make_no_block_in_place_of_one_that_a_follower_has() {
    let mut lost = bench(None);
    follow(&mut lost, GUEST, 0, 1);
    lost.run(2 * SECOND);
    let (peer, mut out) = (Peer::Validator(ValidatorId(0)), Vec::<Action<()>>::new());
    let mut follower = qm_ledger::Follower::of_validators(lost.venue.clone(), 0);
    for (at, message) in lost.received[&GUEST].clone() {
        follower.receive(at, peer, message);
        follower.advance(at, &mut out);
    }
    follower.connected(lost.now, peer, &mut out);

    let mut restored = bench(None);
    restored.run(SECOND);
    restored.kill(3);
    for action in out {
        let Action::Send(_, message) = action else { continue };
        restored.send(GUEST, 0..2, message);
    }
    let height = restored.chain.len();
    restored.run(5 * SECOND);
    assert_eq!(restored.chain.len(), height);

    // They go on once a colleague has given them those blocks.
    restored.chain = lost.chain.clone();
    for (_, message) in lost.received[&GUEST].clone() {
        restored.send(Peer::Validator(ValidatorId(3)), 0..3, Message::Ledger(message));
    }
    restored.run(2 * SECOND);
    assert!(restored.core(0).ledger().height() > lost.chain.len() as u64);
}

#[test]
fn a_validator_that_is_far_behind_catches_up_from_the_only_colleague_that_is_not() {
    let mut bench = bench(None);
    bench.run_until(|bench| bench.chain.len() > 2048 + 20);
    (0..3).for_each(|index| bench.kill(index));
    bench.seats[0].disk = MemoryDisk::default();
    bench.skip_to_tip(0);
    let height = bench.chain.len() as u64;
    bench.start(0);
    bench.run(10 * SECOND);
    assert_eq!(bench.core(0).ledger().height(), height);
}

/// That colleague has only snapshots to offer.
#[test]
fn a_validator_catches_up_from_one_colleague_that_has_pruned_the_blocks() {
    let mut bench = bench(Some(1));
    bench.run_until(|bench| bench.chain.len() > 3 * 2048 + 20);
    follow(&mut bench, GUEST, 3, 1);
    bench.run(SECOND);
    assert!(heights(&bench, GUEST)[0].1, "it has the first block");
    (0..3).for_each(|index| bench.kill(index));
    bench.seats[0].disk = MemoryDisk::default();
    bench.skip_to_tip(0);
    let height = bench.chain.len() as u64;
    bench.start(0);
    bench.run(30 * SECOND);
    assert_eq!(bench.core(0).ledger().height(), height, "it never caught up");
}

#[test]
fn a_validator_catches_up_from_one_colleague_that_has_only_just_jumped_itself() {
    assert_catches_up_from_one_that_was_empty(None, 2048);
}

/// Now that one cannot have been sent the first blocks.
#[test]
fn a_validator_catches_up_from_one_colleague_that_jumped_after_the_others_had_pruned_their_blocks() {
    assert_catches_up_from_one_that_was_empty(Some(1), 3 * 2048);
}

fn assert_catches_up_from_one_that_was_empty(keep_slots: Option<u64>, last_snapshot: u64) {
    let mut bench = bench(keep_slots);
    let empty = |bench: &mut Bench, index: usize| {
        bench.seats[index].disk = MemoryDisk::default();
        bench.skip_to_tip(index);
        bench.start(index);
    };
    bench.run_until(|bench| bench.chain.len() as u64 > last_snapshot + 20);
    bench.kill(3);
    empty(&mut bench, 3);
    bench.run(2 * SECOND);
    assert!(bench.core(3).ledger().height() > last_snapshot);
    (0..3).for_each(|index| bench.kill(index));
    empty(&mut bench, 0);
    bench.run(30 * SECOND);
    assert!(bench.core(0).ledger().height() > last_snapshot, "it never caught up");
}

/// It may be alone in having the certificates of the last blocks before it.
#[test]
fn one_colleagues_latest_snapshot_is_never_taken_however_often_it_is_offered() {
    let mut ahead = bench(None);
    ahead.run_until(|bench| !bench.seats[0].disk.list("snapshot").unwrap().is_empty());
    follow(&mut ahead, GUEST, 0, 0);
    ahead.run(SECOND);
    let (_, snapshot) = ahead.received.remove(&GUEST).unwrap().remove(0);

    let mut bench = bench(None);
    (1..4).for_each(|index| bench.kill(index));
    for _ in 0..30 {
        bench.send(Peer::Validator(ValidatorId(3)), [0], Message::Ledger(snapshot.clone()));
        bench.run(SECOND);
    }
    assert_eq!(bench.core(0).ledger().height(), 0);
}

/// All are down, and then three start, with no node up.
fn cold_start() -> Bench {
    let mut bench = Bench::new(&Stage::opened(), Config::default());
    bench.run(SECOND);
    (0..4).for_each(|index| bench.kill(index));
    bench.nodes = qm_primitives::NodeSet::EMPTY;
    (0..3).for_each(|index| bench.start(index));
    bench
}

fn makes_blocks(bench: &mut Bench) -> bool {
    let height = bench.chain.len();
    bench.run(5 * SECOND);
    bench.chain.len() > height
}

#[test]
fn a_quorum_whose_disks_may_be_old_waits_for_the_other_validator_or_for_three_nodes() {
    let mut bench = cold_start();
    assert!(!makes_blocks(&mut bench), "a quorum went on from disks that may be old");
    bench.start(3);
    assert!(makes_blocks(&mut bench));

    let mut bench = cold_start();
    for (seat, is_enough) in [false, false, true].into_iter().enumerate() {
        let node = Peer::Node(qm_ledger::testing::node(seat));
        bench.link(node, true);
        bench.send(node, 0..3, Message::Ledger(LedgerMessage::SeenNothing));
        assert_eq!(makes_blocks(&mut bench), is_enough);
    }
}

#[test]
fn a_disk_is_borne_out_by_five_nodes_marks_if_three_have_kept_running_and_none_is_far_beyond_it() {
    use qm_protocol::ordering::Witnesses::{Confirming, Unopposed, Wanting};

    let mut stage = Stage::opened();
    let latest = |stage: &Stage| LedgerMessage::Watched(stage.blocks.last().unwrap().certificate.clone());
    let old = latest(&stage);
    stage.slots(30);
    let mut bench = Bench::new(&stage, Config::default());
    bench.run(SECOND);
    (1..4).for_each(|index| bench.kill(index));
    bench.nodes = qm_primitives::NodeSet::EMPTY;
    let restarted = LedgerMessage::Seen(stage.blocks.last().unwrap().certificate.clone());
    let (new, none) = (latest(&stage), LedgerMessage::SeenNothing);
    (0..2 * UNSTORED_BLOCKS).for_each(|_| _ = stage.block(Vec::new()));
    let lost = latest(&stage);
    for (few_nodes, shown, expected) in [
        (false, &[&new, &new, &new, &new][..], Wanting),
        (false, &[&new, &new, &new, &old, &old], Confirming),
        (false, &[&new, &new, &old, &old, &old], Unopposed),
        (false, &[&new, &new, &new, &new, &none], Unopposed),
        (false, &[&new, &new, &new, &new, &new, &lost], Wanting),
        (false, &[&new, &new, &new, &restarted, &restarted], Confirming),
        (false, &[&new, &new, &restarted, &restarted, &restarted, &restarted, &restarted], Unopposed),
        (true, &[&new, &new, &new], Unopposed),
        (true, &[&new, &new, &lost], Wanting),
    ] {
        bench.kill(0);
        bench.config.few_nodes = few_nodes;
        bench.start(0);
        for (seat, &message) in shown.iter().enumerate() {
            bench.send(Peer::Node(qm_ledger::testing::node(seat)), [0], Message::Ledger(message.clone()));
        }
        assert_eq!(bench.seats[0].witnesses, expected, "with {} nodes", shown.len());
    }
}

/// A node's certificate comes a little after its link is up.
#[test]
fn a_quorum_whose_disks_may_be_old_waits_for_what_three_nodes_have_to_show() {
    assert_waits_for_certificates(100 * MS);
}

#[test]
fn a_quorum_whose_disks_may_be_old_waits_for_nodes_certificates_that_are_over_three_seconds_late() {
    assert_waits_for_certificates(4 * SECOND);
}

fn assert_waits_for_certificates(late_by: Duration) {
    let mut lost = Bench::new(&Stage::opened(), Config::default());
    follow(&mut lost, GUEST, 0, 1);
    lost.run(3 * SECOND);
    let Some((_, LedgerMessage::Block(last))) = lost.received[&GUEST].last() else { panic!() };

    let mut bench = cold_start();
    assert!(!makes_blocks(&mut bench));
    let (height, nodes) = (bench.chain.len(), [0, 1, 2].map(qm_ledger::testing::node).map(Peer::Node));
    nodes.into_iter().for_each(|node| bench.link(node, true));
    bench.run(late_by);
    for node in nodes {
        bench.send(node, 0..3, Message::Ledger(LedgerMessage::Seen(last.certificate.clone())));
    }
    bench.run(5 * SECOND);
    assert_eq!(bench.chain.len(), height, "a quorum went on from old disks");
}

#[test]
fn validators_that_restart_beside_one_that_has_kept_running_need_no_node() {
    let mut bench = Bench::new(&Stage::opened(), Config::default());
    bench.run(SECOND);
    (1..4).for_each(|index| bench.kill(index));
    bench.nodes = qm_primitives::NodeSet::EMPTY;
    (1..3).for_each(|index| bench.start(index));
    bench.run(2 * SECOND);
    let failed = bench.failed;
    assert!(makes_blocks(&mut bench) && bench.failed == failed);
}

#[test]
fn a_guest_that_asks_is_shown_the_latest_certificate() {
    let mut bench = Bench::new(&Stage::opened(), Config::default());
    bench.run(SECOND);
    bench.send(GUEST, [0], Message::Ledger(LedgerMessage::Latest));
    let [(_, LedgerMessage::Seen(latest))] = &bench.received[&GUEST][..] else { panic!() };
    assert_eq!(latest.verify(&bench.venue).unwrap().height, bench.chain.len() as u64);
}

/// What the first validator answers.
fn how_far(bench: &mut Bench) -> Option<u64> {
    let nonce = Digest([9; 32]);
    bench.send(GUEST, [0], Message::Ledger(LedgerMessage::HowFar(nonce)));
    let [(_, LedgerMessage::Reached(answer))] = &bench.received.remove(&GUEST)?[..] else { panic!() };
    let reached = answer.verify(&bench.venue.id, &bench.venue.genesis.validators[0].key).unwrap();
    assert_eq!((reached.validator, reached.nonce), (ValidatorId(0), nonce));
    Some(reached.height)
}

/// With one validator down, a corrupt one can keep its signatures back, and certify for others alone.
#[test]
fn a_validator_says_how_far_it_has_signed_though_it_lacks_the_certificates() {
    let mut bench = Bench::new(&Stage::opened(), Config::default());
    bench.run(SECOND);
    bench.lose_attests = true;
    bench.run(SECOND);
    assert_eq!(how_far(&mut bench), Some(bench.chain.len() as u64), "its answer hides blocks that it has signed");
}

#[test]
fn after_a_restart_it_says_nothing_until_it_has_all_that_it_may_have_signed() {
    let mut bench = bench(None);
    bench.run(SECOND);
    bench.lose_attests = true;
    bench.run(SECOND);
    bench.kill(0);
    // Consensus has yet to give it those blocks again.
    let (signed, stored) = (bench.chain.len(), bench.seats[0].stored);
    bench.skip_to_tip(0);
    bench.start(0);
    assert!(bench.core(0).ledger().height() < signed as u64);
    assert_eq!(how_far(&mut bench), None);

    bench.kill(0);
    bench.seats[0].stored = stored;
    bench.start(0);
    bench.run_until(|bench| bench.chain.len() == signed + 5);
    assert_eq!(how_far(&mut bench), Some(signed as u64 + 5), "one of those five was its own");
}

/// With a colleague down as well, no command would get its three answers otherwise, though the ledger moves.
#[test]
fn a_validator_whose_own_blocks_all_come_too_late_says_how_far_it_has_signed() {
    let mut bench = bench(None);
    bench.run(SECOND);
    bench.kill(3);
    bench.kill(0);
    bench.late_leader = Some(0);
    bench.start(0);
    let height = bench.chain.len();
    bench.run(30 * SECOND);
    assert!(bench.chain.len() > height + 50 && bench.core(0).ledger().height() == bench.chain.len() as u64);
    assert!(how_far(&mut bench).is_some(), "it never says how far it has signed");

    // Its last life's nonce does not count.
    bench.kill(0);
    bench.seats[0].stored = 0;
    bench.seats[0].disk = Default::default();
    bench.start(0);
    assert_eq!(bench.core(0).ledger().height(), bench.chain.len() as u64);
    assert_eq!(how_far(&mut bench), None);
}

/// It starts with an empty disk, and is given old blocks, more than it can have signed without storing them.
#[test]
fn no_number_of_old_blocks_makes_a_validator_with_an_empty_disk_say_how_far_it_has_signed() {
    let mut stage = Stage::new(|_| {});
    (0..2 * UNSTORED_BLOCKS).for_each(|_| _ = stage.block(Vec::new()));
    assert_eq!(how_far(&mut Bench::new(&stage, Config::default())), None);
}

#[test]
fn a_forged_certificate_keeps_no_validator_from_voting() {
    let mut bench = bench(None);
    follow(&mut bench, GUEST, 0, 1);
    bench.run(SECOND);
    let (_, LedgerMessage::Block(mut block)) = bench.received[&GUEST][0].clone() else { panic!() };
    block.certificate.header.height = u64::MAX;
    bench.send(GUEST, 0..4, Message::Ledger(LedgerMessage::Seen(block.certificate)));
    bench.run(SECOND);
    assert_eq!(bench.chain.len(), 40);
}

#[test]
fn the_last_validator_to_sign_is_in_the_certificate_that_it_sends() {
    let stage = Stage::opened();
    let FinalBlock { certificate: Certificate { header, .. }, block } = stage.blocks[0].clone();
    let sign = |id: u8| stage.keyring.validator(id.into()).identity.signature(&stage.venue.id, &header);
    let signatures = (0..4).map(|id| (ValidatorId(id), sign(id))).collect();
    let mut attestations = Attestations::default();
    attestations.push(&stage.venue, Executed { header, block, state: None, signatures });
    let (certified, _) = attestations.pop_certified(&stage.venue, ValidatorId(3)).unwrap();
    assert!(certified.verify(&stage.venue).is_ok());
    assert!(certified.certificate.signatures.iter().any(|(signer, _)| signer.0 == 3));
}

#[test]
fn old_blocks_give_way_to_a_snapshot() {
    let mut bench = bench(Some(1));
    let snapshots = |bench: &Bench| bench.seats[0].disk.list("snapshot").unwrap();
    let mut used = Vec::new();
    for _ in 0..4 {
        let before = snapshots(&bench);
        let height = bench.chain.len();
        bench.run_until(|bench| bench.chain.len() > height + 2000 && snapshots(bench) != before);
        used.push(bench.seats[0].disk.used_bytes());
    }
    assert!(used[3] < used[2] * 11 / 10, "{used:?}");

    bench.kill(3);
    bench.seats[3].disk = MemoryDisk::default();
    bench.skip_to_tip(3);
    bench.start(3);
    bench.run(SECOND);
    // It goes on from the snapshot that it fetched, and is then needed for every certificate.
    bench.kill(3);
    bench.start(3);
    bench.kill(0);
    follow(&mut bench, GUEST, 3, 1);
    bench.run(2 * SECOND);
    let sent = heights(&bench, GUEST);
    assert!(sent[0].1, "{:?}", sent[0]);
    assert!(sent[1..].iter().copied().eq((sent[0].0 + 1..=bench.chain.len() as u64).map(|height| (height, false))));
}

#[test]
fn a_colleague_that_is_first_with_a_snapshot_leaves_no_gap_in_the_history() {
    // The same again gives the same snapshot, which the colleague then has a moment before it is certified.
    let mut first = bench(None);
    first.run_until(|bench| !bench.seats[0].disk.list("snapshot").unwrap().is_empty());
    follow(&mut first, GUEST, 0, 0);
    first.run(SECOND);
    let (height, _) = heights(&first, GUEST)[0];
    let (_, snapshot) = first.received.remove(&GUEST).unwrap().remove(0);

    let mut bench = bench(None);
    bench.run_until(|bench| bench.chain.len() as u64 == height - 1);
    bench.send(Peer::Validator(ValidatorId(3)), 0..3, Message::Ledger(snapshot));
    bench.run(SECOND);
    follow(&mut bench, GUEST, 0, height);
    bench.run(SECOND);
    assert_eq!(heights(&bench, GUEST)[0], (height, false));
}

#[test]
fn a_guest_gets_the_snapshot_in_place_of_kept_blocks_only_if_it_asks() {
    let mut bench = bench(None);
    bench.run_until(|bench| !bench.seats[0].disk.list("snapshot").unwrap().is_empty());
    for (guest, from, starts_with_snapshot) in [(GUEST, 0, true), (Peer::Guest(77), 1, false)] {
        follow(&mut bench, guest, 0, from);
        bench.run(SECOND);
        assert_eq!(heights(&bench, guest)[0].1, starts_with_snapshot);
    }
}

#[test]
fn a_guest_that_keeps_asking_for_the_snapshot_is_sent_it_once_on_each_link() {
    let mut bench = bench(None);
    bench.run_until(|bench| !bench.seats[0].disk.list("snapshot").unwrap().is_empty());
    let assert_sent_once = |bench: &mut Bench, guest| {
        bench.received.remove(&guest);
        for _ in 0..4 {
            bench.send(guest, [0], Message::Ledger(LedgerMessage::Follow(0)));
            bench.run(SECOND);
        }
        let sent = heights(bench, guest);
        let expected = (sent[0].0..=bench.chain.len() as u64).map(|height| (height, height == sent[0].0));
        assert!(sent.iter().copied().eq(expected), "{} snapshots", sent.iter().filter(|it| it.1).count());
    };
    assert_sent_once(&mut bench, GUEST);
    // One that lost its link, and the snapshot with it, calls again. So may one that had asked for no more.
    assert_sent_once(&mut bench, Peer::Guest(2));
    follow(&mut bench, GUEST, 0, u64::MAX);
    bench.run(SECOND);
    assert_sent_once(&mut bench, GUEST);
}

#[test]
fn guests_that_ask_for_everything_share_one_rate_and_delay_no_live_block() {
    let mut bench = bench(None);
    bench.run(20 * SECOND);
    let (node, tip) = (Peer::Node(NodeId::new(0).unwrap()), bench.chain.len() as u64);
    follow(&mut bench, node, 0, tip + 1);
    for _ in 0..100 {
        (10..30).for_each(|guest| bench.send(Peer::Guest(guest), [0], Message::Ledger(LedgerMessage::Follow(1))));
        bench.run(10 * MS);
    }
    let to_guests: usize = bench.received.iter().filter(|(peer, _)| **peer != node).map(|(_, sent)| sent.len()).sum();
    assert!((1000..7000).contains(&to_guests), "{to_guests}");
    let sent: Vec<_> = bench.received[&node].iter().map(|(at, _)| *at).collect();
    assert_eq!(sent, bench.chain[tip as usize..].iter().map(|block| block.time).collect::<Vec<_>>());
}

/// Its link is slow, so it keeps asking for blocks that are on their way.
#[test]
fn a_node_that_keeps_asking_is_sent_its_blocks_again_only_at_a_slow_rate() {
    let mut bench = bench(None);
    bench.run(20 * SECOND);
    let node = Peer::Node(NodeId::new(0).unwrap());
    for _ in 0..200 {
        bench.send(node, [0], Message::Ledger(LedgerMessage::Follow(1)));
        bench.run(100 * MS);
    }
    let bytes: usize = bench.received[&node].iter().map(|(_, message)| borsh::object_length(message).unwrap()).sum();
    assert!((2_000_000..7_000_000).contains(&bytes), "{bytes}");
}

#[test]
fn a_full_disk_stops_one_validator_with_a_clear_reason() {
    let mut bench = bench(None);
    bench.seats[2].disk.set_full(true);
    bench.run(2 * SECOND);
    let reason = bench.seats[2].halted.as_deref().unwrap();
    assert!(reason.starts_with("cannot keep the ledger's blocks on disk: no storage space"), "{reason}");
    assert_serves_from(&mut bench, 0, 1);
}

#[test]
fn history_is_kept_by_checkpoints_within_a_bound_and_a_guest_is_offered_the_oldest() {
    let oldest = |keep_slots, keep_bytes| {
        let mut bench =
            Bench::new(&Stage::new(|_| {}), Config { keep_slots, keep_bytes, no_archive: true, ..Config::default() });
        bench.run_until(|bench| bench.chain.len() > 4 * 2048 + 20);
        follow(&mut bench, GUEST, 0, 1);
        bench.run(SECOND);
        heights(&bench, GUEST)[0]
    };
    assert_eq!([oldest(60, u64::MAX), oldest(3600, 0)], [(2 * 2048, true), (3 * 2048, true)]);
}

/// A machine that stands by is a guest, and halts unless it is told.
#[test]
fn a_guest_is_told_whether_its_block_is_of_this_history_if_it_has_had_a_seat() {
    let mut bench = bench(None);
    bench.run_until(|bench| bench.chain.len() > 3);
    follow(&mut bench, GUEST, 0, 1);
    bench.run_until(|bench| bench.chain.len() > 140);
    let Some((_, LedgerMessage::Block(first))) = bench.received[&GUEST].first().cloned() else { panic!("no block") };
    let (operator, stranger) = (bench.venue.genesis.nodes[0].endpoint.key, qm_primitives::VerifyingKey([1; 32]));
    for (guest, key, is_told) in [(Peer::Guest(5), operator, true), (Peer::Guest(6), stranger, false)] {
        bench.connect(guest, key);
        bench.send(guest, [0], Message::Ledger(LedgerMessage::Seen(first.certificate.clone())));
        let told =
            bench.received.get(&guest).is_some_and(|all| all.iter().any(|it| it.1 == LedgerMessage::SameHistory(1)));
        assert_eq!(told, is_told);
    }
}

#[test]
fn a_relay_is_sent_the_blocks_before_its_checkpoint_a_few_at_a_time_while_it_follows() {
    let (mut bench, relay) = (bench(None), Peer::Relay(RelayId(0)));
    bench.run_until(|bench| !bench.seats[0].disk.list("snapshot").unwrap().is_empty());
    follow(&mut bench, relay, 0, 0);
    let (mut before, mut answers) = (2049, 0);
    loop {
        bench.send(relay, [0], Message::Ledger(LedgerMessage::Rewind(before)));
        bench.run(100 * MS);
        let mut rewound =
            bench.received.get_mut(&relay).unwrap().extract_if(.., |it| matches!(it.1, LedgerMessage::Rewound(..)));
        let Some((_, LedgerMessage::Rewound(height, blocks))) = rewound.next() else { panic!("no answer") };
        let heights = blocks.iter().map(|block| block.verify(&bench.venue).unwrap().height);
        assert!(height == before && heights.eq((1..before).rev().take(blocks.len())));
        if blocks.is_empty() {
            break;
        }
        (before, answers) = (before - blocks.len() as u64, answers + 1);
    }
    assert_eq!((before, answers), (1, 4));
    assert!(heights(&bench, relay).into_iter().eq((2048..=bench.chain.len() as u64).map(|it| (it, it == 2048))));
}

#[test]
fn a_node_that_has_said_stop_is_sent_nothing_and_gains_no_repeats_by_it() {
    let (mut bench, node) = (bench(None), Peer::Node(NodeId::new(0).unwrap()));
    bench.run(20 * SECOND);
    for _ in 0..200 {
        bench.send(node, [0], Message::Ledger(LedgerMessage::Follow(u64::MAX)));
        bench.send(node, [0], Message::Ledger(LedgerMessage::Follow(1)));
        bench.run(100 * MS);
    }
    let bytes: usize = bench.received[&node].iter().map(|(_, message)| borsh::object_length(message).unwrap()).sum();
    assert!((2_000_000..7_000_000).contains(&bytes), "{bytes}");
    follow(&mut bench, node, 0, u64::MAX);
    bench.run(SECOND);
    assert_eq!(heights(&bench, node), []);
}
