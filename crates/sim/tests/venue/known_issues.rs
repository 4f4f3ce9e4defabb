//! Open bugs, and the places where the requirements ask for more than the design gives. Each test asks for what is
//! promised, and is expected to fail. `docs/known-issues.md` lists them.

use std::ops::Range;
use std::time::Duration;

use qm_market::Slot;
use qm_sim::adversary::Misbehaviour::{Snub, Squander};
use qm_sim::{Costs, Harm, Plan, Record, Role, simulate};

use crate::durability::slow_to_keep_states;
use crate::situations::{failed_jobs, has_stalled};
use crate::{KILL, NEEDLESS, assert_arose, keeps_its_promises, offences};

/// Runs a plan that is known to refuse `most` of these `slots` at most. Anything else that goes wrong panics in words
/// that no test expects, so that it cannot hide behind the known failure.
#[track_caller]
fn may_refuse(plan: &Plan, slots: Range<u64>, most: usize) -> Record {
    let record = simulate(plan);
    let others = Vec::from_iter(record.broken_promises().into_iter().filter(|broken| broken.promise != NEEDLESS));
    let refused = record.refused();
    let is_known = others.is_empty() && refused.len() <= most && refused.iter().all(|slot| slots.contains(&slot.0));
    assert!(is_known, "this is not the known failure: {others:?}\n{}", record.timeline());
    record
}

#[track_caller]
fn assert_three_finish(record: &Record) {
    assert!(record.refused().len() <= 2, "three nodes do not finish: {}", record.strip());
}

/// Nodes 0 and 1 are away while the whole stock is made anew. Soon after they are back, four others die.
#[test]
#[should_panic(expected = "three nodes do not finish")]
fn three_nodes_can_use_the_whole_stock_soon_after_two_of_them_were_away() {
    let plan = Plan { stock_slots: 24, costs: Some(Costs::MAIN_JOB), ..Plan::calm(1, 48) };
    let plan = plan.with(1500..28_500, Role::nodes(0..2), KILL).with(33_500..48_000, Role::nodes(3..7), KILL);
    let record = may_refuse(&plan, 34..48, 14);
    assert!(record.levels[..48].iter().all(|&(tapes, _)| tapes > 0), "{:?}", record.levels);
    assert_three_finish(&record);
}

/// A triple needs over half a deadline here, and its saboteur shows itself only at the end of that.
/// Only some moments of a slot, and some seats, are so bad, so it tries many.
#[test]
#[should_panic(expected = "though three nodes could finish")]
fn a_saboteur_among_three_costs_two_slots_at_most_on_the_slowest_machines_too() {
    let moments = [2700, 2850, 2781, 2875].into_iter().chain((2650..3000).step_by(10));
    for (at_ms, saboteur) in moments.flat_map(|at_ms| [1, 0, 2, 3].map(|seat| (at_ms, seat))) {
        let plan =
            Plan { costs: Some(Costs { run_ms: 630, ..Costs::FULL_SIZE }), stock_slots: 20, ..Plan::calm(13, 10) }
                .with(at_ms..9500, Role::nodes(4..7), Harm::Pause)
                .with(1000..9000, Role::nodes([saboteur]), Harm::Misbehave(Squander));
        may_refuse(&plan, 2..9, 4).assert_promises_kept();
    }
}

/// Five nodes need over a slot for each run, on a network that loses messages. About half the draws show it.
#[test]
#[should_panic(expected = "though five nodes were sound: there was no result by the deadline")]
fn five_slow_nodes_on_a_lossy_network_lose_no_more_slots_than_they_must() {
    for seed in 365..381 {
        may_refuse(&Plan { seed, ..Plan::drawn_with_costs(364) }, 8..12, 2).assert_promises_kept();
    }
}

/// Five nodes stop just as slot 1's result becomes final, and two must not be able to release it.
#[test]
#[should_panic(expected = "slot 1 has neither a result nor a refusal")]
fn a_result_or_a_refusal_comes_within_the_bound_though_five_nodes_stop_at_the_verdict() {
    let (_, final_ms) = simulate(&Plan::calm(1, 4)).results_ms().nth(1).expect("a calm venue trades");
    let record = keeps_its_promises(&Plan::calm(1, 4).with(final_ms + 1..10_000, Role::nodes(0..5), Harm::Pause));
    assert_is_answered_in_time(&record, Slot(1));
}

#[track_caller]
fn assert_is_answered_in_time(record: &Record, slot: Slot) {
    let (at, _) = record.settled(Role::Traders(0)).find(|(_, settled)| settled.slot == slot).expect("an answer");
    let waited = at.since(record.ledger.schedule().expect("it has opened").close(slot));
    assert!(waited <= Duration::from_secs(7), "slot {slot} has neither a result nor a refusal for {waited:?}");
}

/// The slot may have been decided, so a refusal could be a wrong answer.
#[test]
#[should_panic(expected = "slot 2 has neither a result nor a refusal")]
fn a_result_or_a_refusal_comes_within_the_bound_while_the_ledger_is_down() {
    let record = keeps_its_promises(&Plan::calm(1, 4).with(1500..20_000, (0..2).map(Role::Validator), KILL));
    assert_is_answered_in_time(&record, Slot(2));
}

/// A product of shares takes five nodes, so three make no stock.
#[test]
#[should_panic(expected = "three nodes do not finish")]
fn any_three_nodes_finish_every_slot_however_long_they_are_alone() {
    let record = may_refuse(&Plan::calm(1, 11).with(1500..11_000, Role::nodes(3..7), KILL), 5..11, 6);
    record.assert_promises_kept();
    assert_three_finish(&record);
}

/// "It never sent them" and "I did, and it lies" look alike to everybody else.
#[test]
#[should_panic(expected = "it keeps its bond")]
fn a_node_that_keeps_its_part_in_every_job_from_a_peer_pays() {
    let snub = Harm::Misbehave(Snub);
    let plan = Plan { stock_slots: 24, ..Plan::calm(7, 20) }.with(0..20_000, Role::nodes([1]), snub);
    assert!(!offences(&keeps_its_promises(&plan)).is_empty(), "it keeps its bond");
}

/// Every third slot's state could be written by its deadline. But a proof is given up after two slots of waiting, and
/// the states of attempts that have failed are still written.
#[test]
#[should_panic(expected = "three nodes finish nothing")]
fn three_nodes_serve_some_slots_though_the_validators_take_over_two_slots_to_write_each_state() {
    let record = may_refuse(&slow_to_keep_states(2500), 2..10, 8);
    let mut proofs = failed_jobs(&record).filter(|work| matches!(work.job.task, qm_protocol::Task::Prove(_)));
    assert_arose(
        &record,
        proofs.any(|it| has_stalled(it) && it.asked.is_empty()),
        "a proof is held back for its state",
    );
    let has_finished_one = record.results_ms().any(|(_, ms)| (2000..10_000).contains(&ms));
    assert!(has_finished_one, "three nodes finish nothing: {}", record.strip());
}

/// To everyone else it is a dead node.
#[test]
#[should_panic(expected = "an honest node is fined")]
fn an_honest_node_that_reaches_nobody_keeps_its_bond() {
    let plan = Plan { tolerance_slots: Some(2), stock_slots: 12, ..Plan::calm(78, 20) };
    let record = simulate(&plan.with(1500..20_000, Role::nodes([2]), Harm::Partition(1)));
    assert_eq!(offences(&record), [], "an honest node is fined");
}
