//! What a maker's records keep in their mark.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::ops::Range;

use qm_client::Gaps;
use qm_market::{Asset, Price, Side, Slot};
use serde::{Deserialize, Serialize};

use super::Untold;
use crate::editions::OldStops;

/// When a stop lapses.
pub const NEVER: Slot = Slot(u64::MAX);
/// Each of an asset's streamed caps is for a slot or more, and no report is so late.
const KEPT_CAPS: usize = 64;

/// What must outlast a restart. It is written together with the fills.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Stops {
    /// Why nothing is quoted.
    pub halted: Option<String>,
    /// The assets and the traders' sides whose quotes are pulled by name.
    #[serde(default)]
    pub pulled: BTreeSet<(u8, Side)>,
    /// By asset.
    #[serde(default)]
    pub capped: BTreeMap<u8, CapHalt>,
    /// By asset, the two references of a jump that has not been accepted.
    pub jumps: BTreeMap<u8, [u32; 2]>,
    /// By asset, the references that the guard compares with.
    pub windows: BTreeMap<u8, ReferenceWindow>,
    /// By asset, the widest move of its reference since a rule with fills last stood. The next one judges it.
    #[serde(default)]
    pub unjudged: BTreeMap<u8, [u32; 2]>,
    /// By asset, the first slot without the last streamed rule. The rule itself is not kept, and it may have been a
    /// stop or a cap, so a daemon that no longer has it quotes nothing in that asset before then.
    pub streamed_until: BTreeMap<u8, Slot>,
    #[serde(default)]
    pub untold: Untold,
    /// By asset, the caps of streamed rules and the slots that each is for, until those have been reported.
    #[serde(default)]
    pub streamed_caps: BTreeMap<u8, Vec<(Cap, Range<Slot>)>>,
    /// Whether any rule has had a cap. One that has lapsed may be streamed again.
    pub has_had_cap: bool,
    /// The fills up to this number are too old to count towards a cap.
    pub forgiven: u64,
    /// By asset, the same for those from before the last reset of its cap.
    #[serde(default)]
    pub forgiven_in: BTreeMap<u8, u64>,
    /// By asset, the slot of that reset. Earlier ones that the records lack keep it from being quoted no longer.
    #[serde(default)]
    pub forgiven_before: BTreeMap<u8, Slot>,
    /// The slots that were skipped while it had a cap, and that no reset has answered for.
    #[serde(default)]
    pub skipped: Gaps,
    #[serde(flatten)]
    pub old: OldStops,
}

impl Stops {
    /// Halts for what the records may lack.
    pub fn halt_unsure(&mut self, why: String) {
        self.halted.get_or_insert(why);
    }

    /// The first slot whose trades are not known, if all before `next` have been read.
    pub fn first_unreported(&self, next: Option<Slot>) -> Slot {
        self.untold.latest().or(next).unwrap_or_default()
    }

    /// Takes the cap of a rule that has been streamed for these slots, and forgets those that end by `unreported`.
    pub fn stream_cap(&mut self, asset: Asset, cap: Option<Cap>, slots: Range<Slot>, unreported: Slot) {
        let mut caps = self.streamed_caps.remove(&asset.0).unwrap_or_default();
        caps.iter_mut().for_each(|(_, earlier)| earlier.end = earlier.end.min(slots.start));
        caps.retain(|(_, earlier)| earlier.start.max(unreported) < earlier.end);
        if let Some(cap) = cap {
            let same = caps.pop_if(|(last, earlier)| *last == cap && earlier.end == slots.start);
            caps.push((cap, same.map_or(slots.start, |(_, earlier)| earlier.start)..slots.end));
        }
        caps.drain(..caps.len().saturating_sub(KEPT_CAPS));
        self.streamed_caps.extend((!caps.is_empty()).then_some((asset.0, caps)));
    }

    /// Whether they rest on streamed rules, of which the folder has no copy.
    pub fn has_streamed(&self) -> bool {
        !self.streamed_until.is_empty()
    }

    pub fn has_same_streamed(&self, other: &Self) -> bool {
        (&self.streamed_until, self.has_had_cap) == (&other.streamed_until, other.has_had_cap)
    }
}

/// A [rule's cap](qm_api::Cap), in lots.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Cap {
    pub window_slots: u32,
    pub lots: Option<u32>,
    pub net_lots: Option<u32>,
    pub pause_slots: Option<u32>,
}

/// An asset has reached its cap.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct CapHalt {
    /// The field's name.
    pub bound: String,
    pub slot: Slot,
    /// The first slot whose report may end it.
    pub until: Slot,
}

impl CapHalt {
    pub fn pause(&self) -> u64 {
        if self.until == NEVER { u64::MAX } else { self.until.0 - self.slot.0 }
    }

    pub fn advice(&self, symbol: &str) -> String {
        match self.until {
            NEVER => format!("it {self}. To quote it again, run `quillmark rule reset --cap {symbol}`"),
            until => format!("it {self}, and rests until slot {until} has passed and the window has room"),
        }
    }
}

impl fmt::Display for CapHalt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "reached its {} in slot {}", self.bound, self.slot)
    }
}

/// A reference is compared with all that stood in this many slots, so that it cannot creep past the guard in small steps.
const WINDOW_SLOTS: u64 = 60;

/// From one reference to a later one.
pub type Move = [u32; 2];

/// One asset's recent references, by slot. Each stands until the next, so a gap hides no jump.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ReferenceWindow(pub VecDeque<(Slot, Price)>);

impl ReferenceWindow {
    /// Gives its place.
    pub fn insert(&mut self, slot: Slot, price: Price) -> usize {
        self.0.iter().position(|&known| known == (slot, price)).unwrap_or_else(|| {
            let place = self.0.partition_point(|&(known, _)| known <= slot);
            self.0.insert(place, (slot, price));
            place
        })
    }

    /// Whether the reference in this place stood within the window that ends with `slot`.
    fn counts_in(&self, place: usize, slot: Slot) -> bool {
        self.0.get(place + 1).is_none_or(|&(next, _)| slot.0 < next.0 + WINDOW_SLOTS)
    }

    pub fn forget_before(&mut self, slot: Slot) {
        while !self.counts_in(0, slot) {
            self.0.pop_front();
        }
    }

    /// The moves to and from the reference in this place.
    pub fn moves(&self, place: usize) -> impl Iterator<Item = Move> {
        let pairs = (0..self.0.len()).map(move |other| (other.min(place), other.max(place)));
        let near = pairs.filter(|&(earlier, later)| self.counts_in(earlier, self.0[later].0));
        near.map(|(earlier, later)| [self.0[earlier].1.0, self.0[later].1.0])
    }
}
