//! What `safety` refuses a scheduler, one rule at a time. Each refusal stands beside a proposal that is admitted.

use std::time::Duration;

use qm_ledger::Proposal::{self, Accept, Attempt, End, Inquire, Join, MakeSheet, MakeTape, Prove, Refuse};
use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_mpc::{Crew, JobId, Mode};
use qm_primitives::{Digest, NodeSet};
use qm_proof::Roots;
use qm_protocol::{Command, Failure, Job, Product, Receipt, Refusal, Says};

use crate::*;

const ALL: NodeSet = NodeSet::ALL;

fn robust(members: NodeSet) -> Crew {
    Crew { members, mode: Mode::Vouched }
}

/// A venue whose stock was made by `makers`, with this many slots sealed and nothing done about them.
fn unscheduled(makers: NodeSet, sealed: u64) -> Stage {
    let mut stage = Stage::new(|it| (it.terms.deadline_slots, it.terms.backlog_slots) = (100, 3));
    stage.up = makers;
    let mut stage = stage.open();
    (stage.is_scheduled, stage.up) = (false, ALL);
    stage.slots(sealed);
    stage
}

fn tape(stage: &Stage) -> JobId {
    stage.ledger.tapes(FIRST).next().unwrap().id
}

#[track_caller]
fn admits_only(stage: &mut Stage, good: Proposal, bad: &[Proposal]) -> JobId {
    bad.iter().for_each(|&bad| assert!(stage.propose(bad).is_err(), "{bad:?}"));
    assert_eq!(stage.propose(good), Ok(()));
    stage.ledger.jobs().last().map_or(JobId(0), |work| work.job.id)
}

/// Runs the next slot that is waiting, to its result.
fn run(stage: &mut Stage, crew: Crew) {
    let slot = stage.ledger.waiting().next().unwrap().slot;
    stage.propose(Attempt(slot, crew, tape(stage))).unwrap();
    stage.step();
}

/// The whole crew asks for the job's permit. Says whether it was given.
fn ask(stage: &mut Stage, job: JobId) -> bool {
    let crew = stage.ledger.job(job).unwrap().job.crew.members;
    stage.block(crew.iter().map(|node| stage.says(FIRST, node, Says::AskPermit(job, Digest::default()))).collect());
    stage.ledger.job(job).is_some_and(|work| work.permit.is_some())
}

/// Opens a job, gets its permit and ends it. Says whether it was guarded.
fn waste_an_opening(stage: &mut Stage, proposal: Proposal) -> bool {
    let job = admits_only(stage, proposal, &[]);
    assert!(ask(stage, job));
    stage.propose(End(job)).unwrap();
    stage.ledger.failed_job(job).unwrap().work.guarded
}

#[test]
fn an_attempt_is_for_the_first_slot_that_waits_on_an_unused_tape_by_five_or_by_three_that_can_prove() {
    let mut stage = unscheduled(nodes(0..5), 2);
    let (first, sheet) = (tape(&stage), stage.ledger.sheet_of(Slot(0)).unwrap().id);
    let bad = [
        Attempt(Slot(1), robust(ALL), first),
        Refuse(Slot(1), Refusal::Deadline),
        Attempt(Slot(0), robust(ALL), sheet),
        Attempt(Slot(0), robust(nodes(0..4)), first),
        Attempt(Slot(0), Crew::whole(nodes(0..2)), first),
        Attempt(Slot(0), Crew::whole(nodes(0..4)), first),
        Attempt(Slot(0), Crew::whole(nodes([0, 1, 6])), first),
    ];
    let job = admits_only(&mut stage, Attempt(Slot(0), robust(nodes(2..7)), first), &bad);
    admits_only(&mut stage, End(job), &[Refuse(Slot(0), Refusal::Deadline), Accept(job), End(JobId(1 << 20))]);
    let second = Attempt(Slot(0), Crew::whole(nodes(0..3)), tape(&stage));
    admits_only(&mut stage, second, &[Attempt(Slot(0), robust(ALL), first)]);
}

#[test]
fn no_attempt_is_made_without_three_receipts_or_by_a_node_that_has_lost_its_seat() {
    let mut stage = unscheduled(ALL, 0);
    stage.up = nodes(0..2);
    stage.slots(1);
    let attempt = Attempt(Slot(0), robust(ALL), tape(&stage));
    admits_only(&mut stage, Refuse(Slot(0), Refusal::TooFewNodes), &[attempt]);

    stage.up = ALL;
    stage.slots(1);
    let evidence = crate::evidence::equivocation(&stage, 6);
    accept(&mut stage, evidence);
    let [with, without] = [ALL, nodes(0..6)].map(|crew| Attempt(Slot(1), robust(crew), tape(&stage)));
    admits_only(&mut stage, without, &[with, MakeTape(FIRST, ALL)]);
}

#[test]
fn a_robust_crew_runs_one_slot_ahead_and_only_behind_another() {
    let mut stage = unscheduled(ALL, 3);
    stage.propose(Attempt(Slot(0), robust(ALL), tape(&stage))).unwrap();
    let [good, bad] = [robust(ALL), Crew::whole(nodes(0..3))].map(|crew| Attempt(Slot(1), crew, tape(&stage)));
    admits_only(&mut stage, good, &[bad]);
    assert!(stage.propose(Attempt(Slot(2), robust(ALL), tape(&stage))).is_err());
}

#[test]
fn a_triple_runs_one_slot_ahead_and_only_behind_itself() {
    let (mut stage, triple) = (unscheduled(ALL, 3), Crew::whole(nodes(0..3)));
    stage.propose(Attempt(Slot(0), triple, tape(&stage))).unwrap();
    let [good, other, larger] =
        [triple, Crew::whole(nodes(1..4)), robust(ALL)].map(|it| Attempt(Slot(1), it, tape(&stage)));
    admits_only(&mut stage, good, &[other, larger]);
    assert!(stage.propose(Attempt(Slot(2), triple, tape(&stage))).is_err());
}

#[test]
fn only_the_triple_that_made_a_candidate_runs_on_it_and_three_ahead_at_most() {
    let (mut stage, triple) = (unscheduled(ALL, 5), Crew::whole(nodes(0..3)));
    stage.hold = |job| is_proof(&job.task);
    stage.propose(Attempt(Slot(0), triple, tape(&stage))).unwrap();
    for slot in (1..4).map(Slot) {
        stage.step();
        let [good, other, larger] =
            [triple, Crew::whole(nodes(1..4)), robust(ALL)].map(|it| Attempt(slot, it, tape(&stage)));
        admits_only(&mut stage, good, &[other, larger]);
    }
    stage.step();
    assert!(stage.propose(Attempt(Slot(4), triple, tape(&stage))).is_err());
}

#[test]
fn no_attempt_is_made_while_too_many_results_lack_proofs_counting_those_to_come() {
    let mut stage = unscheduled(ALL, 5);
    (0..3).for_each(|_| run(&mut stage, robust(ALL)));
    stage.propose(Attempt(Slot(3), robust(ALL), tape(&stage))).unwrap();
    assert!(stage.propose(Attempt(Slot(4), robust(ALL), tape(&stage))).is_err());
}

#[test]
fn preprocessing_takes_five_and_a_join_three_that_have_committed() {
    let mut stage = unscheduled(nodes(0..5), 1);
    admits_only(&mut stage, MakeTape(FIRST, nodes(0..5)), &[MakeTape(FIRST, nodes(0..4)), MakeTape(Epoch(1), ALL)]);
    admits_only(&mut stage, MakeSheet(Slot(9), nodes(0..5)), &[MakeSheet(Slot(9), nodes(0..4))]);
    let item = tape(&stage);
    admits_only(&mut stage, Join(item, nodes(2..7)), &[Join(item, nodes(0..5)), Join(item, nodes([0, 1, 2, 6]))]);
    assert!(stage.propose(Join(item, ALL)).is_err(), "two joins at once would give two sets of commitments");
}

#[test]
fn a_proof_is_of_a_final_result_by_three_that_have_committed_and_one_at_a_time() {
    let mut stage = unscheduled(nodes(0..5), 2);
    run(&mut stage, robust(ALL));
    let bad = [Prove(Slot(1), nodes(0..3)), Prove(Slot(0), nodes(0..4)), Prove(Slot(0), nodes([0, 1, 6]))];
    admits_only(&mut stage, Prove(Slot(0), nodes(0..3)), &bad);
    assert!(stage.propose(Prove(Slot(0), nodes(1..4))).is_err());
    stage.slots(1);
    assert!(stage.ledger.slot(Slot(0)).unwrap().proof.is_some() && stage.propose(Prove(Slot(0), nodes(0..3))).is_err());
}

#[test]
fn an_inquiry_takes_five_and_a_job_that_was_spoilt() {
    let mut stage = unscheduled(ALL, 1);
    let attempt = Attempt(Slot(0), robust(ALL), tape(&stage));
    let job = admits_only(&mut stage, attempt, &[]);
    stage.propose(End(job)).unwrap();
    assert!(stage.propose(Inquire(job, ALL)).is_err());
    let spoilt = stage.says(FIRST, node(0), Says::Failed(job, Failure::Spoilt(nodes([1]))));
    accept(&mut stage, spoilt);
    admits_only(&mut stage, Inquire(job, nodes(0..5)), &[Inquire(job, nodes(0..4))]);
    assert!(stage.propose(Inquire(job, ALL)).is_err());
}

/// Two results that share a tape, which has this many of its nine openings left. Its reserve is four: two proofs, and
/// two for corrupt nodes.
fn two_results_on_a_tape_with(left: u8) -> (Stage, JobId) {
    let mut stage = unscheduled(ALL, 3);
    let shared = tape(&stage);
    (0..2).for_each(|_| run(&mut stage, robust(ALL)));
    for _ in left..8 {
        assert!(!waste_an_opening(&mut stage, Prove(Slot(0), nodes(0..3))));
    }
    assert_eq!(stage.ledger.stock_item(shared).unwrap().openings, 9 - left);
    (stage, shared)
}

#[test]
fn the_last_openings_of_a_commitment_go_one_at_a_time() {
    for (left, second_is_permitted) in [(7, true), (6, false)] {
        let (mut stage, _) = two_results_on_a_tape_with(left);
        let [first, second] = [0, 1].map(|slot| admits_only(&mut stage, Prove(Slot(slot), nodes(0..3)), &[]));
        assert!(ask(&mut stage, first));
        assert_eq!(ask(&mut stage, second), second_is_permitted);
        assert!(stage.ledger.job(second).is_some(), "it waits for its turn");
    }
}

#[test]
fn a_job_that_was_opened_with_slack_gets_no_permit_once_that_is_gone() {
    let (mut stage, shared) = two_results_on_a_tape_with(5);
    let unguarded = admits_only(&mut stage, Prove(Slot(1), nodes(0..3)), &[]);
    assert!(!waste_an_opening(&mut stage, Prove(Slot(0), nodes(0..3))));
    assert!(!ask(&mut stage, unguarded));
    assert!(stage.ledger.job(unguarded).is_none());
    assert_eq!(stage.ledger.stock_item(shared).unwrap().openings, 5);
}

#[test]
fn a_reserve_goes_only_to_guarded_jobs_and_to_none_while_one_awaits_its_salvage() {
    let (mut stage, shared) = two_results_on_a_tape_with(4);
    let other = admits_only(&mut stage, Prove(Slot(1), nodes(0..3)), &[]);
    assert!(waste_an_opening(&mut stage, Prove(Slot(0), nodes(0..3))));
    assert!(!ask(&mut stage, other));
    assert!([0, 1].iter().all(|&slot| stage.propose(Prove(Slot(slot), nodes(0..3))).is_err()));
    assert_eq!(stage.ledger.stock_item(shared).unwrap().openings, 6);
}

#[test]
fn a_candidate_never_touches_a_reserve() {
    let mut stage = unscheduled(ALL, 2);
    run(&mut stage, robust(ALL));
    (0..4).for_each(|_| assert!(!waste_an_opening(&mut stage, Prove(Slot(0), nodes(0..3)))));
    let [good, bad] = [robust(ALL), Crew::whole(nodes(0..3))].map(|crew| Attempt(Slot(1), crew, tape(&stage)));
    admits_only(&mut stage, good, &[bad]);
}

#[test]
fn a_join_keeps_an_opening_for_each_member_that_has_yet_to_join() {
    let mut stage = unscheduled(nodes(0..5), 1);
    let item = tape(&stage);
    let guarded = [(); 3].map(|()| waste_an_opening(&mut stage, Join(item, ALL)));
    assert_eq!(guarded, [false, false, true]);
    assert!(stage.propose(Join(item, ALL)).is_err(), "it awaits its salvage");
}

/// These members say the same of a job.
fn say(stage: &mut Stage, members: NodeSet, says: &Says) {
    let block = members.iter().map(|node| stage.says(FIRST, node, says.clone())).collect();
    assert_eq!(stage.block(block).rejected, []);
}

#[test]
fn a_proof_that_is_recorded_frees_its_place_in_the_reserve() {
    let (mut stage, _) = two_results_on_a_tape_with(5);
    stage.propose(Prove(Slot(0), nodes(0..3))).unwrap();
    stage.until(|ledger| ledger.slot(Slot(0)).unwrap().proof.is_some());
    let guarded = [(); 2].map(|()| waste_an_opening(&mut stage, Prove(Slot(1), nodes(0..3))));
    assert_eq!(guarded, [false, true]);
}

#[test]
fn a_candidates_proof_is_never_guarded_as_nobody_could_wait_for_its_salvage() {
    let mut stage = unscheduled(ALL, 2);
    run(&mut stage, robust(ALL));
    stage.propose(Attempt(Slot(1), Crew::whole(nodes(0..3)), tape(&stage))).unwrap();
    stage.hold = |_| true;
    (0..4).for_each(|_| assert!(!waste_an_opening(&mut stage, Prove(Slot(0), nodes(0..3)))));
    stage.hold = |job| is_proof(&job.task);
    let proof = next_job(&mut stage, is_proof);
    assert!(!proof.guarded && !ask(&mut stage, proof.job.id));
}

#[test]
fn a_join_leaves_an_opening_for_each_proof() {
    let mut stage = Stage::new(|it| it.proof.openings = 3);
    stage.up = nodes(0..5);
    let mut stage = stage.open();
    stage.is_scheduled = false;
    let sheet = stage.ledger.sheet_of(Slot(0)).unwrap().id;
    let for_its_two_proofs = Join(tape(&stage), ALL);
    admits_only(&mut stage, Join(sheet, ALL), &[for_its_two_proofs]);
}

#[test]
fn a_join_keeps_the_words_and_the_earlier_commitments() {
    let mut stage = unscheduled(nodes(0..5), 1);
    let item = tape(&stage);
    let job = admits_only(&mut stage, Join(item, ALL), &[]);
    assert!(ask(&mut stage, job));
    let Product::Stock { words, roots, proof } = stage.product(stage.ledger.job(job).unwrap()) else { unreachable!() };
    let done = |words, roots| stage.says(FIRST, node(0), Says::Done(job, Product::Stock { words, roots, proof }));
    assert!(is_invalid(&stage, &done(Digest::default(), roots.clone())));
    assert!(is_invalid(&stage, &done(words, Roots::placeholder(Digest::default(), ALL))));
    assert_eq!(stage.ledger.check(&done(words, roots)), Ok(()));
}

#[test]
fn a_slot_keeps_the_sheet_that_was_made_first() {
    let mut stage = unscheduled(ALL, 1);
    stage.propose(MakeSheet(Slot(3), ALL)).unwrap();
    stage.slots(1);
    assert_eq!(stage.ledger.stock().filter(|item| item.sheet_of == Some(Slot(3))).count(), 1);
}

#[test]
fn a_rerun_gives_the_words_back_and_a_salvage_that_lacks_them_asks_for_one() {
    let (mut stage, _) = two_results_on_a_tape_with(4);
    stage.hold = |job| !matches!(job.task, Task::Rerun(_));
    let prove = Prove(Slot(0), nodes(0..3));
    assert!(waste_an_opening(&mut stage, prove));
    let failed = stage.ledger.failed_jobs().find(|failed| failed.awaits_salvage()).unwrap().work.job.id;
    for (failure, wants_rerun) in [(Failure::Unable, false), (Failure::WordsLost, true)] {
        let inquiry = admits_only(&mut stage, Inquire(failed, ALL), &[]);
        say(&mut stage, nodes([3]), &Says::Failed(inquiry, failure));
        stage.propose(End(inquiry)).unwrap();
        assert_eq!(stage.propose(prove).is_ok(), wants_rerun);
    }
    stage.until(|ledger| ledger.jobs().next().is_none());
    assert!(stage.propose(prove).is_err(), "the words are back, and the proof is left to its salvage");

    let inquiry = admits_only(&mut stage, Inquire(failed, ALL), &[]);
    say(&mut stage, ALL, &Says::Done(inquiry, Product::Nothing));
    assert!(stage.ledger.failed_job(failed).unwrap().awaits_salvage(), "only a proof ends a salvage");
}

#[test]
fn only_a_proof_or_a_run_from_a_known_state_is_played_again_sixteen_at_most_and_each_32_times() {
    let mut stage = unscheduled(ALL, 3);
    stage.hold = |job| !is_run(&job.task);
    run(&mut stage, robust(ALL));
    let spoil = |stage: &mut Stage, proposal| {
        let job = admits_only(stage, proposal, &[]);
        stage.propose(End(job)).unwrap();
        let failed = stage.ledger.failed_job(job).unwrap();
        assert!(!failed.is_suspect(), "nobody has said anything of it");
        assert_eq!(failed.is_void(), matches!(proposal, MakeTape(..)));
        say(stage, nodes([0]), &Says::Failed(job, Failure::Spoilt(nodes([1]))));
        (job, stage.ledger.failed_job(job).unwrap().inquiries_left > 0)
    };
    stage.hold = |_| true;
    let robust_run = |stage: &Stage, slot| Attempt(Slot(slot), robust(ALL), tape(stage));
    let first = robust_run(&stage, 1);
    assert!(spoil(&mut stage, first).1);
    stage.propose(robust_run(&stage, 1)).unwrap();
    for proposal in [robust_run(&stage, 2), MakeTape(FIRST, ALL), MakeSheet(Slot(9), ALL)] {
        assert!(!spoil(&mut stage, proposal).1, "{proposal:?}");
    }
    let proofs = [(); 16].map(|()| spoil(&mut stage, Prove(Slot(0), nodes(0..3))));
    assert_eq!(proofs.iter().position(|&(_, is_played_again)| !is_played_again), Some(15), "the run is one of them");

    let tries = std::iter::from_fn(|| {
        stage.propose(Inquire(proofs[0].0, ALL)).ok()?;
        stage.propose(End(stage.ledger.jobs().last()?.job.id)).ok()
    });
    assert_eq!(tries.take(100).count(), 32);
}

#[test]
fn an_inquiry_runs_its_course_whoever_is_convicted_meanwhile() {
    let mut stage = unscheduled(ALL, 1);
    stage.hold = |_| true;
    let attempt = Attempt(Slot(0), Crew::whole(nodes(0..3)), tape(&stage));
    let job = admits_only(&mut stage, attempt, &[]);
    say(&mut stage, nodes([0]), &Says::Failed(job, Failure::Spoilt(nodes([1]))));
    stage.propose(End(job)).unwrap();
    let inquiry = admits_only(&mut stage, Inquire(job, ALL), &[]);
    let equivocation = crate::evidence::equivocation(&stage, 2);
    accept(&mut stage, equivocation);
    stage.step();
    assert!(stage.ledger.job(inquiry).is_some(), "that member may only be covering for the liar");
    let evidence = crate::evidence::wrong_share(&stage, job, [0, 3, 4, 5, 6].map(|seat| (seat, 7)), (1, 8));
    accept(&mut stage, evidence);
    stage.step();
    assert!(stage.ledger.job(inquiry).is_some(), "so may one that signs a wrong share in an earlier round of that job");
    say(&mut stage, nodes([0, 3, 4, 5, 6]), &Says::Done(inquiry, Product::Nothing));
    stage.propose(Accept(inquiry)).unwrap();
    assert!(stage.ledger.job(inquiry).is_none() && stage.propose(Inquire(job, nodes([0, 3, 4, 5, 6]))).is_err());
}

#[test]
fn false_alarms_use_up_no_other_nodes_inquiries_and_no_report_opens_a_search_twice() {
    let mut stage = unscheduled(ALL, 1);
    stage.hold = |job| !is_run(&job.task);
    run(&mut stage, robust(ALL));
    stage.hold = |_| true;
    let spoilt = |job| Says::Failed(job, Failure::Spoilt(ALL));
    let jobs = [(); 17].map(|()| {
        let job = admits_only(&mut stage, Prove(Slot(0), nodes(0..3)), &[]);
        say(&mut stage, nodes([0]), &spoilt(job));
        stage.propose(End(job)).unwrap();
        job
    });
    assert!(stage.propose(Inquire(jobs[16], ALL)).is_err());
    say(&mut stage, nodes([1]), &spoilt(jobs[16]));
    let inquiry = admits_only(&mut stage, Inquire(jobs[16], ALL), &[]);
    say(&mut stage, ALL, &Says::Done(inquiry, Product::Nothing));
    say(&mut stage, nodes([2]), &spoilt(jobs[16]));
    assert!(stage.propose(Inquire(jobs[16], ALL)).is_err());
}

/// Node 2 spoils each of a triple's runs, at no cost, by a header for another transcript. Then it lies in one.
#[test]
fn every_run_that_honest_nodes_find_spoilt_is_played_again() {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (30, 30)).open();
    stage.up = nodes(0..3);
    stage.hold = |job| is_run(&job.task);
    for _ in 0..28 {
        let job = next_job(&mut stage, is_run).job.id;
        let spoilt = |seat| stage.says(FIRST, node(seat), Says::Failed(job, Failure::Spoilt(nodes([2]))));
        stage.block(vec![spoilt(0), spoilt(1)]);
        assert!(stage.ledger.failed_job(job).unwrap().inquiries_left > 0, "a lie in it would go free");
    }
}

/// Nodes 0 to 2 are alone, and this many of their runs fail with no alarm.
pub fn stall_runs(stage: &mut Stage, count: usize) -> Vec<JobId> {
    stage.up = nodes(0..3);
    stage.hold = |job| is_run(&job.task);
    let stall = |_| {
        let job = next_job(stage, is_run).job.id;
        stage.propose(End(job)).unwrap();
        job
    };
    (0..count).map(stall).collect()
}

#[test]
fn runs_of_triples_that_only_stalled_are_played_again_twice_at_most_and_wait_for_ten_minutes_and_their_turn() {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (12, 12)).open();
    let awaiting =
        |stage: &Stage| Vec::from_iter(stage.ledger.failed_jobs().map(|it| it.inquiries_left).filter(|&it| it > 0));
    stall_runs(&mut stage, 10);
    stage.senders = 0;
    stage.slots(690);
    assert_eq!(awaiting(&stage), [2; 11], "one more was cut short");
    stage.slots(40);
    assert_eq!(stage.ledger.failed_jobs().count(), 0);
}

/// A triple's runs stall, proofs fall behind, and each node reports sixteen of those spoilt. The stage's
/// makers send nothing, so it takes 70,000 traders to fill a table as 40,000 and 120 makers do.
#[test]
fn failed_jobs_make_no_checkpoint_longer_than_a_message() {
    let mut stage = Stage::new(|it| {
        it.shape = qm_matching::Shape::for_peak(70_000, 3, 2, 2).unwrap();
        (it.terms.opening_stock_slots, it.terms.stock_slots) = (120, 120);
    })
    .open();
    stage.senders = 70_000;
    stall_runs(&mut stage, 64);
    stage.up = NodeSet::ALL;
    stage.hold = |job| matches!(job.task, Task::Prove(_) | Task::Inquire(_));
    let mut alarms = [0; 7];
    for _ in 0..150 {
        stage.snapshots.clear();
        let job = next_job(&mut stage, is_proof).job;
        stage.propose(End(job.id)).unwrap();
        let reporter = job.crew.members.iter().min_by_key(|node| alarms[node.index()]).unwrap();
        alarms[reporter.index()] += 1;
        stage.block(vec![stage.says(FIRST, reporter, Says::Failed(job.id, Failure::Spoilt(job.crew.members)))]);
    }
    stage.snapshots.clear();
    while stage.snapshots.is_empty() {
        stage.step();
    }
    let bytes = stage.snapshots[0].state.bytes();
    assert!(bytes < qm_protocol::LONGEST_MESSAGE_BYTES, "nobody could be sent this checkpoint: {} MB", bytes >> 20);

    let awaiting = Vec::from_iter(stage.ledger.failed_jobs().filter(|it| it.inquiries_left > 0));
    assert!(awaiting.iter().map(|it| borsh::object_length(it).unwrap()).sum::<usize>() >= 128 << 20);
}

/// Whether a node's first two alarms get their inquiries, once the others' have used up the bytes.
pub fn alarms_beyond_the_bytes() -> [bool; 2] {
    let mut stage = Stage::new(|it| it.shape = qm_matching::Shape::for_peak(160_000, 3, 2, 2).unwrap()).open();
    stage.senders = 160_000;
    stage.hold = |job| matches!(job.task, Task::Prove(_) | Task::Inquire(_));
    let (quiet, mut alarms, mut answers) = (node(0), [0; 7], Vec::new());
    for _ in 0..200 {
        stage.snapshots.clear();
        let job = next_job(&mut stage, is_proof).job;
        stage.propose(End(job.id)).unwrap();
        let awaiting = stage.ledger.failed_jobs().filter(|it| it.inquiries_left > 0);
        let is_full = awaiting.map(|it| borsh::object_length(it).unwrap()).sum::<usize>() >= 128 << 20;
        let speakers = if is_full { job.crew.members } else { job.crew.members - quiet.into() };
        let reporter = speakers.iter().min_by_key(|&node| (node != quiet, alarms[node.index()])).unwrap();
        alarms[reporter.index()] += 1;
        stage.block(vec![stage.says(FIRST, reporter, Says::Failed(job.id, Failure::Spoilt(job.crew.members)))]);
        answers.extend((reporter == quiet).then(|| stage.ledger.failed_job(job.id).unwrap().inquiries_left > 0));
        if answers.len() == 2 {
            break;
        }
    }
    answers.try_into().expect("it was in two crews")
}

#[test]
fn a_node_with_no_alarm_waiting_is_heard_though_the_others_have_used_up_the_bytes() {
    assert_eq!(alarms_beyond_the_bytes(), [true, false]);
}

/// No inquiry finishes, as none does into a false alarm.
#[test]
fn false_alarms_do_not_keep_a_stalled_run_waiting_until_it_is_forgotten() {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (12, 12)).open();
    let jobs = stall_runs(&mut stage, 9);
    for &job in &jobs[..8] {
        say(&mut stage, nodes([2]), &Says::Failed(job, Failure::Spoilt(ALL)));
    }
    (stage.up, stage.senders) = (ALL, 0);
    stage.hold = |job| matches!(job.task, Task::Inquire(_));
    stage.slots(100);
    assert!(stage.ledger.failed_job(jobs[8]).unwrap().inquiries_left < 2);
}

#[test]
fn a_run_reads_the_packets_of_its_roster_and_none_below_the_floor() {
    for (senders, served) in [(8, 6), (1, 0)] {
        let mut stage = unscheduled(ALL, 0);
        stage.senders = senders;
        stage.slots(1);
        let attempt = Attempt(Slot(0), robust(ALL), tape(&stage));
        let job = admits_only(&mut stage, attempt, &[]);
        assert_eq!(stage.ledger.job(job).unwrap().attempt.as_ref().unwrap().served_packets().count(), served);
    }
}

#[test]
fn each_result_deals_the_accounts_anew_and_a_vote_waits_for_the_result_that_it_follows() {
    let mut stage = unscheduled(ALL, 2);
    let opening = stage.ledger.hidden_state().seating.clone();
    let jobs = [0, 1].map(|slot| {
        let attempt = Attempt(Slot(slot), robust(ALL), tape(&stage));
        admits_only(&mut stage, attempt, &[])
    });
    assert_eq!(jobs.map(|job| stage.ledger.is_early_for(job)), [false, true]);
    stage.step();
    assert_ne!(stage.ledger.hidden_state().seating, opening);
}

#[test]
fn three_receipts_may_seal_a_slot_before_the_ledgers_clock_has_closed_it() {
    let stage = Stage::opened();
    assert_eq!(stage.ledger.check(&stage.seal(Slot(0), nodes(0..3))), Ok(()));
    let receipt = Receipt { epoch: Epoch(1), ..stage.receipt(Slot(0), node(0)).receipt.body };
    let signed = stage.operator(FIRST, node(0)).identity.sign(&stage.venue.id, receipt);
    assert!(matches!(stage.ledger.check_receipt(&signed), Err(Rejection::Early(_))));
}

/// A triple runs three slots from this one on. The second is proved, and then the proof of the first fails.
fn fail_three_candidates(stage: &mut Stage, first: Slot) {
    stage.hold = |job| is_proof(&job.task);
    (0..3).for_each(|_| run(stage, Crew::whole(nodes(0..3))));
    let [failing, proved] = [first, first.next()]
        .map(|slot| stage.ledger.jobs().find(|work| work.job.task == Task::Prove(slot)).unwrap().clone());
    assert!(ask(stage, proved.job.id));
    let done = Says::Done(proved.job.id, stage.product(&proved));
    say(stage, nodes(0..3), &done);
    stage.propose(End(failing.job.id)).unwrap();
}

#[test]
fn a_failed_candidate_takes_the_jobs_of_those_after_it_and_no_other() {
    let mut stage = unscheduled(ALL, 4);
    run(&mut stage, robust(ALL));
    let of_a_result = admits_only(&mut stage, Prove(Slot(0), nodes(4..7)), &[]);
    fail_three_candidates(&mut stage, Slot(1));
    assert_eq!(Vec::from_iter(stage.ledger.jobs().map(|work| work.job.id)), [of_a_result]);
}

/// Seven of the sheet's openings are left, and three are its reserve.
#[test]
fn a_failed_candidate_takes_the_proofs_after_it_whose_sheets_then_keep_an_opening_for_another() {
    let mut stage = unscheduled(ALL, 3);
    fail_three_candidates(&mut stage, Slot(0));
    stage.propose(Refuse(Slot(0), Refusal::Deadline)).unwrap();
    let wasted = std::iter::from_fn(|| {
        stage.propose(Attempt(Slot(1), Crew::whole(nodes(0..3)), tape(&stage))).ok()?;
        stage.step();
        let proof = stage.ledger.jobs().last()?.job.id;
        ask(&mut stage, proof).then(|| stage.propose(End(proof)).unwrap())
    });
    assert_eq!(wasted.count(), 4);
}

#[test]
fn fewer_may_seal_it_from_the_very_moment_of_its_close() {
    let mut stage = Stage::opened();
    let (close, seal) = (stage.ledger.schedule().unwrap().close(Slot(0)), stage.seal(Slot(0), nodes(0..2)));
    stage.now = close - Duration::from_micros(1);
    stage.block(Vec::new());
    assert!(is_early(&stage, &seal));
    stage.now = close;
    accept(&mut stage, seal);
}

#[test]
fn preprocessing_is_dropped_just_when_the_last_slot_that_it_could_serve_has_its_verdict() {
    let mut stage = Stage::opened();
    let rotate = stage.instruct(Command::NewEpoch(Vec::new()), &[]);
    accept(&mut stage, rotate);
    stage.until(|ledger| ledger.latest_epoch().first_slot() == Some(ledger.next_verdict().next()));
    stage.is_scheduled = false;
    stage.hold = |_| true;
    let last = stage.ledger.next_verdict();
    let makings = [MakeTape(FIRST, ALL), MakeSheet(last, ALL)].map(|making| admits_only(&mut stage, making, &[]));
    let kept = |stage: &Stage| {
        let ledger = &stage.ledger;
        (makings.map(|job| ledger.job(job).is_some()), ledger.tapes(FIRST).count() > 0, ledger.sheet_of(last).is_some())
    };
    stage.until(|ledger| ledger.next_seal() > last);
    assert_eq!(kept(&stage), ([true; 2], true, true));
    stage.propose(Refuse(last, Refusal::Deadline)).unwrap();
    stage.step();
    assert_eq!(kept(&stage), ([false; 2], false, false));
}

#[test]
fn the_venue_opens_only_with_both_its_tapes_and_its_sheets() {
    for hold in [|job: &Job| is_tape(&job.task), |job: &Job| job.task.sheet_slot().is_some()] {
        let mut stage = Stage::new(|_| {});
        stage.hold = hold;
        (0..100).for_each(|_| drop(stage.step()));
        assert!(stage.ledger.stock().count() == 8 && stage.ledger.schedule().is_none());
    }
}

/// Two of five vote wrongly, so the run ends with three true votes and no alarm.
#[test]
fn a_run_of_five_whose_votes_fall_short_is_played_again() {
    let mut stage = Stage::opened();
    stage.up = nodes(0..5);
    stage.slots(2);
    stage.hold = |job| is_run(&job.task);
    let job = next_job(&mut stage, is_run).job.id;
    stage.propose(Proposal::End(job)).unwrap();
    assert!(stage.ledger.failed_job(job).unwrap().inquiries_left > 0, "a lie in it would go free");
}
