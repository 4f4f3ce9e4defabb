//! Archives on virtual time, behind servers that hand out a staged venue's history. How clients fare with one is tested
//! with the client, and a real process in the runbook's test.

#![allow(clippy::unwrap_used, reason = "these are tests")]

mod auditors;
mod mending;
mod states;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use qm_archive::{Archive, Config, Filler, Note};
use qm_audit::Dossier;
use qm_ledger::Ledger;
use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{Digest, SigningKey, Time, encode};
use qm_protocol::*;
use qm_record::{Record, proofs_of};
use qm_sim::world::{Happening, MachineId, Weather, World};

/// What the servers have.
struct Held {
    blocks: Vec<FinalBlock>,
    snapshots: Vec<Snapshot>,
    /// By validator: it has no block up to this height.
    pruned: [u64; 4],
    proofs: BTreeMap<Digest, Vec<u8>>,
    /// Those that validator 2 has.
    triples_proofs: BTreeMap<Digest, Vec<u8>>,
    /// Unlike at first.
    node_1_answers: bool,
}

/// A validator, which gives out each block once its time has come, or a node. Of those only node 6 has proofs, node 0
/// sends false ones, and node 1 never answers.
struct Server {
    me: Peer,
    held: Arc<Mutex<Held>>,
    followers: BTreeMap<Peer, u64>,
    feed_at: Time,
}

impl Core for Server {
    type Note = ();

    fn handle(&mut self, now: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
        let held = self.held.lock().unwrap();
        match (self.me, event) {
            (_, Event::Message(peer, Message::Ledger(LedgerMessage::Follow(from)))) => {
                _ = self.followers.insert(peer, from)
            }
            (Peer::Node(node), Event::Message(peer, Message::Fetch(digest)))
                if node.index() != 1 || held.node_1_answers =>
            {
                let proof = held.proofs.get(&digest).filter(|_| node.index() == 6).cloned();
                let proof = proof.or((node.index() == 0).then(|| b"false".to_vec()));
                out.push(Action::Send(vec![peer], Message::Fetched(digest, proof.map(Arc::new))));
            }
            (Peer::Validator(id), Event::Message(peer, Message::Fetch(digest))) => {
                let proof = held.triples_proofs.get(&digest).filter(|_| id.0 == 2).cloned();
                out.push(Action::Send(vec![peer], Message::Fetched(digest, proof.map(Arc::new))));
            }
            (Peer::Validator(id), Event::Tick) => {
                self.feed_at = now + Duration::from_millis(50);
                for (&peer, next) in &mut self.followers {
                    let (pruned, mut send) =
                        (held.pruned[usize::from(id.0)], |it| out.push(Action::Send(vec![peer], Message::Ledger(it))));
                    if *next <= pruned {
                        let oldest = held.snapshots.iter().find(|it| it.certificate.header.height == pruned).unwrap();
                        send(LedgerMessage::Snapshot(Arc::new(oldest.clone())));
                        *next = pruned + 1;
                    }
                    for block in
                        held.blocks.iter().skip(*next as usize - 1).take_while(|it| it.block.time <= now).take(60)
                    {
                        send(LedgerMessage::Block(block.clone()));
                        *next += 1;
                    }
                }
            }
            _ => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        matches!(self.me, Peer::Validator(_)).then_some(self.feed_at)
    }
}

struct Scene {
    stage: Stage,
    world: World,
    held: Arc<Mutex<Held>>,
    /// The proofs that each result stands on, and when it was proved.
    results: BTreeMap<Slot, (Time, Vec<Digest>)>,
    archives: u8,
    /// What the archives have reported, in order.
    notes: Vec<Note>,
}

impl Scene {
    /// A venue of 100 slots, in which node 5 equivocates. The clock is at its first block.
    fn new() -> Self {
        let mut stage = Stage::opened();
        stage.slots(3);
        let first = stage.receipt(Slot(0), node(5)).receipt;
        let second =
            stage.keyring.node(5).identity.sign(&stage.venue.id, Receipt { root: Digest::default(), ..first.body });
        stage.block(vec![Transaction::Evidence(Epoch(0), Evidence::TwoReceipts(Box::new([first, second])))]);
        stage.slots(97);
        Self::of(stage)
    }

    fn of(stage: Stage) -> Self {
        let (mut ledger, mut results) = (Ledger::new(stage.venue.clone()), BTreeMap::new());
        for block in &stage.blocks {
            for bulletin in ledger.apply(&block.block).header.bulletins {
                if let Bulletin::Proved { slot, .. } = bulletin {
                    results.insert(slot, (ledger.time(), proofs_of(&ledger, slot)));
                }
            }
        }
        let proofs = (0..10_000).map(|job| encode(&JobId(job))).map(|proof| (proof_digest(&proof), proof)).collect();
        let held = Held {
            blocks: stage.blocks.clone(),
            snapshots: stage.snapshots.clone(),
            pruned: [0; 4],
            proofs,
            triples_proofs: BTreeMap::new(),
            node_1_answers: false,
        };
        let (held, mut world) = (Arc::new(Mutex::new(held)), World::new(1, stage.blocks[0].block.time, Weather::FAIR));
        let genesis = &stage.venue.genesis;
        let nodes = (0..).zip(&genesis.nodes).map(|(seat, it)| (Peer::Node(node(seat)), it.endpoint.key));
        for (me, key) in
            nodes.chain((0..).zip(&genesis.validators).map(|(id, it)| (Peer::Validator(ValidatorId(id)), it.key)))
        {
            let machine = world.add_machine(key);
            world.start(machine, Server { me, held: held.clone(), followers: BTreeMap::new(), feed_at: Time(0) });
        }
        Self { stage, world, held, results, archives: 0, notes: Vec::new() }
    }

    fn machine(&mut self) -> (MachineId, Endpoint) {
        self.archives += 1;
        let key = SigningKey::from_seed(&[self.archives; 32]).public();
        (self.world.add_machine(key), Endpoint { key, address: "archive:1".into() })
    }

    fn record(&self) -> Record {
        Record::in_memory(&self.stage.venue).unwrap()
    }

    fn config(&self) -> Config {
        Config::new(&self.stage.venue)
    }

    fn start(&mut self, machine: MachineId, record: &Record, config: &Config) {
        self.world.start(machine, Archive::new(self.stage.venue.clone(), record.clone(), config.clone()).unwrap());
    }

    fn run_for(&mut self, ms: u64) {
        let end = self.world.now() + Duration::from_millis(ms);
        while let happenings = self.world.run_until(end)
            && !happenings.is_empty()
        {
            for happening in happenings {
                match happening {
                    Happening::Halt(_, why) => panic!("{why}"),
                    Happening::Report(_, note) => self.notes.extend(note.downcast().ok().map(|note| *note)),
                    Happening::Sent(..) => {}
                }
            }
        }
    }

    fn run_past_the_end(&mut self) {
        self.run_for(self.stage.now.since(self.world.now()).as_millis() as u64 + 300_000);
    }

    fn checkpoint(&self, nth: usize) -> u64 {
        self.stage.snapshots[nth].certificate.header.height
    }

    /// Checks that a record has every block and the evidence, and just the proofs that its manifest promises.
    #[track_caller]
    fn assert_whole(&self, record: &Record) {
        assert!(record.blocks_from(1).unwrap().map(Result::unwrap).eq(self.stage.blocks.iter().cloned()));
        let names = record.evidence_names().unwrap();
        let dossier = Dossier::from_bytes(&record.evidence(&names[0].1).unwrap().unwrap()).unwrap();
        assert_eq!(dossier.verify(&self.stage.venue).unwrap().node, node(5));

        let manifest = record.manifest().unwrap();
        assert_eq!(
            (manifest.proofs_through_height, record.wanted_heights().unwrap()),
            (self.stage.ledger.height(), vec![])
        );
        let promised = self.results.range(Slot(manifest.proofs_from_slot)..).flat_map(|(_, (_, proofs))| proofs);
        let all = self.results.values().flat_map(|(_, proofs)| proofs);
        let kept = all.filter(|digest| record.proof(digest).unwrap().is_some_and(|it| proof_digest(&it) == **digest));
        assert_eq!(BTreeSet::from_iter(kept), BTreeSet::from_iter(promised));
    }

    /// Kills the archive every few seconds, and keeps proofs for 40 of them.
    fn keep_through_crashes(&mut self, record: &Record) {
        let ((machine, _), config) = (self.machine(), Config { keep_proofs: Duration::from_secs(40), ..self.config() });
        for life in 0..22 {
            self.start(machine, record, &config);
            self.run_for(1500 + 371 * life % 4300);
            self.world.kill(machine);
            self.run_for(137 * life % 1500);
        }
        self.start(machine, record, &config);
        self.run_past_the_end();
        self.assert_whole(record);
        let first_kept = Slot(record.manifest().unwrap().proofs_from_slot);
        let age = |slot| self.stage.ledger.time().since(self.results.range(slot..).next().unwrap().1.0).as_secs();
        assert!(age(Slot(first_kept.0 - 1)) >= 40 && age(first_kept) < 50, "{}", age(first_kept));
    }
}

#[test]
fn an_archive_that_is_killed_again_and_again_keeps_every_block_and_proofs_for_their_time() {
    let mut scene = Scene::new();
    scene.keep_through_crashes(&scene.record());
}

// `--ignored` runs it, to test the archive's crashes on a bucket too. Off by default, as it needs a server. Run it with
// scripts/with-s3 after a change to the store, as CI does. See journal/the-archive.md.
#[test]
#[ignore = "needs an S3 server: .ci/run starts one, and sets QUILLMARK_TEST_BUCKET and the AWS variables"]
fn an_archive_in_an_s3_bucket_that_is_killed_again_and_again_keeps_every_block() {
    let (mut scene, bucket) = (Scene::new(), std::env::var("QUILLMARK_TEST_BUCKET").unwrap());
    let location = format!("s3://{bucket}/venues/{}", Time::now().0);
    scene.keep_through_crashes(&Record::create(&location, &scene.stage.venue).unwrap());
    assert_eq!(Record::open(&location).unwrap().tip().unwrap().as_ref(), scene.stage.blocks.last());
}

/// In its first life nobody has the proofs, so the second finds their lists in the record.
#[test]
fn an_archive_that_starts_with_its_clock_a_year_fast_drops_no_proof() {
    let mut scene = Scene::new();
    let ((machine, _), record) = (scene.machine(), scene.record());
    let proofs = std::mem::take(&mut scene.held.lock().unwrap().proofs);
    scene.start(machine, &record, &scene.config());
    scene.run_for(30_000);
    scene.world.kill(machine);
    assert!(!record.wanted_heights().unwrap().is_empty());

    scene.held.lock().unwrap().proofs = proofs;
    scene.world.set_skew(machine, 365 * 86_400 * 1_000_000);
    scene.start(machine, &record, &scene.config());
    scene.run_past_the_end();
    scene.assert_whole(&record);
}

/// Its `proofs/` was copied before a result was proved, and the rest afterwards.
#[test]
fn an_archive_whose_store_was_copied_in_the_wrong_order_fetches_the_proofs_that_it_lacks() {
    let mut scene = Scene::new();
    let ((machine, _), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &scene.config());
    scene.run_past_the_end();
    scene.assert_whole(&record);
    scene.world.kill(machine);
    let last = *scene.results.keys().next_back().unwrap();
    for proof in [Slot(0), Slot(50), last].iter().flat_map(|slot| &scene.results[slot].1) {
        record.remove_proof(proof).unwrap();
    }
    // So that it has several stretches to go through.
    for checkpoint in &scene.stage.snapshots {
        let next_seal = Ledger::restore(scene.stage.venue.clone(), checkpoint).unwrap().next_seal();
        record.put_snapshot(next_seal, checkpoint).unwrap();
    }
    scene.start(machine, &record, &scene.config());
    scene.run_past_the_end();
    scene.assert_whole(&record);
}

#[test]
fn proofs_that_have_expired_by_the_ledger_are_not_wanted_for_a_hole() {
    let mut scene = Scene::new();
    scene.run_past_the_end();
    scene.held.lock().unwrap().pruned = [scene.checkpoint(0); 4];
    let ((machine, _), record, venue) = (scene.machine(), scene.record(), scene.stage.venue.clone());
    let config = Config { keep_proofs: Duration::from_secs(20), ..scene.config() };
    scene.start(machine, &record, &config);
    scene.run_for(300_000);

    scene.held.lock().unwrap().pruned = [0; 4];
    let hole = record.holes_after(0).unwrap().remove(0);
    scene.world.start(machine, Filler::new(venue, record.clone(), config, hole).unwrap());
    scene.run_for(60_000);
    assert_eq!((record.holes_after(0).unwrap(), record.wanted_heights().unwrap()), (vec![], vec![]));
}

/// Nobody has two proofs. It wants each while that is new, and only one is still to be kept when it gives them up.
#[test]
fn a_proof_that_has_expired_since_it_was_wanted_is_not_missing() {
    let mut scene = Scene::new();
    for slot in [10, 90] {
        scene.held.lock().unwrap().proofs.remove(&scene.results[&Slot(slot)].1[0]).unwrap();
    }
    let ((machine, _), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &Config { keep_proofs: Duration::from_secs(40), ..scene.config() });
    scene.run_for(2 * 3_600_000);
    let Some(Note::Status(status)) = scene.notes.last() else { panic!("no status") };
    assert_eq!((status.proofs_wanted, status.proofs_missing), (0, 1));
}

#[test]
fn a_proof_that_only_a_validator_has_is_fetched_from_there() {
    let mut scene = Scene::new();
    let digest = scene.results[&Slot(10)].1[0];
    let proof = scene.held.lock().unwrap().proofs.remove(&digest).unwrap();
    scene.held.lock().unwrap().triples_proofs.insert(digest, proof);
    let ((machine, _), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &scene.config());
    scene.run_past_the_end();
    assert!(record.has_proof(&digest).unwrap(), "the proof is lost");
}

/// Denies each proof after four seconds, as a relay does that waits for a node that is down.
#[derive(Default)]
struct SlowRelay(Vec<(Time, Peer, Digest)>);

impl Core for SlowRelay {
    type Note = ();

    fn handle(&mut self, now: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
        if let Event::Message(peer, Message::Fetch(digest)) = event {
            self.0.push((now + Duration::from_secs(4), peer, digest));
        }
        let due = self.0.extract_if(.., |(at, ..)| *at <= now);
        out.extend(due.map(|(_, peer, digest)| Action::Send(vec![peer], Message::Fetched(digest, None))));
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.first().map(|&(at, ..)| at)
    }
}

#[test]
fn proofs_that_have_expired_do_not_hold_up_those_that_are_kept() {
    let mut scene = Scene::new();
    scene.run_past_the_end();
    for slot in 0..50 {
        scene.held.lock().unwrap().proofs.remove(&scene.results[&Slot(slot)].1[0]).unwrap();
    }
    let relay = scene.world.add_machine(scene.stage.venue.genesis.relays[0].key);
    scene.world.start(relay, SlowRelay::default());
    let ((machine, _), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &Config { keep_proofs: Duration::from_secs(40), ..scene.config() });
    scene.run_for(30_000);
    assert_eq!(record.wanted_heights().unwrap(), [0; 0]);
    let mut kept = scene.results.range(Slot(scene.stage.ledger.seals() - 41)..).flat_map(|(_, (_, proofs))| proofs);
    assert!(kept.all(|proof| record.has_proof(proof).unwrap()));
}

/// One node never answers, so no round ends with seven denials.
#[test]
fn an_empty_archive_soon_stops_waiting_for_proofs_that_have_expired() {
    let mut scene = Scene::new();
    scene.run_past_the_end();
    for slot in 0..30 {
        scene.held.lock().unwrap().proofs.remove(&scene.results[&Slot(slot)].1[0]).unwrap();
    }
    let ((machine, _), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &Config { keep_proofs: Duration::from_secs(40), ..scene.config() });
    scene.run_for(60_000);
    assert!(record.manifest().unwrap().proofs_from_slot > 0, "the manifest still promises them");
    let Some(Note::Status(status)) = scene.notes.last() else { panic!("no status") };
    assert_eq!((status.proofs_wanted, status.proofs_missing), (0, 0));
}

/// It catches up in one segment.
#[test]
fn an_expired_proof_is_not_missing_though_its_segment_has_proofs_that_are_still_kept() {
    let mut scene = Scene::new();
    scene.run_past_the_end();
    scene.held.lock().unwrap().proofs.remove(&scene.results[&Slot(50)].1[0]).unwrap();
    let ((machine, _), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &Config { keep_proofs: Duration::from_secs(40), ..scene.config() });
    scene.run_for(2 * 3_600_000);
    let Some(Note::Status(status)) = scene.notes.last() else { panic!("no status") };
    assert_eq!(status.proofs_missing, 0, "an expired proof counts as missing");
}

/// At first nobody sends it a block after the jump, so no segment's name shows the hole.
#[test]
fn an_archive_that_was_killed_just_after_a_jump_reports_the_hole() {
    let mut scene = Scene::new();
    scene.run_past_the_end();
    let hole = 1..scene.checkpoint(0) + 1;
    scene.held.lock().unwrap().pruned = [scene.checkpoint(0); 4];
    let ((machine, endpoint), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &scene.config());
    assert!((0..60_000).any(|_| {
        scene.run_for(1);
        record.last_height().unwrap() > 0
    }));
    scene.world.kill(machine);
    assert!(record.last_segment().unwrap().is_none());

    for _life in 0..2 {
        let blocks = std::mem::take(&mut scene.held.lock().unwrap().blocks);
        scene.start(machine, &record, &scene.config());
        for blocks in [Vec::new(), blocks] {
            scene.held.lock().unwrap().blocks = blocks;
            scene.run_for(9000);
            let Some(Note::Status(status)) = scene.notes.pop() else { panic!("no status") };
            assert_eq!(status.holes, std::slice::from_ref(&hole));
            assert!(scene.holdings(&endpoint).holes.iter().map(|told| &told.heights).eq([&hole]));
        }
        assert_eq!(record.holes_after(0).unwrap().len(), 1);
        scene.world.kill(machine);
    }
}

#[test]
fn validators_that_lack_old_blocks_make_no_hole_while_two_have_them() {
    let mut scene = Scene::new();
    scene.run_past_the_end();
    scene.held.lock().unwrap().pruned = [scene.checkpoint(2), scene.checkpoint(1), 0, 0];
    let ((machine, _), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &scene.config());
    scene.run_past_the_end();
    scene.assert_whole(&record);
}

#[test]
fn a_hole_and_its_proofs_are_filled_from_another_archive() {
    let mut scene = Scene::new();
    let ((first, endpoint), whole) = (scene.machine(), scene.record());
    scene.start(first, &whole, &scene.config());
    scene.run_past_the_end();
    let [early, late] = [1, 2].map(|nth| scene.checkpoint(nth));
    scene.held.lock().unwrap().pruned = [late, early, late, late];
    scene.held.lock().unwrap().proofs.clear();

    // It gives up every proof, and is told of the other archive only later.
    let ((second, _), record) = (scene.machine(), scene.record());
    scene.start(second, &record, &scene.config());
    scene.run_for(4 * 3_600_000);
    let holes = record.holes_after(0).unwrap();
    assert_eq!((holes.len(), holes[0].start, record.wanted_heights().unwrap()), (1, 1, vec![]));

    let config = Config { peers: vec![endpoint], ..scene.config() };
    scene.start(second, &record, &config);
    let (machine, _) = scene.machine();
    scene
        .world
        .start(machine, Filler::new(scene.stage.venue.clone(), record.clone(), config, holes[0].clone()).unwrap());
    scene.run_for(3_600_000);
    scene.assert_whole(&record);
}

/// The validators offer a checkpoint at once, and the other archive's store takes seconds.
#[test]
fn a_hole_is_filled_from_an_archive_that_is_slow_to_answer() {
    let mut scene = Scene::new();
    let ((slow, endpoint), whole) = (scene.machine(), scene.record());
    scene.start(slow, &whole, &scene.config());
    scene.run_past_the_end();
    scene.world.set_lag(slow, Duration::from_secs(4));
    scene.held.lock().unwrap().pruned = [scene.checkpoint(1); 4];

    let ((machine, _), record, last) = (scene.machine(), scene.record(), scene.checkpoint(1));
    let config = Config { peers: vec![endpoint], ..scene.config() };
    scene.world.start(machine, Filler::new(scene.stage.venue.clone(), record.clone(), config, 1..last + 1).unwrap());
    scene.run_for(30_000);
    assert_eq!(record.blocks_from(1).unwrap().count() as u64, last);
}

/// Every node denies the proof at once, and the other archive is too slow for any round.
#[test]
fn a_proof_is_not_missing_while_another_archive_has_yet_to_answer() {
    let mut scene = Scene::new();
    let ((slow, endpoint), whole) = (scene.machine(), scene.record());
    scene.start(slow, &whole, &scene.config());
    scene.run_past_the_end();
    scene.held.lock().unwrap().proofs.remove(&scene.results[&Slot(10)].1[0]).unwrap();
    scene.held.lock().unwrap().node_1_answers = true;
    scene.world.set_lag(slow, Duration::from_secs(60));

    let ((machine, _), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &Config { peers: vec![endpoint], ..scene.config() });
    scene.run_for(90_000);
    scene.world.set_lag(slow, Duration::ZERO);
    scene.run_for(600_000);
    assert!(!scene.notes.iter().any(|note| matches!(note, Note::Status(status) if status.proofs_missing > 0)));
    scene.assert_whole(&record);
}

/// The filler wants no proofs that have expired, so an audit fails for as long as the manifest promises them.
#[test]
fn the_proofs_of_a_hole_expire_once_it_is_filled_and_not_only_after_a_restart() {
    let mut scene = Scene::new();
    scene.run_past_the_end();
    scene.held.lock().unwrap().pruned = [scene.checkpoint(2); 4];
    let ((archive, _), record, venue) = (scene.machine(), scene.record(), scene.stage.venue.clone());
    let config = Config { keep_proofs: Duration::from_secs(20), ..scene.config() };
    let first_promised = || record.manifest().unwrap().proofs_from_slot;
    scene.start(archive, &record, &config);
    scene.run_for(60_000);
    assert_eq!(first_promised(), 0);

    scene.held.lock().unwrap().pruned = [0; 4];
    let ((machine, _), hole) = (scene.machine(), record.holes_after(0).unwrap().remove(0));
    scene.world.start(machine, Filler::new(venue, record.clone(), config.clone(), hole).unwrap());
    scene.run_for(60_000);
    let filled = first_promised();
    scene.start(archive, &record, &config);
    scene.run_for(60_000);
    assert!(filled > 0 && filled == first_promised(), "it promises slot {filled}, and then {}", first_promised());
}

#[test]
fn the_evidence_of_a_silence_that_began_in_a_hole_is_filed_once_the_hole_is_filled() {
    let mut stage = Stage::opened();
    stage.slots(24);
    stage.up = nodes(0..6);
    stage.slots(58);
    let mut scene = Scene::of(stage);
    scene.run_past_the_end();
    scene.held.lock().unwrap().pruned = [scene.checkpoint(0); 4];
    let ((machine, _), record, venue) = (scene.machine(), scene.record(), scene.stage.venue.clone());
    let verifies = |(_, name): (u64, String)| {
        Dossier::from_bytes(&record.evidence(&name).unwrap().unwrap()).unwrap().verify(&venue).is_ok()
    };
    let files = || Vec::from_iter(record.evidence_names().unwrap().into_iter().map(verifies));
    scene.start(machine, &record, &scene.config());
    scene.run_for(60_000);
    let before = files();

    scene.held.lock().unwrap().pruned = [0; 4];
    let ((machine, _), hole) = (scene.machine(), record.holes_after(0).unwrap().remove(0));
    scene.world.start(machine, Filler::new(venue.clone(), record.clone(), scene.config(), hole).unwrap());
    scene.run_for(60_000);
    assert_eq!((before, files()), (vec![], vec![true]));
}

/// A set-back makes the ledger's steady time leap by an hour.
#[test]
fn a_leap_of_the_ledgers_time_deletes_no_proof() {
    let mut stage = Stage::opened();
    stage.slots(20);
    stage.now = stage.now - Duration::from_secs(6);
    stage.block(vec![Transaction::SetBack]);
    stage.slots(20);
    let mut scene = Scene::of(stage);
    let ((machine, _), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &Config { keep_proofs: Duration::from_secs(600), ..scene.config() });
    scene.run_past_the_end();
    assert_eq!(record.manifest().unwrap().proofs_from_slot, 0, "proofs have been deleted");
    assert!(scene.results.values().flat_map(|(_, proofs)| proofs).all(|proof| record.has_proof(proof).unwrap()));
}

/// A tape's proofs expire with the later of the two results that stand on it, though that may have been proved first.
#[test]
fn results_that_are_proved_out_of_order_keep_their_proofs_for_as_long_as_they_are_promised() {
    let mut stage = Stage::opened();
    stage.hold = |job| matches!(job.task, Task::Prove(slot) if slot.0 % 4 == 1);
    stage.slots(17);
    stage.hold = |_| false;
    stage.slots(25);
    let mut scene = Scene::of(stage);
    assert!(!scene.results.values().map(|(proved, _)| proved).is_sorted());
    let ((machine, _), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &Config { keep_proofs: Duration::from_secs(30), ..scene.config() });
    scene.run_past_the_end();
    let first = Slot(record.manifest().unwrap().proofs_from_slot);
    assert!((2..=13).contains(&first.0), "{first} is not among the results that were proved out of order");
    for (slot, (_, proofs)) in scene.results.range(first..) {
        assert!(proofs.iter().all(|proof| record.has_proof(proof).unwrap()), "slot {slot} lacks a proof");
    }
}

/// Asks an archive what it holds, as a server's watch does.
struct Asker(Endpoint, Arc<Mutex<Option<Holdings>>>);

impl Core for Asker {
    type Note = ();

    fn handle(&mut self, _: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
        let peer = Peer::Archive(ArchiveId(0));
        match event {
            Event::Start => out.push(Action::Know { peer, endpoint: self.0.clone(), dial: true }),
            Event::Connected { .. } => out.push(Action::Send(vec![peer], Message::ToArchive(ToArchive::Holdings))),
            Event::Message(_, Message::FromArchive(FromArchive::Holdings(held))) => {
                *self.1.lock().unwrap() = Some(*held)
            }
            _ => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

impl Scene {
    fn holdings(&mut self, archive: &Endpoint) -> Holdings {
        let ((machine, _), answer) = (self.machine(), Arc::default());
        self.world.start(machine, Asker(archive.clone(), Arc::clone(&answer)));
        self.run_for(3000);
        answer.lock().unwrap().take().unwrap()
    }
}

/// Node 1 never answers, so it may have the proof.
#[test]
fn a_missing_proof_is_kept_by_the_node_that_may_have_it_and_is_fetched_whenever_it_turns_up() {
    let mut scene = Scene::new();
    let (proved, digest) = (scene.results[&Slot(50)].0, scene.results[&Slot(50)].1[0]);
    let proof = scene.held.lock().unwrap().proofs.remove(&digest).unwrap();
    let ((machine, endpoint), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &scene.config());
    scene.run_for(3 * 3_600_000);
    let Holdings { blocks, holes, proofs, .. } = scene.holdings(&endpoint);
    assert_eq!((blocks.height, holes), (scene.stage.ledger.height(), vec![]));
    assert_eq!((proofs[0], proofs[1].time, proofs[6]), (blocks, proved, blocks));

    scene.held.lock().unwrap().proofs.insert(digest, proof);
    scene.run_for(400_000);
    scene.assert_whole(&record);
    assert_eq!((scene.holdings(&endpoint).proofs, record.missing().unwrap()), ([blocks; 7], vec![]));
}

#[test]
fn a_makings_proof_is_fetched_when_it_is_made_and_deleted_if_its_stock_lapses_unused() {
    let mut stage = Stage::opened();
    stage.senders = 0;
    stage.slots(40);
    let mut scene = Scene::of(stage);
    let ((machine, _), record) = (scene.machine(), scene.record());
    scene.start(machine, &record, &scene.config());
    scene.run_past_the_end();
    let stock = scene.stage.ledger.stock().chain(scene.stage.ledger.reserve().items());
    let in_stock = BTreeSet::from_iter(stock.flat_map(|item| &item.makings).map(|making| making.proof));
    let held = scene.held.lock().unwrap();
    let kept = BTreeSet::from_iter(held.proofs.keys().copied().filter(|proof| record.has_proof(proof).unwrap()));
    assert!(scene.results.is_empty() && in_stock.len() > 16);
    assert_eq!(kept, in_stock);
}
