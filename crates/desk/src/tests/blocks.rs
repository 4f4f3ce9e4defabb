//! Blocks that get done: slices that grow back, a spread over time, and going on after a restart.

use std::collections::BTreeSet;
use std::ops::Range;

use qm_account::testing::estate;
use qm_migrate::testing::Succeeding;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::controls::limited;
use super::parents::leg;
use super::*;

/// A real verdict comes after the next slot's packet has gone.
const VERDICT_LAG: u64 = 2;

pub(super) fn block(size: u32, slice: Option<u32>) -> ParentRequest {
    let legs = vec![LegRequest { slice: slice.map(Into::into), ..leg(Side::Buy, size, "ACME") }];
    ParentRequest { id: "block".into(), legs, slots: None, over_seconds: None }
}

fn desk() -> Rig<Blotter> {
    limited("collar_bps = 50")
}

/// Plays a venue whose verdicts lag, and whose makers fill the sizes that they `take`. It gives each slice's slot and size, and
/// whether it filled.
pub(super) fn play(
    rig: &mut Rig<Blotter>,
    slots: Range<u64>,
    mut take: impl FnMut(u32) -> bool,
) -> Vec<(u64, u32, bool)> {
    let mut slices = Vec::new();
    for slot in slots {
        rig.sent(slot + VERDICT_LAG - 1);
        let held = rig.commands.iter().find_map(|command| match *command {
            Command::Order { order, label, slot: Some(Slot(of)), .. } if of == slot => Some((order, label)),
            _ => None,
        });
        let (order, label) = held.unzip();
        let outcome = match order {
            Some(order) if take(order.size.0) => Outcome::filled(order.limit),
            Some(_) => Outcome::unfilled(Status::NoQuote),
            None => Outcome::unfilled(Status::Cover),
        };
        slices.extend(order.map(|order| (slot, order.size.0, outcome.fill.is_some())));
        let own = TraderOutcome { trader: ME, order, label, outcome, receipts: 7, statement: None };
        rig.settle(slot, |it| it.traders.push(own));
    }
    slices
}

#[test]
fn slices_grow_back_after_two_that_found_no_quote() {
    let (mut rig, mut asked) = (desk(), 0);
    rig.work(ParentRequest { slots: Some(30), ..block(45_000, Some(10_000)) }).unwrap();
    let slices = play(&mut rig, 10..45, |_| (asked += 1, asked > 2).1);
    let sizes = Vec::from_iter(slices.iter().map(|&(_, size, _)| size));
    assert_eq!(sizes, [10_000, 1000, 100, 100, 1000, 10_000, 10_000, 10_000, 10_000, 3800]);
    assert_eq!(rig.progress(), (ParentState::Filled, vec![45_000]));
}

/// Makers quote up to some size, and miss one slice in five at random. They could fill the block in a third of its time.
#[test]
fn against_enough_depth_a_block_is_done_by_its_end_and_keeps_to_its_sizes() {
    const SLOTS: u64 = 240;
    for seed in 0..24 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let (depth, is_spread) = ([100, 1000, 10_000][seed as usize % 3], seed % 2 == 0);
        let size = dice.random_range(depth..=(SLOTS / 3 / VERDICT_LAG * 4 / 5) as u32 * depth).min(90_000);
        let smallest = dice.random_range(1..=depth / 2);
        let mut request = block(size, dice.random_bool(0.5).then_some(dice.random_range(depth..=3 * depth)));
        request.legs[0].min_slice = Some(smallest.into());
        *if is_spread { &mut request.over_seconds } else { &mut request.slots } = Some(SLOTS as u32);
        let mut rig = desk();
        rig.work(request.clone()).unwrap();
        let slices = play(&mut rig, 10..SLOTS + 15, |size| size <= depth && dice.random_bool(0.8));
        assert_eq!(rig.progress(), (ParentState::Filled, vec![size]), "seed {seed}: {slices:?}");
        let sizes = smallest..=request.legs[0].slice.and_then(qm_api::Size::whole).unwrap_or(size);
        assert!(slices.iter().all(|(slot, size, _)| *slot < 10 + SLOTS && sizes.contains(size)), "{seed}: {slices:?}");
    }
}

#[test]
fn a_spread_block_keeps_to_its_time_at_moments_that_differ() {
    let moments = (0..4).map(|_| {
        let mut rig = desk();
        rig.work(ParentRequest { over_seconds: Some(200), ..block(5000, None) }).unwrap();
        let slices = play(&mut rig, 10..215, |_| true);
        assert_eq!((slices.len(), rig.progress()), (10, (ParentState::Filled, vec![5000])));
        for (nth, &(slot, size, _)) in (0..).zip(&slices) {
            assert!(size == 500 && (10 + 16 * nth - 1..10 + 16 * (nth + 1) + 3).contains(&slot), "{slices:?}");
        }
        slices
    });
    assert_eq!(BTreeSet::from_iter(moments).len(), 4);
}

#[test]
fn a_spread_list_sells_in_the_first_half_of_its_time_and_buys_in_the_second() {
    let (mut rig, legs) = (desk(), vec![leg(Side::Buy, 300, "ACME"), leg(Side::Sell, 200, "BOLT")]);
    rig.work(ParentRequest { legs, over_seconds: Some(240), ..block(1, None) }).unwrap();
    play(&mut rig, 10..125, |_| true);
    assert_eq!(rig.progress().1, [0, 200]);
    play(&mut rig, 125..255, |_| true);
    assert_eq!(rig.progress(), (ParentState::Filled, vec![300, 200]));
}

#[test]
fn terms_that_cannot_be_kept_are_refused() {
    let (mut rig, mut too_small) = (desk(), block(500, Some(100)));
    too_small.legs[0].min_slice = Some(101.into());
    let over = |seconds, slots| ParentRequest { over_seconds: Some(seconds), slots, ..block(500, None) };
    for (request, cause) in [
        (too_small, "smallest slice"),
        (over(60, Some(60)), "not both"),
        (over(0, None), "before the next slot"),
        (over(u32::MAX, None), "within 604800 slots"),
    ] {
        assert!(rig.work(request).unwrap_err().message.contains(cause), "{cause}");
    }
}

#[test]
fn a_block_goes_on_after_a_slice_has_missed_its_slot_and_the_daemon_has_restarted() {
    let mut rig = desk();
    rig.work(block(250, Some(100))).unwrap();
    rig.serve(10..11, 100);
    rig.sent(11);
    rig.idles(11..12);
    let missed = rig.retired[0];
    let mut rig = rig.crash(13);
    rig.carries(12, missed);
    rig.serve(13..60, 100);
    assert_eq!(rig.progress(), (ParentState::Filled, vec![250]));
}

#[test]
fn a_block_counts_each_lost_slice_once_however_often_the_records_are_put_back() {
    let mut rig = desk();
    rig.work(block(1000, Some(100))).unwrap();
    let (mut backups, mut held) = (vec![rig.backup()], Vec::new());
    for life in 0..6 {
        let next = 10 + held.len() as u64;
        held.extend(rig.serve(next..next + 3, 100));
        backups.push(rig.backup());
        let next = 10 + held.len() as u64;
        rig = rig.restore(&backups[[0, 2, 1, 4, 0, 6][life]], next - 1);
        for (slot, &own) in (10..).zip(&held) {
            rig.settle(slot, |it| it.traders.push(own));
        }
    }
    let next = 10 + held.len() as u64;
    held.extend(rig.serve(next..70, 100));
    let traded = held.iter().filter_map(|own| Some(own.outcome.fill.and(own.order)?.size.0)).sum::<u32>();
    assert_eq!((traded, rig.progress()), (1000, (ParentState::Filled, vec![1000])));
}

#[test]
fn a_cancel_of_a_block_is_pending_until_the_ledger_has_it_and_no_backup_then_goes_on() {
    for is_carried in [false, true] {
        let mut rig = desk();
        rig.line.check_folder(rig.folder.path()).unwrap();
        rig.work(ParentRequest { over_seconds: Some(100_000), ..block(250, None) }).unwrap();
        let snapshot = rig.snapshot();
        rig.ledger.is_down = true;
        rig.keeper.cancel_parent(&mut rig.line, "block", "ann").unwrap();
        rig.commit();
        let cancel = |rig: &Rig<Blotter>| Blotter::find_parent(&rig.line, "block").unwrap().cancel;
        assert_eq!(cancel(&rig), Some(Cancel::Pending));
        rig.ledger.is_down = false;
        rig.commit();
        assert_eq!(cancel(&rig), Some(Cancel::Cancelled));
        let label = rig.retired[0];
        if is_carried {
            rig.carries(10, label);
        }
        rig.make = |line| {
            line.check_folder(&line.folder.clone()).unwrap();
            Blotter::load(ME, line).unwrap()
        };
        let mut rig = rig.roll_back(&snapshot, 11);
        if is_carried {
            rig.carries(10, label)
        } else {
            rig.idles(10..11)
        }
        rig.serve(11..20, 100);
        let why = Blotter::find_parent(&rig.line, "block").unwrap().why.unwrap();
        assert_eq!(rig.progress(), (ParentState::Stopped, vec![0]));
        assert!(why.contains(if is_carried { "cancelled or stopped before" } else { "may lack a cancel" }), "{why}");
    }
}

#[test]
fn a_block_goes_on_at_a_successor_until_the_time_at_which_it_was_to_end() {
    for (seconds, progress) in [(100, (ParentState::Filled, vec![450])), (4, (ParentState::Stopped, vec![300]))] {
        let mut old = desk();
        old.work(ParentRequest { slots: Some(seconds), ..block(450, Some(100)) }).unwrap();
        old.serve(10..13, 100);
        let mut new = old.succeed(estate(12, 15), false);
        new.serve(15..70, 100);
        assert_eq!(new.progress(), progress);
    }
}

#[test]
fn a_spread_block_is_done_beside_resting_orders() {
    for _ in 0..4 {
        let mut rig = desk();
        for nth in 0..16 {
            rig.submit(OrderRequest { size: 7.into(), limit: "100".into(), ..request(&nth.to_string(), 600) }).unwrap();
        }
        rig.work(ParentRequest { over_seconds: Some(60), ..block(5000, None) }).unwrap();
        play(&mut rig, 10..80, |size| size != 7);
        assert_eq!(rig.progress(), (ParentState::Filled, vec![5000]));
    }
}

#[test]
fn a_spread_block_leaves_no_rest_of_a_size_that_has_had_no_quote() {
    for _ in 0..8 {
        let mut rig = desk();
        rig.work(ParentRequest { over_seconds: Some(60), ..block(5000, None) }).unwrap();
        let slices = play(&mut rig, 10..80, |size| size > 1000);
        assert_eq!(rig.progress(), (ParentState::Filled, vec![5000]), "{slices:?}");
    }
}

/// In long slots each verdict comes before the next packet is frozen.
#[test]
fn a_spread_block_with_three_slots_for_each_slice_keeps_an_even_pace() {
    let mut rig = desk();
    rig.work(ParentRequest { over_seconds: Some(30), ..block(2000, Some(200)) }).unwrap();
    rig.serve(10..22, 200);
    assert!((800..=1200).contains(&rig.progress().1[0]), "{:?}", rig.progress());
    rig.serve(22..41, 200);
    assert_eq!(rig.progress(), (ParentState::Filled, vec![2000]));
}
