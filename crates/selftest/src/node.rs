//! Seven real nodes open the small venue and trade in it, in lockstep. That runs what lies between the ledger and the
//! engine: which accounts, keys, masks and inputs a node gives each job.
//!
//! Three mishaps make them do every kind of job. A node misses the first seal, and must join what is made without it. The
//! first proof is said to be spoilt and its words lost, so it is looked into and its run is done again. And only three nodes
//! are in the last seal. The custodian asks for a new epoch as soon as the venue has opened, and it serves from the third slot.
//!
//! The answer takes only what they tell the ledger that they have made.

use std::sync::Arc;

use qm_ledger::testing::Stage;
use qm_market::Slot;
use qm_node::KEYS_PREFIX;
use qm_primitives::{NODES, NodeId, NodeSet, SMALL_CREW, encode};
use qm_protocol::*;

use crate::Answers;
use crate::ledger::LedgerRun;
use crate::lockstep::Lockstep;

pub(crate) const NAME: &str = "node";
/// How many nodes are in the seal of each slot. It goes on until the last is proved.
const SEALED: [usize; 4] = [NODES - 1, NODES - 1, NODES - 1, SMALL_CREW];
const LAST: Slot = Slot(SEALED.len() as u64 - 1);
const LAST_EPOCH: Epoch = Epoch(1);
/// Far more blocks than that takes.
const MOST_BLOCKS: usize = 200;

struct Rehearsal {
    nodes: Lockstep,
    has_spoilt_a_proof: bool,
}

/// Adds the answer, if the nodes get that far.
pub(crate) fn answer(run: &LedgerRun, answers: &mut Answers) -> Option<()> {
    let mut rehearsal = Rehearsal::new(run)?;
    let mut made = Vec::new();
    for _ in 0..MOST_BLOCKS {
        for transaction in &rehearsal.next_block()?.transactions {
            match transaction {
                Transaction::Notice(it) if matches!(it.body.says, Says::Done(..) | Says::Failed(..)) => {
                    made.push(encode(&it.body))
                }
                Transaction::Result(result) => made.push(encode(&result.claim)),
                _ => {}
            }
        }
        if rehearsal.nodes.stage.ledger.proved(LAST).is_some() {
            made.sort_unstable();
            made.dedup();
            answers.add(NAME, &(made, rehearsal.nodes.stage.ledger.slashings()));
            return Some(());
        }
    }
    None
}

impl Rehearsal {
    /// The recorded run's venue, with a stock that is soon used up and a tolerance that gives short notice of a new epoch.
    fn new(run: &LedgerRun) -> Option<Self> {
        let mut genesis = run.genesis.clone();
        let terms = &mut genesis.terms;
        (terms.opening_stock_slots, terms.stock_slots, terms.tolerance_slots) = (2, 2, 2);
        let (keyring, mut nodes) = (Stage::new(|_| {}).keyring, Vec::new());
        for seat in NodeId::all() {
            let disk = MemoryDisk::default();
            for epoch in (0..=LAST_EPOCH.0).map(Epoch) {
                disk.write(&format!("{KEYS_PREFIX}{}", epoch.0), &Stage::epoch_seed(epoch, seat)).ok()?;
            }
            nodes.push((seat, keyring.node(seat.index()), disk));
        }
        Some(Self { nodes: Lockstep::new(Arc::new(Venue::new(genesis).ok()?), nodes)?, has_spoilt_a_proof: false })
    }

    /// Puts two complaints in place of what the first proof's makers say of it.
    fn spoil_a_proof(&mut self) {
        let Lockstep { stage, notices, .. } = &mut self.nodes;
        let proof = stage.ledger.jobs().map(|work| &work.job).find(|job| matches!(job.task, Task::Prove(_)));
        let Some(job) = proof.filter(|_| !self.has_spoilt_a_proof) else { return };
        let is_its_end = |it: &Transaction| matches!(it, Transaction::Notice(it) if matches!(it.body.says, Says::Done(id, _) if id == job.id));
        if notices.extract_if(.., |_, notice| is_its_end(notice)).count() > 0 {
            self.has_spoilt_a_proof = true;
            for (seat, failure) in job.crew.members.iter().zip([Failure::Spoilt(NodeSet::EMPTY), Failure::WordsLost]) {
                let notice = stage.says(job.epoch, seat, Says::Failed(job.id, failure));
                notices.insert((seat, encode(&notice)), notice);
            }
        }
    }

    /// `None` if the nodes never come to rest.
    fn next_block(&mut self) -> Option<Arc<Block>> {
        self.nodes.send_packets()?;
        self.nodes.settle()?;
        self.nodes.notices.retain(|_, transaction| match transaction {
            // With those nodes back there would be more stock to make, which takes time and shows nothing new.
            Transaction::LateReceipt(receipt) => receipt.body.slot != LAST,
            // Nor would the second half of the rotation.
            Transaction::Notice(notice) => notice.body.epoch <= LAST_EPOCH,
            _ => true,
        });
        self.spoil_a_proof();
        let stage = &self.nodes.stage;
        let is_due = stage.ledger.schedule().is_some() && stage.ledger.latest_epoch().epoch < LAST_EPOCH;
        let rotation = Vec::from_iter(is_due.then(|| stage.instruct(Command::NewEpoch(Vec::new()), &[])));
        Some(self.nodes.next_block(rotation, |slot| SEALED.get(slot.0 as usize).copied()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use qm_mpc::Mode;

    use super::*;

    /// The jobs of which some node has said what it made.
    fn finished() -> Vec<Job> {
        let mut rehearsal = Rehearsal::new(&crate::script::act()).expect("it has keys");
        let (mut opened, mut finished) = (BTreeMap::new(), Vec::new());
        for _ in 0..MOST_BLOCKS {
            for transaction in &rehearsal.next_block().expect("they come to rest").transactions {
                finished.extend(match transaction {
                    Transaction::Notice(it) => {
                        if let Says::Done(id, _) = it.body.says {
                            opened.remove(&id)
                        } else {
                            None
                        }
                    }
                    Transaction::Result(result) => opened.remove(&result.claim.attempt),
                    _ => None,
                });
            }
            opened.extend(rehearsal.nodes.stage.ledger.jobs().map(|work| (work.job.id, work.job.clone())));
            if rehearsal.nodes.stage.ledger.proved(LAST).is_some() {
                assert_eq!(rehearsal.nodes.stage.ledger.slashings(), []);
                return finished;
            }
        }
        panic!("the last slot is never proved");
    }

    #[test]
    fn the_nodes_do_every_kind_of_job() {
        let jobs = finished();
        let has = |is_it: fn(&Task) -> bool| jobs.iter().any(|job| is_it(&job.task));
        assert!(has(|it| matches!(it, Task::Run(_))) && has(|it| matches!(it, Task::Prove(_))));
        assert!(
            has(|it| matches!(it, Task::Join(_)))
                && has(|it| matches!(it, Task::Rerun(_)))
                && has(|it| matches!(it, Task::Inquire(_))),
            "a release that changes only those would pass"
        );
        for mode in [Mode::Vouched, Mode::Whole] {
            let has_a_parent = |job: &Job| matches!(job.task, Task::Run(slot) if slot > Slot(0));
            assert!(
                jobs.iter().any(|job| has_a_parent(job) && job.crew.mode == mode),
                "{mode:?} runs only the first slot"
            );
        }
    }

    #[test]
    fn the_nodes_go_through_a_change_of_epoch() {
        let jobs = finished();
        assert!(jobs.iter().any(|job| job.epoch > Epoch(0)), "a release that is wrong only there would pass");
        let epoch_of = |task: Task| jobs.iter().find(|job| job.task == task).map(|job| job.epoch.0);
        for task in [Task::Run, Task::Prove] {
            assert_eq!([0, 1, 2, 3].map(|slot| epoch_of(task(Slot(slot)))), [0, 0, 1, 1].map(Some));
        }
    }

    /// K25, what is left.
    #[test]
    #[should_panic(expected = "a release that is wrong only there would pass")]
    fn the_nodes_replay_a_making() {
        let jobs = finished();
        let replays_one = |job: &Job| matches!(job.task, Task::Inquire(failed) if Task::commits_to_stock(failed));
        assert!(jobs.iter().any(replays_one), "a release that is wrong only there would pass");
    }
}
