//! Revealing `k * Hash(purpose)`.
//!
//! Each of the 21 values is fixed by the public keys, so nobody can grind it, and any holder can reveal it. One
//! Chaum-Pedersen proof, on a random combination, covers all the values in a [`Reveal`].

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{RistrettoPoint, Scalar};
use qm_primitives::{Digest, check_once};
use zeroize::Zeroizing;

use super::curve::{LogProof, batch_weights, hash_to_point, weigh};
use super::{KeyError, NodeKeys, PAIRS, Pair, PairKeys, PairSet, Point};
use crate::{JobId, Memo};

const BASES: Memo = Memo { name: "bases", keeps: 1000 };
/// Five nodes hold each key, and each needs a tape's values to make it, to run it and to prove with it.
const VALUES: Memo = Memo { name: "values", keeps: 20_000 };

/// What is revealed. When it is safe to do so is the ledger's to say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// A slot's lottery: once its packets are fixed, by a full seal or by every honest node's having signed for the same.
    Lottery(u64),
    /// A tape's nonces: once the result of its attempt is final.
    Nonce(JobId),
    /// A tape's seeds: once it is void. Those of a used tape would unmask every order and balance.
    Seed(JobId),
    /// The lottery of a slot whose seal is not full: once that is final.
    SecondLottery(u64),
}

/// The values of some pairs, and a proof. It takes 56 bytes, and 32 more for each pair.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reveal {
    pairs: PairSet,
    values: Vec<Point>,
    proof: LogProof,
}

/// Some reveals that give all 21 values between them, with each value written once. Three nodes' take 844 bytes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reveals {
    values: Box<[Point; PAIRS]>,
    proofs: Vec<(PairSet, LogProof)>,
}

/// All 21 values for one purpose, checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revealed {
    pub(crate) purpose: Purpose,
    pub(crate) values: [Point; PAIRS],
}

/// Checks reveals as they come, until it has all 21 values.
#[derive(Clone, Debug)]
pub struct Collector {
    keys: PairKeys,
    purpose: Purpose,
    base: RistrettoPoint,
    values: BTreeMap<Pair, Point>,
    reveals: Vec<Reveal>,
}

impl Purpose {
    fn base(self, keys: &PairKeys) -> RistrettoPoint {
        let subject = (keys.scope, self);
        BASES.of(&subject, || hash_to_point("quillmark purpose", &subject))
    }
}

impl NodeKeys {
    /// Reveals the values of those of `pairs` that this node holds. [`PairSet::ALL`] gives its 15.
    pub fn reveal(&self, purpose: Purpose, pairs: PairSet) -> Reveal {
        let pairs = pairs & PairSet::held_by(self.node());
        let secrets = self.secrets().filter(|&(pair, _)| pairs.contains(pair)).map(|(_, k)| k);
        let base = purpose.base(self.public());
        let values = Vec::from_iter(self.values_of(purpose, pairs).map(|(_, value)| value));
        let claim = claim(self.public(), purpose, pairs, &values);
        let weights = batch_weights(&claim, values.len());
        let combined = Zeroizing::new(secrets.zip(weights).map(|(k, weight)| k * weight).sum::<Scalar>());
        Reveal { pairs, values, proof: LogProof::new(&claim, &combined, Some(&base)) }
    }

    /// This node's 15 values, for its own use.
    pub(crate) fn values(&self, purpose: Purpose) -> impl Iterator<Item = (Pair, Point)> {
        self.values_of(purpose, PairSet::ALL)
    }

    fn values_of(&self, purpose: Purpose, pairs: PairSet) -> impl Iterator<Item = (Pair, Point)> {
        let (scope, base) = (self.public().scope, purpose.base(self.public()));
        let secrets = self.secrets().filter(move |&(pair, _)| pairs.contains(pair));
        secrets.map(move |(pair, k)| (pair, VALUES.of(&(scope, purpose, k), || (base * k).into())))
    }
}

impl Reveal {
    /// The pairs whose values it gives.
    pub fn pairs(&self) -> PairSet {
        self.pairs
    }

    /// Checks that every value is right.
    pub fn verify(&self, keys: &PairKeys, purpose: Purpose) -> Result<(), KeyError> {
        self.verify_on(keys, purpose, purpose.base(keys))
    }

    fn verify_on(&self, keys: &PairKeys, purpose: Purpose, base: RistrettoPoint) -> Result<(), KeyError> {
        if self.pairs.is_empty() || self.pairs.len() != self.values.len() {
            return Err(KeyError::Pairs);
        }
        let claim = claim(keys, purpose, self.pairs, &self.values);
        check_once(&("reveal", claim, self.proof), || {
            let weights = batch_weights(&claim, self.values.len());
            let image = weigh(&weights, self.values.iter().copied())?;
            self.proof.verify(&claim, &weigh(&weights, keys.of(self.pairs))?, Some([base, image]))
        })
    }
}

fn claim(keys: &PairKeys, purpose: Purpose, pairs: PairSet, values: &[Point]) -> Digest {
    Digest::of("quillmark reveal", &(keys, purpose, pairs, values))
}

impl Collector {
    /// Starts with nothing.
    pub fn new(keys: &PairKeys, purpose: Purpose) -> Self {
        Self { keys: keys.clone(), purpose, base: purpose.base(keys), values: BTreeMap::new(), reveals: Vec::new() }
    }

    /// Takes a reveal, and says whether it added anything. One that could add nothing is not checked.
    pub fn add(&mut self, reveal: &Reveal) -> Result<bool, KeyError> {
        // One that adds nothing is not checked, so it must at least be short: it may be passed on among the others.
        if reveal.pairs.len() != reveal.values.len() {
            return Err(KeyError::Pairs);
        }
        if (reveal.pairs & self.missing()).is_empty() {
            return Ok(false);
        }
        reveal.verify_on(&self.keys, self.purpose, self.base)?;
        self.values.extend(reveal.pairs.iter().zip(reveal.values.iter().copied()));
        self.reveals.push(reveal.clone());
        Ok(true)
    }

    /// The pairs that it still lacks.
    pub fn missing(&self) -> PairSet {
        PairSet::ALL - self.values.keys().copied().collect()
    }

    /// The reveals that added something, to pass on. There are at most 21.
    pub fn reveals(&self) -> &[Reveal] {
        &self.reveals
    }

    /// All the values, once it has them.
    pub fn revealed(&self) -> Option<Revealed> {
        let values = Vec::from_iter(self.values.values().copied()).try_into().ok()?;
        Some(Revealed { purpose: self.purpose, values })
    }

    /// All the values with their proofs, once it has them, to pass on.
    pub fn pack(&self) -> Option<Reveals> {
        let proofs = self.reveals.iter().map(|reveal| (reveal.pairs, reveal.proof)).collect();
        Some(Reveals { values: self.revealed()?.values.into(), proofs })
    }
}

impl Reveals {
    /// Checks every value.
    pub fn verify(&self, keys: &PairKeys, purpose: Purpose) -> Result<Revealed, KeyError> {
        let unpack = |&(pairs, proof): &(PairSet, LogProof)| Reveal {
            pairs,
            values: pairs.iter().map(|pair| self.values[pair.index()]).collect(),
            proof,
        };
        Revealed::from_reveals(keys, purpose, &Vec::from_iter(self.proofs.iter().take(PAIRS).map(unpack)))
    }
}

impl Revealed {
    /// Checks some reveals that should give all 21 values between them.
    pub fn from_reveals(keys: &PairKeys, purpose: Purpose, reveals: &[Reveal]) -> Result<Self, KeyError> {
        let mut collector = Collector::new(keys, purpose);
        for reveal in reveals {
            collector.add(reveal)?;
        }
        collector.revealed().ok_or(KeyError::Pairs)
    }

    /// What the values are for.
    pub fn purpose(&self) -> Purpose {
        self.purpose
    }

    /// The hash of all the values, which draws a slot's lotteries.
    pub fn digest(&self) -> Digest {
        Digest::of("quillmark revealed", &(self.purpose, self.values))
    }
}
