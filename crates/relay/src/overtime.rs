//! How long a relay waits, past its last point, for accounts that sent a packet for the slot before and are still connected.
//!
//! It waits a moment for any. It waits on while a crowd of them is missing or they keep coming, as it does when a machine or a path
//! that many share has stalled. Cover is waited for as an order is.

use std::collections::VecDeque;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::Time;
use qm_protocol::{Schedule, is_crowd};

/// A crowd's lateness is usual if most of so many slots had it.
const KEPT_SLOTS: usize = 9;

/// How many of the accounts that are expected have sent no packet, and how many are expected.
#[derive(Clone, Copy, Default)]
pub(crate) struct Attendance {
    pub missing: usize,
    pub expected: usize,
}

#[derive(Default)]
pub(crate) struct Overtime {
    /// The next step, while a slot is in overtime.
    pub step_at: Option<Time>,
    /// For how long a crowd has been missing from it.
    crowd_late: Duration,
    /// The same of the latest slots.
    lately: VecDeque<Duration>,
}

impl Overtime {
    /// Takes the step at a slot's last point, or a later one, and says whether there is to be another.
    pub fn step(&mut self, now: Time, schedule: &Schedule, slot: Slot, of: Attendance, are_coming: bool) -> bool {
        let (began, step) = (schedule.last_forward_time(slot), schedule.moment() / 3);
        let lacks_crowd = is_crowd(of.missing, of.expected);
        if lacks_crowd {
            self.crowd_late = now.since(began) + step;
        }
        let latest = schedule.last_overtime(slot);
        let goes_on = of.missing > 0 && now < latest && (lacks_crowd || are_coming || now < began + schedule.moment());
        self.step_at = goes_on.then(|| latest.min(now + step));
        if !goes_on {
            self.end();
        }
        goes_on
    }

    pub fn end(&mut self) {
        self.step_at = None;
        self.lately.push_front(std::mem::take(&mut self.crowd_late));
        self.lately.truncate(KEPT_SLOTS);
    }

    /// What a packet that comes now is told of its margin. A longer lead would be paid for in every slot, and a crowd's stall is paid
    /// for only in its own. So a packet that is late with a crowd hears only of how late crowds usually are.
    pub fn excuse(&self, margin_us: i32) -> Option<i32> {
        if self.crowd_late.is_zero() {
            return Some(margin_us);
        }
        let mut lately = Vec::from(self.lately.clone());
        lately.sort_unstable();
        let usual = lately.get(lately.len() / 2).filter(|usual| !usual.is_zero())?;
        Some(margin_us.max(-i32::try_from(usual.as_micros()).ok()?))
    }
}
