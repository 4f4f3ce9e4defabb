//! Follows the ledger from outside, as anyone may, and fetches proofs through the relays.

use std::sync::Arc;

use anyhow::Result;
use qm_ledger::{Followed, Follower, Ledger};
use qm_net::{Meter, Settings, Shell};
use qm_primitives::{Digest, SigningKey, Time};
use qm_protocol::{Action, Core, Event, FinalBlock, Message, Peer, RelayId, ValidatorId, Venue};

/// What an observer is asked, and what it reports.
pub enum Note {
    /// Asks one of the relays for the proof with this hash. There may be no answer.
    Fetch(RelayId, Digest),
    /// A relay's answer, unchecked.
    Fetched(RelayId, Digest, Arc<Vec<u8>>),
    /// A block that has been checked, and the ledger after it.
    Block(Box<(FinalBlock, Ledger)>),
    /// The validators no longer keep the blocks before this height.
    Skipped(u64),
}

struct Observer(Follower);

/// Starts one at the first block.
pub fn start_observer(venue: &Arc<Venue>, meter: &Meter) -> Result<Shell<Note>> {
    let settings = Settings { meter: meter.clone(), ..Settings::new(SigningKey::from_seed(&rand::random()), venue.id) };
    Ok(Shell::start(Observer(Follower::of_validators(venue.clone(), 0)), settings)?)
}

impl Core for Observer {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        let follower = &mut self.0;
        match event {
            Event::Start => {
                let genesis = &follower.ledger().venue().genesis;
                let validators = (0..=u8::MAX).map(|id| Peer::Validator(ValidatorId(id))).zip(&genesis.validators);
                let relays = (0..2).map(|id| Peer::Relay(RelayId(id))).zip(&genesis.relays);
                let peers = validators.chain(relays);
                out.extend(peers.map(|(peer, endpoint)| Action::Know { peer, endpoint: endpoint.clone(), dial: true }));
            }
            Event::Tick => _ = follower.tick(now, out),
            Event::Connected { peer, .. } => follower.connected(now, peer, out),
            Event::Disconnected(peer) => follower.disconnected(now, peer, out),
            Event::Message(peer, Message::Ledger(message)) => {
                if let Some(Followed::Restored(_)) = follower.receive(now, peer, message) {
                    out.push(Action::Report(Note::Skipped(follower.ledger().height() + 1)));
                }
                while let Some(Followed::Block(block)) = follower.advance(now, out).into_iter().next() {
                    out.push(Action::Report(Note::Block(Box::new((block, follower.ledger().clone())))));
                }
            }
            Event::Message(Peer::Relay(relay), Message::Fetched(digest, Some(bytes))) => {
                out.push(Action::Report(Note::Fetched(relay, digest, bytes)))
            }
            Event::Note(Note::Fetch(relay, digest)) => {
                out.push(Action::Send(vec![Peer::Relay(relay)], Message::Fetch(digest)))
            }
            Event::Message(..) | Event::Note(_) => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }
}
