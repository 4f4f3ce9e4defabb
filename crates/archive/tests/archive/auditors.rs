//! An auditor that was away, and takes what the servers have pruned from an archive.

use qm_audit::{Fetched, Live, Next, Source};

use crate::*;

/// The archive has everything. Then the validators prune, and the nodes lose their proofs.
fn after_an_absence(names_the_archive: bool) -> (Scene, Live, MachineId) {
    let mut scene = Scene::new();
    let ((archive, endpoint), (auditor, _)) = (scene.machine(), scene.machine());
    scene.start(archive, &scene.record(), &scene.config());
    scene.run_past_the_end();
    let last_checkpoint = scene.checkpoint(scene.stage.snapshots.len() - 1);
    let mut held = scene.held.lock().unwrap();
    (held.pruned, held.proofs) = ([last_checkpoint; 4], BTreeMap::new());
    drop(held);
    let live =
        Live::new(scene.stage.venue.clone()).with_archives(Vec::from_iter(names_the_archive.then_some(endpoint)));
    scene.world.start(auditor, live.clone());
    (scene, live, archive)
}

/// How many blocks it gets before it must skip some.
fn blocks_read(scene: &mut Scene, live: &mut Live) -> usize {
    let mut read = 0;
    for _ in 0..1000 {
        loop {
            match live.next(read as u64 + 1).unwrap() {
                Next::Block(block) => assert_eq!(block, scene.stage.blocks[read]),
                Next::Checkpoint(_) => return read,
                _ => break,
            }
            read += 1;
        }
        scene.run_for(20);
    }
    read
}

fn finds(scene: &mut Scene, live: &mut Live, proof: Digest) -> bool {
    loop {
        match live.proof(&proof).unwrap() {
            Fetched::Wait => scene.run_for(20),
            fetched => return matches!(fetched, Fetched::Found(_)),
        }
    }
}

#[test]
fn an_auditor_gets_pruned_blocks_and_proofs_from_the_archive_that_it_names() {
    for names_it in [false, true] {
        let (mut scene, mut live, _) = after_an_absence(names_it);
        assert_eq!(blocks_read(&mut scene, &mut live), if names_it { scene.stage.blocks.len() } else { 0 });
        let proof = scene.results[&Slot(5)].1[0];
        assert_eq!(finds(&mut scene, &mut live, proof), names_it);
    }
}

#[test]
fn an_auditor_skips_no_block_and_misses_no_proof_that_a_slow_archive_has() {
    let (mut scene, mut live, archive) = after_an_absence(true);
    scene.run_for(1000);
    scene.world.set_lag(archive, Duration::from_secs(7));
    for _ in 0..1000 {
        match live.next(1).unwrap() {
            Next::Wait => scene.run_for(20),
            next => {
                assert!(matches!(next, Next::Block(_)), "it skips blocks");
                let proof = scene.results[&Slot(5)].1[0];
                return assert!(finds(&mut scene, &mut live, proof));
            }
        }
    }
    panic!("no block came");
}

#[test]
fn an_auditor_waits_for_an_archive_that_is_paused_or_cut_off_for_seconds() {
    for is_paused in [true, false] {
        let (mut scene, mut live, archive) = after_an_absence(true);
        scene.run_for(1000);
        if is_paused {
            scene.world.pause(archive)
        } else {
            scene.world.set_side(archive, 1)
        }
        let proof = scene.results[&Slot(5)].1[0];
        for _ in 0..600 {
            assert!(matches!(live.proof(&proof).unwrap(), Fetched::Wait));
            scene.run_for(20);
        }
        if is_paused {
            scene.world.resume(archive)
        } else {
            scene.world.set_side(archive, 0)
        }
        assert!(finds(&mut scene, &mut live, proof));
    }
}

#[test]
fn an_archive_that_never_answers_holds_up_an_auditor_only_once() {
    let (mut scene, mut live, archive) = after_an_absence(true);
    scene.run_for(1000);
    scene.world.set_lag(archive, Duration::from_hours(1));
    for (slot, most) in [(5, 25), (6, 5)] {
        let (proof, began) = (scene.results[&Slot(slot)].1[0], scene.world.now());
        assert!(!finds(&mut scene, &mut live, proof));
        assert!(scene.world.now().since(began) < Duration::from_secs(most));
    }
}

#[test]
fn an_auditor_gets_a_proof_that_only_a_validator_has() {
    let (mut scene, proof) = (Scene::of(Stage::opened()), b"a lone triple's".to_vec());
    let (digest, (auditor, _)) = (proof_digest(&proof), scene.machine());
    scene.held.lock().unwrap().triples_proofs.insert(digest, proof);
    let mut live = Live::new(scene.stage.venue.clone());
    scene.world.start(auditor, live.clone());
    scene.run_for(1000);
    assert!(finds(&mut scene, &mut live, digest));
}
