//! Keeping the proofs of a triple that trades alone, until the archives have them.
//!
//! No other node is up to take a copy, so each prover sends the proof to more validators than can be corrupt, and
//! reports once one of them has it. A validator writes the one whose hash the ledger then records. Nothing waits for the
//! write: a proof that was held back after its permit would spend openings, of which a triple has few.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::{ClockStep, Digest, NODES, NodeId, Time};
use qm_protocol::{
    Action, Archived, Bulletin, Core, Disk, Event, Header, Message, Peer, Urgency, WorkerId, disk_trouble, proof_digest,
};

use crate::{Note, Out};

pub(crate) const FILER: WorkerId = WorkerId(u64::MAX - 1);
const PREFIX: &str = "proof-";
/// More than a triple can have proofs under way.
const OFFERS_PER_NODE: usize = 8;
const OFFERED_BYTES_PER_NODE: usize = 64 << 20;
/// A proof travels more slowly than its report, so it may come after so many later ones are recorded.
const MOST_RECORDED: usize = 32;
/// Guests are served in turn, and no more often than this.
const SERVE_EVERY: Duration = Duration::from_millis(250);
/// How long a proof stays after the archives need no node's copy. They say that too when no node has one, and then ask here.
const GRACE: Duration = Duration::from_secs(600);

/// Passes between the core and the worker that reads and writes proofs.
#[derive(Debug)]
pub struct ProofNote(Errand);

#[derive(Debug)]
enum Errand {
    /// Write what a node has sent, if it is right.
    Write(Label, Arc<Vec<u8>>),
    Serve(Label, Peer),
    Remove(Vec<Label>),
    /// The answer to each, with the proof that has been written.
    Done(Option<Label>),
}

impl From<Errand> for Note {
    fn from(errand: Errand) -> Self {
        Self::Proof(ProofNote(errand))
    }
}

#[derive(Clone, Copy, Debug)]
struct Label {
    slot: Slot,
    /// Of the block that names it.
    height: u64,
    digest: Digest,
}

impl Label {
    fn file_name(self) -> String {
        format!("{PREFIX}{:012}-{:012}-{}", self.slot.0, self.height, blake3::Hash::from(self.digest.0))
    }

    fn parse(name: &str) -> Option<Self> {
        let mut parts = name.strip_prefix(PREFIX)?.split('-');
        let (slot, height) = (Slot(parts.next()?.parse().ok()?), parts.next()?.parse().ok()?);
        Some(Self { slot, height, digest: Digest(blake3::Hash::from_hex(parts.next()?).ok()?.into()) })
    }
}

#[derive(Default)]
pub(crate) struct Proofs {
    /// Each is with the time since which the archives have said that they need it no more.
    files: BTreeMap<Digest, (Label, Option<Time>)>,
    /// What each node has sent, and the ledger has yet to name. Oldest first.
    offers: [Vec<(Slot, Arc<Vec<u8>>)>; NODES],
    recorded: VecDeque<Label>,
    askers: VecDeque<(Peer, Label)>,
    unneeded: Vec<Label>,
    /// The node whose offers were last looked at.
    turn: usize,
    serve_at: Time,
    /// The worker has one errand at a time, so a slow disk fills no memory.
    is_busy: bool,
}

impl Proofs {
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        let names = disk.list(PREFIX)?;
        let files = names.iter().filter_map(|name| Label::parse(name)).map(|label| (label.digest, (label, None)));
        Ok(Self { files: files.collect(), ..Self::default() })
    }

    pub fn start(disk: Arc<dyn Disk>, out: &mut Out) {
        out.push(Action::Spawn(FILER, Urgency::Background, Box::new(Filer(disk))));
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.files.values_mut().flat_map(|(_, since)| since).chain([&mut self.serve_at]));
    }

    pub fn wake_at(&self) -> Option<Time> {
        (!self.is_busy && !self.askers.is_empty()).then_some(self.serve_at)
    }

    pub fn on_offer(&mut self, from: NodeId, slot: Slot, proof: Arc<Vec<u8>>) {
        let offers = &mut self.offers[from.index()];
        offers.push((slot, proof));
        while offers.len() > OFFERS_PER_NODE
            || offers.iter().map(|(_, it)| it.len()).sum::<usize>() > OFFERED_BYTES_PER_NODE
        {
            offers.remove(0);
        }
    }

    pub fn on_header(&mut self, header: &Header) {
        for bulletin in &header.bulletins {
            if let Bulletin::Proved { slot, proof: digest, .. } = *bulletin {
                self.recorded.push_front(Label { slot, height: header.height, digest });
            }
        }
        self.recorded.truncate(MOST_RECORDED);
    }

    pub fn on_fetch(&mut self, from: Peer, digest: Digest, out: &mut Out) {
        self.forget(from);
        match self.files.get(&digest) {
            Some(&(label, _)) => self.askers.push_back((from, label)),
            None => out.push(Action::Send(vec![from], Message::Fetched(digest, None))),
        }
    }

    /// A link has ended.
    pub fn forget(&mut self, peer: Peer) {
        self.askers.retain(|&(asker, _)| asker != peer);
    }

    pub fn on_archived(&mut self, now: Time, archived: &Archived) {
        let is_unneeded = |_: &Digest, (label, since): &mut (Label, Option<Time>)| {
            let is_archived = NodeId::all().all(|node| archived.has_proof(node, label.slot, label.height));
            *since = is_archived.then(|| since.unwrap_or(now));
            since.is_some_and(|since| now >= since + GRACE)
        };
        self.unneeded.extend(self.files.extract_if(.., is_unneeded).map(|(_, (label, _))| label));
    }

    pub fn errand_done(&mut self, ProofNote(errand): ProofNote) {
        if let Errand::Done(written) = errand {
            self.is_busy = false;
            self.files.extend(written.map(|label| (label.digest, (label, None))));
        }
    }

    pub fn advance(&mut self, now: Time, out: &mut Out) {
        if !self.is_busy
            && let Some(errand) = self.next_errand(now)
        {
            self.is_busy = true;
            out.push(Action::Tell(FILER, errand.into()));
        }
    }

    fn next_errand(&mut self, now: Time) -> Option<Errand> {
        if now >= self.serve_at
            && let Some((peer, label)) = self.askers.pop_front()
        {
            self.serve_at = now + SERVE_EVERY;
            return Some(Errand::Serve(label, peer));
        }
        if !self.unneeded.is_empty() {
            return Some(Errand::Remove(std::mem::take(&mut self.unneeded)));
        }
        // Nodes take turns, so that one's junk holds up no other's proof.
        for _ in 0..NODES {
            self.turn = (self.turn + 1) % NODES;
            let label_of = |slot| self.recorded.iter().find(|label| label.slot == slot);
            for (slot, proof) in self.offers[self.turn].extract_if(.., |(slot, _)| label_of(*slot).is_some()) {
                if let Some(&label) = label_of(slot).filter(|label| !self.files.contains_key(&label.digest)) {
                    return Some(Errand::Write(label, proof));
                }
            }
        }
        None
    }
}

/// The worker. It is not the one for states, which traders wait for.
struct Filer(Arc<dyn Disk>);

impl Filer {
    fn run(&self, errand: Errand, out: &mut Out) -> io::Result<Option<Label>> {
        match errand {
            Errand::Write(label, proof) if proof_digest(&proof) == label.digest => {
                self.0.write(&label.file_name(), &proof)?;
                return Ok(Some(label));
            }
            Errand::Serve(label, to) => {
                // A file that cannot be read is as good as absent. The asker checks what it gets.
                let proof = self.0.read(&label.file_name()).unwrap_or_default();
                out.push(Action::Send(vec![to], Message::Fetched(label.digest, proof.map(Arc::new))));
            }
            Errand::Remove(labels) => labels.iter().try_for_each(|label| self.0.remove(&label.file_name()))?,
            Errand::Write(..) | Errand::Done(_) => {}
        }
        Ok(None)
    }
}

impl Core for Filer {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        let Event::Note(Note::Proof(ProofNote(errand))) = event else { return };
        let action = match self.run(errand, out) {
            Ok(written) => Action::Report(Errand::Done(written).into()),
            Err(error) => {
                Action::Halt(format!("cannot keep a triple's proof on disk: {error} ({})", disk_trouble(&error)))
            }
        };
        out.push(action);
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn name(&self) -> &'static str {
        "proofs"
    }
}
