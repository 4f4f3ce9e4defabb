//! Whose the records are, and which venues they have outlived.

use std::ops::Range;

use qm_market::{Account, Slot};
use qm_primitives::{Digest, Time};
use qm_protocol::SetBack;
use qm_protocol::estate::Estate;
use serde::{Deserialize, Serialize};

use crate::line::Calendar;

/// A venue that the records have outlived.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Earlier {
    /// Its id, which names its fills in FIX.
    pub venue: String,
    /// Its successor's first slot.
    pub end: Slot,
    /// If it was halted, the first slot whose result is void.
    void_from: Option<Slot>,
    #[serde(flatten)]
    pub calendar: Calendar,
    pub slot_ms: u32,
}

impl Earlier {
    /// As its estate has it.
    pub fn of(estate: &Estate) -> Self {
        Self::with(Calendar::default(), estate)
    }

    /// The same, with what the records knew of its slots' times.
    pub fn with(mut calendar: Calendar, Estate { venue, end, .. }: &Estate) -> Self {
        if let Some(first_close) = end.first_close_us {
            calendar.follow(Time(first_close), SetBack(end.set_back_us), None);
        }
        Self {
            venue: venue.id.to_string(),
            end: end.next_seal,
            void_from: end.void_from,
            calendar,
            slot_ms: venue.slot_ms,
        }
    }

    /// Puts it among some venues, oldest first, unless it is there. They are heard of newest first.
    pub fn add_to(self, venues: &mut Vec<Self>) {
        if venues.iter().all(|known| known.venue != self.venue) {
            venues.insert(venues.partition_point(|known| known.end < self.end), self);
        }
    }

    pub fn void(&self) -> Range<Slot> {
        self.void_from.unwrap_or(self.end)..self.end
    }
}

pub fn owner(account: Account, venue: Digest) -> String {
    format!("{account} of {venue}")
}
