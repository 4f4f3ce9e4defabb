//! The ledger's time leaps over an outage, and never because the validators' clocks are wrong.

use std::time::Duration;

use qm_ledger::testing::{Stage, node};
use qm_market::Slot;
use qm_primitives::{NodeSet, Time};
use qm_protocol::{LedgerMessage, Message, Peer, RelayId};

use super::bench::Bench;
use crate::Config;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_hours(1);
const YEAR_MS: i64 = 365 * 24 * 3_600_000;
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
fn with_the_nodes_down_it_takes_the_time_of_a_relay_or_else_of_a_command() {
    for witness in [Peer::Relay(RelayId(0)), GUEST] {
        let mut bench = after_an_outage(&Stage::opened(), YEAR_MS);
        nodes(0..7).for_each(|node| bench.link(node, false));
        bench.link(witness, true);
        assert_eq!(minutes_behind(&mut bench), 60);
        let now = bench.now;
        tell(&mut bench, [witness], now);
        assert_eq!(minutes_behind(&mut bench), 0);
    }
}

#[test]
fn validators_that_differ_on_how_long_an_outage_was_make_blocks_and_none_that_is_old_trades() {
    let stage = Stage::opened();
    let mut bench = bench(&stage);
    (1..4).for_each(|index| bench.kill(index));
    bench.now = bench.now + HOUR;
    (1..3).for_each(|index| bench.start(index));
    // The two that doubt refuse the third's blocks, and it passes theirs.
    let height = bench.chain.len();
    bench.run_until(|bench| bench.chain.len() > height + 10);
    assert!(bench.core(0).ledger().time() + HOUR <= bench.now + SECOND);

    let (slot, time) = (bench.core(0).ledger().next_seal(), bench.core(0).ledger().time());
    let old = qm_protocol::Block { time, transactions: vec![stage.seal(slot, NodeSet::ALL)] };
    assert!(!bench.core(0).may_be_old(&old));
}
