//! Ids that name no order in the records, and can never be given to one: those that a door has rejected, those that other
//! records have [retired](super::retired), and those of the orders which the records had lost and have found again.
//!
//! A found order bars the ids with its [`Label`], but for those that are dated after its slot. One of formats 1 to 3 has only a short
//! label, which one id in 4,096 shares. That bars an id which comes with its terms. If it filled it bars any, until the owner
//! [vouches](trust_short_labels) for them. See journal/ids-after-a-restore.md.

use qm_account::label;
use qm_account::line::Line;
use qm_api::{Code, OrderRequest, OrderState, Problem, Ticket, Waiver};
use qm_client::Label;
use qm_market::{Order, Slot};
use qm_store::{Entry, Shelf, StoreError};
use serde::{Deserialize, Serialize};

use super::retired::{self, Retirement};

/// How the id of an order that was found begins.
pub const FOUND: &str = "found:";

/// With no name, and by its number, when each order was found, in milliseconds since 1970.
pub const FINDS: Shelf<u64> = Shelf::new("finds");

/// With no name, and by its order's number, the slot of each fill that a later life than the order's own took in.
pub const LATE_FILLS: Shelf<Slot> = Shelf::new("late fills");

/// With no name, and under the number 0: the owner has vouched for the ids of the slots before this one.
const TRUSTED: Shelf<Slot> = Shelf::new("trusted ids");

const WAY_ON: &str = ". An id that begins `after:N:`, with the status's `settled` for N, is never refused so. If no \
    earlier id will be sent again, `quillmark resume --old-fills` ends these refusals";

/// By id, under the number 0.
pub const REJECTIONS: Shelf<Rejection> = Shelf::new("rejections");

/// The ending of an id that no order was taken for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rejection {
    /// The door's own code for it.
    pub reason: u8,
    /// What the caller is told.
    pub advice: String,
    /// A found order with its label and terms was killed in the market, or undone.
    #[serde(default)]
    pub was_canceled: bool,
    /// It is told only once the ledger has [this number](Line::has_confirmed_ids), which is 0 from then on.
    #[serde(default)]
    pub retired: u64,
}

impl Rejection {
    /// Fails while another life could take its id, or may have in slots that the relays have yet to supply.
    pub fn check_sealed(&self, line: &Line) -> Result<(), Problem> {
        let was_away = line.unread_absence(line.mark.next.unwrap_or_default(), line.clock) > 0 || line.has_a_rival();
        if self.retired == 0 || (line.has_confirmed_ids(self.retired) && (!was_away || line.mark.void_from.is_some())) {
            return Ok(());
        }
        Err(Code::NotReady
            .because(format!("{}. It is not sent, and is rejected once the ledger has noted that", self.advice)))
    }
}

/// Whether the records had lost this order.
pub fn is_found(ticket: &Ticket) -> bool {
    ticket.user.is_none() && ticket.id.starts_with(FOUND)
}

/// How the names begin under which the records keep the found orders with this label and terms. No id has a space in it.
fn trace(terms: Option<Order>, label: Label) -> String {
    let label = format!("Label({})", label.with_mark(0).bits());
    match terms {
        Some(Order { asset, side, size, limit }) => format!("{} {side} {} {} {label}", asset.0, size.0, limit.0),
        None => format!("any {label}"),
    }
}

/// The entries by which [`suspects`] finds a found order.
pub fn index(ticket: &Ticket, order: Order, label: Label) -> impl Iterator<Item = Entry> {
    let name = move |terms| format!("{} {:020}", trace(terms, label), ticket.number);
    let traces = [None].into_iter().chain(label.is_short().then_some(Some(order)));
    traces.map(move |terms| Entry::new(ticket.number, Some(&name(terms)), ticket))
}

/// The found orders that may have had an id.
#[derive(Default)]
pub struct Suspects {
    /// Oldest first.
    pub tickets: Vec<Ticket>,
    /// Format 1 kept only the last with each label and terms, under the bare trace.
    pub(super) may_be_more: bool,
    /// None of them has the terms that the id has now come with.
    pub have_other_terms: bool,
    /// How other records have ended it.
    pub retired: Option<Retirement>,
}

/// Those under a trace, from the slots in which the id can have been sent.
fn traced(line: &Line, id: &str, terms: Option<Order>, label: Label) -> Result<Suspects, StoreError> {
    let (trace, earliest) = (trace(terms, label), OrderRequest::earliest_slot(id));
    let mut suspects = Suspects::default();
    for named in line.store.prefixed::<Ticket>(&trace)? {
        let (name, ticket) = named?;
        // Those that format 1 did not keep were in a predecessor's slots.
        if Slot(ticket.slot) >= earliest || (name == trace && earliest < line.first_slot) {
            suspects.may_be_more |= name == trace;
            suspects.tickets.push(ticket);
        }
    }
    Ok(suspects)
}

/// Those with the id's label. Of those with its short label: with no terms all, and otherwise those that have these terms, or else
/// those that filled.
pub fn suspects(line: &Line, id: &str, terms: Option<Order>) -> Result<Suspects, StoreError> {
    let alike = traced(line, id, terms, label::of(id).short())?;
    (if terms.is_some() { alike.or_fills(line, id)? } else { alike }).and_certain(line, id)
}

/// The same for a block or a list, of which `is_slice` says whether an order has a slice's terms.
pub fn parents_suspects(line: &Line, id: &str, is_slice: impl Fn(&Ticket) -> bool) -> Result<Suspects, StoreError> {
    let mut alike = traced(line, id, None, label::of(id).short())?;
    alike.tickets.retain(is_slice);
    alike.or_fills(line, id)?.and_certain(line, id)
}

/// Lifts the bar on ids that ended without reaching the market, and each other that the `waiver` names.
pub(crate) fn waive(line: &mut Line, waiver: Waiver) -> Result<(), Problem> {
    if let Some(why) = line.why_unread() {
        return Err(Code::NotReady.because(format!("{why}. Nothing was changed: try again in a few slots")));
    }
    line.waive_lost_ids();
    if waiver.unread_slots {
        line.waive_doubts();
    }
    if waiver.old_fills {
        trust_short_labels(line);
    }
    Ok(())
}

/// Takes the owner's word that no id of an earlier format's fills will come again.
pub fn trust_short_labels(line: &mut Line) {
    line.changes.push(TRUSTED.put("", 0, &line.mark.next.unwrap_or_default()));
}

fn may_have_filled(found: &Ticket) -> bool {
    !matches!(found.state, OrderState::Unfilled | OrderState::Void)
}

impl Suspects {
    /// Adds what is known by the id's whole label. That outranks the fills which have other terms and share only a short one.
    fn and_certain(self, line: &Line, id: &str) -> Result<Self, StoreError> {
        let mut certain = traced(line, id, None, label::of(id))?;
        certain.retired = retired::find(line, id)?;
        if certain.tickets.is_empty() && certain.retired.is_none() {
            return Ok(self);
        }
        if !self.have_other_terms {
            certain.tickets.splice(..0, self.tickets);
            certain.may_be_more = self.may_be_more;
        }
        Ok(certain)
    }

    /// Unless one of these may have filled, the fills with the id's label that the owner has not vouched for, if any.
    fn or_fills(self, line: &Line, id: &str) -> Result<Self, StoreError> {
        if !self.tickets.is_empty() && self.may_have_filled() {
            return Ok(self);
        }
        let trusted = TRUSTED.get(&line.store, "", 0)?.unwrap_or_default();
        let Self { mut tickets, may_be_more, .. } = traced(line, id, None, label::of(id).short())?;
        tickets.retain(|found| Slot(found.slot) >= trusted && (may_be_more || may_have_filled(found)));
        Ok(if tickets.is_empty() {
            self
        } else {
            Self { tickets, may_be_more, have_other_terms: self.tickets.is_empty(), retired: None }
        })
    }

    /// Whether any of them traded.
    pub fn may_have_filled(&self) -> bool {
        self.may_be_more || self.tickets.iter().any(may_have_filled)
    }

    /// Whether there are some, and none has a fill that stands.
    pub fn did_not_trade(&self) -> bool {
        (!self.tickets.is_empty() || self.retired.is_some()) && !self.may_have_filled()
    }

    /// Fails if there are any.
    pub fn check(&self) -> Result<(), Problem> {
        let filled = self.tickets.iter().rfind(|ticket| ticket.state == OrderState::Filled);
        let Some(Ticket { id, .. }) = filled.or(self.tickets.last()) else {
            let ended = "an order with this id was cancelled or rejected before the records were lost or put back, and did not trade. \
                It was not sent again. If this is another order, give it a new id";
            return self.retired.map_or(Ok(()), |_| Err(Code::IdInUse.because(ended)));
        };
        let outcome = if self.may_have_filled() { "may have filled" } else { "did not trade" };
        let way_on = if self.have_other_terms { WAY_ON } else { "" };
        Err(Code::IdInUse.because(format!(
            "an order that may have had this id went before the records were lost or put back, and {outcome}: see {id} and \
             the orders near it. It was not sent again. If this is another order, give it a new id{way_on}"
        )))
    }
}

/// Fails if a door has rejected the id. Its client may have replaced the order.
pub fn check_not_rejected(line: &Line, id: &str) -> Result<(), Problem> {
    let Some(rejection) = REJECTIONS.get(&line.store, id, 0)? else { return Ok(()) };
    rejection.check_sealed(line)?;
    if rejection.retired > 0 {
        // Another life may have taken it first.
        crate::Blotter::look_for(line, id, None, true).map(drop).or_else(|problem| match problem.code {
            Code::NotFound => Ok(()),
            _ => Err(problem),
        })?;
    }
    Err(Code::IdInUse.because("that id has been rejected over FIX: give this order a new one"))
}
