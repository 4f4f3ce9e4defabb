//! Copying an earlier venue's record for an auditor, who needs it in a folder for that venue's own program.

use std::io;

use qm_primitives::Time;
use qm_protocol::estate::Estate;
use qm_protocol::{Action, ArchiveId, Core, Endpoint, Event, FromArchive, Message, Peer};
use qm_record::Record;

use super::{Copying, Predecessor};

const LENDER: ArchiveId = ArchiveId(0);

/// Copies what one archive has of one venue, unchecked. It reports once, when that archive has no more or stops answering.
pub struct Borrower {
    archive: Endpoint,
    copying: Option<Copying>,
    has_room: Box<dyn Fn() -> bool + Send>,
}

impl Borrower {
    /// The copy goes into `store`, for as long as that `has_room`.
    pub fn new(
        archive: Endpoint,
        estate: &Estate,
        store: &Record,
        has_room: impl Fn() -> bool + Send + 'static,
    ) -> io::Result<Self> {
        let venue = Predecessor::of(&serde_json::to_value(estate)?, store)?.ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { archive, copying: Some(Copying::new(venue, LENDER)), has_room: Box::new(has_room) })
    }
}

impl Core for Borrower {
    type Note = io::Result<()>;

    fn handle(&mut self, now: Time, event: Event<Self::Note>, out: &mut Vec<Action<Self::Note>>) {
        let Some(copying) = &mut self.copying else { return };
        let ending = match event {
            Event::Start => {
                return out.push(Action::Know {
                    peer: Peer::Archive(LENDER),
                    endpoint: self.archive.clone(),
                    dial: true,
                });
            }
            Event::ClockSet(step) => return step.shift([&mut copying.ask_at]),
            Event::Message(_, Message::FromArchive(FromArchive::Earlier(request, bytes))) => {
                copying.take(LENDER, &request, bytes).err().map(Err)
            }
            Event::Tick if !(self.has_room)() => Some(Err(io::Error::other("this disk has no room for a copy"))),
            Event::Tick | Event::Connected { .. } => (!copying.ask(now, out)).then_some(Ok(())),
            _ => None,
        };
        if let Some(ending) = ending {
            self.copying = None;
            out.push(Action::Report(ending));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.copying.as_ref().map(|copying| copying.ask_at)
    }
}
