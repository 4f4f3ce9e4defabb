//! The floor of traders, among whom each one hides. The custodian may change it, and must give notice, so that a trader
//! who will not hide among fewer has time to stop.

use std::ops::Range;

use qm_market::Slot;
use qm_primitives::Time;
use qm_protocol::{Bulletin, Floor, Venue};

use super::Registry;
use crate::context::Effect;
use crate::rejection::{Checked, valid_if};

impl Registry {
    /// The fewest traders among whom orders are served in `slot`, which must not yet have its verdict.
    pub fn floor_of(&self, slot: Slot) -> u32 {
        self.floors.iter().rfind(|floor| floor.from <= slot).unwrap_or(&self.floors[0]).traders
    }

    /// The change that has been announced, if it does not yet hold for `slot`.
    pub fn coming_floor(&self, slot: Slot) -> Option<Floor> {
        self.floors.last().copied().filter(|floor| floor.from > slot)
    }

    pub(super) fn check_floor(&self, venue: &Venue, traders: u32) -> Checked {
        let most = venue.genesis.shape.traders;
        valid_if((2..=most).contains(&traders), &format!("the floor must be from 2 to {most}"))
    }

    /// Puts off a change that is still to come by as many slots as are `skipped`.
    pub fn postpone_floor(&mut self, skipped: Range<Time>, out: &mut Vec<Effect>) {
        let Some(schedule) = self.schedule else { return };
        let (first, end) = (schedule.open_slot(skipped.start), schedule.open_slot(skipped.end));
        if let Some(floor) = self.floors.last_mut().filter(|floor| floor.from > first) {
            floor.from.0 += end.0 - first.0;
            out.push(Bulletin::Floor(*floor).into());
        }
    }

    /// Takes back a change that is still to come. Clients have heard of it, so a notice of the present floor takes its place.
    pub(super) fn drop_coming_floor(&mut self, venue: &Venue, now: Time, out: &mut Vec<Effect>) {
        let open = self.open_slot(venue, now);
        let present = self.floor_of(open);
        if self.coming_floor(open).is_some_and(|coming| coming.traders != present) {
            self.record_floor(venue, now, present, out);
        }
    }

    /// It takes the place of a change that is still to come.
    pub(super) fn record_floor(&mut self, venue: &Venue, now: Time, traders: u32, out: &mut Vec<Effect>) {
        let open = self.schedule.map_or(venue.first_slot(), |schedule| schedule.open_slot(now));
        let noticed = Slot(open.0 + u64::from(venue.genesis.terms.floor_notice_slots));
        // Clients tell one notice from the next by its slot.
        let floor =
            Floor { from: self.floors.iter().map(|earlier| earlier.from.next()).fold(noticed, Slot::max), traders };
        self.floors.retain(|earlier| earlier.from <= open);
        // A slot that is sealed and has no verdict may still be under the one before last.
        self.floors.drain(..self.floors.len().saturating_sub(2));
        self.floors.push(floor);
        out.push(Bulletin::Floor(floor).into());
    }
}
