//! Runs the schedules drawn from a range of seeds on every core, or shows what happened in one.
//!
//!     cargo run --release -p qm-sim --example simulate -- 0 20000
//!     cargo run --release -p qm-sim --example simulate -- --sieges --costs 17

use std::process::ExitCode;

use clap::Parser;
use qm_sim::{Costs, Plan, explore, simulate};

#[derive(Parser)]
struct Args {
    /// A seed. Alone, its plan and timeline are shown. `RUST_LOG` adds every process's log.
    first: u64,
    /// Runs every seed from the first up to this one, and shows the first promise that each broke.
    end: Option<u64>,
    /// Draws faults that last, in place of brief and mixed ones.
    #[arg(long)]
    sieges: bool,
    /// Makes work take time.
    #[arg(long)]
    costs: bool,
    /// Makes it take the time that was measured for the main job, in which there is some to spare.
    #[arg(long)]
    main_job: bool,
    /// Has the first node that is struck run a tampered program instead.
    #[arg(long)]
    tampered: bool,
    /// Has it sign a wrong result, wrong roots or a made-up header instead.
    #[arg(long)]
    forging: bool,
    /// Draws a node that lies while too few are up to convict it, in place of any other faults.
    #[arg(long)]
    cornered: bool,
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
        let costs = if args.main_job { Some(Costs::MAIN_JOB) } else { plan.costs };
        let stock_slots = if args.main_job { plan.stock_slots.max(plan.least_stock()) } else { plan.stock_slots };
        Plan { costs, stock_slots, ..plan }
    };
    let failures = match args.end {
        Some(end) => explore(args.first..end, draw),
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
