//! Stores whose objects are deleted, cut short and flipped, before their archive starts and while it runs.

use std::fs;
use std::path::{Path, PathBuf};

use qm_archive::{Status, recall};
use qm_market::{Account, TraderId};
use tempfile::TempDir;

use super::*;

/// Long enough for a checkpoint, with three epochs and two slashings. The second is for a silence, in many blocks.
fn eventful() -> Stage {
    let mut stage = Stage::new(|it| (it.terms.slot_ms, it.terms.rotation_slots) = (400, 120)).open();
    stage.slots(20);
    stage.up = nodes(0..6);
    while !stage.bulletins().any(|it| matches!(it, Bulletin::Slashed(_))) {
        stage.slots(10);
    }
    stage.up = nodes(0..7);
    stage.slots(290 - stage.ledger.next_seal().0);
    stage.block(vec![stage.equivocation(node(5))]);
    stage.slots(70);
    stage
}

/// In memory if that can be, as each of thousands of objects is synced.
fn empty_store() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

/// Every file under a folder, by its path from there.
fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let (mut files, mut folders) = (BTreeMap::new(), vec![folder.to_owned()]);
    while let Some(next) = folders.pop() {
        for path in fs::read_dir(next).unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                folders.push(path);
            } else {
                files.insert(path.strip_prefix(folder).unwrap().into(), fs::read(path).unwrap());
            }
        }
    }
    files
}

fn copy(store: &TempDir) -> TempDir {
    let copy = empty_store();
    for (name, bytes) in files(store.path()) {
        fs::create_dir_all(copy.path().join(&name).parent().unwrap()).unwrap();
        fs::write(copy.path().join(name), bytes).unwrap();
    }
    copy
}

/// Harms one object of a kind. Three seeds in a row give each kind every harm.
fn harm(store: &TempDir, kind: &str, seed: usize) -> PathBuf {
    let draw = |label: &str, seed: usize, below: usize| {
        let digest = Digest::of("harm", &(kind, label, seed as u64));
        u32::from_le_bytes(digest.0[..4].try_into().unwrap()) as usize % below
    };
    let mut objects = Vec::from_iter(files(store.path()).into_iter().filter(|(name, _)| name.starts_with(kind)));
    let (name, mut bytes) = objects.swap_remove(draw("object", seed, objects.len()));
    let (path, at) = (store.path().join(&name), draw("place", seed, bytes.len()));
    match (draw("harm", 0, 3) + seed) % 3 {
        0 => fs::remove_file(path).unwrap(),
        1 => fs::write(path, &bytes[..at]).unwrap(),
        _ => {
            bytes[at] ^= 1 << draw("bit", seed, 8);
            fs::write(path, bytes).unwrap();
        }
    }
    name
}

const DERIVED: [&str; 5] = ["manifest.json", "genesis.json", "snapshots", "committees", "evidence"];
const FETCHED: [&str; 2] = ["blocks", "proofs"];

/// An archive's process: its core, and a filler whenever that reports a hole.
struct Process {
    machines: [MachineId; 2],
    endpoint: Endpoint,
    record: Record,
    config: Config,
}

impl Scene {
    fn launch(&mut self, store: &TempDir, peer: Option<&Process>) -> Process {
        let [(machine, endpoint), (filler, _)] = [(); 2].map(|()| self.machine());
        let record = Record::create(store.path().to_str().unwrap(), &self.stage.venue).unwrap();
        let config = Config { peers: peer.iter().map(|peer| peer.endpoint.clone()).collect(), ..self.config() };
        self.start(machine, &record, &config);
        Process { machines: [machine, filler], endpoint, record, config }
    }

    /// Gives its last status.
    fn tend(&mut self, process: &Process, seconds: u64) -> Status {
        let Process { machines: [core, filler], record, config, .. } = process;
        let (end, mut last, mut is_filling) = (self.world.now() + Duration::from_secs(seconds), None, false);
        while let happenings = self.world.run_until(end)
            && !happenings.is_empty()
        {
            for happening in happenings {
                let (machine, note) = match happening {
                    Happening::Halt(_, why) => panic!("{why}"),
                    Happening::Report(machine, note) => (machine, note.downcast::<Note>().unwrap()),
                    Happening::Sent(..) => continue,
                };
                match *note {
                    Note::Status(status) if machine == *core => {
                        if let Some(hole) = status.holes.last().filter(|_| !is_filling).cloned() {
                            let venue = self.stage.venue.clone();
                            self.world
                                .start(*filler, Filler::new(venue, record.clone(), config.clone(), hole).unwrap());
                            is_filling = true;
                        }
                        last = Some(status);
                    }
                    Note::Finished => is_filling = false,
                    _ => {}
                }
            }
        }
        last.unwrap()
    }

    fn stop(&mut self, process: Process) {
        process.machines.into_iter().for_each(|machine| self.world.kill(machine));
    }

    /// An archive that has all the history, of which the servers then keep none but the last blocks.
    fn only_archive(&mut self, store: &TempDir) -> Process {
        let process = self.launch(store, None);
        self.tend(&process, self.stage.now.since(self.world.now()).as_secs() + 60);
        let mut held = self.held.lock().unwrap();
        held.pruned = [held.snapshots.last().map_or(0, |it| it.certificate.header.height); 4];
        held.proofs.clear();
        process
    }
}

fn is_healthy(status: &Status) -> bool {
    status.has_checked_recent && status.loss.is_none() && status.proofs_wanted == 0
}

/// Segments may be cut elsewhere, and a committee may be announced by a later header. All else is the same bytes.
#[track_caller]
fn assert_same_history(stage: &Stage, whole: &TempDir, mended: &TempDir, case: &str) {
    let open = |store: &TempDir| Record::open_of(store.path().to_str().unwrap(), &stage.venue).unwrap();
    let (whole, mended) = (open(whole), open(mended));
    assert!(mended.blocks_from(1).unwrap().map(Result::unwrap).eq(stage.blocks.iter().cloned()), "{case}");
    assert_eq!(mended.manifest().unwrap(), whole.manifest().unwrap(), "{case}");
    for (name, bytes) in files(whole.to_string().as_ref()) {
        let found = mended.object(name.to_str().unwrap()).unwrap();
        if name.starts_with("committees") {
            assert!(
                borsh::from_slice::<Certificate>(&found.expect(case)).unwrap().verify(&stage.venue).is_ok(),
                "{case}"
            );
        } else if ["genesis.json", "snapshots", "evidence", "proofs"].iter().any(|kind| name.starts_with(kind)) {
            assert!(found == Some(bytes), "{} differs, after {case}", name.display());
        }
    }
}

/// The slots that a client gets its outcomes of.
fn recalled(stage: &Stage, record: &Record) -> Vec<u64> {
    let request = Recall { slots: Slot(0)..Slot(250), accounts: vec![Account::Trader(TraderId(0))] };
    let answer = recall(&stage.venue, record, &Default::default(), &request).unwrap();
    answer.iter().filter_map(|it| if let ToClient::Nonces(slot, _) = it { Some(slot.0) } else { None }).collect()
}

#[test]
fn every_kind_of_object_is_mended_however_and_whenever_it_is_harmed() {
    let (mut scene, whole) = (Scene::of(eventful()), empty_store());
    let peer = scene.only_archive(&whole);
    assert_eq!(peer.record.evidence_names().unwrap().len(), 2);
    for seed in 0..6 {
        let store = copy(&whole);
        let running = (seed % 2 == 1).then(|| scene.launch(&store, Some(&peer)));
        running.iter().for_each(|process| assert!(is_healthy(&scene.tend(process, 5))));
        let harmed = Vec::from_iter(DERIVED.iter().chain(&FETCHED).map(|kind| harm(&store, kind, seed)));
        let process = running.unwrap_or_else(|| scene.launch(&store, Some(&peer)));
        let (status, case) = (scene.tend(&process, 90), format!("seed {seed} harmed {harmed:?}"));
        assert!(is_healthy(&status), "{status:?}, after {case}");
        assert_same_history(&scene.stage, &whole, &store, &case);
        assert_eq!(recalled(&scene.stage, &process.record), recalled(&scene.stage, &peer.record), "{case}");
        scene.stop(process);
    }
}

#[test]
fn an_archive_that_is_alone_makes_again_what_its_blocks_give_and_names_the_rest() {
    let (mut scene, whole) = (Scene::of(eventful()), empty_store());
    let first = scene.only_archive(&whole);
    scene.stop(first);
    for seed in 0..3 {
        let store = copy(&whole);
        let harmed = DERIVED.map(|kind| harm(&store, kind, seed));
        let process = scene.launch(&store, None);
        assert!(is_healthy(&scene.tend(&process, 10)));
        assert_same_history(&scene.stage, &whole, &store, &format!("{harmed:?}"));
        scene.stop(process);
    }

    scene.held.lock().unwrap().node_1_answers = true;
    let process = scene.launch(&whole, None);
    let entry = process.record.segment_of(Slot(10)).unwrap().unwrap();
    let (segment, proof) = (process.record.segment_name(entry), Record::proof_name(&scene.results[&Slot(200)].1[0]));
    for (name, lost, slot) in
        [(&segment, &format!("blocks {} to {}", entry.first, entry.last), 10), (&proof, &proof, 200)]
    {
        process.record.put_object(name, b"damaged".into()).unwrap();
        let loss = scene.tend(&process, 60).loss.unwrap();
        assert!(loss.what.ends_with(lost) && (slot + 1..slot + 20).contains(&loss.before.0), "{loss:?}");
        assert_eq!(fs::read(whole.path().join("damaged").join(name)).unwrap(), b"damaged");
    }
}

#[test]
fn a_damaged_list_of_proofs_to_fetch_loses_none_and_leaves_none_missing() {
    let (mut scene, unproved) = (Scene::new(), empty_store());
    let proofs = std::mem::take(&mut scene.held.lock().unwrap().proofs);
    let process = scene.launch(&unproved, None);
    scene.tend(&process, 120);
    scene.stop(process);
    scene.held.lock().unwrap().proofs = proofs;
    for seed in 0..9 {
        let store = copy(&unproved);
        let record = Record::open(store.path().to_str().unwrap()).unwrap();
        record.close_wanted(&record.wanted(record.wanted_heights().unwrap()[seed]).unwrap().unwrap()).unwrap();
        let harmed = ["wanted", "missing"].map(|kind| harm(&store, kind, seed));
        let process = scene.launch(&store, None);
        assert!(is_healthy(&scene.tend(&process, 120)), "{harmed:?}");
        scene.assert_whole(&record);
        scene.stop(process);
    }
}

#[test]
fn a_lost_committee_or_segment_costs_a_client_only_its_own_slots() {
    let (mut scene, store) = (Scene::of(eventful()), empty_store());
    let record = scene.only_archive(&store).record;
    fs::remove_file(store.path().join("committees/00000000")).unwrap();
    record.put_object(&record.segment_name(record.segment_of(Slot(200)).unwrap().unwrap()), vec![1]).unwrap();
    let slots = recalled(&scene.stage, &record);
    assert_eq!([50, 180, 200, 220].map(|slot| slots.contains(&slot)), [false, true, false, true]);
}

/// The ledger goes on while all nodes are down, and the archive is restarted at the end of that.
#[test]
fn a_silence_has_its_evidence_however_many_blocks_ago_it_began() {
    let mut stage = Stage::new(|it| (it.terms.slot_ms, it.terms.tolerance_slots) = (400, 1)).open();
    let is_fined = |stage: &Stage| stage.bulletins().any(|it| matches!(it, Bulletin::Slashed(_)));
    for (up, slots) in [(7, 3), (6, 4), (0, 200)] {
        stage.up = nodes(0..up);
        stage.slots(slots);
    }
    let restart = stage.now;
    assert!(!is_fined(&stage));
    stage.up = nodes(0..6);
    stage.slots(8);
    assert!(is_fined(&stage));

    let (mut scene, store) = (Scene::of(stage), empty_store());
    let process = scene.launch(&store, None);
    scene.tend(&process, restart.since(scene.world.now()).as_secs());
    scene.stop(process);
    let process = scene.launch(&store, None);
    assert!(is_healthy(&scene.tend(&process, 40)));
    let (_, name) = process.record.evidence_names().unwrap().pop().expect("the fine has no evidence");
    let dossier = Dossier::from_bytes(&process.record.evidence(&name).unwrap().unwrap()).unwrap();
    assert_eq!(dossier.verify(&scene.stage.venue).unwrap().node, node(6));
}

/// A venue that has stopped, a store with its record as `succeed` leaves that, and its successor, which takes it to be of this format.
fn succession(format: u32) -> (Stage, TempDir, Scene) {
    succession_after(format, 0)
}

/// The same, once the successor has had so many slots.
fn succession_after(format: u32, slots: u64) -> (Stage, TempDir, Scene) {
    let (mut old, store) = (Scene::of(eventful()), empty_store());
    let mark = format!("finished/{:012}", old.stage.ledger.height());
    old.only_archive(&store).record.put_object(&mark, Vec::new()).unwrap();
    let mut ended = Stage::opened();
    let mut estate = ended.ledger.estate().unwrap();
    (estate.format, estate.venue.id, estate.end.height) = (format, old.stage.venue.id, old.stage.ledger.height());
    ended = Stage::new(|_| {});
    ended.venue = Arc::new(Venue::new(ended.venue.genesis.clone().succeeding(estate)).unwrap());
    ended.ledger = Ledger::new(ended.venue.clone());
    ended = ended.open();
    ended.slots(slots);
    (old.stage, store, Scene::of(ended))
}

#[test]
fn a_successor_never_takes_the_place_of_a_predecessor_that_has_lost_its_manifest() {
    let (old, store, mut scene) = succession(estate::FORMAT);
    for _ in ["before the successor has a record", "after"] {
        fs::remove_file(store.path().join("manifest.json")).unwrap();
        let process = scene.launch(&store, None);
        let status = scene.tend(&process, 60);
        assert!(fs::read_to_string(store.path().join("genesis.json")).unwrap() == old.venue.genesis.to_json());
        let record = Record::open_of(store.path().to_str().unwrap(), &old.venue).unwrap();
        assert!(record.blocks_from(1).unwrap().map(Result::unwrap).eq(old.blocks.iter().cloned()));
        assert!(is_healthy(&status), "{status:?}");
        scene.stop(process);
    }
}

#[test]
fn the_genesis_file_of_a_predecessor_that_never_started_is_missed_as_it_leads_to_earlier_history() {
    let succeed = |old: &Stage| {
        let mut stage = Stage::new(|_| {});
        stage.venue =
            Arc::new(Venue::new(stage.venue.genesis.clone().succeeding(old.ledger.estate().unwrap())).unwrap());
        stage.ledger = Ledger::new(stage.venue.clone());
        stage
    };
    let mut first = Stage::opened();
    first.senders = 0;
    first.slots(3);
    let unstarted = succeed(&first);
    let (mut scene, store) = (Scene::of(succeed(&unstarted).open()), empty_store());
    let process = scene.launch(&store, None);
    let middle = process.record.predecessor(unstarted.venue.id, estate::FORMAT).unwrap();
    assert_eq!(scene.tend(&process, 5).loss.unwrap().what, format!("{middle} lacks genesis.json"));
    middle.mend_genesis(&unstarted.venue).unwrap();
    assert!(scene.tend(&process, 30).loss.unwrap().what.contains(&first.venue.id.to_string()));
}

#[test]
fn an_archive_that_is_filled_from_one_which_lacks_a_predecessors_last_results_misses_them_until_another_has_them() {
    for format in [2, estate::FORMAT] {
        let (old, whole, mut scene) = succession(format);
        let (mut cut_short, short, emptied) = (Scene::of(eventful()), empty_store(), empty_store());
        let away = cut_short.launch(&short, None);
        cut_short.tend(&away, 30);

        let peer = scene.launch(&short, None);
        let process = scene.launch(&emptied, Some(&peer));
        let loss = scene.tend(&process, 60).loss.expect("it is healthy without the last results");
        assert!(loss.what.contains("last results"), "{loss:?}");
        [process, peer].into_iter().for_each(|process| scene.stop(process));

        let peer = scene.launch(&whole, None);
        let process = scene.launch(&emptied, Some(&peer));
        let status = scene.tend(&process, 120);
        assert!(is_healthy(&status), "{status:?}");
        let record = process.record.predecessor(old.venue.id, format).unwrap();
        assert!(record.blocks_from(1).unwrap().map(Result::unwrap).eq(old.blocks.iter().cloned()));
    }
}

#[test]
fn proofs_whose_time_ran_out_while_their_blocks_were_a_hole_are_deleted_once_that_is_filled() {
    let (mut scene, whole) = (Scene::new(), empty_store());
    let peer = scene.only_archive(&whole);
    let store = copy(&whole);
    let mut process = scene.launch(&store, None);
    let record = process.record.clone();
    let entry = record.segment_of(Slot(10)).unwrap().unwrap();
    let proofs = record.segment(entry).unwrap().expiring;
    let kept = || proofs.iter().filter(|proof| record.has_proof(proof).unwrap()).count();
    record.remove_object(&record.segment_name(entry)).unwrap();
    process.config.keep_proofs = Duration::from_secs(20);
    scene.start(process.machines[0], &record, &process.config);
    assert_eq!(scene.tend(&process, 60).holes.len(), 1);
    assert!(record.manifest().unwrap().expired_through_height > entry.last && kept() > 0);

    process.config.peers.push(peer.endpoint);
    assert!(is_healthy(&scene.tend(&process, 60)));
    assert_eq!(kept(), 0, "they never expire");
    scene.assert_whole(&record);
}

#[test]
fn a_predecessors_record_is_missed_copied_and_mended() {
    assert_predecessor_is_kept(estate::FORMAT);
}

#[test]
fn a_predecessors_record_of_an_earlier_format_is_missed_copied_and_mended() {
    assert_predecessor_is_kept(1);
}

fn assert_predecessor_is_kept(format: u32) {
    let (old, whole, mut scene) = succession(format);
    let (peer, emptied) = (scene.launch(&whole, None), empty_store());
    let alone = scene.launch(&emptied, None);
    let loss = scene.tend(&alone, 30).loss.expect("it is healthy without its predecessor");
    assert!(loss.what.contains(&old.venue.id.to_string()), "{loss:?}");
    scene.stop(alone);
    let process = scene.launch(&emptied, Some(&peer));
    let status = scene.tend(&process, 120);
    assert!(is_healthy(&status), "{status:?}");
    assert_same_history(&old, &whole, &emptied, "it was emptied");
    scene.stop(process);

    for seed in 0..6 {
        let store = copy(&whole);
        let running = (seed % 2 == 1).then(|| scene.launch(&store, Some(&peer)));
        running.iter().for_each(|process| assert!(is_healthy(&scene.tend(process, 20))));
        let harmed = Vec::from_iter(DERIVED.iter().chain(&FETCHED).map(|kind| harm(&store, kind, seed)));
        let process = running.unwrap_or_else(|| scene.launch(&store, Some(&peer)));
        let (status, case) = (scene.tend(&process, 120), format!("seed {seed} harmed {harmed:?}"));
        assert!(is_healthy(&status), "{status:?}, after {case}");
        assert_same_history(&old, &whole, &store, &case);
        scene.stop(process);
    }
}

/// This program cannot read which proofs those blocks name.
#[test]
#[should_panic(expected = "it is healthy without a proof")]
fn an_archive_that_is_filled_from_one_which_never_had_a_proof_of_an_earlier_format_misses_it() {
    let (_, short, mut scene) = succession(2);
    let proof = files(short.path()).into_keys().find(|name| name.starts_with("proofs")).unwrap();
    fs::remove_file(short.path().join(proof)).unwrap();
    let (peer, emptied) = (scene.launch(&short, None), empty_store());
    let process = scene.launch(&emptied, Some(&peer));
    assert!(!is_healthy(&scene.tend(&process, 120)), "it is healthy without a proof");
}

#[test]
fn a_predecessors_last_proofs_are_copied_until_its_successor_has_run_for_as_long_as_they_are_kept() {
    let ((old, whole, mut scene), emptied) = (succession_after(2, 3), empty_store());
    let peer = scene.launch(&whole, None);
    let mut process = scene.launch(&emptied, Some(&peer));
    process.config.keep_proofs = Duration::from_secs(4);
    scene.start(process.machines[0], &process.record, &process.config);
    assert!(is_healthy(&scene.tend(&process, 120)));
    assert_same_history(&old, &whole, &emptied, "it was emptied");
}

#[test]
fn a_predecessors_record_that_was_made_whole_from_a_backup_misses_a_proof_from_after_that() {
    let (old, store, mut scene) = succession(estate::FORMAT);
    let record = Record::open_of(store.path().to_str().unwrap(), &old.venue).unwrap();
    record.put_manifest(&qm_record::Manifest { proofs_through_height: 1, ..record.manifest().unwrap() }).unwrap();
    let proof = record.segment(record.segment_of(Slot(10)).unwrap().unwrap()).unwrap().expiring[0];
    record.remove_proof(&proof).unwrap();
    let process = scene.launch(&store, None);
    let loss = scene.tend(&process, 30).loss.expect("it is healthy without the proof");
    assert!(loss.what.contains(&Record::proof_name(&proof)), "{loss:?}");
}

#[test]
fn a_predecessors_proofs_expire_and_are_neither_missed_nor_copied_again() {
    for format in [estate::FORMAT, 2] {
        let (_, whole, mut scene) = succession_after(format, 6);
        let store = copy(&whole);
        let peer = scene.launch(&whole, None);
        let mut process = scene.launch(&store, Some(&peer));
        assert!(is_healthy(&scene.tend(&process, 30)));
        process.config.keep_proofs = Duration::from_secs(4);
        scene.start(process.machines[0], &process.record, &process.config);
        let status = scene.tend(&process, 120);
        assert!(is_healthy(&status) && store.path().join(qm_record::PROOFS_EXPIRED).exists(), "{status:?}");
        assert!(!files(store.path()).keys().any(|name| name.starts_with("proofs")), "they are kept for good");
    }
}
