//! The boundary between protocol code and the world.
//!
//! A [`Core`] has no socket, clock or thread. Events and the time go in, and actions come out. The network shell
//! drives it in a real process, and the simulator drives the same code on virtual time.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{ClockStep, NodeId, Time, VerifyingKey};

use crate::{Endpoint, Message, Step, Timing};

/// A validator's place in the genesis file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ValidatorId(pub u8);

/// A relay's place in the genesis file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct RelayId(pub u16);

/// An archive's place among those that one process has been told of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ArchiveId(pub u8);

/// The other end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// Whoever holds that seat's identity key.
    Node(NodeId),
    /// A validator.
    Validator(ValidatorId),
    /// A relay.
    Relay(RelayId),
    /// An archive.
    Archive(ArchiveId),
    /// Any other caller: a client or an auditor. The number names the connection, and is never used again.
    Guest(u64),
}

/// A piece of background work, numbered by the core that starts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WorkerId(pub u64);

/// Who is waiting for a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A trader is.
    Now,
    /// Nobody is, so it takes the processor time that is left.
    Background,
}

/// A state machine. `Note`s are what it exchanges inside its own process: with its workers, and with whatever embeds
/// it, such as consensus or a client's API.
pub trait Core: Send + 'static {
    /// A message that never leaves the process.
    type Note: Send + 'static;

    /// Reacts to one event.
    fn handle(&mut self, now: Time, event: Event<Self::Note>, out: &mut Vec<Action<Self::Note>>);

    /// When it next wants an [`Event::Tick`]. It is asked again after every event.
    fn wake_at(&self) -> Option<Time>;

    /// How many threads it can use. More than one if it takes many short parallel steps, and so is worth a pool to itself.
    fn threads(&self) -> usize {
        1
    }

    /// What kind of worker it is. Its threads have this name, so a profile tells the kinds apart.
    fn name(&self) -> &'static str {
        "worker"
    }

    /// For a worker to which the main core passes a job's messages, and does nothing else with them.
    fn shortcut(&self) -> Option<Shortcut<Self::Note>> {
        None
    }
}

/// Lets the shell pass nodes' [`Message::Work`] to a worker without the main core, which is given heartbeats in their place.
pub struct Shortcut<Note> {
    /// Whose messages they are.
    pub job: qm_mpc::JobId,
    /// The note that the main core would make of one.
    pub note: fn(NodeId, qm_mpc::Message) -> Note,
}

/// What happens to a core. A worker gets only `Start`, `Tick` and `Note`.
#[derive(Debug)]
pub enum Event<Note> {
    /// The first event.
    Start,
    /// The time from [`Core::wake_at`] has come.
    Tick,
    /// The machine's clock has been set, and the time that comes with this is the first by the new setting. The core
    /// must [shift](ClockStep::shift) every moment that it has taken from the clock, or its timers will be out by as
    /// much. But for this a core's time runs evenly, and a worker's always does.
    ClockSet(ClockStep),
    /// A link is up. Anything sent on an earlier link to this peer may have been lost.
    Connected {
        /// The other end.
        peer: Peer,
        /// The identity key that it proved.
        key: VerifyingKey,
    },
    /// A link is down. What is sent to that peer is dropped until it is up again.
    Disconnected(Peer),
    /// A peer, who may be hostile, sent this.
    Message(Peer, Message),
    /// From a worker, from the main core, or from whatever embeds it.
    Note(Note),
}

/// What a core asks for.
pub enum Action<Note> {
    /// Sends a message, without any promise that it arrives.
    Send(Vec<Peer>, Message),
    /// From now on, the holder of this endpoint's key is `peer`, and any earlier holder is cut off.
    Know {
        /// The name for it.
        peer: Peer,
        /// Its key and address.
        endpoint: Endpoint,
        /// Whether this side keeps a link to it up, or waits to be called.
        dial: bool,
    },
    /// Ends any link to this peer, and calls it no more. From now on its key is a stranger's.
    Forget(Peer),
    /// Ends a link.
    Hangup(Peer),
    /// Starts a worker, which may take long over an event without holding up the main core.
    Spawn(WorkerId, Urgency, Box<dyn Core<Note = Note>>),
    /// Passes a note to a worker.
    Tell(WorkerId, Note),
    /// Drops a worker.
    Stop(WorkerId),
    /// Passes a note up: from a worker to the main core, or from the main core to whatever embeds it.
    Report(Note),
    /// Adds a step to a slot's trace.
    Trace(Slot, Step, Timing),
    /// The process cannot go on safely, for this reason.
    Halt(String),
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => node.fmt(f),
            Self::Validator(id) => write!(f, "validator{}", id.0),
            Self::Relay(id) => write!(f, "relay{}", id.0),
            Self::Archive(id) => write!(f, "archive{}", id.0),
            Self::Guest(id) => write!(f, "guest{id}"),
        }
    }
}
