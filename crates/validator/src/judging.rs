//! Checks accusations. That takes up to seconds, so a worker does it while blocks go on.
//!
//! One that the ledger is waiting on comes first. A false proof may also come from anybody, so it must cost next to
//! nothing to be wrong about one. It is looked at only if its bytes have the ledger's own hash, and the verifier is run
//! once at most for each. Of those that wait, only the latest slot's is kept, and senders try again: true proofs are made
//! more slowly than they can be checked, so however many old ones are brought, they cannot keep a new one waiting.

use std::collections::BTreeMap;
use std::sync::Arc;

use qm_ledger::{Charge, Ledger};
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{Digest, Time};
use qm_protocol::{
    Accusation, Action, Core, Event, FalseProof, Finding, LedgerMessage, Message, Peer, Transaction, Urgency, WorkerId,
};

use crate::{Note, Out, Validator};

/// Four days' worth of proofs, if every one is accused.
const REMEMBERED: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Judging {
    /// The last accusation that was taken up.
    case: Option<Arc<Accusation>>,
    /// This validator's finding on it, and that transaction's id.
    finding: Option<(Digest, Transaction)>,
    /// A replay takes as much memory as a whole crew, so there is one check at a time.
    is_busy: bool,
    /// The number of the last worker. The archive's is 0.
    workers: u64,
    /// The latest of the false proofs that have been brought, and its slot.
    waiting: Option<(Slot, Arc<Accusation>)>,
    /// Whether each proof that has been checked is false.
    checked: BTreeMap<Question, bool>,
}

/// A proof's job, and whether it is the public party's fingerprint in it that is in doubt. A job has one hash.
type Question = (JobId, bool);

fn question(false_proof: &FalseProof) -> Question {
    (false_proof.job, !false_proof.nonces.is_empty())
}

/// A worker that checks one accusation.
struct Judge(Option<(Ledger, Finding)>);

impl Core for Judge {
    type Note = Note;

    fn handle(&mut self, _: Time, _: Event<Note>, out: &mut Out) {
        let Some((ledger, finding)) = self.0.take() else { return };
        let venue = ledger.venue();
        let holds = match &*finding.accusation {
            Accusation::WrongTape { epoch, evidence, .. } => ledger
                .epoch(*epoch)
                .is_some_and(|record| evidence.verify(venue, &record.nodes, record.keys.as_ref()).is_ok()),
            Accusation::FalseProof(false_proof) => {
                Charge::new(venue, false_proof).is_ok_and(|charge| charge.fault(venue).is_some())
            }
        };
        out.push(Action::Report(Note::Finding(Finding { holds, ..finding })));
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

impl Validator {
    /// Takes what anybody says is a false proof. The sender is answered only when it need not send it again.
    pub(crate) fn take_false_proof(&mut self, from: Peer, false_proof: FalseProof, out: &mut Out) {
        let charge = match self.judging.checked.get(&question(&false_proof)) {
            Some(false) => Err("that proof verifies".to_owned()),
            _ => self.ledger.check_false_proof(&false_proof).map_err(|rejection| rejection.to_string()),
        };
        match charge.map(|charge| charge.attempt().slot) {
            Ok(slot) if self.judging.waiting.as_ref().is_none_or(|(waiting, _)| *waiting < slot) => {
                self.judging.waiting = Some((slot, Arc::new(Accusation::FalseProof(false_proof))));
            }
            Ok(_) => {}
            Err(reason) => {
                out.push(Action::Send(vec![from], Message::Ledger(LedgerMessage::Rejected(false_proof.id(), reason))));
            }
        }
    }

    /// Takes up the accusation that the ledger is waiting on, or else one that has been brought.
    pub(crate) fn check_accusations(&mut self, out: &mut Out) {
        let judging = &mut self.judging;
        if judging.is_busy {
            return;
        }
        let open = self.ledger.next_accusation().filter(|open| !open.findings.contains_key(&self.me));
        let open = open.map(|open| open.accusation.clone());
        let Some(accusation) = open.or_else(|| Some(judging.waiting.take()?.1)) else { return };
        if judging.case.replace(accusation.clone()).as_ref() == Some(&accusation) {
            // The pool had no room for the finding, or the ledger was not ready for it.
            if let Some((_, finding)) = judging.finding.clone().filter(|(id, _)| !self.pool.contains(id)) {
                self.submit_own(finding);
            }
            return;
        }
        let known = match &*accusation {
            Accusation::FalseProof(false_proof) => judging.checked.get(&question(false_proof)).copied(),
            Accusation::WrongTape { .. } => None,
        };
        let finding = Finding { validator: self.me, accusation, holds: known == Some(true) };
        if known.is_some() {
            return self.give_finding(finding);
        }
        (judging.is_busy, judging.workers) = (true, judging.workers + 1);
        let judge = Judge(Some((self.ledger.clone(), finding)));
        out.push(Action::Spawn(WorkerId(judging.workers), Urgency::Background, Box::new(judge)));
    }

    /// Takes the worker's answer.
    pub(crate) fn take_finding(&mut self, finding: Finding, out: &mut Out) {
        let judging = &mut self.judging;
        match &*finding.accusation {
            Accusation::WrongTape { evidence, .. } => {
                tracing::info!(accused = %evidence.accused(), finding.holds, "replayed a making");
            }
            Accusation::FalseProof(false_proof) => {
                tracing::info!(job = false_proof.job.0, is_false = finding.holds, "checked a proof");
                if judging.checked.len() == REMEMBERED {
                    judging.checked.pop_first();
                }
                judging.checked.insert(question(false_proof), finding.holds);
            }
        }
        judging.is_busy = false;
        out.push(Action::Stop(WorkerId(judging.workers)));
        self.give_finding(finding);
    }

    /// The finding stays in this validator's pool until it leads a block. One that dismisses what the ledger has never
    /// heard of goes nowhere.
    fn give_finding(&mut self, finding: Finding) {
        let finding = Transaction::Finding(self.key.sign(&self.venue.id, finding));
        self.judging.finding = Some((finding.id(), finding.clone()));
        self.submit_own(finding);
    }
}
