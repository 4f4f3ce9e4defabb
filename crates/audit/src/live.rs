//! Auditing a running venue through its relays.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::{Followed, Follower, Ledger};
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{Digest, Time};
use qm_protocol::{Action, Core, Event, FinalBlock, Message, Peer, RelayId, Snapshot, Urgency, Venue};
use qm_protocol::{Refusal, Verdict, WorkerId, proof_digest};

use crate::proofs::Docket;
use crate::{Clerk, Dossier, ProofError, SlotProofs};

const VERIFIER: WorkerId = WorkerId(0);
/// The results whose proofs are being fetched or checked at once.
const AT_ONCE: usize = 3;
/// An auditor that is further behind than this skips the oldest results, and says so.
const MAX_WAITING: usize = 256;
/// A proof is asked of each relay in turn, this often and this far apart.
const TRIES: usize = 6;
const RETRY: Duration = Duration::from_millis(1500);

type Bodies = BTreeMap<Digest, Arc<Vec<u8>>>;

/// Follows the ledger, fetches each result's proofs, and checks them in a worker.
#[derive(Debug)]
pub struct Auditor {
    follower: Follower,
    clerk: Clerk,
    /// Whether it reports blocks and proofs too, for a [`Record`](crate::Record).
    recording: bool,
    docket: Docket,
    waiting: VecDeque<SlotProofs>,
    fetching: Vec<Fetch>,
    verifying: usize,
    /// The makings of the result that it took up last. Its tape is the next one's parent's.
    previous: BTreeSet<JobId>,
    relays: BTreeSet<RelayId>,
}

#[derive(Debug)]
struct Fetch {
    proofs: SlotProofs,
    bodies: Bodies,
    tries: usize,
    next_try: Time,
}

/// What an auditor reports, and what it passes to its worker.
#[derive(Debug)]
pub enum Note {
    /// The block at this height is certified, and the auditor's own ledger agrees with it.
    Reached(u64),
    /// A result's proofs have been looked at.
    Checked(Slot, Result<(), ProofError>),
    /// A slot was refused.
    Refused(Slot, Refusal),
    /// A node was slashed, on evidence that the auditor's own ledger has checked.
    Slashed(Box<Dossier>),
    /// The relays no longer had the blocks before this checkpoint, so the auditor goes on from it.
    Restored(Arc<Snapshot>),
    /// For a record: the next block.
    Block(FinalBlock),
    /// For a record: a proof.
    Proof(Arc<Vec<u8>>),
    /// To the worker.
    Verify(Box<SlotProofs>, Bodies),
}

impl Auditor {
    /// An auditor of `venue`. If it is `recording`, it also reports all that a record holds.
    pub fn new(venue: Arc<Venue>, recording: bool) -> Self {
        let relays = (0..venue.genesis.relays.len()).map(|i| Peer::Relay(RelayId(i as u16)));
        Self {
            clerk: Clerk::new(&venue),
            follower: Follower::new(Ledger::new(venue), relays),
            recording,
            docket: Docket::default(),
            waiting: VecDeque::new(),
            fetching: Vec::new(),
            verifying: 0,
            previous: BTreeSet::new(),
            relays: BTreeSet::new(),
        }
    }

    fn start(&self, out: &mut Vec<Action<Note>>) {
        let venue = self.follower.ledger().venue();
        out.push(Action::Spawn(VERIFIER, Urgency::Background, Box::new(Verifier(Arc::clone(venue)))));
        for (endpoint, id) in venue.genesis.relays.iter().zip(0..) {
            out.push(Action::Know { peer: Peer::Relay(RelayId(id)), endpoint: endpoint.clone(), dial: true });
        }
    }

    fn followed(&mut self, followed: Followed, out: &mut Vec<Action<Note>>) {
        match followed {
            Followed::Block(block) => {
                self.read_block(&block, out);
                out.extend(self.recording.then_some(Action::Report(Note::Block(block))));
            }
            Followed::Restored(snapshot) => out.push(Action::Report(Note::Restored(snapshot))),
            Followed::Ended(..) => {}
        }
    }

    fn read_block(&mut self, block: &FinalBlock, out: &mut Vec<Action<Note>>) {
        let header = &block.certificate.header;
        out.push(Action::Report(Note::Reached(header.height)));
        for (slot, verdict) in header.verdicts() {
            if let Verdict::Refused(refusal) = verdict {
                out.push(Action::Report(Note::Refused(slot, *refusal)));
            }
        }
        let dossiers = self.clerk.observe(block).into_iter();
        out.extend(dossiers.map(|dossier| Action::Report(Note::Slashed(Box::new(dossier)))));
        self.waiting.extend(self.docket.observe(self.follower.ledger(), header));
        for skipped in self.waiting.drain(..self.waiting.len().saturating_sub(MAX_WAITING)) {
            out.push(Action::Report(Note::Checked(skipped.slot(), Err(ProofError::Missing(skipped.slot_digest())))));
        }
    }

    fn fetched(&mut self, digest: Digest, body: Arc<Vec<u8>>, out: &mut Vec<Action<Note>>) {
        let wants = |fetch: &&mut Fetch| fetch.missing().any(|it| it == digest);
        if let Some(fetch) = self.fetching.iter_mut().find(wants).filter(|_| proof_digest(&body) == digest) {
            out.extend(self.recording.then(|| Action::Report(Note::Proof(Arc::clone(&body)))));
            fetch.bodies.insert(digest, body);
        }
    }

    fn work(&mut self, now: Time, out: &mut Vec<Action<Note>>) {
        let is_over =
            |fetch: &mut Fetch| fetch.missing().next().is_none() || (fetch.tries == TRIES && fetch.next_try <= now);
        for fetch in self.fetching.extract_if(.., is_over) {
            self.verifying += 1;
            out.push(Action::Tell(VERIFIER, Note::Verify(Box::new(fetch.proofs), fetch.bodies)));
        }
        while self.fetching.len() + self.verifying < AT_ONCE
            && let Some(mut proofs) = self.waiting.pop_front()
        {
            let makings = proofs.makings().collect();
            proofs.skip(&std::mem::replace(&mut self.previous, makings));
            self.fetching.push(Fetch { proofs, bodies: Bodies::new(), tries: 0, next_try: now });
        }
        for fetch in self.fetching.iter_mut().filter(|fetch| fetch.next_try <= now) {
            fetch.next_try = now + RETRY;
            if let Some(&relay) = self.relays.iter().cycle().nth(fetch.tries) {
                out.extend(
                    fetch.missing().map(|digest| Action::Send(vec![Peer::Relay(relay)], Message::Fetch(digest))),
                );
                fetch.tries += 1;
            }
        }
    }
}

impl Fetch {
    fn missing(&self) -> impl Iterator<Item = Digest> {
        self.proofs.digests().filter(|digest| !self.bodies.contains_key(digest))
    }
}

impl Core for Auditor {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        match event {
            Event::Start => self.start(out),
            Event::Tick => drop(self.follower.tick(now, out)),
            Event::Connected { peer: peer @ Peer::Relay(relay), .. } => {
                self.relays.insert(relay);
                self.follower.connected(now, peer, out);
            }
            Event::Disconnected(peer @ Peer::Relay(relay)) => {
                self.relays.remove(&relay);
                self.follower.disconnected(now, peer, out);
            }
            Event::Message(peer, Message::Ledger(message)) => {
                let mut followed = Vec::from_iter(self.follower.receive(now, peer, message));
                loop {
                    followed.into_iter().for_each(|it| self.followed(it, out));
                    followed = self.follower.advance(now, out);
                    if followed.is_empty() {
                        break;
                    }
                }
            }
            Event::Message(_, Message::Fetched(digest, Some(body))) => self.fetched(digest, body, out),
            Event::Note(note @ Note::Checked(..)) => {
                self.verifying = self.verifying.saturating_sub(1);
                out.push(Action::Report(note));
            }
            _ => {}
        }
        self.work(now, out);
    }

    fn wake_at(&self) -> Option<Time> {
        self.fetching.iter().map(|fetch| fetch.next_try).chain(self.follower.wake_at()).min()
    }
}

struct Verifier(Arc<Venue>);

impl Core for Verifier {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        if let Event::Note(Note::Verify(proofs, bodies)) = event {
            let outcome = proofs.verify(&self.0, |digest| bodies.get(digest).cloned());
            out.push(Action::Report(Note::Checked(proofs.slot(), outcome)));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}
