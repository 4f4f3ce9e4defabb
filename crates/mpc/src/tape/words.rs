//! What a node stores of a tape.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{Digest, NodeId};

use crate::Sliced;
use crate::engine::Slice;

/// What is public about a tape: the corrections of each round of its making, and then any
/// [claim](super::Tape::with_claim). A node holds the slices that it needs, and the hashes of the others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TapeWords(pub Vec<Sliced>);

impl TapeWords {
    /// The hash that the ledger knows the words by. It is the same whichever slices are held.
    pub fn digest(&self) -> Digest {
        let names = self.0.iter().map(|list| Vec::from_iter(list.0.iter().map(Slice::name)));
        Digest::of("quillmark tape words", &Vec::from_iter(names))
    }

    /// Whether a node could expand the tape from these.
    pub fn are_enough_for(&self, node: NodeId) -> bool {
        self.0.iter().flat_map(|list| &list.0).all(|slice| slice.is_enough_for(node))
    }

    /// Leaves out what a node does not need.
    #[must_use]
    pub fn only_for(mut self, node: NodeId) -> Self {
        self.slices_mut().filter(|slice| slice.spared.contains(node)).for_each(|slice| slice.words = None);
        self
    }

    /// Whether they include every slice that a node does not need.
    pub fn have_all_spared(&self, node: NodeId) -> bool {
        self.0.iter().flat_map(|list| &list.0).all(|slice| slice.words.is_some() || !slice.spared.contains(node))
    }

    /// Leaves out what a node needs.
    #[must_use]
    pub fn only_spared(mut self, node: NodeId) -> Self {
        self.slices_mut().filter(|slice| !slice.spared.contains(node)).for_each(|slice| slice.words = None);
        self
    }

    /// Adds the slices that `other` holds of the same tape.
    #[must_use]
    pub fn pooled_with(mut self, mut other: Self) -> Self {
        for (own, other) in self.slices_mut().zip(other.slices_mut()) {
            if own.words.is_none() && own.name() == other.name() {
                own.words = other.words.take();
            }
        }
        self
    }

    fn slices_mut(&mut self) -> impl Iterator<Item = &mut Slice> {
        self.0.iter_mut().flat_map(|list| &mut list.0)
    }
}
