//! Each adversary, on the whole venue. Where its attack fails without a trace, the test shows that it was made.

use qm_client::{Report, Trouble};
use qm_market::{Slot, Status};
use qm_primitives::{NodeId, NodeSet};
use qm_protocol::{Call, Epoch, Ground, Offence};
use qm_sim::adversary::{Misbehaviour, Tactic};
use qm_sim::world::Weather;
use qm_sim::{Costs, Demand, Harm, Plan, Record, Role};

use crate::situations::{assert_lied_among, has_stalled, inquiries, lied_in};
use crate::{KILL, assert_arose, costs_no_slot, keeps_its_promises, offences};

fn node(seat: usize) -> NodeId {
    NodeId::new(seat).expect("there are seven seats")
}

/// Some processes misbehave in every slot with orders but the first.
fn attack(plan: Plan, roles: impl IntoIterator<Item = Role>, how: Misbehaviour) -> Plan {
    let ms = 0..plan.slots * 1000;
    plan.with(ms, roles, Harm::Misbehave(how))
}

/// A stall is reported after six slots, so this is a stock that one cannot drain, and three in a row would.
fn stocked(seed: u64, slots: u64) -> Plan {
    Plan { stock_slots: 14, ..Plan::calm(seed, slots) }
}

/// With a tolerance of two slots, silence is fined after twelve beats.
fn impatient(plan: Plan) -> Plan {
    Plan { tolerance_slots: Some(2), ..plan }
}

fn statuses(record: &Record, client: Role) -> Vec<Status> {
    record.settled(client).flat_map(|(_, slot)| &slot.traders).map(|told| told.outcome.status).collect()
}

#[test]
fn a_liar_that_tells_different_peers_different_things_loses_its_bond_and_costs_no_slot() {
    let record = costs_no_slot(&attack(Plan::calm(1, 5), Role::nodes([3]), Misbehaviour::TwoFaced));
    assert!(matches!(offences(&record)[..], [(3, _)]));
}

#[test]
fn a_liar_that_tells_the_peers_in_its_triple_different_things_loses_its_bond() {
    let plan = Plan { catch_all: true, ..stocked(2, 10) }
        .with(1500..8500, Role::nodes([0, 2, 3, 6]), Harm::Pause)
        .with(3000..6000, Role::nodes([1]), Harm::Misbehave(Misbehaviour::TwoFaced));
    let record = keeps_its_promises(&plan);
    assert_lied_among(&record, 1, 3);
    assert!(matches!(offences(&record)[..], [(1, _)]));
}

#[test]
fn a_liar_in_a_slot_proof_loses_its_bond_and_the_slot_is_proved_without_it() {
    let record = costs_no_slot(&attack(Plan::calm(3, 5), Role::nodes([1]), Misbehaviour::LieInProof));
    assert_eq!(offences(&record), [(1, Offence::WrongShare)]);
}

#[test]
fn a_liar_keeps_to_the_truth_that_it_told_in_a_run_when_that_run_is_inquired_into() {
    let plan = Plan { stock_slots: 3, ..Plan::calm(7125, 12) }
        .with(2114..7491, Role::nodes([1, 3, 4, 6]), Harm::Partition(1))
        .with(3849..8015, Role::nodes([5]), Harm::Misbehave(Misbehaviour::Accuse(node(2))))
        .with(5183..10_574, Role::nodes([0]), Harm::Misbehave(Misbehaviour::LieInProof))
        .with(2217..6218, [Role::Relay(0)], KILL);
    let wrong_vote = stocked(7125, 12)
        .with(2114..7491, Role::nodes([1, 3, 4, 6]), Harm::Partition(1))
        .with(6000..7000, Role::nodes([5]), Harm::Misbehave(Misbehaviour::VoteWrongly))
        .with(6000..10_574, Role::nodes([0]), Harm::Misbehave(Misbehaviour::LieInProof));
    let records = [plan, wrong_vote].map(|plan| keeps_its_promises(&plan));
    assert!(records.iter().all(|record| !offences(record).contains(&(0, Offence::Equivocation))));
    let record = &records[1];
    let mut voters = inquiries(record).filter_map(|(_, run)| record.voters.get(&(Slot(7), run.id)));
    let arose = voters.any(|voters| voters.contains(&Role::Node(node(0))));
    assert_arose(record, arose, "a run that the liar has finished truly is played again while it lies");
}

#[test]
fn a_node_that_signs_columns_which_do_not_parse_loses_its_bond_and_costs_no_slot() {
    let record = costs_no_slot(&attack(stocked(4, 4), Role::nodes([5]), Misbehaviour::Smudge));
    assert_eq!(offences(&record), [(5, Offence::WrongTape)]);
    assert!(record.dossiers[0].explain(record.ledger.venue()).contains("columns or paths of the wrong length"));
}

#[test]
fn a_node_that_signs_two_results_loses_its_bond_and_costs_no_slot() {
    let record = costs_no_slot(&attack(Plan::calm(4, 4), Role::nodes([5]), Misbehaviour::VoteTwice));
    assert_eq!(offences(&record), [(5, Offence::Equivocation)]);
}

#[test]
fn nodes_that_give_only_receipts_are_slashed_for_unanswered_demands_and_cost_no_slot() {
    let record = costs_no_slot(&attack(stocked(5, 64), Role::nodes([0, 4]), Misbehaviour::Shirk));
    assert_eq!(offences(&record), [(0, Offence::Silence), (4, Offence::Silence)]);
    assert!(record.slashings.iter().all(|slashing| matches!(slashing.ground, Ground::Unanswered(_))));
}

/// It shirks the rotations too. Were that to leave it without keys, it would leave the seals, and its calls would lapse.
#[test]
fn a_shirker_that_is_slashed_after_a_change_of_epoch_has_an_evidence_file_too() {
    let plan = Plan { new_epoch: Some((2, NodeSet::EMPTY)), ..Plan::calm(8633, 12) };
    let record = keeps_its_promises(&plan.with(5587..62_327, Role::nodes([0]), Harm::Misbehave(Misbehaviour::Shirk)));
    let slashing = &record.slashings[0];
    assert!(slashing.epoch < record.ledger.epoch_of(slashing.slot).epoch, "{slashing:?}");
}

#[test]
fn a_shirker_is_slashed_for_a_run_that_finishes_slots_late() {
    let plan = Plan { stock_slots: 5, ..impatient(Plan::calm(2668, 12)) }
        .with(1072..4751, Role::nodes([1, 2, 3, 5]), Harm::Pause)
        .with(1125..21_000, Role::nodes([4]), Harm::Misbehave(Misbehaviour::Shirk));
    let record = keeps_its_promises(&plan);
    assert_arose(&record, record.finished_in.get(&Slot(2)) >= Some(&Slot(4)), "the first run that it shirks is late");
    assert_eq!(offences(&record), [(4, Offence::Silence)]);
}

/// No run has five signers, and the shirker lets none begin, so there is no round to demand.
#[test]
fn a_shirker_among_three_is_called_to_account_and_slashed() {
    let plan = attack(impatient(stocked(23, 18)), Role::nodes([0]), Misbehaviour::Shirk);
    let record = keeps_its_promises(&plan.with(0..18_000, Role::nodes(3..7), Harm::Pause));
    let ground = record.slashings.iter().find(|slashing| slashing.node == node(0)).map(|slashing| slashing.ground);
    assert!(matches!(ground, Some(Ground::Unanswered(Call::Account(_)))), "{ground:?}");
}

/// It is absent from more than half of sixty tolerances, which here are short.
#[test]
fn a_node_that_gives_up_on_every_job_is_slashed_for_its_absences_and_costs_no_slot() {
    let plan = impatient(stocked(24, 75));
    let record = costs_no_slot(&attack(plan, Role::nodes([3]), Misbehaviour::Quit));
    assert_eq!(offences(&record), [(3, Offence::Silence)]);
    assert!(matches!(record.slashings[0].ground, Ground::Absences(_)));
}

#[test]
fn a_node_that_gives_up_on_every_job_beside_an_accomplice_is_slashed_for_its_absences() {
    for accomplice in [Misbehaviour::Quit, Misbehaviour::Snub] {
        let plan = attack(impatient(stocked(24, 75)), Role::nodes([3]), Misbehaviour::Quit);
        let record = keeps_its_promises(&attack(plan, Role::nodes([5]), accomplice));
        assert!(record.slashings.iter().any(|it| it.node == node(3) && matches!(it.ground, Ground::Absences(_))));
    }
}

#[test]
fn the_runs_that_a_node_gives_up_on_are_absences_during_a_handover_too() {
    let plan = Plan { stock_slots: 12, weather: Weather::JITTERY, ..Plan::calm(1095, 16) }
        .with(2329..14_716, Role::nodes([3]), Harm::Misbehave(Misbehaviour::Squander))
        .with(1061..12_982, Role::nodes([1]), Harm::Misbehave(Misbehaviour::Quit));
    let record = keeps_its_promises(&Plan { new_epoch: Some((0, NodeSet::EMPTY)), ..plan });
    let first = record.ledger.epoch(Epoch(1)).and_then(|it| it.first_slot());
    assert_arose(&record, first.is_some_and(|slot| slot > Slot(12)), "it quits while the new epoch is prepared");
    assert!(record.absences.iter().any(|&(seat, _)| seat == node(1)), "{:?}", record.absences);
}

#[test]
fn a_node_that_gives_up_for_less_than_half_of_the_window_is_absent_and_not_yet_fined() {
    let drags = Harm::Misbehave(Misbehaviour::Drag(Tactic::InProofs, 4000));
    let plan = Plan { stock_slots: 12, weather: Weather::JITTERY, ..Plan::calm(106, 33) }
        .with(1216..32_152, Role::nodes([6]), Harm::Misbehave(Misbehaviour::Quit))
        .with(2152..32_152, Role::nodes([1]), drags)
        .with(3981..6045, [Role::Validator(3)], Harm::Partition(1));
    let (record, quitter) = (keeps_its_promises(&plan), &plan.faults[0]);
    let absent = record.absences.iter().filter(|(seat, _)| Role::Node(*seat) == quitter.role).count();
    assert!(absent as u64 + 3 >= quitter.ms.end / 1000 - quitter.ms.start / 1000, "{absent} in {:?}", quitter.ms);
    assert!(record.slashings.iter().all(|it| Role::Node(it.node) != quitter.role));
}

/// The accomplice signs two receipts. Two votes would not do, as a node that is not among the five fastest may never vote.
#[test]
fn a_liar_on_tapes_is_caught_though_its_accomplice_gives_up_its_own_bond_first() {
    let plan = Plan { stock_slots: 12, costs: Some(Costs::with_runs_of(800)), ..Plan::calm(2994, 12) }
        .with(4231..6998, Role::nodes([4]), Harm::Misbehave(Misbehaviour::Equivocate))
        .with(3195..6486, Role::nodes([0]), Harm::Misbehave(Misbehaviour::LieOnTape))
        .with(5034..10_426, [Role::Relay(1)], KILL)
        .with(3229..7661, [Role::Traders(1)], Harm::Misbehave(Misbehaviour::Flood));
    assert_eq!(offences(&keeps_its_promises(&plan)), [(4, Offence::Equivocation), (0, Offence::WrongTape)]);
}

#[test]
fn a_liar_on_tapes_is_caught_beside_an_accomplice_that_votes_twice() {
    let plan = Plan { stock_slots: 12, costs: Some(Costs::with_runs_of(800)), ..Plan::calm(2994, 12) }
        .with(3231..6998, Role::nodes([4]), Harm::Misbehave(Misbehaviour::VoteTwice))
        .with(3195..6486, Role::nodes([0]), Harm::Misbehave(Misbehaviour::LieOnTape))
        .with(5034..10_426, [Role::Relay(1)], KILL)
        .with(3229..7661, [Role::Traders(1)], Harm::Misbehave(Misbehaviour::Flood));
    let mut offences = offences(&keeps_its_promises(&plan));
    offences.sort_by_key(|&(seat, _)| seat);
    assert_eq!(offences, [(0, Offence::WrongTape), (4, Offence::Equivocation)]);
}

#[test]
fn a_liar_on_tapes_is_caught_though_its_accomplice_stalls_every_making_that_it_lies_in() {
    let plan = stocked(25, 12).with(1000..4500, Role::nodes([2]), Harm::Misbehave(Misbehaviour::LieOnTape));
    let record = keeps_its_promises(&attack(plan, Role::nodes([1]), Misbehaviour::Snub));
    assert_arose(&record, lied_in(&record, 2).all(has_stalled), "every making with a lie stalls");
    assert_eq!(offences(&record), [(2, Offence::WrongTape)]);
}

#[test]
fn a_liar_in_a_run_is_caught_and_costs_no_slot() {
    let record = costs_no_slot(&attack(Plan::calm(19, 4), Role::nodes([3]), Misbehaviour::Lie));
    assert_eq!(offences(&record), [(3, Offence::WrongShare)]);
}

#[test]
fn nothing_is_demanded_in_a_calm_venue() {
    assert_eq!(costs_no_slot(&Plan::calm(6, 6)).demands, 0);
}

#[test]
fn a_node_that_snubs_one_peer_at_a_time_cannot_drain_the_stock() {
    let record = costs_no_slot(&attack(stocked(7, 32), Role::nodes([1]), Misbehaviour::Snub));
    assert!(record.demands > 0);
}

#[test]
fn a_node_that_keeps_the_ledger_waiting_cannot_drain_the_stock() {
    let record = costs_no_slot(&attack(stocked(8, 32), Role::nodes([2]), Misbehaviour::Dawdle));
    assert!(!record.provers[&Slot(31)].contains(node(2)));
}

#[test]
fn two_nodes_that_squander_openings_keep_no_result_unproved() {
    let record = costs_no_slot(&attack(stocked(9, 24), Role::nodes([0, 3]), Misbehaviour::Squander));
    assert!(record.provers.values().any(|provers| provers.len() > 3));
}

/// With five openings even the first try is guarded. Its only honest prover crashes once the opening is counted.
#[test]
fn five_nodes_finish_the_very_proof_whose_third_prover_crashes_beside_two_that_squander_openings() {
    let plan = Plan { openings: 5, ..stocked(20, 6) }.with(3000..3500, Role::nodes([2]), KILL);
    let record = keeps_its_promises(&attack(plan, Role::nodes([0, 1]), Misbehaviour::Squander));
    assert!(!record.salvages.is_empty());
    assert_eq!(record.provers[&Slot(0)], crate::seats(&[0, 1, 2]));
}

#[test]
fn two_of_only_five_makers_that_squander_openings_keep_no_result_unproved_though_the_others_crash_in_turn() {
    let mut plan = attack(stocked(21, 30), Role::nodes([0, 1]), Misbehaviour::Squander);
    (plan.openings, plan.latecomers) = (7, crate::seats(&[5, 6]));
    for turn in 0..6 {
        plan = plan.with(3000 + 4000 * turn..3500 + 4000 * turn, Role::nodes([2 + turn as usize % 3]), KILL);
    }
    assert!(!keeps_its_promises(&plan).salvages.is_empty());
}

/// Each candidate whose proof fails has opened the tape of the balances.
#[test]
fn a_squanderer_among_three_leaves_the_next_full_crews_result_provable() {
    let plan = Plan { stock_slots: 24, ..Plan::calm(22, 32) }.with(1500..28_500, Role::nodes(3..7), Harm::Pause);
    let record = keeps_its_promises(&attack(plan, Role::nodes([0]), Misbehaviour::Squander));
    let (slot, (attempt, _)) = record.runs.range(Slot(2)..).next().expect("trading resumes");
    assert!(slot.0 > 28 && attempt.parent.slot == Some(Slot(1)) && record.proved.contains(slot), "slot {slot}");
}

#[test]
fn a_flood_of_false_reports_and_evidence_costs_one_replay_and_no_slot() {
    let plan = attack(Plan::calm(10, 10), Role::nodes([6]), Misbehaviour::Accuse(node(1)));
    let record = costs_no_slot(&attack(plan, [Role::Validator(0)], Misbehaviour::Smuggle));
    assert_eq!((record.replays, offences(&record)), (1, vec![]));
    assert!(record.invalid > 0);
}

#[test]
fn two_nodes_and_a_validator_cannot_get_an_honest_node_slashed_or_run_up_its_absences() {
    let victim = node(2);
    let mut plan = attack(Plan::calm(11, 26), Role::nodes([0, 5]), Misbehaviour::Frame(victim));
    for how in [Misbehaviour::Censor(victim), Misbehaviour::Smuggle, Misbehaviour::WarpTime] {
        plan = attack(plan, [Role::Validator(3)], how);
    }
    let record = keeps_its_promises(&plan);
    assert!(record.demands > 10 && record.invalid > 10, "{} demands, {} invalid", record.demands, record.invalid);
    assert_eq!((record.refused(), offences(&record)), (vec![], vec![]));
    assert_eq!(record.ledger.bond_of(Epoch(0), victim).map(|bond| bond.absences()), Some(0));

    let troubled = plan.by_seals().with(2020..11_000, [Role::Node(victim)], Harm::Pause).with(
        15_020..20_000,
        [Role::Node(victim)],
        KILL,
    );
    assert_eq!(offences(&keeps_its_promises(&troubled)), []);
}

#[test]
fn a_validator_cannot_keep_a_node_out_of_a_seal() {
    // Calm slots take the same number of blocks, so some validators never lead a seal. Each is the censor in turn.
    let mut objections = 0;
    for censor in (0..4).map(Role::Validator) {
        let record = costs_no_slot(&attack(Plan::calm(12, 10), [censor], Misbehaviour::Censor(node(4))));
        assert!(record.runs.values().all(|(attempt, _)| attempt.crew.members == NodeSet::ALL));
        objections += record.objections;
    }
    assert!(objections > 0);
}

#[test]
fn a_validator_that_proposes_false_times_costs_no_slot() {
    let record = costs_no_slot(&attack(Plan::calm(13, 10), [Role::Validator(2)], Misbehaviour::WarpTime));
    assert!(record.objections > 0);
}

#[test]
fn junk_in_a_packet_is_answered_by_the_rules_and_harms_nobody_else() {
    let (plan, client) = (Plan { demand: Demand::Idle, ..Plan::calm(14, 10) }, Role::Traders(0));
    let statuses = statuses(&costs_no_slot(&attack(plan, [client], Misbehaviour::Scribble)), client);
    assert!(statuses.contains(&Status::Invalid) && statuses.contains(&Status::Missed));
}

#[test]
fn of_a_traders_two_packets_at_most_one_is_in_the_slot() {
    let (plan, client) = (Plan { demand: Demand::Flood, ..Plan::calm(15, 10) }, Role::Traders(1));
    let record = costs_no_slot(&attack(plan, [client], Misbehaviour::Split));
    assert!(record.reports[&client].iter().any(|(_, it)| matches!(it, Report::Trouble(Trouble::ForeignPacket(..)))));
}

#[test]
fn floods_and_replays_cost_others_nothing() {
    let flooders = [Role::Traders(2), Role::Relay(0), Role::Validator(1), Role::Node(node(3))];
    let record = costs_no_slot(&attack(Plan::calm(16, 6), flooders, Misbehaviour::Flood));
    let mut told = record.settled(Role::Traders(0)).flat_map(|(_, slot)| &slot.traders);
    assert!(told.all(|told| told.outcome.status != Status::Missed));
}

#[test]
fn a_makers_mad_rules_are_turned_away_or_followed_to_the_letter() {
    let record = costs_no_slot(&attack(Plan::calm(17, 10), [Role::Makers], Misbehaviour::MakeMadQuotes));
    assert!(record.reports[&Role::Makers].iter().any(|(_, it)| matches!(it, Report::Trouble(_))));
}

#[test]
fn a_node_that_says_nothing_is_slashed_for_its_gap_and_a_mute_relay_and_validator_cost_no_slot() {
    let mute = [Role::Node(node(4)), Role::Relay(0), Role::Validator(0)];
    assert_eq!(
        offences(&costs_no_slot(&attack(impatient(Plan::calm(18, 15)), mute, Misbehaviour::Withhold))),
        [(4, Offence::Silence)]
    );
}
