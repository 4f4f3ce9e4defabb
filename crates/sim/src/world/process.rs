//! A main core and its workers, with the type of their notes hidden from the world.

use std::collections::BTreeMap;

use qm_market::Slot;
use qm_primitives::{ClockStep, Time, VerifyingKey};
use qm_protocol::{Action, Core, Event, Message, Peer, Step, Urgency, WorkerId};

use super::AnyNote;

/// An [`Event`] for a core of any type.
pub enum Input {
    Start,
    Tick,
    ClockSet(ClockStep),
    Connected(Peer, VerifyingKey),
    Disconnected(Peer),
    Message(Peer, Message),
    Note(AnyNote),
}

/// An [`Action`] that needs the world. Throughout, the worker `None` is the main core.
pub enum Effect {
    Send(Vec<Peer>, Message),
    Know { peer: Peer, key: VerifyingKey, dial: bool },
    Forget(Peer),
    Hangup(Peer),
    Give(Option<WorkerId>, Input),
    Report(AnyNote),
    Trace(Slot, Step),
    Halt(String),
}

pub trait Process {
    fn feed(&mut self, now: Time, core: Option<WorkerId>, input: Input) -> Vec<Effect>;
    fn wake_at(&self, core: Option<WorkerId>) -> Option<Time>;
    /// A worker's name and urgency, unless it has been stopped.
    fn worker(&self, worker: WorkerId) -> Option<(&'static str, Urgency)>;
}

pub struct Hosted<Note> {
    cores: BTreeMap<Option<WorkerId>, Box<dyn Core<Note = Note>>>,
    urgencies: BTreeMap<WorkerId, Urgency>,
}

impl<Note> Hosted<Note> {
    pub fn new(main: impl Core<Note = Note>) -> Self {
        Self { cores: BTreeMap::from([(None, Box::new(main) as _)]), urgencies: BTreeMap::new() }
    }
}

impl<Note: Send + 'static> Hosted<Note> {
    fn effect_of(&mut self, core: Option<WorkerId>, action: Action<Note>) -> Option<Effect> {
        Some(match action {
            Action::Send(peers, message) => Effect::Send(peers, message),
            Action::Know { peer, endpoint, dial } => Effect::Know { peer, key: endpoint.key, dial },
            Action::Forget(peer) => Effect::Forget(peer),
            Action::Hangup(peer) => Effect::Hangup(peer),
            Action::Trace(slot, step, _) => Effect::Trace(slot, step),
            Action::Spawn(worker, urgency, new) => {
                self.urgencies.insert(worker, urgency);
                self.cores.insert(Some(worker), new);
                Effect::Give(Some(worker), Input::Start)
            }
            Action::Tell(worker, note) => Effect::Give(Some(worker), Input::Note(Box::new(note))),
            Action::Stop(worker) => {
                self.urgencies.remove(&worker);
                self.cores.remove(&Some(worker));
                return None;
            }
            Action::Report(note) if core.is_some() => Effect::Give(None, Input::Note(Box::new(note))),
            Action::Report(note) => Effect::Report(Box::new(note)),
            Action::Halt(why) => Effect::Halt(why),
        })
    }
}

impl<Note: Send + 'static> Process for Hosted<Note> {
    fn feed(&mut self, now: Time, core: Option<WorkerId>, input: Input) -> Vec<Effect> {
        let event = match input {
            Input::Start => Event::Start,
            Input::Tick => Event::Tick,
            Input::ClockSet(step) => Event::ClockSet(step),
            Input::Connected(peer, key) => Event::Connected { peer, key },
            Input::Disconnected(peer) => Event::Disconnected(peer),
            Input::Message(peer, message) => Event::Message(peer, message),
            Input::Note(note) => Event::Note(*note.downcast().expect("a core is told only notes of its own type")),
        };
        let mut actions = Vec::new();
        if let Some(running) = self.cores.get_mut(&core) {
            running.handle(now, event, &mut actions);
        }
        actions.into_iter().filter_map(|action| self.effect_of(core, action)).collect()
    }

    fn wake_at(&self, core: Option<WorkerId>) -> Option<Time> {
        self.cores.get(&core)?.wake_at()
    }

    fn worker(&self, worker: WorkerId) -> Option<(&'static str, Urgency)> {
        Some((self.cores.get(&Some(worker))?.name(), *self.urgencies.get(&worker)?))
    }
}
