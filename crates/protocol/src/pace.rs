//! Which slots a venue serves.
//!
//! It trades in one slot of every few while its [calendar](crate::Calendar) is closed, and while three or four nodes
//! [ration](Ration) their stock. Packets, receipts and seals go on in every slot, so a client's traffic is the same with an
//! order and without. The pace follows from the time and from which nodes answer, and never from orders or attendance.
//!
//! Makers hear of their fills from the next result. So the slot after the last that trades is served too, with no orders.
//!
//! A slot's [`Turn`] is fixed with its references, and no client puts an order or a quote in a slot before it has those. Of
//! later slots a [`Pace`] is a forecast, by which stock is made and orders are held.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{NODES, Time};
use serde::{Deserialize, Serialize};

use crate::{Calendar, Days, Genesis, Hours, Schedule, Venue};

/// A venue trades at least about this often, whatever its calendar and its stock.
pub const LONGEST_PAUSE: Duration = Duration::from_hours(1);
const MINUTE_US: u64 = 60_000_000;

/// What a genesis file says of the pace. By default every slot is served.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pacing {
    /// When every slot is served.
    pub calendar: Option<Calendar>,
    /// Three or four nodes ration their stock so that it lasts at least this long.
    pub outage_seconds: Option<u32>,
}

impl Pacing {
    /// Whether every slot is always served.
    pub fn is_full(&self) -> bool {
        *self == Self::default()
    }

    /// It ends a genesis file's encoding, and the default takes no bytes. So a file that names none keeps its hash.
    pub(crate) fn serialize_last<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.is_full() { Ok(()) } else { BorshSerialize::serialize(self, writer) }
    }
}

/// What the venue does in a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Service {
    /// It matches orders and quotes.
    #[default]
    Trading,
    /// Its run reads no packet. It clears the makers of the slot before, and applies transfers.
    Clearing,
    /// It is sealed, and refused at once.
    Paused,
}

/// The pace to which an outage has slowed the venue, or is about to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ration {
    /// The first slot that it holds for. It ends when five nodes are back.
    pub from: Slot,
    /// The venue trades in the slots whose numbers are multiples of this.
    pub every: u32,
}

/// What is announced of a slot's place in the pace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Turn {
    /// What the venue does in it.
    pub service: Service,
    /// As it stood when the slot was announced.
    pub ration: Option<Ration>,
}

/// Which slots will trade, unless an outage begins or ends. The default has every slot.
#[derive(Clone, Debug, Default)]
pub struct Pace {
    /// With the times of day at which slots close, and the stride while it is closed.
    calendar: Option<(Arc<Hours>, Schedule, u32)>,
    ration: Option<Ration>,
}

impl Genesis {
    /// The least number of slots from one that trades to the next that is no shorter than `gap`.
    ///
    /// Which balance a statement gives, and whose turn it is to prove, go by the slot's number. So that all come round, the
    /// stride shares no factor with the number of either. A stride of two would serve every slot.
    pub fn stride(&self, gap: Duration) -> u32 {
        let least = gap.min(LONGEST_PAUSE).as_millis().div_ceil(self.terms.slot_ms.max(1).into()) as u32;
        let cycle = NODES as u32 * (u32::from(self.limits.assets) + 2);
        let shares_a_factor = |stride: u32| (2..=cycle).any(|it| cycle.is_multiple_of(it) && stride.is_multiple_of(it));
        if least <= 1 { 1 } else { (least.max(3)..).find(|&it| !shares_a_factor(it)).expect("there is always a prime") }
    }
}

impl Venue {
    /// Its pace, while slots close by this schedule.
    pub fn pace(&self, schedule: Schedule, ration: Option<Ration>) -> Pace {
        Pace { calendar: self.hours.clone().map(|(hours, stride)| (hours, schedule, stride)), ration }
    }
}

impl Pace {
    /// The same venue's, with another schedule and ration.
    #[must_use]
    pub fn at(&self, schedule: Schedule, ration: Option<Ration>) -> Self {
        Self { calendar: self.calendar.clone().map(|(hours, _, stride)| (hours, schedule, stride)), ration }
    }

    /// The venue's trading days.
    pub fn days(&self) -> Days {
        Days(self.calendar.as_ref().map(|(hours, ..)| hours.clone()))
    }

    /// The venue trades in one slot of so many, around this one.
    pub fn stride(&self, slot: Slot) -> u32 {
        self.stretch(slot.0).1
    }

    /// Whether this slot trades.
    pub fn trades(&self, slot: Slot) -> bool {
        slot.0.is_multiple_of(self.stride(slot).into())
    }

    /// The slots that trade, from this one on.
    pub fn trading(&self, from: Slot) -> impl Iterator<Item = Slot> + Clone + use<> {
        self.stretches(from).flat_map(|(slots, stride)| {
            let first = slots.start.checked_next_multiple_of(stride.into()).unwrap_or(u64::MAX);
            (first..slots.end).step_by(stride as usize).map(Slot)
        })
    }

    /// The first of them.
    pub fn next_trading(&self, from: Slot) -> Slot {
        self.trading(from).next().unwrap_or(from)
    }

    /// The longest stride among these slots.
    pub fn slowest(&self, slots: Range<Slot>) -> u32 {
        let within = self.stretches(slots.start).take_while(|(stretch, _)| stretch.start < slots.end.0);
        within.map(|(_, stride)| stride).max().unwrap_or(1)
    }

    fn stretches(&self, from: Slot) -> impl Iterator<Item = (Range<u64>, u32)> + Clone + use<> {
        let pace = self.clone();
        let next = move |(slots, _): &(Range<u64>, u32)| (slots.end < u64::MAX).then(|| pace.stretch(slots.end));
        std::iter::successors(Some(self.stretch(from.0)), next)
    }

    /// Some slots from `first` on that have one stride, and that stride.
    fn stretch(&self, first: u64) -> (Range<u64>, u32) {
        let (mut end, mut stride) = match self.ration {
            Some(Ration { from, every }) if first >= from.0 => (u64::MAX, every.max(1)),
            Some(Ration { from, .. }) => (from.0, 1),
            None => (u64::MAX, 1),
        };
        if let Some((hours, schedule, closed)) = &self.calendar {
            let close = schedule.close(Slot(first));
            let end_of_minute = Time(close.0 - close.0 % MINUTE_US) + Duration::from_micros(MINUTE_US - 1);
            end = end.min(schedule.open_slot(end_of_minute).0.max(first.saturating_add(1)));
            stride = stride.max(if hours.is_open(close) { 1 } else { *closed });
        }
        (first..end, stride)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_list_of_slots_that_trade_agrees_with_each_slot_asked_alone(
            first_close_ms in 0..120_000_u64,
            slot_ms in prop::sample::select(vec![250, 333, 1000, 90_000]),
            from in 0..2000_u64,
            ration in prop::option::of((0..2000_u64, 1..100_u32)),
        ) {
            let hours = vec!["Thu 00:03-00:05".into(), "Thu 00:06-00:09".into()];
            let hours = Hours::new(&Calendar { zone: "UTC0".into(), hours, holidays: vec![], closed_every_ms: 0 }).unwrap();
            let pace = Pace {
                calendar: Some((Arc::new(hours), Schedule::new(Time(1000 * first_close_ms), slot_ms), 29)),
                ration: ration.map(|(from, every)| Ration { from: Slot(from), every }),
            };
            let one_by_one = (from..).map(Slot).filter(|&slot| pace.trades(slot));
            prop_assert!(pace.trading(Slot(from)).take(400).eq(one_by_one.take(400)));
        }
    }
}
