//! The most work that a large venue has under way.

use qm_ledger::testing::{Stage, node, nodes};
use qm_matching::Shape;
use qm_primitives::NodeSet;
use qm_protocol::{Failure, Says};

use crate::scheduling::hold_up_and_frame;
use crate::*;

fn with_peak(peak: u32, stock: u32) -> Stage {
    let stage = Stage::new(|it| {
        it.shape = Shape::for_peak(peak, 3, 2, peak).unwrap();
        (it.terms.opening_stock_slots, it.terms.stock_slots) = (stock, stock);
    });
    stage.open()
}

#[test]
fn a_large_venue_whose_jobs_are_all_overdue_opens_no_more_than_its_ceiling_and_then_recovers() {
    let mut stage = with_peak(4_096, 40);
    stage.hold = |job| !is_run(&job.task);
    let mut most = [0, 0];
    for _ in 0..20 {
        stage.slots(1);
        let mut reports = Vec::new();
        for work in stage.ledger.jobs().filter(|work| !is_run(&work.job.task) && work.gave_up.is_empty()) {
            let (id, members) = (work.job.id, work.job.crew.members);
            reports.extend(members.iter().map(|it| stage.says(FIRST, it, Says::Failed(id, Failure::Stalled(members)))));
        }
        stage.block(reports);
        for member in NodeSet::ALL.iter() {
            let own = stage.ledger.jobs().filter(|work| work.job.crew.members.contains(member));
            let own = Vec::from_iter(own.map(|work| &work.job.task));
            for (most, kind) in most.iter_mut().zip([is_tape, is_proof]) {
                *most = own.iter().filter(|task| kind(task)).count().max(*most);
            }
        }
    }
    assert_eq!(most, [5, 2], "the most tapes and proofs at one node");
    stage.hold = |_| false;
    stage.slots(30);
    assert_eq!((stage.refusals(), stage.ledger.tapes(FIRST).count(), stage.ledger.backlog()), (vec![], 40, 0));
}

#[test]
fn a_large_venues_proofs_go_round_a_node_that_has_its_fill() {
    let mut stage = with_peak(4_096, 8);
    stage.hold = |job| is_proof(&job.task) && job.crew.members.contains(node(6));
    stage.slots(9);
    assert_eq!(stage.ledger.backlog(), 2);
}

/// `docs/protocol.md` states this stock.
#[test]
fn a_stock_of_112_outlasts_two_nodes_that_fill_a_large_venues_ceiling() {
    let mut stage = with_peak(2_600, 112);
    stage.hold = |job| Task::commits_to_stock(job.id) && !(job.crew.members & nodes([0, 1])).is_empty();
    let least = hold_up_and_frame(&mut stage, 200);
    assert_eq!(stage.refusals(), []);
    assert!(least < 40, "the attack is too weak to test the bound: {least} tapes were always left");
}

/// Its ceiling is ten, which is the least under which jobs linger.
#[test]
fn the_usual_stock_outlasts_two_nodes_whose_makings_and_proofs_linger() {
    let least = |hold: fn(&qm_protocol::Job) -> bool| {
        let mut stage = with_peak(1_050, 120);
        stage.hold = hold;
        let least = hold_up_and_frame(&mut stage, 200);
        assert_eq!(stage.refusals(), []);
        least
    };
    least(|job| !is_run(&job.task) && !(job.crew.members & nodes([0, 1])).is_empty());
    let least = least(|job| Task::commits_to_stock(job.id) && !(job.crew.members & nodes([0, 1])).is_empty());
    assert!(least < 80, "the attack is too weak to test the bound: {least} tapes were always left");
}

#[test]
fn two_nodes_that_hold_up_a_large_venues_proofs_cost_it_no_slot() {
    let mut stage = with_peak(4_096, 8);
    stage.hold = |job| is_proof(&job.task) && !(job.crew.members & nodes([0, 1])).is_empty();
    hold_up_and_frame(&mut stage, 150);
    assert_eq!(stage.refusals(), []);
}

/// The most makings of tapes that are open at once, if none ends, once so many nodes have said that they have little room.
fn most_tapes_after_words_of(seats: usize) -> usize {
    let mut stage = with_peak(8, 40);
    for member in nodes(0..seats).iter() {
        stage.block(vec![stage.away(member, 1)]);
        let room = stage.says(FIRST, member, Says::Room(stage.ledger.height(), 0));
        accept(&mut stage, room);
    }
    stage.slots(3);
    stage.hold = |job| is_tape(&job.task);
    stage.slots(8);
    stage.ledger.jobs().filter(|work| is_tape(&work.job.task)).count()
}

#[test]
fn three_nodes_that_have_little_room_lower_the_ceiling_to_five_tapes_and_two_do_not() {
    assert_eq!([2, 3].map(most_tapes_after_words_of), [8, 5]);
}

#[test]
fn a_job_lives_longer_if_three_nodes_are_busy_and_not_if_two_say_so() {
    for (seats, life) in [(2, 9), (3, 36)] {
        let mut stage = with_peak(8, 60);
        stage.slots(1);
        stage.hold = |job| is_tape(&job.task);
        let job = next_job(&mut stage, is_tape).job;
        for member in nodes(0..seats).iter() {
            let busy = stage.says(FIRST, member, Says::Busy(job.id));
            accept(&mut stage, busy);
        }
        while stage.ledger.job(job.id).is_some() {
            let newest = stage.ledger.jobs().filter(|work| is_tape(&work.job.task)).last().unwrap().job.id;
            stage.block(nodes(0..seats).iter().map(|it| stage.says(FIRST, it, Says::Busy(newest))).collect());
            stage.step();
        }
        assert_eq!(stage.ledger.steady_time().since(job.opened).as_secs(), life);
    }
}

#[test]
fn a_young_making_outlasts_a_node_that_misses_one_seal_if_three_nodes_are_busy_and_not_if_two_say_so() {
    for (seats, outlasts) in [(2, false), (3, true)] {
        let mut stage = with_peak(8, 60);
        stage.slots(1);
        stage.hold = |job| is_tape(&job.task);
        let old = next_job(&mut stage, is_tape).job.id;
        stage.block(nodes(0..seats).iter().map(|it| stage.says(FIRST, it, Says::Busy(old))).collect());
        let said = stage.ledger.steady_time();
        let young = |ledger: &qm_ledger::Ledger| {
            ledger.jobs().find(|work| is_tape(&work.job.task) && work.job.opened > said).map(|work| work.job.id)
        };
        stage.until(|ledger| young(ledger).is_some());
        let (young, seal) = (young(&stage.ledger).unwrap(), stage.ledger.next_seal());
        stage.up = nodes(0..6);
        stage.until(|ledger| ledger.next_seal() > seal);
        assert_eq!(stage.ledger.job(young).is_some(), outlasts);
        stage.until(|ledger| ledger.next_seal() > seal.next());
        assert!(stage.ledger.job(young).is_none(), "it outlasts a second");
    }
}
