//! Ids that name no order in the records, and can never be given to one: those that a door has rejected, and those that
//! may belong to an order which the records had lost and have found again.

use qm_client::Label;
use qm_market::{Order, Slot};
use serde::{Deserialize, Serialize};

use crate::line::Line;
use crate::store::{Entry, Shelf};
use crate::{Code, OrderState, Problem, StoreError, Ticket};

/// How the id of an order that was found begins.
pub const FOUND: &str = "found:";

/// With no name, and by its number, when each order was found, in milliseconds since 1970.
pub const FINDS: Shelf<u64> = Shelf::new("finds");

/// With no name, and by its order's number, the slot of each fill that a later life than the order's own took in.
pub const LATE_FILLS: Shelf<Slot> = Shelf::new("late fills");

/// By id, under the number 0.
pub const REJECTIONS: Shelf<Rejection> = Shelf::new("rejections");

/// The ending of an id that no order was taken for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rejection {
    /// The door's own code for it.
    pub reason: u8,
    pub advice: String,
    /// A found order with its label and terms was killed in the market, or undone.
    #[serde(default)]
    pub was_canceled: bool,
}

/// Whether the records had lost this order.
pub fn is_found(ticket: &Ticket) -> bool {
    ticket.user.is_none() && ticket.id.starts_with(FOUND)
}

/// How the names begin under which the records keep the found orders with this label and terms. No id has a space in it.
fn trace(terms: Option<Order>, label: Label) -> String {
    match terms {
        Some(Order { asset, side, size, limit }) => format!("{} {side} {} {} {label:?}", asset.0, size.0, limit.0),
        None => format!("any {label:?}"),
    }
}

/// The entries by which [`suspects`] finds a found order.
pub fn index(ticket: &Ticket, order: Order, label: Label) -> [Entry; 2] {
    let name = |terms| format!("{} {:020}", trace(terms, label), ticket.number);
    [None, Some(order)].map(|terms| Entry::new(ticket.number, Some(&name(terms)), ticket))
}

/// The found orders that may have had an id.
pub struct Suspects {
    /// Oldest first.
    pub tickets: Vec<Ticket>,
    /// Format 1 kept only the last with each label and terms, under the bare trace.
    may_be_more: bool,
}

/// Those with the id's label, and with these terms if any are given.
pub fn suspects(line: &Line, id: &str, terms: Option<Order>) -> Result<Suspects, StoreError> {
    let trace = trace(terms, Label::of(id));
    let named: Vec<(String, Ticket)> = line.store.prefixed(&trace)?.collect::<Result<_, _>>()?;
    let may_be_more = named.iter().any(|(name, _)| *name == trace);
    Ok(Suspects { tickets: named.into_iter().map(|(_, ticket)| ticket).collect(), may_be_more })
}

impl Suspects {
    pub fn may_have_filled(&self) -> bool {
        self.may_be_more || self.tickets.iter().any(|it| !matches!(it.state, OrderState::Unfilled | OrderState::Void))
    }

    /// Whether there are some, and none has a fill that stands.
    pub fn did_not_trade(&self) -> bool {
        !self.tickets.is_empty() && !self.may_have_filled()
    }

    /// Fails if there are any.
    pub fn check(&self) -> Result<(), Problem> {
        let filled = self.tickets.iter().rfind(|ticket| ticket.state == OrderState::Filled);
        let Some(Ticket { id, .. }) = filled.or(self.tickets.last()) else { return Ok(()) };
        let outcome = if self.may_have_filled() { "may have filled" } else { "did not trade" };
        Err(Code::IdInUse.because(format!(
            "an order that may have had this id went before the records were lost or put back, and {outcome}: see {id} and \
             the orders near it. It was not sent again. If this is another order, give it a new id"
        )))
    }
}

/// Fails if a door has told its client that the id is rejected. The client may have replaced the order.
pub fn check_not_rejected(line: &Line, id: &str) -> Result<(), Problem> {
    match REJECTIONS.get(&line.store, id, 0)? {
        Some(_) => Err(Code::IdInUse.because("that id has been rejected over FIX: give this order a new one")),
        None => Ok(()),
    }
}
