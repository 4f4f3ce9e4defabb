//! What the ledger records of a tape, a sheet and a slot proof.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{Digest, NODES, NodeId, NodeSet};

/// Each maker's commitment to one tape or sheet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Roots {
    /// The hash of the making and of its first makers' roots. A join leaves it as it is.
    pub(crate) origin: Digest,
    /// For each node, the root of each block, or nothing if it is not a maker.
    pub(crate) seats: [Vec<Digest>; NODES],
}

impl Roots {
    /// The nodes whose commitments a proof has checked. Only they can prove a slot with this tape or sheet.
    pub fn makers(&self) -> NodeSet {
        NodeId::all().filter(|&node| !self.of(node).is_empty()).collect()
    }

    /// The hash of the first commitments, which fix every secret of the tape or sheet.
    pub fn origin(&self) -> Digest {
        self.origin
    }

    /// Whether these are for the same tape or sheet as `earlier`, and keep every one of its roots.
    pub fn extends(&self, earlier: &Self) -> bool {
        self.origin == earlier.origin && earlier.makers().iter().all(|node| self.of(node) == earlier.of(node))
    }

    /// Roots that commit to nothing, and that no proof fits. For tests of what only stores and compares roots.
    pub fn placeholder(origin: Digest, makers: NodeSet) -> Self {
        let mut roots = Self { origin, seats: Default::default() };
        makers.iter().for_each(|node| roots.seats[node.index()].push(origin));
        roots
    }

    pub(crate) fn of(&self, node: NodeId) -> &[Digest] {
        &self.seats[node.index()]
    }
}

/// The part of a slot proof that goes on the ledger, and to clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SlotCommitments {
    /// The root of the state words that the run started from, or `None` if it started from the opening balances.
    /// It must be the parent's [`Self::state`].
    pub parent_state: Option<Digest>,
    /// The root of the state words that the run left.
    pub state: Digest,
    /// The root of the tree of every party's [`Fingerprint`](crate::Fingerprint).
    pub fingerprints: Digest,
    /// The seed of the fingerprints' weights: the hash of the first commitments to the tape and the sheet.
    pub weights: Digest,
}

impl SlotCommitments {
    /// Whether the run started from the state that `parent` left, or from the opening balances if there is none.
    pub fn follows(&self, parent: Option<&Self>) -> bool {
        self.parent_state == parent.map(|parent| parent.state)
    }
}
