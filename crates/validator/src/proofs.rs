//! Keeping each [proof that only a triple has](ScarceProof), until the archives have it.
//!
//! The ledger names the proof once all three provers have reported it, and records it only when a quorum of validators has
//! signed that it is on their disks. One prover is honest and serves it, so the others gain nothing by withholding it.
//!
//! Traders wait for a candidate's, so that is fetched as soon as the three reports are here, while they are put in order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::{Ledger, ScarceProof};
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{ClockStep, Digest, NodeId, Time};
use qm_protocol::{
    Action, Archived, Core, Disk, Event, Fetching, KeptProof, Message, Peer, Product, Says, Transaction, Urgency,
    ValidatorId, WorkerId, disk_trouble, proof_digest,
};

use crate::paces::Paces;
use crate::states::{CATCHING_UP, TELL_AGAIN};
use crate::{Note, Out};

pub(crate) const FILER: WorkerId = WorkerId(u64::MAX - 1);
const PREFIX: &str = "proof-";
/// Callers are served in turn, and no more often than this.
const SERVE_EVERY: Duration = Duration::from_millis(250);
/// How long a proof stays after the archives need no node's copy. They say that too when no node has one, and then ask here.
const GRACE: Duration = Duration::from_secs(600);

/// Passes between the core and the worker that reads and writes proofs.
#[derive(Debug)]
pub struct ProofNote(Errand);

#[derive(Debug)]
enum Errand {
    /// See whether an earlier life's file is right.
    Check(Label),
    /// Write what a peer has sent, if it is right.
    Write(Label, Peer, Arc<Vec<u8>>),
    /// The answer to either: the proof is on disk, and came from this peer.
    Kept(Label, Option<Peer>),
    /// The other answer.
    Wrong(Label),
    Serve(Label, Peer),
    Served,
    Remove(Vec<Label>),
}

impl From<Errand> for Note {
    fn from(errand: Errand) -> Self {
        Self::Proof(ProofNote(errand))
    }
}

#[derive(Clone, Copy, Debug)]
struct Label {
    slot: Slot,
    digest: Digest,
}

impl Label {
    fn file_name(self) -> String {
        format!("{PREFIX}{:012}-{}", self.slot.0, blake3::Hash::from(self.digest.0))
    }

    fn parse(name: &str) -> Option<Self> {
        let (slot, digest) = name.strip_prefix(PREFIX)?.split_once('-')?;
        Some(Self { slot: Slot(slot.parse().ok()?), digest: Digest(blake3::Hash::from_hex(digest).ok()?.into()) })
    }
}

struct File {
    label: Label,
    /// Once the ledger has done with its slot: a height after which no block names it.
    named_by: Option<u64>,
    /// Since when no archive has needed it.
    spare_since: Option<Time>,
}

impl File {
    fn of(label: Label) -> (Digest, Self) {
        (label.digest, Self { label, named_by: None, spare_since: None })
    }
}

struct Wanted {
    label: Label,
    is_kept: bool,
    /// From its turn until it is on disk.
    fetching: Option<Fetching>,
    /// How many copies the worker has yet to check.
    checking: usize,
    tell_at: Time,
}

pub(crate) struct Proofs {
    me: ValidatorId,
    /// No archive will ask for them.
    no_archive: bool,
    files: BTreeMap<Digest, File>,
    /// Those that the ledger waits for.
    wanted: BTreeMap<JobId, Wanted>,
    /// The hash that each prover has reported of a candidate's proof.
    reports: BTreeMap<JobId, BTreeMap<NodeId, Digest>>,
    paces: Paces,
    askers: VecDeque<(Peer, Label)>,
    serve_at: Time,
    /// One is read at a time, so a slow disk fills no memory.
    is_serving: bool,
    wake_at: Option<Time>,
}

impl Proofs {
    pub fn open(disk: &dyn Disk, me: ValidatorId, no_archive: bool) -> io::Result<Self> {
        let files = disk.list(PREFIX)?.iter().filter_map(|name| Label::parse(name)).map(File::of).collect();
        let (wanted, reports, paces, askers, serve_at) = Default::default();
        Ok(Self { me, no_archive, files, wanted, reports, paces, askers, serve_at, is_serving: false, wake_at: None })
    }

    pub fn start(disk: Arc<dyn Disk>, out: &mut Out) {
        out.push(Action::Spawn(FILER, Urgency::Now, Box::new(Filer(disk))));
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.files.values_mut().flat_map(|file| &mut file.spare_since).chain([&mut self.serve_at]));
        self.paces.clock_set(step);
        for wanted in self.wanted.values_mut() {
            step.shift([&mut wanted.tell_at]);
            wanted.fetching.iter_mut().for_each(|fetching| fetching.clock_set(step));
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let serve_at = (!self.is_serving && !self.askers.is_empty()).then_some(self.serve_at);
        self.wake_at.into_iter().chain(serve_at).min()
    }

    /// Takes note of a transaction that has passed the ledger's check, if it reports a candidate's proof.
    pub fn note_report(&mut self, ledger: &Ledger, transaction: &Transaction) {
        if let Transaction::Notice(notice) = transaction
            && let Says::Done(job, Product::Proof { proof, .. }) = notice.body.says
            && ledger.job(job).is_some_and(|work| ledger.is_urgent(work))
        {
            self.reports.entry(job).or_default().entry(notice.body.node).or_insert(proof);
        }
    }

    /// The proofs that the ledger is about to name. One of the three that report each is honest, so it is a true one.
    fn coming<'a>(&mut self, ledger: &Ledger, keepers: &'a BTreeSet<ValidatorId>) -> Vec<ScarceProof<'a>> {
        self.reports.retain(|&job, _| ledger.job(job).is_some_and(|work| work.scarce_proof().is_none()));
        let agreed = |(&job, reports): (&JobId, &BTreeMap<NodeId, Digest>)| {
            let (work, &digest) = ledger.job(job).zip(reports.values().next())?;
            let (slot, provers) = (work.job.slot, work.job.crew.members);
            let is_agreed = provers.iter().all(|node| reports.get(&node) == Some(&digest));
            is_agreed.then_some(ScarceProof { job, slot, digest, provers, keepers })
        };
        self.reports.iter().filter_map(agreed).collect()
    }

    /// Whether this is a proof that the ledger waits for, and that is here.
    pub fn can_supply(&self, digest: Digest) -> bool {
        self.wanted.values().any(|wanted| wanted.label.digest == digest && wanted.is_kept)
    }

    /// Traders wait for a colleague's copy, so that goes before the archives' and the guests'.
    pub fn on_fetch(&mut self, from: Peer, digest: Digest, out: &mut Out) {
        let is_colleague = |peer: Peer| matches!(peer, Peer::Validator(_));
        self.askers.retain(|&(asker, label)| asker != from || is_colleague(from) && label.digest != digest);
        let Some(file) = self.files.get(&digest) else {
            return out.push(Action::Send(vec![from], Message::Fetched(digest, None)));
        };
        let ahead = self.askers.iter().take_while(|&&(asker, _)| is_colleague(asker) || !is_colleague(from)).count();
        self.askers.insert(ahead, (from, file.label));
    }

    pub fn on_fetched(&mut self, now: Time, from: Peer, digest: Digest, bytes: Option<Arc<Vec<u8>>>, out: &mut Out) {
        if let Some(wanted) = self.wanted.values_mut().find(|wanted| wanted.label.digest == digest)
            && wanted.fetching.as_mut().is_some_and(|fetching| fetching.takes_answer(now, from))
            && let Some(bytes) = bytes
        {
            wanted.checking += 1;
            out.push(Action::Tell(FILER, Errand::Write(wanted.label, from, bytes).into()));
        }
    }

    /// A link has ended, and with it any answer that was on its way.
    pub fn forget(&mut self, now: Time, peer: Peer) {
        self.askers.retain(|&(asker, _)| asker != peer);
        for fetching in self.wanted.values_mut().flat_map(|wanted| &mut wanted.fetching) {
            fetching.takes_answer(now, peer);
        }
    }

    /// Deletes those that no archive has needed for some time.
    pub fn prune(&mut self, now: Time, ledger: &Ledger, archived: &Archived, out: &mut Out) {
        let is_spare = |_: &Digest, file: &mut File| {
            // After a restart the ledger may be older than its files.
            let slot = file.label.slot;
            let is_open = slot >= ledger.next_verdict()
                || ledger.slot(slot).is_some_and(|it| it.is_settled() && it.proof.is_none());
            file.named_by = (!is_open).then(|| file.named_by.unwrap_or(ledger.height()));
            let is_archived = |height| NodeId::all().all(|node| archived.has_proof(node, slot, height));
            let is_unneeded = file.named_by.is_some_and(|height| self.no_archive || is_archived(height));
            file.spare_since = is_unneeded.then(|| file.spare_since.unwrap_or(now));
            file.spare_since.is_some_and(|since| now >= since + GRACE)
        };
        let spare = Vec::from_iter(self.files.extract_if(.., is_spare).map(|(_, file)| file.label));
        out.extend((!spare.is_empty()).then(|| Action::Tell(FILER, Errand::Remove(spare).into())));
    }

    pub fn errand_done(&mut self, now: Time, ProofNote(errand): ProofNote) {
        match errand {
            Errand::Kept(label, supplier) => {
                self.files.extend([File::of(label)]);
                for wanted in self.wanted.values_mut().filter(|wanted| wanted.label.digest == label.digest) {
                    wanted.is_kept = true;
                    wanted.fetching.take().iter().for_each(|fetching| self.paces.note(now, fetching, supplier));
                }
            }
            Errand::Wrong(label) => {
                let wanted = self.wanted.values_mut().filter(|wanted| wanted.label.digest == label.digest);
                wanted.for_each(|wanted| wanted.checking = wanted.checking.saturating_sub(1));
            }
            Errand::Served => self.is_serving = false,
            _ => {}
        }
    }

    /// Fetches what the ledger waits for, and gives this validator's word for each that is here, until the ledger has it.
    pub fn advance(
        &mut self,
        now: Time,
        ledger: &Ledger,
        linked: impl Iterator<Item = Peer> + Clone,
        out: &mut Out,
    ) -> Vec<KeptProof> {
        let (mut earlier, mut words) = (std::mem::take(&mut self.wanted), Vec::new());
        self.wake_at = None;
        // They come one at a time, or on a slow link each would hold up the others.
        let mut may_ask = now.since(ledger.time()) < CATCHING_UP;
        let nobody = BTreeSet::new();
        let coming = self.coming(ledger, &nobody).into_iter().map(|proof| (proof, false));
        for (proof, is_named) in ledger.scarce_proofs().map(|proof| (proof, true)).chain(coming) {
            let mut wanted = earlier.remove(&proof.job).unwrap_or_else(|| self.begin(now, &proof, out));
            let again = if is_named && wanted.is_kept && !proof.keepers.contains(&self.me) {
                if wanted.tell_at <= now {
                    wanted.tell_at = now + TELL_AGAIN;
                    words.push(KeptProof { validator: self.me, job: proof.job, proof: proof.digest });
                }
                Some(wanted.tell_at)
            } else if !wanted.is_kept && wanted.checking == 0 && may_ask {
                let fetching = wanted.fetching.get_or_insert_with(|| self.paces.fetching(now, ledger.venue(), &proof));
                let again =
                    fetching.ask(now, &self.paces.sources(&proof, self.me, linked.clone()), self.me.0.into(), out);
                may_ask = fetching.has_asked_all();
                Some(again)
            } else {
                None
            };
            self.wake_at = self.wake_at.into_iter().chain(again).min();
            self.wanted.insert(proof.job, wanted);
        }
        earlier.values().flat_map(|wanted| &wanted.fetching).for_each(|it| self.paces.note(now, it, None));
        if self.no_archive {
            self.prune(now, ledger, &Archived::default(), out);
        }
        if !self.is_serving
            && now >= self.serve_at
            && let Some((peer, label)) = self.askers.pop_front()
        {
            (self.is_serving, self.serve_at) = (true, now + SERVE_EVERY);
            out.push(Action::Tell(FILER, Errand::Serve(label, peer).into()));
        }
        words
    }

    fn begin(&self, now: Time, proof: &ScarceProof, out: &mut Out) -> Wanted {
        let label = Label { slot: proof.slot, digest: proof.digest };
        let has_file = self.files.contains_key(&label.digest);
        out.extend(has_file.then(|| Action::Tell(FILER, Errand::Check(label).into())));
        Wanted { label, is_kept: false, fetching: None, checking: has_file.into(), tell_at: now }
    }
}

/// The worker. It is not the one for states, so that neither waits for the other.
struct Filer(Arc<dyn Disk>);

impl Filer {
    fn run(&self, errand: Errand, out: &mut Out) -> io::Result<Option<Errand>> {
        // A file that cannot be read is as good as absent. An asker checks what it gets.
        let read = |label: Label| self.0.read(&label.file_name()).unwrap_or_default();
        Ok(match errand {
            Errand::Check(label) if read(label).is_some_and(|proof| proof_digest(&proof) == label.digest) => {
                Some(Errand::Kept(label, None))
            }
            Errand::Write(label, from, proof) if proof_digest(&proof) == label.digest => {
                self.0.write(&label.file_name(), &proof)?;
                Some(Errand::Kept(label, Some(from)))
            }
            Errand::Check(label) | Errand::Write(label, ..) => Some(Errand::Wrong(label)),
            Errand::Serve(label, to) => {
                out.push(Action::Send(vec![to], Message::Fetched(label.digest, read(label).map(Arc::new))));
                Some(Errand::Served)
            }
            Errand::Remove(labels) => labels.iter().try_for_each(|it| self.0.remove(&it.file_name())).map(|()| None)?,
            Errand::Kept(..) | Errand::Wrong(_) | Errand::Served => None,
        })
    }
}

impl Core for Filer {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        let Event::Note(Note::Proof(ProofNote(errand))) = event else { return };
        match self.run(errand, out) {
            Ok(answer) => out.extend(answer.map(|answer| Action::Report(answer.into()))),
            Err(error) => out.push(Action::Halt(format!(
                "cannot keep a triple's proof on disk: {error} ({})",
                disk_trouble(&error)
            ))),
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn name(&self) -> &'static str {
        "proofs"
    }
}
