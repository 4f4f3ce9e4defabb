//! What one linear claim costs with hash commitments, to set beside `sigma_cost` in `qm-sigma`.
//!
//!     RAYON_NUM_THREADS=1 cargo run --release -p qm-proof --example linear_claim -- 10000000
//!
//! The prover has no way in for a bare linear claim, so this times a job that ends in one: five nodes, taking turns,
//! make a tape of random bits, commit to them, and prove that they are bits. The figures are therefore upper bounds.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use qm_circuit::{Circuit, Source, Tensor};
use qm_mpc::testing::Dealer;
use qm_primitives::{FULL_CREW, NodeId};
use qm_proof::testing::World;
use qm_proof::{Params, Stock};

#[global_allocator]
static ALLOCATOR: qm_alloc::Reusing = qm_alloc::Reusing::new();

fn main() -> Result<(), Box<dyn Error>> {
    let most: usize = std::env::args().nth(1).map_or(Ok(100_000), |text| text.parse())?;
    println!("words, a node's ms, a verifier's ms, proof bytes");
    for len in (4..).map(|power| 10usize.pow(power)).take_while(|&len| len <= most) {
        let tensors = vec![Tensor { len, source: Source::Bits, early: true, ready: 0, stage: "claim" }];
        let circuit = Arc::new(Circuit { tensors, parties: 0, senders: Vec::new(), rounds: 0 });
        let world = World::new(Dealer::new(1, 0), circuit.clone(), Params::secure(&circuit));

        let start = Instant::now();
        let tape = world.make_tape(NodeId::all().take(FULL_CREW).collect())?;
        let (node_ms, start) = (start.elapsed().as_millis() / FULL_CREW as u128, Instant::now());
        world.setting().verify_making(Stock::Tape, tape.job, &tape.proved.roots, &tape.proved.proof)?;
        println!("{len}, {node_ms}, {}, {}", start.elapsed().as_millis(), tape.proved.proof.len());
    }
    Ok(())
}
