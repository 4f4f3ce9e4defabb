//! An epoch's keys: the public ones, and those of one node.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{RistrettoPoint, Scalar};
use qm_primitives::{Digest, NodeId};

use super::{KeyError, PAIRS, Pair, PairSecret, PairSet, Point};
use crate::random::Hook;

/// One committee at one venue. Every key is bound to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Scope {
    /// The hash of the genesis file.
    pub venue: Digest,
    /// The epoch's number.
    pub epoch: u32,
}

/// An epoch's 21 public keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PairKeys {
    /// Whose they are.
    pub scope: Scope,
    /// Each pair's `K`, by [`Pair::index`].
    pub points: [Point; PAIRS],
}

/// The 15 secrets that one node holds in one epoch. It keeps no other.
#[derive(Clone)]
pub struct NodeKeys {
    node: NodeId,
    public: PairKeys,
    secrets: Vec<(Pair, PairSecret)>,
    pub(crate) hook: Hook,
}

opaque_debug!(NodeKeys);

impl PairKeys {
    pub(super) fn of(&self, pairs: PairSet) -> impl Iterator<Item = Point> {
        pairs.iter().map(|pair| self.points[pair.index()])
    }
}

impl NodeKeys {
    /// Puts together what [`Dealing::open`](super::Dealing::open) gave, and checks it against the public keys.
    pub fn new(
        node: NodeId,
        public: PairKeys,
        secrets: impl IntoIterator<Item = (Pair, PairSecret)>,
    ) -> Result<Self, KeyError> {
        let mut secrets = Vec::from_iter(secrets);
        secrets.sort_by_key(|&(pair, _)| pair);
        if !secrets.iter().map(|&(pair, _)| pair).eq(PairSet::held_by(node).iter()) {
            return Err(KeyError::Pairs);
        }
        let keys = Self { node, public, secrets, hook: Hook::default() };
        let fits = |(pair, k): (Pair, _)| keys.public.points[pair.index()] == RistrettoPoint::mul_base(k).into();
        if keys.secrets().all(fits) { Ok(keys) } else { Err(KeyError::Point) }
    }

    /// Whose they are.
    pub fn node(&self) -> NodeId {
        self.node
    }

    /// All 21 public keys.
    pub fn public(&self) -> &PairKeys {
        &self.public
    }

    /// Its secrets, for a [`Handover`](super::Handover).
    pub fn held(&self) -> impl Iterator<Item = (&Pair, &PairSecret)> {
        self.secrets.iter().map(|(pair, secret)| (pair, secret))
    }

    pub(super) fn secrets(&self) -> impl Iterator<Item = (Pair, &Scalar)> + Clone {
        self.secrets.iter().map(|(pair, secret)| (*pair, &*secret.0))
    }
}
