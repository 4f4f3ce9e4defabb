//! Runs the schedules drawn from a range of seeds on every core, or shows what happened in one.
//!
//!     cargo run --release -p qm-sim --example simulate -- 0 20000
//!     cargo run --release -p qm-sim --example simulate -- --sieges --costs 17

use std::process::ExitCode;

use clap::Parser;
use qm_sim::{Costs, Plan, explore, simulate};

/// A run allocates millions of short lists. See journal/simulator.md.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    /// A seed. Alone, its plan and timeline are shown. `RUST_LOG` adds every process's log.
    first: u64,
    /// Runs every seed from the first up to this one, and shows the first promise that each broke.
    end: Option<u64>,
    // Finds a venue that stops trading: 20,000 plain schedules passed while one late node could have 106 slots in a row
    // refused. Off by default, as sieges are drawn apart, so that old seeds keep their meaning. Turn it on after a
    // change to the scheduler or the rules of silence. See journal/liveness-checks.md.
    /// Draws faults that last, in place of brief and mixed ones.
    #[arg(long)]
    sieges: bool,
    // Makes slots overlap, and so finds what fails only on busy machines: 8 of the first 120 schedules did, once they
    // were no longer excused. Off by default: its prices are an early build's, and some seeds still refuse slots at
    // them (docs/testing.md). Turn it on to see whether a change lets the venue keep up. See
    // journal/liveness-checks.md.
    /// Makes work take time.
    #[arg(long)]
    costs: bool,
    // Asks the same at prices that fit a slot. At 06b0b69 it found the one failure in 6,700 schedules of this kind and
    // sieges (docs/testing.md). Off by default, as work is free in a plain schedule. Turn it on to tell a flaw in the
    // rules from a machine that is too slow. See journal/liveness-checks.md and
    // journal/bugs/H4-no-stock-with-a-full-stock.md.
    /// Makes it take the time that was measured for the main job, in which there is some to spare.
    #[arg(long)]
    main_job: bool,
    // In 150 schedules and 64 sieges it showed two ways for a liar to keep its bond. Off by default, as it replaces a
    // fault that the seed drew. Turn it on after a change to how lies are caught. See journal/tampered-programs.md.
    /// Has the first node that is struck run a tampered program instead.
    #[arg(long)]
    tampered: bool,
    // Tests that false signatures cost the bond: under a stricter check, four of the first 120 showed a wrong vote
    // going free. Off by default, as it replaces a fault that the seed drew. Turn it on after a change to evidence or
    // slashing. See journal/bugs/L6a-a-wrong-result.md, and journal/bugs/K28-loose-checks.md for the figure.
    /// Has it sign a wrong result, wrong roots or a made-up header instead.
    #[arg(long)]
    forging: bool,
    // Tests that such a liar is convicted later. Off by default, as it replaces all other faults. Turn it on after a
    // change to inquiries or to how jobs are played again. See journal/bugs/K9c-a-wrong-vote-among-three.md and
    // journal/bugs/L6b-false-alarms.md.
    /// Draws a node that lies while too few are up to convict it, in place of any other faults.
    #[arg(long)]
    cornered: bool,
    // Tests decrees, halts, freezes and new keys under the faults. Off by default, as a run is then three times as long.
    // Turn it on after a change to those, or to epochs. See journal/decrees-and-measures.md.
    /// Adds every kind of decree and measure.
    #[arg(long)]
    emergencies: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let draw = |seed| {
        let plan = match (args.sieges, args.costs) {
            _ if args.cornered => Plan::cornered(seed),
            (false, false) => Plan::drawn(seed),
            (false, true) => Plan::drawn_with_costs(seed),
            (true, false) => Plan::siege(seed),
            (true, true) => Plan::siege_with_costs(seed),
        };
        let plan = if args.tampered { plan.tampered() } else { plan };
        let plan = if args.forging { plan.forging() } else { plan };
        let plan = if args.emergencies { plan.with_emergencies() } else { plan };
        let costs = if args.main_job { Some(Costs::MEASURED) } else { plan.costs };
        let stock_slots = if args.main_job { plan.stock_slots.max(plan.least_stock()) } else { plan.stock_slots };
        Plan { costs, stock_slots, ..plan }
    };
    let failures = match args.end {
        Some(end) => {
            let mut broken = explore(args.first..end, draw);
            broken.dedup_by_key(|(seed, _)| *seed);
            broken
        }
        None => {
            let record = simulate(&draw(args.first));
            println!("{:?}\n{}longest wait {} ms", record.plan, record.timeline(), record.longest_wait_ms());
            record.broken_promises().into_iter().map(|broken| (args.first, broken)).collect()
        }
    };
    for (seed, broken) in &failures {
        println!("seed {seed}: {broken}");
        if args.end.is_some() {
            println!("    {}", draw(*seed).summary());
        }
    }
    println!("{} broken", failures.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
