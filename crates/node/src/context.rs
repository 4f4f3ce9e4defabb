//! What a duty can see and do during one event.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshSerialize;
use qm_ledger::{EpochRecord, Ledger, OpenCall};
use qm_market::Slot;
use qm_primitives::{Digest, NodeId, NodeSet, Time};
use qm_protocol::{Action, Bearers, Core, Disk, Epoch, Evidence, Message, Notice, Peer, Says, Secrets, Transaction};
use qm_protocol::{Step, Urgency, ValidatorId, Venue, WorkerId, borne_by, disk_trouble};
use zeroize::Zeroizing;

use crate::chore::{Chore, Later};
use crate::disk_work::DiskWork;
use crate::jobs::Order;
use crate::memory::Scale;
use crate::note::{Inner, Note};
use crate::{Config, Entropy};

/// The follower sees a notice onto the ledger. If the ledger still wants it after this long, it is handed over again.
const SAY_AGAIN: Duration = Duration::from_secs(1);

/// It is boxed, so that moving it leaves no copy behind.
pub(crate) type Seed = Box<Zeroizing<[u8; 32]>>;

/// What a node is started with. Workers share it.
pub(crate) struct Own {
    pub venue: Arc<Venue>,
    pub scale: Scale,
    pub secrets: Secrets,
    pub disk: Arc<dyn Disk>,
    pub config: Config,
}

/// The seat that an operator was given in an epoch.
pub(crate) fn seat_in(record: &EpochRecord, secrets: &Secrets) -> Option<NodeId> {
    let key = secrets.identity.public();
    NodeId::all().find(|seat| record.nodes[seat.index()].endpoint.key == key)
}

/// An operator's seat. No key ever has two.
pub(crate) fn seat_of(ledger: &Ledger, secrets: &Secrets) -> Option<NodeId> {
    ledger.epochs().iter().rev().find_map(|record| seat_in(record, secrets))
}

/// What the contexts of successive events have in common.
#[derive(Default)]
pub(crate) struct Outbox {
    /// The nodes to which a link is up.
    pub linked: NodeSet,
    /// When a duty next wants a pass.
    pub wake_at: Option<Time>,
    /// For the follower to submit.
    pub transactions: Vec<Transaction>,
    pub disk_work: DiskWork,
    said: BTreeMap<Digest, Time>,
    workers: u64,
}

pub(crate) struct Context<'a> {
    pub now: Time,
    pub own: &'a Arc<Own>,
    pub seat: NodeId,
    pub ledger: &'a Ledger,
    pub outbox: &'a mut Outbox,
    pub entropy: &'a mut Entropy,
    pub out: &'a mut Vec<Action<Note>>,
}

impl<'a> Context<'a> {
    /// A fresh secret, which nothing else that the node holds can give again.
    pub fn random(&mut self) -> Seed {
        let mut seed = Seed::default();
        (self.entropy)(&mut seed);
        seed
    }

    /// The length of this many slots.
    pub fn slots(&self, count: u32) -> Duration {
        self.own.venue.genesis.terms.span(count)
    }

    /// The same, and at least as many seconds.
    pub fn allowance(&self, slots: u32) -> Duration {
        self.own.venue.genesis.terms.allowance(slots)
    }

    /// How long ago a slot closed, for the log of its phases.
    pub fn since_close_ms(&self, slot: Slot) -> u128 {
        self.ledger.schedule().map_or(0, |schedule| self.now.since(schedule.close(slot)).as_millis())
    }

    /// Adds a step to a slot's trace.
    pub fn trace(&mut self, slot: Slot, step: Step) {
        self.out.extend(step.of(slot, self.ledger.schedule()));
    }

    /// Asks for a pass at `time`. Each pass must ask again.
    pub fn wake_at(&mut self, time: Time) {
        self.outbox.wake_at = Some(self.outbox.wake_at.map_or(time, |earlier| earlier.min(time)));
    }

    /// Whether `time` has come. If not, there will be a pass when it does.
    pub fn is_due(&mut self, time: Time) -> bool {
        if self.now < time {
            self.wake_at(time);
        }
        self.now >= time
    }

    /// True when `timer` is unset or due, and then sets it to `every` from now.
    pub fn repeat(&mut self, timer: &mut Option<Time>, every: Duration) -> bool {
        // A timer that is too far off was set before the clock was put back.
        let is_due = timer.is_none_or(|at| at <= self.now || at > self.now + every);
        let next = timer.filter(|_| !is_due).unwrap_or(self.now + every);
        self.wake_at(*timer.insert(next));
        is_due
    }

    /// Whether this node sits on an epoch's committee, and has not been ejected.
    pub fn serves(&self, record: &EpochRecord) -> bool {
        seat_in(record, &self.own.secrets) == Some(self.seat) && record.members().contains(self.seat)
    }

    /// The calls on this node that it has not answered.
    pub fn calls(&self) -> &'a [OpenCall] {
        self.ledger.bond(&self.own.secrets.identity.public()).map_or(&[], |bond| bond.calls())
    }

    pub fn linked_nodes(&self) -> NodeSet {
        self.outbox.linked - self.seat.into()
    }

    pub fn validators(&self) -> impl Iterator<Item = Peer> + use<> {
        (0..self.own.venue.genesis.validators.len()).map(|id| Peer::Validator(ValidatorId(id as u8)))
    }

    pub fn relays(&self) -> impl Iterator<Item = Peer> + use<> {
        let serving = self.ledger.posts().relays.serving(&self.own.venue.genesis);
        Vec::from_iter(serving.map(|(id, _)| Peer::Relay(id))).into_iter()
    }

    /// Sends something of a slot to this node's share of the validators and relays.
    pub fn bear(&mut self, among: NodeSet, slot: Slot, bearers: Bearers, message: Message) {
        self.send(borne_by(self.seat, among, slot, bearers, self.validators().chain(self.relays())), message);
    }

    /// Whether its receipt or vote may go bare. An operator that is being replaced is only a guest of the validators,
    /// and one that is not among the bearers is unlikely to have their body.
    pub fn may_go_bare(&self, among: NodeSet) -> bool {
        among.contains(self.seat) && self.serves(self.ledger.latest_epoch())
    }

    pub fn send(&mut self, to: impl IntoIterator<Item = Peer>, message: Message) {
        self.out.push(Action::Send(to.into_iter().collect(), message));
    }

    /// Sends to those of `nodes` that are not this one.
    pub fn send_to_nodes(&mut self, nodes: NodeSet, message: Message) {
        self.send((nodes - self.seat.into()).iter().map(Peer::Node), message);
    }

    /// Signs a notice, and has it submitted. A duty may say the same in every pass until the ledger shows it.
    pub fn say(&mut self, epoch: Epoch, says: Says) {
        let notice = Notice { epoch, node: self.seat, says };
        if self.is_news(&notice) {
            let notice = self.own.secrets.identity.sign(&self.own.venue.id, notice);
            self.outbox.transactions.push(Transaction::Notice(notice));
        }
    }

    /// Like [`Context::say`], for anything else.
    pub fn submit(&mut self, transaction: Transaction) {
        if self.is_news(&transaction) {
            self.outbox.transactions.push(transaction);
        }
    }

    fn is_news(&mut self, what: &impl BorshSerialize) -> bool {
        let now = self.now;
        self.outbox.said.retain(|_, at| (*at..*at + SAY_AGAIN).contains(&now));
        let digest = Digest::of("quillmark said", what);
        let is_news = !self.outbox.said.contains_key(&digest);
        self.outbox.said.entry(digest).or_insert(now);
        is_news
    }

    /// Submits evidence, unless the accused has nothing left to lose.
    pub fn accuse(&mut self, epoch: Epoch, evidence: Evidence) {
        let accused = evidence.accused();
        if self.ledger.bond_of(epoch, accused).is_some_and(|bond| bond.left > 0) {
            tracing::warn!(%accused, offence = evidence.offence().name(), "submitting evidence");
            if evidence.needs_replay() {
                self.say(epoch, Says::Accuse(evidence));
            } else {
                self.submit(Transaction::Evidence(epoch, evidence));
            }
        }
    }

    pub fn spawn(&mut self, urgency: Urgency, worker: impl Core<Note = Note>) -> WorkerId {
        let id = self.next_worker();
        self.out.push(Action::Spawn(id, urgency, Box::new(worker)));
        id
    }

    pub fn tell(&mut self, worker: WorkerId, order: Order) {
        self.out.push(Action::Tell(worker, Inner::Order(Box::new(order)).into()));
    }

    /// Starts slow work. There is a pass when it is done.
    pub fn chore<T: Send + Sync + 'static>(
        &mut self,
        urgency: Urgency,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Later<T> {
        self.vital_chore("chore", urgency, move || Ok(work()))
    }

    /// Starts work on the disk. If that fails the node halts, since it could not keep what it signs for.
    pub fn disk_chore<T: Send + Sync + 'static>(
        &mut self,
        urgency: Urgency,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Later<T> {
        let work = move || work().map_err(|error| format!("{}: {error}", disk_trouble(&error)));
        let (later, slot) = (self.vital_chore("disk", urgency, work), self.slots(1));
        self.outbox.disk_work.begin(WorkerId(self.outbox.workers), self.now, slot, urgency);
        later
    }

    /// Whether some work on the disk is overdue.
    pub fn is_disk_stuck(&self) -> bool {
        self.outbox.disk_work.is_stuck(self.now)
    }

    /// Starts work that the node cannot go on without.
    pub fn vital_chore<T: Send + Sync + 'static>(
        &mut self,
        name: &'static str,
        urgency: Urgency,
        work: impl FnOnce() -> Result<T, String> + Send + 'static,
    ) -> Later<T> {
        let id = self.next_worker();
        let (chore, later) = Chore::new(id, name, work);
        self.out.push(Action::Spawn(id, urgency, Box::new(chore)));
        later
    }

    fn next_worker(&mut self) -> WorkerId {
        self.outbox.workers += 1;
        WorkerId(self.outbox.workers)
    }
}
