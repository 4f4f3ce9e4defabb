//! Runs one schedule again with one thing changed at a time, to show what its refusals depend on.
//!
//!     cargo run --release -p qm-sim --example triage -- [--sieges] [--costs] [--main-job] SEED [VARIANT...]

use qm_sim::world::Weather;
use qm_sim::{Costs, Plan, simulate};

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let has = |flag: &str| args.iter().any(|arg| arg == flag);
    let seed = args.iter().find_map(|arg| arg.parse().ok()).expect("a seed");
    // `--sieges`, `--costs`, `--tampered` and `--main-job` are off by default, as in simulate.rs, which has their gains
    // and reasons. Give those with which the seed failed. See journal/liveness-checks.md and
    // journal/tampered-programs.md.
    let mut plan = match (has("--sieges"), has("--costs")) {
        (false, false) => Plan::drawn(seed),
        (false, true) => Plan::drawn_with_costs(seed),
        (true, false) => Plan::siege(seed),
        (true, true) => Plan::siege_with_costs(seed),
    };
    if has("--tampered") {
        plan = plan.tampered();
    }
    if has("--main-job") {
        plan = Plan { costs: Some(Costs::MEASURED), stock_slots: plan.stock_slots.max(plan.least_stock()), ..plan };
    }
    let lossless = Weather { loss: 0.0, doubling: 0.0, reordering: 0.0, ..plan.weather };
    let idle = |it| Costs { proof_ms: 0, tape_ms: 0, sheet_ms: 0, expansion_ms: 0, ..it };
    // Each variant shows whether a refusal depends on one thing, and `--timeline` shows what happened in it. None runs
    // unless it is named, as each is a whole run. Name those that you suspect.
    let variants = [
        ("as-drawn", plan.clone()),
        ("lossless", Plan { weather: lossless, ..plan.clone() }),
        ("free-background", Plan { costs: plan.costs.map(idle), ..plan.clone() }),
        ("no-faults", Plan { faults: Vec::new(), new_epoch: None, slots: plan.slots.max(30), ..plan.clone() }),
        ("main-job", Plan { costs: Some(Costs::MEASURED), ..plan.clone() }),
        ("no-costs", Plan { costs: None, ..plan.clone() }),
        ("no-rotation", Plan { rotation_slots: None, ..plan.clone() }),
        ("big-stock", Plan { stock_slots: 120, ..plan.clone() }),
    ];
    for (name, plan) in variants.iter().filter(|(name, _)| has(name)) {
        let record = simulate(plan);
        if has("--timeline") {
            println!("{}", record.timeline());
        }
        println!("{seed} {name}: {} broken {}", record.broken_promises().len(), record.strip());
    }
}
