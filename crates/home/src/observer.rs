//! Follows the ledger from outside, as anyone may, and fetches proofs through the relays.

use std::sync::Arc;

use anyhow::Result;
use qm_ledger::{Followed, Follower, Ledger, Rejection};
use qm_net::{Meter, Settings, Shell};
use qm_primitives::{Digest, Signed, SigningKey, Time};
use qm_protocol::{
    Action, Core, Endpoint, Event, FinalBlock, LedgerMessage, Message, Peer, Reached, Recipient, RelayId, Transaction,
    ValidatorId, Venue,
};

use crate::folder::Via;

/// How many relays it calls.
const RELAYS: u16 = 2;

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
    /// Asks this server how far the ledger has been signed, with this nonce. There may be no answer.
    HowFar(Peer, Digest),
    /// An answer, unchecked.
    Reached(Signed<Reached>),
    /// Asks for a transaction to be seen onto the ledger.
    Submit(Box<Transaction>),
    /// The transaction with this id was applied in the block just reported, unless there is a rejection.
    Ended(Digest, Option<Rejection>),
}

struct Observer(Follower, Option<Peer>);

/// Starts one at the first block.
pub fn start_observer(venue: &Arc<Venue>, meter: &Meter) -> Result<Shell<Note>> {
    start(Follower::of_validators(venue.clone(), 0), Via::new(), meter)
}

/// Starts one at the block after this ledger's last.
pub fn start_observer_after(ledger: Ledger, via: Via, meter: &Meter) -> Result<Shell<Note>> {
    let validators = (0..=u8::MAX).take(ledger.venue().genesis.validators.len());
    start(Follower::new(ledger, validators.map(|id| Peer::Validator(ValidatorId(id)))), via, meter)
}

/// Starts one that calls only this server. If the ledger has no block, it begins at a validator's latest checkpoint.
pub fn start_observer_of(server: Peer, ledger: Ledger, via: Via) -> Result<Shell<Note>> {
    let follower = Follower::new(ledger, [server]);
    let follower = if matches!(server, Peer::Validator(_)) { follower.skipping_history() } else { follower };
    launch(Observer(follower, Some(server)), via, &Meter::default())
}

/// Those that an observer calls.
pub fn servers(venue: &Venue) -> impl Iterator<Item = (Peer, &Endpoint)> {
    let validators = (0..=u8::MAX).map(|id| Peer::Validator(ValidatorId(id))).zip(&venue.genesis.validators);
    validators.chain((0..RELAYS).map(|id| Peer::Relay(RelayId(id))).zip(&venue.genesis.relays))
}

fn start(follower: Follower, via: Via, meter: &Meter) -> Result<Shell<Note>> {
    launch(Observer(follower, None), via, meter)
}

fn launch(observer: Observer, via: Via, meter: &Meter) -> Result<Shell<Note>> {
    let venue = observer.0.ledger().venue();
    let settings = Settings {
        meter: meter.clone(),
        via,
        ..Settings::new(SigningKey::from_seed(&rand::random()), venue, Recipient::Reader)
    };
    Ok(Shell::start(observer, settings)?)
}

fn report(follower: &Follower, followed: impl IntoIterator<Item = Followed>, out: &mut Vec<Action<Note>>) {
    let note = |followed| match followed {
        Followed::Block(block) => Note::Block(Box::new((block, follower.ledger().clone()))),
        Followed::Restored(_) => Note::Skipped(follower.ledger().height() + 1),
        Followed::Ended(id, rejection) => Note::Ended(id, rejection),
    };
    out.extend(followed.into_iter().map(note).map(Action::Report));
}

impl Core for Observer {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        let follower = &mut self.0;
        match event {
            Event::Start => {
                let peers = servers(follower.ledger().venue()).filter(|(peer, _)| self.1.is_none_or(|it| it == *peer));
                out.extend(peers.map(|(peer, endpoint)| Action::Know { peer, endpoint: endpoint.clone(), dial: true }));
            }
            Event::Tick => {
                let ended = follower.tick(now, out);
                report(follower, ended, out);
            }
            Event::ClockSet(step) => follower.clock_set(step),
            Event::Connected { peer, .. } => follower.connected(now, peer, out),
            Event::Disconnected(peer) => follower.disconnected(now, peer, out),
            Event::Message(_, Message::Ledger(LedgerMessage::Reached(reached))) => {
                out.extend(self.1.map(|_| Action::Report(Note::Reached(reached))))
            }
            Event::Message(peer, Message::Ledger(message)) => {
                let restored = follower.receive(now, peer, message);
                report(follower, restored, out);
                while let Some(followed) = Some(follower.advance(now, out)).filter(|it| !it.is_empty()) {
                    report(follower, followed, out);
                }
            }
            Event::Message(Peer::Relay(relay), Message::Fetched(digest, Some(bytes))) => {
                out.push(Action::Report(Note::Fetched(relay, digest, bytes)))
            }
            Event::Note(Note::Fetch(relay, digest)) => {
                out.push(Action::Send(vec![Peer::Relay(relay)], Message::Fetch(digest)))
            }
            Event::Note(Note::HowFar(peer, nonce)) => {
                out.push(Action::Send(vec![peer], Message::Ledger(LedgerMessage::HowFar(nonce))))
            }
            Event::Note(Note::Submit(transaction)) => _ = follower.submit(now, *transaction, out),
            Event::Message(..) | Event::Note(_) => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }
}
