//! The ledger's rules, each shown on a staged venue.

#![allow(clippy::unwrap_used, reason = "these are tests")]

mod accounts;
mod attempts;
mod batches;
mod booking;
mod calls;
mod catalog;
mod ceiling;
mod chain;
mod chances;
mod checkpoints;
mod decrees;
mod depth;
mod epochs;
mod estate;
mod evidence;
mod false_proofs;
mod floor;
mod follower;
mod hostile;
mod in_force;
mod indications;
mod keeping;
mod known_issues;
mod machines;
mod measures;
mod names;
mod openings;
mod pace;
mod proofs;
mod proposals;
mod provers;
mod references;
mod reserve;
mod scheduling;
mod set_back;
mod silence;
mod spares;
mod standbys;
mod statements;
mod stock;
mod succession;
mod trials;
mod unaudited;
mod vault;

use qm_ledger::testing::Stage;
use qm_ledger::{OpenJob, Rejection};
use qm_protocol::{Epoch, Task, Transaction};

const FIRST: Epoch = Epoch(0);

/// Applies a block of one transaction, which must take effect, and only once.
fn accept(stage: &mut Stage, transaction: Transaction) {
    assert_eq!(stage.block(vec![transaction.clone()]).rejected, []);
    assert!(stage.ledger.check(&transaction).is_err());
}

fn is_invalid(stage: &Stage, transaction: &Transaction) -> bool {
    matches!(stage.ledger.check(transaction), Err(Rejection::Invalid(_)))
}

fn is_obsolete(stage: &Stage, transaction: &Transaction) -> bool {
    matches!(stage.ledger.check(transaction), Err(Rejection::Obsolete(_)))
}

fn is_early(stage: &Stage, transaction: &Transaction) -> bool {
    matches!(stage.ledger.check(transaction), Err(Rejection::Early(_)))
}

/// Takes steps until a job of some kind is open, and gives the oldest.
fn next_job(stage: &mut Stage, kind: fn(&Task) -> bool) -> OpenJob {
    stage.until(|ledger| ledger.jobs().any(|work| kind(&work.job.task)));
    stage.ledger.jobs().find(|work| kind(&work.job.task)).unwrap().clone()
}

fn is_run(task: &Task) -> bool {
    matches!(task, Task::Run(_))
}

fn is_proof(task: &Task) -> bool {
    matches!(task, Task::Prove(_))
}

fn is_tape(task: &Task) -> bool {
    matches!(task, Task::MakeTape(_))
}
