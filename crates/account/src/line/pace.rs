//! Which slots the venue will trade in, by its calendar and by what has been announced.

use qm_api::SlowPace;
use qm_market::Slot;
use qm_protocol::{Days, Pace, Service};

use super::Line;

impl Line {
    /// It has every slot until the venue has been reached.
    pub fn pace(&self) -> Pace {
        self.timetable.map(|timetable| self.calendar.at(timetable.schedule, self.ration.1)).unwrap_or_default()
    }

    pub fn days(&self) -> Days {
        self.calendar.days()
    }

    /// The slots that are expected to trade, from this one on.
    pub fn trading(&self, from: Slot) -> impl Iterator<Item = Slot> {
        self.pace()
            .trading(from)
            .filter(|slot| self.announced.get(slot).is_none_or(|it| it.turn.service == Service::Trading))
    }

    /// When a slot closes, in milliseconds since 1970, if the venue trades in only some until then.
    pub fn slow_close_ms(&self, slot: Slot) -> Option<u64> {
        self.timetable
            .filter(|_| self.pace().slowest(Slot(slot.0.saturating_sub(1))..slot.next()) > 1)
            .map(|it| it.schedule.close(slot).0 / 1000)
    }

    pub(super) fn slow_pace(&self) -> Option<SlowPace> {
        let (first, schedule) = (Slot(self.status.sent?).next(), self.timetable?.schedule);
        let (every, next) = (self.pace().stride(first), self.trading(first).next()?);
        let is_rationed = self.ration.1.is_some_and(|ration| ration.from <= first);
        (every > 1).then(|| SlowPace { every, next_slot: next.0, next_ms: schedule.close(next).0 / 1000, is_rationed })
    }
}
