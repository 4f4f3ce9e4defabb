//! Cores that misbehave, or are watched.

use std::sync::{Arc, Mutex};

use qm_primitives::Time;
use qm_protocol::{Action, Core, Endpoint, Event, Message, Peer, RelayId, ToClient, Urgency};

/// An honest core, each of whose messages is replaced by what a function makes of it.
pub struct Tampering<C, F>(pub C, pub F);

impl<C: Core, F: FnMut(Message) -> Vec<Message> + Send + 'static> Core for Tampering<C, F> {
    type Note = C::Note;

    fn handle(&mut self, now: Time, event: Event<C::Note>, out: &mut Vec<Action<C::Note>>) {
        let mut honest = Vec::new();
        self.0.handle(now, event, &mut honest);
        for action in honest {
            match action {
                Action::Send(to, message) => {
                    out.extend(self.1(message).into_iter().map(|it| Action::Send(to.clone(), it)))
                }
                other => out.push(other),
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }
}

/// A guest of one relay that sends what it is told to. It reports what it gets but marks, and `None` when it is cut off.
pub struct Bare(pub Endpoint);

impl Core for Bare {
    type Note = Option<Message>;

    fn handle(&mut self, _: Time, event: Event<Self::Note>, out: &mut Vec<Action<Self::Note>>) {
        let peer = Peer::Relay(RelayId(0));
        out.extend(match event {
            Event::Start => Some(Action::Know { peer, endpoint: self.0.clone(), dial: true }),
            Event::Note(message) => message.map(|message| Action::Send(vec![peer], message)),
            Event::Tick | Event::ClockSet(_) | Event::Connected { .. } => None,
            Event::Message(_, Message::ToClient(ToClient::Mark(_))) => None,
            Event::Message(_, message) => Some(Action::Report(Some(message))),
            Event::Disconnected(_) => Some(Action::Report(None)),
        });
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

/// A core whose workers are listed as it starts them.
pub struct Spawning<C>(pub C, pub Arc<Mutex<Vec<(Time, Urgency)>>>);

impl<C: Core> Core for Spawning<C> {
    type Note = C::Note;

    fn handle(&mut self, now: Time, event: Event<C::Note>, out: &mut Vec<Action<C::Note>>) {
        let before = out.len();
        self.0.handle(now, event, out);
        for action in &out[before..] {
            if let Action::Spawn(_, urgency, _) = action {
                self.1.lock().unwrap().push((now, *urgency));
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }
}
