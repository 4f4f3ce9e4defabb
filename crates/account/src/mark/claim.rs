//! Which slots are an order's, and what their verdicts say of it. Nothing here knows a clock, or what was sent.
//!
//! A packet holds an order's terms and its [label](super::label), which the slices of a parent share. So an order **claims** a run
//! of slots when it is taken, and a packet with its terms and label in one of them is that order. The claim of a **twin**, which has
//! the same terms and label, begins where the older one ends. A claim never grows, and shrinks only by certified facts, taken in
//! order of slot. So every copy of the records that has the order, however old, comes to the same ending.
//!
//! An order that tries again claims room for the turns of other orders, and has a [`Window`] in which it does try.
//!
//! At a venue that trades in only some slots, each of those counts for as many as the [`Strides`] say. They too are fixed when the
//! order is taken, whatever becomes of the pace.
//!
//! A life that starts on other records knows nothing of the claim, and may have an order with the same terms and label. But
//! it sends none until a result has shown its [`Life`], and that ends the claim ahead of them. If it was given the same id, the order
//! [adopts](Claim::adopt) its tries.

use std::collections::BTreeSet;
use std::ops::Range;

use qm_api::{OrderState, Proof, Reason};
use qm_client::{Label, Life, Settled, TraderOutcome};
use qm_market::{Order, Price, Slot, Status};
use qm_primitives::SMALL_CREW;
use serde::{Deserialize, Serialize};

use crate::label;

/// An order ends once none of its tries has been served for this long, not counting other orders' turns. An outage is no
/// shorter for shorter slots, so those [stretch](crate::line::Line::stretched) it.
pub const LAPSE_SLOTS: u32 = 48;
/// The most slots that an order which tries again gets back for those that other orders have had.
const TURN_SLOTS: u64 = 128;

/// What one slot's verdict says of the order in it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Fact {
    pub slot: Slot,
    /// `None` if the outcome cannot be read.
    pub order: Option<Order>,
    /// `None` if neither the client nor the desk has it.
    pub label: Option<Label>,
    /// `None` for a fill.
    pub reason: Option<Reason>,
    pub price: Option<Price>,
    pub reference: Option<Price>,
    pub receipts: u8,
    pub proof: Option<Proof>,
    /// The start of the verdict's digest, which names an order that the records lack.
    pub digest: u32,
}

impl Fact {
    /// Nothing, if the slot held cover.
    pub fn of(settled: &Settled) -> Option<Self> {
        let (slot, digest) = (settled.slot, u32::from_le_bytes(settled.digest.0.as_chunks().0[0]));
        let Some(&TraderOutcome { order, label, outcome, receipts, .. }) = settled.traders.first() else {
            return Some(Self { order: None, reason: None, digest, ..Self::missed(slot, None) });
        };
        let order = order?;
        let reason = match outcome.status {
            Status::Filled => None,
            Status::NoQuote => Some(Reason::NoQuote),
            Status::Unfunded => Some(Reason::Unfunded),
            Status::Invalid => Some(Reason::Invalid),
            Status::Busy => Some(Reason::Busy),
            Status::Refused | Status::Missed | Status::Cover => {
                let is_refused = outcome.status == Status::Refused;
                return Some(Self { label, digest, ..Self::unserved(slot, order, is_refused, receipts) });
            }
        };
        let price = outcome.fill.map(|fill| fill.price);
        let reference = settled.verdict.references().and_then(|references| references.get(order.asset));
        Some(Self {
            slot,
            order: Some(order),
            label,
            reason,
            price,
            reference,
            receipts,
            proof: Some(Proof::Pending),
            digest,
        })
    }

    /// A try that did not reach the market.
    pub fn unserved(slot: Slot, order: Order, is_refused: bool, receipts: u8) -> Self {
        let reason = match (is_refused, usize::from(receipts) >= SMALL_CREW) {
            (true, _) => Reason::Refused,
            (false, true) => Reason::Expired,
            (false, false) => Reason::Missed,
        };
        Self { reason: Some(reason), receipts, ..Self::missed(slot, Some(order)) }
    }

    fn missed(slot: Slot, order: Option<Order>) -> Self {
        let reason = Some(Reason::Missed);
        Self { slot, order, label: None, reason, price: None, reference: None, receipts: 0, proof: None, digest: 0 }
    }

    /// Whether the sealed slot itself shows the order, to whoever has the account's keys.
    pub fn is_served(&self) -> bool {
        self.reason.is_none_or(Reason::is_served)
    }

    /// The state of an order that ends so.
    pub fn state(&self) -> OrderState {
        match (self.order, self.reason) {
            (None, _) => OrderState::Lost,
            (_, None) => OrderState::Filled,
            (_, Some(_)) => OrderState::Unfilled,
        }
    }
}

/// How many slots an order allows for each that trades.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Strides {
    /// For its tries: the venue's stride at its first, or their mean if the pace slows meanwhile.
    pub tries: u32,
    /// For its wait between two: the longest that the venue was expected to have while it works.
    pub patience: u32,
    /// However many trade, it waits for this many slots.
    pub least_wait: u64,
}

impl Default for Strides {
    fn default() -> Self {
        Self { tries: 1, patience: 1, least_wait: LAPSE_SLOTS.into() }
    }
}

impl Strides {
    fn are_one(&self) -> bool {
        *self == Self::default()
    }

    /// The slot by which it has had so many more tries after one in `slot`.
    pub fn after_tries(self, slot: Slot, tries: u64) -> Slot {
        Slot(slot.0 + tries * u64::from(self.tries))
    }

    /// When it gives up, if no try after this slot is served.
    fn lapse(self, slot: Slot) -> Slot {
        self.after_waits(slot, LAPSE_SLOTS.into()).max(Slot(slot.0 + self.least_wait))
    }

    fn after_waits(self, slot: Slot, waits: u64) -> Slot {
        Slot(slot.0 + waits * u64::from(self.patience))
    }
}

/// A part of a claim that its order must be sent in. Each slot of it that is shown to have served another order makes it a
/// slot longer. Once all its slots have been heard of, the claim ends with it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Window {
    /// The first slot that counts. An archive may supply an earlier one at any time, and another copy would have let that go.
    start: Slot,
    end: Slot,
    /// Such slots, until they are counted.
    yielded: BTreeSet<Slot>,
}

impl Window {
    fn new(slots: Range<Slot>) -> Self {
        Self { start: slots.start, end: slots.end, yielded: BTreeSet::new() }
    }

    /// Begins again at a try that was served.
    fn renew(&mut self, slots: Range<Slot>) {
        *self = Self { yielded: self.yielded.split_off(&slots.start), ..Self::new(slots) };
    }

    /// Counts the turns before `doubt`, until it ends at `most`.
    fn grow(&mut self, doubt: Slot, most: Slot, stride: u32) -> u64 {
        let before = self.end;
        while self.end < most && self.yielded.first().is_some_and(|&slot| slot < self.end.min(doubt)) {
            self.yielded.pop_first();
            self.end = Slot(self.end.0 + u64::from(stride)).min(most);
        }
        self.end.0 - before.0
    }
}

/// See the module.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// The order's entry in the records.
    pub number: u64,
    pub order: Order,
    pub label: Label,
    retry_slots: u32,
    /// The slot before this had closed when it was taken, and its life had been cleared.
    pub taken: Slot,
    /// Earlier slots have been taken in, or never held the order.
    next: Slot,
    /// The first slot that it can never be in.
    end: Slot,
    /// Its next try to be served, if it has one, is before this slot.
    lapse: Slot,
    /// `None` if it is the whole claim, as in all records of format 1.
    #[serde(default)]
    window: Option<Window>,
    /// The slots for its next try to be served in, which grow up to `lapse`. Records of formats 1 and 2 have none.
    #[serde(default)]
    patience: Option<Window>,
    /// How many tries have had their verdicts.
    pub tries: u32,
    /// How it ends, if no other slot holds it.
    pub ending: Fact,
    /// Another life has had a try of it.
    #[serde(default)]
    pub is_shared: bool,
    /// See the module.
    #[serde(default, skip_serializing_if = "Strides::are_one")]
    pub strides: Strides,
}

impl Claim {
    /// For an order whose first try is meant for `slot`. `taken` is the first slot that had not been heard of.
    pub fn new(
        number: u64,
        order: Order,
        label: Label,
        retry_slots: u32,
        taken: Slot,
        slots: Range<Slot>,
        slot: Slot,
    ) -> Self {
        let (ending, lapse) = (Fact::missed(slot, Some(order)), Strides::default().lapse(slot));
        let Range { start: next, end } = slots;
        Self {
            number,
            order,
            label,
            retry_slots,
            taken,
            next,
            end,
            lapse,
            window: None,
            patience: None,
            tries: 0,
            ending,
            is_shared: false,
            strides: Strides::default(),
        }
    }

    /// Has a new claim count only the slots that trade.
    pub fn with_strides(self, strides: Strides) -> Self {
        Self { strides, lapse: strides.lapse(self.ending.slot), ..self }
    }

    /// Makes the slots of a new claim its window, and claims more for the turns of other orders.
    pub fn with_room_for_turns(self) -> Self {
        let [window, patience] = [self.end, self.lapse].map(|end| Some(Window::new(self.taken..end)));
        let (end, lapse) =
            (self.strides.after_tries(self.end, TURN_SLOTS), self.strides.after_waits(self.lapse, TURN_SLOTS));
        Self { end, lapse, window, patience, ..self }
    }

    /// For an order that the records lacked.
    pub fn found(number: u64, order: Order, fact: Fact) -> Self {
        let (end, label) = (fact.slot.next(), fact.label.unwrap_or_default());
        Self { lapse: end, tries: 1, ending: fact, ..Self::new(number, order, label, 0, end, end..end, end) }
    }

    /// Whether a slot's packet may be this order, by what it holds.
    pub fn fits(&self, fact: &Fact) -> bool {
        fact.order.is_none_or(|held| held == self.order) && fact.label.is_none_or(|held| label::agree(held, self.label))
    }

    /// Takes in a try that another life made with its id and terms. They may come in any order.
    pub fn adopt(&mut self, fact: Fact) {
        if fact.price.is_some() || !self.ending.is_served() || self.ending.slot < fact.slot {
            self.ending = fact;
        }
        (self.tries, self.is_shared) = (self.tries + 1, true);
    }

    /// Those that it may yet turn out to be in.
    pub fn slots(&self) -> Range<Slot> {
        self.next..self.end
    }

    /// The first slot that it may not be sent in, by what has been heard so far.
    pub fn window_end(&self) -> Slot {
        self.window.iter().chain(&self.patience).map(|window| window.end).fold(self.end, Slot::min)
    }

    /// The first slot by which it will have gone unserved for too long, by what has been heard so far.
    pub fn lapses_at(&self) -> Slot {
        self.patience.as_ref().map_or(self.lapse, |patience| patience.end)
    }

    /// Notes a slot that was another order's turn.
    pub fn note_turn(&mut self, fact: &Fact) {
        if fact.is_served() && !self.fits(fact) && fact.slot < self.end {
            for window in self.window.iter_mut().chain(&mut self.patience).filter(|it| it.start <= fact.slot) {
                window.yielded.insert(fact.slot);
            }
        }
    }

    /// Counts the turns of others before `doubt`, which is the first slot that may still hold the order, and says by how many
    /// slots the window grew. `is_heard` says whether all of some slots have been heard of.
    pub fn count_turns(&mut self, doubt: Slot, is_heard: impl Fn(Range<Slot>) -> bool) -> u64 {
        let turns = self.window.as_mut().map_or(0, |window| window.grow(doubt, self.end, self.strides.tries));
        self.patience.iter_mut().for_each(|patience| _ = patience.grow(doubt, self.lapse, self.strides.patience));
        let end = self.window_end();
        if end < self.end && end <= doubt && is_heard(self.taken..end) {
            (self.end, self.lapse, self.window, self.patience) = (end, self.lapses_at(), None, None);
        }
        turns
    }

    /// Whether its next try can be in this slot, if its window comes to have it.
    pub fn allows(&self, slot: Slot) -> bool {
        self.slots().contains(&slot) && slot < self.lapse
    }

    /// Those that may show a life which came after the order's own, and before `slot`.
    pub fn before(&self, slot: Slot) -> Range<Slot> {
        self.taken.next()..slot
    }

    /// Leaves their slots to the orders of a life that began after it was taken, and says whether this one did. It keeps those
    /// before `kept`, for a try that is out.
    pub fn give_way(&mut self, life: &Life, kept: Slot) -> bool {
        let is_later = life.began >= self.taken;
        if is_later {
            self.end = self.end.min(life.cleared_from.max(kept));
        }
        is_later
    }

    /// No slot from this one on can hold it.
    pub(super) fn end_before(&mut self, slot: Slot) {
        self.end = self.end.min(slot.max(self.next));
    }

    /// It has had its last try, and that has been taken in.
    pub fn close(&mut self) {
        self.end = self.end.min(self.lapse);
    }

    /// Whether it has had all the tries that were asked for. If the pace has quickened, it has slots left for more.
    pub fn is_spent(&self) -> bool {
        self.tries > self.retry_slots
    }

    /// The end of the tries of an order that had its first in `slot`.
    pub fn tries_end(&self, slot: Slot) -> Slot {
        self.strides.after_tries(slot, self.retry_slots.into()).next()
    }

    /// No slot before this one holds the order, but for those that have been taken in.
    pub fn skip_to(&mut self, slot: Slot) {
        self.next = self.next.max(slot);
    }

    /// Takes in a try. The last that was served outranks all that were not, as only it can be read again after the
    /// daemon's own memory is gone.
    pub fn take(&mut self, fact: Fact) {
        if fact.is_served() {
            let may_pass = matches!(fact.reason, Some(Reason::NoQuote | Reason::Busy));
            let end = if may_pass { self.tries_end(fact.slot) } else { fact.slot.next() };
            match self.window.as_mut().filter(|_| end > fact.slot.next()) {
                Some(_) if self.ending.is_served() => {}
                Some(window) => window.renew(fact.slot..end),
                None => (self.end, self.window) = (self.end.min(end), None),
            }
            (self.ending, self.lapse) = (fact, self.strides.lapse(fact.slot));
            if let Some(patience) = &mut self.patience {
                patience.renew(fact.slot..self.lapse);
                self.lapse = self.strides.after_waits(self.lapse, TURN_SLOTS);
            }
        } else if self.ending.reason == Some(Reason::Missed) && fact.reason != Some(Reason::Missed) {
            self.ending = fact;
        }
    }
}
