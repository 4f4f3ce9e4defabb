//! Away notices for a node whose program is still taking its test, so that the test is not silence.

use std::sync::Arc;

use qm_primitives::{SigningKey, Time};
use qm_protocol::{Action, Core, Event, LedgerMessage, Message, Peer, ValidatorId, Venue};

use crate::life::Life;

/// It reads no block, touches no disk, and signs nothing else. So it can do no harm if the program turns out to be wrong.
pub struct Herald {
    venue: Arc<Venue>,
    identity: SigningKey,
    life: Life,
    wake_at: Option<Time>,
}

impl Herald {
    /// For the node with this key.
    pub fn new(venue: Arc<Venue>, identity: SigningKey) -> Self {
        Self { venue, identity, life: Life::default(), wake_at: None }
    }
}

impl Core for Herald {
    type Note = ();

    fn handle(&mut self, now: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
        if let Event::Start = event {
            for (id, endpoint) in (0..=u8::MAX).zip(&self.venue.genesis.validators) {
                out.push(Action::Know {
                    peer: Peer::Validator(ValidatorId(id)),
                    endpoint: endpoint.clone(),
                    dial: true,
                });
            }
        }
        if let Event::Message(from, Message::Ledger(LedgerMessage::PastNotice(past))) = &event {
            self.life.recall(now, &self.venue, &self.identity, *from, past);
        }
        let newly_linked = if let Event::Connected { peer, .. } = event { Some(peer) } else { None };
        self.life.knock(now, &self.venue, &self.identity, newly_linked, out);
        self.wake_at = Some(now + self.venue.genesis.terms.span(1) / 4);
    }

    fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }
}
