//! The verifiers of tapes, sheets, joins and slots, and of evidence from a proof. No changed proof may pass.
#![no_main]

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use qm_fuzz::toy::{nodes, second_slot};
use qm_fuzz::{Choices, bend, bend_bytes};
use qm_primitives::{NodeSet, Word};
use qm_proof::testing::{Conduct, Play, Subject, World, pledge_again, read_proof};
use qm_proof::{Evidence, Stock, fingerprints};

/// Node 0 lies in the last shares that it opens, which are its response.
fn real_evidence(world: &World, play: &Play, run: &qm_mpc::RunWords) -> Evidence {
    let (mut world, last) = (world.clone(), Arc::new(AtomicUsize::new(0)));
    let counted = last.clone();
    world.wire = Arc::new(move |_, count, _| _ = counted.fetch_max(count, Ordering::Relaxed));
    world.prove_slot(nodes(0..3), play, run, Conduct::Honest).unwrap();
    let last = last.load(Ordering::Relaxed);
    world.wire =
        Arc::new(move |node, count, shares| shares[0] += Word::new(((node.index(), count) == (0, last)).into()));
    world.prove_slot(nodes(0..3), play, run, Conduct::Honest).unwrap_err();
    world.accused.lock().unwrap()[0].clone()
}

fn prepare() -> impl FnMut(&mut Choices) {
    let (world, play, run) = second_slot();
    let (proving, outcomes) = (world.prove_slot(nodes(0..3), &play, &run, Conduct::Honest).unwrap(), run.outcomes());
    let (tape, sheet, jobs) = (play.tape.clone(), play.sheet.clone(), [world.next_job(), world.next_job()]);
    let stock = [
        (Stock::Tape, tape.job, None, tape.proved.clone()),
        (Stock::Sheet(1), sheet.job, None, sheet.proved.clone()),
        (Stock::Tape, jobs[0], Some(tape.proved.roots.clone()), world.join_tape(jobs[0], NodeSet::ALL, &tape).unwrap()),
        (
            Stock::Sheet(1),
            jobs[1],
            Some(sheet.proved.roots.clone()),
            world.join_sheet(jobs[1], NodeSet::ALL, &sheet).unwrap(),
        ),
    ];
    let evidence = real_evidence(&world, &play, &run);

    move |choices| match (choices.below(8), world.setting(), choices.one_in(4)) {
        (nth @ 0..4, setting, bends_statement) => {
            let (stock, job, earlier, real) = &stock[nth];
            let mut bent = real.clone();
            if bends_statement {
                bent.roots = bend(&bent.roots, choices);
            } else {
                let subject = if earlier.is_some() { Subject::Join } else { Subject::Making };
                bent.proof = bend_bytes(bent.proof, |reader| read_proof(subject, reader), choices);
            }
            let verdict = match earlier {
                None => setting.verify_making(*stock, *job, &bent.roots, &bent.proof),
                Some(earlier) => setting.verify_join(*stock, *job, NodeSet::ALL, earlier, &bent.roots, &bent.proof),
            };
            assert_eq!(verdict.is_ok(), bent == *real);
        }
        (4..7, _, bends_statement) => {
            let (mut bent, mut play) = (proving.clone(), play.clone());
            if bends_statement {
                let stated = (bent.provers, bent.proved.commitments, play.tape.proved.roots, play.sheet.proved.roots);
                (bent.provers, bent.proved.commitments, play.tape.proved.roots, play.sheet.proved.roots) =
                    bend(&stated, choices);
            } else {
                bent.proved.proof = bend_bytes(bent.proved.proof, |reader| read_proof(Subject::Slot, reader), choices);
            }
            _ = fingerprints(&bent.proved.proof, &bent.proved.commitments);
            let passes = world.verify_slot(&play, &outcomes, &bent).is_ok();
            let is_same = (bent.provers, &bent.proved) == (proving.provers, &proving.proved);
            assert!(if bends_statement { !passes || is_same } else { passes == is_same });
        }
        _ => {
            let mut bent = bend(&evidence, choices);
            let key = &world.dealer.identities[bent.accused().index()];
            pledge_again(&mut bent, &world.venue, key);
            _ = bent.verify(&world.params, &world.dealer.committee);
        }
    }
}

qm_fuzz::choices_target!(prepare, 32);
