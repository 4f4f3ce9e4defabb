//! Bringing a false proof to the validators. It goes straight to them, as a relay could drop it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use qm_primitives::{Digest, Time};
use qm_protocol::{Action, Event, FalseProof, LedgerMessage, Message, Peer, ValidatorId, Venue};

/// A validator that is busy drops what it is brought, and one that has taken it says nothing until the ledger has acted.
const REPEAT: Duration = Duration::from_secs(2);

/// A part of any core. It sends each false proof to every validator, until so many have said that there is no more to be
/// done that one of them is honest.
#[derive(Debug)]
pub struct Accuser {
    venue: Arc<Venue>,
    connected: BTreeSet<ValidatorId>,
    is_dialling: bool,
    /// Each false proof by its id, with the validators that have answered.
    brought: BTreeMap<Digest, (FalseProof, BTreeSet<ValidatorId>)>,
    send_at: Time,
}

impl Accuser {
    /// Has nothing to bring, and dials nobody until it has.
    pub fn new(venue: Arc<Venue>) -> Self {
        Self {
            venue,
            connected: BTreeSet::new(),
            is_dialling: false,
            brought: BTreeMap::new(),
            send_at: Time::default(),
        }
    }

    /// Starts to bring one, at the next event.
    pub fn bring(&mut self, false_proof: FalseProof) {
        self.brought.entry(false_proof.id()).or_insert((false_proof, BTreeSet::new()));
        self.send_at = Time::default();
    }

    /// Whether the validators have dealt with all that it has brought.
    pub fn is_done(&self) -> bool {
        self.brought.is_empty()
    }

    /// Takes every event of the core that it is a part of.
    pub fn handle<N>(&mut self, now: Time, event: &Event<N>, out: &mut Vec<Action<N>>) {
        match *event {
            Event::Connected { peer: Peer::Validator(validator), .. } => {
                self.connected.insert(validator);
                self.send(&[validator], out);
            }
            Event::Disconnected(Peer::Validator(validator)) => _ = self.connected.remove(&validator),
            Event::Message(Peer::Validator(validator), Message::Ledger(LedgerMessage::Rejected(id, ref reason))) => {
                self.take_answer(validator, id, reason);
            }
            _ => {}
        }
        if let Event::ClockSet(step) = event {
            step.shift([&mut self.send_at]);
        }
        if self.is_done() || now < self.send_at {
            return;
        }
        self.send_at = now + REPEAT;
        if !std::mem::replace(&mut self.is_dialling, true) {
            let validators = (0..).map(ValidatorId).zip(&self.venue.genesis.validators);
            let strangers = validators.filter(|(id, _)| !self.connected.contains(id));
            out.extend(strangers.map(|(id, endpoint)| Action::Know {
                peer: Peer::Validator(id),
                endpoint: endpoint.clone(),
                dial: true,
            }));
        }
        self.send(&Vec::from_iter(self.connected.iter().copied()), out);
    }

    /// When it next wants an event.
    pub fn wake_at(&self) -> Option<Time> {
        (!self.is_done()).then_some(self.send_at)
    }

    fn send<N>(&self, validators: &[ValidatorId], out: &mut Vec<Action<N>>) {
        for (false_proof, answered) in self.brought.values() {
            let to =
                Vec::from_iter(validators.iter().filter(|id| !answered.contains(id)).map(|&id| Peer::Validator(id)));
            if !to.is_empty() {
                out.push(Action::Send(to, Message::Ledger(LedgerMessage::Accuse(Box::new(false_proof.clone())))));
            }
        }
    }

    fn take_answer(&mut self, validator: ValidatorId, id: Digest, reason: &str) {
        let Some((false_proof, answered)) = self.brought.get_mut(&id) else { return };
        tracing::info!(
            validator = validator.0,
            job = false_proof.job.0,
            reason,
            "a validator has dealt with a false proof"
        );
        answered.insert(validator);
        if answered.len() > self.venue.genesis.validators.len() - self.venue.quorum() {
            self.brought.remove(&id);
        }
    }
}
