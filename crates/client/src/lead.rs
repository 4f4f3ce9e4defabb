//! How long before each close the client sends, unless it has been given a lead.
//!
//! It starts at half a slot. Each relay says what each slot's packets had to spare, which shows the least lead that would
//! have done. The client allows the most that any relay has lately needed, and some slack. So a relay that lies can lengthen
//! the lead to half a slot, and cannot make a packet late at the other.
//!
//! The lead follows from the relays' words alone, and changes only at a freeze, for the slot after.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_market::Slot;
use qm_protocol::{Peak, RelayId};

use crate::client::{RelayState, report};
use crate::{Client, Out, Report};

/// It goes by a relay's margins once it has so many.
const LEAST_MARGINS: u32 = 8;
/// The slack, for a delay that is longer than any of late, is this part of the moment for which relays wait on top of it.
const SLACK_PART: u32 = 3;
const KEPT_SLOTS: usize = 4;

/// The leads of the last few slots.
#[derive(Default)]
pub(crate) struct Leads(BTreeMap<Slot, Duration>);

/// The lead that one relay's margins call for.
#[derive(Default)]
pub(crate) struct Need {
    peak: Peak,
    margins: u32,
}

impl Client {
    pub(crate) fn take_margin(&mut self, relay: RelayId, slot: Slot, micros: i32) {
        let (Some(lead), Some(state)) = (self.leads.0.get(&slot), self.relays.get_mut(&relay)) else { return };
        let needed = Duration::from_micros((lead.as_micros() as u64).saturating_sub_signed(micros.into()));
        state.need.peak.note(needed.min(self.venue.genesis.terms.span(1) / 2));
        state.need.margins = state.need.margins.saturating_add(1);
    }

    /// Sets the lead of the slot after this one, which has just been frozen.
    pub(crate) fn review_lead(&mut self, frozen: Slot, out: &mut Out) {
        let (Some(clock), None) = (&mut self.clock, self.config.send_lead) else { return };
        self.leads.0.insert(frozen, clock.timetable.lead);
        if self.leads.0.len() > KEPT_SLOTS {
            self.leads.0.pop_first();
        }
        let (schedule, length) = (clock.schedule, clock.schedule.slot_length());
        let needs = self.relays.values().filter(|state| state.up && state.need.margins > 0);
        // While a relay is on trial, the one that it would take over from still gets the packets.
        let is_unknown = |state: &RelayState| state.need.margins < LEAST_MARGINS && !state.conduct.is_on_trial();
        let needs = needs.map(|state| if is_unknown(state) { length } else { state.need.peak.0 });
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
