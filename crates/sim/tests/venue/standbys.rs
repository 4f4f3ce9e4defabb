//! Standbys take their seats by themselves, and two processes with one node's key take no bond.

use std::ops::Range;

use qm_market::Slot;
use qm_primitives::{NodeId, NodeSet};
use qm_sim::{Harm, Leftovers, Plan, Record, Role, simulate};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{KILL, assert_arose, costs_no_slot, keeps_its_promises, schedules, seats};

/// Node 3 suffers `harm` until slot 12. A copy of it, with the same link key, runs from slot 4 to slot 22.
#[track_caller]
fn keeps_its_bond_and_its_seat(harm: Harm) {
    let seat = NodeId::new(3).expect("a seat");
    for seed in 0..3 {
        let plan = Plan { stock_slots: 12, ..Plan::calm(seed, 32) }
            .with(2500..12_100 + 300 * seed, [Role::Node(seat)], harm)
            .with(4200..22_500, [Role::Standby(seat)], Harm::Overlap);
        let record = simulate(&plan);
        assert_eq!(record.slashings, [], "an honest operator is fined");
        let sealed = Vec::from_iter(record.slots.values().filter(|it| it.receipts.contains(seat)).map(|it| it.slot.0));
        assert_arose(&record, sealed.contains(&11), "the standby signs receipts");
        assert!(sealed.contains(&31), "the first machine does not take the seat back: {sealed:?}");
        assert_eq!(record.refused(), []);
    }
}

#[test]
fn a_standby_for_a_machine_that_was_only_paused_costs_no_bond() {
    keeps_its_bond_and_its_seat(Harm::Pause);
}

#[test]
fn a_standby_for_a_machine_that_was_only_cut_off_costs_no_bond() {
    keeps_its_bond_and_its_seat(Harm::Partition(1));
}

const SEAT: usize = 3;

fn seat(index: usize) -> NodeId {
    NodeId::new(index).expect("a seat")
}

fn machines(index: usize) -> [Role; 2] {
    [Role::Node(seat(index)), Role::Standby(seat(index))]
}

/// A seat is vacant after nine seconds, and fined after seventeen.
fn hasty(seed: u64, slots: u64) -> Plan {
    Plan { stock_slots: 12, tolerance_slots: Some(3), standbys: seats(&[SEAT]), ..Plan::calm(seed, slots) }
}

/// The slot of each of a seat's takeovers, and whether it was the first machine's.
fn takeovers(record: &Record, index: usize) -> Vec<(u64, bool)> {
    let first = record.keyring.node(index).identity.public();
    let all = &record.ledger.machines(&first).expect("it has enrolled").takeovers;
    all.iter().map(|(takeover, slot)| (slot.0, takeover.endpoint.key == first)).collect()
}

#[track_caller]
fn assert_serves(record: &Record, index: usize, slots: Range<u64>) {
    let has_voted = |slot| {
        let voters = record.runs.get(&Slot(slot)).and_then(|(run, _)| record.voters.get(&(Slot(slot), run.job)));
        voters.is_some_and(|voters| machines(index).iter().any(|machine| voters.contains(machine)))
    };
    let missed = Vec::from_iter(slots.filter(|&slot| !has_voted(slot)));
    assert_eq!(missed, [0; 0], "{}", record.timeline());
}

#[track_caller]
fn assert_all_end_healthy(record: &Record) {
    for (role, said) in &record.health {
        assert_eq!(said.last().map(|(_, shortfalls)| &shortfalls[..]), Some(&[][..]), "{role:?}");
    }
}

#[test]
fn two_standbys_end_an_outage_of_four_nodes_within_a_minute_with_nobodys_help() {
    for harm in [KILL, Harm::Partition(1)] {
        let plan = Plan { stock_slots: 8, standbys: seats(&[0, 1]), ..Plan::calm(5, 54) };
        let record = keeps_its_promises(&plan.with(2500..50_000, Role::nodes(0..4), harm));
        assert_arose(&record, record.refused().contains(&Slot(30)), "the three run out of stock");
        for index in 0..2 {
            assert!(matches!(takeovers(&record, index)[..], [(32..=34, false)]), "{:?}", takeovers(&record, index));
            assert_serves(&record, index, 42..54);
        }
        assert_eq!(record.runs[&Slot(48)].0.crew.members, NodeSet::ALL - seats(&[2, 3]));
        assert_eq!((record.ledger.seats_taken_over().count(), &record.slashings), (2, &vec![]));
    }
}

/// The first machine comes back while its standby is taking the seat, or long after.
#[test]
fn with_both_machines_alive_the_seat_settles_on_one_and_nobody_is_slashed() {
    for harm in [Harm::Partition(1), Harm::Pause, KILL, Harm::Kill(Leftovers::Nothing)] {
        for back_ms in [11_300, 12_050, 16_000] {
            let record = costs_no_slot(&hasty(back_ms, 22).with(2500..back_ms, Role::nodes([SEAT]), harm));
            assert_eq!((takeovers(&record, SEAT), &record.slashings), (vec![(12, false)], &vec![]), "{harm:?}");
            assert_serves(&record, SEAT, 15..22);
            assert_all_end_healthy(&record);
        }
    }
}

#[test]
fn a_machine_that_keeps_restarting_does_not_disturb_the_one_that_has_its_seat() {
    let mut plan = hasty(1, 26).with(2500..14_000, Role::nodes([SEAT]), KILL);
    for at_ms in (15_000..25_000).step_by(700) {
        plan = plan.with(at_ms..at_ms + 100, Role::nodes([SEAT]), KILL);
    }
    assert_serves(&costs_no_slot(&plan), SEAT, 15..26);
}

#[test]
fn gaps_that_are_each_too_short_move_no_seat_and_a_standbys_restart_costs_nothing() {
    let ([first, standby], mut plan) = (machines(SEAT), hasty(2, 32));
    for (at_ms, harm) in [(1500, Harm::Partition(1)), (11_500, KILL), (21_500, Harm::Pause)] {
        plan = plan.with(at_ms..at_ms + 6000, [first], harm).with(at_ms + 8000..at_ms + 8500, [standby], KILL);
    }
    let record = costs_no_slot(&plan);
    assert_eq!((takeovers(&record, SEAT), &record.slashings), (vec![], &vec![]));
    assert_serves(&record, SEAT, 29..32);
}

#[test]
fn a_seat_follows_whichever_machine_is_left_as_they_fail_in_turn_across_rotations() {
    let ([first, standby], plan) = (machines(SEAT), Plan { rotation_slots: Some(14), ..hasty(3, 56) });
    let plan = plan.with(2500..15_000, [first], Harm::Partition(1)).with(18_500..31_000, [standby], Harm::Pause);
    let record = costs_no_slot(&plan.with(34_500..47_000, [first], KILL).with(49_000..49_500, [standby], KILL));
    assert_arose(&record, record.ledger.latest_epoch().epoch.0 >= 2, "keys are rotated");
    assert_eq!((takeovers(&record, SEAT), &record.slashings), (vec![(12, false), (28, true), (44, false)], &vec![]));
    [16..18, 32..34, 47..49, 53..56].into_iter().for_each(|slots| assert_serves(&record, SEAT, slots));
}

/// No standby could be given its keys, and each would keep out the machine that has them.
#[test]
fn standbys_leave_their_seats_alone_while_fewer_than_three_nodes_are_left() {
    let plan = Plan { standbys: seats(&[0, 1, 2, 3, 4]), ..hasty(4, 20) };
    let record = keeps_its_promises(&plan.with(2500..16_000, Role::nodes(0..5), KILL));
    assert!((0..5).all(|index| takeovers(&record, index).is_empty()));
}

/// Both machines of two seats come and go, for a moment or for about as long as a takeover waits.
fn flapping(seed: u64) -> Plan {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut plan = Plan { standbys: seats(&[0, SEAT]), ..hasty(seed, 30) };
    for machine in [0, SEAT].into_iter().flat_map(machines) {
        let mut at_ms = rng.random_range(1500..if matches!(machine, Role::Node(_)) { 4000 } else { 20_000 });
        while at_ms < 22_000 {
            let harms = [KILL, Harm::Kill(Leftovers::Old), Harm::Pause, Harm::Partition(1), Harm::Partition(2)];
            let until_ms = at_ms + [rng.random_range(1..2000), rng.random_range(8500..11_500)][rng.random_range(0..2)];
            plan = plan.with(at_ms..until_ms, [machine], harms[rng.random_range(0..harms.len())]);
            at_ms = until_ms + rng.random_range(1..6000);
        }
    }
    plan
}

#[test]
fn schedules_of_machines_that_flap_keep_every_promise() {
    let broken = qm_sim::explore(0..schedules().div_ceil(4), flapping);
    assert!(broken.is_empty(), "{broken:?}");
}

/// A seat is silent across two faults with no time to call between them, and is fined.
#[test]
fn faults_that_are_back_to_back_are_one_silence() {
    let record = keeps_its_promises(&flapping(62));
    assert_arose(&record, !record.slashings.is_empty(), "a seat is fined");
}

/// While the first machine stands by, three nodes use the stock up, and seven make it anew. Then three run again, and the
/// standby is away.
fn a_triples_standby_is_away(until_ms: u64) -> Record {
    let ([first, standby], plan) = (machines(SEAT), Plan { sliced_tapes: true, ..hasty(6, until_ms / 1000 + 22) });
    let plan = plan.with(1500..12_500, [first], KILL).with(36_500..until_ms + 22_000, Role::nodes([0, 1, 2, 6]), KILL);
    let plan = plan.with(14_500..28_500, Role::nodes([0, 1, 2, 6]), KILL);
    simulate(&plan.with(38_500..until_ms, [standby], KILL))
}

#[test]
fn a_machine_that_lacks_the_stock_leaves_a_triples_seat_to_the_one_that_has_it() {
    let record = a_triples_standby_is_away(49_500);
    assert_eq!(takeovers(&record, SEAT).len(), 1, "{:?}", takeovers(&record, SEAT));
    assert_serves(&record, SEAT, 54..57);
}

#[test]
fn a_machine_that_has_taken_a_triples_seat_without_the_stock_spends_none_and_loses_the_seat_again() {
    let record = a_triples_standby_is_away(58_500);
    let all = takeovers(&record, SEAT);
    assert!(matches!(all[..], [(_, false), (_, true), (_, false)]), "{all:?}\n{}", record.timeline());
    assert_serves(&record, SEAT, all[2].0 + 4..all[2].0 + 7);
}

#[test]
fn a_standby_that_has_the_seat_and_restarts_with_no_validator_in_reach_is_heard_through_its_peers() {
    let [first, standby] = machines(SEAT);
    let plan = hasty(7, 24).with(1500..56_000, [first], KILL).with(21_500..22_000, [standby], KILL);
    let record = simulate(&plan.with(20_500..55_500, (0..4).map(Role::Validator), Harm::CutFrom(standby)));
    assert_arose(&record, takeovers(&record, SEAT).len() == 1, "the standby has the seat");
    assert_eq!(record.slashings, [], "an honest operator is fined");
}

#[test]
fn a_standby_whose_disk_hangs_is_unhealthy() {
    let standby = Role::Standby(seat(SEAT));
    let record = simulate(&hasty(8, 12).with(2500..11_000, [standby], Harm::HungDisk(8000)));
    assert!(record.health[&standby].iter().any(|(_, shortfalls)| shortfalls == &[qm_node::Shortfall::Disk]));
}

/// Each comes back beside too few others to get a tape, and they must not wait for each other.
#[test]
fn nodes_that_come_back_in_turn_without_the_stock_make_it_anew_once_they_are_five() {
    let mut plan =
        Plan { sliced_tapes: true, stock_slots: 4, ..Plan::calm(9, 52) }.with(2500..9500, Role::nodes(0..4), KILL);
    for index in 1..7 {
        plan = plan.with(16_500..14_500 + 4000 * index as u64, Role::nodes([index]), Harm::Kill(Leftovers::Old));
    }
    let record = simulate(&plan);
    assert!(record.runs.contains_key(&Slot(50)), "{}", record.timeline());
}
