use std::{fmt, io, ops};

use borsh::{BorshDeserialize, BorshSerialize};

/// The number of nodes in a committee. At most two may be corrupt.
pub const NODES: usize = 7;
/// The most nodes of an epoch that may be corrupt.
pub const MAX_CORRUPT: usize = 2;
/// The fewest nodes that can vouch for a word: any five hold three honest ones.
pub const FULL_CREW: usize = 5;
/// The fewest nodes that can finish a job: any three hold all the keys.
pub const SMALL_CREW: usize = 3;

/// A seat on the committee, from 0 to 6.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct NodeId(u8);

impl NodeId {
    /// The seat at `index`, if there is one.
    pub fn new(index: usize) -> Option<Self> {
        (index < NODES).then_some(Self(index as u8))
    }

    /// Every seat, in order.
    pub fn all() -> impl DoubleEndedIterator<Item = Self> + Clone {
        (0..NODES as u8).map(Self)
    }

    /// The seat's number, below [`NODES`].
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl BorshDeserialize for NodeId {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(u8::deserialize_reader(reader)?.into()).ok_or_else(|| io::Error::other("no such node"))
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node{}", self.0)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A set of seats. `a & b`, `a | b` and `a - b` are the intersection, union and difference.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct NodeSet(u8);

impl NodeSet {
    /// No seat.
    pub const EMPTY: Self = Self(0);
    /// All seven.
    pub const ALL: Self = Self((1 << NODES) - 1);

    /// Whether `node` is a member.
    pub fn contains(self, node: NodeId) -> bool {
        self.0 >> node.0 & 1 == 1
    }

    /// Whether every member of `other` is a member.
    pub fn covers(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    /// Adds `node`.
    pub fn insert(&mut self, node: NodeId) {
        *self = *self | node.into();
    }

    /// Takes `node` out.
    pub fn remove(&mut self, node: NodeId) {
        *self = *self - node.into();
    }

    /// The number of members.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether there is no member.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The members, in order.
    pub fn iter(self) -> impl DoubleEndedIterator<Item = NodeId> + Clone {
        NodeId::all().filter(move |&node| self.contains(node))
    }

    /// Every subset with `size` members, in a fixed order.
    pub fn subsets(self, size: usize) -> impl Iterator<Item = Self> + Clone {
        (0..=Self::ALL.0).map(Self).filter(move |&set| set.len() == size && self.covers(set))
    }
}

impl From<NodeId> for NodeSet {
    fn from(node: NodeId) -> Self {
        Self(1 << node.0)
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        nodes.into_iter().fold(Self::EMPTY, |set, node| set | node.into())
    }
}

impl ops::BitAnd for NodeSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl ops::BitOr for NodeSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl ops::Sub for NodeSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl BorshDeserialize for NodeSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let set = Self(u8::deserialize_reader(reader)?);
        if Self::ALL.covers(set) { Ok(set) } else { Err(io::Error::other("no such node")) }
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(NodeId::index)).finish()
    }
}
