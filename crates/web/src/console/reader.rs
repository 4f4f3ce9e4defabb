//! A core that follows the ledger through the relays, and asks archives for the evidence from before its time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use qm_audit::Dossier;
use qm_ledger::{Followed, Follower, Ledger};
use qm_primitives::Time;
use qm_protocol::{
    Action, ArchiveId, Core, Endpoint, Event, FinalBlock, FromArchive, Message, NewRelays, Peer, RelayId, ToArchive,
    Venue,
};

const ASK_EVERY: Duration = Duration::from_secs(2);
/// After so many requests it starts again from the first block, as an archive may have filled a hole.
const REQUESTS_IN_A_PASS: u32 = 300;

/// What a reader reports.
pub enum Read {
    /// A block that has been checked, and the ledger after it.
    Block(Box<(FinalBlock, Ledger)>),
    /// An evidence file from an archive. It has not been checked.
    Evidence(Box<Dossier>),
}

pub struct Reader {
    follower: Follower,
    /// The edition of the relays that it knows.
    relays_known: u64,
    /// Those that it was told of at its start.
    new_relays: NewRelays,
    archives: Vec<Endpoint>,
    /// For each archive: the height of the last evidence that it sent, and whether it owes an answer.
    read_through: BTreeMap<Peer, (u64, bool)>,
    requests: u32,
    ask_at: Time,
}

impl Reader {
    pub fn new(venue: Arc<Venue>, archives: Vec<Endpoint>, new_relays: NewRelays) -> Self {
        let relays = (0..venue.genesis.relays.len()).map(|relay| Peer::Relay(RelayId(relay as u16)));
        let follower = Follower::new(Ledger::new(venue), relays);
        Self {
            follower,
            new_relays,
            archives,
            read_through: BTreeMap::new(),
            relays_known: 0,
            requests: 0,
            ask_at: Time(0),
        }
    }

    fn consult_archives(&mut self, now: Time, event: &Event<Read>, out: &mut Vec<Action<Read>>) {
        let archives = (0..=u8::MAX).map(|id| Peer::Archive(ArchiveId(id))).zip(&self.archives);
        match event {
            Event::Start => {
                out.extend(archives.map(|(peer, it)| Action::Know { peer, endpoint: it.clone(), dial: true }))
            }
            Event::Tick if self.ask_at <= now => {
                (self.ask_at, self.requests) = (now + ASK_EVERY, (self.requests + 1) % REQUESTS_IN_A_PASS);
                for (peer, _) in archives {
                    let after =
                        self.read_through.get(&peer).filter(|_| self.requests > 0).map_or(0, |&(after, _)| after);
                    self.read_through.insert(peer, (after, true));
                    out.push(Action::Send(vec![peer], Message::ToArchive(ToArchive::Evidence(after))));
                }
            }
            Event::Message(peer, Message::FromArchive(FromArchive::Evidence(files))) => {
                let Some((after, is_owed @ true)) = self.read_through.get_mut(peer) else { return };
                *is_owed = false;
                for dossier in files.iter().filter_map(|file| Dossier::from_bytes(file).ok()) {
                    *after = dossier.certificate.header.height.max(*after);
                    out.push(Action::Report(Read::Evidence(Box::new(dossier))));
                }
            }
            _ => {}
        }
    }
}

impl Core for Reader {
    type Note = Read;

    fn handle(&mut self, now: Time, event: Event<Self::Note>, out: &mut Vec<Action<Self::Note>>) {
        self.consult_archives(now, &event, out);
        let follower = &mut self.follower;
        let mut followed = Vec::new();
        match event {
            Event::Start => {
                let relays = follower.ledger().venue().genesis.relays.iter().cloned().zip(0..);
                out.extend(relays.map(|(endpoint, id)| Action::Know {
                    peer: Peer::Relay(RelayId(id)),
                    endpoint,
                    dial: true,
                }));
                self.new_relays.introduce(&mut self.relays_known, true, out);
            }
            Event::Tick => followed = follower.tick(now, out),
            Event::ClockSet(step) => {
                follower.clock_set(step);
                step.shift([&mut self.ask_at]);
            }
            Event::Connected { peer, .. } => {
                // A decree may have added it.
                if matches!(peer, Peer::Relay(_)) {
                    follower.add_source(peer);
                }
                follower.connected(now, peer, out);
            }
            Event::Disconnected(peer) => follower.disconnected(now, peer, out),
            Event::Message(peer, Message::Ledger(message)) => followed.extend(follower.receive(now, peer, message)),
            Event::Message(..) | Event::Note(_) => {}
        }
        loop {
            for step in followed {
                if let Followed::Block(block) = step {
                    out.push(Action::Report(Read::Block(Box::new((block, follower.ledger().clone())))));
                }
            }
            followed = follower.advance(now, out);
            if followed.is_empty() {
                return follower.ledger().posts().relays.introduce(&mut self.relays_known, true, out);
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.follower.wake_at().into_iter().chain([self.ask_at]).min()
    }
}
