//! Corrupt processes. Each wraps an honest core and changes what comes out, so honest code never knows of them.
//!
//! The simulator and `quillmark replay` use the same ones.

mod equivocator;
mod garbler;
mod liar;
mod withholder;

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use qm_market::Slot;
use qm_primitives::{Digest, SigningKey, Time};
use qm_protocol::{Action, Bulletin, Core, Event, LedgerMessage, Message, Offence, Peer, Schedule, Urgency};

/// A way to misbehave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misbehaviour {
    /// A node sends wrong shares in runs.
    Lie,
    /// A node sends wrong shares while making tapes.
    LieOnTape,
    /// A node signs two receipts for a slot.
    Equivocate,
    /// A process runs, but sends nothing.
    Withhold,
    /// A process damages and repeats what it sends, without signing for it.
    Garble,
}

impl Misbehaviour {
    /// Those that a node can show.
    pub const OF_NODES: [Self; 5] = [Self::Lie, Self::LieOnTape, Self::Equivocate, Self::Withhold, Self::Garble];
    /// Those that a relay or a validator can show.
    pub const OF_SERVERS: [Self; 2] = [Self::Withhold, Self::Garble];

    /// What a node forfeits its whole bond for, if this is such a thing.
    pub fn offence(self) -> Option<Offence> {
        match self {
            Self::Lie => Some(Offence::WrongShare),
            Self::LieOnTape => Some(Offence::WrongTape),
            Self::Equivocate => Some(Offence::Equivocation),
            Self::Withhold | Self::Garble => None,
        }
    }

    fn adversary(self) -> Box<dyn Adversary> {
        match self {
            Self::Lie => Box::new(liar::Liar::new(liar::Target::Run)),
            Self::LieOnTape => Box::new(liar::Liar::new(liar::Target::Tape)),
            Self::Equivocate => Box::new(equivocator::Equivocator),
            Self::Withhold => Box::new(withholder::Withholder),
            Self::Garble => Box::new(garbler::Garbler::new()),
        }
    }
}

/// One message, and whom it is for.
type Sent = (Vec<Peer>, Message);

/// What an adversary knows when it acts.
struct Scene<'a> {
    venue: &'a Digest,
    key: &'a SigningKey,
    /// The slots in which it is to misbehave.
    slots: &'a Range<Slot>,
    /// The slot that is taking packets, once the venue has opened.
    open_slot: Option<Slot>,
    /// The kind of worker that is sending, or `None` for the main core.
    worker: Option<Urgency>,
}

impl Scene<'_> {
    /// Whether the clock is in the adversary's slots.
    fn is_on(&self) -> bool {
        self.open_slot.is_some_and(|slot| self.slots.contains(&slot))
    }
}

trait Adversary: Send {
    /// Changes all that the honest core sent in answer to one event.
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>);
}

/// What the main core and its workers share.
struct Plot {
    venue: Digest,
    key: SigningKey,
    schedule: Option<Schedule>,
    script: Vec<(Range<Slot>, Box<dyn Adversary>)>,
}

/// An honest core that misbehaves in some slots.
pub struct Scripted<Note> {
    honest: Box<dyn Core<Note = Note>>,
    worker: Option<Urgency>,
    plot: Arc<Mutex<Plot>>,
}

impl<Note> Scripted<Note> {
    /// Wraps `honest`, whose identity key is `key`.
    pub fn new(
        honest: impl Core<Note = Note>,
        key: SigningKey,
        venue: Digest,
        script: Vec<(Range<Slot>, Misbehaviour)>,
    ) -> Self {
        let script = script.into_iter().map(|(slots, how)| (slots, how.adversary())).collect();
        let plot = Arc::new(Mutex::new(Plot { venue, key, schedule: None, script }));
        Self { honest: Box::new(honest), worker: None, plot }
    }
}

fn schedule_in<Note>(event: &Event<Note>) -> Option<Schedule> {
    let certificate = match event {
        Event::Message(_, Message::Ledger(LedgerMessage::Block(block))) => &block.certificate,
        Event::Message(_, Message::Ledger(LedgerMessage::Snapshot(snapshot))) => &snapshot.certificate,
        _ => return None,
    };
    certificate.header.bulletins.iter().find_map(|bulletin| match bulletin {
        Bulletin::Committee(committee) => Some(committee.schedule),
        _ => None,
    })
}

impl<Note: Send + 'static> Core for Scripted<Note> {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        let announced = schedule_in(&event);
        let (mut actions, mut sent) = (Vec::new(), Vec::new());
        self.honest.handle(now, event, &mut actions);
        for action in actions {
            match action {
                Action::Send(peers, message) => sent.push((peers, message)),
                Action::Spawn(id, urgency, honest) => {
                    let worker = Self { honest, worker: Some(urgency), plot: self.plot.clone() };
                    out.push(Action::Spawn(id, urgency, Box::new(worker)));
                }
                other => out.push(other),
            }
        }

        let Plot { venue, key, schedule, script } = &mut *self.plot.lock().unwrap_or_else(PoisonError::into_inner);
        *schedule = schedule.or(announced);
        let open_slot = schedule.map(|schedule| schedule.open_slot(now));
        for (slots, adversary) in script {
            adversary.rewrite(&Scene { venue, key, slots, open_slot, worker: self.worker }, &mut sent);
        }
        out.extend(sent.into_iter().map(|(peers, message)| Action::Send(peers, message)));
    }

    fn wake_at(&self) -> Option<Time> {
        self.honest.wake_at()
    }
}
