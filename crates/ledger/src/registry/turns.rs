//! Which slots are [served](qm_protocol::Service). A slot's turn is fixed when its references are announced, and
//! until then it is a forecast.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_protocol::{Pace, Ration, Service, Turn};

use crate::context::Context;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Turns {
    /// Those that have been announced, from the last slot that has its verdict.
    fixed: BTreeMap<Slot, Turn>,
    pub ration: Option<Ration>,
}

impl Turns {
    /// Fixes a slot's turn, unless it has been.
    pub fn fix(&mut self, pace: &Pace, slot: Slot) -> Turn {
        let turn = self.of(pace, slot);
        *self.fixed.entry(slot).or_insert(turn)
    }

    pub fn prune(&mut self, next_verdict: Slot) {
        self.fixed.retain(|slot, _| slot.next() >= next_verdict);
    }

    fn of(&self, pace: &Pace, slot: Slot) -> Turn {
        let trades =
            |slot| self.fixed.get(&slot).map_or_else(|| pace.trades(slot), |it| it.service == Service::Trading);
        let forecast = || match slot.0.checked_sub(1).map(Slot) {
            _ if trades(slot) => Service::Trading,
            Some(before) if trades(before) => Service::Clearing,
            _ => Service::Paused,
        };
        self.fixed.get(&slot).copied().unwrap_or_else(|| Turn { service: forecast(), ration: self.ration })
    }
}

impl Context<'_> {
    /// Before the venue opens nobody knows when slots will close, so it has every slot.
    pub fn pace(self) -> Pace {
        let schedule = self.registry.schedule().map(|it| qm_protocol::Schedule { set_back: self.set_back, ..it });
        schedule.map(|schedule| self.venue.pace(schedule, self.registry.turns.ration)).unwrap_or_default()
    }

    /// A slot's turn. It must not have had its verdict before this block.
    pub fn turn(self, slot: Slot) -> Turn {
        self.registry.turns.of(&self.pace(), slot)
    }

    pub fn service(self, slot: Slot) -> Service {
        self.turn(slot).service
    }

    /// Those of these slots that will need a tape and a sheet.
    pub fn served(self, slots: Range<u64>) -> impl Iterator<Item = Slot> + Clone {
        let (turns, pace) = (&self.registry.turns, self.pace());
        // From here on, neither a slot nor the one before it is fixed.
        let free = turns.fixed.last_key_value().map_or(0, |(last, _)| last.0 + 2).max(slots.start);
        let mut next = free;
        let forecast = pace.trading(Slot(free.saturating_sub(1))).flat_map(move |trading| {
            let with_clearing = next.max(trading.0)..trading.0 + 2;
            next = with_clearing.end;
            with_clearing.map(Slot)
        });
        let near = (slots.start..free).map(Slot).filter(move |&it| turns.of(&pace, it).service != Service::Paused);
        near.chain(forecast).take_while(move |slot| slot.0 < slots.end)
    }
}
