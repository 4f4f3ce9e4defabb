//! What came about in a run, for the tests that must show that they have reached their case.

use qm_ledger::OpenJob;
use qm_primitives::SMALL_CREW;
use qm_protocol::{Epoch, Failure, Job, Task};
use qm_sim::Record;

use crate::assert_arose;

pub fn failed_jobs(record: &Record) -> impl Iterator<Item = &OpenJob> {
    record.jobs.values().filter(|it| it.failed).map(|it| &it.work)
}

/// The proofs that failed after their openings had been counted.
pub fn squandered(record: &Record) -> impl Iterator<Item = &OpenJob> {
    failed_jobs(record).filter(|work| matches!(work.job.task, Task::Prove(_)) && work.permit.is_some())
}

pub fn has_stalled(work: &OpenJob) -> bool {
    work.gave_up.values().any(|failure| matches!(failure, Failure::Stalled(_)))
}

/// Each inquiry, and the job that it plays again.
pub fn inquiries(record: &Record) -> impl Iterator<Item = (&OpenJob, &Job)> {
    record.jobs.values().filter_map(|it| match it.work.job.task {
        Task::Inquire(played) => Some((&it.work, &record.jobs[&played].work.job)),
        _ => None,
    })
}

/// The jobs that were open in this millisecond.
pub fn under_way(record: &Record, ms: u64) -> impl Iterator<Item = &Job> {
    let unended = record.jobs.values().filter(move |it| it.ended.is_none_or(|ended| record.ms(ended) > ms));
    unended.map(|it| &it.work.job).filter(move |job| record.ms(job.opened) < ms)
}

pub fn is_in_a_run(record: &Record, ms: u64) -> bool {
    under_way(record, ms).any(|job| matches!(job.task, Task::Run(_)))
}

/// The jobs in which this seat signed a false header, once for each.
pub fn lied_in(record: &Record, seat: usize) -> impl Iterator<Item = &OpenJob> {
    record.lies.iter().filter(move |lie| lie.0.index() == seat).map(|(_, job, _)| &record.jobs[job].work)
}

#[track_caller]
pub fn assert_lied_among(record: &Record, seat: usize, members: usize) {
    let arose = lied_in(record, seat).next().is_some_and(|work| work.job.crew.members.len() == members);
    assert_arose(record, arose, &format!("node {seat} tells its first lie in a crew of {members}"));
}

#[track_caller]
pub fn assert_a_run_failed_among(record: &Record, members: usize) {
    let is_such = |job: &Job| matches!(job.task, Task::Run(_)) && job.crew.members.len() == members;
    assert_arose(record, failed_jobs(record).any(|work| is_such(&work.job)), &format!("a run by {members} fails"));
}

#[track_caller]
pub fn assert_a_triple_traded(record: &Record) {
    let arose = record.runs.values().any(|(attempt, _)| attempt.crew.members.len() == SMALL_CREW);
    assert_arose(record, arose, "a triple has a result");
}

#[track_caller]
pub fn assert_the_keys_changed(record: &Record) {
    let arose = record.ledger.hidden_state().tape.is_some_and(|(epoch, _)| epoch > Epoch(0));
    assert_arose(record, arose, "the balances pass to new keys");
}
