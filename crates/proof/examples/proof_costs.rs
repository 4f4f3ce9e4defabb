//! Makes and checks one slot's tape, sheet and proof in the real market, and prints their sizes and what they take.
//!
//!     RAYON_NUM_THREADS=1 cargo run --release -p qm-proof --example proof_costs -- [TRADERS MAKERS ASSETS PEAK [LOG_ROW LOG_BLOWUP]]
//!
//! The nodes take turns in one process, so a node's time is the total over their number. It includes
//! signing and checking messages, and no waiting.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use qm_market::{Ladder, Limits, ReferencePrices, Slot};
use qm_matching::{Matching, Sealed, Seating, Shape};
use qm_mpc::testing::Dealer;
use qm_mpc::{Crew, Fault, Purpose, VoidTape, state_masks};
use qm_primitives::{Digest, NodeId, NodeSet, Word};
use qm_proof::testing::{Proving, State, World};
use qm_proof::{Params, ParentState, Prover, SlotWitness, Stock, replay_tape};

/// The allocator of the `quillmark` program.
#[global_allocator]
static ALLOCATOR: qm_alloc::Reusing = qm_alloc::Reusing::new();

/// Milliseconds on the clock, and of this process's user time where the system says. System time is nearly all the
/// first touch of memory, which a node pays for only once.
fn timed<T>(work: impl FnOnce() -> T) -> (T, [f64; 2]) {
    let processor_ms = || {
        let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
        10.0 * stat.split(' ').nth(13).and_then(|ticks| ticks.parse().ok()).unwrap_or(0.0)
    };
    let (start, used) = (Instant::now(), processor_ms());
    (work(), [start.elapsed().as_secs_f64() * 1e3, processor_ms() - used])
}

/// The most that checking a wrong tape message can take.
fn time_replay(world: &World) -> Result<[f64; 2], Box<dyn Error>> {
    let (job, crew, dealer) = (world.next_job(), Crew::whole(NodeSet::ALL), &world.dealer);
    let mut network = dealer.start(job, crew, |link| world.clone().tape_program(link));
    network.settle();
    let record = network.sessions.into_values().next().map(|session| session.record()).unwrap_or_default();
    let void = VoidTape { crew, keys: dealer.keys.clone(), seeds: dealer.reveals(Purpose::Seed(job)) };
    let making = replay_tape(world.params, world.circuit.clone());
    let (liars, time) = timed(|| void.find_liars(&dealer.committee, &record, &making));
    liars?;
    Ok(time)
}

fn main() -> Result<(), Box<dyn Error>> {
    let given: Vec<u32> = std::env::args().skip(1).map(|arg| arg.parse()).collect::<Result<_, _>>()?;
    let [traders, makers, assets, peak] = given.first_chunk().copied().unwrap_or([40_000, 120, 32, 500]);
    let shape = Shape::for_peak(traders, makers.try_into()?, assets.try_into()?, peak)?;
    let limits = Limits { assets: assets.try_into()?, ..Limits::default() };
    let matching = Matching::new(shape, limits.clone(), Ladder::usual(limits.assets))?;
    let circuit = Arc::new(matching.circuit());
    let mut params = Params::secure(&circuit);
    if let [_, _, _, _, log_row, log_blowup] = given[..] {
        params =
            Params { log_row: log_row.try_into()?, log_blowup: log_blowup.try_into()?, ..params }.with_enough_queries();
    }
    println!("{params:?}: {:.1} bits", params.soundness_bits());

    // Nothing here depends on the orders or the keys, so there are no orders, and no party is admitted.
    let sealed = Sealed {
        slot: Slot(1),
        references: &ReferencePrices::default(),
        present: &[],
        quoting: &[],
        check_seed: Digest::default(),
        transfers: &[],
        lottery: Digest::default(),
        parent: &Seating::opening(&shape),
        set_aside: &[],
        panels: qm_market::Panels::NONE,
    };
    let public = matching.public_inputs(&sealed)?;
    let (mut world, last_opening) =
        (World::new(Dealer::new(1, 0), circuit.clone(), params), Arc::new(AtomicUsize::new(0)));
    let (seen, openings) = (last_opening.clone(), || last_opening.load(Ordering::Relaxed) + 1);
    world.wire = Arc::new(move |_, count, _| seen.store(count, Ordering::Relaxed));
    let three: NodeSet = NodeId::all().take(3).collect();
    let parent_tape = world.make_tape(NodeSet::ALL)?;
    let (tape, making) = timed(|| world.make_tape(NodeSet::ALL));
    let tape_openings = openings();
    let (sheet, sheet_time) = timed(|| world.make_sheet(NodeSet::ALL, 1));
    let (tape, sheet) = (tape?, sheet?);
    let (bare, bare_making) = timed(|| world.make_bare_tape(NodeSet::ALL));
    bare?;

    let replay_time = time_replay(&world)?;

    let parent = State { words: vec![Word::default(); circuit.state_len()].into(), tape: Some(parent_tape) };
    let packets = vec![Word::default(); circuit.input_len()];
    let play = Arc::new(qm_proof::testing::Play { tape, sheet, parent, packets, public });
    let run = Arc::new(world.run(three, &play)?);
    let held: Vec<_> =
        three.iter().map(|node| (world.expand(node, &play.tape).into_shares(), world.pads(node, 1))).collect();
    let (job, outcomes, held) = (world.next_job(), run.outcomes(), Arc::new(held));
    let (proved, slot_time) = timed(|| {
        world.work(job, three, |world, mut link| {
            let (play, run, held, outcomes) = (play.clone(), run.clone(), held.clone(), outcomes.clone());
            async move {
                let (me, parent) = (link.me(), play.parent.tape.as_ref().ok_or(Fault::Stopped)?.job);
                let [prss, on_tape, on_sheet, on_parent] =
                    &[job, play.tape.job, play.sheet.job, parent].map(|job| world.prss(me, job));
                let ((tape, pads), masks) = (&held[me.index()], &state_masks(&world.circuit, on_parent));
                let parent = Some(ParentState { words: &play.parent.words, masks, prss: on_parent });
                let witness = SlotWitness { tape: (tape, on_tape), sheet: (pads, on_sheet), words: &run, parent };
                let (setting, leaves) = (world.setting(), world.leaves());
                let mut prover = Prover { setting, link: &mut link, prss, accuse: &drop, leaves };
                prover.prove_slot(&play.statement(job, three, &outcomes), witness).await
            }
        })
    });
    let (proving, setting, tape, sheet) =
        (Proving { job, provers: three, proved: proved? }, world.setting(), &play.tape, &play.sheet);

    let checks = [
        timed(|| setting.verify_making(Stock::Tape, tape.job, &tape.proved.roots, &tape.proved.proof)),
        timed(|| setting.verify_making(Stock::Sheet(1), sheet.job, &sheet.proved.roots, &sheet.proved.proof)),
        timed(|| world.verify_slot(&play, &outcomes, &proving)),
    ];
    let proofs = [
        ("tape", &tape.proved.proof, [0, 1].map(|i| (making[i] - bare_making[i]) / 7.0)),
        ("sheet", &sheet.proved.proof, sheet_time.map(|ms| ms / 7.0)),
        ("slot", &proving.proved.proof, slot_time.map(|ms| ms / 3.0)),
    ];
    let [of_tape, of_sheet, of_slot] = proofs.map(|(_, _, [_, cpu])| cpu);
    let bytes: usize = proofs.iter().map(|(_, proof, _)| proof.len()).sum();
    println!("{:8}{:>10}{:>22}{:>22}", "", "bytes", "a node: ms, CPU ms", "verifier: ms, CPU ms");
    for ((name, proof, [wall, cpu]), (verdict, verifying)) in proofs.into_iter().zip(checks) {
        verdict?;
        println!("{name:8}{:10}{wall:14.0}{cpu:8.0}{:14.0}{:8.0}", proof.len(), verifying[0], verifying[1]);
    }
    println!("In all: {bytes} bytes, and {:.0} CPU ms for the mean node.", of_tape + of_sheet + of_slot * 3.0 / 7.0);
    println!(
        "The sheet's time includes deriving the pads. Making the tape takes {:.0} CPU ms more.",
        bare_making[1] / 7.0
    );
    println!(
        "Shares are opened {tape_openings} times for a tape with its making, and {} for a slot proof.",
        openings()
    );
    println!(
        "Replaying a making by seven to its end takes {:.0} ms, and {:.0} CPU ms.",
        replay_time[0], replay_time[1]
    );
    println!("The slot proof carries {} opened words.", run.opened().len());
    Ok(())
}
