//! Which slots go to a link, so that lateness is never answered with more bytes than the client lacks.
//!
//! A link has a **window**: the slots for which its client has room. What is published of those goes at once, and each
//! position opens the window further, and draws what has been published of the slots that enter it. So a client that is
//! behind is sent each slot once, at the pace at which it reads.
//!
//! A [`Mark`] follows the end of each slot, and each answer. Something goes a second time only if the client has read a
//! mark that followed it, and its position stands still. So a copy never queues behind its original.
//!
//! Every position may draw two slots, which is faster than slots go by. More than that comes out of an allowance that all
//! links share, so clients that ask for much can slow each other's catching up and no more.

use std::ops::Range;

use qm_market::Slot;
use qm_primitives::Time;
use qm_protocol::{CATCH_UP_SLOTS, Mark, Position, ToClient};

use crate::archive::{Chapter, Item};
use crate::guests::{Guest, tell};
use crate::{Out, Relay};

const ASSURED_SLOTS: usize = 2;
/// A link is clogged if the last mark that it has read is older than the marks' and positions' own pace makes it, by this.
const CLOGGED_SLOTS: u32 = 1;
const PACE_SLOTS: u32 = 2;

/// What a link has been sent.
#[derive(Clone, Copy)]
pub(crate) struct Window {
    /// It has been sent all that is published of the slots before this.
    pub end: Slot,
    /// The first slot that had no verdict when its position last stood still. It may be only slow with later ones.
    doubted: Slot,
    /// The marks that followed the last answers with slots, and with fingerprints alone.
    slots: Mark,
    proofs: Mark,
}

impl Window {
    pub fn until(end: Slot) -> Self {
        Self { end, doubted: Slot(0), slots: Mark::default(), proofs: Mark::default() }
    }
}

impl Guest {
    /// Whether it is sent an item as that is published. A client that is far behind still has a use for the ledger's time
    /// and for its latest receipts, unless it is yet to read the mark `lately`.
    pub fn takes(&self, slot: Slot, item: &Item, lately: Mark) -> bool {
        let is_prompt = || self.position.as_ref().is_some_and(|position| position.read >= lately);
        !self.stands_by() && (slot < self.window.end || (item.is_of_use_at_once() && is_prompt()))
    }
}

/// Counts what one answer draws from the shared allowance.
struct Drawing<'a> {
    assured: usize,
    cost: usize,
    left: &'a mut usize,
}

impl<'a> Drawing<'a> {
    fn new(guest: &Guest, left: &'a mut usize) -> Self {
        Self { assured: ASSURED_SLOTS, cost: guest.accounts.len().max(1), left }
    }

    fn one(&mut self) -> bool {
        let (purse, cost) = if self.assured > 0 { (&mut self.assured, 1) } else { (&mut *self.left, self.cost) };
        purse.checked_sub(cost).map(|left| *purse = left).is_some()
    }

    fn has_drawn(&self) -> bool {
        self.assured < ASSURED_SLOTS
    }
}

fn slots(range: Range<Slot>) -> impl Iterator<Item = Slot> {
    (range.start.0..range.end.0).map(Slot)
}

impl Relay {
    /// The mark that a link has read, unless it is clogged.
    pub(crate) fn lately(&self, now: Time) -> Mark {
        let terms = &self.venue.genesis.terms;
        self.mark(now - terms.span(PACE_SLOTS) - terms.allowance(CLOGGED_SLOTS))
    }

    /// When the last of what ends a slot was published.
    fn finished(&self, slot: Slot) -> Option<Time> {
        let outage = self.archive.outages(slot..Slot(slot.0.saturating_add(1))).next().map(|(_, chapter)| chapter);
        outage.or_else(|| Some(&self.archive.get(slot)?.settlement))?.finished
    }

    /// Closes the window of a link that is to stand by, behind the slots that it has been sent whole.
    pub(crate) fn dismiss(&mut self, link: u64, next: Slot) {
        let Some(end) = self.guests.get(link).map(|guest| guest.window.end) else { return };
        let end = end.min(Slot(next.0.saturating_add(CATCH_UP_SLOTS)));
        let end = slots(next..end).find(|&slot| self.finished(slot).is_none()).unwrap_or(end);
        self.guests.get_mut(link).into_iter().for_each(|guest| guest.window.end = end);
    }

    /// Answers a link's position. `last` is the one before, unless the link has been sent nothing for its accounts.
    pub(crate) fn supply(&mut self, now: Time, link: u64, last: Option<&Position>, out: &mut Out) {
        let Some(guest) = self.guests.get(link) else { return };
        let Some(position @ &Position { next: Some(next), .. }) = guest.position.as_ref() else { return };
        let goes_on = last.is_some_and(|last| last.next.is_some_and(|before| before <= next));
        let mut window = if goes_on { guest.window } else { Window::until(next) };
        let (mark, sent_before, mut left) = (self.mark(now), out.len(), self.allowance.catching_up);

        let is_ripe = |at: Time| at + self.offer_delay() <= now;
        let is_owed = self.finished(next).is_some_and(is_ripe);
        if last.is_some_and(|last| last.next == position.next) {
            window.doubted = self.follower.ledger().next_verdict();
        }
        if !position.stands_by {
            let mut drawing = Drawing::new(guest, &mut left);
            window.end = self.send_slots(now, (link, guest), window, &mut drawing, out);
            window.slots = if drawing.has_drawn() { mark } else { window.slots };
        }
        let mut drawing = Drawing::new(guest, &mut left);
        let lacks_proofs = self.send_proofs(now, (link, guest), last, &mut drawing, out);
        window.proofs = if drawing.has_drawn() { mark } else { window.proofs };

        // If the last mark was lost, and nothing is being published, only this brings another.
        if is_owed || lacks_proofs || out.len() > sent_before {
            out.push(tell(link, ToClient::Mark(mark)));
        }
        if is_owed && position.stands_by {
            out.push(tell(link, ToClient::Offer(self.offers.latest.max(next))));
        }
        self.allowance.catching_up = left;
        self.guests.get_mut(link).into_iter().for_each(|guest| guest.window = window);
    }

    /// Sends the slots that the client has read past and lacks, and those that enter its window. Gives the window's end.
    fn send_slots(&self, now: Time, to: (u64, &Guest), window: Window, drawing: &mut Drawing, out: &mut Out) -> Slot {
        let Some(&Position { next: Some(next), read, ref shown, .. }) = to.1.position.as_ref() else {
            return window.end;
        };
        let (start, end) = (window.end.max(next), Slot(next.0.saturating_add(CATCH_UP_SLOTS)));
        // A client may be a moment over a slot that it has read.
        let half = self.venue.genesis.terms.span(1) / 2;
        let was_read = |at: Time| window.slots.max(self.mark(at)) <= read && at + half <= now;
        let lost = slots(next..start.min(end).min(window.doubted))
            .take_while(|&slot| self.finished(slot).is_some_and(was_read));

        let mut outage_sent = None;
        for slot in lost.chain(slots(start..end)) {
            let outage = self.archive.outages(slot..slot.next()).next().filter(|it| outage_sent != Some(it.0));
            let record = self.archive.get(slot).into_iter().flat_map(|it| [&it.settlement, &it.proof]);
            let items = outage.map(|(_, chapter)| chapter).into_iter().chain(record).flat_map(|it| &it.items);
            let mut items = items.filter(|item| slot != next || !item.lies_under(shown)).peekable();
            if items.peek().is_some() && !drawing.one() {
                return start.max(slot);
            }
            items.for_each(|item| item.send(&self.venue, slot, [to].into_iter(), out));
            outage_sent = outage.map(|(first, _)| first).or(outage_sent);
        }
        start.max(end)
    }

    /// Sends the fingerprints that the client has named twice, and says whether any are overdue. A client may put off
    /// checking them for a slot, and those of a link that stands by should come from another relay.
    fn send_proofs(
        &self,
        now: Time,
        to: (u64, &Guest),
        last: Option<&Position>,
        drawing: &mut Drawing,
        out: &mut Out,
    ) -> bool {
        let (Some(position), length) = (&to.1.position, self.venue.genesis.terms.span(1)) else { return false };
        let named = position.unproved.iter().filter_map(|&slot| Some((slot, &self.archive.get(slot)?.proof)));
        let is_overdue = |proof: &Chapter| match last {
            Some(_) => proof.finished.is_some_and(|at| at + length * 3 / 2 <= now),
            None => proof.finished.is_some() && !position.stands_by,
        };
        let is_lost = |slot: Slot, proof: &Chapter| {
            let sent = proof.finished.filter(|_| !position.stands_by).map_or(Mark::default(), |at| self.mark(at));
            last.is_none_or(|last| last.unproved.contains(&slot) && sent.max(to.1.window.proofs) <= last.read)
        };
        let mut overdue = named.filter(|(_, proof)| is_overdue(proof)).peekable();
        let has_overdue = overdue.peek().is_some();
        let lost = overdue.filter(|&(slot, proof)| is_lost(slot, proof)).take(CATCH_UP_SLOTS as usize);
        for (slot, proof) in lost.take_while(|_| drawing.one()) {
            proof.items.iter().for_each(|item| item.send(&self.venue, slot, [to].into_iter(), out));
        }
        has_overdue
    }
}
