//! Plays whole slots of the real market, and prints a node's processor time for each job.
//!
//!     cargo run --release -p qm-proof --example slot_costs -- [TRADERS MAKERS ASSETS PEAK [SLOTS]]
//!
//! The nodes take turns, and nothing waits for a network. The first slot pays for fresh pages, and is left out of the
//! medians. The hash covers every word that was published, so a change that should alter none must leave it as it is.
//! There is one thread, unless `RAYON_NUM_THREADS` is set. Each is named after each job, so `perf report --sort comm,sym` tells the jobs apart.

use std::error::Error;
use std::sync::Arc;

use qm_market::{Ladder, Limits, ReferencePrices, Slot};
use qm_matching::{Matching, Sealed, Seating, Shape};
use qm_mpc::testing::Dealer;
use qm_mpc::{Crew, Fault, Inputs, Mode, RunWords, Shares, Tape, TapeShares, state_masks};
use qm_primitives::{Digest, NodeId, NodeSet, Word};
use qm_proof::testing::{Play, State, World};
use qm_proof::{Params, ParentState, ProvedSlot, Prover, SlotWitness};

/// The allocator of the `quillmark` program.
#[global_allocator]
static ALLOCATOR: qm_alloc::Reusing = qm_alloc::Reusing::new();

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// Each job, and how many nodes do it.
const JOBS: [(&str, f64); 5] = [("tape", 7.0), ("sheet", 7.0), ("expand", 7.0), ("run", 7.0), ("proof", 3.0)];
/// A run usually takes a tape that is still in memory, so this job is no part of the mean.
const RARE: &str = "expand";

/// What a node holds for a run: its tape, its pads and the masks of the state.
type Held = (Tape, Shares, Shares);

/// Adds the processor time for `work`, in milliseconds, to the list of the next job.
fn timed<T>(times: &mut Vec<f64>, work: impl FnOnce() -> T) -> T {
    let of_thread = |thread: std::fs::DirEntry| -> Option<f64> {
        std::fs::read_to_string(thread.path().join("schedstat")).ok()?.split(' ').next()?.parse().ok()
    };
    let threads = || std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let used_ms = || threads().filter_map(of_thread).sum::<f64>() / 1e6;
    let name = |name: &str| threads().for_each(|thread| _ = std::fs::write(thread.path().join("comm"), name));
    name(if times.len() < JOBS.len() { "first slot" } else { JOBS[times.len() % JOBS.len()].0 });
    let (before, output) = (used_ms(), work());
    times.push(used_ms() - before);
    name("between jobs");
    output
}

fn run(world: &World, play: &Arc<Play>, held: Vec<Held>) -> Result<RunWords, Fault> {
    let held = std::cell::RefCell::new(held.into_iter());
    let mut network =
        world.dealer.start(world.next_job(), Crew { members: NodeSet::ALL, mode: Mode::Vouched }, |mut link| {
            let (circuit, play, held) = (world.circuit.clone(), play.clone(), held.borrow_mut().next());
            async move {
                let (tape, pads, state_masks) = &mut held.map(|(a, b, c)| (Some(a), b, c)).ok_or(Fault::Stopped)?;
                let (state, packets, public) = (Some(&play.parent.words[..]), &play.packets, &play.public);
                let inputs = Inputs { state, state_masks, packets, pads, public, rerun: None };
                Ok(qm_mpc::run(&mut link, &circuit, tape.take().ok_or(Fault::Stopped)?, inputs).await?.words)
            }
        });
    network.settle();
    network.results().into_values().next().unwrap_or(Err(Fault::Stopped))
}

fn prove(
    world: &World,
    play: &Arc<Play>,
    run: &Arc<RunWords>,
    held: &[Arc<(TapeShares, Shares, Shares)>],
) -> Result<ProvedSlot, Fault> {
    let (job, three, outcomes) = (world.next_job(), NodeId::all().take(3).collect(), Arc::new(run.outcomes()));
    world.work(job, three, |world, mut link| {
        let (play, run, outcomes) = (play.clone(), run.clone(), outcomes.clone());
        let held = held[link.me().index()].clone();
        async move {
            let (me, parent) = (link.me(), play.parent.tape.as_ref().ok_or(Fault::Stopped)?.job);
            let [prss, on_tape, on_sheet, on_parent] =
                &[job, play.tape.job, play.sheet.job, parent].map(|job| world.prss(me, job));
            let (tape, pads, masks) = &*held;
            let parent = Some(ParentState { words: &play.parent.words, masks, prss: on_parent });
            let witness = SlotWitness { tape: (tape, on_tape), sheet: (pads, on_sheet), words: &run, parent };
            let (setting, leaves) = (world.setting(), world.leaves());
            let mut prover = Prover { setting, link: &mut link, prss, accuse: &drop, leaves };
            prover.prove_slot(&play.statement(job, three, &outcomes), witness).await
        }
    })
}

fn main() -> Outcome<()> {
    let threads = std::env::var("RAYON_NUM_THREADS").map_or(Ok(1), |threads| threads.parse())?;
    rayon::ThreadPoolBuilder::new().num_threads(threads).build()?.install(measure)
}

fn measure() -> Outcome<()> {
    let given: Vec<u32> = std::env::args().skip(1).map(|arg| arg.parse()).collect::<Result<_, _>>()?;
    let [traders, makers, assets, peak, slots] =
        std::array::from_fn(|i| given.get(i).copied().unwrap_or([40_000, 120, 32, 500, 3][i]));
    let shape = Shape::for_peak(traders, makers.try_into()?, assets.try_into()?, peak)?;
    let limits = Limits { assets: assets.try_into()?, ..Limits::default() };
    let matching = Matching::new(shape, limits.clone(), Ladder::usual(limits.assets))?;
    let circuit = Arc::new(matching.circuit());
    let world = World::new(Dealer::new(1, 0), circuit.clone(), Params::secure(&circuit));

    // No cost depends on the orders or the keys, so there are no orders, and no party is admitted.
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
    let (public, first) = (matching.public_inputs(&sealed)?, world.make_tape(NodeSet::ALL)?);
    let parent = State { words: vec![Word::default(); circuit.state_len()].into(), tape: Some(first.clone()) };
    let (mut times, mut hash, mut bytes) = (Vec::new(), Digest::default(), 0);
    for _ in 0..=slots {
        let tape = timed(&mut times, || world.make_tape(NodeSet::ALL))?;
        let sheet = timed(&mut times, || world.make_sheet(NodeSet::ALL, 1))?;
        let packets = vec![Word::default(); circuit.input_len()];
        let play = Arc::new(Play { tape, sheet, parent: parent.clone(), packets, public: public.clone() });
        let tapes = timed(&mut times, || Vec::from_iter(NodeId::all().map(|node| world.expand(node, &play.tape))));
        let hold = |(node, tape)| (tape, world.pads(node, 1), state_masks(&circuit, &world.prss(node, first.job)));
        let held: Vec<Held> = NodeId::all().zip(tapes).map(hold).collect();
        let kept = held[..3].iter().map(|(tape, pads, masks)| (tape.shares().clone(), pads.clone(), masks.clone()));
        let kept = Vec::from_iter(kept.map(Arc::new));
        let words = Arc::new(timed(&mut times, || run(&world, &play, held))?);
        let proved = timed(&mut times, || prove(&world, &play, &words, &kept))?;
        bytes = proved.proof.len();
        hash = Digest::of("slot costs", &(hash, play.tape.words.digest(), words.state(), proved.proof));
    }
    let mut mean = 0.0;
    for (at, (job, nodes)) in JOBS.into_iter().enumerate() {
        let mut times = Vec::from_iter(times.iter().skip(JOBS.len() + at).step_by(JOBS.len()).copied());
        times.sort_by(f64::total_cmp);
        let median = times.get(times.len() / 2).copied().unwrap_or_default();
        print!("{job} {:.1}, ", median / nodes);
        mean += if job == RARE { 0.0 } else { median / 7.0 };
    }
    println!("the mean node {mean:.1} ms. A proof has {bytes} bytes. Hash {hash:?}");
    Ok(())
}
