//! The checks can fail. Each test plants one bug in a sound run, and names the promise that must catch it.

use std::sync::Arc;

use qm_client::{Report, Settled};
use qm_market::{Outcome, Slot, Status};
use qm_primitives::NodeId;
use qm_protocol::{Refusal, Verdict};
use qm_sim::adversary::{Misbehaviour, Tampering};
use qm_sim::{Costs, Demand, Harm, Leftovers, Plan, Record, Role, simulate};

const CLIENT: Role = Role::Traders(0);

fn plan() -> Plan {
    Plan { demand: Demand::Flood, ..Plan::calm(1, 6) }
}

#[track_caller]
fn is_caught_by(promise: &str, plan: &Plan, plant: impl FnOnce(&mut Record)) {
    let mut record = simulate(plan);
    record.assert_promises_kept();
    plant(&mut record);
    let broken = record.broken_promises();
    assert!(broken.iter().any(|broken| broken.promise == promise), "{broken:?}");
}

fn reports(record: &mut Record) -> &mut Vec<(qm_primitives::Time, Report)> {
    record.reports.entry(CLIENT).or_default()
}

fn each_slot(record: &mut Record, change: impl Fn(&mut Settled)) {
    for (_, report) in reports(record) {
        if let Report::Settled(settled) = report {
            change(Arc::make_mut(settled));
        }
    }
}

#[test]
fn a_fill_that_is_reported_as_no_quote() {
    is_caught_by("every answer follows the market's rules", &plan(), |record| {
        each_slot(record, |slot| {
            let fills = slot.traders.iter_mut().filter(|told| told.outcome.status == Status::Filled);
            fills.for_each(|told| told.outcome = Outcome::unfilled(Status::NoQuote));
        });
    });
}

#[test]
fn a_balance_that_is_off_by_one() {
    is_caught_by("every answer follows the market's rules", &plan(), |record| {
        record.balances.iter_mut().for_each(|balances| balances[0].1.cash += 1);
    });
}

#[test]
fn a_slot_that_is_delivered_twice() {
    is_caught_by("each slot has one result, seen once and in order", &plan(), |record| {
        let again = reports(record).iter().find(|(_, report)| matches!(report, Report::Settled(_))).cloned();
        reports(record).extend(again);
    });
}

#[test]
fn answers_that_come_late() {
    is_caught_by("an answer comes within a bound", &plan(), |record| {
        reports(record).iter_mut().for_each(|(at, _)| at.0 += 7_000_000);
    });
}

#[test]
fn a_result_with_no_proof() {
    is_caught_by("every result is proved", &plan(), |record| record.proved.retain(|slot| slot.0 != 2));
}

#[test]
fn a_slashing_without_an_offence_and_an_offence_without_a_slashing() {
    let liar = plan().with(0..3000, Role::nodes([2]), Harm::Misbehave(Misbehaviour::Lie));
    is_caught_by("no honest node is slashed", &liar, |record| record.plan.faults.clear());
    is_caught_by("every slashing has evidence that anyone can check", &liar, |record| record.dossiers.clear());
    is_caught_by("an offender loses its bond", &liar, |record| record.slashings.clear());
}

/// These are checked only if the offender had the chance, so the chance must be seen.
#[test]
fn a_second_vote_a_wrong_tape_or_shirking_that_goes_unpunished() {
    use Misbehaviour::{LieOnTape, Shirk, VoteTwice};
    for (how, ms) in [(VoteTwice, 0..3000), (LieOnTape, 0..3000), (Shirk, 0..16_000)] {
        // With this tolerance, a call is overdue after twelve beats.
        let plan = Plan { tolerance_slots: Some(2), ..plan() }.with(ms, Role::nodes([2]), Harm::Misbehave(how));
        is_caught_by("an offender loses its bond", &plan, |record| record.slashings.clear());
    }
}

/// For one slot, or among three while four are down.
#[test]
fn a_single_lie_that_goes_unpunished() {
    use Misbehaviour::{Equivocate, Lie, VoteTwice};
    let three_left = Plan { stock_slots: 14, ..Plan::calm(1, 8) }.with(500..5000, Role::nodes(3..7), Harm::Pause);
    for (plan, how) in [(plan(), Lie), (plan(), Equivocate), (plan(), VoteTwice), (three_left, Lie)] {
        let plan = plan.with(2000..3000, Role::nodes([2]), Harm::Misbehave(how));
        is_caught_by("an offender loses its bond", &plan, |record| record.slashings.clear());
    }
}

/// Among seven, and in a triple, where it shows only at the end of a run.
#[test]
fn a_tampered_program_that_goes_unpunished() {
    let triple = Plan { stock_slots: 14, catch_all: true, ..Plan::calm(1, 14) };
    for plan in [plan(), triple.with(500..9000, Role::nodes(3..7), Harm::Pause)] {
        let plan = plan.with(1500..6000, Role::nodes([2]), Harm::Tamper(Tampering::Traders));
        is_caught_by("an offender loses its bond", &plan, |record| record.slashings.clear());
    }
}

/// With the same entropy after a restart, a node takes its old away notice for its new one, and goes back to a slot
/// that it has signed for. The stall keeps that slot unsealed.
#[test]
fn a_node_that_forgets_what_it_signed() {
    let plan = plan().with(2100..2101, Role::nodes([2]), Harm::Kill(Leftovers::Everything));
    let plan = plan.with(1990..3500, [0, 1].map(Role::Validator), Harm::Pause);
    simulate(&plan).assert_promises_kept();
    let broken = simulate(&Plan { stale_entropy: true, ..plan }).broken_promises();
    assert!(broken.iter().any(|broken| broken.promise == "one thing is said in one place"), "{broken:?}");
}

/// Five nodes are down for four slots, which excuses their refusal. With four down two could be lost, and with two none.
#[test]
fn refusals_that_the_faults_do_not_excuse_and_trading_that_resumes_late() {
    let outage = Plan { stock_slots: 20, ..plan() }.with(1500..5500, Role::nodes(0..5), crate::KILL);
    for down in [4, 2] {
        is_caught_by("no slot is refused needlessly", &outage, |record| record.plan.faults.truncate(down));
    }
    is_caught_by("trading resumes", &outage, |record| {
        reports(record).iter_mut().for_each(|(at, _)| at.0 += 30_000_000);
    });
}

/// A small stock excuses only a slot that did lack a tape or a sheet.
#[test]
fn a_needless_refusal_is_noticed_however_small_the_stock() {
    let mut record = crate::keeps_its_promises(&Plan::calm(1, 6).with(1500..1600, Role::nodes([0]), Harm::Pause));
    record.attempts.retain(|_, attempt| attempt.slot != Slot(4));
    use Refusal::{Backlog, Deadline, Failing, NoStock, TooFewNodes, Unprovable};
    for why in [Backlog, Deadline, TooFewNodes, NoStock, Unprovable, Failing] {
        record.verdicts[4].1 = Verdict::Refused(why);
        let is_noticed = record.broken_promises().iter().any(|it| it.promise == "no slot is refused needlessly");
        assert!(is_noticed, "the check excuses it: {why}");
    }
}

/// The last run could at best have ended in the last slot before its deadline. Only on slower machines is that an excuse.
#[test]
fn a_refusal_that_slow_machines_had_just_enough_time_to_avoid() {
    let mut record = crate::keeps_its_promises(&Plan::calm(1, 6));
    record.verdicts.last_mut().expect("it has run").1 = Verdict::Refused(Refusal::Deadline);
    let (slots, rounds) = (record.verdicts.len() as u64, record.ledger.venue().circuit().rounds);
    let weather = record.plan.weather;
    let ends_ms = |costs: &Costs| (slots * costs.least_run_ms(7, weather, rounds)).saturating_sub(1000 * (slots - 1));
    for (after_ms, is_needless) in [(4500, true), (5000, false)] {
        record.plan.costs = (0..).map(|run_ms| Costs { run_ms, ..Costs::FULL_SIZE }).find(|it| ends_ms(it) > after_ms);
        let is_noticed = record.broken_promises().iter().any(|it| it.promise == "no slot is refused needlessly");
        assert_eq!(is_noticed, is_needless, "it could have ended just after {after_ms} ms");
    }
}

/// Three others pause a tenth of a second after two have started. By then those must have their keys, and count.
#[test]
fn refusals_for_want_of_nodes_that_started_late_and_could_have_had_their_keys() {
    let late = Plan { latecomers: crate::seats(&[1, 3]), ..Plan::calm(1, 8) };
    is_caught_by("no slot is refused needlessly", &late.with(1100..6700, Role::nodes(4..7), Harm::Pause), |record| {
        record.verdicts[2..5].iter_mut().for_each(|(_, verdict)| *verdict = Verdict::Refused(Refusal::TooFewNodes));
    });
}

#[test]
fn a_debt_of_twelve_beats_is_caught_in_a_node_that_was_away_for_less_than_the_tolerance() {
    let gap = Plan { stock_slots: 12, ..Plan::calm(1, 16) }.with(500..9500, Role::nodes([2]), Harm::Pause);
    let (epoch, seat) = (qm_protocol::Epoch(0), |seat| NodeId::new(seat).expect("a seat"));
    is_caught_by("an honest node is heard in time", &gap, |record| {
        assert_eq!(record.longest_gaps.insert((epoch, seat(2)), 12), Some(9));
    });
    is_caught_by("an honest node is heard in time", &gap, |record| {
        record.unanswered.insert((epoch, seat(3), Slot(1)), Slot(13));
    });
}

/// It wakes for 50 ms between two pauses, and gives a receipt.
#[test]
fn a_debt_across_two_faults_is_caught_if_the_node_was_heard_between_them() {
    let plan = Plan { stock_slots: 12, ..Plan::calm(1, 16) }.with(500..7500, Role::nodes([2]), Harm::Pause);
    let seat = (qm_protocol::Epoch(0), NodeId::new(2).expect("a seat"));
    is_caught_by(
        "an honest node is heard in time",
        &plan.with(7550..14_500, Role::nodes([2]), Harm::Pause),
        |record| {
            assert!(record.longest_gaps.insert(seat, 14) < Some(10));
        },
    );
}

#[test]
fn a_silence_that_is_not_counted_is_caught_in_a_run_too_short_for_its_fine() {
    for harm in [Harm::Pause, Harm::Misbehave(Misbehaviour::Shirk)] {
        let silence = Plan { stock_slots: 20, ..Plan::calm(1, 20) }.with(500..19_500, Role::nodes([2]), harm);
        is_caught_by("silence is counted", &silence, |record| {
            record.longest_gaps.clear();
            record.unanswered.clear();
        });
    }
}

#[test]
fn a_gap_that_costs_more_than_a_tenth() {
    let gap =
        Plan { stock_slots: 12, tolerance_slots: Some(2), ..plan() }.with(500..16_500, Role::nodes([2]), crate::KILL);
    is_caught_by("silence costs only so much", &gap, |record| record.slashings[0].amount += 1);
}

/// The tolerance is two slots, and the node misses twelve beats, or eleven. The ledger's stall takes three from a gap of
/// fifteen slots. A node that wakes at the very close of the twelfth races with that seal, and pays only
/// if it loses.
#[test]
fn a_gap_of_just_twelve_beats_that_is_not_fined() {
    let gap = |end_ms| {
        Plan { stock_slots: 12, tolerance_slots: Some(2), ..plan() }.with(500..end_ms, Role::nodes([2]), Harm::Pause)
    };
    let stalled = |end_ms| gap(end_ms).with(4500..8100, [0, 1].map(Role::Validator), Harm::Pause);
    for (until, twelfth) in [(&gap as &dyn Fn(u64) -> Plan, Slot(12)), (&stalled, Slot(15))] {
        let close_ms = twelfth.0 * 1000;
        is_caught_by("an offender loses its bond", &until(close_ms + 1000), |record| record.slashings.clear());
        assert_eq!(crate::keeps_its_promises(&until(close_ms - 5)).slashings, []);

        let raced = crate::keeps_its_promises(&until(close_ms));
        let has_lost = !raced.slots[&twelfth].receipts.contains(NodeId::new(2).expect("there are seven seats"));
        assert!(raced.slashings.iter().all(|it| has_lost && it.slot == twelfth), "{:?}", raced.slashings);
    }
}

/// Five nodes stop just as slot 1's result becomes final. Its outcomes are then late, and clients must say so. That is no
/// answer if three nodes are left.
#[test]
fn a_result_that_cannot_be_released_and_is_not_reported_as_unknown() {
    const IN_TIME: &str = "an answer comes within a bound";
    let calm = simulate(&plan());
    let final_ms = calm.results_ms().nth(1).expect("a calm venue trades").1;
    let stop = plan().with(final_ms + 1..10_000, Role::nodes(0..5), Harm::Pause);
    is_caught_by(IN_TIME, &stop, |record| reports(record).retain(|(_, it)| !matches!(it, Report::Unknown(_))));
    is_caught_by(IN_TIME, &stop, |record| record.plan.faults.truncate(4));
}

/// Runs that are priced at 600 ms fit in their slots, and at 750 ms they only just do not.
#[test]
fn more_refusals_than_the_machines_are_too_slow_for() {
    let priced = |run_ms| Some(Costs { run_ms, ..Costs::FULL_SIZE });
    let slow = Plan { stock_slots: 24, costs: priced(1300), ..Plan::calm(38, 16) };
    for run_ms in [600, 750] {
        is_caught_by("no slot is refused needlessly", &slow, |record| record.plan.costs = priced(run_ms));
    }
}
