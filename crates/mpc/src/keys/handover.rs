//! Giving a node back the secrets that it has lost.
//!
//! Each of a node's 15 secrets has four other holders, of whom two are honest. One of them encrypts the ten that both
//! hold to a fresh key of the loser's, which checks each against its `K`. So a giver can only withhold, and nobody
//! learns a secret that its seat was not dealt.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{RistrettoPoint, Scalar};
use qm_primitives::{Digest, NodeId};
use zeroize::Zeroizing;

use super::curve::hash_to_scalar;
use super::{ExchangeSecret, KeyError, NodeKeys, PAIRS, Pair, PairKeys, PairSecret, Point, Scope};

/// The secrets that two nodes have in common, encrypted by one for the other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    ephemeral: Point,
    sealed: Vec<(Pair, [u8; 32])>,
}

impl Handover {
    /// For `holder`, to be opened with the secret of `key`. `seed` must be secret. A node may make one for itself.
    pub fn new(keys: &NodeKeys, holder: NodeId, key: &Point, seed: &[u8; 32]) -> Result<Self, KeyError> {
        Self::of(keys.public().scope, keys.held(), holder, key, seed)
    }

    /// The same from whichever secrets the giver has, as it may itself lack some.
    pub fn of<'a>(
        scope: Scope,
        held: impl IntoIterator<Item = (&'a Pair, &'a PairSecret)>,
        holder: NodeId,
        key: &Point,
        seed: &[u8; 32],
    ) -> Result<Self, KeyError> {
        let ephemeral = hash_to_scalar("quillmark handover secret", &(seed, scope, holder, key));
        let shared = Point::from(key.decompress()? * *ephemeral);
        let common = held.into_iter().filter(|(pair, _)| pair.holders().contains(holder));
        let sealed = common.map(|(&pair, secret)| (pair, cipher(scope, pair, &shared, secret.0.as_bytes())));
        Ok(Self { ephemeral: RistrettoPoint::mul_base(&ephemeral).into(), sealed: sealed.collect() })
    }

    /// The secrets in it that are right, and are `holder`'s to have.
    pub fn open(&self, public: &PairKeys, holder: NodeId, secret: &ExchangeSecret) -> Vec<(Pair, PairSecret)> {
        let Ok(ephemeral) = self.ephemeral.decompress() else { return Vec::new() };
        let shared = Point::from(ephemeral * *secret.scalar);
        let open = |&(pair, sealed): &(Pair, _)| {
            let key = Scalar::from_canonical_bytes(cipher(public.scope, pair, &shared, &sealed)).into_option()?;
            (public.points[pair.index()] == RistrettoPoint::mul_base(&key).into())
                .then(|| (pair, PairSecret(key.into())))
        };
        self.sealed.iter().take(PAIRS).filter(|(pair, _)| pair.holders().contains(holder)).filter_map(open).collect()
    }
}

/// Hashed ElGamal, which is its own inverse.
fn cipher(scope: Scope, pair: Pair, shared: &Point, text: &[u8; 32]) -> [u8; 32] {
    let pad = Zeroizing::new(Digest::of("quillmark handover pad", &(scope, pair, shared)).0);
    std::array::from_fn(|i| text[i] ^ pad[i])
}
