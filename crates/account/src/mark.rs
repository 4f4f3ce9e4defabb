//! The mark of an account's records, with what each role keeps in it.
//!
//! Every mark has both roles' parts, as the line itself reads them: to say its word, to list, and to export.

pub mod claim;
mod earlier;
mod lasting;
mod orders;
mod stops;
#[cfg(test)]
mod tests;
mod untold;

use std::collections::BTreeSet;

use qm_market::{Balances, Slot};
use qm_store::Marking;
use serde::{Deserialize, Serialize};

pub use self::earlier::{Earlier, owner};
pub use self::lasting::LastingStops;
pub use self::orders::{Pending, Traded};
pub use self::stops::{Cap, CapHalt, Move, NEVER, ReferenceWindow, Stops};
pub use self::untold::Untold;
use crate::line::{Calendar, Edition, Said};

/// A mark that only moves on is still logged once in so many slots. A copy whose postscripts are of no use hears those again.
const LOGGED_EVERY_SLOTS: u64 = qm_client::PERIOD_SLOTS;

/// An account's records.
pub type Store = qm_store::Store<Mark>;

/// How far the records go.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// The account and the venue.
    pub owner: String,
    /// The first slot that is not in them.
    pub next: Option<Slot>,
    /// The slots before `next` that are not in them either.
    pub gaps: qm_client::Gaps,
    /// Those of the gaps in which a life may have run that these records know nothing of, unless a person has waived that.
    pub doubts: qm_client::Gaps,
    /// A person has waived doubts about a predecessor's slots before this one. That says nothing of the brakes.
    #[serde(default)]
    pub waived_before: Slot,
    /// A predecessor's slots that a trader's records had yet to come to when they were first carried on, if its daemons had
    /// brakes, and only their packets can show another folder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unseen: Option<std::ops::Range<Slot>>,
    /// The slots that are in them, and whose fingerprints must come from an archive.
    pub unchecked: qm_client::Gaps,
    /// The results whose fingerprints are awaited from a relay. Both are the same with orders and without.
    pub unproved: BTreeSet<Slot>,
    /// What `next` was when an outage's slots began to come, until a later verdict has. They are written only if an order
    /// ends in one, so `next` would show the relays which that was.
    pub outage_from: Option<Slot>,
    /// Before `next`, if all were known.
    pub balances: Option<Balances>,
    /// The assets that have been listed since the genesis file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub listed: Vec<qm_protocol::Listed>,
    /// How many entries there are. They are numbered from 1.
    pub entries: u64,
    /// What a trader's open orders rest on.
    pub orders: Pending,
    /// If the venue has been halted, the first slot whose result is void.
    pub void_from: Option<Slot>,
    /// The ids of a trader's parent orders that are working.
    #[serde(default)]
    pub parents: Vec<String>,
    /// What a trader's limit for the day rests on.
    #[serde(default)]
    pub traded: Traded,
    /// The first alarm that nobody has cleared.
    pub alarm: Option<String>,
    /// The edition of the brakes beside which these records were last written.
    pub brakes: Option<Edition>,
    /// What the ledger's word says of them.
    #[serde(default)]
    pub said: Said,
    /// What keeps a maker from quoting.
    pub stops: Stops,
    /// When the slots of the owner's own venue closed.
    #[serde(flatten)]
    pub calendar: Calendar,
    /// The venues that came before the owner's, oldest first.
    #[serde(default)]
    pub earlier: Vec<Earlier>,
}

impl Marking for Mark {
    fn blank(owner: String) -> Self {
        Self { owner, ..Self::default() }
    }

    fn owner(&self) -> &str {
        &self.owner
    }

    /// Whether it differs from an earlier one only by a few slots in which nothing happened to the account.
    fn is_just_past(&self, earlier: &Self) -> bool {
        let period = |mark: &Self| mark.next.map(|next| next.0 / LOGGED_EVERY_SLOTS);
        period(self) == period(earlier)
            && *self == Self { next: self.next, unproved: self.unproved.clone(), ..earlier.clone() }
    }
}

impl Mark {
    /// When a slot closed, where the owner's own venue has slots of this length.
    pub fn close(&self, slot: Slot, slot_ms: u32) -> Option<qm_primitives::Time> {
        match self.earlier.iter().find(|venue| slot < venue.end) {
            Some(earlier) => earlier.calendar.close(slot, earlier.slot_ms),
            None if Some(slot) < self.next => self.calendar.close(slot, slot_ms),
            None => self.calendar.coming_close(slot, slot_ms),
        }
    }
}
