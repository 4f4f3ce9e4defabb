//! Replays the making that an accusation is about. That takes seconds, so a worker does it while blocks go on.

use std::sync::Arc;

use qm_ledger::EpochRecord;
use qm_primitives::Time;
use qm_protocol::{Accusation, Action, Core, Event, Finding, Transaction, Urgency, Venue, WorkerId};

use crate::{Note, Out, Validator};

#[derive(Default)]
pub(crate) struct Judging {
    /// The last accusation that was taken up.
    case: Option<Arc<Accusation>>,
    /// A replay takes as much memory as a whole crew, so there is one at a time.
    is_busy: bool,
    /// The number of the last worker. The archive's is 0.
    workers: u64,
}

/// A worker that checks one accusation.
struct Judge(Option<(Arc<Venue>, EpochRecord, Finding)>);

impl Core for Judge {
    type Note = Note;

    fn handle(&mut self, _: Time, _: Event<Note>, out: &mut Out) {
        let Some((venue, record, finding)) = self.0.take() else { return };
        let holds = finding.accusation.evidence.verify(&venue, &record.nodes, record.keys.as_ref()).is_ok();
        out.push(Action::Report(Note::Finding(Finding { holds, ..finding })));
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

impl Validator {
    /// Takes up the accusation that the ledger is waiting on, if it has not already.
    pub(crate) fn check_accusations(&mut self, out: &mut Out) {
        let Some(open) = self.ledger.next_accusation().filter(|open| !open.findings.contains_key(&self.me)) else {
            return;
        };
        let is_new = !self.judging.is_busy && self.judging.case.as_ref() != Some(&open.accusation);
        if let Some(record) = self.ledger.epoch(open.accusation.epoch).filter(|_| is_new) {
            let workers = self.judging.workers + 1;
            self.judging = Judging { case: Some(open.accusation.clone()), is_busy: true, workers };
            let finding = Finding { validator: self.me, accusation: open.accusation.clone(), holds: false };
            let judge = Judge(Some((self.venue.clone(), record.clone(), finding)));
            out.push(Action::Spawn(WorkerId(workers), Urgency::Background, Box::new(judge)));
        }
    }

    /// The finding stays in this validator's pool until it leads a block.
    pub(crate) fn take_finding(&mut self, finding: Finding, out: &mut Out) {
        tracing::info!(accused = %finding.accusation.evidence.accused(), finding.holds, "replayed a making");
        self.judging.is_busy = false;
        out.push(Action::Stop(WorkerId(self.judging.workers)));
        self.submit_own(Transaction::Finding(self.key.sign(&self.venue.id, finding)));
    }
}
