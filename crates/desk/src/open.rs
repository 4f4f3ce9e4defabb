//! One order that may still change, and how its ticket is written.

use std::ops::Range;
use std::time::Duration;

use qm_account::line::Line;
use qm_account::mark::claim::{Claim, Fact};
use qm_api::{Cancel, Event, OrderState, Proof, Reason, Ticket};
use qm_client::Command;
use qm_market::{Slot, TraderId};
use qm_primitives::{SMALL_CREW, Time};
use qm_protocol::Refusal;
use qm_store::Entry;

use super::retired::{self, Retirement};

pub struct Open {
    pub claim: Claim,
    pub ticket: Ticket,
    /// The ticket as it was last written and told.
    pub told: Option<Ticket>,
    /// Only while an order that this life took is working.
    pub sending: Option<Sending>,
    /// Its id has been retired, so its ending is [withheld](super::endings): the number for that, and its deadline.
    pub retired: Option<(u64, Duration)>,
    /// The daemon was away while it was working, and had come back by this slot.
    pub back_from: Slot,
}

#[derive(Default)]
pub struct Sending {
    /// The client has been given the order for the ticket's slot, and may have sent it.
    pub is_out: bool,
    /// The client has put it in that slot's packet. Otherwise receipts may be for cover.
    pub is_accepted: bool,
    /// The client has been asked to give that try back.
    pub is_called_back: bool,
    /// It is to have no further try.
    pub is_stopped: bool,
    /// Why the limits barred its latest try, if they did.
    pub barred: Option<String>,
    /// Why it can have no further try, if its asset is delisted.
    pub delisted: Option<String>,
    /// For a sale under a limit on value, the try's book and the highest price that the limits leave it.
    pub ceiling: Option<(qm_market::Book, qm_market::Price)>,
    /// It is given for no slot from this one on.
    pub end: Slot,
    /// By this [uptime](Line::uptime) the last of its slots has closed, whatever the wall clock says.
    pub deadline: Duration,
    /// Why the latest slot that it had a try in was refused.
    pub refusal: Option<Refusal>,
    /// The number of the order that it replaces, until that has ended unfilled. It is not sent meanwhile.
    pub follows: Option<u64>,
    /// That order, and all whose place it had taken.
    pub forebears: std::sync::Arc<[qm_account::brakes::Name]>,
}

impl Open {
    pub fn new(claim: Claim, ticket: Ticket, sending: Option<Sending>) -> Self {
        Self { claim, ticket, told: None, sending, retired: None, back_from: Slot(0) }
    }

    /// The slots that may hold the order, and have not been taken in.
    pub fn doubt(&self, horizon: Option<Slot>) -> Range<Slot> {
        let Range { start, end } = self.claim.slots();
        start..match &self.sending {
            Some(sending) if sending.is_out => start.next(),
            None if self.ticket.state.is_working() && self.claim.allows(start) => {
                horizon.map_or(end, |horizon| horizon.min(end))
            }
            _ => start,
        }
    }

    /// Whether it is an earlier life's, and all that is left to learn is if it had a fill that a halt has undone.
    pub fn is_undone(&self, line: &Line, horizon: Option<Slot>) -> bool {
        let doubt = self.doubt(horizon);
        self.sending.is_none() && !doubt.is_empty() && line.is_void(doubt.start)
    }

    /// Whether this may be a try that a life with other records made of it, as it was given the same id.
    pub fn may_adopt(&self, fact: &Fact) -> bool {
        let is_sure = fact.is_served() && fact.order.is_some() && fact.label.is_some_and(|label| !label.is_short());
        is_sure && self.ticket.state.is_working() && self.is_known_by_its_label() && self.claim.fits(fact)
    }

    fn is_known_by_its_label(&self) -> bool {
        self.ticket.parent.is_none() && !self.claim.label.is_short()
    }

    /// Whether such a life may have filled it, or may yet. None takes an id that it sees served, so that bears only on an order
    /// of which no result had a try.
    pub fn may_fill_elsewhere(&mut self, line: &Line, now: Time) -> bool {
        let Claim { ending, is_shared, taken, .. } = self.claim;
        if line.unread_absence(taken.max(line.mark.next.unwrap_or_default()), now) > 0 {
            self.back_from = line.first_open(now);
        }
        let is_open_to_others = !ending.is_served() || (is_shared && ending.price.is_none());
        let lacks_slots =
            line.mark.next.unwrap_or_default() < self.back_from || line.may_lack_an_order(taken, &line.mark.doubts);
        self.is_known_by_its_label()
            && is_open_to_others
            && line.mark.void_from.is_none()
            && (lacks_slots || line.has_a_rival())
    }

    /// Gives the order back the slots that others have had.
    pub fn count_turns(&mut self, line: &Line, horizon: Option<Slot>) {
        let doubt = Some(self.doubt(horizon)).filter(|doubt| !doubt.is_empty()).map_or(Slot(u64::MAX), |it| it.start);
        let is_heard = |slots: Range<Slot>| !line.awaits(Slot(slots.end.0 - 1)) && !line.mark.gaps.meets(&slots);
        let turns = self.claim.count_turns(doubt, is_heard);
        if let Some(sending) = &mut self.sending {
            let end = Slot(sending.end.0 + turns).min(self.claim.slots().end);
            sending.deadline += line.span(end.0.saturating_sub(sending.end.0));
            sending.end = end;
        }
    }

    /// Why the try that it would end by did not fill.
    pub fn why_unfilled(&self) -> Option<String> {
        if let Some(Sending { barred: Some(why), .. }) = &self.sending {
            return Some(why.clone());
        }
        let Fact { reason, reference, .. } = self.claim.ending;
        Some(match (reason?, self.sending.as_ref().and_then(|sending| sending.refusal)) {
            (Reason::NoQuote, _) if reference.is_none() => "the venue had no fresh reference price for it".into(),
            (Reason::Refused, Some(refusal)) => format!("{}, as {refusal}", Reason::Refused),
            (reason, _) => reason.to_string(),
        })
    }

    pub fn stop(&mut self, line: &mut Line, trader: TraderId) {
        let Some(sending) = self.sending.as_mut().filter(|sending| !sending.is_stopped) else { return };
        sending.is_stopped = true;
        self.ticket.last_slot = self.ticket.try_slot;
        self.call_back(line, trader);
    }

    /// Asks the client for the try that is out, if one is.
    pub fn call_back(&mut self, line: &mut Line, trader: TraderId) {
        if let Some(sending) = self.sending.as_mut().filter(|sending| sending.is_out && !sending.is_called_back) {
            sending.is_called_back = true;
            line.prompt_commands.push(Command::Cancel(trader, Slot(self.ticket.try_slot)));
        }
    }

    /// The try that was out is over.
    pub fn take_back(&mut self) {
        let Some(sending) = &mut self.sending else { return };
        (sending.is_out, sending.is_accepted, sending.is_called_back) = (false, false, false);
        self.claim.skip_to(Slot(self.ticket.try_slot).next());
    }

    /// The try that was out went as cover. If it was the last it has its slot's verdict, which may say why.
    pub fn hold_back(&mut self) {
        match &mut self.sending {
            Some(sending) if Slot(self.ticket.try_slot).next() >= sending.end => sending.is_accepted = false,
            _ => self.take_back(),
        }
    }

    /// Why an order that nobody cancelled ends unfilled with tries left, if it does.
    fn why_cut_short(&self, line: &Line) -> Option<String> {
        let Self { claim, ticket, .. } = self;
        let has_tries_left = claim.tries <= ticket.retry_slots && claim.ending.slot.0 < ticket.last_slot;
        if ticket.retry_slots == 0 || matches!(claim.ending.reason, Some(Reason::Unfunded | Reason::Invalid)) {
            return None;
        }
        match &self.sending {
            None => has_tries_left.then(|| "a restart of the daemon ended it".into()),
            Some(_) if ticket.timed_out || claim.tries > ticket.retry_slots => None,
            Some(_) if line.mark.void_from.is_some() => Some("the venue's halt ended it".into()),
            Some(sending) if sending.is_stopped => Some(match line.hold.why() {
                Some(_) => "the daemon's hold ended it".into(),
                None => "its slots went by while nothing was heard of them".into(),
            }),
            Some(sending) => (claim.lapses_at() <= sending.end)
                .then(|| format!("no try of it reached the market for {} slots", claim.strides.least_wait)),
        }
    }

    /// Whether it is an earlier life's, which alone knew if it was sent, placed or called back in a slot that did not serve it.
    fn is_reason_forgotten(&self, line: &Line) -> bool {
        let Fact { slot, receipts, .. } = self.claim.ending;
        let is_shown = self.claim.ending.is_served() || usize::from(receipts) >= SMALL_CREW || line.is_void(slot);
        self.sending.is_none() && !is_shown
    }

    /// `slot` is the last whose verdict the ending rests on.
    pub fn end(&mut self, line: &mut Line, slot: Slot) {
        let (cut_short, is_forgotten) = (self.why_cut_short(line), self.is_reason_forgotten(line));
        let (why, ticket, mut ending) = (self.why_unfilled(), &mut self.ticket, self.claim.ending);
        let was_called_back = ticket.stopped && self.claim.tries < ticket.tries;
        let was_held = self.sending.as_ref().is_some_and(|sending| sending.follows.is_some());
        let delisted = self.sending.as_ref().and_then(|sending| sending.delisted.clone());
        let (state, bar) = (ending.state(), line.bar.why_missed(ending.slot));
        ticket.why = match why.filter(|_| state == OrderState::Unfilled) {
            Some(_) if was_held && !ticket.stopped => {
                ending.reason = Some(Reason::Cancelled);
                Some("it was never sent, as the order that it replaces was not cancelled in time".into())
            }
            Some(_) if was_called_back && !ending.is_served() => {
                ending.reason = Some(Reason::Cancelled);
                Some(Reason::Cancelled.to_string())
            }
            Some(why) if ticket.stopped => Some(format!("{}, after a try in which {why}", Reason::Cancelled)),
            Some(_) if bar.is_some() && matches!(ending.reason, Some(Reason::Missed | Reason::Expired)) => {
                bar.map(str::to_owned)
            }
            Some(_) if is_forgotten => {
                ending.reason = None;
                Some("no try of it had reached the market when a restart of the daemon ended it".into())
            }
            Some(_) if delisted.is_some() => delisted,
            Some(why) => Some(match cut_short {
                Some(cause) => format!("{cause}, after a try in which {why}"),
                None => why,
            }),
            None => None,
        };
        let deadline = self.sending.as_ref().map_or(Duration::ZERO, |sending| sending.deadline);
        if self.sending.take().is_none() && ending.price.is_some() {
            line.changes.push(super::unlisted::LATE_FILLS.put("", ticket.number, &ending.slot));
        }
        if !ending.is_served() && !self.claim.label.is_short() && self.told.is_some() {
            self.retired = Some((retired::retire(line, &ticket.id, Retirement::Cancelled), deadline));
        }
        self.claim.close();
        ticket.due_ms = None;
        (ticket.state, ticket.try_slot, ticket.tries) = (state, ending.slot.0, self.claim.tries.max(1));
        (ticket.slot, ticket.reason, ticket.receipts) = (slot.0, ending.reason, ending.receipts);
        let (order, units) = (self.claim.order, line.listing.units(self.claim.order.asset));
        [ticket.price, ticket.reference] = [ending.price, ending.reference].map(|it| Some(units.show(it?)));
        note_spread(line, ticket);
        if let Some(price) = ending.price {
            super::limits::count_fill(line, ending.slot, u64::from(price.0) * u64::from(order.size.0));
        }
    }

    /// Dates what has just happened, so that a report which is made later can say how things stood.
    fn date(&mut self, line: &Line) {
        let (ticket, told) = (&mut self.ticket, self.told.as_ref());
        if ticket.was_placed() && !told.is_some_and(Ticket::was_placed) {
            let slot =
                if usize::from(ticket.receipts) >= SMALL_CREW { Slot(ticket.try_slot) } else { self.claim.ending.slot };
            let is_inherited = ticket.receipts == 0 && self.claim.tries == 0 && ticket.replaces.is_some();
            ticket.placed_ms =
                line.close(slot).filter(|_| !is_inherited).map(|close| ticket.taken_ms.max(close.0 / 1000));
        }
        if ticket.cancel.is_some() && told.is_none_or(|told| told.cancel.is_none()) {
            ticket.cancel_ms = Some(ticket.taken_ms.max(line.clock.0 / 1000));
            ticket.cancel_came_first = !told.is_some_and(Ticket::was_placed);
        }
    }

    /// Writes and tells the ticket, if it has changed.
    pub fn publish(&mut self, line: &mut Line) {
        self.date(line);
        let ticket = &mut self.ticket;
        if self.retired.is_some() {
            return;
        } else if ticket.state.is_working() {
            ticket.slot = ticket.try_slot.max(self.claim.slots().start.0);
        } else if !ticket.done {
            ticket.proof = self.claim.ending.proof;
            ticket.done = ticket.proof != Some(Proof::Pending);
        }
        void(line, ticket);
        ticket.cancel = ticket.cancel.map(|_| Cancel::of(ticket.state));
        if self.told.as_ref() != Some(ticket) {
            publish(line, ticket);
            self.told = Some(ticket.clone());
        }
    }
}

pub fn new_ticket(line: &Line, now: Time, id: String, claim: &Claim, retry_slots: u32) -> Ticket {
    let (order, units) = (claim.order, line.listing.units(claim.order.asset));
    Ticket {
        number: claim.number,
        id,
        side: order.side,
        size: units.size(order.size.0),
        symbol: line.listing.symbol(order.asset).to_owned(),
        limit: units.show(order.limit),
        retry_slots,
        taken_ms: now.since(Time(0)).as_millis() as u64,
        state: OrderState::Queued,
        slot: claim.ending.slot.0,
        try_slot: claim.ending.slot.0,
        due_ms: line.slow_close_ms(claim.ending.slot),
        last_slot: claim.slots().end.0 - 1,
        tries: 1,
        receipts: 0,
        placed_before: false,
        placed_ms: None,
        cancel_ms: None,
        cancel_came_first: false,
        reason: None,
        why: None,
        stopped: false,
        user: None,
        session: None,
        cancel: None,
        cancelled_by: None,
        replaces: None,
        replaced_by: None,
        expires_ms: None,
        timed_out: false,
        parent: None,
        arrival: None,
        price: None,
        reference: None,
        proof: None,
        revision: 0,
        done: false,
    }
}

pub fn publish(line: &mut Line, ticket: &mut Ticket) {
    ticket.revision += 1;
    line.entries.push(Entry::new(ticket.number, Some(&ticket.id), ticket));
    line.events.push(Event::Order(ticket.clone()));
}

/// Applies a halt to an order that has ended, and says whether that undid a fill. No proof comes after a halt.
pub fn void(line: &Line, ticket: &mut Ticket) -> bool {
    if ticket.state.is_working() || !line.is_void(Slot(ticket.try_slot)) {
        return false;
    }
    let was_filled = ticket.state == OrderState::Filled;
    if was_filled {
        ticket.state = OrderState::Void;
    }
    if !ticket.done {
        (ticket.proof, ticket.done) = (Some(Proof::Unchecked), true);
    }
    was_filled
}

/// Adds a filled order to the indication.
pub fn note_spread(line: &mut Line, ticket: &Ticket) -> Option<()> {
    let fill = ticket.fill(&line.listing)?;
    let reference = line.listing.units(fill.asset).price(ticket.reference.as_deref()?).ok()?;
    line.spreads.add(Slot(ticket.try_slot), line.listing.limits.book_of(&fill).ok()?, fill.limit, reference);
    Some(())
}
