//! A parent's time, as the slots that trade measure it.

use qm_account::line::Line;
use qm_market::Slot;
use qm_primitives::Time;
use serde::{Deserialize, Serialize};

/// The close of a parent's first slot that trades, of its last, and of each after which the pace changes, with how many come
/// before that. They are times, as a successor has other slots. Formats 1 to 4 have none.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Tempo(Vec<(u64, u64)>);

impl Tempo {
    /// By the pace that is expected now.
    pub fn new(line: &Line, first: Slot, last: Slot) -> Self {
        let (mut turns, mut stride) = (Vec::<(Slot, u64)>::new(), None);
        for (slot, before) in line.trading(first).take_while(|&slot| slot <= last).zip(0..) {
            let step = turns.last().map(|(previous, _)| slot.0 - previous.0);
            if std::mem::replace(&mut stride, step) == step {
                turns.pop();
            }
            turns.push((slot, before));
        }
        Self(turns.into_iter().filter_map(|(slot, before)| Some((line.close(slot)?.0, before))).collect())
    }

    /// How many slots trade.
    pub fn slots(&self) -> u64 {
        self.0.last().map_or(0, |&(_, before)| before + 1)
    }

    /// When the first closes, and the last.
    pub fn span(&self) -> Option<(Time, Time)> {
        Some((Time(self.0.first()?.0), Time(self.0.last()?.0)))
    }

    /// What the time would be, if those slots were evenly spaced between the first and the last.
    pub fn evened(&self, time: Time) -> Time {
        let stretch = self.0.array_windows().find(|[(from, _), (until, _)]| (*from..*until).contains(&time.0));
        let (Some(&[(from, before), (until, after)]), Some((first, last))) = (stretch, self.span()) else {
            return time;
        };
        let slots = before as f64 + (after - before) as f64 * (time.0 - from) as f64 / (until - from) as f64;
        Time(first.0 + ((last.0 - first.0) as f64 * slots / (self.slots() - 1) as f64).round() as u64)
    }
}
