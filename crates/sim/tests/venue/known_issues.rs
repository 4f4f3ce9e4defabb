//! Open bugs, and the places where the brief promises more than the design gives. Each test asks for what is promised, and
//! is expected to fail. The README lists them.

use std::time::Duration;

use qm_market::Slot;
use qm_sim::adversary::Misbehaviour;
use qm_sim::{Costs, Harm, Plan, Record, Role, simulate};

use crate::keeping_up::assert_recovers_from_no_stock;
use crate::{KILL, keeps_its_promises, offences};

#[track_caller]
fn assert_three_finish(record: &Record) {
    assert!(record.refused().len() <= 2, "three nodes do not finish: {}", record.strip());
}

/// O4, K12. Nodes 0 and 1 are away while the whole stock is made anew. Soon after they are back, four others die.
#[test]
#[should_panic(expected = "three nodes do not finish")]
fn three_nodes_can_use_the_whole_stock_soon_after_two_of_them_were_away() {
    let plan = Plan { stock_slots: 24, costs: Some(Costs::MAIN_JOB), ..Plan::calm(1, 48) };
    let plan = plan.with(1500..28_500, Role::nodes(0..2), KILL).with(33_500..48_000, Role::nodes(3..7), KILL);
    let record = simulate(&plan);
    assert!(record.levels[..48].iter().all(|&(tapes, _)| tapes > 0), "{:?}", record.levels);
    assert_three_finish(&record);
}

/// H2, what is left. A triple needs over half a deadline here, and its saboteur shows itself only at the end of that.
#[test]
#[should_panic(expected = "though three nodes could finish")]
fn a_saboteur_among_three_costs_two_slots_at_most_on_the_slowest_machines_too() {
    for at_ms in [2781, 2700, 2850] {
        let plan = Plan { costs: Some(Costs::FULL_SIZE), stock_slots: 20, ..Plan::calm(13, 10) }
            .with(at_ms..9500, Role::nodes(4..7), Harm::Pause)
            .with(1000..9000, Role::nodes([1]), Harm::Misbehave(Misbehaviour::Squander));
        keeps_its_promises(&plan);
    }
}

/// K5, with five nodes on machines that need over a slot for each run.
#[test]
#[should_panic(expected = "no slot is refused needlessly")]
fn five_nodes_on_the_slowest_machines_lose_no_more_slots_than_they_must() {
    (750_008..=750_009).for_each(|seed| _ = keeps_its_promises(&Plan::siege_with_costs(seed)));
}

/// P56, what is left. These machines refuse no slot while they have stock. Four nodes are away until it is used up.
#[test]
#[should_panic(expected = "30 s after the last fault")]
fn machines_whose_runs_are_slow_too_refuse_no_slot_half_a_minute_after_the_stock_ran_out() {
    assert_recovers_from_no_stock(Costs { tape_ms: 2200, run_ms: 400, ..Costs::MAIN_JOB }, 66);
}

/// K28. The run would end about 4.8 s after the close. It is cut short at 4.6, for the sake of the next slot.
#[test]
#[should_panic(expected = "no slot is refused needlessly")]
fn a_run_that_would_end_just_before_its_deadline_keeps_its_slot() {
    let costs = Some(Costs { slow_run: Some((Slot(4), 3600)), ..Costs::FULL_SIZE });
    keeps_its_promises(&Plan { stock_slots: 24, costs, ..Plan::calm(34, 16) });
}

/// K28. Five nodes stop just as slot 1's result becomes final, and two must not be able to release it.
#[test]
#[should_panic(expected = "neither a result nor a refusal")]
fn a_result_or_a_refusal_comes_within_the_bound_though_five_nodes_stop_at_the_verdict() {
    let (_, final_ms) = simulate(&Plan::calm(1, 4)).results_ms().nth(1).expect("a calm venue trades");
    let record = keeps_its_promises(&Plan::calm(1, 4).with(final_ms + 1..10_000, Role::nodes(0..5), Harm::Pause));
    assert_is_answered_in_time(&record, Slot(1));
}

#[track_caller]
fn assert_is_answered_in_time(record: &Record, slot: Slot) {
    let (at, _) = record.settled(Role::Traders(0)).find(|(_, settled)| settled.slot == slot).expect("an answer");
    let waited = at.since(record.ledger.schedule().expect("it has opened").close(slot));
    assert!(waited <= Duration::from_secs(7), "neither a result nor a refusal for {waited:?}");
}

/// O9. The slot may have been decided, so a refusal could be a wrong answer.
#[test]
#[should_panic(expected = "neither a result nor a refusal")]
fn a_result_or_a_refusal_comes_within_the_bound_while_the_ledger_is_down() {
    let record = keeps_its_promises(&Plan::calm(1, 4).with(1500..20_000, (0..2).map(Role::Validator), KILL));
    assert_is_answered_in_time(&record, Slot(2));
}

/// A product of shares takes five nodes, so three make no stock.
#[test]
#[should_panic(expected = "three nodes do not finish")]
fn any_three_nodes_finish_every_slot_however_long_they_are_alone() {
    assert_three_finish(&keeps_its_promises(&Plan::calm(1, 11).with(1500..11_000, Role::nodes(3..7), KILL)));
}

/// "It never sent them" and "I did, and it lies" look alike to everybody else.
#[test]
#[should_panic(expected = "it keeps its bond")]
fn a_node_that_keeps_its_part_in_every_job_from_a_peer_pays() {
    let snub = Harm::Misbehave(Misbehaviour::Snub);
    let plan = Plan { stock_slots: 24, ..Plan::calm(7, 20) }.with(0..20_000, Role::nodes([1]), snub);
    assert!(!offences(&simulate(&plan)).is_empty(), "it keeps its bond");
}
