//! How long before each close the client sends, unless it has been given a lead.
//!
//! It starts at half a slot. Each relay says what each slot's packets had to spare, which shows the least lead that would
//! have done. For each relay the client allows what has done in all but two of 32 slots, or in the latest if that needed more. It
//! takes the greatest of those, and adds some slack. So a relay that lies can lengthen the lead to half a slot, and cannot make
//! a packet late at the other.
//!
//! A delay that sets in counts at once. A stall that has passed is left to overtime, as a lead is paid for in every slot.
//!
//! The lead follows from the relays' words alone, and changes only at a freeze, for the slot after.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use qm_market::Slot;
use qm_protocol::RelayId;

use crate::client::{RelayState, report};
use crate::{Client, Out, Report};

/// It goes by a relay's margins once it has so many.
const LEAST_MARGINS: usize = 8;
const KEPT_MARGINS: usize = 32;
/// The worst so many of those are taken for stalls.
const STALLS: usize = 2;
/// The slack, for a delay that is longer than any of late, is this part of the moment for which relays wait on top of it.
const SLACK_PART: u32 = 3;
const KEPT_SLOTS: usize = 4;

/// The leads of the last few slots.
#[derive(Default)]
pub(crate) struct Leads(BTreeMap<Slot, Duration>);

/// The leads that one relay's margins have called for, the latest first.
#[derive(Default)]
pub(crate) struct Need(VecDeque<Duration>);

impl Need {
    fn note(&mut self, needed: Duration) {
        self.0.truncate(KEPT_MARGINS - 1);
        self.0.push_front(needed);
    }

    /// `None` before its first margin.
    fn lead(&self) -> Option<Duration> {
        let (&latest, mut all) = (self.0.front()?, Vec::from(self.0.clone()));
        let (_, &mut usual, _) = all.select_nth_unstable_by(STALLS.min(self.0.len() - 1), |a, b| b.cmp(a));
        Some(usual.max(latest))
    }
}

impl Client {
    pub(crate) fn take_margin(&mut self, relay: RelayId, slot: Slot, micros: i32) {
        let (Some(lead), Some(state)) = (self.leads.0.get(&slot), self.relays.get_mut(&relay)) else { return };
        let needed = Duration::from_micros((lead.as_micros() as u64).saturating_sub_signed(micros.into()));
        state.need.note(needed.min(self.venue.genesis.terms.span(1) / 2));
    }

    /// Sets the lead of the slot after this one, which has just been frozen.
    pub(crate) fn review_lead(&mut self, frozen: Slot, out: &mut Out) {
        let (Some(clock), None) = (&mut self.clock, self.config.send_lead) else { return };
        self.leads.0.insert(frozen, clock.timetable.lead);
        if self.leads.0.len() > KEPT_SLOTS {
            self.leads.0.pop_first();
        }
        let (schedule, length) = (clock.schedule, clock.schedule.slot_length());
        let needs = self.relays.values().filter(|state| state.up).filter_map(|state| Some((state, state.need.lead()?)));
        // While a relay is on trial, the one that it would take over from still gets the packets.
        let is_unknown = |state: &RelayState| state.need.0.len() < LEAST_MARGINS && !state.conduct.is_on_trial();
        let needs = needs.map(|(state, lead)| if is_unknown(state) { length } else { lead });
        // A clock that is fast would need less, but may be put right at any moment.
        let needed =
            needs.max().unwrap_or(length).max(schedule.close(frozen).since(schedule.last_forward_time(frozen)));
        let (wanted, step) = (needed + schedule.moment() / SLACK_PART, clock.timetable.lead_step());
        let lead = (step * wanted.as_nanos().div_ceil(step.as_nanos()) as u32).min(length / 2);
        if std::mem::replace(&mut clock.timetable.lead, lead) != lead {
            out.push(report(Report::Lead(lead)));
        }
    }
}
