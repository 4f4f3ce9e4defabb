//! Whether the client's clock can be believed.
//!
//! A slot has one pad, so a packet that is sent for a slot which is an hour away costs the account that slot, when it
//! comes. But the time in a certificate has certainly passed, and so has all that the monotonic clock has counted since.
//! That sum is the client's **reckoning**. While its clock is far ahead of that, or behind the ledger, it is **adrift**:
//! it sends no packet, reserves no slot and skips none that is still to come, but goes on reporting what it hears.
//! Then it listens for a slot, as if it had just started, and goes on.
//!
//! The reckoning runs on through an outage of the ledger, for half an hour. A client that starts in one, or has waited
//! that long, is adrift until it ends. So it never gets to the slots that would follow a set-back of the ledger's time.

use std::time::Duration;

use qm_primitives::{ClockStep, Time};
use qm_protocol::Header;

use crate::client::{Clock, report};
use crate::{Client, Out, Report, Silence};

/// The clock may be ahead of the reckoning by the venue's deadline, as a certificate may take that long to come, but
/// within these bounds. A clock that was ahead by less costs about as long again, once it is right.
const LEEWAY: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(10)];
/// It may be behind the ledger by this many slots.
const SLOW_SLOTS: u32 = 2;
/// A late certificate sets the reckoning back by at most this part of the time since the one before. So a delay changes
/// little, and yet a clock that runs fast cannot carry the reckoning away.
const GIVE_PART: u32 = 8;

/// The reckoning, when the latest certificate was heard.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reckoning {
    time: Time,
    /// By the client's clock.
    pub heard: Time,
}

impl Client {
    /// The reckoning.
    pub(crate) fn reckoned(&self, now: Time) -> Time {
        let Reckoning { time, heard } = self.reckoning;
        (time + now.since(heard)).min(self.ledger_time + self.venue.genesis.terms.set_back_skip() / 2)
    }

    /// Takes note of the time in a certificate.
    pub(crate) fn reckon(&mut self, now: Time, &Header { time, set_back, .. }: &Header, out: &mut Out) {
        if set_back > self.set_back {
            (self.set_back, self.ledger_time) = (set_back, Time(0));
            if let Some(Clock { schedule, timetable, .. }) = &mut self.clock {
                (schedule.set_back, timetable.schedule.set_back) = (set_back, set_back);
                out.push(report(Report::Rescheduled(*schedule)));
            }
        }
        if set_back == self.set_back && time > self.ledger_time {
            let give = time.since(self.ledger_time) / GIVE_PART;
            let carried = if self.ledger_time == Time(0) { time } else { self.reckoned(now) - give };
            (self.ledger_time, self.reckoning) = (time, Reckoning { time: time.max(carried), heard: now });
            self.redate_start(now);
        }
    }

    fn leeway(&self) -> Duration {
        let terms = &self.venue.genesis.terms;
        terms.span(terms.deadline_slots).clamp(LEEWAY[0], LEEWAY[1]).max(terms.span(1))
    }

    /// How far apart two lives' clocks can be, if both send. A block may be dated half a slot ahead.
    pub(crate) fn widest_skew(&self) -> Duration {
        self.leeway() + self.venue.genesis.terms.span(SLOW_SLOTS + 1)
    }

    /// The earliest that a clock can show, and not be behind the ledger.
    pub(crate) fn slowest_clock(&self) -> Time {
        self.ledger_time - self.venue.genesis.terms.span(SLOW_SLOTS)
    }

    /// What is wrong with the clock, if anything.
    pub(crate) fn drift(&self, now: Time) -> Option<Silence> {
        if now > self.reckoned(now) + self.leeway() {
            Some(Silence::ClockAhead)
        } else {
            (self.ledger_time > now + self.venue.genesis.terms.span(SLOW_SLOTS)).then_some(Silence::ClockBehind)
        }
    }

    /// The same, as it was last checked.
    pub(crate) fn adrift(&self) -> Option<Silence> {
        self.clock?.adrift
    }

    /// The time on the venue's schedule, as well as the client knows it.
    pub(crate) fn present(&self, now: Time) -> Time {
        if self.drift(now).is_some() { self.reckoned(now) } else { now }
    }

    /// Stops sending if the clock has gone wrong, and starts to listen if it has come right.
    pub(crate) fn check_clock(&mut self, now: Time, out: &mut Out) {
        let drift = self.drift(now);
        let Some(clock) = &mut self.clock else { return };
        let length = clock.schedule.slot_length();
        match (std::mem::replace(&mut clock.adrift, drift), drift) {
            (None, Some(why)) => {
                self.ask_at = next_multiple(now, length);
                self.pending.report(Report::Silent(why), out);
            }
            (Some(_), None) => self.listen(now, out),
            _ => {}
        }
    }

    pub(crate) fn clock_set(&mut self, now: Time, step: ClockStep, out: &mut Out) {
        step.shift([&mut self.ask_at, &mut self.reckoning.heard]);
        step.shift(self.clock.as_mut().map(|clock| &mut clock.listening_until));
        step.shift(self.relays.values_mut().flat_map(|state| &mut state.kept_from).map(|(_, since)| since));
        // A step forward may be a suspension, in which a thief's packets must still count.
        if let Some((_, sent)) = &mut self.clearance.first_sent {
            let mut shifted = *sent;
            step.shift([&mut shifted]);
            *sent = shifted.min(*sent);
        }
        self.relays.values_mut().for_each(|state| state.marks.clock_set(step));
        self.standby.clock_set(step);
        self.pending.clock_set(step);
        self.recalling.clock_set(step);
        if let Some(Clock { timetable, has_sent: true, .. }) = self.clock
            && self.outbox.slot() > timetable.first_unfrozen(now).next()
            && self.drift(now).is_none()
        {
            self.pending.report(Report::Silent(Silence::ClockSet), out);
        }
    }
}

/// The first moment after `now` at which the clock reads a whole number of `period`s.
pub(crate) fn next_multiple(now: Time, period: Duration) -> Time {
    Time((now.0 + 1).next_multiple_of(period.as_micros() as u64))
}
