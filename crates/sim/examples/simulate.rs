//! Runs the plans drawn from a range of seeds, or one plan with its log. With `COSTS` set, work takes time.
//!
//!     cargo run --release -p qm-sim --example simulate -- 0 20000
//!     RUST_LOG=debug cargo run --release -p qm-sim --example simulate -- 17

use std::error::Error;
use std::process::ExitCode;

use qm_sim::{Plan, explore, simulate};

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let seeds: Vec<u64> = std::env::args().skip(1).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let draw = if std::env::var_os("COSTS").is_some() { Plan::drawn_with_costs } else { Plan::drawn };
    let failures = match seeds[..] {
        [first, end] => explore(first..end, draw),
        [seed] => {
            let plan = draw(seed);
            println!("{plan:?}");
            let record = simulate(&plan);
            println!(
                "refused {:?}; longest wait {} ms; {:?}",
                record.refused(),
                record.longest_wait_ms(),
                record.slashings
            );
            record.broken_promises().into_iter().map(|broken| (seed, broken)).collect()
        }
        _ => return Err("give one seed, or the first seed and the end".into()),
    };
    for (seed, broken) in &failures {
        println!("seed {seed}: {broken}");
    }
    println!("{} broken", failures.len());
    Ok(if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
