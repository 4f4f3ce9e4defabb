//! Gives the main core and each worker a thread, and carries out their actions.
//!
//! Inboxes are bounded at their sources. An event that came from a link or from the embedder holds a [`Ticket`], and so
//! does each note that it leads to. Its source gets no further until they have all been handled. `inbox` says whose is next.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use qm_protocol::{Action, Core, Event, Message, Peer, Urgency, WorkerId};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::Halted;
use crate::clock::Clock;
use crate::frame::LinkError;
use crate::inbox::{self, Inbox, Post};
use crate::link::{Lane, Ticket};
use crate::links::{Arrival, Links};
use crate::shortcuts::{Shortcuts, stream_of};
use crate::threads::spawn_in_pool;

/// A sleeping core reads the clock again this often, in case it has been set.
const LONGEST_SLEEP: Duration = Duration::from_millis(500);
/// A step of the clock that is this long is logged.
const NOTABLE_STEP_US: i64 = 100_000;

pub(crate) type Letter<Note> = (Event<Note>, Option<Ticket>);

pub(crate) fn letter<Note>(arrival: Arrival) -> Letter<Note> {
    match arrival {
        Arrival::Connected(peer, key) => (Event::Connected { peer, key }, None),
        Arrival::Disconnected(peer, ticket) => (Event::Disconnected(peer), Some(ticket)),
        Arrival::Message(peer, message, ticket) => (Event::Message(peer, message), Some(ticket)),
    }
}

/// Puts a letter in the main core's inbox. It is dropped if the core has stopped.
pub(crate) type Mailbox<Note> = Arc<dyn Fn(Letter<Note>) + Send + Sync>;

/// What a process's cores share.
pub(crate) struct Driver<Note> {
    pub links: Arc<Links>,
    pub main: Mailbox<Note>,
    /// A channel keeps room for about a hundred, and a process may have thousands of channels.
    pub reports: mpsc::Sender<Box<Note>>,
    pub workers: Mutex<HashMap<WorkerId, Worker<Note>>>,
    pub shortcuts: Arc<Shortcuts<Note>>,
    pub halted: OnceLock<Halted>,
}

pub(crate) struct Worker<Note> {
    inbox: Post<Note>,
    _stops_when_dropped: tokio_util::sync::DropGuard,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Main,
    Worker(Urgency),
}

/// One core, on its thread.
pub(crate) struct Seat<Note: Send + 'static> {
    driver: Arc<Driver<Note>>,
    pub core: Box<dyn Core<Note = Note>>,
    role: Role,
    stopped: CancellationToken,
    pub clock: Clock,
}

impl<Note: Send + 'static> Driver<Note> {
    /// Calls `started` once the core has handled [`Event::Start`], and so has said whom it knows.
    pub fn start_main(
        self: &Arc<Self>,
        core: Box<dyn Core<Note = Note>>,
        inbox: Inbox<Note>,
        started: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        let mut seat = Seat::main(self, core);
        self.links.meter.traces.begin(seat.clock.now());
        let run = move || {
            seat.step((Event::Start, None));
            started();
            seat.run(inbox);
        };
        thread::Builder::new().name("core".into()).spawn(run).map(drop)
    }

    fn start_worker(self: &Arc<Self>, id: WorkerId, urgency: Urgency, core: Box<dyn Core<Note = Note>>) {
        let ((sender, inbox), stopped) = (inbox::open(), self.links.stopped.child_token());
        core.shortcut().into_iter().for_each(|shortcut| self.shortcuts.add(id, sender.clone(), shortcut));
        let worker = Worker { inbox: sender, _stops_when_dropped: stopped.clone().drop_guard() };
        self.with_workers(|workers| workers.insert(id, worker));
        let threads = core.threads();
        let name = format!("{}-{}", core.name(), id.0);
        let mut seat = Seat { driver: self.clone(), core, role: Role::Worker(urgency), stopped, clock: Clock::read() };
        let run = move || {
            seat.step((Event::Start, None));
            seat.run(inbox);
        };
        let started = match urgency {
            Urgency::Now if threads == 1 => thread::Builder::new().name(name).spawn(run).map(drop),
            _ => spawn_in_pool(name, urgency, threads, run),
        };
        if let Err(error) = started {
            self.halt(format!("cannot start a thread: {error}"));
        }
    }

    fn with_workers<T>(&self, change: impl FnOnce(&mut HashMap<WorkerId, Worker<Note>>) -> T) {
        let mut workers = self.workers.lock();
        change(&mut workers);
        self.links.meter.workers.set(workers.len() as i64);
    }

    /// Stops every core and link. The first reason is the one that is kept.
    pub fn halt(&self, reason: String) {
        self.halted.get_or_init(|| Halted(reason));
        self.links.stopped.cancel();
        self.with_workers(HashMap::clear);
        self.shortcuts.remove(|_| true);
        // Wakes the main core.
        (self.main)((Event::Tick, None));
    }
}

impl<Note: Send + 'static> Seat<Note> {
    pub fn main(driver: &Arc<Driver<Note>>, core: Box<dyn Core<Note = Note>>) -> Self {
        Self {
            driver: driver.clone(),
            core,
            role: Role::Main,
            stopped: driver.links.stopped.clone(),
            clock: Clock::read(),
        }
    }

    /// What the clock has to tell the core: that it has been set, or else that the core is due.
    pub fn alarm(&mut self) -> Option<Letter<Note>> {
        if self.role == Role::Main
            && let Some(step) = self.clock.follow(Clock::read())
        {
            if step.0.abs() >= NOTABLE_STEP_US {
                tracing::warn!(ms = step.0 / 1000, "this machine's clock has been set");
            }
            return Some((Event::ClockSet(step), None));
        }
        self.core.wake_at().is_some_and(|at| at <= self.clock.now()).then_some((Event::Tick, None))
    }

    /// How long to wait for a letter.
    pub fn sleep(&self) -> Duration {
        self.core.wake_at().map_or(LONGEST_SLEEP, |at| at.since(self.clock.now()).min(LONGEST_SLEEP))
    }

    fn run(&mut self, mut inbox: Inbox<Note>) {
        while !self.stopped.is_cancelled() {
            // One letter after each tick, and one tick if it is due after each letter: neither starves the other.
            if let Some(letter) = self.alarm() {
                self.step(letter);
            }
            if inbox.handle_next(self.sleep(), |letter| self.step(letter)) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
        }
    }

    fn step(&mut self, (event, ticket): Letter<Note>) {
        if self.stopped.is_cancelled() {
            return;
        }
        let (now, stream, mut actions) = (self.clock.now(), stream_of(&event), Vec::new());
        self.core.handle(now, event, &mut actions);
        if self.role == Role::Main {
            after_sends(&self.driver.links, actions).for_each(|action| self.act(action, ticket.as_ref()));
            self.driver.shortcuts.after_step(stream);
        } else {
            let actions = actions.into_iter().take_while(|_| !self.stopped.is_cancelled());
            actions.for_each(|action| self.act(action, ticket.as_ref()));
        }
    }

    /// A note for a core that has stopped, or for an embedder that has gone, is dropped.
    pub fn act(&self, action: Action<Note>, ticket: Option<&Ticket>) {
        let Driver { links, main, reports, workers, .. } = &*self.driver;
        match action {
            Action::Send(peers, message) => {
                let urgency = if let Role::Worker(urgency) = self.role { urgency } else { Urgency::Now };
                links.send([(peers, route(urgency, &message), message)]);
            }
            Action::Know { peer, endpoint, dial } => links.know(peer, endpoint, dial),
            Action::Forget(peer) => links.forget(peer),
            Action::Hangup(peer) => links.link_to(peer).iter().for_each(|link| links.end(link, &LinkError::HungUp)),
            Action::Spawn(id, urgency, core) => self.driver.start_worker(id, urgency, core),
            Action::Tell(id, note) => {
                if let Some(worker) = workers.lock().get(&id) {
                    worker.inbox.send((Event::Note(note), ticket.cloned()));
                }
            }
            Action::Stop(id) => {
                self.driver.shortcuts.remove(|worker| worker == id);
                self.driver.with_workers(|workers| workers.remove(&id));
            }
            Action::Report(note) if self.role == Role::Main => drop(reports.blocking_send(Box::new(note))),
            Action::Report(note) => main((Event::Note(note), ticket.cloned())),
            Action::Trace(slot, step, timing) => links.meter.traces.record(self.clock.now(), slot, step, timing),
            Action::Halt(reason) => self.driver.halt(reason),
        }
    }
}

impl<Note: Send + 'static> Drop for Seat<Note> {
    /// A process with a dead core must not go on sending heartbeats.
    fn drop(&mut self) {
        if thread::panicking() {
            self.driver.halt(format!("the thread {} panicked", thread::current().name().unwrap_or("of a core")));
        }
    }
}

/// A main core's actions in turn, but for its sends on clients' links. Those are made here, with the first of them, so that
/// each link has one write for the event. None passes an action that may change its link, or another send on it.
pub(crate) fn after_sends<Note: Send + 'static>(
    links: &Links,
    actions: Vec<Action<Note>>,
) -> impl Iterator<Item = Action<Note>> {
    let is_clients = |peer: &Peer| matches!(peer, Peer::Guest(_)) || !links.is_server;
    let is_joined = move |action: &Action<Note>| matches!(action, Action::Send(to, _) if to.iter().all(is_clients));
    let may_be_passed = move |action: &Action<Note>| match action {
        Action::Send(to, _) => !to.iter().any(is_clients),
        _ => matches!(action, Action::Tell(..) | Action::Report(_) | Action::Trace(..)),
    };
    let (mut actions, mut passed) = (actions.into_iter().peekable(), VecDeque::new());
    std::iter::from_fn(move || {
        if links.stopped.is_cancelled() {
            return None;
        }
        if passed.is_empty() && actions.peek().is_some_and(is_joined) {
            let stretch = std::iter::from_fn(|| actions.next_if(|it| is_joined(it) || may_be_passed(it)));
            links.send(stretch.filter_map(|action| match (is_joined(&action), action) {
                (true, Action::Send(peers, message)) => Some((peers, route(Urgency::Now, &message), message)),
                (_, action) => {
                    passed.push_back(action);
                    None
                }
            }));
        }
        passed.pop_front().or_else(|| actions.next())
    })
}

fn route(sender: Urgency, message: &Message) -> Lane {
    match (message, sender) {
        // A follower needs snapshots and blocks in the order in which they were sent.
        (Message::Ledger(_), _) => Lane::Urgent,
        (Message::Missed(_) | Message::Fetched(..) | Message::Proof(..), _) | (_, Urgency::Background) => Lane::Bulk,
        (_, Urgency::Now) => Lane::Urgent,
    }
}
