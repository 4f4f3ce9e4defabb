//! The stock, on machines whose cores its jobs share, and in short slots.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qm_ledger::testing::{BLOCK_TIME, Stage, nodes};
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{NODES, NodeId, NodeSet};
use qm_protocol::{Failure, Job, Says, Terms};

use crate::scheduling::hold_up_and_frame;
use crate::*;

/// What a job's hops take, however fast its machines are.
const RUN_SECONDS: f64 = 0.4;
const BACKGROUND_HOPS_SECONDS: f64 = 1.8;

thread_local!(static FINISHED: RefCell<BTreeSet<JobId>> = RefCell::default());

fn with_slots_of(slot_ms: u32) -> Stage {
    Stage::new(|it| it.terms = Terms::new(slot_ms)).open()
}

/// A member's work in a job, where a healthy slot gives each node about one in all.
fn work_of(job: &Job) -> f64 {
    let among = job.crew.members.len() as f64;
    match job.task {
        Task::MakeTape(_) => 0.4 + 1.4 / among,
        Task::MakeSheet(..) => 0.05,
        Task::Prove(_) => 0.8,
        _ => 0.3,
    }
}

#[derive(Debug)]
struct Outcome {
    refused: usize,
    /// As a share of the whole stock.
    least_stock: f64,
    /// The same, of what the worst three nodes could use.
    least_for_three: f64,
    most_unproved: Duration,
    /// The makings of tapes that did not deliver, for each slot.
    wasted: f64,
}

fn allowance_of(stage: &Stage, work: &OpenJob) -> f64 {
    stage.ledger.patience(work).as_secs_f64()
        * if stage.ledger.can_spare_patience(work.job.crew.members) { 2.0 } else { 1.0 }
}

/// A background job so far. Times are in seconds.
#[derive(Default)]
struct Progress {
    share_done: f64,
    worked: [f64; NODES],
    /// The share of the last step in which each member computed.
    computing: [f64; NODES],
    told_of_labour: NodeSet,
    allowance: f64,
}

/// Plays three minutes. Each node's speed, by the second, is the work that it can do in a slot, which the jobs that are computing share
/// evenly. Every round waits for the slowest member, and members report their waits and their labour as nodes do.
fn play(slot_ms: u32, speeds_at: impl Fn(u64) -> [f64; NODES]) -> Outcome {
    let mut stage = with_slots_of(slot_ms);
    stage.hold = |job| FINISHED.with_borrow(|finished| !finished.contains(&job.id));
    let (full, end) = (stage.ledger.tapes(FIRST).count() as f64, stage.now + Duration::from_secs(180));
    let (mut jobs, mut makings) = (BTreeMap::<JobId, Progress>::new(), BTreeSet::new());
    let (mut least, mut most_unproved, step) = (full, 0, BLOCK_TIME.as_secs_f64());
    let (start, mut least_for_three) = (stage.now, full);
    while stage.now < end {
        let (speeds, unsealed) = (speeds_at(stage.now.since(start).as_secs()), stage.ledger.next_seal());
        jobs.retain(|&id, it| stage.ledger.job(id).is_some() && it.share_done < 1.0);
        let load: [f64; NODES] = std::array::from_fn(|at| jobs.values().map(|it| it.computing[at]).sum());
        let mut said = Vec::new();
        for work in stage.ledger.jobs().filter(|work| (stage.hold)(&work.job)) {
            let (Job { id, crew, .. }, age) = (&work.job, stage.now.since(work.job.opened).as_secs_f64());
            let it = jobs
                .entry(*id)
                .or_insert_with(|| Progress { allowance: allowance_of(&stage, work), ..Default::default() });
            let own_time = |node: NodeId| {
                let sharing = 1.0 + load[node.index()] - it.computing[node.index()];
                work_of(&work.job) * sharing / speeds[node.index()] * f64::from(slot_ms) / 1000.0
            };
            let times = Vec::from_iter(crew.members.iter().map(|node| (node, own_time(node))));
            let &(slowest, longest) = times.iter().max_by(|a, b| a.1.total_cmp(&b.1)).unwrap();
            let whole = if is_run(&work.job.task) { RUN_SECONDS } else { BACKGROUND_HOPS_SECONDS + longest };
            it.share_done += step / whole;
            if it.share_done >= 1.0 {
                FINISHED.with_borrow_mut(|finished| finished.insert(*id));
            }
            for &(node, time) in times.iter().filter(|_| !is_run(&work.job.task)) {
                it.computing[node.index()] = time / whole;
                it.worked[node.index()] += step * time / whole;
                let worked = it.worked[node.index()];
                let is_spent = age - worked >= it.allowance.max(2.0 * worked);
                if (is_spent || !work.gave_up.is_empty()) && !work.has_spoken(node) {
                    let awaited = NodeSet::from(slowest) - node.into();
                    said.push(stage.says(FIRST, node, Says::Failed(*id, Failure::Stalled(awaited))));
                } else if worked >= it.allowance && !it.told_of_labour.contains(node) {
                    it.told_of_labour.insert(node);
                    said.push(stage.says(FIRST, node, Says::Busy(*id)));
                }
            }
            makings.extend(is_tape(&work.job.task).then_some(*id));
        }
        if !said.is_empty() {
            stage.block(said);
            stage.now = stage.now - BLOCK_TIME;
        }
        stage.step();
        least = least.min(stage.ledger.tapes(FIRST).count() as f64);
        if stage.ledger.next_seal() > unsealed {
            least_for_three = least_for_three.min(stage.ledger.usable_stock().slots() as f64);
        }
        most_unproved = most_unproved.max(stage.ledger.backlog() as u32);
    }
    let is_wasted = |&&id: &&JobId| stage.ledger.job(id).is_none() && FINISHED.with_borrow(|it| !it.contains(&id));
    let outcome = Outcome {
        refused: stage.refusals().len(),
        least_stock: least / full,
        least_for_three: least_for_three / full,
        most_unproved: stage.venue.genesis.terms.span(most_unproved),
        wasted: makings.iter().filter(is_wasted).count() as f64 / stage.ledger.next_seal().0 as f64,
    };
    FINISHED.take();
    outcome
}

#[test]
fn short_slots_keep_their_stock_and_their_proofs_though_runs_overlap_and_jobs_last_many_slots() {
    for slot_ms in [300, 500] {
        let it = play(slot_ms, |_| [1.8; NODES]);
        assert!(it.refused == 0 && it.least_stock > 0.9 && it.wasted == 0.0, "{slot_ms} ms: {it:?}");
        assert!(it.most_unproved < Duration::from_secs(5), "{slot_ms} ms: {it:?}");
    }
}

/// Each try of a slow host wastes the makings that are then under way, so it is tried ever more seldom.
#[test]
fn one_or_two_slow_hosts_hold_up_few_makings() {
    for (slot_ms, slow) in [(350, &[0.2][..]), (1000, &[0.2]), (1000, &[0.8, 0.5])] {
        let mut speeds = [1.8; NODES];
        speeds[1..=slow.len()].copy_from_slice(slow);
        let it = play(slot_ms, |_| speeds);
        assert!(it.refused == 0 && it.least_stock > 0.85 && it.wasted < 0.09, "{slot_ms} ms, {slow:?}: {it:?}");
    }
}

/// Every so many seconds one of the hosts, of this speed, has almost no cores for so many.
fn with_hiccups(speed: f64, every: u64, lasts: u64) -> impl Fn(u64) -> [f64; NODES] {
    move |second| {
        let struck = (second % every < lasts).then_some([0, 3, 5, 0, 1, 3, 6, 2][(second / every % 8) as usize]);
        std::array::from_fn(|seat| if Some(seat) == struck { 0.1 } else { speed })
    }
}

#[test]
fn any_three_keep_their_stock_though_one_host_after_another_stalls_for_seconds() {
    for (slot_ms, every, lasts) in [(1000, 30, 4), (1000, 40, 8), (1000, 60, 12), (400, 40, 8)] {
        let it = play(slot_ms, with_hiccups(1.8, every, lasts));
        assert!(it.refused == 0 && it.least_for_three > 0.75, "{slot_ms} ms, {lasts} s in {every}: {it:?}");
    }
}

#[test]
fn any_three_keep_their_stock_beside_a_host_that_only_just_keeps_up() {
    let it = play(1000, |_| std::array::from_fn(|seat| if seat == 1 { 0.9 } else { 1.8 }));
    assert!(it.refused == 0 && it.least_for_three > 0.85, "{it:?}");
}

/// They have no time for joins, so all seven must soon be making again.
#[test]
fn any_three_keep_their_stock_though_hosts_that_stall_have_little_to_spare() {
    let it = play(1000, with_hiccups(1.3, 60, 8));
    assert!(it.refused == 0 && it.least_stock > 0.7, "{it:?}");
    assert!(it.least_for_three > 0.5, "the stock for any three runs down: {it:?}");
}

/// Members then wait only half as long, so each crew is overdue in turn, and five make the stock.
#[test]
#[should_panic(expected = "the stock for any three runs down")]
fn any_three_keep_their_stock_on_uneven_hosts_though_a_crew_has_failed() {
    let it = play(1000, |second| [1.15, 1.7, 0.9, 1.2, 1.45, if second < 25 { 0.1 } else { 1.35 }, 1.55]);
    assert!(it.refused == 0 && it.least_stock > 0.7, "this is not the known failure: {it:?}");
    assert!(it.least_for_three > 0.5, "the stock for any three runs down: {it:?}");
}

/// Their makings and proofs then outlast the usual life. To end those, and begin again, would leave no time for any.
#[test]
fn hosts_with_nothing_to_spare_keep_their_stock_though_a_crew_has_failed() {
    let it = play(1000, |second| [0.95, 0.85, 1.4, 1.1, 0.9, if second < 25 { 0.1 } else { 1.45 }, 1.4]);
    assert!(it.refused == 0 && it.least_stock > 0.6 && it.wasted < 0.09, "{it:?}");
}

#[test]
fn in_short_slots_makings_yield_to_a_queue_of_two_runs() {
    let mut stage = with_slots_of(400);
    stage.slots(3);
    stage.hold = |job| is_run(&job.task) || is_tape(&job.task);
    stage.until(|ledger| ledger.next_seal().0 == ledger.next_verdict().0 + 2);
    let queued = stage.ledger.time();
    stage.until(|ledger| ledger.next_seal().0 == ledger.next_verdict().0 + 4);
    assert!(stage.ledger.jobs().all(|work| !is_tape(&work.job.task) || work.job.opened < queued));
}

#[test]
fn in_short_slots_the_makings_that_a_fault_has_ended_begin_again_two_at_a_time() {
    let mut stage = with_slots_of(400);
    stage.hold = |job| is_tape(&job.task);
    stage.slots(8);
    stage.up = nodes(0..5);
    let by_five = |stage: &Stage| {
        let tapes = stage.ledger.jobs().filter(|work| is_tape(&work.job.task));
        Vec::from_iter(tapes.filter(|work| work.job.crew.members == nodes(0..5)).map(|work| work.job.slot))
    };
    stage.slots(5);
    assert!(stage.ledger.failed_jobs().count() >= 8 && by_five(&stage).len() >= 6, "{:?}", by_five(&stage));
    assert!(by_five(&stage).chunk_by(Slot::eq).all(|in_slot| in_slot.len() <= 2), "{:?}", by_five(&stage));
}

#[test]
fn the_usual_stock_of_short_slots_outlasts_two_nodes_that_adapt_and_frame_the_others() {
    let mut stage = with_slots_of(300);
    stage.hold = |job| Task::commits_to_stock(job.id) && job.crew.members & nodes([0, 1]) != NodeSet::EMPTY;
    assert!(stage.ledger.can_spare_patience(NodeSet::ALL));
    let least = hold_up_and_frame(&mut stage, 700);
    assert!(!stage.ledger.can_spare_patience(NodeSet::ALL));
    assert_eq!(stage.refusals(), []);
    assert!(least < 240, "the attack is too weak to test the bound: {least} tapes were always left");
}
