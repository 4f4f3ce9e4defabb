//! Times the blocks that a trader waits for, at full size: `cargo run --release -p qm-ledger --example apply [STOCK]`.

#![allow(clippy::unwrap_used, reason = "a benchmark that cannot be staged should stop")]

use std::sync::Arc;
use std::time::Instant;

use qm_ledger::Ledger;
use qm_ledger::testing::Stage;
use qm_market::{Balances, Ladder, Limits, Slot};
use qm_matching::Shape;
use qm_primitives::{NodeId, NodeSet, encode};
use qm_protocol::{Block, FullReceipt, PacketTable, Row, Seal, Task, Transaction};

const TRADERS: usize = 40_000;
const MAKERS: u16 = 120;

/// Applies a block as it would come off the wire, with no tree built.
fn time(name: &str, stage: &Stage, transactions: Vec<Transaction>) {
    let bytes = encode(&Block { time: stage.now, transactions });
    let once = |_| {
        let (mut ledger, block): (Ledger, Block) = (stage.ledger.clone(), borsh::from_slice(&bytes).unwrap());
        let start = Instant::now();
        assert_eq!(ledger.apply(&block).rejected, []);
        start.elapsed()
    };
    let mut times: Vec<_> = (0..21).map(once).collect();
    times.sort();
    println!("{name:<44} {:>8} bytes  median {:>6.2} ms", bytes.len(), times[10].as_secs_f64() * 1e3);
}

/// A seal in which each node lacks `missing` packets that the others have.
fn seal(stage: &Stage, missing: u32) -> Transaction {
    let slot = stage.ledger.next_seal();
    let receipt = |node: NodeId| {
        let FullReceipt { receipt, table } = stage.receipt(slot, node);
        let (mut table, epoch) = (PacketTable::clone(&table), receipt.body.epoch);
        let lacked = (0..missing).map(|i| (i * 7 + node.index() as u32) * 7919 % TRADERS as u32);
        lacked.flat_map(|trader| 3 * trader..3 * trader + 3).for_each(|row| _ = table.set(Row(row), None));
        FullReceipt::sign(&stage.venue.id, &stage.operator(epoch, node).identity, epoch, slot, node, Arc::new(table))
    };
    Transaction::Seal(Seal::new(slot, stage.venue.table_layout(), &Vec::from_iter(NodeId::all().map(receipt))))
}

fn main() {
    let stock = std::env::args().nth(1).map_or(120, |slots| slots.parse().unwrap());
    let stage = Stage::new(|it| {
        (it.limits, it.shape) = (Limits::default(), Shape::for_peak(TRADERS as u32, MAKERS, 32, 500).unwrap());
        it.ladder = Ladder::usual(32);
        (it.traders, it.makers) = (vec![Balances::default(); TRADERS], vec![Balances::default(); MAKERS.into()]);
        (it.terms.opening_stock_slots, it.terms.stock_slots) = (stock, stock);
    });
    let mut stage = stage.open();
    stage.slots(5);
    time("nothing", &stage, Vec::new());
    for missing in [0, 10, 1000] {
        time(&format!("a seal, each node lacking {missing} packets"), &stage, vec![seal(&stage, missing)]);
    }
    stage.block(vec![seal(&stage, 0)]);
    let run = stage.ledger.jobs().find(|work| work.attempt.is_some()).unwrap();
    time("a result", &stage, vec![Transaction::Result(stage.result(run, NodeSet::ALL))]);

    stage.until(|ledger| ledger.next_seal() > Slot(30));
    time_checkpoint("a checkpoint", &stage);
    stage.until(|ledger| ledger.next_seal() > Slot(40));
    stage.hold = |job| matches!(job.task, Task::Prove(_));
    stage.until(|ledger| ledger.next_seal() > Slot(60));
    time_checkpoint("a checkpoint, with 20 results unproved", &stage);
}

fn time_checkpoint(name: &str, stage: &Stage) {
    let snapshot = stage.snapshots.last().unwrap();
    let mut ledger = Ledger::new(stage.venue.clone());
    let (last, earlier) = stage.blocks[..snapshot.certificate.header.height as usize].split_last().unwrap();
    earlier.iter().for_each(|block| drop(ledger.apply(&block.block)));
    let start = Instant::now();
    ledger.apply(&last.block);
    let (ms, hashed) = (start.elapsed().as_secs_f64() * 1e3, snapshot.state.main.len());
    println!("{name:<44} {:>8} bytes  once   {ms:>6.2} ms, {hashed} bytes hashed", encode(snapshot).len());
}
