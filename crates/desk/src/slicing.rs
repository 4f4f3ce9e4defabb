//! Works parent orders, and why none fills more than its size.
//!
//! 1. A leg has one slice out at a time, of at most what is left. The next is made only once that has ended.
//! 2. Each slice has its parent's [label]. So records that have lost slices find them again. They refuse the parent's id if
//!    they have lost that too.
//! 3. A parent makes a slice, or says that it has ended, only once it has read every slot in which another life of the daemon
//!    may have sent one, and has counted those fills. So it can go on after a restart, a restore or a succession.
//! 4. A stop is [retired](super::retired) as a cancelled id is, and the parent has ended only once the ledger has that. So no
//!    older records go on with it.
//! 5. A life whose records lack a parent can reject its id, or say that nothing goes on, and cannot name it to the ledger. So a
//!    parent stops once the ledger shows a later life that is not known to have had it.

mod resuming;
mod sizing;
mod tempo;

use std::ops::RangeInclusive;
use std::time::Duration;

use qm_account::label;
use qm_account::line::{Line, Purpose};
use qm_api::{
    Cancel, Code, Event, Leg, OrderRequest, OrderState, Parent, ParentRequest, ParentState, Preview, Problem, Reason,
    Ticket, WARNING,
};
use qm_market::{Lots, Order, Price, Side, Slot};
use qm_primitives::Time;
use qm_store::{Shelf, StoreError};
use serde::{Deserialize, Serialize};

pub(crate) use self::resuming::{Others, note_own_life};
use self::sizing::{Reach, Spread, TRIES_FOR_A_SLICE, VERDICT_SLOTS};
use self::tempo::Tempo;
use super::intake::{Origin, check_dated, check_no_fact, last_slot_by};
use super::{retired, unlisted};
use crate::Blotter;

/// With their slices they take at most half of the working orders.
const MAX_PARENTS: usize = 8;
const SLICES_AT_ONCE: usize = 2;
/// The only stop that calls back no slice, as each has expired by then.
const OVER: &str = "its slots are over";
const UNREAD: &str =
    "its next slice waits until the daemon has read the slots from before its start, or from an absence";

/// By id, under the number 0.
pub const PLANS: Shelf<Plan> = Shelf::new("parents");
/// By the parent's id and the slot, so that a halt of the venue can undo them.
const FILLS: Shelf<(usize, Sum)> = Shelf::new("parents' fills");

/// What a door knows of a parent besides its request.
#[derive(Clone, Default)]
pub struct ParentOrigin {
    /// The name of the token that it came with.
    pub user: String,
    /// Its FIX session.
    pub session: Option<String>,
    /// It works until then, whatever its request says.
    pub expires: Option<Time>,
    /// It is spread over all that time.
    pub is_spread: bool,
}

/// A parent with one leg, for a door that shows it as one order.
pub struct Block {
    /// As any caller sees it.
    pub parent: Parent,
    /// Its asset's.
    pub units: qm_api::Units,
    /// The FIX session that sent it.
    pub session: Option<String>,
    /// When the desk took it.
    pub taken: Time,
    /// The time that its door said it is to work until.
    pub expires: Option<Time>,
    /// When it ended.
    pub ended: Option<Time>,
    /// No slice of it is in an earlier one.
    pub first_slot: Slot,
    /// It stopped because its time was over.
    pub timed_out: bool,
    /// Less what a halt has undone.
    pub filled: Lots,
    /// What those came to.
    pub value: u64,
}

/// A slice that filled, though a halt may have undone that.
#[allow(missing_docs, reason = "the names say it")]
pub struct BlockFill {
    pub slot: Slot,
    pub lots: Lots,
    pub price: Price,
}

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
    /// Formats 1 to 3 retired no stop, so a restart ends theirs. They lack the fields below too.
    #[serde(default)]
    resumes: bool,
    session: Option<String>,
    #[serde(default)]
    taken_us: u64,
    /// As its door gave it.
    expires_us: Option<u64>,
    /// When its last slot was to close. A successor's slots close at other times.
    ends_us: Option<u64>,
    ended_us: Option<u64>,
    /// Its stop has been retired, and the ledger has that once it has [this number](Line::has_confirmed_ids).
    retired: Option<u64>,
    /// It has looked at the found orders up to this number.
    #[serde(default)]
    counted: u64,
    #[serde(default)]
    tempo: Tempo,
    /// How many slots that trade its last slice took, from its own until the next could go.
    lag: Option<u64>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Progress {
    /// All of the leg, at its worst price when it was taken.
    whole: Order,
    arrival: Option<Price>,
    filled: Sum,
    #[serde(flatten)]
    reach: Reach,
    spread: Option<Spread>,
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
    /// Each leg's fills, less those that a halt has undone.
    fn standing(&self, line: &Line) -> Result<Vec<Sum>, StoreError> {
        let mut sums = Vec::from_iter(self.legs.iter().map(|leg| leg.filled));
        for void in line.voids() {
            for (_, (leg, undone)) in
                FILLS.range(&line.store, &self.request.id, void.start.0..=void.end.0 - 1, usize::MAX)?
            {
                let Sum { lots, found, value } = sums[leg];
                sums[leg] = Sum { lots: lots - undone.lots, found: found - undone.found, value: value - undone.value };
            }
        }
        Ok(sums)
    }

    fn view(&self, line: &Line) -> Result<Parent, StoreError> {
        let sums = self.standing(line)?;
        let (mut state, mut why) = (self.state, self.stop.clone().or(self.waits_for.clone()));
        if sums.iter().zip(&self.legs).any(|(sum, leg)| *sum != leg.filled) {
            why = Some("the venue was halted, which undid fills of it".into());
            state = if state == ParentState::Filled { ParentState::Stopped } else { state };
        }
        let legs =
            self.request.legs.iter().zip(&self.legs).zip(sums).map(|((terms, leg), Sum { lots, found, value })| {
                let units = line.listing.units(leg.whole.asset);
                let (filled, found, average) = (units.size(lots), units.size(found), units.average(value, lots));
                Leg { terms: terms.clone(), filled, found, value: line.listing.cash(value), average }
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
            ends_ms: self.ends_us.map(|us| us / 1000),
            cancel,
            revision: self.revision,
            warning: WARNING.into(),
        })
    }

    fn block(&self, line: &Line) -> Result<Block, StoreError> {
        let Sum { lots, value, .. } = self.standing(line)?[0];
        Ok(Block {
            parent: self.view(line)?,
            units: line.listing.units(self.legs[0].whole.asset),
            session: self.session.clone(),
            taken: Time(self.taken_us),
            expires: self.expires_us.map(Time),
            ended: self.ended_us.map(Time),
            first_slot: *self.slots.start(),
            timed_out: self.stop.as_deref() == Some(OVER),
            filled: Lots(lots),
            value,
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

    fn is_stopped_by(&self, ticket: &Ticket) -> bool {
        ticket.cancel.is_some() && ticket.parent.as_ref() == Some(&self.request.id)
    }

    /// Whether this is a slice of it that cannot be told `cancelled` yet, as other records would go on with the parent.
    pub(super) fn holds_up(&self, line: &Line, ticket: &Ticket) -> bool {
        self.is_stopped_by(ticket) && self.retired.is_some_and(|end| !line.has_confirmed_ids(end))
    }

    /// Whether it can have no slice in this slot, or in any later one.
    fn is_over(&self, line: &Line, slot: Slot) -> bool {
        slot > *self.slots.end() || line.close(slot).zip(self.ends_us).is_some_and(|(close, ends)| close.0 > ends)
    }

    /// The leg that an order with the parent's label would be of.
    fn leg_of(request: &ParentRequest, ticket: &Ticket) -> Option<usize> {
        request.legs.iter().position(|leg| (&leg.symbol, leg.side) == (&ticket.symbol, ticket.side))
    }

    fn count_fill(&mut self, line: &mut Line, at: usize, ticket: &Ticket) {
        let Some(Order { size: Lots(lots), limit: price, .. }) = ticket.fill(&line.listing) else { return };
        let sum = &mut self.legs[at].filled;
        let fill = Sum {
            lots,
            found: if ticket.parent.is_none() { lots } else { 0 },
            value: u64::from(lots) * u64::from(price.0),
        };
        *sum = Sum { lots: sum.lots + fill.lots, found: sum.found + fill.found, value: sum.value + fill.value };
        line.changes.push(FILLS.put(&self.request.id, ticket.try_slot, &(at, fill)));
    }

    /// Takes in the ending of a leg's slice.
    fn take_in(&mut self, line: &mut Line, now: Time, at: usize, slice: &Ticket) {
        let passed = line.trading(Slot(slice.try_slot)).take_while(|&slot| slot < line.first_open(now));
        self.lag = Some(passed.take(VERDICT_SLOTS as usize).count().max(1) as u64);
        let (size, asset) = (self.legs[at].out.take().map_or(0, |(_, size)| size), self.legs[at].whole.asset);
        self.waits_for.clone_from(&slice.why);
        let (bands, sizes) = (line.listing.limits.bands(asset), self.request.legs[at].slices(&line.listing, asset));
        match (slice.state, slice.reason) {
            (OrderState::Filled, _) => {
                self.count_fill(line, at, slice);
                self.legs[at].reach.fill(size, &bands, &sizes);
            }
            (OrderState::Lost, _) => {
                self.stop(format!("the outcome of {} cannot be read, and it may have filled", slice.id))
            }
            (_, Some(reason @ (Reason::Unfunded | Reason::Invalid))) => self.stop(format!("{}: {reason}", slice.id)),
            (_, Some(Reason::NoQuote)) => self.legs[at].reach.miss(size, &bands, &sizes),
            _ => {}
        }
    }

    /// Whether it has only just the time for slices of the size that is filling, if each waits for so many other orders.
    fn must_hurry(&self, line: &Line, slot: Slot, queue: u64) -> bool {
        let slices = self.legs.iter().map(|leg| u64::from(leg.left().div_ceil(leg.reach.slice))).sum::<u64>();
        let slots = slices * TRIES_FOR_A_SLICE * (self.lag.unwrap_or(VERDICT_SLOTS) + queue);
        self.is_over(line, Slot(slot.0 + slots))
            || line.trading(slot).nth(slots as usize).is_none_or(|last| self.is_over(line, last))
    }

    /// The leg that is to have a slice in this slot, and that slice's size. So many other orders have a `queue` for the slots.
    fn next_leg(&self, line: &Line, slot: Slot, queue: u64) -> Option<(usize, u32)> {
        if self.stop.is_some() || self.legs.iter().filter(|leg| leg.out.is_some()).count() >= SLICES_AT_ONCE {
            return None;
        }
        let must_hurry = self.legs.iter().any(|leg| leg.spread.is_some()) && self.must_hurry(line, slot, queue);
        let is_selling = self.legs.iter().any(|leg| leg.whole.side == Side::Sell && leg.left() > 0);
        let due = |at: usize| {
            let leg = &self.legs[at];
            let size = leg.whole.size.0;
            let due = leg.spread.as_ref().filter(|_| !must_hurry).map_or(size, |spread| spread.due(size));
            let has_turn = leg.out.is_none() && (leg.whole.side == Side::Sell) == is_selling;
            let smallest = || *self.request.legs[at].slices(&line.listing, leg.whole.asset).start();
            (has_turn && due > leg.filled.lots)
                .then(|| (at, leg.reach.size(due - leg.filled.lots, leg.left(), smallest())))
        };
        (0..self.legs.len()).find_map(|nth| due((self.turn + nth) % self.legs.len()))
    }

    fn slice(&self, line: &Line, at: usize, size: u32) -> Result<(OrderRequest, Origin), Problem> {
        let (leg, terms) = (&self.legs[at], &self.request.legs[at]);
        let units = line.listing.units(leg.whole.asset);
        let limit = units.show(terms.order(&line.listing, |asset| line.reference(asset))?.limit);
        let settled = line.mark.next.unwrap_or_default().0.saturating_sub(1);
        let request = OrderRequest {
            id: label::slice_id(&self.request.id, settled, line.mark.entries + 1),
            side: terms.side,
            size: units.size(size),
            symbol: terms.symbol.clone(),
            limit,
            retry_slots: 0,
        };
        let (user, parent) = (Some(self.user.clone()), Some((self.request.id.clone(), leg.arrival)));
        let expires = line.close(*self.slots.end()).into_iter().chain(self.ends_us.map(Time)).min();
        Ok((request, Origin { user, parent, expires, session: self.session.clone(), replaces: None }))
    }
}

/// Those that an earlier life left working.
pub fn load(line: &mut Line) -> Result<Vec<Plan>, StoreError> {
    let ids = line.mark.parents.clone();
    let load = |id: &String| {
        let mut plan = PLANS.get(&line.store, id, 0)?.ok_or(StoreError::Damaged)?;
        plan.state = ParentState::Unknown;
        if !plan.resumes {
            plan.stop("the daemon was restarted");
        }
        plan.publish(line).map(|_| plan)
    };
    ids.iter().map(load).collect()
}

impl Blotter {
    /// Checks every leg as [`Self::take_parent`] does.
    pub(crate) fn preview(&self, line: &Line, now: Time, request: &ParentRequest) -> Result<Preview, Problem> {
        Ok(self.draft(line, now, request.clone(), ParentOrigin::default())?.0)
    }

    fn draft(
        &self,
        line: &Line,
        now: Time,
        request: ParentRequest,
        ParentOrigin { user, session, expires, is_spread }: ParentOrigin,
    ) -> Result<(Preview, Plan), Problem> {
        for asset in request.legs.iter().filter_map(|leg| line.listing.asset(&leg.symbol).ok()) {
            line.check_not_delisted(asset, line.first_open(now))?;
        }
        let orders = request.orders(&line.listing, |asset| line.reference(asset))?;
        let first = line.next_for_an_order(now)?;
        let mut committed = self.committed(line, None, None);
        for (leg, &order) in request.legs.iter().zip(&orders) {
            self.limits.check(line, first, order, &committed).map_err(|problem| leg.blame(problem))?;
            committed.push(order);
        }
        let mut preview = super::preview::of(line, &request.legs, &orders)?;
        // A slice must expire within the most slots that any order may take.
        let latest = Slot(first.0 + u64::from(qm_api::MAX_RETRY_SLOTS) - 2);
        let last = match expires.or(request.over_seconds.map(|seconds| now + Duration::from_secs(seconds.into()))) {
            Some(time) => last_slot_by(line, first, time)?.min(latest),
            None => {
                let slots = line.trading(first).take(request.slots() as usize);
                slots.take_while(|&slot| slot <= latest).last().unwrap_or(first)
            }
        };
        let time = line.close(first).zip(line.close(last));
        let tempo = Tempo::new(line, first, last);
        let slots = tempo.slots() / orders.len() as u64;
        let spread = |whole: Order, sizes| {
            let (from, until) = tempo.span().or(time).filter(|_| is_spread || request.over_seconds.is_some())?;
            // Nothing is bought until every sale has filled, so each side has half of the time.
            let middle = Time(from.0.midpoint(until.0));
            let own = match whole.side {
                _ if orders.iter().all(|other| other.side == whole.side) => from..until,
                Side::Sell => from..middle,
                Side::Buy => middle..until,
            };
            Some(Spread::new(whole.size.0, &sizes, own, slots))
        };
        let legs = Vec::from_iter(request.legs.iter().zip(&orders).map(|(terms, &whole)| Progress {
            whole,
            arrival: line.reference(whole.asset),
            filled: Sum::default(),
            reach: Reach::new(*terms.slices(&line.listing, whole.asset).end()),
            spread: spread(whole, terms.slices(&line.listing, whole.asset)),
            out: None,
        }));
        for (shown, leg) in preview.legs.iter_mut().zip(&legs) {
            shown.slices = leg.spread.as_ref().map_or(shown.slices, Spread::slices);
        }
        let plan = Plan {
            user,
            slots: line.mark.next.unwrap_or_default()..=last,
            legs,
            state: ParentState::Working,
            stop: None,
            waits_for: None,
            is_cancelled: false,
            turn: 0,
            revision: 0,
            resumes: true,
            session,
            taken_us: now.0,
            expires_us: expires.map(|time| time.0),
            ends_us: time.map(|(_, until)| until.0),
            ended_us: None,
            retired: None,
            counted: 0,
            tempo,
            lag: None,
            request,
        };
        Ok((preview, plan))
    }

    /// The flag says whether it is new.
    pub fn take_parent(
        &mut self,
        line: &mut Line,
        now: Time,
        request: ParentRequest,
        origin: ParentOrigin,
    ) -> Result<(Parent, bool), Problem> {
        let (id, in_use) =
            (&request.id, || Code::IdInUse.because("that id names something else: give this one a new id"));
        if let Some(known) = PLANS.get(&line.store, id, 0)? {
            let is_spread = origin.is_spread || request.over_seconds.is_some();
            let is_same = known.request.means_the_same(&request, &line.listing)
                && known.expires_us == origin.expires.map(|time| time.0)
                && known.legs.iter().all(|leg| leg.spread.is_some() == is_spread);
            return if is_same { Ok((known.view(line)?, false)) } else { Err(in_use()) };
        }
        if line.store.named::<Ticket>(id)?.is_some() {
            return Err(in_use());
        }
        unlisted::check_not_rejected(line, id)?;
        let mut suspects = unlisted::parents_suspects(line, id, |found| Plan::leg_of(&request, found).is_some())?;
        suspects.retired = suspects.retired.or(retired::find(line, &resuming::stop_name(id))?);
        suspects.check().and(check_no_fact(line, id, None))?;
        line.gate(Purpose::Accept, line.first_open(now))?;
        if self.plans.iter().filter(|plan| plan.stop.is_none()).count() >= MAX_PARENTS {
            return Err(
                Code::TooMany.because(format!("{MAX_PARENTS} blocks and lists are working: wait for one to end"))
            );
        }
        let (_, mut plan) = self.draft(line, now, request, origin)?;
        check_dated(line, &plan.request.id, line.next_for_an_order(now)?)?;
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

    /// The parent with this id, if it has one leg.
    pub fn block(line: &Line, id: &str) -> Result<Option<Block>, StoreError> {
        let Some(plan) = PLANS.get(&line.store, id, 0)?.filter(|plan| plan.legs.len() == 1) else { return Ok(None) };
        plan.block(line).map(Some)
    }

    /// The same for one that is working, which need not be on disk yet.
    pub fn working_block(&self, line: &Line, id: &str) -> Result<Option<Block>, StoreError> {
        self.plans.iter().find(|plan| plan.request.id == id).map(|plan| plan.block(line)).transpose()
    }

    /// Its fills from this slot on.
    pub fn block_fills(line: &Line, id: &str, from: Slot) -> Result<Vec<BlockFill>, StoreError> {
        let fill = |(slot, (_, Sum { lots, value, .. }))| BlockFill {
            slot: Slot(slot),
            lots: Lots(lots),
            price: Price((value / u64::from(lots)) as u32),
        };
        Ok(FILLS.range(&line.store, id, from.0..=u64::MAX, usize::MAX)?.into_iter().map(fill).collect())
    }

    /// Makes no more slices of one, and cancels those that are out.
    pub fn cancel_parent(&mut self, line: &mut Line, id: &str, user: &str) -> Result<(), StoreError> {
        self.cancel_parents(line, user, |plan, _| plan.request.id == id)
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

    /// Fails while one of these `cancelled` parents could go on after a failover, or one that the records lack after a hand-back.
    pub fn check_parents_stopped(&self, line: &Line, cancelled: &[String]) -> Result<(), Problem> {
        let mut pending = self.cancelled_parents();
        pending.retain(|id| cancelled.contains(id));
        let why = if !pending.is_empty() {
            format!("the cancel of {} is pending", pending.join(", "))
        } else if !self.others.will_stop(line) {
            "the ledger has yet to show that no other daemon has run since this one".into()
        } else {
            return Ok(());
        };
        Err(Code::NotSaved.because(format!(
            "nothing that it names is sent from here, but {why}. Until then a standby or a snapshot could go on with a block or \
             a list: ask again"
        )))
    }

    /// The ids of the parents that have been cancelled and have yet to end.
    pub fn cancelled_parents(&self) -> Vec<String> {
        self.plans.iter().filter(|plan| plan.is_cancelled).map(|plan| plan.request.id.clone()).collect()
    }

    /// The legs that a working parent has yet to fill.
    pub(super) fn legs_left(&self, id: &str) -> impl Iterator<Item = Order> {
        let plans = self.plans.iter().filter(move |plan| plan.request.id == id);
        plans.flat_map(|plan| &plan.legs).filter(|leg| leg.left() > 0).map(|leg| leg.whole)
    }

    /// Takes in the slices that have ended, and makes the next.
    pub(super) fn work_parents(&mut self, line: &mut Line, now: Time) -> Result<(), StoreError> {
        self.others.note_return(line);
        for index in 0..self.plans.len() {
            let mut plan = self.plans[index].clone();
            plan.heed_other_records(line, &self.others);
            let tickets = self.open.iter().map(|open| &open.ticket);
            if tickets.chain(self.endings.working()).any(|ticket| plan.is_stopped_by(ticket)) {
                plan.stop("a slice of it was cancelled");
            }
            for at in 0..plan.legs.len() {
                let out = plan.legs[at].out.map(|(number, _)| number);
                let Some(slice) = self.open.iter().find(|open| Some(open.claim.number) == out) else { continue };
                if !slice.ticket.state.is_working() {
                    plan.take_in(line, now, at, &slice.ticket);
                }
            }
            self.make_slices(line, now, &mut plan)?;
            if plan.stop.as_ref().is_some_and(|why| why != OVER) {
                let slices = self.open.iter_mut().filter(|open| open.ticket.parent.as_ref() == Some(&plan.request.id));
                for slice in slices.filter(|slice| slice.sending.as_ref().is_some_and(|it| !it.is_stopped)) {
                    slice.cancel(line, self.trader, None);
                }
            }
            self.conclude_parent(line, now, &mut plan)?;
            if plan != self.plans[index] {
                plan.publish(line)?;
                self.plans[index] = plan;
            }
        }
        self.others.forget();
        self.plans.retain(|plan| plan.state.is_working());
        line.mark.parents = self.plans.iter().map(|plan| plan.request.id.clone()).collect();
        Ok(())
    }

    fn conclude_parent(&self, line: &mut Line, now: Time, plan: &mut Plan) -> Result<(), StoreError> {
        let is_filled = |plan: &Plan| plan.legs.iter().all(|leg| leg.left() == 0);
        let has_stopped = plan.make_stop_last(line);
        let is_idle = plan.legs.iter().all(|leg| leg.out.is_none());
        let may_change = is_filled(plan) || plan.stop.is_some() || plan.state == ParentState::Unknown;
        if is_idle && may_change && plan.count_found(line, now, &self.open)? {
            plan.state = match (is_filled(plan), has_stopped) {
                (true, _) => ParentState::Filled,
                (false, true) => ParentState::Stopped,
                (false, false) => ParentState::Working,
            };
        } else if plan.is_in_doubt(line, now) {
            plan.state = ParentState::Unknown;
        }
        plan.ended_us = (!plan.state.is_working()).then_some(now.0);
        Ok(())
    }

    fn make_slices(&mut self, line: &mut Line, now: Time, plan: &mut Plan) -> Result<(), StoreError> {
        let slot = line.first_open(now);
        if line.voids().any(|void| void.end > *plan.slots.start()) {
            plan.stop("the venue is halted");
        } else if let Some(halt) = line.desk_halt() {
            plan.stop(halt);
        } else if plan.is_over(line, slot) {
            plan.stop(OVER);
        }
        let mut unfilled = plan.legs.iter().filter(|leg| leg.left() > 0);
        if let Err(delisted) = unfilled.try_for_each(|leg| line.check_not_delisted(leg.whole.asset, slot)) {
            plan.stop(delisted.message);
        }
        let time = plan.tempo.evened(line.close(slot).unwrap_or_default());
        plan.legs.iter_mut().flat_map(|leg| &mut leg.spread).for_each(|spread| spread.advance(time));
        let others = self.open.iter().filter(|open| open.ticket.parent.as_ref() != Some(&plan.request.id));
        let queue = others.filter(|open| open.sending.is_some()).count() as u64;
        if plan.next_leg(line, slot, queue).is_none() {
            return Ok(());
        } else if !plan.count_found(line, now, &self.open)? {
            plan.waits_for = Some(UNREAD.into());
            return Ok(());
        }
        plan.state = ParentState::Working;
        plan.waits_for.take_if(|why| why == UNREAD);
        while let Some((at, size)) = plan.next_leg(line, slot, queue) {
            let has_room = line.next_for_an_order(now).and_then(|_| self.check_room(line, false));
            let slice = has_room.and_then(|()| plan.slice(line, at, size));
            match slice.and_then(|(request, origin)| self.take(line, now, request, origin)) {
                Ok((ticket, _)) => (plan.legs[at].out, plan.turn) = (Some((ticket.number, size)), at + 1),
                Err(problem) if matches!(problem.code, Code::NotReady | Code::TooMany) => {
                    plan.waits_for = Some(format!("its next slice waits: {problem}"));
                    break;
                }
                Err(problem) => plan.stop(format!("its next slice was refused: {problem}")),
            }
        }
        Ok(())
    }
}
