//! Works parent orders, and why none fills more than its size.
//!
//! 1. A leg has one slice out at a time, of at most what is left. The next is made only once that has ended.
//! 2. Only the life of the daemon that took a parent makes slices of it.
//! 3. Each slice has its parent's [label]. So records that have lost slices find them again: they refuse
//!    the parent's id if they have lost that too, and otherwise count those fills before they say that it has ended.

use std::ops::RangeInclusive;

use qm_account::label;
use qm_account::line::Line;
use qm_account::trades::{ADOPTED, Adoption};
use qm_api::{
    Cancel, Code, Event, Leg, OrderRequest, OrderState, Parent, ParentRequest, ParentState, Preview, Problem, Reason,
    Ticket, WARNING,
};
use qm_market::{Lots, Order, Price, Side, Slot};
use qm_primitives::Time;
use qm_store::{Shelf, StoreError};
use serde::{Deserialize, Serialize};

use super::intake::{Origin, check_dated, check_no_fact};
use super::unlisted;
use crate::Blotter;

/// With their slices they take at most half of the working orders.
const MAX_PARENTS: usize = 8;
const SLICES_AT_ONCE: usize = 2;
/// The only stop that calls back no slice, as each has expired by then.
const OVER: &str = "its slots are over";

/// By id, under the number 0.
pub const PLANS: Shelf<Plan> = Shelf::new("parents");
/// By the parent's id and the slot, so that a halt of the venue can undo them.
const FILLS: Shelf<(usize, Sum)> = Shelf::new("parents' fills");

/// A parent order, as it is kept.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub(super) request: ParentRequest,
    pub(super) user: String,
    slots: RangeInclusive<Slot>,
    legs: Vec<Progress>,
    state: ParentState,
    /// Why it makes no more slices.
    stop: Option<String>,
    waits_for: Option<String>,
    is_cancelled: bool,
    /// The leg whose turn is next.
    turn: usize,
    revision: u32,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Progress {
    /// All of the leg, at its worst price when it was taken.
    whole: Order,
    arrival: Option<Price>,
    filled: Sum,
    /// The largest that its next slice may be.
    slice: u32,
    /// The number and the size of the slice that is out.
    out: Option<(u64, u32)>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Sum {
    lots: u32,
    found: u32,
    value: u64,
}

impl Progress {
    fn left(&self) -> u32 {
        self.whole.size.0.saturating_sub(self.filled.lots)
    }
}

impl Plan {
    fn view(&self, line: &Line) -> Result<Parent, StoreError> {
        let mut sums = Vec::from_iter(self.legs.iter().map(|leg| leg.filled));
        let (mut state, mut why) = (self.state, self.stop.clone().or(self.waits_for.clone()));
        for void in line.voids() {
            for (_, (leg, undone)) in
                FILLS.range(&line.store, &self.request.id, void.start.0..=void.end.0 - 1, usize::MAX)?
            {
                let Sum { lots, found, value } = sums[leg];
                sums[leg] = Sum { lots: lots - undone.lots, found: found - undone.found, value: value - undone.value };
                why = Some("the venue was halted, which undid fills of it".into());
                state = if state == ParentState::Filled { ParentState::Stopped } else { state };
            }
        }
        let legs = self.request.legs.iter().zip(sums).map(|(terms, Sum { lots, found, value })| {
            let average = (value + u64::from(lots) / 2).checked_div(lots.into()).map(|units| line.listing.cash(units));
            Leg { terms: terms.clone(), filled: lots, found, value: line.listing.cash(value), average }
        });
        let cancel = self.is_cancelled.then_some(match self.state {
            ParentState::Stopped => Cancel::Cancelled,
            ParentState::Filled => Cancel::TooLate,
            ParentState::Working | ParentState::Unknown => Cancel::Pending,
        });
        Ok(Parent {
            id: self.request.id.clone(),
            state,
            why: why.filter(|_| state != ParentState::Filled),
            legs: legs.collect(),
            user: self.user.clone(),
            last_slot: self.slots.end().0,
            cancel,
            revision: self.revision,
            warning: WARNING.into(),
        })
    }

    fn publish(&mut self, line: &mut Line) -> Result<Parent, StoreError> {
        self.revision += 1;
        let view = self.view(line)?;
        line.changes.push(PLANS.put(&self.request.id, 0, self));
        line.events.push(Event::Parent(view.clone()));
        Ok(view)
    }

    fn stop(&mut self, why: impl Into<String>) {
        self.stop.get_or_insert_with(|| why.into());
    }

    /// The leg that an order with the parent's label would be of.
    fn leg_of(request: &ParentRequest, ticket: &Ticket) -> Option<usize> {
        request.legs.iter().position(|leg| (&leg.symbol, leg.side) == (&ticket.symbol, ticket.side))
    }

    fn count_fill(&mut self, line: &mut Line, at: usize, ticket: &Ticket) {
        let Some(price) = ticket.price.as_ref().and_then(|price| line.listing.price(price).ok()) else { return };
        let (lots, sum) = (ticket.size, &mut self.legs[at].filled);
        let fill = Sum {
            lots,
            found: if ticket.parent.is_none() { lots } else { 0 },
            value: u64::from(lots) * u64::from(price.0),
        };
        *sum = Sum { lots: sum.lots + fill.lots, found: sum.found + fill.found, value: sum.value + fill.value };
        line.changes.push(FILLS.put(&self.request.id, ticket.try_slot, &(at, fill)));
    }

    /// Takes in the ending of a leg's slice.
    fn take_in(&mut self, line: &mut Line, at: usize, slice: &Ticket) {
        (self.legs[at].out, self.waits_for) = (None, slice.why.clone());
        match (slice.state, slice.reason) {
            (OrderState::Filled, _) => self.count_fill(line, at, slice),
            (OrderState::Lost, _) => {
                self.stop(format!("the outcome of {} cannot be read, and it may have filled", slice.id))
            }
            (_, Some(reason @ (Reason::Unfunded | Reason::Invalid))) => self.stop(format!("{}: {reason}", slice.id)),
            // Makers may quote only the smaller bands. After the smallest it is the price that is in the way.
            (_, Some(Reason::NoQuote)) => {
                let smaller = line.listing.limits.bands.iter().map(|top| top.0).rfind(|&top| top < slice.size);
                self.legs[at].slice = smaller.unwrap_or(self.request.legs[at].largest_slice(&line.listing));
            }
            _ => {}
        }
    }

    /// Counts the fills of an earlier life's slices that the records lacked. It says so if it cannot know them all yet.
    fn count_found(&mut self, line: &mut Line) -> Result<bool, StoreError> {
        let is_unread = line.may_lack_an_order(*self.slots.start(), &line.mark.gaps);
        if is_unread || !line.is_stored(line.mark.entries) || check_no_fact(line, &self.request.id, None).is_err() {
            return Ok(false);
        }
        for found in unlisted::suspects(line, &self.request.id, None)?.tickets {
            if found.state == OrderState::Filled
                && self.slots.contains(&Slot(found.slot))
                && let Some(at) = Self::leg_of(&self.request, &found).filter(|&at| found.size <= self.legs[at].left())
            {
                self.count_fill(line, at, &found);
                let (parent, user, arrival) = (self.request.id.clone(), self.user.clone(), self.legs[at].arrival);
                line.changes.push(ADOPTED.put("", found.number, &Adoption { parent, user, arrival }));
            }
        }
        Ok(true)
    }

    /// The leg that is to have a slice now.
    fn next_leg(&self) -> Option<usize> {
        if self.stop.is_some() || self.legs.iter().filter(|leg| leg.out.is_some()).count() >= SLICES_AT_ONCE {
            return None;
        }
        let is_selling = self.legs.iter().any(|leg| leg.whole.side == Side::Sell && leg.left() > 0);
        let is_due =
            |leg: &Progress| leg.out.is_none() && leg.left() > 0 && (leg.whole.side == Side::Sell) == is_selling;
        (0..self.legs.len()).map(|nth| (self.turn + nth) % self.legs.len()).find(|&at| is_due(&self.legs[at]))
    }

    fn slice(&self, line: &Line, at: usize) -> Result<(OrderRequest, Origin), Problem> {
        let (leg, terms) = (&self.legs[at], &self.request.legs[at]);
        let limit = line.listing.cash(terms.order(&line.listing, |asset| line.reference(asset))?.limit.0);
        let settled = line.mark.next.unwrap_or_default().0.saturating_sub(1);
        let request = OrderRequest {
            id: label::slice_id(&self.request.id, settled, line.mark.entries + 1),
            side: terms.side,
            size: leg.slice.min(leg.left()),
            symbol: terms.symbol.clone(),
            limit,
            retry_slots: 0,
        };
        let (user, parent) = (Some(self.user.clone()), Some((self.request.id.clone(), leg.arrival)));
        Ok((request, Origin { user, parent, expires: line.close(*self.slots.end()), ..Origin::default() }))
    }
}

/// Those that an earlier life left working.
pub fn load(line: &mut Line) -> Result<Vec<Plan>, StoreError> {
    let ids = line.mark.parents.clone();
    let load = |id: &String| {
        let mut plan = PLANS.get(&line.store, id, 0)?.ok_or(StoreError::Damaged)?;
        plan.state = ParentState::Unknown;
        plan.stop("the daemon was restarted");
        plan.publish(line).map(|_| plan)
    };
    ids.iter().map(load).collect()
}

impl Blotter {
    /// Checks every leg as [`Self::take_parent`] does. It gives the first slot, and each leg as one order.
    pub(crate) fn preview(
        &self,
        line: &Line,
        now: Time,
        request: &ParentRequest,
    ) -> Result<(Preview, Slot, Vec<Order>), Problem> {
        let orders = request.orders(&line.listing, |asset| line.reference(asset))?;
        let first = line.next_for_an_order(now)?;
        let mut committed = self.committed(line, None, None);
        for (leg, &order) in request.legs.iter().zip(&orders) {
            self.limits.check(line, first, order, &committed).map_err(|problem| leg.blame(problem))?;
            committed.push(order);
        }
        Ok((super::preview::of(line, &request.legs, &orders)?, first, orders))
    }

    /// The flag says whether it is new.
    pub fn take_parent(
        &mut self,
        line: &mut Line,
        now: Time,
        request: ParentRequest,
        user: &str,
    ) -> Result<(Parent, bool), Problem> {
        let (id, in_use) =
            (&request.id, || Code::IdInUse.because("that id names something else: give this one a new id"));
        if let Some(known) = PLANS.get(&line.store, id, 0)? {
            return if known.request.means_the_same(&request, &line.listing) {
                Ok((known.view(line)?, false))
            } else {
                Err(in_use())
            };
        }
        if line.store.named::<Ticket>(id)?.is_some() {
            return Err(in_use());
        }
        unlisted::check_not_rejected(line, id)?;
        let suspects = unlisted::parents_suspects(line, id, |found| Plan::leg_of(&request, found).is_some())?;
        suspects.check().and(check_no_fact(line, id, None)).and(super::halt::check(line))?;
        if self.plans.iter().filter(|plan| plan.stop.is_none()).count() >= MAX_PARENTS {
            return Err(
                Code::TooMany.because(format!("{MAX_PARENTS} blocks and lists are working: wait for one to end"))
            );
        }
        let (_, first, orders) = self.preview(line, now, &request)?;
        check_dated(line, id, first)?;
        let legs = request.legs.iter().zip(orders).map(|(terms, whole)| Progress {
            whole,
            arrival: line.reference(whole.asset),
            filled: Sum::default(),
            slice: terms.largest_slice(&line.listing),
            out: None,
        });
        // A slice must expire within the most slots that any order may take.
        let latest = Slot(first.0 + u64::from(qm_api::MAX_RETRY_SLOTS) - 2);
        let last = line.trading(first).take(request.slots as usize).take_while(|&slot| slot <= latest).last();
        let mut plan = Plan {
            user: user.into(),
            slots: line.mark.next.unwrap_or_default()..=last.unwrap_or(first),
            legs: legs.collect(),
            state: ParentState::Working,
            stop: None,
            waits_for: None,
            is_cancelled: false,
            turn: 0,
            revision: 0,
            request,
        };
        let view = plan.publish(line)?;
        self.plans.push(plan);
        Ok((view, true))
    }

    /// As with an order, it is `NotFound` only if nothing of it can have traded.
    pub(crate) fn find_parent(line: &Line, id: &str) -> Result<Parent, Problem> {
        match PLANS.get(&line.store, id, 0)? {
            Some(plan) => Ok(plan.view(line)?),
            None => {
                Self::find(line, id).and(Err(Code::IdInUse.because("that id names an order, and no block or list")))
            }
        }
    }

    /// Gives a parent a new revision, once a halt has undone fills of it.
    pub(super) fn retell_parent(&mut self, line: &mut Line, id: &str) -> Result<(), StoreError> {
        let mut stored = PLANS.get(&line.store, id, 0)?;
        let plan = self.plans.iter_mut().find(|plan| plan.request.id == id).or(stored.as_mut());
        plan.map_or(Ok(()), |plan| plan.publish(line).map(drop))
    }

    pub(crate) fn working_parents(&self, line: &Line) -> Result<Vec<Parent>, StoreError> {
        self.plans.iter().map(|plan| plan.view(line)).collect()
    }

    /// What the parents have yet to send, but for the one with this id, with the references that they were taken at.
    pub(super) fn unsent(&self, except: Option<&str>) -> impl Iterator<Item = (Order, Option<Price>)> {
        let plans = self.plans.iter().filter(move |plan| Some(&*plan.request.id) != except);
        let unsent = |leg: &Progress| Order {
            size: Lots(leg.left().saturating_sub(leg.out.map_or(0, |(_, size)| size))),
            ..leg.whole
        };
        plans
            .flat_map(|plan| &plan.legs)
            .map(move |leg| (unsent(leg), leg.arrival))
            .filter(|(order, _)| order.size.0 > 0)
    }

    /// Cancels each parent that `is_meant` by its id and one of its legs, with the slices that it has out.
    pub(crate) fn cancel_parents(
        &mut self,
        line: &mut Line,
        user: &str,
        is_meant: impl Fn(&Plan, Order) -> bool,
    ) -> Result<(), StoreError> {
        for plan in &mut self.plans {
            if !plan.is_cancelled && plan.legs.iter().any(|leg| leg.left() > 0 && is_meant(plan, leg.whole)) {
                plan.is_cancelled = true;
                plan.stop(line.desk_halt().map_or_else(|| format!("it was cancelled by {user}"), str::to_owned));
                let slices = self.open.iter_mut().filter(|open| open.ticket.parent.as_ref() == Some(&plan.request.id));
                slices.for_each(|open| open.cancel(line, self.trader, Some(user)));
                plan.publish(line)?;
            }
        }
        Ok(())
    }

    /// The legs that a working parent has yet to fill.
    pub(super) fn legs_left(&self, id: &str) -> impl Iterator<Item = Order> {
        let plans = self.plans.iter().filter(move |plan| plan.request.id == id);
        plans.flat_map(|plan| &plan.legs).filter(|leg| leg.left() > 0).map(|leg| leg.whole)
    }

    /// Takes in the slices that have ended, and makes the next.
    pub(super) fn work_parents(&mut self, line: &mut Line, now: Time) -> Result<(), StoreError> {
        for index in 0..self.plans.len() {
            let mut plan = self.plans[index].clone();
            for at in 0..plan.legs.len() {
                let out = plan.legs[at].out.map(|(number, _)| number);
                let Some(slice) = self.open.iter().find(|open| Some(open.claim.number) == out) else { continue };
                if slice.ticket.cancel.is_some() {
                    plan.stop("a slice of it was cancelled");
                }
                if !slice.ticket.state.is_working() {
                    plan.take_in(line, at, &slice.ticket);
                }
            }
            self.make_slices(line, now, &mut plan);
            if plan.stop.as_ref().is_some_and(|why| why != OVER) {
                let slices = self.open.iter_mut().filter(|open| open.ticket.parent.as_ref() == Some(&plan.request.id));
                for slice in slices.filter(|slice| slice.sending.as_ref().is_some_and(|it| !it.is_stopped)) {
                    slice.cancel(line, self.trader, None);
                }
            }
            if plan.legs.iter().all(|leg| leg.out.is_none())
                && (plan.state == ParentState::Working || plan.count_found(line)?)
            {
                let is_filled = plan.legs.iter().all(|leg| leg.left() == 0);
                plan.state = match plan.stop {
                    _ if is_filled => ParentState::Filled,
                    Some(_) => ParentState::Stopped,
                    None => ParentState::Working,
                };
            }
            if plan != self.plans[index] {
                plan.publish(line)?;
                self.plans[index] = plan;
            }
        }
        self.plans.retain(|plan| plan.state.is_working());
        line.mark.parents = self.plans.iter().map(|plan| plan.request.id.clone()).collect();
        Ok(())
    }

    fn make_slices(&mut self, line: &mut Line, now: Time, plan: &mut Plan) {
        if line.mark.void_from.is_some() {
            plan.stop("the venue is halted");
        } else if line.first_open(now) > *plan.slots.end() {
            plan.stop(OVER);
        }
        while let Some(at) = plan.next_leg() {
            let has_room = line.next_for_an_order(now).and_then(|_| self.check_room(line, false));
            let slice = has_room.and_then(|()| plan.slice(line, at));
            match slice.and_then(|(request, origin)| self.take(line, now, request, origin)) {
                Ok((ticket, _)) => (plan.legs[at].out, plan.turn) = (Some((ticket.number, ticket.size)), at + 1),
                Err(problem) if matches!(problem.code, Code::NotReady | Code::TooMany) => {
                    plan.waits_for = Some(format!("its next slice waits: {problem}"));
                    return;
                }
                Err(problem) => plan.stop(format!("its next slice was refused: {problem}")),
            }
        }
    }
}
