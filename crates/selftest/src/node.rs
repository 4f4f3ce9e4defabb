//! Seven real nodes open the small venue and trade in it, in lockstep. That runs what lies between the ledger and the
//! engine: which accounts, keys, masks and inputs a node gives each job.
//!
//! Mishaps make them do every kind of job. In two of the [scenes](Scene), as an epoch has only one first run, the
//! custodian asks for a new epoch as soon as the venue has opened, and each ends with a proof in that epoch.
//!
//! The answer takes only what they tell the ledger that they have made.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::{Stage, nodes};
use qm_ledger::{Ledger, OpenJob};
use qm_market::Slot;
use qm_node::KEYS_PREFIX;
use qm_primitives::{NODES, NodeId, NodeSet, encode};
use qm_protocol::*;

use crate::Answers;
use crate::ledger::LedgerRun;
use crate::lockstep::{Lockstep, Sealed};

pub(crate) const NAME: &str = "node";
const LAST_EPOCH: Epoch = Epoch(1);
/// Far more blocks than that takes.
const MOST_BLOCKS: usize = 200;
const OUTAGE: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, PartialEq)]
enum Scene {
    /// A triple brings the balances under the new keys, and a triple runs the slot after that too.
    Rotation,
    /// The first seat gets a new operator, who is in the full crew that brings the balances under the new keys.
    Replacement,
    /// After an outage a triple runs a slot on a spare sheet. Then nodes come and go, until a proof has to wait for a join.
    Outage,
}

/// The first job that fits is reported to have failed, when it has finished.
struct Mishap {
    fits: fn(&OpenJob) -> bool,
    /// What its first two members say.
    failures: [Failure; 2],
}

const SPOILT: Failure = Failure::Spoilt(NodeSet::EMPTY);

impl Scene {
    const ALL: [Self; 3] = [Self::Rotation, Self::Replacement, Self::Outage];

    fn mishaps(self) -> Vec<Mishap> {
        let is_proof = |work: &OpenJob| matches!(work.job.task, Task::Prove(_));
        match self {
            Self::Rotation => vec![
                // It is looked into, and its run is done again.
                Mishap { fits: is_proof, failures: [SPOILT, Failure::WordsLost] },
                // Its seeds are revealed, and a maker replays it.
                Mishap {
                    fits: |work| matches!(work.job.task, Task::MakeTape(_)) && work.job.crew.members.len() < NODES,
                    failures: [SPOILT; 2],
                },
                // It is played again with the node that had missed it.
                Mishap {
                    fits: |work| work.job.task.makes_sheet() && work.job.crew.members.len() < NODES,
                    failures: [SPOILT; 2],
                },
            ],
            // The first uses up the slack, so the second is guarded, and is salvaged.
            Self::Replacement => vec![
                Mishap { fits: is_proof, failures: [Failure::Unable; 2] },
                Mishap {
                    fits: |work| work.guarded && matches!(work.job.task, Task::Prove(_)),
                    failures: [Failure::Unable; 2],
                },
            ],
            Self::Outage => vec![
                // The triple's run fails with it, and is played again.
                Mishap {
                    fits: |work| {
                        matches!(work.job.task, Task::Prove(_))
                            && work.attempt.as_ref().is_some_and(|it| it.pad.is_spare())
                    },
                    failures: [SPOILT; 2],
                },
                // It is salvaged.
                Mishap {
                    fits: |work| work.guarded && matches!(work.job.task, Task::Join(_)),
                    failures: [Failure::Unable; 2],
                },
            ],
        }
    }
}

struct Rehearsal {
    scene: Scene,
    nodes: Lockstep,
    /// Those that have yet to happen.
    mishaps: Vec<Mishap>,
}

/// Adds the answer, if the nodes get that far.
pub(crate) fn answer(run: &LedgerRun, answers: &mut Answers) -> Option<()> {
    let mut scenes = Vec::new();
    for scene in Scene::ALL {
        let mut made = BTreeSet::new();
        let ledger =
            Rehearsal::new(run, scene)?.play(|block, _| made.extend(block.transactions.iter().filter_map(product)))?;
        scenes.push((made, ledger.slashings().to_vec()));
    }
    answers.add(NAME, &scenes);
    Some(())
}

fn product(transaction: &Transaction) -> Option<Vec<u8>> {
    match transaction {
        Transaction::Notice(notice) => matches!(notice.body.says, Says::Done(..) | Says::Failed(..) | Says::Accuse(_))
            .then(|| encode(&notice.body)),
        Transaction::Result(result) => Some(encode(&result.claim)),
        _ => None,
    }
}

impl Rehearsal {
    /// The recorded run's venue, with a stock that is soon used up and a tolerance that gives short notice of a new epoch.
    fn new(run: &LedgerRun, scene: Scene) -> Option<Self> {
        let mut genesis = run.genesis.clone();
        let terms = &mut genesis.terms;
        (terms.opening_stock_slots, terms.stock_slots, terms.tolerance_slots) = (2, 2, 2);
        if scene != Scene::Rotation {
            // A tape then has a slack of one.
            genesis.proof.openings = 6;
        }
        let (keyring, mut nodes) = (Stage::new(|_| {}).keyring, Vec::new());
        for seat in NodeId::all() {
            nodes.push((seat, keyring.node(seat.index()), disk_with_keys(seat, Epoch(0))?));
        }
        let nodes = Lockstep::new(Arc::new(Venue::new(genesis).ok()?), nodes)?;
        Some(Self { scene, nodes, mishaps: scene.mishaps() })
    }

    /// Shows each block and the ledger after it, and gives the last ledger. `None` if the scene does not reach its end.
    fn play(mut self, mut watch: impl FnMut(&Block, &Ledger)) -> Option<Ledger> {
        for _ in 0..MOST_BLOCKS {
            let block = self.next_block()?;
            watch(&block, &self.nodes.stage.ledger);
            if self.is_over() {
                return Some(self.nodes.stage.ledger);
            }
        }
        None
    }

    fn is_over(&self) -> bool {
        let ledger = &self.nodes.stage.ledger;
        if self.scene == Scene::Outage {
            return self.mishaps.is_empty() && ledger.backlog() == 0;
        }
        self.last_slot().is_some_and(|last| ledger.proved(last).is_some())
    }

    /// It is known once the new epoch has been announced.
    fn last_slot(&self) -> Option<Slot> {
        let first = self.nodes.stage.ledger.epoch(LAST_EPOCH)?.first_slot()?;
        Some(if self.scene == Scene::Rotation { first.next() } else { first })
    }

    /// Puts two complaints in place of what a job's members say that they have made.
    fn stage_mishaps(&mut self) {
        let Lockstep { stage, notices, .. } = &mut self.nodes;
        self.mishaps.retain(|mishap| {
            let Some(OpenJob { job, .. }) = stage.ledger.jobs().find(|work| (mishap.fits)(work)) else { return true };
            let is_its_end = |it: &Transaction| matches!(it, Transaction::Notice(it) if matches!(it.body.says, Says::Done(id, _) if id == job.id));
            if notices.extract_if(.., |_, notice| is_its_end(notice)).count() == 0 {
                return true;
            }
            for (seat, failure) in job.crew.members.iter().zip(mishap.failures) {
                let notice = stage.says(job.epoch, seat, Says::Failed(job.id, failure));
                notices.insert((seat, encode(&notice)), notice);
            }
            false
        });
    }

    /// The custodian's instruction. A new operator starts at once, and the old one stops.
    fn rotate(&mut self) -> Option<Transaction> {
        if self.scene == Scene::Rotation {
            return Some(self.nodes.stage.instruct(Command::NewEpoch(Vec::new()), &[]));
        }
        let (seat, newcomer) = (NodeId::new(0)?, self.nodes.stage.keyring.node(NODES));
        self.nodes.seat(seat, newcomer.clone(), disk_with_keys(seat, LAST_EPOCH)?)?;
        Some(self.nodes.stage.instruct(Command::NewEpoch(vec![(seat, newcomer.operator("new:1"))]), &[newcomer]))
    }

    /// `None` if the nodes never come to rest.
    fn next_block(&mut self) -> Option<Arc<Block>> {
        self.nodes.send_packets()?;
        self.nodes.settle()?;
        self.stage_mishaps();
        if self.scene == Scene::Outage { Some(self.next_block_of_outage()) } else { self.next_block_of_rotation() }
    }

    /// The outage begins when the first slot is proved, and outlasts the sheets.
    fn next_block_of_outage(&mut self) -> Arc<Block> {
        self.nodes.notices.retain(|_, transaction| !matches!(transaction, Transaction::LateReceipt(_)));
        let has_triple_failed = self.mishaps.len() < self.scene.mishaps().len();
        // The fourth's slot has a sheet of the second's and a parent of the third's, and only one node is in all three.
        let fives = [nodes(0..5), nodes(2..7), nodes(0..5), NodeSet::ALL - nodes(2..4)];
        let block = self.nodes.next_block(Vec::new(), |slot| match slot {
            Slot(0) => Sealed::ALL,
            _ if has_triple_failed => Sealed::Nodes(fives[slot.0 as usize % fives.len()]),
            _ => Sealed::Nodes(nodes(0..3)),
        });
        let Stage { ledger, now, .. } = &mut self.nodes.stage;
        if ledger.next_seal() == Slot(1) && ledger.next_verdict() == Slot(1) && ledger.jobs().next().is_none() {
            *now = *now + OUTAGE;
        }
        block
    }

    fn next_block_of_rotation(&mut self) -> Option<Arc<Block>> {
        let handover = self.nodes.stage.ledger.epoch(LAST_EPOCH).and_then(|record| record.first_slot());
        let first_triple = handover.filter(|_| self.scene == Scene::Rotation);
        let is_a_triples = |slot: Slot| first_triple.is_some_and(|first| slot >= first);
        self.nodes.notices.retain(|_, transaction| match transaction {
            // With those nodes back there would be more stock to make, which takes time and shows nothing new.
            Transaction::LateReceipt(receipt) => !is_a_triples(receipt.body.slot),
            // Nor would the second half of the rotation.
            Transaction::Notice(notice) => notice.body.epoch <= LAST_EPOCH,
            _ => true,
        });
        let ledger = &self.nodes.stage.ledger;
        let is_due = ledger.schedule().is_some() && ledger.latest_epoch().epoch < LAST_EPOCH;
        let rotation = if is_due { vec![self.rotate()?] } else { Vec::new() };
        // The last node misses each seal, and must join what is made without it.
        Some(self.nodes.next_block(rotation, |slot| {
            if is_a_triples(slot) { Sealed::Triple } else { Sealed::Nodes(nodes(0..NODES - 1)) }
        }))
    }
}

/// It has the seeds for the epochs from `first` on, so that the node draws none.
fn disk_with_keys(seat: NodeId, first: Epoch) -> Option<MemoryDisk> {
    let disk = MemoryDisk::default();
    for epoch in (first.0..=LAST_EPOCH.0).map(Epoch) {
        disk.write(&format!("{KEYS_PREFIX}{}", epoch.0), &Stage::epoch_seed(epoch, seat)).ok()?;
    }
    Some(disk)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use qm_mpc::Mode;
    use qm_primitives::SMALL_CREW;

    use super::*;

    /// The jobs of which some node has said what it made, and what that was if it was no result.
    fn products(scene: Scene) -> Vec<(Job, Option<Product>)> {
        let rehearsal = Rehearsal::new(&crate::script::act(), scene).expect("it has keys");
        let (mut opened, mut finished) = (BTreeMap::new(), Vec::new());
        let ledger = rehearsal.play(|block, ledger| {
            finished.extend(block.transactions.iter().filter_map(|transaction| match transaction {
                Transaction::Notice(notice) => {
                    let Says::Done(id, product) = &notice.body.says else { return None };
                    Some((opened.remove(id)?, Some(product.clone())))
                }
                Transaction::Result(result) => Some((opened.remove(&result.claim.attempt)?, None)),
                _ => None,
            }));
            opened.extend(ledger.jobs().map(|work| (work.job.id, work.job.clone())));
        });
        assert_eq!(ledger.expect("the last slot is proved").slashings(), []);
        finished
    }

    fn finished() -> Vec<Job> {
        products(Scene::Rotation).into_iter().map(|(job, _)| job).collect()
    }

    #[test]
    fn the_nodes_finish_every_kind_of_task() {
        // A new kind does not compile until it has a number here.
        let kind = |job: &Job| match job.task {
            Task::MakeTape(_) => 0,
            Task::MakeSheet(..) => 1,
            Task::MakeSpare(_) => 2,
            Task::Join(_) => 3,
            Task::Run(_) => 4,
            Task::Rerun(_) => 5,
            Task::Prove(_) => 6,
            Task::Inquire(_) => 7,
        };
        assert_eq!(BTreeSet::from_iter(finished().iter().map(kind)), BTreeSet::from_iter(0..8));
    }

    #[test]
    fn the_nodes_salvage_a_proof_and_a_new_operator_helps_to_hand_the_balances_over() {
        let products = products(Scene::Replacement);
        let is_salvage =
            |(job, product): &(Job, _)| matches!((&job.task, product), (Task::Inquire(_), Some(Product::Proof { .. })));
        assert!(products.iter().any(is_salvage), "they salvage no proof");
        let mut runs = products.iter().map(|(job, _)| job).filter(|job| matches!(job.task, Task::Run(_)));
        assert_eq!(runs.next().expect("they run").epoch, Epoch(0));
        let crew = runs.find(|job| job.epoch == LAST_EPOCH).expect("the new epoch runs").crew;
        assert!(crew.mode == Mode::Vouched && crew.members.contains(NodeId::new(0).unwrap()), "{crew:?}");
    }

    #[test]
    fn a_triple_hands_the_balances_over() {
        let handover = finished().into_iter().find(|job| job.epoch == LAST_EPOCH && matches!(job.task, Task::Run(_)));
        assert_eq!(handover.map(|job| job.crew.members.len()), Some(SMALL_CREW));
    }

    #[test]
    fn a_tape_is_void_for_long_enough_to_be_replayed_and_nobody_is_accused() {
        let rehearsal = Rehearsal::new(&crate::script::act(), Scene::Rotation).expect("it has keys");
        let mut blocks_void = 0;
        rehearsal.play(|_, ledger| {
            blocks_void += usize::from(ledger.failed_jobs().any(|failed| failed.is_suspect()));
            assert!(ledger.next_accusation().is_none());
        });
        // Its first maker has the seeds within a slot, and then replays it at once.
        assert!(blocks_void > 10, "a tape is void for {blocks_void} blocks");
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

    #[test]
    fn the_nodes_play_a_run_again_and_prove_a_slot_on_a_spare_sheet() {
        let rehearsal = Rehearsal::new(&crate::script::act(), Scene::Outage).expect("it has keys");
        let (mut replays, mut has_replayed, mut has_spare) = (BTreeSet::new(), false, false);
        rehearsal.play(|block, ledger| {
            has_replayed |= block.transactions.iter().any(|transaction| {
                matches!(transaction, Transaction::Notice(it) if matches!(it.body.says, Says::Done(id, _) if replays.contains(&id)))
            });
            let is_run = |id| ledger.failed_job(id).is_some_and(|failed| matches!(failed.work.job.task, Task::Run(_)));
            let inquiries = ledger.jobs().filter(|work| matches!(work.job.task, Task::Inquire(id) if is_run(id)));
            replays.extend(inquiries.map(|work| work.job.id));
            let mut proved = ledger.slots().filter(|record| record.proof.is_some()).flat_map(|record| &record.attempt);
            has_spare |= proved.any(|attempt| attempt.pad.is_spare() && attempt.served_packets().count() == 6);
        });
        assert_eq!([has_replayed, has_spare], [true; 2], "a release that is wrong only there would pass");
    }

    #[test]
    fn the_nodes_salvage_a_join() {
        let is_salvage =
            |(job, product): (Job, _)| matches!((job.task, product), (Task::Inquire(_), Some(Product::Stock { .. })));
        assert!(
            Scene::ALL.into_iter().flat_map(products).any(is_salvage),
            "a release that is wrong only there would pass"
        );
    }

    #[test]
    fn the_nodes_replay_a_making() {
        let jobs = finished();
        let replays_one = |job: &Job| matches!(job.task, Task::Inquire(failed) if Task::commits_to_stock(failed));
        assert!(jobs.iter().any(replays_one), "a release that is wrong only there would pass");
    }
}
