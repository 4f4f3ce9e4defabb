use std::{fmt, io, ops};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{NODES, NodeId, NodeSet};

/// The number of pairs of nodes.
pub const PAIRS: usize = NODES * (NODES - 1) / 2;

const MEMBERS: [[usize; 2]; PAIRS] = {
    let (mut members, mut at, mut both) = ([[0; 2]; PAIRS], 0, 0);
    while both < NODES * NODES {
        if both / NODES < both % NODES {
            members[at] = [both / NODES, both % NODES];
            at += 1;
        }
        both += 1;
    }
    members
};

/// Two nodes. It names the key that those two do *not* hold.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Pair(u8);

/// A set of pairs. `a & b`, `a | b` and `a - b` are the intersection, union and difference.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct PairSet(u32);

impl Pair {
    /// The pair of two different nodes.
    pub fn of(a: NodeId, b: NodeId) -> Option<Self> {
        Self::all().find(|pair| pair.members() == NodeSet::from(a) | b.into())
    }

    /// Every pair, in order.
    pub fn all() -> impl DoubleEndedIterator<Item = Self> + Clone {
        (0..PAIRS as u8).map(Self)
    }

    /// A value for each pair, in order.
    pub fn each<T>(mut value: impl FnMut(Self) -> T) -> [T; PAIRS] {
        std::array::from_fn(|index| value(Self(index as u8)))
    }

    /// The pair's number, below [`PAIRS`].
    pub fn index(self) -> usize {
        self.0.into()
    }

    /// The two nodes that lack the key.
    pub fn members(self) -> NodeSet {
        self.seats().into_iter().filter_map(NodeId::new).collect()
    }

    /// The five nodes that hold the key.
    pub fn holders(self) -> NodeSet {
        NodeSet::ALL - self.members()
    }

    /// The pair and one more node, in each of two Fano planes that share no line. In a plane any two nodes lie on one
    /// line.
    pub fn lines(self) -> [NodeSet; 2] {
        [[0, 1, 3], [0, 2, 3]].map(|first| {
            let line = |by: usize| first.into_iter().filter_map(|seat| NodeId::new((seat + by) % NODES)).collect();
            (0..NODES).map(line).find(|line: &NodeSet| line.covers(self.members())).unwrap_or_default()
        })
    }

    pub(crate) fn seats(self) -> [usize; 2] {
        MEMBERS[self.index()]
    }
}

impl PairSet {
    /// No pair.
    pub const EMPTY: Self = Self(0);
    /// All 21.
    pub const ALL: Self = Self((1 << PAIRS) - 1);

    /// The 15 pairs whose keys `node` holds.
    pub fn held_by(node: NodeId) -> Self {
        Pair::all().filter(|pair| !pair.members().contains(node)).collect()
    }

    /// The pairs that lie within `nodes`.
    pub fn within(nodes: NodeSet) -> Self {
        Pair::all().filter(|pair| nodes.covers(pair.members())).collect()
    }

    /// The pairs of which `node` is the first holder in `team`. In a triple these are 15, 5 and 1, with no overlap.
    pub fn led_by(node: NodeId, team: NodeSet) -> Self {
        Pair::all().filter(|pair| (team & pair.holders()).iter().next() == Some(node)).collect()
    }

    /// Whether `pair` is a member.
    pub fn contains(self, pair: Pair) -> bool {
        self.0 >> pair.0 & 1 == 1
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
    pub fn iter(self) -> impl Iterator<Item = Pair> + Clone {
        Pair::all().filter(move |&pair| self.contains(pair))
    }
}

impl FromIterator<Pair> for PairSet {
    fn from_iter<I: IntoIterator<Item = Pair>>(pairs: I) -> Self {
        Self(pairs.into_iter().fold(0, |set, pair| set | 1 << pair.0))
    }
}

impl ops::BitAnd for PairSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl ops::BitOr for PairSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl ops::Sub for PairSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl BorshDeserialize for Pair {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let pair = Self(u8::deserialize_reader(reader)?);
        if pair.index() < PAIRS { Ok(pair) } else { Err(io::Error::other("no such pair")) }
    }
}

impl BorshDeserialize for PairSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let set = Self(u32::deserialize_reader(reader)?);
        if (set - Self::ALL).is_empty() { Ok(set) } else { Err(io::Error::other("no such pair")) }
    }
}

impl fmt::Debug for Pair {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.members().fmt(f)
    }
}

impl fmt::Debug for PairSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
