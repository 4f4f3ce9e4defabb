//! Looks an id up, and takes a new order. Every door's orders pass through here, and so through the halt and the limits.

use qm_account::label;
use qm_account::line::{IN_DOUBT, LOST_IDS, Line, Purpose};
use qm_account::mark::claim::{Claim, Fact, LAPSE_SLOTS, Strides};
use qm_api::{Code, MAX_RETRY_SLOTS, OrderRequest, Problem, Ticket};
use qm_market::{Order, Price, Slot};
use qm_primitives::Time;
use qm_protocol::Pace;
use qm_store::{Change, Shelf, StoreError};

use super::open::{Open, Sending, new_ticket};
use super::slicing::PLANS;
use super::unlisted;
use crate::Blotter;

/// A trader has one order in each slot, so this is also about the longest that one waits for its turn.
pub const MAX_WORKING: usize = 32;
/// An order's claim has this many more slots than it has tries, in case it comes just too late for its first.
const SPARE_SLOTS: u64 = 1;
/// An order has this many more slots if it must hear of a verdict before it goes, as that may be late.
const VERDICT_SLOTS: u32 = 4;
/// An order whose first try would not be within this many slots that trade is refused.
pub const MAX_WAIT_SLOTS: u64 = 48;
const UNREAD: &str = "the records have no order with that id, but they may be a backup, and the daemon has yet to read slots from \
    before its start or from an absence. If it was sent before, it may have filled: do not replace it, and ask again";

/// What a door knows of an order besides its request.
#[derive(Clone, Default)]
pub struct Origin {
    /// The name of the token that it came with.
    pub user: Option<String>,
    /// Its FIX session.
    pub session: Option<String>,
    /// The id of the order whose place it takes.
    pub replaces: Option<String>,
    /// It tries in the slots that close by then, whatever its `retry_slots`.
    pub expires: Option<Time>,
    /// For a slice, which has one try: its parent's id, and the reference when that was taken.
    pub parent: Option<(String, Option<Price>)>,
}

/// The shelf on which a door keeps its notes on an order, with the id for their name and under the number 0.
pub const NOTES: &str = "fix notes";

/// The change that gives an order's notes, if it has any, to its replacement.
fn pass_on_notes(line: &Line, old: &str, new: &str) -> Result<Option<Change>, StoreError> {
    let shelf = Shelf::<serde_json::Value>::new(NOTES);
    Ok(shelf.get(&line.store, old, 0)?.map(|notes| shelf.put(new, 0, &notes)))
}

impl Blotter {
    /// Whether the records have an order, a block or a list with this id.
    pub fn has_id(line: &Line, id: &str) -> Result<bool, StoreError> {
        Ok(line.store.named::<Ticket>(id)?.is_some() || PLANS.get(&line.store, id, 0)?.is_some())
    }

    /// The order with this id, for a caller who only asks.
    pub fn find(line: &Line, id: &str) -> Result<Ticket, Problem> {
        // A mistyped id must not be said never to have traded.
        OrderRequest::check_id(id)?;
        Self::look_for(line, id, None, false)
    }

    /// The records may be an old copy, so it says that there is no such order only if none can have reached the market. An
    /// id that `is_sent` came with an order, which may have been sent before. That has `terms`, if they are valid.
    pub fn look_for(line: &Line, id: &str, terms: Option<Order>, is_sent: bool) -> Result<Ticket, Problem> {
        if let Some(ticket) = line.store.named(id)? {
            return Ok(ticket);
        }
        check_no_parent(line, id)?;
        let suspects = unlisted::suspects(line, id, terms)?;
        if suspects.may_have_filled() {
            suspects.check()?;
        }
        check_no_fact(line, id, terms)?;
        // A person who waives the doubts sends no old id again, and may well ask after one.
        let gaps = if is_sent { &line.mark.doubts } else { &line.mark.gaps };
        let earliest = OrderRequest::earliest_slot(id);
        // An order that comes during an absence is refused at once, or waits until that has been read.
        if line.may_lack_an_order(earliest, gaps) || (!is_sent && line.unread_absence(earliest, line.clock) > 0) {
            return Err(Code::NotReady.because(UNREAD));
        }
        suspects.check()?;
        Err(Code::NotFound.because("no order has that id: see the history"))
    }

    /// Takes an order that came by no door.
    #[cfg(feature = "testing")]
    pub fn submit(&mut self, line: &mut Line, now: Time, request: OrderRequest) -> Result<(Ticket, bool), Problem> {
        self.take(line, now, request, Origin::default())
    }

    /// The flag says whether the order is new. If it fails, nothing has changed, for an order that it would replace either.
    pub fn take(
        &mut self,
        line: &mut Line,
        now: Time,
        mut request: OrderRequest,
        Origin { user, session, replaces, expires, parent }: Origin,
    ) -> Result<(Ticket, bool), Problem> {
        let order = request.order(&line.listing)?;
        // Only FIX can state an expiry or a session, so a replacement from any other door keeps the old order's.
        let inherits = replaces.is_some() && session.is_none();
        if let Some(known) = line.store.named::<Ticket>(&request.id)? {
            let same = (known.side, known.size, &known.symbol) == (request.side, request.size, &request.symbol)
                && known.limit == line.listing.units(order.asset).show(order.limit)
                && known.replaces == replaces
                && (inherits || known.expires_ms == expires.map(|time| time.0 / 1000))
                && (expires.is_some() || known.retry_slots == request.retry_slots);
            let in_use = || Code::IdInUse.because("that id names an order with other terms: give this one a new id");
            return same.then_some((known, false)).ok_or_else(in_use);
        }
        check_no_parent(line, &request.id)?;
        unlisted::check_not_rejected(line, &request.id)?;
        let suspects = unlisted::suspects(line, &request.id, Some(order))?;
        // A slice shares its label with its parent's others, of which one may have missed its slot.
        unlisted::Suspects { retired: suspects.retired.filter(|_| parent.is_none()), ..suspects }.check()?;
        check_no_fact(line, &request.id, Some(order))?;
        line.gate(Purpose::Accept, line.first_open(now))?;
        let replaced = replaces.as_deref().map(|id| self.replaceable(line, id, order)).transpose()?;
        self.check_room(line, replaced.is_some())?;
        let (first, index) = (line.next_for_an_order(now)?, self.open.len());
        line.check_not_delisted(order.asset, first)?;
        check_dated(line, &request.id, first)?;
        // At most one of an order and its replacement fills.
        let (parent, arrival) = parent.unzip();
        self.limits.check(line, first, order, &self.committed(line, replaced, parent.as_deref()))?;
        let forebear = replaced.filter(|_| inherits).map(|at| &self.open[at].ticket);
        let notes = forebear.map(|old| pass_on_notes(line, &old.id, &request.id)).transpose()?.flatten();
        let session = session.or(forebear.and_then(|old| old.session.clone()));
        let rests_until_it_expires = expires.is_some() && parent.is_none();
        let expires = expires.or(forebear.and_then(|old| Some(Time(1000 * old.expires_ms?))));
        let last = expires.map(|time| last_slot_by(line, first, time)).transpose()?;
        let slots_left = last.map_or(MAX_RETRY_SLOTS, |last| (last.0 + 1 - first.0) as u32);
        let asked_slots = if rests_until_it_expires { slots_left } else { request.retry_slots };
        request.retry_slots = asked_slots.min(slots_left);
        let label = label::of(&request.id).with_mark(session.as_deref().map_or(0, label::session_mark));
        let start = first.max(self.twins_end(order, label));
        let slot = self.free_slot(line, index, start);
        if line.trading(first).nth(MAX_WAIT_SLOTS as usize).is_some_and(|too_late| slot >= too_late) {
            return Err(Code::TooMany.because(
                "an earlier order has these very terms, and an id that a packet cannot tell from this one: give this order \
                 another id. Nothing was sent",
            ));
        }
        if last.is_some_and(|last| slot > last) {
            let is_paced = slot > first && line.trading(first).next() == Some(slot);
            let why = if is_paced { "the venue next trades in slot" } else { "other orders have the slots before" };
            return Err(Code::TooMany.because(format!("{why} {slot}, and it ends before that. Nothing was sent")));
        }
        let spare = SPARE_SLOTS + if replaced.is_some() { line.stretched(VERDICT_SLOTS) } else { 0 };
        let (pace, tries) = (line.pace(), u64::from(request.retry_slots) + spare);
        // One that rests until it expires has a try for every slot.
        let stride = if rests_until_it_expires { pace.stride(slot) } else { stride_of_tries(&pace, slot, tries) };
        let strides = Strides { tries: stride, patience: 1, least_wait: line.stretched(LAPSE_SLOTS) };
        let end = strides.after_tries(slot, tries).next();
        // One that expires is not kept waiting by what comes after that.
        let working =
            slot..last.map_or(end, |last| end.min(last.next())).min(Slot(slot.0 + u64::from(MAX_RETRY_SLOTS)));
        let strides = Strides { patience: pace.slowest(working), ..strides };
        let taken = line.mark.next.unwrap_or_default();
        let claim =
            Claim::new(line.number(), order, label, request.retry_slots, taken, start..end, slot).with_strides(strides);
        let claim = if request.retry_slots > 0 { claim.with_room_for_turns() } else { claim };
        let deadline = line.uptime + line.span(end.0 - first.0 + line.reach_slots);
        let follows = replaced.map(|at| self.open[at].claim.number);
        let forebears = replaced.map(|at| self.open[at].lineage()).unwrap_or_default();
        let sending = Sending { end, deadline, follows, forebears, ..Sending::default() };
        let ticket = new_ticket(line, now, request.id, &claim, asked_slots);
        let expires_ms = expires.map(|time| time.0 / 1000);
        let last_slot = last.map_or(ticket.last_slot, |last| last.0.min(ticket.last_slot));
        let arrival =
            arrival.unwrap_or(line.reference(order.asset)).map(|price| line.listing.units(order.asset).show(price));
        let ticket = Ticket { last_slot, user, session, replaces, expires_ms, parent, arrival, ..ticket };
        line.changes.extend(notes);
        if let Some(at) = replaced {
            self.open[at].ticket.replaced_by = Some(ticket.id.clone());
            self.open[at].cancel(line, self.trader, ticket.user.as_deref());
        }
        let mut open = Open::new(claim, ticket, Some(sending));
        open.publish(line);
        let ticket = open.ticket.clone();
        self.open.push(open);
        Ok((ticket, true))
    }

    pub(super) fn check_room(&self, line: &Line, is_replacement: bool) -> Result<(), Problem> {
        let working = self.slots_in_use().filter(|&slot| !line.mark.gaps.contains(slot)).count();
        if working >= MAX_WORKING + usize::from(is_replacement) {
            let advice = format!("{MAX_WORKING} orders are working, and one goes in each slot: wait for one to end");
            return Err(Code::TooMany.because(advice));
        }
        Ok(())
    }
}

/// The stride that leaves an order so many more tries after one in `slot`, though the venue closes meanwhile.
fn stride_of_tries(pace: &Pace, slot: Slot, tries: u64) -> u32 {
    if pace.slowest(slot..Slot(slot.0 + tries + 1)) == 1 {
        return 1;
    }
    let later = pace.trading(slot.next()).take(tries as usize);
    let within_reach = later.take_while(|later| later.0 <= slot.0 + u64::from(MAX_RETRY_SLOTS));
    let mean = within_reach.zip(1..).last().map_or(1, |(last, count)| (last.0 - slot.0).div_ceil(count));
    pace.stride(slot).max(mean as u32)
}

/// Fails unless the records have every slot before `first` in which this id can have traded.
pub fn check_dated(line: &Line, id: &str, first: Slot) -> Result<(), Problem> {
    let earliest = OrderRequest::earliest_slot(id);
    if earliest > first {
        return Err(Code::Malformed.because("that id names a slot that is still to come: use `settled` of the status"));
    }
    if line.mark.doubts.meets(&(earliest..first)) {
        return Err(Code::NotReady.because(format!("{IN_DOUBT}. Nothing was sent")));
    }
    if line.mark.said.lost_ids_before > Some(earliest) {
        return Err(Code::NotReady.because(format!("{LOST_IDS}. Nothing was sent")));
    }
    Ok(())
}

/// The last slot that closes by this time, for an order whose `first` is known.
pub fn last_slot_by(line: &Line, first: Slot, time: Time) -> Result<Slot, Problem> {
    let close = line.close(first).filter(|&close| close <= time);
    let close =
        close.ok_or_else(|| Code::Malformed.because("it expires before the next slot closes. Nothing was sent"))?;
    let slots = time.since(close).as_micros() / line.span(1).as_micros();
    if slots >= MAX_RETRY_SLOTS.into() {
        return Err(Code::Malformed.because(format!("an order must expire within {MAX_RETRY_SLOTS} slots")));
    }
    Ok(Slot(first.0 + slots as u64))
}

/// Fails if a slot that no order has taken in yet held one that may become a [suspect](unlisted::suspects) for this id.
pub fn check_no_fact(line: &Line, id: &str, terms: Option<Order>) -> Result<(), Problem> {
    let (label, earliest) = (label::of(id), OrderRequest::earliest_slot(id));
    let fits = |fact: &Fact| {
        let Some(held) = fact.label.filter(|&held| label::agree(held, label)) else { return false };
        let is_alike = !held.is_short() || terms.is_none_or(|terms| fact.order == Some(terms));
        fact.slot >= earliest && (is_alike || fact.price.is_some())
    };
    if line.mark.orders.facts.iter().any(fits) { Err(Code::NotReady.because(UNREAD)) } else { Ok(()) }
}

fn check_no_parent(line: &Line, id: &str) -> Result<(), Problem> {
    match PLANS.get(&line.store, id, 0)? {
        Some(_) => {
            Err(Code::IdInUse.because("that id names a block or a list: use `quillmark parent`, or /v1/parents"))
        }
        None => Ok(()),
    }
}
