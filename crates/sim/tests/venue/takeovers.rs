//! Takeovers by a triple that have cost more slots than they may. Each test shows that its situation arose.

use qm_market::Slot;
use qm_primitives::{NodeSet, SMALL_CREW};
use qm_protocol::Task;
use qm_sim::adversary::Misbehaviour::{Accuse, Drag, Garble, Lie, LieInProof, Shirk, Smuggle, Squander, Withhold};
use qm_sim::adversary::Tactic::{Ambush, InRuns, LastLook};
use qm_sim::world::Weather;
use qm_sim::{Costs, Harm, Leftovers, Plan, Record, Role};

use crate::{KILL, assert_arose, first_in_which, keeps_its_promises, offences, seats};

fn stocked(seed: u64, stock_slots: u32, slots: u64) -> Plan {
    Plan { stock_slots, ..Plan::calm(seed, slots) }
}

fn jittery(plan: Plan) -> Plan {
    Plan { weather: Weather::JITTERY, ..plan }
}

fn priced(costs: Costs, plan: Plan) -> Plan {
    Plan { costs: Some(costs), ..plan }
}

/// The crews of the runs that failed, in order.
fn failed_runs(record: &Record) -> Vec<NodeSet> {
    let failed = record.jobs.values().filter(|it| it.failed && matches!(it.work.job.task, Task::Run(_)));
    failed.map(|it| it.work.job.crew.members).collect()
}

/// The triples that were given a slot, and how many milliseconds after its close.
fn triples(record: &Record) -> impl Iterator<Item = (Slot, NodeSet, u64)> {
    let of_triples = record.attempts.values().filter(|it| it.crew.members.len() == SMALL_CREW);
    of_triples.map(|it| (it.slot, it.crew.members, record.ms(it.opened) - it.slot.0 * 1000))
}

/// Two operators are being replaced, and a third holds up runs. So the five cannot run, and are not known to be unsound.
#[test]
fn a_full_crew_that_stalls_is_not_tried_again_at_the_cost_of_the_slots_that_it_held_up() {
    let plans = [
        jittery(Plan { new_epoch: Some((2, seats(&[2, 5]))), ..stocked(727, 12, 18) })
            .with(2104..6481, Role::nodes([1]), Harm::Misbehave(Squander))
            .with(2153..12_273, Role::nodes([3]), Harm::Misbehave(Drag(InRuns, 4000))),
        Plan { new_epoch: Some((1, seats(&[2, 5]))), ..stocked(2559, 12, 17) }.with(
            2060..11_319,
            Role::nodes([1]),
            Harm::Misbehave(Drag(LastLook, 4000)),
        ),
    ];
    for record in plans.iter().map(keeps_its_promises) {
        assert_arose(&record, failed_runs(&record).contains(&seats(&[0, 1, 3, 4, 6])), "the five stall");
        assert_arose(&record, triples(&record).next().is_some(), "a triple takes over");
    }
}

/// Two operators are replaced in mid-run, and a third node is cut off. Each of the other four is the saboteur in turn.
#[test]
fn a_saboteur_among_three_costs_no_more_than_it_may() {
    let is_in_the_first_triple = |&saboteur: &usize| {
        let plan = Plan { new_epoch: Some((1, seats(&[0, 1]))), ..stocked(719, 12, 23) }
            .with(3005..22_719, Role::nodes([5]), Harm::Partition(1))
            .with(1041..19_628, Role::nodes([saboteur]), Harm::Misbehave(Squander));
        let record = keeps_its_promises(&priced(Costs::MAIN_JOB, jittery(plan)));
        triples(&record).next().is_some_and(|(_, triple, _)| triple.covers(seats(&[saboteur])))
    };
    assert!([2, 3, 4, 6].iter().any(is_in_the_first_triple), "no triple that took over had a saboteur");
}

/// Two operators are being replaced. A third holds up runs, and a fourth is late towards one member of each triple.
#[test]
fn a_takeover_among_five_costs_two_slots_at_most_though_seats_2_and_6_hold_up_the_others() {
    let draw = |seed| {
        jittery(Plan { new_epoch: Some((2, seats(&[1, 5]))), fixed_leads: true, ..stocked(seed, 24, 20) })
            .with(3581..17_226, Role::nodes([6]), Harm::Misbehave(Drag(Ambush, 40)))
            .with(1140..19_703, Role::nodes([2]), Harm::Misbehave(Drag(InRuns, 3000)))
    };
    let record = qm_sim::simulate(&draw(2695));
    assert_arose(&record, triples(&record).next().is_some(), "a triple takes over");
    assert_eq!(qm_sim::explore(2695..2720, draw), []);
}

/// The same, with the two saboteurs in each pair of the five seats, so that the first triple is seldom the sound one.
#[test]
fn the_one_sound_triple_among_five_is_found_within_two_slots() {
    let five = [6, 2, 0, 3, 4];
    let pairs = five.into_iter().flat_map(|dragger| five.map(|late| (late, dragger))).filter(|(a, b)| a != b);
    let pairs = Vec::from_iter(pairs);
    let draw = |seed: u64| {
        let (late, dragger) = pairs[(seed - 2695) as usize % pairs.len()];
        jittery(Plan { new_epoch: Some((2, seats(&[1, 5]))), ..stocked(seed, 24, 20) })
            .with(3581..17_226, Role::nodes([late]), Harm::Misbehave(Drag(Ambush, 40)))
            .with(1140..19_703, Role::nodes([dragger]), Harm::Misbehave(Drag(InRuns, 3000)))
    };
    let tries_another = |seed| failed_runs(&qm_sim::simulate(&draw(seed))).iter().any(|crew| crew.len() == SMALL_CREW);
    assert!((2695..2720).any(tries_another), "no triple that took over had a saboteur");
    assert_eq!(qm_sim::explore(2695..2720, draw), []);
}

/// The second split's triple holds disputes from the first, and the other side has none, nor the balances.
#[test]
fn a_split_stays_with_the_side_that_has_the_balances() {
    let plan = priced(Costs::MAIN_JOB, stocked(491, 25, 21))
        .with(1016..8988, Role::nodes([1]), Harm::SplitFromNodes(1))
        .with(1066..8988, Role::nodes([3]), Harm::SplitFromNodes(1))
        .with(1116..8988, Role::nodes([0]), Harm::SplitFromNodes(1))
        .with(16_297..20_836, Role::nodes([0, 2, 6]), Harm::SplitFromNodes(1));
    let record = keeps_its_promises(&plan);
    let [first, second] = [1..9, 17..21].map(|slots| {
        Vec::from_iter(triples(&record).filter(|it| slots.contains(&it.0.0)).map(|(_, triple, _)| triple))
    });
    assert_arose(&record, !first.is_empty() && second.len() >= 3, "a triple trades in each split");
    assert!(second.iter().all(|&triple| triple == second[0]), "{second:?}");
}

/// Two nodes pause just as two that started late are about to be present.
#[test]
fn a_slot_is_not_refused_half_a_second_before_a_full_crew_is_there() {
    let plan = Plan { latecomers: seats(&[1, 6]), openings: 7, ..stocked(27, 12, 12) }
        .with(2182..5857, Role::nodes([5, 3]), Harm::Pause)
        .with(5994..9578, [Role::Relay(0)], Harm::Misbehave(Withhold));
    let record = keeps_its_promises(&priced(Costs::MAIN_JOB, plan));
    assert_arose(&record, failed_runs(&record).first() == Some(&seats(&[0, 2, 3, 4, 5])), "the first five fail");
    assert_eq!(record.runs.get(&Slot(2)).map(|(attempt, _)| attempt.crew.members), Some(seats(&[0, 1, 2, 4, 6])));
}

/// If the first candidate's proof gave way to the work behind it, it would miss its deadline, and take that down with it.
#[test]
fn a_triple_that_starts_late_does_not_lose_its_whole_chain() {
    let accuses = Harm::Misbehave(Accuse(qm_primitives::NodeId::new(1).expect("a seat")));
    let plans = [
        priced(Costs::MAIN_JOB, Plan { openings: 7, ..stocked(730_039, 12, 12) })
            .with(1171..5741, Role::nodes([4]), Harm::Misbehave(Squander))
            .with(137..5687, Role::nodes([0]), Harm::Misbehave(Shirk))
            .with(2700..8528, Role::nodes([5, 3]), KILL)
            .with(5282..6375, [Role::Validator(1)], Harm::Kill(Leftovers::Nothing))
            .with(120..3159, [Role::Traders(0)], Harm::FullDisk),
        priced(Costs::with_runs_of(500), Plan { fixed_leads: true, ..stocked(740_046, 12, 12) })
            .with(4620..5207, Role::nodes([6]), Harm::Misbehave(Garble))
            .with(5319..7714, Role::nodes([4]), accuses)
            .with(2037..9017, Role::nodes([1, 5]), Harm::Pause)
            .with(4195..5927, [Role::Relay(0)], Harm::Pause),
    ];
    for record in plans.iter().map(keeps_its_promises) {
        let is_late = triples(&record).any(|(_, _, after_ms)| after_ms > 1000);
        assert_arose(&record, is_late, "a triple starts a slot when the next is waiting");
    }
}

/// A split heals while its triple is behind. Makings on one of its members would make its proof late.
#[test]
fn a_triple_that_is_behind_keeps_its_chain_when_the_others_come_back() {
    let healed_ms = 24_553;
    let plan = priced(Costs::FULL_SIZE, Plan { rotation_slots: Some(24), ..stocked(27, 29, 25) })
        .with(3105..13_151, Role::nodes([3, 5, 0]), Harm::SplitFromNodes(1))
        .with(19_298..healed_ms, Role::nodes([0]), Harm::SplitFromNodes(1))
        .with(19_303..healed_ms, Role::nodes([6]), Harm::SplitFromNodes(1))
        .with(19_308..healed_ms, Role::nodes([1]), Harm::SplitFromNodes(1));
    let record = keeps_its_promises(&plan);
    let is_a_triples = |slot| record.runs[&slot].0.crew.members.len() == SMALL_CREW;
    let unproved = record.results_ms().filter(|&(slot, ms)| is_a_triples(slot) && ms > healed_ms);
    assert_arose(&record, unproved.count() >= 2, "the triple is two slots behind as the split heals");
}

/// A lie among five cannot be traced until a sixth is back. By then the liar is in a triple that is behind, whose chain
/// falls when it is convicted.
#[test]
fn the_ejection_of_a_triples_member_for_an_earlier_lie_costs_no_more_than_it_may() {
    let (triple, back_ms) = (seats(&[1, 3, 4]), 7500);
    let plan = priced(Costs::with_runs_of(600), Plan { catch_all: true, ..stocked(164, 24, 8) })
        .with(500..back_ms, Role::nodes([0, 2]), Harm::Pause)
        .with(2500..3500, Role::nodes([1]), Harm::Misbehave(Lie))
        .with(3400..back_ms, Role::nodes([5, 6]), KILL);
    let record = keeps_its_promises(&plan);
    let is_under_way = |slot| record.results_ms().all(|(result, ms)| result != slot || ms > back_ms);
    let chain =
        triples(&record).filter(|&(slot, crew, _)| crew == triple && (4..8).contains(&slot.0) && is_under_way(slot));
    assert_arose(&record, chain.count() >= 2, "the liar's triple has two slots to prove as the others come back");
    assert_eq!(offences(&record), [(1, qm_protocol::Offence::WrongShare)]);
}

/// Two nodes pause while a third is out, and a member of the triple lies in a proof.
fn pause_beside_a_liar(pause_ms: u64, liar: usize, lies_ms: u64) -> Record {
    let plan = Plan { new_epoch: Some((1, seats(&[0]))), openings: 7, ..stocked(411, 12, 12) }
        .with(lies_ms..7398, Role::nodes([liar]), Harm::Misbehave(LieInProof))
        .with(pause_ms..10_366, Role::nodes([3, 5]), Harm::Pause)
        .with(4003..6682, [Role::Validator(0)], Harm::Misbehave(Smuggle))
        .with(2209..3721, [Role::Relay(1)], Harm::Pause);
    keeps_its_promises(&priced(Costs::with_runs_of(500), plan))
}

fn triples_of(record: &Record, slot: u64) -> Vec<(NodeSet, u64)> {
    triples(record).filter(|it| it.0 == Slot(slot)).map(|(_, triple, ms)| (triple, ms)).collect()
}

/// The next epoch has five nodes, three of which are the triple's.
#[test]
fn a_late_triple_is_not_slowed_by_the_next_epochs_tapes() {
    let paused_sooner = |steps| pause_beside_a_liar(4079 - 50 * steps, 6, 1939);
    let is_late = |record: &Record| triples_of(record, 3).last().is_some_and(|&(_, ms)| ms > 2000);
    first_in_which("a triple begins slot 3 over two seconds late", 0, paused_sooner, is_late);
}

/// The pause comes after slot 3's result, and the lie is in the triple's second proof.
#[test]
fn a_triple_that_fails_behind_its_own_candidate_leaves_that_slot_to_another() {
    let arose = |record: &Record| {
        let (first, tried) = (triples_of(record, 4), triples_of(record, 5));
        tried.len() > 1 && first[0].0 == tried[0].0
    };
    let paused_later = |steps| pause_beside_a_liar(4200 + 25 * steps, 6, 4000);
    let tried = triples_of(&first_in_which("the triple of slot 4 fails slot 5", 0, paused_later, arose), 5);
    assert_ne!(tried[0].0, tried[1].0);
}
