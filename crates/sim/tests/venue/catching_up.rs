//! What a fault leaves to be done, with the usual stock, on machines that are 20 ms apart and as busy as at full size.

use qm_market::Slot;
use qm_primitives::NodeId;
use qm_sim::adversary::Misbehaviour::Lie;
use qm_sim::world::Weather;
use qm_sim::{Costs, Harm, Plan, Record, Role};

use crate::{KILL, NEEDLESS, assert_arose, keeps_its_promises};

/// Three or four results are then being proved at any time.
fn full_size(seed: u64, slots: u64) -> Plan {
    let weather = Weather { delay_us: 10_000, jitter_us: 500, ..Weather::FAIR };
    let costs = Costs { run_ms: 250, proof_ms: 1500, tape_ms: 1000, ..Costs::MEASURED };
    Plan { weather, stock_slots: 120, costs: Some(costs), ..Plan::calm(seed, slots) }
}

/// It is judged by the last ten slots that had orders. Slots that an outage skips have no level.
#[track_caller]
fn assert_has_caught_up(record: &Record) {
    let end = record.levels.len() - (record.ledger.next_seal().0 - record.plan.slots) as usize;
    let (levels, least) = (&record.levels[end - 10..end], record.levels.iter().map(|it| it.0).min());
    println!("{}\n{:?}\n{:?}", record.strip(), record.levels, record.usable);
    assert_arose(record, record.levels.iter().any(|&(_, unproved)| unproved > 6), "proofs fall behind");
    assert!(levels.iter().all(|&(_, unproved)| unproved <= 6), "the backlog stays: {:?}", record.levels);
    assert!(Some(levels[9].0 - 5) >= least, "the stock stays low: {:?}", record.levels);
    let provers = Vec::from_iter(record.provers.range(Slot(record.plan.slots - 30)..).map(|(_, &triple)| triple));
    let most = NodeId::all().map(|node| provers.iter().filter(|triple| triple.contains(node)).count()).max();
    assert!(most < Some(provers.len() * 4 / 5), "one node has nearly every proof: {provers:?}");
}

/// One node has been ejected. Of three that come back, two take fresh memory for 25 seconds, and are then so slow that
/// runs miss their deadlines.
#[test]
fn sixty_slots_after_three_nodes_were_alone_the_backlog_is_gone_and_the_stock_is_rising() {
    let plan = full_size(1, 86)
        .with(500..3500, Role::nodes([3]), Harm::Misbehave(Lie))
        .with(10_500..25_500, Role::nodes([0, 4, 6]), KILL)
        .with(25_501..50_000, Role::nodes([4, 6]), Harm::SlowCores(4));
    let record = qm_sim::simulate(&plan);
    let broken = record.broken_promises();
    assert!(broken.iter().all(|it| it.promise == NEEDLESS), "{broken:?}");
    assert!(record.refused().iter().all(|slot| slot.0 < 55), "{}", record.strip());
    assert_has_caught_up(&record);
}

/// One node's host withholds two thirds of its cores from then on.
#[test]
fn sixty_slots_after_every_server_has_restarted_the_backlog_is_gone_and_the_stock_is_rising() {
    let servers = Role::nodes(0..7).chain((0..4).map(Role::Validator)).chain((0..2).map(Role::Relay));
    let plan = full_size(2, 81).with(5500..20_500, servers, KILL);
    assert_has_caught_up(&keeps_its_promises(&plan.with(20_501..81_000, Role::nodes([6]), Harm::SlowCores(3))));
}

#[test]
fn two_nodes_that_are_down_for_five_minutes_cost_no_slot_and_no_stock() {
    let record = keeps_its_promises(&full_size(3, 310).with(2500..302_500, Role::nodes([1, 5]), KILL));
    assert_eq!(record.refused(), []);
    assert!(record.levels.iter().all(|&(tapes, unproved)| tapes >= 108 && unproved <= 8), "{:?}", record.levels);
}
