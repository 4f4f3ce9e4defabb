//! One turn of a session at the desk, and the fills that the session knows of.

use std::collections::BTreeMap;

use qm_account::Users;
use qm_account::line::Line;
use qm_api::{OrderState, Ticket};
use qm_desk::Blotter;
use qm_market::Slot;
use qm_primitives::Time;
use qm_store::{Change, StoreError};

use super::dealer::Visitor;
use super::finds;
use super::notes::reroute;
use super::reports::{self, Subject};
use super::session::Session;
use super::tables::{FILLS, Fill, PUT_OFF, PutOff};
use super::tag::{self, kind};
use super::wire::Message;

/// What a dealer has to hand in one turn.
pub struct Turn<'a> {
    pub session: &'a mut Session,
    pub line: &'a mut Line,
    pub blotter: &'a mut Blotter,
    pub changes: &'a mut Vec<Change>,
    /// The rows of [`FILLS`] among those changes.
    fills: BTreeMap<u64, Fill>,
    pub now: Time,
    /// While a message is being answered, the way back to its sender.
    pub route: Option<Vec<(u32, String)>>,
    /// The session is a drop copy.
    pub is_copy: bool,
    /// All the named tokens.
    pub users: Users,
}

impl<'a> Turn<'a> {
    pub fn new(
        blotter: &'a mut Blotter,
        line: &'a mut Line,
        session: &'a mut Session,
        changes: &'a mut Vec<Change>,
        visitor: &Visitor,
        now: Time,
    ) -> Self {
        let (is_copy, users) = (visitor.is_copy(), visitor.users.clone());
        Self { session, line, blotter, changes, fills: BTreeMap::new(), now, route: None, is_copy, users }
    }

    /// Whether the records are behind what this turn has done, so that it must answer nothing more.
    pub fn has_written(&self) -> bool {
        self.line.has_rows_to_write() || !self.changes.is_empty()
    }

    pub fn subject<'t>(&self, ticket: &'t Ticket) -> Result<Subject<'t>, StoreError> {
        Subject::of(self.line, ticket, self.session.name(), Blotter::may_have_been_told(self.line, ticket))
    }

    pub fn send(&mut self, mut message: Message) {
        if let Some(route) = &self.route {
            message = reroute(message, route);
        }
        if self.is_copy && message.kind == kind::EXECUTION_REPORT {
            message = message.with(tag::COPY_MSG_INDICATOR, "Y");
        }
        self.session.send(message, self.now);
    }

    /// What the session knows of a fill in this slot.
    pub fn fill(&self, slot: u64) -> Result<Option<Fill>, StoreError> {
        match self.fills.get(&slot) {
            Some(fill) => Ok(Some(fill.clone())),
            None => FILLS.get(&self.line.store, self.session.name(), slot),
        }
    }

    pub fn note(&mut self, slot: u64, fill: Fill) {
        self.changes.push(FILLS.put(self.session.name(), slot, &fill));
        self.fills.insert(slot, fill);
    }

    /// The id gets its answer now, and not later.
    pub fn stop_waiting(&mut self, id: &str) {
        let key = PutOff::key(id);
        self.changes.push(PUT_OFF.clear(self.session.name(), key..key + 1));
    }

    pub fn is_waiting(&self, id: &str) -> Result<bool, StoreError> {
        Ok(PUT_OFF.get(&self.line.store, self.session.name(), PutOff::key(id))?.is_some())
    }

    /// Keeps the fill of an order that the session is told of, or sends its Trade Cancel if it is void and has had none.
    /// The records may be a backup, so the client may have had the fill whatever they say.
    pub fn follow_fill(&mut self, subject: &Subject) -> Result<(), StoreError> {
        let slot = subject.ticket.slot;
        match subject.ticket.state {
            OrderState::Filled if self.fill(slot)?.is_none() => {
                self.note(slot, Fill::Stands(reports::fill(subject, slot)))
            }
            OrderState::Void => match self.fill(slot)? {
                Some(Fill::Undone) => {}
                Some(Fill::Stands(report)) => self.undo(slot, &report)?,
                None => self.undo(slot, &reports::fill(subject, slot))?,
            },
            _ => {}
        }
        Ok(())
    }

    /// A packet holds only a label of its ClOrdID. So the fill of an order that was found is told under the id it was found
    /// by, to drop copies and to [one trading session](finds).
    pub fn tell_find(&mut self, ticket: &Ticket, is_named: bool) -> Result<(), StoreError> {
        let is_news = ticket.state == OrderState::Filled && self.fill(ticket.slot)?.is_none();
        if is_news && (self.is_copy || finds::claim(self, ticket, is_named)?) {
            let subject = self.subject(ticket)?;
            reports::of_a_fill(&subject, self.now).into_iter().for_each(|report| self.send(report));
            self.follow_fill(&subject)?;
        }
        Ok(())
    }

    pub fn undo(&mut self, slot: u64, fill: &Message) -> Result<(), StoreError> {
        let cancel = super::blocks::with_what_stands(self, reports::trade_cancel(fill, slot))?;
        self.send(if self.line.may_share_slot(Slot(slot)) { reports::perhaps_again(cancel) } else { cancel });
        self.note(slot, Fill::Undone);
        Ok(())
    }
}
