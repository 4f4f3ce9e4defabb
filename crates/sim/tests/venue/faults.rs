//! Named faults, each on the whole venue.

use qm_client::{Report, Settled};
use qm_market::{Slot, Status};
use qm_primitives::NodeSet;
use qm_protocol::{Offence, Refusal, Task, Verdict};
use qm_sim::adversary::{Misbehaviour, Tampering};
use qm_sim::world::Weather;
use qm_sim::{Demand, Harm, Leftovers, Plan, Role, simulate};

use crate::situations::{assert_a_triple_traded, assert_lied_among, assert_the_keys_changed, is_in_a_run, under_way};
use crate::{KILL, assert_arose, costs_no_slot, keeps_its_promises, offences, seats};

#[test]
fn a_calm_venue_gives_every_kind_of_answer() {
    let record = costs_no_slot(&Plan::calm(1, 30));
    let told = (0..3).flat_map(|client| record.settled(Role::Traders(client))).flat_map(|(_, slot)| &slot.traders);
    let statuses: Vec<_> = told.map(|told| told.outcome.status).collect();
    for status in Status::ALL.into_iter().filter(|&status| status != Status::Refused) {
        assert!(statuses.contains(&status), "nobody was told {status}");
    }
    let verdicts: Vec<_> = record.ledger.settled_transfers().map(|transfer| transfer.took_effect).collect();
    assert!(verdicts.contains(&true) && verdicts.contains(&false));
}

#[test]
fn a_run_repeats_from_its_seed() {
    let plan = Plan { tapped: true, ..Plan::drawn(3) };
    assert!(simulate(&plan).trace == simulate(&plan).trace);
}

#[test]
fn lost_doubled_and_reordered_messages_cost_no_slot() {
    costs_no_slot(&Plan { weather: Weather::FOUL, ..Plan::calm(2, 12) });
}

#[test]
fn a_three_second_pause_every_ten_seconds_costs_nothing() {
    let pause = |plan: Plan, n: u64| plan.with(n * 10_007..n * 10_007 + 3000, Role::nodes([1]), Harm::Pause);
    assert_eq!(offences(&costs_no_slot(&(0..6).fold(Plan::calm(3, 60), pause))), []);
}

#[test]
fn two_dead_nodes_cost_no_slot_and_are_slashed_for_silence() {
    let record = costs_no_slot(&Plan::calm(4, 60).with(2040..59_000, Role::nodes([1, 5]), KILL));
    assert!(offences(&record).contains(&(1, Offence::Silence)) && offences(&record).contains(&(5, Offence::Silence)));
}

#[test]
fn a_node_comes_back_from_any_disk() {
    for leftovers in [Leftovers::Old, Leftovers::Garbled, Leftovers::Nothing] {
        let record = costs_no_slot(&Plan::calm(5, 10).with(3060..6000, Role::nodes([0, 2]), Harm::Kill(leftovers)));
        let is_at_work = under_way(&record, 3060).any(|job| !(job.crew.members & seats(&[0, 2])).is_empty());
        assert_arose(&record, is_at_work, "they die in the middle of a job");
        assert_eq!(record.runs[&Slot(9)].0.crew.members, NodeSet::ALL);
    }
}

/// Each node loses its disk, four slots after the one before.
fn wiped_in_turn(plan: Plan) -> Plan {
    (0..7).fold(plan, |plan, n: u64| {
        plan.with(1060 + 4000 * n..1500 + 4000 * n, Role::nodes([n as usize]), Harm::Kill(Leftovers::Nothing))
    })
}

/// No first copy of any key is left when all of them then lose power.
#[test]
fn every_node_in_turn_comes_back_with_only_its_identity_key() {
    let record = keeps_its_promises(&wiped_in_turn(Plan::calm(22, 40)).with(31_000..31_500, Role::nodes(0..7), KILL));
    assert!(record.refused().iter().all(|slot| (29..35).contains(&slot.0)), "{:?}", record.refused());
    assert_eq!(record.runs[&Slot(39)].0.crew.members, NodeSet::ALL);
}

/// The stock outlasts every disk that it was made on, and results cannot be checked without its proofs.
#[test]
fn the_proofs_of_the_stock_outlast_its_makers_disks() {
    let record = keeps_its_promises(&wiped_in_turn(Plan { stock_slots: 60, ..Plan::calm(23, 30) }));
    let makings = Vec::from_iter(record.ledger.stock().flat_map(|item| &item.makings));
    assert!(makings.iter().any(|making| making.job < record.runs[&Slot(0)].0.job), "the opening stock is used up");
    assert!(makings.iter().all(|making| record.proofs.contains_key(&making.proof)));
}

#[test]
fn servers_whose_disks_fill_up_in_mid_slot_stop_and_say_so_and_cost_no_slot() {
    let full = Vec::from_iter(Role::nodes([1, 4]).chain([Role::Validator(2)]));
    let record = costs_no_slot(&Plan::calm(23, 10).by_seals().with(2018..6000, full.clone(), Harm::FullDisk));
    for role in full {
        assert!(record.halts.iter().any(|(halted, why)| *halted == role && why.contains("full")), "{:?}", record.halts);
    }
}

#[test]
fn a_clock_that_is_off_costs_nothing() {
    let plan = Plan::calm(6, 20).with(0..18_000, Role::nodes([2]), Harm::Skew(2500));
    costs_no_slot(&plan.with(0..18_000, Role::nodes([3]), Harm::Skew(-2500)));
}

#[test]
fn a_ledger_that_stalls_slashes_nobody_and_clients_say_that_they_do_not_know() {
    let record = keeps_its_promises(&Plan::calm(7, 8).with(2500..27_000, [0, 1].map(Role::Validator), Harm::Pause));
    assert!(record.reports[&Role::Traders(0)].iter().any(|(_, report)| matches!(report, Report::Unknown(_))));
}

#[test]
fn losing_a_validator_and_a_relay_costs_no_slot() {
    let plan = Plan::calm(8, 10).with(1020..6000, [Role::Validator(0)], Harm::Kill(Leftovers::Nothing));
    costs_no_slot(&plan.with(3000..8000, [Role::Relay(0)], KILL));
}

#[test]
fn a_hostile_relay_and_a_hostile_validator_cost_no_slot() {
    let hostile = [Role::Relay(1), Role::Validator(2)];
    costs_no_slot(&Plan::calm(9, 10).with(0..9000, hostile, Harm::Misbehave(Misbehaviour::Garble)));
}

#[test]
fn no_result_is_lost_when_everything_loses_power() {
    let cut = |seed, at_ms| {
        let everything = Role::nodes(0..7).chain((0..4).map(Role::Validator)).chain((0..2).map(Role::Relay));
        keeps_its_promises(&Plan::calm(seed, 8).by_seals().with(at_ms..at_ms + 1500, everything, KILL))
    };
    (3000..3300).step_by(60).for_each(|at_ms| _ = cut(at_ms, at_ms));

    let (_, final_ms) = simulate(&Plan::calm(1, 4).by_seals()).results_ms().nth(3).expect("a calm venue trades");
    let (run, proof) = (Task::Run(Slot(3)), Task::Prove(Slot(3)));
    for (at_ms, task) in [(final_ms.midpoint(3000), &run), (final_ms - 1, &run), (final_ms + 3, &proof)] {
        let record = cut(1, at_ms);
        assert_arose(&record, under_way(&record, at_ms).any(|job| job.task == *task), &format!("a cut in {task:?}"));
    }
}

#[test]
fn each_offence_costs_the_whole_bond_and_no_slot() {
    for how in [Misbehaviour::Lie, Misbehaviour::LieOnTape, Misbehaviour::Equivocate] {
        let record = costs_no_slot(&Plan::calm(10, 8).with(1000..4000, Role::nodes([3]), Harm::Misbehave(how)));
        assert_eq!(offences(&record), [(3, how.offences()[0])]);
    }
}

/// In a market this small, only the last member is sure to have a slice to open.
#[test]
fn a_node_that_feigns_bad_luck_to_stop_the_making_of_tapes_loses_its_bond() {
    let feigning = Harm::Misbehave(Misbehaviour::FeignBadLuck);
    let record =
        costs_no_slot(&Plan { sliced_tapes: true, ..Plan::calm(10, 8) }.with(1000..4000, Role::nodes([6]), feigning));
    assert_eq!(offences(&record), [(6, Offence::WrongTape)]);
}

/// Four die at some moment of a slot, after two of the three survivors have missed tapes.
#[test]
fn every_triple_trades_on_alone() {
    let trades_on = |&(n, triple): &(u64, NodeSet)| {
        let (dead, at_ms) = ((NodeSet::ALL - triple).iter().map(Role::Node), 6000 + n * n * 4 / 5);
        let plan = Plan { stock_slots: 8, ..Plan::calm(n, 11) }
            .with(500..2500, triple.iter().take(2).map(Role::Node), Harm::Pause)
            .with(at_ms..11_500, dead, KILL);
        let record = keeps_its_promises(&plan);
        assert!(record.refused().len() <= 1, "{triple:?} refused {:?}", record.refused());
        assert_eq!(record.runs[&Slot(10)].0.crew.members, triple);
    };
    // One at a time on each core: all 35 at once take 3 GB.
    let triples = Vec::from_iter((0..).zip(NodeSet::ALL.subsets(3)));
    let cores = std::thread::available_parallelism().unwrap().get();
    std::thread::scope(|scope| {
        for share in triples.chunks(triples.len().div_ceil(cores)) {
            scope.spawn(move || share.iter().for_each(trades_on));
        }
    });
}

#[test]
fn three_nodes_refuse_slots_once_the_stock_is_gone_and_trading_resumes_with_five() {
    let record = keeps_its_promises(&Plan::calm(11, 16).with(1500..10_500, Role::nodes([0, 2, 3, 6]), KILL));
    assert!(record.verdicts.iter().any(|(_, verdict)| *verdict == Verdict::Refused(Refusal::NoStock)));
    assert!(record.runs.contains_key(&Slot(3)) && record.runs.contains_key(&Slot(15)));
}

#[test]
fn a_liar_among_three_causes_no_wrong_answer_and_is_named_when_five_are_back() {
    let plan = Plan { stock_slots: 12, catch_all: true, ..Plan::calm(12, 12) }
        .with(1500..9500, Role::nodes([0, 2, 3, 6]), Harm::Pause)
        .with(3000..6000, Role::nodes([1]), Harm::Misbehave(Misbehaviour::Lie));
    let record = keeps_its_promises(&plan);
    assert_lied_among(&record, 1, 3);
    assert_eq!(offences(&record), [(1, Offence::WrongShare)]);
}

/// Both triples reach the ledger, and neither reaches the other.
#[test]
fn one_side_trades_on_when_the_nodes_alone_are_split_three_and_four() {
    for side in [[0, 1, 2], [1, 3, 5], [0, 5, 6]] {
        let plan = Plan { stock_slots: 16, ..Plan::calm(14, 12).by_seals() };
        let record = keeps_its_promises(&plan.with(2018..9000, Role::nodes(side), Harm::SplitFromNodes(1)));
        assert_arose(&record, is_in_a_run(&record, 2018), "the split cuts a run short");
        assert_a_triple_traded(&record);
        assert_eq!(record.refused(), [], "{side:?}");
    }
}

#[test]
fn two_disjoint_triples_never_yield_two_results() {
    let plan = Plan { stock_slots: 12, ..Plan::calm(13, 10).by_seals() }
        .with(2018..8000, Role::nodes([0, 1, 2]), Harm::SplitFromNodes(1))
        .with(2018..8000, Role::nodes([3, 4, 5]), Harm::SplitFromNodes(2));
    let triples = |record: &qm_sim::Record| {
        let attempts = record.attempts.values().filter(|it| it.slot == Slot(2) && it.crew.members.len() == 3);
        Vec::from_iter(attempts.map(|it| (it.crew.members, record.ms(it.opened))))
    };
    let (first, opened_ms) = triples(&keeps_its_promises(&plan))[0];

    // The first loses the ledger in mid-run, so the other takes its slot.
    let record = keeps_its_promises(&plan.with(opened_ms + 18..5000, first.iter().map(Role::Node), Harm::Partition(1)));
    let members = triples(&record).into_iter().fold(NodeSet::EMPTY, |all, (triple, _)| all | triple);
    assert_arose(&record, members.len() == 6, "both triples are given one slot");
}

#[test]
fn keys_are_made_with_two_nodes_away() {
    costs_no_slot(&Plan { latecomers: seats(&[0, 1]), ..Plan::calm(14, 8) });
}

/// Three nodes pause just after two others have started without keys, which the last two cannot give them.
#[test]
fn nodes_that_start_late_join_in_as_soon_as_three_others_can_give_them_their_keys() {
    let plan = Plan { stock_slots: 3, latecomers: seats(&[1, 3]), ..Plan::calm(245, 12) };
    let record = keeps_its_promises(&plan.with(1065..6742, Role::nodes([6, 5, 4]), Harm::Pause));
    assert_arose(&record, record.slots[&Slot(6)].receipts == seats(&[0, 2]), "the latecomers wait for their keys");
    assert_eq!(record.slots[&Slot(7)].receipts.len(), 7);
}

/// One node is ejected, and three are killed 1.3 s after node 3 came back with an empty disk. It has yet to join the stock.
#[test]
fn a_node_that_has_just_come_back_with_an_empty_disk_can_be_one_of_the_last_three() {
    let plan = Plan { weather: Weather::FOUL, ..Plan::calm(5, 12) }
        .with(1229..5046, Role::nodes([5]), Harm::Tamper(Tampering::Everybody))
        .with(1355..2894, Role::nodes([3]), Harm::Kill(Leftovers::Nothing))
        .with(4212..8685, Role::nodes([4, 0, 2]), KILL)
        .with(1144..7029, [Role::Validator(2)], Harm::Misbehave(Misbehaviour::Smuggle))
        .with(206..1288, [Role::Traders(1)], Harm::Misbehave(Misbehaviour::Flood));
    let record = keeps_its_promises(&plan);
    assert_arose(&record, offences(&record) == [(5, Offence::WrongShare)], "node 5 is ejected");
    assert_eq!(record.slots[&Slot(5)].receipts, seats(&[1, 3, 6]));
}

#[test]
fn keys_are_rotated_with_no_balance_lost() {
    assert_the_keys_changed(&costs_no_slot(&Plan { new_epoch: Some((1, NodeSet::EMPTY)), ..Plan::calm(15, 24) }));
}

#[test]
fn an_ejected_node_is_replaced_with_no_balance_lost() {
    let plan = Plan { new_epoch: Some((4, seats(&[4]))), ..Plan::calm(16, 24) };
    let record = costs_no_slot(&plan.with(0..3000, Role::nodes([4]), Harm::Misbehave(Misbehaviour::Lie)));
    assert_arose(&record, offences(&record) == [(4, Offence::WrongShare)], "node 4 is ejected");
    assert_the_keys_changed(&record);
    assert_eq!(record.ledger.latest_epoch().members(), NodeSet::ALL);
}

/// The slots of which a client was told that they held an order of its own.
fn slots_with_orders(record: &qm_sim::Record, client: usize) -> Vec<u64> {
    let has_order = |slot: &&Settled| slot.traders.iter().any(|told| told.order.is_some());
    record.settled(Role::Traders(client)).map(|(_, slot)| slot).filter(has_order).map(|it| it.slot.0).collect()
}

#[test]
fn a_trader_that_crashes_learns_what_became_of_its_orders() {
    for (seed, leftovers) in (17..).zip([Leftovers::Everything, Leftovers::Old, Leftovers::Nothing]) {
        let plan = Plan::calm(seed, 10).with(2600..2700, [Role::Traders(0)], Harm::Kill(leftovers));
        let plan = plan.with(3600..7000, [Role::Traders(1)], Harm::Kill(leftovers));
        costs_no_slot(&plan);
        let record = costs_no_slot(&Plan { fixed_leads: true, demand: Demand::Flood, ..plan });
        let arose = slots_with_orders(&record, 0).contains(&3) && slots_with_orders(&record, 1).contains(&4);
        assert_arose(&record, arose, "each dies between sending an order and its result");
    }
}

/// With a fixed lead it dies after it has sent its orders for slot 9, and with its own before.
#[test]
fn a_trader_with_secrets_that_crashes_holds_its_orders_back_until_it_is_cleared_and_then_trades() {
    for (seed, leftovers) in (17..).zip([Leftovers::Everything, Leftovers::Old, Leftovers::Nothing]) {
        for fixed_leads in [false, true] {
            let plan = Plan { client_secrets: true, fixed_leads, demand: Demand::Flood, ..Plan::calm(seed, 20) };
            let record = costs_no_slot(&plan.with(8600..8700, [Role::Traders(0)], Harm::Kill(leftovers)));
            let slots = slots_with_orders(&record, 0);
            assert_arose(
                &record,
                !fixed_leads || slots.contains(&9),
                "it dies between sending an order and its result",
            );
            assert!(slots.contains(&8) && !slots.contains(&10) && slots.contains(&19), "{leftovers:?}: {slots:?}");
        }
    }
}

#[test]
fn a_trader_whose_clock_is_slow_is_told_with_each_slot_that_its_order_missed() {
    let (plan, client) = (Plan { demand: Demand::Flood, ..Plan::calm(20, 6) }, Role::Traders(1));
    let record = costs_no_slot(&plan.with(2044..4449, [client], Harm::Skew(-1191)));
    let mut told = record.settled(client).filter(|(_, it)| it.slot == Slot(3)).flat_map(|(_, slot)| &slot.traders);
    assert_arose(&record, told.any(|told| told.outcome.status == Status::Missed), "an order misses its slot");
}

#[test]
fn disks_stay_flat() {
    let record = costs_no_slot(&Plan { history_slots: Some(10), ..Plan::calm(21, 130) });
    // A client keeps 64 slots, and a validator prunes at its checkpoints, which are 30 apart.
    let (earlier, later) = record.disk_bytes[70..].split_at(30);
    for role in record.disk_bytes[0].keys() {
        let [earlier, later] = [earlier, later].map(|slots| slots.iter().map(|disks| disks[role]).max().unwrap_or(0));
        assert!(later <= earlier + earlier / 20, "the disk of {role:?} grew from {earlier} bytes to {later}");
    }
}

#[test]
fn relays_that_restart_in_turn_in_a_venue_that_has_pruned_leave_no_hole_for_clients_that_were_away() {
    let plan = Plan { history_slots: Some(60), ..Plan::calm(23, 140) }
        .with(95_100..135_000, [Role::Traders(0), Role::Makers], KILL)
        .with(126_000..126_100, [Role::Relay(0)], KILL)
        .with(130_000..130_100, [Role::Relay(1)], KILL);
    assert_eq!(keeps_its_promises(&plan).refused(), []);
}
