//! Another process has the node's key.

use std::time::Duration;

use qm_ledger::testing::Stage;
use qm_market::Slot;
use qm_primitives::NodeSet;
use qm_protocol::{Epoch, Event, MemoryDisk, Message, Says};

use crate::bench::{Bench, VALIDATOR, seat};

/// Puts another life's notice on the ledger, and gives the first slot that that life may sign for.
fn start_another(bench: &mut Bench) -> Slot {
    let stage = &mut bench.stage;
    stage.block(vec![stage.says(Epoch(0), seat(), Says::Away([7; 16], stage.now))]);
    stage.ledger.bond_of(Epoch(0), seat()).unwrap().away.unwrap().first_slot
}

#[test]
fn a_node_signs_nothing_of_a_later_lifes_and_takes_the_seat_back_when_that_is_silent() {
    let mut bench = Bench::idle();
    bench.run(3000);
    let first = start_another(&mut bench);
    bench.run(8000);
    let back = bench.stage.ledger.bond_of(Epoch(0), seat()).unwrap().away.unwrap().first_slot;
    assert!(back > first, "it goes on under the other's notice");
    assert!(bench.all_receipts().iter().all(|receipt| !(first..back).contains(&receipt.slot)));
    assert!(bench.stage.ledger.present(Epoch(0)).contains(seat()));
    bench.assert_clean_record();
}

#[test]
fn nor_if_certificates_overtake_the_block_with_its_notice() {
    let mut bench = Bench::idle();
    bench.run(3000);
    bench.is_paused = true;
    let first = start_another(&mut bench);
    while bench.stage.ledger.next_seal().0 < first.0 + 20 {
        bench.step();
        let certificate = bench.stage.blocks.last().unwrap().certificate.clone();
        bench.give(Event::Message(VALIDATOR, Message::Missed(certificate)));
    }
    assert!(bench.all_receipts().iter().all(|receipt| receipt.slot < first));
    bench.assert_clean_record();
}

/// As when every node's last life has left a notice in a validator's pool.
#[test]
fn a_node_takes_the_seat_back_though_no_other_signs_or_the_venue_has_not_opened() {
    for stage in [Stage::opened(), Stage::new(|_| {})] {
        let mut bench = Bench::on(stage, MemoryDisk::default());
        (0..5).for_each(|_| bench.block_without_seal());
        start_another(&mut bench);
        let (lost_at, until) = (bench.stage.ledger.height(), bench.stage.now + Duration::from_secs(12));
        while bench.stage.now < until {
            bench.block_without_seal();
            let (slot, stage) = (bench.stage.ledger.next_seal(), &mut bench.stage);
            if stage.ledger.schedule().is_some_and(|schedule| schedule.close(slot) <= stage.now) {
                stage.block(vec![stage.seal(slot, NodeSet::EMPTY)]);
            }
        }
        let mark = bench.stage.ledger.bond_of(Epoch(0), seat()).unwrap().away.unwrap();
        assert!(mark.height > lost_at, "the seat stays empty");
    }
}
