//! Open bugs in the rules. Each test asks for what is promised, and is expected to fail. The README lists them.

use qm_ledger::testing::{Stage, node, nodes};
use qm_primitives::NodeSet;
use qm_protocol::{Failure, Says, Task};

use crate::trials::{assert_trades_again, one_opening_to_spare, well_stocked};
use crate::*;

/// The evidence comes after a rotation.
#[test]
#[should_panic(expected = "a witness has left the committee")]
fn evidence_stands_though_one_of_its_witnesses_has_left_since() {
    let mut stage = Stage::opened();
    let lie = evidence::wrong_share(&stage, qm_mpc::JobId(0), [0, 1, 2, 3, 4].map(|seat| (seat, 7)), (6, 8));
    assert!(stage.ledger.check(&lie).is_ok());
    stage.block(vec![stage.equivocation(node(0))]);
    stage.slots(50);
    assert_eq!(stage.ledger.check(&lie), Ok(()));
}

/// A wrong share among just five. A tape's seeds give none of its shares after the first sumcheck.
#[test]
#[should_panic(expected = "a lie in it would go free")]
fn a_tape_or_a_join_that_is_spoilt_among_just_five_is_played_again_with_the_other_two() {
    let mut stage = Stage::opened();
    stage.up = nodes(0..5);
    stage.slots(3);
    stage.hold = |job| is_tape(&job.task);
    let job = next_job(&mut stage, is_tape).job.id;
    stage.block(vec![stage.says(FIRST, node(0), Says::Failed(job, Failure::Spoilt(nodes(1..5))))]);
    stage.until(|ledger| ledger.job(job).is_none());
    assert!(stage.ledger.failed_job(job).unwrap().inquiries_left > 0, "a lie in it would go free");
}

/// Node 2 helps four honest nodes to fill the stock again, and lets no inquiry finish.
#[test]
#[should_panic(expected = "a lie in it would go free")]
fn every_run_of_a_triple_is_played_again_though_its_liar_has_the_stock_filled_meanwhile() {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (12, 12)).open();
    for _ in 0..4 {
        for job in proposals::stall_runs(&mut stage, 8) {
            assert!(stage.ledger.failed_job(job).unwrap().inquiries_left > 0, "a lie in it would go free");
        }
        stage.up = nodes(0..5);
        stage.hold = |job| matches!(job.task, Task::Inquire(_));
        stage.slots(30);
    }
}

/// Nobody trades, and absences are remembered for 120 slots.
fn without_node_6() -> Stage {
    let mut stage = Stage::new(|it| it.terms.tolerance_slots = 2).open();
    (stage.senders, stage.up) = (0, nodes(0..6));
    stage
}

#[track_caller]
fn assert_is_fined(stage: &Stage) {
    assert!(stage.ledger.slashings().iter().any(|it| it.node == node(6)), "it does no work, and keeps its bond");
}

/// An honest node that is started again and again sends the same.
#[test]
#[should_panic(expected = "it does no work, and keeps its bond")]
fn a_node_that_sends_only_away_notices_pays_in_the_end() {
    let mut stage = without_node_6();
    for life in 0..125 {
        stage.block(vec![stage.away(node(6), life)]);
        stage.slots(2);
    }
    assert_is_fined(&stage);
}

/// An honest node on a slow link sends the same.
#[test]
#[should_panic(expected = "it does no work, and keeps its bond")]
fn a_node_that_sends_only_late_receipts_pays_in_the_end() {
    let mut stage = without_node_6();
    for _ in 0..125 {
        let slot = stage.ledger.next_seal();
        stage.slots(2);
        stage.block(vec![Transaction::LateReceipt(stage.receipt(slot, node(6)).receipt)]);
    }
    assert_is_fined(&stage);
}

/// An honest node that is overloaded does the same.
#[test]
#[should_panic(expected = "it does no work, and keeps its bond")]
fn a_node_that_quits_every_run_pays_in_the_end_though_it_rests() {
    let mut stage = Stage::new(|it| it.terms.tolerance_slots = 2).open();
    let must_rest = |stage: &Stage| stage.ledger.bond_of(FIRST, node(6)).unwrap().must_rest();
    let mut rested = 0;
    while rested < 60 && stage.ledger.slashings().is_empty() {
        if must_rest(&stage) {
            stage.up = nodes(0..6);
            stage.slots(1);
            stage.until(|ledger| ledger.next_verdict() == ledger.next_seal());
            (stage.up, rested) = (NodeSet::ALL, rested + 1);
        } else {
            stage.quit_a_run(node(6));
        }
    }
    assert_is_fined(&stage);
}

/// An honest node on a slow link may never get through, if the validators keep failing.
#[test]
#[should_panic(expected = "it does no work, and keeps its bond")]
fn a_dead_node_pays_though_the_ledger_has_an_outage_every_few_tolerances() {
    assert_is_fined(&silence::unheard_between_outages());
}

/// These are the very blocks for which an honest node on a slow link must not be fined.
#[test]
#[should_panic(expected = "it does no work, and keeps its bond")]
fn a_node_that_is_dead_for_longer_than_the_tolerance_pays_though_an_outage_came_first() {
    assert_is_fined(&silence::unheard_after_an_outage());
}

/// A member that gives up ends its triple's job at once, before the others have waited long enough to speak.
#[test]
#[should_panic(expected = "the next triple holds the saboteur")]
fn a_saboteur_among_four_cannot_pass_its_blame_by_giving_up() {
    let (mut stage, run, [saboteur, victim, _]) = scheduling::held_triple();
    stage.block(vec![stage.says(FIRST, node(saboteur), Says::Failed(run, Failure::Spoilt(nodes([victim]))))]);
    stage.until(|ledger| ledger.job(run).is_none());
    let next = next_job(&mut stage, is_run).job.crew.members;
    assert!(!next.contains(node(saboteur)), "the next triple holds the saboteur");
}

/// One triple in ten is sound, and each that is not takes a second to show it.
#[test]
#[should_panic(expected = "triples fail in a row")]
fn the_one_sound_triple_among_five_is_found_in_time_whichever_two_hold_up_the_others() {
    for saboteurs in nodes(0..5).subsets(2) {
        let failed = scheduling::triples_held_up_by(saboteurs);
        assert!(failed <= 3, "{failed} triples fail in a row");
    }
}

/// A tape that only five have made has two openings to spare, and both are gone before a triple rests.
#[test]
#[should_panic(expected = "three nodes do not finish")]
fn three_nodes_trade_again_after_failed_proofs_on_a_tape_that_only_five_made() {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (60, 60));
    stage.up = nodes(0..5);
    stage = stage.open();
    stage.slots(2);
    (stage.up, stage.spoilers) = (nodes(0..3), nodes([0]));
    stage.slots(10);
    stage.spoilers = NodeSet::EMPTY;
    stage.slots(45);
    assert!(stage.ledger.hidden_state().slot.is_some_and(|slot| slot.0 > 12), "three nodes do not finish");
}

/// Node 0 passes each trial, and spoils just the proofs that open the balances.
#[test]
#[should_panic(expected = "three nodes do not finish")]
fn three_nodes_trade_again_after_one_of_them_has_spoilt_only_first_proofs() {
    let mut stage = well_stocked();
    while stage.ledger.next_seal().0 < 70 {
        let balances = stage.ledger.hidden_state().tape;
        let opens_balances = |work: &OpenJob| {
            work.permit.is_some() && work.attempt.as_ref().is_some_and(|it| it.parent.tape == balances)
        };
        stage.spoilers = if stage.ledger.jobs().any(opens_balances) { nodes([0]) } else { NodeSet::EMPTY };
        stage.step();
    }
    assert_trades_again(stage, |stage| stage.slots(45));
}

/// Each of their four triples wastes an opening, and none has to rest before all are gone.
#[test]
#[should_panic(expected = "three nodes do not finish")]
fn four_nodes_trade_again_after_the_proofs_of_all_their_triples_have_failed() {
    let mut stage = well_stocked();
    (stage.up, stage.spoilers) = (nodes(0..4), nodes([0, 1]));
    stage.slots(10);
    assert_trades_again(stage, |stage| stage.slots(45));
}

/// The opening is kept for a slot, for as long as there is stock for one.
#[test]
#[should_panic(expected = "the last result is not proved")]
fn a_triple_proves_the_last_result_after_its_rest_though_one_opening_is_left_to_spare() {
    assert_eq!(one_opening_to_spare().ledger.backlog(), 0, "the last result is not proved");
}

/// This is what the bound on waiting inquiries costs.
#[test]
#[should_panic(expected = "this lie goes free")]
fn a_second_alarm_gets_its_inquiry_however_long_the_failed_jobs_are() {
    assert!(proposals::alarms_beyond_the_bytes()[1], "this lie goes free");
}

/// The new epoch takes over during the outage, and the old one's stock goes with its keys.
#[test]
#[should_panic(expected = "the old epoch's stock is lost")]
fn three_nodes_use_the_whole_stock_after_an_outage_that_began_in_a_rotation() {
    let mut stage = Stage::opened();
    stage.block(vec![stage.instruct(qm_protocol::Command::NewEpoch(Vec::new()), &[])]);
    stage.until(|ledger| ledger.latest_epoch().committee.is_some());
    stage.up = NodeSet::EMPTY;
    stage.slots(20);
    stage.up = nodes(0..3);
    stage.slots(1);
    assert!(stage.ledger.usable_stock().slots() >= 7, "the old epoch's stock is lost");
}
