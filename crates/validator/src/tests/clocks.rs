//! The ledger's time leaps over an outage, and is not left ahead by clocks that were wrong.

use std::time::Duration;

use qm_ledger::testing::{Stage, node};
use qm_market::Slot;
use qm_primitives::{NodeSet, Time};
use qm_protocol::{LedgerMessage, Message, Peer, RelayId, Transaction};

use super::bench::{Bench, MS};
use crate::Config;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_hours(1);
const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;
const GUEST: Peer = Peer::Guest(1);

fn bench(stage: &Stage) -> Bench {
    let mut bench = Bench::new(stage, Config::default());
    bench.run(SECOND);
    bench
}

/// All are down for an hour, and start with their clocks this far ahead.
fn after_an_outage(stage: &Stage, skew_ms: i64) -> Bench {
    let mut bench = bench(stage);
    (0..4).for_each(|index| bench.kill(index));
    bench.now = bench.now + HOUR;
    bench.set_clocks(0..4, skew_ms);
    (0..4).for_each(|index| bench.start(index));
    bench
}

fn nodes(seats: std::ops::Range<usize>) -> impl Iterator<Item = Peer> {
    seats.map(node).map(Peer::Node)
}

fn tell(bench: &mut Bench, peers: impl IntoIterator<Item = Peer>, time: Time) {
    peers.into_iter().for_each(|peer| bench.send(peer, 0..4, Message::Ledger(LedgerMessage::Clock(time))));
}

/// How far the ledger's time is ahead of the true time.
fn lead(bench: &Bench) -> Duration {
    bench.core(0).ledger().time().since(bench.now)
}

/// Checks that blocks come for four seconds, and gives how many whole minutes the ledger's time is then behind.
#[track_caller]
fn minutes_behind(bench: &mut Bench) -> u64 {
    let height = bench.chain.len();
    bench.run(4 * SECOND);
    assert!(bench.chain.len() > height + 20, "only {} blocks", bench.chain.len() - height);
    let time = bench.core(0).ledger().time();
    assert!(time <= bench.now, "the ledger is {:?} ahead", time.since(bench.now));
    (bench.now.since(time) + 20 * SECOND).as_secs() / 60
}

#[test]
fn a_step_of_all_their_clocks_neither_moves_the_ledgers_time_nor_stops_its_blocks() {
    for (stage, has_nodes) in [(Stage::opened(), true), (Stage::opened(), false), (Stage::new(|_| {}), false)] {
        let mut bench = bench(&stage);
        nodes(0..7).filter(|_| !has_nodes).for_each(|node| bench.link(node, false));
        bench.set_clocks(0..4, YEAR_MS);
        let liars = nodes(0..2).filter(|_| has_nodes).chain([GUEST, Peer::Validator(qm_protocol::ValidatorId(3))]);
        tell(&mut bench, liars, Time(u64::MAX));
        for skew_ms in [YEAR_MS, 0, -600_000, 0] {
            bench.set_clocks(0..4, skew_ms);
            assert_eq!(minutes_behind(&mut bench), 0);
        }
    }
}

#[test]
fn after_an_outage_the_ledger_leaps_to_the_time_of_three_nodes_whatever_the_validators_clocks_say() {
    for skew_ms in [0, YEAR_MS] {
        let mut bench = after_an_outage(&Stage::opened(), skew_ms);
        tell(&mut bench, nodes(0..2).chain([GUEST]), Time(u64::MAX));
        assert_eq!(minutes_behind(&mut bench), 60);
        let now = bench.now;
        tell(&mut bench, nodes(2..3), now);
        assert_eq!(minutes_behind(&mut bench), 0);
        bench.set_clocks(0..4, 0);
        assert_eq!(minutes_behind(&mut bench), 0);
        assert!(bench.core(0).ledger().next_seal() > Slot(3600));
    }
}

#[test]
fn with_the_nodes_down_it_takes_the_time_of_a_relay_and_never_of_a_guest() {
    for (witness, minutes) in [(Peer::Relay(RelayId(0)), 0), (GUEST, 60)] {
        let mut bench = after_an_outage(&Stage::opened(), YEAR_MS);
        nodes(0..7).for_each(|node| bench.link(node, false));
        bench.link(witness, true);
        assert_eq!(minutes_behind(&mut bench), 60);
        let now = bench.now;
        tell(&mut bench, [witness], now);
        assert_eq!(minutes_behind(&mut bench), minutes);
    }
}

#[test]
fn validators_that_differ_on_how_long_an_outage_was_make_blocks_and_none_that_is_old_trades() {
    let stage = Stage::opened();
    let mut bench = bench(&stage);
    (1..4).for_each(|index| bench.kill(index));
    bench.now = bench.now + HOUR;
    (1..3).for_each(|index| bench.start(index));
    // The two that doubt refuse the third's blocks, and it passes theirs. So a round takes a timeout and two blocks.
    let (height, failed) = (bench.chain.len(), bench.failed);
    bench.run(4 * SECOND);
    assert!(bench.chain.len() >= height + 12 && bench.failed <= failed + 7);
    assert_eq!(bench.now.since(bench.core(0).ledger().time()).as_secs(), HOUR.as_secs());

    let (slot, time) = (bench.core(0).ledger().next_seal(), bench.core(0).ledger().time());
    let old = qm_protocol::Block { time, transactions: vec![stage.seal(slot, NodeSet::ALL)] };
    assert!(!bench.core(0).may_be_old(&old));
    assert!(bench.core(0).may_be_old(&qm_protocol::Block { transactions: Vec::new(), ..old }));
}

#[test]
fn a_corrupt_leader_cannot_walk_the_ledgers_time_towards_the_validators_wrong_clocks() {
    let mut bench = bench(&Stage::opened());
    bench.set_clocks(0..4, YEAR_MS);
    for _ in 0..100 {
        bench.forge(lead(&bench) + SECOND / 2, Vec::new(), |_| {});
    }
    assert!(lead(&bench) <= SECOND / 2, "the ledger is {:?} ahead", lead(&bench));
}

/// One that has the time only from final blocks is behind by as much as a leader may be ahead, and by their journey.
#[test]
fn a_validator_that_doubts_its_clock_waits_for_the_time_of_a_block_that_is_a_little_too_early() {
    let mut bench = bench(&Stage::opened());
    assert!(!bench.forge(700 * MS, Vec::new(), |_| {}));
    bench.set_clocks(0..4, YEAR_MS);
    assert!(bench.forge(700 * MS, Vec::new(), |_| {}));
    assert!(lead(&bench) <= SECOND / 2);
}

/// Puts the validators' clocks right, and checks that the ledger's time is not left ahead.
fn assert_not_carried_ahead(mut bench: Bench) {
    bench.run(SECOND);
    bench.set_clocks(0..4, 0);
    bench.run(SECOND);
    assert!(lead(&bench) < 30 * SECOND, "the ledger's time was carried ahead");
}

/// These tell the validators, once a second, that it is so much later than it is.
fn insist(bench: &mut Bench, peers: &[Peer], error: Duration, seconds: u32) {
    for _ in 0..seconds {
        let wrong = bench.now + error;
        tell(bench, peers.to_vec(), wrong);
        bench.run(SECOND);
    }
}

/// The clocks of the validators and of three nodes have been an hour ahead for so long.
fn an_hour_ahead_for(seconds: u32) -> Bench {
    let mut bench = bench(&Stage::opened());
    bench.set_clocks(0..4, HOUR_MS);
    insist(&mut bench, &Vec::from_iter(nodes(0..3)), HOUR, seconds);
    bench
}

#[test]
fn an_hour_on_the_clocks_of_the_validators_and_of_three_nodes_does_not_outlast_itself() {
    let mut bench = bench(&Stage::opened());
    bench.set_clocks(0..4, HOUR.as_millis() as i64);
    let wrong = bench.now + HOUR;
    tell(&mut bench, nodes(0..3), wrong);
    assert_not_carried_ahead(bench);
    assert_not_carried_ahead(an_hour_ahead_for(18));
}

#[test]
fn what_nodes_said_before_their_clocks_were_put_right_is_not_taken_later() {
    let mut bench = an_hour_ahead_for(10);
    bench.run(30 * SECOND);
    assert_not_carried_ahead(bench);
}

/// As when the machines have all been suspended.
#[test]
fn a_step_that_the_nodes_agree_with_is_followed_within_half_a_minute_and_nothing_trades_until_then() {
    let (stage, mut bench) = (Stage::opened(), an_hour_ahead_for(3));
    let slot = bench.core(0).ledger().next_seal();
    assert!(!bench.forge(Duration::ZERO, vec![stage.seal(slot, NodeSet::ALL)], |_| {}));
    let seals = |bench: &Bench| bench.chain.iter().filter(|block| !block.transactions.is_empty()).count();
    let before = seals(&bench);
    insist(&mut bench, &Vec::from_iter(nodes(0..3)), HOUR, 15);
    assert_eq!(seals(&bench), before);
    insist(&mut bench, &Vec::from_iter(nodes(0..3)), HOUR, 4);
    assert!(lead(&bench) > HOUR - SECOND);
}

#[test]
fn clocks_that_were_set_back_are_believed_at_once_when_they_are_put_right() {
    let mut bench = bench(&Stage::opened());
    bench.set_clocks(0..4, -HOUR_MS);
    bench.run(60 * SECOND);
    bench.set_clocks(0..4, 0);
    assert_eq!(minutes_behind(&mut bench), 0);
}

#[test]
fn short_steps_of_all_their_clocks_do_not_add_up() {
    for pause in [Duration::ZERO, 3 * SECOND] {
        let mut bench = bench(&Stage::opened());
        for steps in 1..=15 {
            bench.set_clocks(0..4, steps * 4000);
            bench.run(pause);
        }
        assert_not_carried_ahead(bench);
    }
}

#[test]
fn a_stranger_cannot_confirm_the_wrong_clocks_of_validators_that_start_alone() {
    let mut bench = after_an_outage(&Stage::opened(), HOUR.as_millis() as i64);
    nodes(0..7).for_each(|node| bench.link(node, false));
    bench.run(4 * SECOND);
    tell(&mut bench, [GUEST], Time(u64::MAX));
    assert_not_carried_ahead(bench);
}

#[test]
fn validators_that_start_with_empty_disks_do_not_vouch_for_wrong_clocks() {
    let mut bench = bench(&Stage::opened());
    bench.set_clocks(0..4, HOUR_MS);
    for index in 0..2 {
        bench.kill(index);
        bench.seats[index].disk = Default::default();
        bench.skip_to_tip(index);
        bench.start(index);
        bench.run(2 * SECOND);
    }
    assert_not_carried_ahead(bench);
}

/// Puts all the clocks right. Within 15 s the ledger must show the true time, and its slots must close by that.
fn assert_set_back(mut bench: Bench, witnesses: &[Peer]) -> Bench {
    bench.run(SECOND);
    assert!(lead(&bench) > 30 * SECOND);
    let passed = bench.core(0).ledger().next_seal();
    bench.set_clocks(0..4, 0);
    insist(&mut bench, witnesses, Duration::ZERO, 12);
    bench.run(3 * SECOND);
    let ledger = bench.core(0).ledger();
    assert!(lead(&bench).is_zero(), "the ledger's time was carried ahead");
    assert!(bench.now.since(ledger.time()) < SECOND);
    if let Some(schedule) = ledger.schedule() {
        let (open, last) = (schedule.open_slot(bench.now), ledger.slots().next_back().unwrap().slot);
        assert!(last > passed && (last.0 + 1..=last.0 + 2).contains(&open.0), "{last} is sealed, and {open} open");
    }
    bench
}

/// Until the clocks are put right, it is just as if they had all been an hour slow.
#[test]
fn an_hour_that_stays_on_the_clocks_of_the_validators_and_of_three_nodes_for_half_a_minute_is_set_back() {
    assert_set_back(an_hour_ahead_for(30), &Vec::from_iter(nodes(0..3)));
}

/// It is just as if the outage had been longer.
#[test]
fn an_hour_that_is_on_the_clocks_of_the_validators_and_of_the_only_relay_when_they_start_is_set_back() {
    let mut bench = after_an_outage(&Stage::opened(), HOUR_MS);
    nodes(0..7).for_each(|node| bench.link(node, false));
    bench.link(Peer::Relay(RelayId(0)), true);
    insist(&mut bench, &[Peer::Relay(RelayId(0))], HOUR, 4);
    assert_set_back(bench, &[Peer::Relay(RelayId(0))]);
}

#[test]
fn an_hour_that_is_on_the_validators_clocks_for_the_first_block_is_set_back() {
    let mut bench = Bench::new(&Stage::new(|_| {}), Config::default());
    (0..4).for_each(|index| bench.kill(index));
    bench.set_clocks(0..4, HOUR_MS);
    (0..4).for_each(|index| bench.start(index));
    assert_set_back(bench, &Vec::from_iter(nodes(0..3)));
}

/// They run half as fast again, and no step is reported.
#[test]
fn the_time_that_slewed_clocks_have_gained_is_set_back() {
    let mut bench = bench(&Stage::opened());
    for _ in 0..700 {
        bench.seats.iter_mut().for_each(|seat| seat.skew += 50);
        bench.run(100 * MS);
    }
    assert_set_back(bench, &Vec::from_iter(nodes(0..3)));
}

#[test]
fn the_time_is_set_back_by_validators_that_were_stopped_to_have_their_clocks_put_right() {
    let mut bench = an_hour_ahead_for(30);
    (0..4).for_each(|index| bench.kill(index));
    bench.now = bench.now + 600 * SECOND;
    bench.set_clocks(0..4, 0);
    (0..4).for_each(|index| bench.start(index));
    assert_set_back(bench, &Vec::from_iter(nodes(0..3)));
}

#[test]
fn a_step_forward_after_a_set_back_is_doubted_like_any_other() {
    let mut bench = assert_set_back(an_hour_ahead_for(30), &Vec::from_iter(nodes(0..3)));
    bench.set_clocks(0..4, HOUR_MS);
    assert_not_carried_ahead(bench);
}

/// The leader is corrupt, and so are two nodes. The others' clocks are right, or slow for a few seconds.
#[test]
fn the_time_is_not_set_back_unless_the_validators_and_three_nodes_have_found_it_ahead_for_a_while() {
    for (skew_ms, witnesses, seconds) in [(0, 7, 20), (-HOUR_MS, 2, 20), (-HOUR_MS, 7, 8)] {
        let mut bench = bench(&Stage::opened());
        bench.set_clocks(0..4, skew_ms);
        for _ in 0..seconds {
            let (now, slow) = (bench.now, bench.now - 600 * SECOND);
            tell(&mut bench, nodes(0..witnesses).chain([GUEST]), slow);
            tell(&mut bench, nodes(witnesses..7), now);
            bench.send(GUEST, 0..4, Message::Ledger(LedgerMessage::Submit(Transaction::SetBack)));
            assert!(!bench.forge(Duration::ZERO, vec![Transaction::SetBack], |_| {}));
            bench.run_to(now + SECOND);
        }
        assert!(!bench.chain.iter().any(|block| block.sets_back()));
    }
}

#[test]
fn a_corrupt_leader_cannot_choose_the_time_that_it_is_set_back_to() {
    let mut bench = an_hour_ahead_for(30);
    bench.set_clocks(0..4, 0);
    bench.run(11 * SECOND);
    for (time, passes) in [(bench.now - 10 * SECOND, false), (bench.now + 10 * SECOND, false), (bench.now, true)] {
        let now = bench.now;
        tell(&mut bench, nodes(0..3), now);
        let block = qm_protocol::Block { time, transactions: vec![Transaction::SetBack] };
        assert_eq!(bench.forge_block(block, |_| {}), passes);
    }
}

/// While blocks are executed a few turns late, one of its own is among every other leader's ancestors.
#[test]
fn a_corrupt_leader_cannot_put_a_set_back_off_with_one_that_does_not_count() {
    let (stage, mut bench) = (Stage::opened(), an_hour_ahead_for(30));
    let transactions = vec![Transaction::SetBack, stage.seal(Slot(0), NodeSet::ALL)];
    bench.ancestors = vec![qm_protocol::Block { time: bench.now, transactions }.into()];
    assert_set_back(bench, &Vec::from_iter(nodes(0..3)));
}
