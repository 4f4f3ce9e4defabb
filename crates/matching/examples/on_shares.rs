//! Times one node's work on a tape and a run. The seven nodes take turns, so each has the whole thread pool, and
//! nothing waits for a network.
//!
//!     RAYON_NUM_THREADS=8 cargo run --release -p qm-matching --example on_shares -- [TRADERS PEAK [REPEATS]]
//!
//! The work does not depend on the words, so the packets are zeros and every party has stand-in keys.

use std::sync::Arc;
use std::time::Instant;

use qm_market::{Ladder, Limits, ReferencePrices, Slot};
use qm_matching::{Matching, Sealed, Seating, Shape};
use qm_mpc::testing::{Dealer, Network};
use qm_mpc::{Accounts, Crew, Fault, Inputs, JobId, Mode, Session, Tape, run, state_masks};
use qm_primitives::{Digest, NodeId, NodeSet, Words, encode};

/// As in the real program.
#[global_allocator]
static ALLOCATOR: qm_alloc::Reusing = qm_alloc::Reusing::new();

type Outcome<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// Prints the time of `work`, shared among `nodes`.
fn timed<T>(what: &str, nodes: usize, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let output = work();
    println!("{what:<24} {:>8.1} ms a node", start.elapsed().as_secs_f64() * 1e3 / nodes as f64);
    output
}

/// Plays a job, prints its time and what one node sent, and gives each node's result.
fn play<T>(what: &str, mut network: Network<T>) -> Result<Vec<T>, Fault> {
    let mut sent = Vec::new();
    timed(what, network.sessions.len(), || {
        network.settle_with(|envelope| {
            sent.extend((envelope.from.index() == 0).then(|| envelope.message.clone()));
            vec![envelope]
        });
    });
    let bytes: usize = sent.iter().map(|message| encode(message).len()).sum();
    println!("{:<24} {:>8.1} MB in {} messages", "", bytes as f64 / 1e6, sent.len());
    network.results().into_values().collect()
}

fn main() -> Outcome<()> {
    rayon::broadcast(|_| qm_alloc::never_yield());
    // From inside the pool, a parallel step need not wait for a sleeping thread before it can start.
    rayon::scope(|_| measure())
}

fn measure() -> Outcome<()> {
    let given: Vec<u32> = std::env::args().skip(1).map(|arg| arg.parse()).collect::<Result<_, _>>()?;
    let [traders, peak, repeats] = std::array::from_fn(|i| given.get(i).copied().unwrap_or([40_000, 500, 3][i]));
    let (shape, limits) = (Shape::for_peak(traders, 120, 32, peak)?, Limits::default());
    let matching = Matching::new(shape, limits.clone(), Ladder::usual(limits.assets))?;
    let (circuit, dealer, tape) = (Arc::new(matching.circuit()), Dealer::new(0, 1), JobId(0));
    let (references, parent) = (ReferencePrices::default(), Seating::opening(&shape));
    let present = vec![true; traders as usize];
    let sealed = Sealed {
        slot: Slot(0),
        references: &references,
        present: &present,
        quoting: &[true; 120],
        check_seed: Digest([2; 32]),
        transfers: &[],
        lottery: Digest([1; 32]),
        parent: &parent,
        set_aside: &[],
        panels: qm_market::Panels::NONE,
    };
    let public = timed("public inputs", 1, || matching.public_inputs(&sealed))?;
    let words = play("making a tape", dealer.start_tape(&circuit, tape, NodeSet::ALL))?;
    println!("{:<24} {:?} words", "", Vec::from_iter(words[0].0.iter().map(|stage| stage.len())));

    let start = |me: NodeId, crew: Crew| -> Outcome<_> {
        let (accounts, prss) = (Accounts::new(dealer.node(me).clone(), circuit.parties), dealer.node(me).prss(tape));
        let (circuit, public) = (circuit.clone(), public.clone());
        let (pads, outcomes) = (accounts.pad_shares(&circuit, 0, &[])?, accounts.outcome_shares(&circuit, tape, &[])?);
        let (tape, state_masks) =
            (Tape::expand(&circuit, &prss, words[me.index()].clone(), outcomes)?, state_masks(&circuit, &prss));
        let [state, packets] = [state_masks.len(), pads.len()].map(|len| Words::from(vec![Default::default(); len]));
        let session = Session::new(dealer.setup(me, JobId(1), crew), |mut link| async move {
            let (state, state_masks, packets, pads) = (&state, &state_masks, &packets, &pads);
            run(
                &mut link,
                &circuit,
                tape,
                Inputs { state: Some(state), state_masks, packets, pads, public: &public, rerun: None },
            )
            .await
        });
        Ok((me, session))
    };
    let full = Crew { members: NodeSet::ALL, mode: Mode::Vouched };
    let small = Crew { members: NodeId::all().take(3).collect(), mode: Mode::Whole };
    for (what, crew) in (0..repeats).map(|_| ("a full crew's run", full)).chain([("a triple's run", small)]) {
        let prepare = || crew.members.iter().map(|me| start(me, crew)).collect::<Outcome<Vec<_>>>();
        let sessions = timed("preparing a run", crew.members.len(), prepare)?;
        play(what, Network::new(sessions))?;
    }
    Ok(())
}
