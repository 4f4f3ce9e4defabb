//! The endings that wait for the ledger.
//!
//! An order that no result has served leaves nothing in the slots. A snapshot or a standby would take its id as new, until a seal
//! holds the word that it is [retired](super::retired). So until then it is shown as working, though it is never sent again.
//!
//! These are rows, and not in the mark, which every transaction writes whole.

use std::time::Duration;

use qm_account::line::Line;
use qm_api::{Cancel, OrderState, Ticket};
use qm_store::{Shelf, StoreError};
use serde::{Deserialize, Serialize};

use super::open::{publish, void};

/// With no name, and by its order's number.
const WITHHELD: Shelf<Ending> = Shelf::new("withheld endings");
/// An order is `unknown` once so many slots have gone by since its last try, and the ledger lacks its ending.
const SEAL_SLOTS: u32 = 5;
const UNSEALED: &str = "It will not be sent again, and has its ending once the ledger has noted that";

#[derive(Serialize, Deserialize)]
struct Ending {
    /// As it is to be told.
    ticket: Ticket,
    /// The ledger has it once it has [this number](Line::has_confirmed_ids).
    retired: u64,
}

struct Waiting {
    ending: Ending,
    told: Ticket,
    /// The uptime at which it is late, until it has been told so.
    deadline: Option<Duration>,
}

/// See the module.
#[derive(Default)]
pub struct Endings {
    waiting: Vec<Waiting>,
    /// The latest slot of an ending that has been told. Orders end in the order of their slots.
    latest: u64,
}

/// The numbers of the orders that wait so.
pub fn withheld(line: &Line) -> Result<Vec<u64>, StoreError> {
    Ok(WITHHELD.range(&line.store, "", 0..=u64::MAX, usize::MAX)?.into_iter().map(|(number, _)| number).collect())
}

impl Endings {
    pub fn load(line: &Line) -> Result<Self, StoreError> {
        let load =
            |(number, ending)| Ok(Waiting { ending, told: line.store.entry(number)?, deadline: Some(Duration::ZERO) });
        let rows = WITHHELD.range(&line.store, "", 0..=u64::MAX, usize::MAX)?;
        let waiting = rows.into_iter().map(load).collect::<Result<_, StoreError>>()?;
        Ok(Self { waiting, latest: line.mark.next.unwrap_or_default().0.saturating_sub(1) })
    }

    /// Takes an order that has ended so, and was last `told` as working. It is late by the `deadline`, if not sooner.
    pub fn withhold(&mut self, line: &mut Line, ticket: Ticket, told: Ticket, retired: u64, deadline: Duration) {
        let gone = line.first_open(line.clock).0.saturating_sub(told.try_slot + 1);
        let deadline = deadline.min(line.uptime + line.span(line.stretched(SEAL_SLOTS).saturating_sub(gone)));
        let ending = Ending { ticket, retired };
        line.changes.push(WITHHELD.put("", told.number, &ending));
        self.waiting.push(Waiting { ending, told, deadline: Some(deadline) });
    }

    /// Notes an ending that has been told at once.
    pub fn note_told(&mut self, ticket: &Ticket) {
        self.latest = self.latest.max(ticket.slot);
    }

    /// As they are shown.
    pub fn working(&self) -> impl Iterator<Item = &Ticket> {
        self.waiting.iter().map(|waiting| &waiting.told)
    }

    /// Has the ending of each order that `is_meant` answer a cancel, and gives those orders.
    pub fn cancel(&mut self, line: &mut Line, user: &str, is_meant: impl Fn(&Ticket) -> bool) -> Vec<Ticket> {
        let cancel = |Waiting { told, .. }: &mut Waiting| {
            if told.cancel.is_none() {
                (told.cancel, told.cancelled_by) = (Some(Cancel::Pending), Some(user.into()));
                (told.cancel_ms, told.cancel_came_first) =
                    (Some(told.taken_ms.max(line.clock.0 / 1000)), !told.was_placed());
                publish(line, told);
            }
            told.clone()
        };
        self.waiting.iter_mut().filter(|waiting| is_meant(&waiting.told)).map(cancel).collect()
    }

    /// Tells those that the ledger has.
    pub fn tick(&mut self, line: &mut Line) {
        let confirmed = Vec::from_iter(self.waiting.extract_if(.., |it| line.has_confirmed_ids(it.ending.retired)));
        for Waiting { ending: Ending { ticket, .. }, told, .. } in confirmed {
            self.latest = self.latest.max(ticket.slot);
            let Ticket { number, revision, cancel, cancelled_by, cancel_ms, cancel_came_first, .. } = told;
            let (cancel, slot) = (cancel.map(|_| Cancel::of(ticket.state)), self.latest);
            let mut ticket =
                Ticket { revision, cancel, cancelled_by, cancel_ms, cancel_came_first, slot, done: true, ..ticket };
            void(line, &mut ticket);
            publish(line, &mut ticket);
            line.changes.push(WITHHELD.clear("", number..number + 1));
        }
        for Waiting { told, deadline, ending } in &mut self.waiting {
            if deadline.take_if(|deadline| *deadline <= line.uptime).is_some() && told.state.is_working() {
                let why = ending.ticket.why.as_ref().map(|why| format!("{why}. {UNSEALED}"));
                (told.state, told.reason, told.why, told.due_ms) =
                    (OrderState::Unknown, ending.ticket.reason, why, None);
                publish(line, told);
            }
        }
    }
}
