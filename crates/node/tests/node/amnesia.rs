use std::time::Duration;

use qm_ledger::testing::Stage;
use qm_market::Slot;
use qm_node::Herald;
use qm_protocol::{
    Action, Bulletin, Command, Core, Epoch, Event, LedgerMessage, MemoryDisk, Message, Says, Transaction,
};

use crate::bench::{Bench, VALIDATOR, seat};
use crate::packets::{forward, tagged};

#[test]
fn the_away_notice_goes_out_before_a_block_is_read() {
    let is_away = |(_, message): &(_, Message)| matches!(message, Message::Ledger(LedgerMessage::Submit(Transaction::Notice(it))) if matches!(it.body.says, Says::Away(..)));
    assert!(Bench::idle().sent.iter().any(is_away));
}

#[test]
fn a_node_that_restarts_between_its_receipt_and_the_seal_does_not_sign_again() {
    let mut bench = Bench::idle();
    bench.run_to(bench.close(2) - Duration::from_millis(300));
    let packet = tagged(&bench, 2, 0, [1, 2, 3]);
    forward(&mut bench, 2, vec![packet]);
    bench.run_to(bench.close(2));
    bench.wake();
    assert_eq!(bench.receipt(Slot(2)).unwrap().table.count(), 1);

    // The ledger takes its new away notice, and leaves the slot unsealed for a while.
    bench.restart();
    for _ in 0..5 {
        bench.block_without_seal();
    }
    bench.run(3000);
    bench.assert_clean_record();
    assert!(bench.receipt(Slot(3)).is_some());
}

#[test]
fn a_node_whose_blocks_are_held_up_is_heard_on_true_certificates_alone() {
    let mut bench = Bench::idle();
    bench.run(2000);
    bench.is_paused = true;
    for _ in 0..500 {
        bench.step();
        let certificate = bench.stage.blocks.last().unwrap().certificate.clone();
        bench.give(Event::Message(VALIDATOR, Message::Missed(certificate)));
    }
    let (mut forged, slot) = (bench.stage.blocks.last().unwrap().certificate.clone(), Slot(1000));
    let sealed = bench.stage.bulletins().find(|it| matches!(it, Bulletin::Sealed { .. })).unwrap();
    forged.header.bulletins = vec![sealed.clone()];
    if let Bulletin::Sealed { slot: at, .. } = &mut forged.header.bulletins[0] {
        *at = slot;
    }
    bench.give(Event::Message(VALIDATOR, Message::Missed(forged)));
    bench.is_paused = false;
    bench.run(3000);
    bench.assert_clean_record();
    assert!(bench.all_receipts().iter().all(|receipt| receipt.slot < slot));

    bench.wake();
    bench.is_paused = true;
    let mut forged = bench.stage.blocks.last().unwrap().certificate.clone();
    forged.header.height += 1000;
    for from in [VALIDATOR, qm_protocol::Peer::Node(qm_ledger::testing::node(0))] {
        bench.give(Event::Message(from, Message::Missed(forged.clone())));
    }
    for _ in 0..8 {
        bench.run(1000);
        bench.give(Event::Tick);
        assert_eq!(bench.intercept_away_notices(), [], "it excuses itself on a forged certificate");
    }
}

#[test]
fn a_pause_of_nearly_the_tolerance_costs_nothing() {
    let mut bench = Bench::idle();
    for _ in 0..3 {
        bench.run(4300);
        bench.is_paused = true;
        bench.run(9500);
        bench.is_paused = false;
    }
    bench.run(3000);
    bench.assert_clean_record();
}

#[test]
fn a_pause_of_over_five_tolerances_is_silence() {
    let mut bench = Bench::idle();
    bench.run(4300);
    bench.is_paused = true;
    bench.run(55_000);
    assert!(!bench.stage.ledger.slashings().is_empty());
}

#[test]
fn a_clock_that_is_far_off_or_jumps_costs_nothing() {
    let mut bench = Bench::idle();
    let clocks: [fn(_) -> _; 4] = [
        |it| it + Duration::from_secs(60),
        |it| it - Duration::from_secs(60),
        |it| it + Duration::from_secs(2),
        |it| it,
    ];
    for clock in clocks {
        bench.clock = clock;
        bench.run(25_000);
    }
    bench.assert_clean_record();
}

#[test]
fn a_node_that_cannot_get_the_state_stays_out_of_crews_and_is_not_silent() {
    let mut stage = Stage::opened();
    stage.slots(3);
    let mut bench = Bench::on(stage, MemoryDisk::default());
    for _ in 0..25 {
        bench.run(1000);
        assert!(!bench.stage.ledger.present(Epoch(0)).contains(seat()));
    }
    bench.assert_clean_record();
}

#[test]
fn a_node_that_takes_three_tolerances_to_catch_up_is_not_silent_meanwhile() {
    let mut bench = Bench::idle();
    bench.run(5000);
    restart_and_catch_up_slowly(&mut bench);
    bench.assert_clean_record();
    assert!(bench.stage.ledger.present(Epoch(0)).contains(seat()));
}

fn restart_and_catch_up_slowly(bench: &mut Bench) {
    bench.restart();
    bench.advise();
    catch_up_slowly(bench);
}

/// It reads its first thirty blocks in as many seconds.
fn catch_up_slowly(bench: &mut Bench) {
    bench.is_paused = true;
    for height in 0..30 {
        let block = bench.stage.blocks[height].clone();
        bench.give(Event::Message(VALIDATOR, Message::Ledger(LedgerMessage::Block(block))));
        bench.run(1000);
    }
    bench.is_paused = false;
    bench.run(3000);
}

fn successor() -> Bench {
    let mut stage = Stage::opened();
    stage.senders = 0;
    stage.slots(10);
    assert!(stage.blocks.len() > 30);
    let newcomer = stage.keyring.node(7);
    stage.block(vec![stage.instruct(Command::NewEpoch(vec![(seat(), newcomer.operator("new:1"))]), &[newcomer])]);
    stage.until(|ledger| ledger.epoch_of(ledger.next_seal()).epoch != Epoch(0));
    Bench::on(stage, MemoryDisk::default())
}

#[test]
fn a_successor_that_has_yet_to_read_of_its_seat_is_not_silent_while_it_catches_up() {
    let mut bench = successor();
    bench.run(3000);
    restart_and_catch_up_slowly(&mut bench);
    bench.assert_clean_record();
    let ledger = &bench.stage.ledger;
    assert!(ledger.bond_of(Epoch(1), seat()).unwrap().owes_from().0 + 2 >= ledger.next_seal().0);
}

/// The ledger takes no notice that is dated before its last sixteen, and the node has yet to read those.
#[test]
fn a_node_whose_clock_was_once_ahead_is_not_silent_while_it_catches_up() {
    let mut bench = once_ahead();
    restart_and_catch_up_slowly(&mut bench);
    bench.assert_heard_in_time();
}

#[test]
fn a_successor_whose_clock_is_behind_is_not_silent_while_it_catches_up_whatever_one_validator_says() {
    let mut bench = successor();
    for _ in 0..20 {
        bench.run(100);
        bench.restart();
    }
    bench.clock = |it| it - Duration::from_secs(600);
    for _ in 0..3 {
        bench.mislead();
        bench.run(100);
        restart_and_catch_up_slowly(&mut bench);
    }
    bench.assert_clean_record();
}

/// Its notices then have consecutive dates, and the date that its next life is told is one of them.
#[test]
fn a_node_whose_clock_was_put_back_while_it_last_caught_up_is_not_silent_the_next_time() {
    let mut bench = successor();
    bench.run(3000);
    bench.clock = |it| it + Duration::from_secs(600);
    bench.restart();
    (bench.clock, bench.is_paused) = (|it| it, true);
    for second in 0..60 {
        let block = bench.stage.blocks[second / 2].clone();
        bench.give(Event::Message(VALIDATOR, Message::Ledger(LedgerMessage::Block(block))));
        bench.run(1000);
    }
    bench.assert_clean_record();
    restart_and_catch_up_slowly(&mut bench);
    bench.assert_heard_in_time();
}

/// A node all of whose last notices are dated an hour ahead, and whose clock is now right.
fn once_ahead() -> Bench {
    let mut bench = Bench::idle();
    bench.run(5000);
    bench.clock = |it| it + Duration::from_secs(3600);
    for _ in 0..20 {
        bench.restart();
        bench.run(100);
    }
    bench.clock = |it| it;
    bench
}

#[test]
fn a_node_whose_clock_was_once_ahead_is_not_silent_though_it_reaches_only_one_validator() {
    let mut bench = once_ahead();
    bench.restart();
    bench.advise_as(0, bench.past_notice().unwrap());
    catch_up_slowly(&mut bench);
    bench.assert_heard_in_time();
}

/// It calls as a guest, and is shown the notice once its own has been refused.
#[test]
fn a_node_whose_clock_was_once_ahead_is_not_silent_while_it_takes_its_test() {
    let (stage, mut out) = (once_ahead().stage, Vec::new());
    let mut herald = Herald::new(stage.venue.clone(), stage.operator(Epoch(0), seat()).identity.clone());
    let past = stage.ledger.bond_of(Epoch(0), seat()).unwrap().past_notice().unwrap().clone();
    herald.handle(stage.now, Event::Start, &mut out);
    herald.handle(
        stage.now,
        Event::Message(VALIDATOR, Message::Ledger(LedgerMessage::PastNotice(past.into()))),
        &mut out,
    );
    let is_taken = |action: &_| match action {
        Action::Send(_, Message::Ledger(LedgerMessage::Submit(notice))) => stage.ledger.check(notice).is_ok(),
        _ => false,
    };
    assert!(out.iter().any(is_taken), "the ledger takes none of its notices");
}

#[test]
fn one_validator_cannot_have_a_node_use_up_its_dates() {
    for mut bench in [Bench::idle(), successor()] {
        for _ in 0..20 {
            bench.restart();
            (0..2).for_each(|_| bench.mislead());
            bench.advise();
            bench.run(100);
        }
        assert!(matches!(bench.past_notice().unwrap().body.says, Says::Away(_, date) if date < bench.stage.now));
    }
}

/// For a moment only the corrupt validator hears it, and shows it each notice as soon as it has signed it. Later it puts
/// them on the ledger one by one.
#[test]
fn one_validator_cannot_draw_a_store_of_notices_from_a_node_and_keep_it_away_with_them() {
    for mut bench in [Bench::idle(), successor()] {
        bench.run(3000);
        bench.restart();
        let mut store = Vec::new();
        for _ in 0..100 {
            store.extend(bench.intercept_away_notices());
            bench.advise_as(3, store.last().unwrap().clone());
        }
        bench.run(8000);
        let mut sealed = 0;
        for second in 0..30 {
            bench.stage.block(Vec::from_iter(store.get(second).cloned().map(Transaction::Notice)));
            bench.run(1000);
            sealed += usize::from(bench.stage.ledger.present(bench.stage.ledger.latest_epoch().epoch).contains(seat()));
        }
        bench.assert_clean_record();
        assert!(sealed >= 25, "it is in {sealed} seals of 30");
    }
}

#[test]
fn a_node_starts_though_its_clock_is_behind_those_of_all_its_earlier_lives() {
    let mut bench = Bench::idle();
    bench.clock = |it| it + Duration::from_secs(3600);
    for _ in 0..20 {
        bench.restart();
        bench.run(100);
    }
    bench.clock = |it| it;
    bench.restart();
    bench.run(15_000);
    bench.assert_clean_record();
    assert!(bench.stage.ledger.present(Epoch(0)).contains(seat()));
}

#[test]
fn a_node_that_cannot_get_the_state_has_its_whole_tolerance_too() {
    let mut stage = Stage::opened();
    stage.slots(3);
    let mut bench = Bench::on(stage, MemoryDisk::default());
    bench.run_to(bench.close(8));
    bench.is_paused = true;
    // The bench's links take no time, so this is with its receipt's way to the ledger.
    bench.run(10_300);
    bench.is_paused = false;
    bench.run(3000);
    bench.assert_clean_record();
}
