//! A triple that has had to rest gets back to trading, whatever its pace.

use std::cell::Cell;

use qm_ledger::Proposal;
use qm_ledger::testing::{Stage, nodes};
use qm_market::Slot;
use qm_primitives::{NodeSet, Time};
use qm_protocol::{Epoch, Refusal, Task};

use crate::*;

/// Three nodes are alone, and the stock would last them for a long time.
pub fn well_stocked() -> Stage {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (150, 150)).open();
    stage.slots(2);
    stage.up = nodes(0..3);
    stage
}

pub fn assert_trades_again(mut stage: Stage, wait: impl FnOnce(&mut Stage)) {
    let last = stage.ledger.hidden_state().slot;
    stage.spoilers = NodeSet::EMPTY;
    wait(&mut stage);
    assert!(stage.ledger.hidden_state().slot > last, "three nodes do not finish: {:?}", stage.refusals().last());
}

/// Goes through some slots in which nobody begins on a job until `ms` after it was opened.
fn slow_slots(stage: &mut Stage, count: u64, ms: u64) {
    thread_local!(static DUE: Cell<Time> = const { Cell::new(Time(0)) });
    stage.hold = |job| job.opened > DUE.get();
    let end = stage.ledger.next_seal().0 + count;
    while stage.ledger.next_seal().0 < end {
        DUE.set(Time(stage.now.0 - ms * 1000));
        stage.step();
    }
}

/// A triple that has traded at that pace, and is now resting.
fn slow_triple_at_rest(ms: u64) -> Stage {
    let mut stage = well_stocked();
    slow_slots(&mut stage, 20, ms);
    assert!(stage.ledger.hidden_state().slot.is_some_and(|slot| slot.0 > 12), "the pace is too slow to trade");
    stage.spoilers = nodes([0]);
    while stage.refusals().iter().filter(|(_, why)| *why == Refusal::Failing).count() < 10 {
        slow_slots(&mut stage, 1, ms);
    }
    stage
}

/// The same, with its trouble over, but for three slots in which its first run gets nowhere.
fn late_for_its_trial(ms: u64) -> Stage {
    let mut stage = slow_triple_at_rest(ms);
    stage.spoilers = NodeSet::EMPTY;
    stage.hold = |_| true;
    next_job(&mut stage, is_run);
    stage.slots(3);
    stage
}

/// A trial that began with time only for a slot would leave the next just as late.
#[test]
fn a_triple_that_is_once_late_for_its_trial_is_not_late_for_every_other() {
    assert_trades_again(late_for_its_trial(1400), |stage| slow_slots(stage, 60, 1400));
}

/// It would pass just before the first slot's deadline, and the permit for that slot would come too late.
#[test]
fn a_sound_triple_that_is_late_for_its_trial_wastes_no_opening_of_the_balances() {
    let mut stage = late_for_its_trial(700);
    let (_, tape) = stage.ledger.hidden_state().tape.unwrap();
    let openings = stage.ledger.stock_item(tape).unwrap().openings;
    slow_slots(&mut stage, 8, 700);
    let is_wasted = stage.ledger.hidden_state().tape.is_some_and(|(_, it)| it == tape)
        && stage.ledger.stock_item(tape).unwrap().openings > openings;
    assert!(!is_wasted, "an opening of the balances is wasted");
    assert_ne!(stage.ledger.hidden_state().tape.unwrap().1, tape, "three nodes do not finish");
}

/// A run and its proof fit in a deadline, and two runs and a proof do not.
#[test]
fn a_triple_that_is_too_slow_for_a_trial_trades_again_after_its_rest() {
    assert_trades_again(slow_triple_at_rest(1700), |stage| slow_slots(stage, 60, 1700));
}

/// Three nodes are alone with 50 slots of stock, and nobody trades. They have failed three times to prove slot 0, so the
/// balances have one opening to spare. Their trouble is now over, and so is their rest.
pub fn one_opening_to_spare() -> Stage {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (50, 50)).open();
    stage.hold = |job| is_proof(&job.task);
    stage.slots(1);
    stage.hold = |_| false;
    (stage.up, stage.senders, stage.spoilers) = (nodes(0..3), 0, nodes([0]));
    stage.slots(25);
    stage.spoilers = NodeSet::EMPTY;
    stage.slots(20);
    let (_, tape) = stage.ledger.hidden_state().tape.unwrap();
    assert_eq!(stage.ledger.stock_item(tape).unwrap().openings - 1 - u8::from(stage.ledger.backlog() == 0), 3);
    stage
}

#[test]
fn the_last_opening_to_spare_goes_to_the_last_results_proof_once_no_slot_could_use_it() {
    let mut stage = one_opening_to_spare();
    stage.slots(10);
    assert_eq!(stage.ledger.backlog(), 0, "the last result is not proved");
}

/// Four nodes are alone. Node 3 lacks the sheet of slot 0, so only the other three can prove that, and node 0 spoils each
/// proof. It lacks every later sheet, so that triple is out of stock. But nodes 1 to 3 are not.
#[test]
fn a_triple_that_is_out_of_stock_leaves_the_last_opening_to_spare_to_another_that_is_not() {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (1, 1));
    stage.is_scheduled = false;
    stage.until(|ledger| ledger.latest_epoch().ceremony.is_complete);
    let sheets = (1..80).map(|slot| Proposal::MakeSheet(Slot(slot), nodes(1..7)));
    let tapes = [Proposal::MakeTape(Epoch(0), NodeSet::ALL); 8];
    for making in sheets.chain(tapes).chain([Proposal::MakeSheet(Slot(0), NodeSet::ALL - nodes([3]))]) {
        stage.propose(making).unwrap();
    }
    stage.is_scheduled = true;
    stage.hold = |job| is_proof(&job.task) || matches!(job.task, Task::Join(_));
    let mut stage = stage.open();
    stage.slots(1);
    stage.hold = |_| false;
    (stage.up, stage.senders, stage.spoilers) = (nodes(0..4), 0, nodes([0]));
    stage.slots(60);
    assert_eq!((stage.ledger.hidden_state().slot, stage.ledger.backlog()), (Some(Slot(0)), 1));
    (stage.up, stage.senders) = (nodes(1..4), 6);
    assert_trades_again(stage, |stage| stage.slots(10));
}
