//! A job's messages go from their link straight to the job's worker, so a round waits for nothing that the main core does.
//!
//! The worker gets just what the main core would have passed on, in the same order. So a message takes its [`Shortcut`] only
//! when none that came before it, from that peer and for that job, is still with the main core.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use qm_mpc::JobId;
use qm_primitives::NodeId;
use qm_protocol::{Event, Message, Peer, Shortcut, WorkerId};

use crate::driver::Letter;
use crate::inbox::Post;

/// The main core must know whom it hears. So it gets a heartbeat for a peer's messages that pass it by, at most this often.
const STAND_IN_EVERY: Duration = Duration::from_millis(50);

pub(crate) struct Shortcuts<Note>(Mutex<State<Note>>);

struct State<Note> {
    routes: HashMap<JobId, Route<Note>>,
    /// How many messages the main core has yet to handle. None is zero.
    with_main: HashMap<Stream, usize>,
    stood_in: HashMap<NodeId, Instant>,
}

/// One peer's messages for one job.
pub(crate) type Stream = (NodeId, JobId);

struct Route<Note> {
    worker: WorkerId,
    inbox: Post<Note>,
    note: fn(NodeId, qm_mpc::Message) -> Note,
    /// Not until the main core has told the worker all that it had held for it.
    is_open: bool,
}

pub(crate) fn stream_of<Note>(event: &Event<Note>) -> Option<Stream> {
    match event {
        Event::Message(Peer::Node(from), Message::Work(_, message)) => Some((*from, message.job())),
        _ => None,
    }
}

impl<Note> Shortcuts<Note> {
    pub fn new() -> Self {
        Self(Mutex::new(State { routes: HashMap::new(), with_main: HashMap::new(), stood_in: HashMap::new() }))
    }

    /// Takes what has come on a link, and gives what the main core is to have of it.
    pub fn sort(&self, letter: Letter<Note>) -> Option<Letter<Note>> {
        let Some(stream @ (from, job)) = stream_of(&letter.0) else { return Some(letter) };
        let State { routes, with_main, stood_in } = &mut *self.0.lock();
        let route = routes.get(&job).filter(|route| route.is_open && !with_main.contains_key(&stream));
        match (route, letter) {
            (Some(route), (Event::Message(peer, Message::Work(_, message)), ticket)) => {
                route.inbox.send((Event::Note((route.note)(from, message)), ticket.clone()));
                let is_due = stood_in.get(&from).is_none_or(|at| at.elapsed() >= STAND_IN_EVERY);
                is_due.then(|| {
                    stood_in.insert(from, Instant::now());
                    (Event::Message(peer, Message::Heartbeat), ticket)
                })
            }
            (_, letter) => {
                *with_main.entry(stream).or_default() += 1;
                Some(letter)
            }
        }
    }

    /// For a worker that is being started.
    pub fn add(&self, worker: WorkerId, inbox: Post<Note>, Shortcut { job, note }: Shortcut<Note>) {
        self.0.lock().routes.insert(job, Route { worker, inbox, note, is_open: false });
    }

    /// Ends the shortcuts to the workers that `stop`.
    pub fn remove(&self, stop: impl Fn(WorkerId) -> bool) {
        self.0.lock().routes.retain(|_, route| !stop(route.worker));
    }

    /// Says that all the main core's actions for an event have been carried out. `handled` is that event's stream.
    pub fn after_step(&self, handled: Option<Stream>) {
        let State { routes, with_main, .. } = &mut *self.0.lock();
        routes.values_mut().for_each(|route| route.is_open = true);
        if let Some((stream, count)) = handled.and_then(|stream| Some((stream, with_main.get_mut(&stream)?))) {
            *count -= 1;
            if *count == 0 {
                with_main.remove(&stream);
            }
        }
    }
}
