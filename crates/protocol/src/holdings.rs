//! What archives hold, and so what a server may delete.
//!
//! A server deletes a block or a proof only once every archive that it names has said that it holds it. So one archive
//! that lies, or loses its store, costs no history. When the server's disk is nearly full, one archive's word is enough.
//!
//! A state that awaits an auditor is money, and not history. A node lets go of one only on the word of two archives.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{NODES, NodeId, Time};

/// A node files a proof before the ledger names it, by at most the life of its job. That is far fewer slots than this.
const FILED_AHEAD_SLOTS: u64 = 300;

/// What one archive says that it holds. The default is nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    /// It has every block up to here, but for the holes.
    pub blocks: Watermark,
    /// At most [`Holdings::MOST_HOLES`], oldest first.
    pub holes: Vec<Hole>,
    /// By seat. It has every proof that its blocks up to here name, but for those that this node has said that it lacks.
    pub proofs: [Watermark; NODES],
    /// It has the state that each unaudited result before this slot started from.
    pub states_before: Slot,
}

/// A block up to which something holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Watermark {
    /// Its height.
    pub height: u64,
    /// The ledger's time of day there.
    pub time: Time,
}

/// Blocks that an archive lacks. It cannot know which proofs they name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hole {
    /// Their heights.
    pub heights: Range<u64>,
    /// Every slot that was the next to be sealed at one of them is among these.
    pub slots: Range<Slot>,
}

impl Holdings {
    /// No more fit in a short message.
    pub const MOST_HOLES: usize = 128;

    /// If there are too many holes, the oldest are given as one.
    pub fn new(blocks: Watermark, mut holes: Vec<Hole>, proofs: [Watermark; NODES]) -> Self {
        let oldest = holes.drain(..holes.len().saturating_sub(Self::MOST_HOLES)).next();
        if let Some(oldest) = oldest {
            (holes[0].heights.start, holes[0].slots.start) = (oldest.heights.start, oldest.slots.start);
        }
        Self { blocks, holes, proofs, states_before: Slot(0) }
    }

    fn has_blocks(&self, heights: &RangeInclusive<u64>) -> bool {
        let meets = |hole: &Hole| hole.heights.start <= *heights.end() && *heights.start() < hole.heights.end;
        *heights.end() <= self.blocks.height && !self.holes.iter().any(meets)
    }

    fn has_proof(&self, node: NodeId, filed: Slot, named_by: u64) -> bool {
        let may_name = |hole: &Hole| hole.slots.start.0 <= filed.0 + FILED_AHEAD_SLOTS && filed < hole.slots.end;
        named_by <= self.proofs[node.index()].height && !self.holes.iter().any(may_name)
    }
}

/// What a server's core is told every few seconds. Until then it takes nothing to be archived.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Archived {
    /// The latest word of each archive that it names.
    pub holdings: Vec<Holdings>,
    /// How its own disk stands.
    pub room: Room,
    /// Whether that has no room to spare for a deeper reserve.
    pub is_filling_up: bool,
}

/// How much room a server has for history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Room {
    /// It keeps what any of its archives lacks.
    #[default]
    Ample,
    /// It keeps only what they all lack.
    Tight,
    /// Even that is about to fill its disk, so it asks for slots to be refused.
    Short,
}

impl Archived {
    /// Whether a validator with so much room may delete these blocks.
    pub fn has_blocks(&self, heights: &RangeInclusive<u64>, room: Room) -> bool {
        self.is_agreed(room, |holdings| holdings.has_blocks(heights))
    }

    /// Whether a node may delete a proof that it `filed` in some slot, and that no block after `named_by` names.
    pub fn has_proof(&self, node: NodeId, filed: Slot, named_by: u64) -> bool {
        self.is_agreed(self.room, |holdings| holdings.has_proof(node, filed, named_by))
    }

    /// Two archives have the state that each unaudited result before this slot started from.
    pub fn states_before(&self) -> Slot {
        let mut words = Vec::from_iter(self.holdings.iter().map(|holdings| holdings.states_before));
        words.sort_unstable();
        words.into_iter().nth_back(1).unwrap_or_default()
    }

    fn is_agreed(&self, room: Room, has: impl Fn(&Holdings) -> bool) -> bool {
        let needed = if room == Room::Ample { self.holdings.len().max(1) } else { 1 };
        self.holdings.iter().filter(|holdings| has(holdings)).count() >= needed
    }
}
