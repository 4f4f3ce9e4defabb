//! Booking the next slot's attempt, and keeping or dropping it at the seal.

use std::collections::BTreeSet;
use std::sync::Arc;

use qm_ledger::testing::{Stage, node, nodes};
use qm_ledger::{Attempt, Booking, OpenJob, Proposal};
use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
use qm_mpc::{Crew, Mode, Purpose};
use qm_primitives::NodeSet;
use qm_protocol::{Failure, Measure, Says, Service, Task, Transaction};

use crate::*;

const ALICE: Account = Account::Trader(TraderId(0));

/// Goes on until some more slots are settled, and the next is booked and about to be sealed.
fn booked_after(stage: &mut Stage, slots: u64) -> Booking {
    stage.slots(slots);
    stage.ledger.booking().unwrap().clone()
}

/// Seals the next slot, and gives its run.
fn seal(stage: &mut Stage, by: NodeSet) -> OpenJob {
    let slot = stage.ledger.next_seal();
    accept(stage, stage.seal(slot, by));
    stage.ledger.jobs().find(|work| work.job.task == Task::Run(slot)).unwrap().clone()
}

fn attempt(run: &OpenJob) -> &Attempt {
    run.attempt.as_ref().unwrap()
}

/// The run as a node would have begun it, on the packets that every staged receipt lists.
fn early_run(stage: &Stage, booking: &Booking) -> OpenJob {
    booking.job(&stage.venue, stage.receipt(booking.attempt.slot, node(0)).table)
}

#[test]
fn a_full_seal_opens_the_very_run_that_was_booked_and_its_time_counts_from_then() {
    for receipts in 5..=7 {
        let mut stage = Stage::opened();
        let booking = booked_after(&mut stage, 2);
        let (early, sealed) = (early_run(&stage, &booking), stage.now);
        assert!(is_early(&stage, &Transaction::Result(stage.result(&early, NodeSet::ALL))));
        assert!(is_early(&stage, &stage.says(FIRST, node(0), Says::Failed(early.job.id, Failure::Unable))));
        let run = seal(&mut stage, nodes(0..receipts));
        assert_eq!(*attempt(&run), Attempt { opened: sealed, ..attempt(&early).clone() });
        assert_eq!((run.job.opened, run.height), (sealed, early.height));
        assert_eq!(stage.ledger.booking().is_some(), receipts == 7, "only a seal of seven books the next");
        let result = Transaction::Result(stage.result(&early, NodeSet::ALL));
        accept(&mut stage, result);
    }
}

#[test]
fn a_short_seal_drops_the_booking_with_its_tape_and_its_lottery() {
    let mut stage = Stage::opened();
    let booking = booked_after(&mut stage, 2);
    let early = early_run(&stage, &booking);
    stage.up = nodes(0..4);
    let run = seal(&mut stage, nodes(0..4));
    assert_ne!(attempt(&run).tape, booking.attempt.tape);
    assert_eq!(attempt(&run).lottery, Purpose::SecondLottery(2));
    assert!(is_obsolete(&stage, &Transaction::Result(stage.result(&early, NodeSet::ALL))));
    // An inquiry would play it again on the sealed packets.
    assert!(is_obsolete(&stage, &stage.says(FIRST, node(0), Says::Failed(early.job.id, Failure::Spoilt(nodes([1]))))));
    assert!(stage.propose(Proposal::Inquire(early.job.id, NodeSet::ALL)).is_err());

    let first_lottery = Attempt { lottery: Purpose::Lottery(2), ..attempt(&run).clone() };
    let mut drawn_early = run.clone();
    drawn_early.attempt = Some(Arc::new(first_lottery));
    assert!(is_invalid(&stage, &Transaction::Result(stage.result(&drawn_early, NodeSet::ALL))));
    stage.slots(4);
    assert_eq!((stage.refusals(), stage.ledger.stock_item(booking.attempt.tape)), (vec![], None));
}

#[test]
fn no_scheduler_can_keep_a_booking_after_a_short_seal_or_use_its_tape_again() {
    let mut stage = Stage::opened();
    let Attempt { slot, tape, .. } = booked_after(&mut stage, 2).attempt;
    let (other, everybody) =
        (stage.ledger.tapes(FIRST).next().unwrap().id, Crew { members: NodeSet::ALL, mode: Mode::Vouched });
    stage.is_scheduled = false;
    assert!(stage.propose(Proposal::Keep(slot)).is_err() && stage.propose(Proposal::Book(other)).is_err());
    stage.block(vec![stage.seal(slot, nodes(0..4))]);
    for bad in [Proposal::Keep(slot), Proposal::Attempt(slot, everybody, tape), Proposal::SetAside(tape)] {
        assert!(stage.propose(bad).is_err(), "{bad:?}");
    }
    assert_eq!(stage.propose(Proposal::Attempt(slot, everybody, other)), Ok(()));
    assert!(stage.propose(Proposal::Book(tape)).is_err());
}

#[test]
fn a_freeze_or_a_deposit_between_the_booking_and_the_seal_waits_for_a_later_slot() {
    let mut stage = Stage::opened();
    stage.until(|ledger| ledger.next_verdict() == Slot(2));
    let booking = stage.ledger.booking().unwrap().clone();
    stage.block(vec![stage.measure(Measure::Freeze(ALICE))]);
    let deposit = Transfer { account: ALICE, holding: Holding::Cash, amount: 1, direction: Direction::Deposit };
    stage.block(vec![stage.transfer(deposit)]);
    stage.slots(3);
    let attempts = [2, 3, 4].map(|slot| stage.ledger.slot(Slot(slot)).unwrap().attempt.clone().unwrap());
    assert_eq!(attempts[0].job, booking.attempt.job);
    assert_eq!(attempts.map(|it| (it.reads(ALICE), it.transfers.len())), [(true, 0), (true, 1), (false, 0)]);
}

/// Nodes take the account's packets again at once, and a run that left one out would lose an order that was placed.
#[test]
fn a_thaw_between_the_booking_and_the_seal_takes_another_tape() {
    let mut stage = Stage::opened();
    stage.block(vec![stage.measure(Measure::Freeze(ALICE))]);
    let booking = booked_after(&mut stage, 3);
    stage.block(vec![stage.measure(Measure::Thaw(ALICE))]);
    let run = seal(&mut stage, NodeSet::ALL);
    assert!(!booking.attempt.reads(ALICE) && attempt(&run).reads(ALICE));
    assert_ne!(attempt(&run).tape, booking.attempt.tape);
}

#[test]
fn a_booking_falls_with_the_run_that_it_follows() {
    let mut stage = Stage::opened();
    stage.slots(2);
    let run = seal(&mut stage, NodeSet::ALL);
    let booked = stage.ledger.booking().unwrap().attempt.clone();
    assert_eq!(booked.follows, Some(run.job.id));
    stage.propose(Proposal::End(run.job.id)).unwrap();
    assert_eq!(stage.ledger.booking(), None);
    stage.slots(2);
    assert!(stage.ledger.slot(booked.slot).unwrap().attempt.as_ref().is_some_and(|it| it.tape != booked.tape));
}

#[test]
fn a_node_that_restarts_after_the_booking_has_no_part_in_the_run_and_owes_none() {
    let mut stage = Stage::opened();
    let booking = booked_after(&mut stage, 2);
    stage.block(vec![stage.away(node(6), 1)]);
    let run = seal(&mut stage, NodeSet::ALL);
    assert_eq!(run.job.id, booking.attempt.job);
    assert!(run.height < stage.ledger.bond_of(FIRST, node(6)).unwrap().away.unwrap().height);
    stage.block(vec![Transaction::Result(stage.result(&run, nodes(0..5)))]);
    assert_eq!(stage.ledger.demandable()[&run.job.id].members, nodes(0..6));
}

#[test]
fn two_nodes_that_miss_every_other_seal_waste_no_tape() {
    let (mut stage, mut booked) = (Stage::opened(), Vec::new());
    for slot in 0..12 {
        stage.up = nodes(0..if slot % 2 == 0 { 7 } else { 5 });
        let booking = stage.ledger.booking().map(|it| it.attempt.tape);
        stage.slots(1);
        let used = stage.ledger.slot(Slot(slot)).unwrap().attempt.as_ref().unwrap().tape;
        booked.extend(booking.map(|tape| tape == used));
    }
    assert_eq!(booked, [true; 6]);
}

#[test]
fn a_venue_below_its_floor_books_no_tape() {
    let mut stage = Stage::opened();
    stage.slots(2);
    stage.senders = 0;
    for _ in 0..4 {
        stage.slots(1);
        assert_eq!(stage.ledger.booking(), None);
    }
}

#[test]
fn a_booked_run_that_fails_with_only_five_in_its_seal_is_played_again() {
    for (receipts, inquiries) in [(5, true), (7, false)] {
        let mut stage = Stage::opened();
        stage.slots(2);
        let run = seal(&mut stage, nodes(0..receipts));
        stage.propose(Proposal::End(run.job.id)).unwrap();
        assert_eq!(stage.ledger.failed_job(run.job.id).unwrap().inquiries_left > 0, inquiries);
    }
}

#[test]
fn a_slot_is_booked_just_if_it_trades_and_no_booking_is_wasted_on_a_pause() {
    let mut stage = crate::pace::open_in("00:18-00:19", 120);
    stage.slots(1);
    let (mut booked, mut traded, mut ran) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    while stage.ledger.next_seal() < Slot(200) {
        let slot = stage.ledger.next_seal();
        if stage.ledger.turn(slot).service == Service::Trading {
            traded.insert(slot);
        } else if let Some(tape) = stage.ledger.next_tapes().first().map(|tape| tape.id) {
            assert!(stage.propose(Proposal::Book(tape)).is_err(), "slot {slot}");
        }
        booked.extend(stage.ledger.booking().map(|it| (it.attempt.slot, it.attempt.job)));
        stage.step();
        ran.extend(stage.ledger.slots().filter_map(|it| Some((it.slot, it.attempt.as_ref()?.job))));
    }
    assert!((62..70).contains(&traded.len()), "a minute, and one slot in 29 around it: {traded:?}");
    assert_eq!(Vec::from_iter(booked.iter().map(|it| it.0)), Vec::from_iter(traded));
    assert!(booked.is_subset(&ran));
}

/// A slow host is left out of the makings, and still signs for every slot.
#[test]
fn a_tape_that_not_all_have_made_is_booked_while_no_better_one_is_being_made() {
    let mut stage = Stage::new(|_| {});
    stage.up = nodes(0..6);
    let mut stage = stage.open();
    stage.hold = |job| Task::commits_to_stock(job.id);
    stage.slots(2);
    stage.up = NodeSet::ALL;
    stage.until(|ledger| ledger.next_seal() == Slot(3));
    let tape = stage.ledger.booking().expect("the next slot is booked").attempt.tape;
    assert_eq!(stage.ledger.stock_item(tape).unwrap().makers(), nodes(0..6));
    let run = seal(&mut stage, NodeSet::ALL);
    assert_eq!(attempt(&run).tape, tape);
}
