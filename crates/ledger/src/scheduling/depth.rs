//! When the deep part of the reserve is filled: all that is beyond the [assured](qm_protocol::Terms::assured_slots) stock.
//!
//! It takes hours and most of a disk, and nobody waits for it. So it gets only the cores and the room that trading leaves.
//! Only a node knows of its disk, so nodes say when theirs is filling up. Three must, so that two corrupt ones cannot keep
//! the reserve shallow. Fewer just keep no more of it, and fetch a tape when it is drawn. That can take three peers.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{MAX_CORRUPT, NODES, NodeId, NodeSet};

use super::View;
use crate::Ledger;
use crate::rejection::{Checked, early_if, obsolete_if};

/// A node's word on its disk lasts for so many slots, and is renewed halfway.
const WORD_LASTS_SLOTS: u64 = 128;

/// The slot for which each node last said that its disk is filling up.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Disks([Option<Slot>; NODES]);

impl Disks {
    pub fn note(&mut self, node: NodeId, slot: Slot) {
        self.0[node.index()] = Some(slot);
    }

    fn filling_up(&self, now: Slot) -> NodeSet {
        let has_said = |node: &NodeId| self.0[node.index()].is_some_and(|said| now.0 < said.0 + WORD_LASTS_SLOTS);
        NodeId::all().filter(has_said).collect()
    }
}

impl View<'_> {
    /// Whether the venue is open, and its machines keep up with all else and have the room.
    pub(super) fn may_deepen(self) -> bool {
        self.safety.slots().next().is_some()
            && !self.is_short_of_proofs()
            && !self.is_busy()
            && !self.is_overloaded()
            && self.own.disks.filling_up(self.safety.next_seal()).len() <= MAX_CORRUPT
    }
}

impl Ledger {
    /// Whether the reserve has more tapes than the assured stock needs.
    pub fn has_deep_tapes(&self) -> bool {
        let terms = &self.venue.genesis.terms;
        terms.is_deep() && self.reserve().tapes() + self.working_level() > terms.assured_slots() as usize
    }

    /// The nodes that have lately said that their disks are [filling up](qm_protocol::Says::FillingUp).
    pub fn disks_filling_up(&self) -> NodeSet {
        self.state.scheduler.disks.filling_up(self.next_seal())
    }

    /// The slot for which a node whose disk is filling up is to say so, unless it has, or that would change nothing.
    pub fn wants_word_of_disk(&self, node: NodeId) -> Option<Slot> {
        let (terms, next) = (&self.venue.genesis.terms, self.next_seal().0);
        let slot = Slot(next - next % (WORD_LASTS_SLOTS / 2));
        let is_news = self.state.scheduler.disks.0[node.index()] < Some(slot);
        (is_news && terms.is_deep()).then_some(slot)
    }

    pub(crate) fn check_word_of_disk(&self, node: NodeId, slot: Slot) -> Checked {
        early_if(slot > self.next_seal(), "that slot is still to come")?;
        obsolete_if(self.wants_word_of_disk(node) != Some(slot), "the ledger wants no word of that node's disk")
    }
}
