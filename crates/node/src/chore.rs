//! Work that is too slow for the main core, and needs no messages.
//!
//! A duty starts a chore, keeps the [`Later`], and looks at it on each pass. Dropping it throws the value away.

use std::sync::{Arc, OnceLock};

use qm_primitives::Time;
use qm_protocol::{Action, Core, Event, WorkerId};

use crate::note::{Inner, Note};

/// A value that a worker is making.
pub(crate) struct Later<T>(Arc<OnceLock<T>>);

/// Fills in a [`Later`]. The main core calls it, so that a value appears only with an event, and runs repeat.
pub(crate) type Delivery = Box<dyn FnOnce() + Send>;

impl<T: Send + Sync + 'static> Later<T> {
    /// One that needs no worker.
    pub fn ready(value: T) -> Self {
        Self(Arc::new(value.into()))
    }

    /// The value, once it is made.
    pub fn get(&self) -> Option<&T> {
        self.0.get()
    }
}

/// A worker that does one thing. If that fails, the node halts with the reason.
pub(crate) struct Chore {
    id: WorkerId,
    name: &'static str,
    work: Option<Box<dyn FnOnce() -> Result<Delivery, String> + Send>>,
}

impl Chore {
    pub fn new<T: Send + Sync + 'static>(
        id: WorkerId,
        name: &'static str,
        work: impl FnOnce() -> Result<T, String> + Send + 'static,
    ) -> (Self, Later<T>) {
        let cell = Arc::new(OnceLock::new());
        let later = Later(cell.clone());
        let deliver = move |value| -> Delivery { Box::new(move || drop(cell.set(value))) };
        (Self { id, name, work: Some(Box::new(move || work().map(deliver))) }, later)
    }
}

impl Core for Chore {
    type Note = Note;

    fn handle(&mut self, _: Time, _: Event<Note>, out: &mut Vec<Action<Note>>) {
        if let Some(work) = self.work.take() {
            out.push(Action::Report(Inner::Chore(self.id, work()).into()));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn name(&self) -> &'static str {
        self.name
    }
}
