//! The endings that wait for the ledger.
//!
//! An order that no result has served leaves nothing in the slots. A snapshot or a standby would take its id as new, until a seal
//! holds the word that it is [retired](super::retired). So until then it is shown as working, though it is never sent again.
//! Another life may fill its id meanwhile, so it still adopts that life's tries, and waits for the slots that may hold them.
//!
//! These are rows, and not in the mark, which every transaction writes whole.

use std::time::Duration;

use qm_account::line::Line;
use qm_account::mark::claim::Claim;
use qm_api::{Cancel, OrderState, Ticket};
use qm_primitives::Time;
use qm_store::{Shelf, StoreError};
use serde::{Deserialize, Serialize};

use super::open::{Open, publish, void};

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
    /// It has no slot left.
    claim: Claim,
}

struct Waiting {
    ending: Ending,
    /// With the ticket that callers see.
    shown: Open,
    /// The uptime at which it is late, until it has been told so.
    deadline: Option<Duration>,
}

impl Waiting {
    fn new(ending: Ending, told: Ticket, deadline: Duration) -> Self {
        Self { shown: Open::new(ending.claim.clone(), told, None), ending, deadline: Some(deadline) }
    }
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
        let load = |(number, ending)| Ok(Waiting::new(ending, line.store.entry(number)?, Duration::ZERO));
        let rows = WITHHELD.range(&line.store, "", 0..=u64::MAX, usize::MAX)?;
        let waiting = rows.into_iter().map(load).collect::<Result<_, StoreError>>()?;
        Ok(Self { waiting, latest: line.mark.next.unwrap_or_default().0.saturating_sub(1) })
    }

    /// Takes an order that has ended, if its id has been retired. It is late by the deadline of that, if not sooner.
    pub fn withhold(&mut self, line: &mut Line, Open { mut claim, ticket, told, retired, .. }: Open) {
        let Some(((retired, deadline), told)) = retired.zip(told) else { return };
        claim.skip_to(claim.slots().end);
        let gone = line.first_open(line.clock).0.saturating_sub(told.try_slot + 1);
        let deadline = deadline.min(line.uptime + line.span(line.stretched(SEAL_SLOTS).saturating_sub(gone)));
        let ending = Ending { ticket, retired, claim };
        line.changes.push(WITHHELD.put("", told.number, &ending));
        self.waiting.push(Waiting::new(ending, told, deadline));
    }

    /// Drops the ending of each order that `is_meant`, and gives those orders as working ones that are never sent.
    pub fn reopen(&mut self, line: &mut Line, is_meant: impl Fn(&Open) -> bool) -> Vec<Open> {
        let reopen = |Waiting { shown, .. }| {
            line.changes.push(WITHHELD.clear("", shown.claim.number..shown.claim.number + 1));
            let ticket = Ticket { state: OrderState::Unknown, due_ms: None, ..shown.ticket.clone() };
            Open { told: Some(shown.ticket), ticket, ..shown }
        };
        self.waiting.extract_if(.., |waiting| is_meant(&waiting.shown)).map(reopen).collect()
    }

    /// Notes an ending that has been told at once.
    pub fn note_told(&mut self, ticket: &Ticket) {
        self.latest = self.latest.max(ticket.slot);
    }

    /// As they are shown.
    pub fn working(&self) -> impl Iterator<Item = &Ticket> {
        self.waiting.iter().map(|waiting| &waiting.shown.ticket)
    }

    /// Those that are slices of this parent.
    pub fn slices(&self, parent: &str) -> impl Iterator<Item = &Ticket> {
        self.working().filter(move |ticket| ticket.parent.as_deref() == Some(parent))
    }

    /// Has the ending of each order that `is_meant` answer a cancel, and gives those orders.
    pub fn cancel(&mut self, line: &mut Line, user: &str, is_meant: impl Fn(&Ticket) -> bool) -> Vec<Ticket> {
        let cancel = |Waiting { shown: Open { ticket: told, .. }, .. }: &mut Waiting| {
            if told.cancel.is_none() {
                (told.cancel, told.cancelled_by) = (Some(Cancel::Pending), Some(user.into()));
                (told.cancel_ms, told.cancel_came_first) =
                    (Some(told.taken_ms.max(line.clock.0 / 1000)), !told.was_placed());
                publish(line, told);
            }
            told.clone()
        };
        self.waiting.iter_mut().filter(|waiting| is_meant(&waiting.shown.ticket)).map(cancel).collect()
    }

    /// Tells those that the ledger has, and that no other life may have filled, but for any that `must_wait`.
    pub fn tick(&mut self, line: &mut Line, now: Time, must_wait: impl Fn(&Line, &Ticket) -> bool) {
        let is_final = |Waiting { shown, ending, .. }: &mut Waiting| {
            // This comes first, as it notes each absence.
            !shown.may_fill_elsewhere(line, now)
                && line.has_confirmed_ids(ending.retired)
                && !must_wait(line, &shown.ticket)
        };
        for Waiting { ending: Ending { ticket, .. }, shown, .. } in
            Vec::from_iter(self.waiting.extract_if(.., is_final))
        {
            self.latest = self.latest.max(ticket.slot);
            let Ticket { number, revision, cancel, cancelled_by, cancel_ms, cancel_came_first, .. } = shown.ticket;
            let (cancel, slot) = (cancel.map(|_| Cancel::of(ticket.state)), self.latest);
            let mut ticket =
                Ticket { revision, cancel, cancelled_by, cancel_ms, cancel_came_first, slot, done: true, ..ticket };
            void(line, &mut ticket);
            publish(line, &mut ticket);
            line.changes.push(WITHHELD.clear("", number..number + 1));
        }
        for Waiting { shown: Open { ticket: told, .. }, deadline, ending } in &mut self.waiting {
            if deadline.take_if(|deadline| *deadline <= line.uptime).is_some() && told.state.is_working() {
                let why = ending.ticket.why.as_ref().map(|why| format!("{why}. {UNSEALED}"));
                (told.state, told.reason, told.why, told.due_ms) =
                    (OrderState::Unknown, ending.ticket.reason, why, None);
                publish(line, told);
            }
        }
    }
}
