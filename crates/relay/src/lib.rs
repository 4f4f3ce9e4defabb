//! A relay fans packets in, and receipts and outcomes out. It is trusted for nothing, and holds no secret.

use std::sync::Arc;

use qm_primitives::Time;
use qm_protocol::{Action, Core, Event, Venue};

/// How a relay is set up.
#[derive(Clone, Debug)]
pub struct Config {
    /// How many ended slots it keeps for clients that were away.
    pub retention_slots: u32,
}

impl Default for Config {
    fn default() -> Self {
        Self { retention_slots: 300 }
    }
}

/// What a relay passes around inside its process.
#[derive(Debug)]
pub enum Note {
    /// Reported once in every slot.
    Status(Status),
}

/// A relay's gauges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The last block that it has applied.
    pub height: u64,
    /// How many guests are connected.
    pub links: usize,
    /// How many accounts they carry.
    pub accounts: usize,
}

/// The relay's core.
pub struct Relay;

impl Relay {
    /// A relay that knows only the genesis file.
    pub fn new(_venue: Arc<Venue>, _config: Config) -> Self {
        Self
    }
}

impl Core for Relay {
    type Note = Note;

    fn handle(&mut self, _: Time, _: Event<Note>, _: &mut Vec<Action<Note>>) {
        todo!()
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}
