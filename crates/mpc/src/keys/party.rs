//! A party's side of its 21 keys. They are its viewing key: they read its orders and outcomes, and cannot trade.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::RistrettoBasepointTable;
use qm_primitives::{Digest, Word};

use super::curve::{LogProof, batch_weights, weigh};
use super::tree::{Half, Pruned, SHORT_OUTCOME_WORDS, fork, leaf, toggle_lock};
use super::{ExchangeSecret, KeyError, PAIRS, Pair, PairKeys, PairSet, Point, Purpose, Revealed, Scope};
use crate::random::{Hook, PartyKey, PartyPurpose, Seat, party_words};
use crate::{JobId, Shares};

/// The words that hide a party's fingerprint: one element of the extension field.
pub const BLINDER_WORDS: usize = 4;

/// The keys that one party shares with each pair's holders.
#[derive(Clone)]
pub struct PartyKeys {
    party: usize,
    pub(crate) keys: Box<[PartyKey; PAIRS]>,
    pub(crate) hook: Hook,
    trees: Trees,
}

/// Where a party's masks come from if its outcome is long.
#[derive(Clone)]
enum Trees {
    /// The public party has none.
    None,
    Whole,
    Pruned(NarrowKey),
}

/// The keys of a party whose outcome is long, for all its pads and for its outcome on every tape but one. Only the fingerprints
/// in proofs can show that they are true.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NarrowKey {
    without: JobId,
    keys: Box<[Pruned; PAIRS]>,
}

/// What a [`NarrowKey`] is without, which only the same party's keys for an earlier epoch unlock.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockedLeaves(Box<[Half; PAIRS]>);

/// A party's masks on one tape.
pub struct OutcomeMasks(Shares);

/// A party's keys in a form that anyone can check against its registered exchange key.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewingKey {
    shared: [Point; PAIRS],
    proof: LogProof,
}

/// Multiples of an epoch's public keys. They repay their making in a process that holds a hundred parties or more.
pub struct PairTables {
    scope: Scope,
    tables: Vec<RistrettoBasepointTable>,
}

opaque_debug!(PartyKeys, OutcomeMasks, NarrowKey, LockedLeaves, ViewingKey, PairTables);

/// Hashes Diffie-Hellman points into one party's keys. Doubling them first lets one inversion serve for all.
pub(super) fn agreed(
    scope: &Scope,
    party: usize,
    pairs: PairSet,
    shared: &[RistrettoPoint],
) -> impl Iterator<Item = PartyKey> {
    let keys = pairs.iter().zip(RistrettoPoint::double_and_compress_batch(shared));
    keys.map(move |(pair, point)| Digest::of("quillmark party key", &(scope, party as u64, pair, point.0)).0.into())
}

pub(super) fn public_party_key(pair: Pair) -> PartyKey {
    Digest::of("quillmark public party key", &pair).0.into()
}

impl PartyKeys {
    /// The keys of the party with this number and this exchange key.
    pub fn new(keys: &PairKeys, party: usize, secret: &ExchangeSecret) -> Result<Self, KeyError> {
        Ok(Self::from_shared(&keys.scope, party, &shared_points(keys, secret)?))
    }

    /// The keys of the public party, which is a circuit's last. Anyone can read its outcome, once the nonces are out.
    pub fn public(party: usize) -> Self {
        Self { party, keys: Pair::each(public_party_key).into(), hook: Hook::default(), trees: Trees::None }
    }

    fn from_shared(scope: &Scope, party: usize, shared: &[RistrettoPoint]) -> Self {
        let mut keys = agreed(scope, party, PairSet::ALL, shared);
        Self {
            party,
            keys: Pair::each(|_| keys.next().unwrap_or_default()).into(),
            hook: Hook::default(),
            trees: Trees::Whole,
        }
    }

    /// The pad for a slot's packet, which is the order plus the pad. Two different packets under one pad give away
    /// their difference.
    pub fn pad(&self, slot: u64, words: usize) -> Shares {
        self.words(&*self.keys, &PartyPurpose::Pad(slot), words)
    }

    /// The masks of the party's outcome, which has so many `words`, taking its outcome gates in order. An outcome is its
    /// published word minus its mask.
    pub fn outcome_masks(&self, nonces: &Revealed, words: usize) -> OutcomeMasks {
        let tape = if let Purpose::Nonce(tape) = nonces.purpose { tape } else { JobId::default() };
        let leaves = match &self.trees {
            Trees::Whole if words > SHORT_OUTCOME_WORDS => Some(self.keys.each_ref().map(|key| leaf(key, tape))),
            Trees::Pruned(NarrowKey { without, keys }) => Some(keys.each_ref().map(|key| key.leaf(*without, tape))),
            _ => None,
        };
        let keys = leaves.as_ref().unwrap_or(&self.keys);
        OutcomeMasks(self.words(keys, &PartyPurpose::Outcome(tape, &nonces.values), BLINDER_WORDS + words))
    }

    /// Whether they give its outcome on this tape.
    pub fn open(&self, tape: JobId) -> bool {
        !matches!(&self.trees, Trees::Pruned(key) if fork(key.without, tape).is_none() && !key.keys[0].is_restored(tape))
    }

    /// The leaves of whole keys for one tape, locked with the `earlier` keys.
    pub fn lock(&self, tape: JobId, earlier: &Self) -> LockedLeaves {
        let locked = |at: usize| toggle_lock(&leaf(&self.keys[at], tape).as_chunks().0[1], tape, &earlier.keys[at]);
        LockedLeaves(Box::new(std::array::from_fn(locked)))
    }

    fn words(&self, keys: &[PartyKey], purpose: &PartyPurpose, len: usize) -> Shares {
        let mut words = Shares::zeros(len);
        party_words(&Seat::secret(), &self.hook, self.party, keys, purpose, &mut words);
        words
    }
}

impl NarrowKey {
    /// Exports the keys of the party with this number for one epoch, without those for its outcome on one tape.
    pub fn new(keys: &PairKeys, party: usize, secret: &ExchangeSecret, without: JobId) -> Result<Self, KeyError> {
        let whole = PartyKeys::new(keys, party, secret)?;
        Ok(Self { without, keys: whole.keys.each_ref().map(|key| Pruned::new(key, without)).into() })
    }

    /// Adds the tape that it is without. Other `earlier` keys than the lock's make it false for that tape.
    pub fn unlock(&mut self, LockedLeaves(locked): &LockedLeaves, earlier: &PartyKeys) {
        for ((key, locked), lock) in self.keys.iter_mut().zip(&**locked).zip(&*earlier.keys) {
            key.restore(self.without, toggle_lock(locked, self.without, lock));
        }
    }

    /// As the keys of the party with this number.
    pub fn keys(&self, party: usize) -> PartyKeys {
        let keys = self.keys.each_ref().map(|key| key.leaf(self.without, self.without)).into();
        PartyKeys { party, keys, hook: Hook::default(), trees: Trees::Pruned(self.clone()) }
    }
}

impl OutcomeMasks {
    /// What hides the party's fingerprint.
    pub fn blinder(&self) -> [Word; BLINDER_WORDS] {
        std::array::from_fn(|i| self.0[i])
    }

    /// One mask for each outcome word.
    pub fn masks(&self) -> &[Word] {
        &self.0[BLINDER_WORDS..]
    }

    /// The outcome behind the party's published words.
    pub fn unmask(&self, words: &[Word]) -> Shares {
        words.iter().zip(self.masks()).map(|(&word, &mask)| word - mask).collect()
    }
}

impl PairTables {
    /// Makes the tables.
    pub fn new(keys: &PairKeys) -> Result<Self, KeyError> {
        let tables = keys.points.iter().map(|point| Ok(RistrettoBasepointTable::create(&point.decompress()?)));
        Ok(Self { scope: keys.scope, tables: tables.collect::<Result<_, _>>()? })
    }

    /// The same as [`PartyKeys::new`].
    pub fn party_keys(&self, party: usize, secret: &ExchangeSecret) -> PartyKeys {
        let shared = Vec::from_iter(self.tables.iter().map(|table| table * &*secret.scalar));
        PartyKeys::from_shared(&self.scope, party, &shared)
    }
}

impl ViewingKey {
    /// Exports an account's keys for one epoch.
    pub fn new(keys: &PairKeys, secret: &ExchangeSecret) -> Result<Self, KeyError> {
        let points = shared_points(keys, secret)?;
        let shared = Pair::each(|pair| points[pair.index()].into());
        let claim = Self::claim(keys, &secret.public(), &shared);
        let base = weigh(&batch_weights(&claim, PAIRS), keys.of(PairSet::ALL))?;
        Ok(Self { shared, proof: LogProof::new(&claim, &secret.scalar, Some(&base)) })
    }

    /// The keys of the party with this number, if they are those of its registered `exchange` key.
    pub fn verify(&self, keys: &PairKeys, party: usize, exchange: &Point) -> Result<PartyKeys, KeyError> {
        let claim = Self::claim(keys, exchange, &self.shared);
        let weights = batch_weights(&claim, PAIRS);
        let base_and_image = [weigh(&weights, keys.of(PairSet::ALL))?, weigh(&weights, self.shared.into_iter())?];
        self.proof.verify(&claim, &exchange.decompress()?, Some(base_and_image))?;
        let shared = self.shared.iter().map(Point::decompress).collect::<Result<Vec<_>, _>>()?;
        Ok(PartyKeys::from_shared(&keys.scope, party, &shared))
    }

    fn claim(keys: &PairKeys, exchange: &Point, shared: &[Point; PAIRS]) -> Digest {
        Digest::of("quillmark viewing key", &(keys, exchange, shared))
    }
}

fn shared_points(keys: &PairKeys, secret: &ExchangeSecret) -> Result<Vec<RistrettoPoint>, KeyError> {
    keys.points.iter().map(|point| Ok(point.decompress()? * *secret.scalar)).collect()
}
