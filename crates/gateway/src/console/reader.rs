//! A core that follows the ledger through the relays.

use std::sync::Arc;

use qm_ledger::{Followed, Follower, Ledger};
use qm_primitives::Time;
use qm_protocol::{Action, Core, Event, FinalBlock, Message, Peer, RelayId, Venue};

/// A block that has been checked, and the ledger after it.
pub struct Read {
    pub block: FinalBlock,
    pub ledger: Ledger,
}

pub struct Reader(Follower);

impl Reader {
    pub fn new(venue: Arc<Venue>) -> Self {
        let relays = (0..venue.genesis.relays.len()).map(|relay| Peer::Relay(RelayId(relay as u16)));
        Self(Follower::new(Ledger::new(venue), relays))
    }
}

impl Core for Reader {
    type Note = Box<Read>;

    fn handle(&mut self, now: Time, event: Event<Self::Note>, out: &mut Vec<Action<Self::Note>>) {
        let follower = &mut self.0;
        let mut followed = Vec::new();
        match event {
            Event::Start => {
                let relays = follower.ledger().venue().genesis.relays.iter().cloned().zip(0..);
                out.extend(relays.map(|(endpoint, id)| Action::Know {
                    peer: Peer::Relay(RelayId(id)),
                    endpoint,
                    dial: true,
                }));
            }
            Event::Tick => followed = follower.tick(now, out),
            Event::Connected { peer, .. } => follower.connected(now, peer, out),
            Event::Disconnected(peer) => follower.disconnected(now, peer, out),
            Event::Message(peer, Message::Ledger(message)) => followed.extend(follower.receive(now, peer, message)),
            Event::Message(..) | Event::Note(_) => {}
        }
        loop {
            for step in followed {
                if let Followed::Block(block) = step {
                    out.push(Action::Report(Box::new(Read { block, ledger: follower.ledger().clone() })));
                }
            }
            followed = follower.advance(now, out);
            if followed.is_empty() {
                return;
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }
}
