//! What the ledger records of a tape, a sheet and a slot proof.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::JobId;
use qm_primitives::{Digest, FULL_CREW, NODES, NodeId, NodeSet, Words};

use crate::Stock;

/// In the bytes of [`Roots`] it says that a [`Stated`] follows. Format 1 has the length of a short list there.
const STATED: [u8; 4] = [0xff; 4];

/// Each maker's commitment to one tape or sheet.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Roots {
    /// The hash of the making and of its first makers' roots. A join leaves it as it is.
    pub(crate) origin: Digest,
    /// For each node, the root of each block, or nothing if it is not a maker.
    pub(crate) seats: [Vec<Digest>; NODES],
    /// A tape of format 1 has none: its own proof showed that all its makers' commitments agree.
    pub(crate) stated: Option<Stated>,
}

/// What the first makers said of their commitments. Slot proofs show that it is true.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stated {
    /// The [tag](crate::tag) of the last block.
    pub tag: Words,
    /// The hash of a tape's [claim](crate::rules::TapeClaim).
    pub claim: Digest,
}

impl BorshSerialize for Roots {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.origin.serialize(writer)?;
        self.stated.iter().try_for_each(|stated| (STATED, stated).serialize(writer))?;
        self.seats.serialize(writer)
    }
}

impl BorshDeserialize for Roots {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (origin, next) = <(Digest, [u8; 4])>::deserialize_reader(reader)?;
        let stated = (next == STATED).then(|| Stated::deserialize_reader(reader)).transpose()?;
        let unread = if stated.is_some() { &[][..] } else { &next };
        Ok(Self { origin, seats: BorshDeserialize::deserialize_reader(&mut unread.chain(reader))?, stated })
    }
}

impl Roots {
    /// The nodes that have committed. Only they can prove a slot with this tape or sheet.
    pub fn makers(&self) -> NodeSet {
        NodeId::all().filter(|&node| !self.of(node).is_empty()).collect()
    }

    /// The hash of the first commitments, which fix every secret of the tape or sheet.
    pub fn origin(&self) -> Digest {
        self.origin
    }

    /// Whether these are for the same tape or sheet as `earlier`, and keep every one of its roots.
    pub fn extends(&self, earlier: &Self) -> bool {
        (self.origin, &self.stated) == (earlier.origin, &earlier.stated)
            && earlier.makers().iter().all(|node| self.of(node) == earlier.of(node))
    }

    /// The roots that a tape of format 1 had before any join, which are those that its origin is the hash of. `None` if
    /// `job` of that `venue` made no such tape.
    pub fn first_of_format_1(&self, venue: Digest, job: JobId) -> Option<Self> {
        let mut crews = (FULL_CREW..=NODES).flat_map(|size| self.makers().subsets(size));
        crews.find_map(|crew| {
            let mut first = self.clone();
            (NodeSet::ALL - crew).iter().for_each(|node| first.seats[node.index()].clear());
            (Digest::of("stock origin", &(venue, Stock::Tape, job, &first.seats)) == self.origin).then_some(first)
        })
    }

    /// Roots that commit to nothing, and that no proof fits. For tests of what only stores and compares roots.
    pub fn placeholder(origin: Digest, makers: NodeSet) -> Self {
        let mut roots = Self { origin, seats: Default::default(), stated: None };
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
