//! Three nodes that are left alone at full size, on separate machines 20 ms apart.

use qm_market::Slot;
use qm_protocol::{Offence, Task};
use qm_sim::adversary::Misbehaviour::Lie;
use qm_sim::{Costs, Harm, Plan, Record, Role};

use crate::far_apart::apart;
use crate::{KILL, assert_arose, keeps_its_promises, offences};

/// Four nodes stop in mid-run, with their links open, and are away for twenty slots.
fn left_alone(triple_run_ms: u64) -> Record {
    let costs = Some(Costs::on_narrow_links(triple_run_ms));
    let plan = Plan { stock_slots: 36, costs, proof_travel_ms: Some(100), ..apart(20, 27) };
    let record = keeps_its_promises(&plan.with(3100..24_100, Role::nodes([0, 3, 4, 6]), Harm::Pause));
    println!("{}\n{:?}", record.strip(), record.waits_ms());
    record
}

/// One run after another, with its trip through the ledger, would take about 1,070 ms.
#[test]
fn a_triple_whose_runs_just_outlast_their_slots_makes_up_for_its_late_start() {
    let record = left_alone(700);
    assert_eq!(record.refused(), []);
    assert!(record.longest_wait_ms() < 4000 && record.waits_ms()[16..22].iter().all(|&ms| ms < 3500));
}

/// Even behind each other, its runs take over a slot.
#[test]
fn a_triple_that_cannot_keep_up_loses_two_slots_of_twenty_at_most_and_no_wait_nears_the_deadline() {
    let record = left_alone(750);
    assert!(record.refused().len() <= 2 && record.longest_wait_ms() < 4600);
}

/// The run of slot 4 never ends, so that of slot 5 never has a state to start from. The liar gets no second try.
#[test]
fn a_lie_in_a_triples_first_rounds_is_punished_though_the_run_before_has_no_result() {
    let costs = Costs { slow_run: Some((Slot(4), 60_000)), ..Costs::MAIN_JOB };
    let plan = Plan { stock_slots: 24, costs: Some(costs), catch_all: true, coins: true, ..Plan::calm(36, 14) }
        .with(1500..10_500, Role::nodes([0, 2, 3, 6]), KILL)
        .with(4000..5000, Role::nodes([1]), Harm::Misbehave(Lie))
        .with(5200..10_500, Role::nodes([1]), Harm::Pause);
    let record = keeps_its_promises(&plan);
    let is_behind = |job| record.jobs[job].work.follows() && record.jobs[job].work.job.task == Task::Run(Slot(5));
    let lies_only_there = !record.lies.is_empty() && record.lies.iter().all(|(_, job, _)| is_behind(job));
    assert_arose(&record, lies_only_there, "it lies only in a run that has no state");
    assert_eq!(offences(&record), [(1, Offence::WrongShare)]);
}
