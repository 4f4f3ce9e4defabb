//! Cancels and replacements.
//!
//! A cancel only stops an order. What it achieved is read off the order's ending, so the answer and the record agree.
//! A replacement is an order of its own, which is taken in the write that stops the old one, and is sent only once that
//! has ended unfilled. No later life sends either, so at most one of them fills, whatever is restored.

use std::sync::Arc;

use qm_account::User;
use qm_account::brakes::{Brake, Name, Try};
use qm_account::line::Line;
use qm_account::users::{Delegated, Ending, TOKENS_FILE};
use qm_api::{Cancel, Cancellation, Code, OrderState, Problem, Selection, Ticket};
use qm_market::{Order, TraderId};
use qm_primitives::Time;

use super::open::Open;
use super::slicing::Plan;
use crate::Blotter;

impl Open {
    /// Its name, after those of the orders whose place it has taken.
    pub fn lineage(&self) -> Arc<[Name]> {
        let forebears = self.sending.iter().flat_map(|sending| sending.forebears.iter().copied());
        forebears.chain([Name::order(&self.ticket.id)]).collect()
    }

    pub fn cancel(&mut self, line: &mut Line, trader: TraderId, user: Option<&str>) {
        if self.ticket.state.is_working() && self.ticket.cancel.is_none() {
            (self.ticket.cancel, self.ticket.cancelled_by) = (Some(Cancel::Pending), user.map(str::to_owned));
        }
        self.ticket.stopped |= self.sending.is_some();
        self.stop(line, trader);
        self.publish(line);
    }
}

impl Blotter {
    /// The owner's cancel.
    #[cfg(feature = "testing")]
    pub fn stop_retrying(&mut self, line: &mut Line, id: &str) -> Result<Ticket, Problem> {
        self.cancel(line, id, "owner")
    }

    /// The order with this id, or the last that has taken its place.
    pub fn in_place_of(line: &Line, id: &str) -> Result<Ticket, Problem> {
        let mut ticket = Self::find(line, id)?;
        while let (OrderState::Unfilled, Some(next)) = (ticket.state, &ticket.replaced_by) {
            ticket = Self::find(line, next)?;
        }
        Ok(ticket)
    }

    /// The order of a chain of replacements whose terms are in force: the one that may fill, has filled, or ended last.
    pub fn in_force(line: &Line, ticket: &Ticket) -> Result<Ticket, Problem> {
        Self::in_place_of(line, ticket.replaces.as_ref().unwrap_or(&ticket.id))
    }

    /// Cancels the order that is [in the place](Self::in_place_of) of this one, and any that waits to replace that.
    pub fn cancel(&mut self, line: &mut Line, id: &str, user: &str) -> Result<Ticket, Problem> {
        let mut ticket = Self::in_place_of(line, id)?;
        while let Some(withheld) = self.endings.cancel(line, user, |it| it.id == ticket.id).pop() {
            let Some(next) = &withheld.replaced_by else { return Ok(withheld) };
            ticket = Self::in_place_of(line, next)?;
        }
        for open in &mut self.open {
            if open.ticket.id == ticket.id {
                open.cancel(line, self.trader, Some(user));
                ticket = open.ticket.clone();
            } else if open.ticket.replaces.as_ref() == Some(&ticket.id) {
                open.cancel(line, self.trader, Some(user));
            }
        }
        Ok(ticket)
    }

    /// Gives the ids of the orders that it was for, oldest first. A parent with such a leg stops whole.
    pub fn cancel_all(&mut self, line: &mut Line, which: &Selection, user: &str) -> Result<Vec<String>, Problem> {
        let is_meant = selector(line, which)?;
        let is_selected = |it: &Ticket| {
            which.symbol.as_ref().is_none_or(|symbol| *symbol == it.symbol)
                && which.side.is_none_or(|side| side == it.side)
        };
        let mut orders = self.endings.cancel(line, user, is_selected);
        for open in self.open.iter_mut().filter(|open| open.ticket.state.is_working()) {
            if is_meant(open.claim.order) {
                open.cancel(line, self.trader, Some(user));
                orders.push(open.ticket.clone());
            }
        }
        self.cancel_parents(line, user, |_, leg| is_meant(leg))?;
        orders.sort_by_key(|ticket| ticket.number);
        Ok(orders.into_iter().map(|ticket| ticket.id).collect())
    }

    /// Carries out what is left of a cancel of all that was sent to an earlier life by this time. Only parents outlast a life.
    pub fn cancel_earlier_parents(
        &mut self,
        line: &mut Line,
        which: &Selection,
        user: &str,
        sent: Time,
    ) -> Result<(), Problem> {
        let is_meant = selector(line, which)?;
        Ok(self.cancel_parents(line, user, |plan, leg| plan.taken() <= sent && is_meant(leg))?)
    }

    /// Cancels the parents of revoked tokens, as the records may lack that.
    pub(super) fn read_revocations(&mut self, line: &mut Line) -> Result<(), Problem> {
        let endings = Ending::read(&self.home.join(TOKENS_FILE))
            .map_err(|error| Code::Malformed.because(format!("cannot read the file `{TOKENS_FILE}`: {error}")))?;
        let has_ended = |plan: &Plan, _| endings.iter().any(|ending| ending.covers(&plan.user, plan.taken()));
        Ok(self.cancel_parents(line, &User::owner().name, has_ended)?)
    }

    /// The order's try, if it has one out. A brake must stop it just if the cancel that follows that will.
    pub(super) fn try_of(&self, open: &Open) -> Option<Try> {
        let sending = open.sending.as_ref().filter(|sending| sending.is_out)?;
        let (forebears, ceiling) = (sending.forebears.clone(), sending.ceiling);
        let (mut names, mut orders) = (vec![Name::order(&open.ticket.id)], vec![open.claim.order]);
        names.extend(open.ticket.user.as_deref().map(Name::user));
        if let Some(parent) = &open.ticket.parent {
            let slices = self.open.iter().filter(|it| it.sending.is_some() && it.ticket.parent == open.ticket.parent);
            let slices = slices.map(|slice| &slice.ticket).chain(self.endings.slices(parent));
            names.extend(slices.map(|slice| Name::order(&slice.id)).chain([Name::parent(parent)]));
            orders.extend(self.legs_left(parent));
        }
        Some(Try { names, forebears, ceiling, books: orders.iter().map(|order| (order.asset, order.side)).collect() })
    }

    /// How a cancel of this order stands, by what is on disk.
    pub(crate) fn cancellation(line: &Line, id: &str) -> Result<Cancellation, Problem> {
        let order = Self::find(line, id)?;
        let replacement = order.replaced_by.as_deref().map(|id| Self::find(line, id)).transpose()?;
        Ok(Cancellation { result: order.cancel.unwrap_or(Cancel::TooLate), order, replacement, repeated: false })
    }

    /// The place of the order with this id, if `order` can replace it.
    pub(super) fn replaceable(&self, line: &Line, id: &str, order: Order) -> Result<usize, Problem> {
        let too_late = |why: &str| {
            Code::TooLate.because(format!("it is too late to replace {id}, which {why}. Nothing was changed"))
        };
        let Some(at) = self.open.iter().position(|open| open.ticket.id == id && open.ticket.state.is_working()) else {
            let last = Self::in_place_of(line, id)?;
            return Err(match last.state {
                _ if last.id != id => too_late(&format!("has been replaced by {}", last.id)),
                OrderState::Filled => too_late("has filled"),
                state if state.is_working() => too_late("is about to end"),
                _ => too_late("has ended"),
            });
        };
        let Open { claim, sending, ticket, .. } = &self.open[at];
        match sending {
            _ if ticket.parent.is_some() => {
                Err(Code::Malformed.because("a slice cannot be replaced: cancel its parent"))
            }
            None => Err(too_late("is from before the daemon started, and may have filled")),
            Some(sending) if sending.is_stopped => Err(too_late("is being cancelled or replaced already")),
            // It would end at once, and let its own replacement go while the first order may still fill.
            Some(sending) if sending.follows.is_some() => Err(Code::NotReady
                .because(format!("{id} has yet to take another's place. Nothing was changed: try again in a moment"))),
            _ if (claim.order.asset, claim.order.side) != (order.asset, order.side) => {
                Err(Code::Malformed.because("a replacement keeps the symbol and the side. Nothing was changed"))
            }
            _ => Ok(at),
        }
    }

    /// Lets a replacement go, or stops it, once the order that it replaces has ended.
    pub(super) fn follow_replaced(&mut self, line: &mut Line, index: usize) {
        let (older, [open, ..]) = self.open.split_at_mut(index) else { return };
        let Some(sending) = &mut open.sending else { return };
        match older.iter().find(|older| Some(older.claim.number) == sending.follows).map(|older| &older.ticket) {
            Some(old) if old.state == OrderState::Unfilled => {
                (sending.follows, open.ticket.placed_before) = (None, old.was_placed())
            }
            Some(old) if !old.state.is_working() => open.stop(line, self.trader),
            _ => {}
        }
    }
}

/// Tells whether an order, or a parent's leg, is among those selected.
fn selector(line: &Line, which: &Selection) -> Result<impl Fn(Order) -> bool + use<>, Problem> {
    let (asset, side) = (which.symbol.as_deref().map(|symbol| line.listing.asset(symbol)).transpose()?, which.side);
    Ok(move |order: Order| asset.is_none_or(|it| it == order.asset) && side.is_none_or(|it| it == order.side))
}

impl Delegated for Blotter {
    fn brake_for(user: &str) -> Brake {
        Brake::Named(Name::user(user))
    }

    fn cancel_for(&mut self, line: &mut Line, _: Time, user: &str) -> Result<(), Problem> {
        let owner = User::owner().name;
        self.endings.cancel(line, &owner, |ticket| ticket.user.as_deref() == Some(user));
        for open in &mut self.open {
            if open.ticket.state.is_working() && open.ticket.user.as_deref() == Some(user) {
                open.cancel(line, self.trader, Some(&owner));
            }
        }
        Ok(self.cancel_parents(line, &owner, |plan, _| plan.user == user)?)
    }
}
