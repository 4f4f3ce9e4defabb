//! How long a relay waits, past its last point, for accounts that sent a packet for the slot before and are still connected.
//!
//! It waits a moment for any. It waits on while a crowd of them is missing, and then while the last of those keep coming, as when a
//! machine or a path that many share has stalled. Only those [with credit](Latecomers) count then. Cover is waited for as an order is.

use std::collections::VecDeque;
use std::time::Duration;

use qm_market::{Account, Slot};
use qm_primitives::Time;
use qm_protocol::{Latecomers, Schedule, is_crowd};

/// A crowd's lateness is usual if most of so many slots had it.
const KEPT_SLOTS: usize = 9;

#[derive(Default)]
pub(crate) struct Overtime {
    /// The next step, while a slot is in overtime.
    pub step_at: Option<Time>,
    /// Its first step. A relay that was itself held up then has a moment to read what has come meanwhile.
    began: Option<Time>,
    /// How many with credit were missing at the last.
    lacked: usize,
    latecomers: Latecomers,
    /// For how long a crowd has been missing from it.
    crowd_late: Duration,
    /// The same of the latest slots.
    lately: VecDeque<Duration>,
}

impl Overtime {
    /// Takes the step at a slot's last point, or a later one, and says whether there is to be another.
    pub fn step(
        &mut self,
        now: Time,
        schedule: &Schedule,
        slot: Slot,
        mut missing: Vec<Account>,
        expected: usize,
    ) -> bool {
        let (step, latest) = (schedule.moment() / 3, schedule.last_overtime(slot));
        let waits_for_any = now < *self.began.get_or_insert(now) + schedule.moment() && !missing.is_empty();
        missing.retain(|&account| self.latecomers.has_credit(account, slot));
        let lacks_crowd = is_crowd(missing.len(), expected);
        if lacks_crowd {
            self.crowd_late = now.since(schedule.last_forward_time(slot)) + step;
        }
        let lacked = std::mem::replace(&mut self.lacked, missing.len());
        let is_crowd_coming = !self.crowd_late.is_zero() && (1..lacked).contains(&missing.len());
        let goes_on = now < latest && (waits_for_any || lacks_crowd || is_crowd_coming);
        if goes_on && !waits_for_any {
            self.latecomers.charge(&missing, slot);
        }
        self.step_at = goes_on.then(|| latest.min(now + step));
        if !goes_on {
            self.end();
        }
        goes_on
    }

    pub fn end(&mut self) {
        (self.step_at, self.began) = (None, None);
        self.lately.push_front(std::mem::take(&mut self.crowd_late));
        self.lately.truncate(KEPT_SLOTS);
    }

    /// What a packet that comes now is told of its margin. A longer lead would be paid for in every slot, and a crowd's stall is paid
    /// for only in its own. So a packet that is late with a crowd hears only of how late crowds usually are,
    /// unless its sender has held up another slot of late.
    pub fn excuse(&self, sender: Account, slot: Slot, margin_us: i32) -> Option<i32> {
        if self.crowd_late.is_zero() || self.latecomers.is_repeating(sender, slot) {
            return Some(margin_us);
        }
        let mut lately = Vec::from(self.lately.clone());
        lately.sort_unstable();
        let usual = lately.get(lately.len() / 2).filter(|usual| !usual.is_zero())?;
        Some(margin_us.max(-i32::try_from(usual.as_micros()).ok()?))
    }
}
