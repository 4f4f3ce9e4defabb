//! The Diffie-Hellman keys of accounts and nodes, and the MACs on packets.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::ristretto::RistrettoBasepointTable;
use curve25519_dalek::{RistrettoPoint, Scalar};
use qm_primitives::Digest;
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::curve::{LogProof, hash_to_scalar};
use super::{KeyError, Point};

/// The secret half of an exchange key.
#[derive(Clone)]
pub struct ExchangeSecret {
    pub(crate) scalar: Zeroizing<Scalar>,
    public: Point,
}

/// A proof of holding an exchange key. Without it, one account could register a multiple of another's key, and learn
/// that account's pads from its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Possession(LogProof);

/// The key that one account and one node put MACs on packets with. A viewing key does not give it.
#[derive(Clone)]
pub struct MacKey(Zeroizing<[u8; 32]>);

/// Multiples of a node's exchange key, for a process that holds many accounts.
pub struct MacTable(Point, Box<RistrettoBasepointTable>);

/// A MAC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tag(pub [u8; 16]);

opaque_debug!(ExchangeSecret, MacKey, MacTable);

impl ExchangeSecret {
    /// The key with this seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let scalar = hash_to_scalar("quillmark exchange key", seed);
        Self { public: RistrettoPoint::mul_base(&scalar).into(), scalar }
    }

    /// The public half.
    pub fn public(&self) -> Point {
        self.public
    }

    /// Proves that this key is held by whoever `context` names, such as an identity key.
    pub fn possession(&self, context: &impl BorshSerialize) -> Possession {
        Possession(LogProof::new(&Possession::claim(&self.public, context), &self.scalar, None))
    }

    /// The MAC key that this key shares with `other`. Both ends get the same.
    pub fn mac_key(&self, venue: &Digest, other: &Point) -> Result<MacKey, KeyError> {
        Ok(self.agreed_mac_key(venue, other, other.decompress()? * *self.scalar))
    }

    fn agreed_mac_key(&self, venue: &Digest, other: &Point, shared: RistrettoPoint) -> MacKey {
        let ends = (self.public.min(*other), self.public.max(*other));
        MacKey(Digest::of("quillmark packet mac key", &(venue, ends, Point::from(shared))).0.into())
    }
}

impl MacTable {
    /// Makes the table for one node's exchange key.
    pub fn new(node: &Point) -> Result<Self, KeyError> {
        Ok(Self(*node, RistrettoBasepointTable::create(&node.decompress()?).into()))
    }

    /// The same as [`ExchangeSecret::mac_key`].
    pub fn mac_key(&self, venue: &Digest, secret: &ExchangeSecret) -> MacKey {
        secret.agreed_mac_key(venue, &self.0, &*self.1 * &*secret.scalar)
    }
}

impl Possession {
    /// Checks that `public` is a usable key, held by whoever `context` names.
    pub fn verify(&self, public: &Point, context: &impl BorshSerialize) -> Result<(), KeyError> {
        self.0.verify(&Self::claim(public, context), &public.decompress()?, None)
    }

    fn claim(public: &Point, context: &impl BorshSerialize) -> Digest {
        Digest::of("quillmark possession", &(public, context))
    }
}

impl MacKey {
    /// The MAC on `bytes`.
    pub fn tag(&self, bytes: &[u8]) -> Tag {
        let hash = blake3::keyed_hash(&self.0, bytes);
        Tag(std::array::from_fn(|i| hash.as_bytes()[i]))
    }

    /// Whether `tag` is the MAC on `bytes`, in constant time.
    pub fn verifies(&self, bytes: &[u8], tag: &Tag) -> bool {
        self.tag(bytes).0.ct_eq(&tag.0).into()
    }
}
