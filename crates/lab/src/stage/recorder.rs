//! Keeps every block, and the proofs behind the last results, and says when the record is whole.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use qm_home::observer::{Note, start_observer_after};
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_net::{Meter, write_atomically};
use qm_primitives::{Digest, Time};
use qm_protocol::{Bulletin, Header, RelayId, Venue, proof_digest};
use qm_record::{Record, Writer};
use serde::{Deserialize, Serialize};

use super::{Part, Plan, Progress};

const KEPT_RESULTS: usize = 10;
const FETCHES_AT_ONCE: usize = 4;
const ASK_AGAIN: Duration = Duration::from_millis(500);

/// How whole the record is.
#[derive(Serialize, Deserialize)]
pub struct Standing {
    /// The time of its last block.
    pub at_micros: u64,
    /// What it lacks, in words.
    pub awaited: Option<String>,
}

/// The proofs that a record promises: those behind the results of the latest slots, in whatever order they were proved.
#[derive(Default)]
pub struct LastProofs(BTreeMap<Slot, Vec<Digest>>);

impl LastProofs {
    /// `ledger` has just announced that `slot` is proved. A later join of its stock is left out, as no audit reads that.
    pub fn add(&mut self, ledger: &Ledger, slot: Slot) {
        let Some(statement) = ledger.proved(slot) else { return };
        self.0.insert(slot, statement.proofs().map(|(_, digest, _)| digest).collect());
        if self.0.len() > KEPT_RESULTS {
            self.0.pop_first();
        }
    }

    pub fn first_slot(&self) -> Slot {
        self.0.keys().next().copied().unwrap_or_default()
    }

    pub fn digests(&self) -> impl Iterator<Item = &Digest> {
        self.0.values().flatten()
    }
}

/// What the blocks so far call for.
struct Needs {
    record: Record,
    slots: u64,
    progress: Progress,
    latest: LastProofs,
    /// For each proof that is wanted: when to ask next, and which relay was asked last.
    wanted: BTreeMap<Digest, (Time, Option<RelayId>)>,
}

/// Goes on from the blocks that an earlier life kept, and runs until it is killed.
pub async fn record(venue: Arc<Venue>, plan: &Plan, part: &Part, meter: &Meter) -> Result<()> {
    let (record, slots) = (Record::create(&part.ledger().to_string_lossy(), &venue)?, plan.slots.unwrap_or(u64::MAX));
    let (progress, latest, wanted) = Default::default();
    let mut needs = Needs { record: record.clone(), slots, progress, latest, wanted };
    let mut ledger = Ledger::new(venue.clone());
    for block in record.blocks_from(1)? {
        let header = ledger.apply(&block?.block).header;
        needs.observe(&ledger, &header);
    }
    let mut blocks = Writer::new(record.clone(), &ledger);
    let (mut observer, mut last_to_answer) = (start_observer_after(ledger, Default::default(), meter)?, RelayId(0));
    loop {
        match observer.report().await? {
            Note::Block(followed) => {
                let (block, ledger) = *followed;
                needs.observe(&ledger, &block.certificate.header);
                let has_verdict = block.certificate.header.verdicts().next().is_some();
                blocks.push(block, &ledger)?;
                // So a recorder that loses power has at most a slot's blocks to read again.
                if has_verdict || ledger.next_verdict().0 >= slots {
                    blocks.flush()?;
                }
                if ledger.next_verdict().0 >= slots {
                    let lacking =
                        needs.wanted.keys().next().map(|proof| format!("the recorder to fetch proof {proof}"));
                    let awaited = needs.progress.awaited(slots, &plan.faults, &venue.genesis.terms).or(lacking);
                    let standing = serde_json::to_vec(&Standing { at_micros: ledger.time().0, awaited })?;
                    write_atomically(&part.standing(), &[&standing])?;
                }
            }
            Note::Fetched(relay, digest, bytes)
                if proof_digest(&bytes) == digest && needs.wanted.remove(&digest).is_some() =>
            {
                last_to_answer = relay;
                record.put_proof(&digest, bytes.to_vec())?;
            }
            Note::Skipped(height) => bail!("the recorder was away too long: the blocks before {height} are gone"),
            _ => {}
        }
        let now = Time::now();
        let under_way = needs.wanted.values().filter(|(due, _)| *due > now).count();
        let mut due = Vec::from_iter(needs.wanted.iter_mut().filter(|(_, (due, _))| *due <= now));
        due.sort_by_key(|(_, (due, _))| *due);
        for (&digest, (due, asked)) in due.into_iter().take(FETCHES_AT_ONCE.saturating_sub(under_way)) {
            let relay = *asked.insert(asked.map_or(last_to_answer, |relay| RelayId(1 - relay.0)));
            observer.notes().send(Note::Fetch(relay, digest)).await?;
            *due = now + ASK_AGAIN;
        }
    }
}

impl Needs {
    /// `ledger` is at `header`.
    fn observe(&mut self, ledger: &Ledger, header: &Header) {
        let mut is_changed = false;
        for bulletin in &header.bulletins {
            self.progress.read(bulletin);
            is_changed |= matches!(bulletin, Bulletin::Proved { .. }) || bulletin.verdicts().is_some();
            if let Bulletin::Proved { slot, .. } = *bulletin {
                self.latest.add(ledger, slot);
            }
        }
        // Fetching sooner would load the venue while it is being timed.
        if is_changed && ledger.next_verdict().0 >= self.slots {
            let lacking = self.latest.digests().filter(|proof| !self.record.has_proof(proof).is_ok_and(|has| has));
            self.wanted = lacking.map(|proof| (*proof, self.wanted.get(proof).copied().unwrap_or_default())).collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::{Stage, nodes};
    use qm_primitives::NodeSet;
    use qm_protocol::Task;
    use qm_record::proofs_of;

    use super::*;

    #[test]
    fn a_record_has_no_proof_of_a_join_that_no_result_stands_on() {
        let mut stage = Stage::new(|_| {});
        stage.up = nodes(0..5);
        stage = stage.open();
        stage.hold = |job| matches!(job.task, Task::Prove(_));
        stage.slots(1);
        stage.hold = |job| matches!(job.task, Task::Prove(_) | Task::Run(_));
        let (_, tape) = stage.ledger.hidden_state().tape.unwrap();
        stage.up = NodeSet::ALL;
        stage.until(|ledger| ledger.stock_item(tape).unwrap().makers() == NodeSet::ALL);
        let makings = stage.ledger.stock_item(tape).unwrap().makings.clone();
        stage.hold = |job| matches!(job.task, Task::Run(_));
        stage.until(|ledger| ledger.proved(Slot(0)).is_some());

        let mut kept = LastProofs::default();
        kept.add(&stage.ledger, Slot(0));
        assert!(proofs_of(&stage.ledger, Slot(0)).contains(&makings[1].proof));
        assert_eq!([0, 1].map(|at| kept.digests().any(|it| *it == makings[at].proof)), [true, false]);
    }

    #[test]
    fn the_last_ten_results_proofs_are_fetched_though_earlier_results_were_proved_after_them() {
        let mut stage = Stage::opened();
        stage.hold = |job| matches!(job.task, Task::Prove(slot) if slot.0 < 5);
        stage.slots(17);
        stage.hold = |_| false;
        stage.until(|ledger| ledger.backlog() == 0);

        let (progress, latest, wanted) = Default::default();
        let mut needs = Needs { record: Record::in_memory(&stage.venue).unwrap(), slots: 17, progress, latest, wanted };
        let (mut ledger, mut results) = (Ledger::new(stage.venue.clone()), Vec::new());
        for block in &stage.blocks {
            let header = ledger.apply(&block.block).header;
            needs.observe(&ledger, &header);
            for bulletin in header.bulletins {
                if let Bulletin::Proved { slot, .. } = bulletin {
                    results.push((slot, proofs_of(&ledger, slot)));
                }
            }
        }
        assert!(!results.is_sorted());
        results.sort();
        let mut promised = Vec::from_iter(results.iter().rev().take(10).flat_map(|(_, proofs)| proofs));
        promised.sort();
        promised.dedup();
        assert_eq!(promised.iter().find(|proof| !needs.wanted.contains_key(proof)), None);
        assert_eq!(needs.wanted.len(), promised.len());
    }
}
