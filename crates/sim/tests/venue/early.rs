//! Runs that begin on seven equal receipts, before their seals.

use qm_market::{Slot, TraderId};
use qm_mpc::Purpose;
use qm_primitives::{NodeSet, Time};
use qm_protocol::Step;
use qm_sim::adversary::Misbehaviour::{Echo, Equivocate, Hound, Lie, Loiter, Shun, Tantalise};
use qm_sim::{Costs, Harm, Plan, Record, Role, simulate};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::far_apart::apart;
use crate::{KILL, assert_arose, costs_no_slot, keeps_its_promises, schedules, seats};

/// When each node started the slot's run, if that was before any server had the seal.
fn early_starts(record: &Record, slot: u64) -> Vec<Time> {
    let times = |step| record.steps[&(Slot(slot), step)].iter().copied();
    times(Step::RunStarted).filter(|&at| times(Step::Sealed).all(|sealed| at < sealed)).collect()
}

fn attempts_at(record: &Record, slot: u64) -> usize {
    record.attempts.values().filter(|attempt| attempt.slot == Slot(slot)).count()
}

/// Each booking became its slot's only attempt.
#[track_caller]
fn assert_no_tape_is_wasted(record: &Record) {
    let dropped =
        record.bookings.iter().filter(|(job, it)| it.slot.0 < record.plan.slots && !record.attempts.contains_key(job));
    assert_eq!(dropped.count(), 0);
    assert!((0..record.plan.slots).all(|slot| attempts_at(record, slot) == 1));
}

#[test]
fn in_health_every_run_but_the_first_begins_before_its_seal() {
    let record = costs_no_slot(&apart(20, 5));
    assert_eq!([0, 1, 2, 3, 4].map(|slot| early_starts(&record, slot).len()), [0, 7, 7, 7, 7]);
    assert_no_tape_is_wasted(&record);
}

/// Four honest nodes and the two liars have equal receipts, without the packet. The seal has it.
#[test]
fn two_nodes_that_equivocate_over_a_packet_that_one_honest_node_holds_start_no_run() {
    let plan = apart(20, 5).with(0..5000, [0, 1].map(Role::Relay), Harm::Misbehave(Tantalise));
    let record = keeps_its_promises(&plan.with(0..5000, Role::nodes([0, 1]), Harm::Misbehave(Echo)));
    for slot in 1..5 {
        assert_arose(&record, record.slots[&Slot(slot)].packets.get(TraderId(0)).is_some(), "the seal has the packet");
        assert_eq!(early_starts(&record, slot), []);
    }
    assert_no_tape_is_wasted(&record);
}

#[test]
fn a_node_that_is_denied_a_receipt_starts_a_hop_later_and_runs_up_no_absence() {
    let victim = qm_primitives::NodeId::new(4).unwrap();
    let plan = apart(20, 6).with(0..6000, Role::nodes([0]), Harm::Misbehave(Shun(victim.into())));
    let record = costs_no_slot(&plan.with(0..6000, Role::nodes([1]), Harm::Misbehave(Hound(victim))));
    for starts in (1..6).map(|slot| early_starts(&record, slot)) {
        assert_eq!(starts.len(), 7);
        assert!((5..15).contains(&starts[6].since(starts[5]).as_millis()), "{starts:?}");
    }
    assert_arose(&record, record.demands > 0, "its header is demanded");
    assert_eq!((record.absences.len(), record.slashings.len()), (0, 0));
    assert_no_tape_is_wasted(&record);
}

/// The ledger is down for longer than the run's whole allowance.
#[test]
fn a_node_that_is_left_to_start_alone_blames_nobody_however_late_the_seal() {
    let plan = apart(20, 5).with(0..5000, Role::nodes([0]), Harm::Misbehave(Shun(NodeSet::ALL - seats(&[4]))));
    let record = keeps_its_promises(&plan.with(1900..4300, (0..4).map(Role::Validator), Harm::Pause));
    let run = &record.jobs[&record.runs[&Slot(2)].0.job].work;
    let starts = early_starts(&record, 2);
    assert_arose(
        &record,
        starts.len() == 2 && run.job.opened.since(starts[1]).as_millis() > 2100,
        "one honest node waits",
    );
    assert!(run.gave_up.is_empty() && record.bookings.contains_key(&run.job.id), "{}", record.timeline());
}

#[test]
fn a_node_that_restarts_between_its_early_start_and_the_seal_does_not_sign_again() {
    let plan = apart(20, 5).with(1995..1996, Role::nodes([3]), KILL);
    let record = keeps_its_promises(&plan.with(1900..2800, (0..4).map(Role::Validator), Harm::Pause));
    let (run, last) = (record.runs[&Slot(2)].0.job, record.ledger.venue().circuit().rounds as u32 - 1);
    assert_arose(
        &record,
        record.signers[&(run, 0)] == NodeSet::ALL && record.bookings.contains_key(&run),
        "it starts early",
    );
    assert_eq!(record.signers[&(run, last)], NodeSet::ALL - seats(&[3]));
    assert_eq!(
        (record.steps[&(Slot(2), Step::RunStarted)].len(), record.refused(), record.slashings),
        (7, vec![], vec![])
    );
}

/// The validators lose every receipt, and only four nodes are left to send theirs again.
#[test]
fn an_early_run_whose_seal_is_short_is_never_settled_and_its_slot_draws_another_lottery() {
    let plan = Plan { stock_slots: 8, ..Plan::calm(3, 5) }.with(1900..2500, (0..4).map(Role::Validator), KILL);
    let record = keeps_its_promises(&plan.with(2400..5000, Role::nodes([0, 1, 2]), KILL));
    let (&booked, booking) = record.bookings.iter().find(|(_, it)| it.slot == Slot(2)).unwrap();
    let last = record.ledger.venue().circuit().rounds as u32 - 1;
    let has_run = record.signers.get(&(booked, last)) == Some(&NodeSet::ALL);
    assert_arose(&record, has_run && record.slots[&Slot(2)].receipts.len() == 4, "four seal what seven have run");
    let (settled, _) = &record.runs[&Slot(2)];
    assert!(settled.tape != booking.tape && settled.lottery == Purpose::SecondLottery(2));
    assert!(!record.voters.contains_key(&(Slot(2), booked)));
}

#[test]
fn a_split_or_a_power_cut_in_an_early_run_or_before_its_seal_loses_no_order() {
    let calm = Plan { stock_slots: 12, ..Plan::calm(14, 6) };
    let record = costs_no_slot(&calm);
    let ms = |step| record.ms(record.steps[&(Slot(2), step)][0]);
    let (start, end) = (ms(Step::RunStarted), ms(Step::RunEnded));
    assert_arose(&record, start + 4 < end && end + 4 < ms(Step::Sealed), "the run ends before its seal");
    let everything = || Role::nodes(0..7).chain((0..4).map(Role::Validator)).chain((0..2).map(Role::Relay));
    for at_ms in [start.midpoint(end), end + 2] {
        let split = calm.clone().with(at_ms..5000, Role::nodes([0, 1, 2]), Harm::SplitFromNodes(1));
        assert_eq!(keeps_its_promises(&split).refused(), [], "at {at_ms} ms");
        keeps_its_promises(&calm.clone().with(at_ms..at_ms + 1500, everything(), KILL));
    }
}

/// Half way through a slot's early run, if these are the only faults.
fn amid_the_early_run(plan: &Plan, slot: u64) -> u64 {
    let record = simulate(&Plan { slots: slot + 1, ..plan.clone() });
    let starts = early_starts(&record, slot);
    let (start, end) = (record.ms(starts[6]), record.ms(record.steps[&(Slot(slot), Step::RunEnded)][0]));
    assert_arose(&record, start + 4 < end, "the run takes some time");
    start.midpoint(end)
}

#[test]
fn servers_whose_disks_fill_up_in_an_early_run_stop_and_say_so_and_cost_no_slot() {
    let (plan, full) = (Plan::calm(23, 10), Vec::from_iter(Role::nodes([1, 4]).chain([Role::Validator(2)])));
    let record = costs_no_slot(&plan.clone().with(amid_the_early_run(&plan, 2)..6000, full.clone(), Harm::FullDisk));
    for role in full {
        assert!(record.halts.iter().any(|(halted, why)| *halted == role && why.contains("full")), "{:?}", record.halts);
    }
}

#[test]
fn two_disjoint_triples_that_cut_an_early_run_short_never_yield_two_results() {
    let plan = Plan { stock_slots: 12, ..Plan::calm(13, 10) };
    let split = amid_the_early_run(&plan, 2)..8000;
    let plan = plan.with(split.clone(), Role::nodes([0, 1, 2]), Harm::SplitFromNodes(1));
    let record = keeps_its_promises(&plan.with(split, Role::nodes([3, 4, 5]), Harm::SplitFromNodes(2)));
    assert_arose(&record, attempts_at(&record, 2) > 1, "the split cuts a run short");
}

/// The booking names it, whether or not it signs for the slot.
#[test]
fn a_node_that_is_struck_before_or_in_an_early_run_is_not_fined_for_the_header_that_is_demanded() {
    let victim = qm_primitives::NodeId::new(3).unwrap();
    let plan = Plan { stock_slots: 12, ..Plan::calm(1, 18) };
    let amid = amid_the_early_run(&plan, 3);
    for (at_ms, harm) in [(amid, Harm::Pause), (amid, Harm::Partition(1)), (amid, KILL), (2800, Harm::Pause)] {
        let hounded = plan.clone().with(2800..4000, Role::nodes([2]), Harm::Misbehave(Hound(victim)));
        let record = keeps_its_promises(&hounded.with(at_ms..at_ms + 8000, [Role::Node(victim)], harm));
        assert_arose(&record, record.demands > 0, "its header is demanded");
        assert_eq!((record.refused(), record.slashings), (vec![], vec![]), "at {at_ms} ms");
    }
}

/// Work takes no time, and each step of consensus takes a hop.
#[test]
fn an_early_start_is_at_least_three_hops_sooner_and_its_outcome_two() {
    const SLOTS: u64 = 12;
    for round_trip_ms in [20, 40, 80] {
        let (run_ms, proof_ms, tape_ms, sheet_ms, expansion_ms, disk_ms) = Default::default();
        let hop_ms = round_trip_ms / 2;
        let costs = Costs {
            run_ms,
            triple_run_ms: None,
            slow_run: None,
            proof_ms,
            tape_ms,
            sheet_ms,
            expansion_ms,
            disk_ms,
            hop_ms,
        };
        let plan = Plan { costs: Some(costs), coins: false, ..apart(round_trip_ms, SLOTS) };
        let records = [plan.clone(), plan.by_seals()].map(|plan| costs_no_slot(&plan));
        let mean = |of: &dyn Fn(&Record, u64) -> u64| {
            records.each_ref().map(|record| (2..SLOTS).map(|slot| of(record, slot)).sum::<u64>() / (SLOTS - 2))
        };
        let starts = mean(&|record, slot| record.ms(record.steps[&(Slot(slot), Step::RunStarted)][3]));
        let waits = mean(&|record, slot| record.waits_ms()[slot as usize] as u64);
        println!("at {round_trip_ms} ms, runs start {} ms sooner, and waits are {waits:?}", starts[1] - starts[0]);
        assert!(starts[0] + 3 * hop_ms <= starts[1] && waits[0] + 2 * hop_ms <= waits[1], "{starts:?}, {waits:?}");
    }
}

/// Two nodes meddle with slot 2's early start, and the validators may lose its receipts while others are going down.
fn around_an_early_start(seed: u64) -> Plan {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let round_trip_ms = [2, 20][rng.random_range(0..2)];
    let mut plan = Plan { seed, coins: false, ..apart(round_trip_ms, 4) };
    let mut order = [0, 1, 2, 3, 4, 5, 6];
    // The relays give the packet to the first three.
    if rng.random_ratio(1, 3) {
        plan = plan.with(0..4000, [0, 1].map(Role::Relay), Harm::Misbehave(Tantalise));
    } else {
        order.shuffle(rng);
    }
    for seat in &order[..2] {
        let shunned = Shun(seats(&order[rng.random_range(2..7)..]));
        let how = [Echo, Echo, shunned, shunned, Equivocate, Loiter, Lie][rng.random_range(0..7)];
        plan = plan.with(1000..3000, Role::nodes([*seat]), Harm::Misbehave(how));
    }
    let moment = |rng: &mut ChaCha8Rng| rng.random_range(1940..2010 + 2 * round_trip_ms);
    if rng.random_ratio(2, 3) {
        plan = plan.with(moment(rng)..2500, (0..4).map(Role::Validator), KILL);
    }
    for seat in &order[7 - rng.random_range(0..=3)..] {
        let (at, away_ms) = (moment(rng), [1, 2000][rng.random_range(0..2)]);
        plan = plan.with(at..at + away_ms, Role::nodes([*seat]), KILL);
    }
    plan
}

#[test]
fn schedules_of_faults_around_an_early_start_keep_every_promise() {
    let broken = qm_sim::explore(0..schedules(), around_an_early_start);
    assert!(broken.is_empty(), "{broken:?}");
}
