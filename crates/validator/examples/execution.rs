//! Times what a validator does to a seal and a result of 40,000 traders, between finality and its signature.

use std::time::Instant;

use qm_ledger::Ledger;
use qm_ledger::testing::Stage;
use qm_matching::Shape;
use qm_primitives::encode;
use qm_protocol::{Block, Transaction};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let shape = Shape::for_peak(40_000, 120, 32, 500)?;
    let mut stage = Stage::new(|blueprint| (blueprint.shape, blueprint.limits.assets) = (shape, 32)).open();
    stage.slots(2);
    for _ in 0..2 {
        let before = stage.ledger.clone();
        stage.step();
        let block = &stage.blocks.last().ok_or("no block")?.block;
        let bytes = encode(&**block);
        // Decoding it afresh drops the Merkle trees that its maker had built.
        let time = |mut ledger: Ledger| {
            let block: Block = borsh::from_slice(&bytes).ok()?;
            let start = Instant::now();
            ledger.apply(&block);
            Some(start.elapsed())
        };
        let best = (0..30).filter_map(|_| time(before.clone())).min().ok_or("the block does not decode")?;
        let is_seal = block.transactions.iter().any(|it| matches!(it, Transaction::Seal(_)));
        println!("{:6} {:>8} bytes, best of 30 {best:.1?}", if is_seal { "seal" } else { "result" }, bytes.len());
    }
    Ok(())
}
