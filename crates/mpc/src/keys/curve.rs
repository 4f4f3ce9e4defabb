//! Ristretto points, and the one sigma protocol that all proofs about keys are made of.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use qm_primitives::{Digest, encode};
use zeroize::Zeroizing;

use super::KeyError;

/// A compressed Ristretto point, not yet checked.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Point(pub [u8; 32]);

impl Point {
    /// Whether this is a point, and not the identity.
    pub fn is_usable(&self) -> bool {
        self.decompress().is_ok()
    }

    pub(super) fn decompress(&self) -> Result<RistrettoPoint, KeyError> {
        CompressedRistretto(self.0).decompress().filter(|point| !point.is_identity()).ok_or(KeyError::Point)
    }
}

impl From<RistrettoPoint> for Point {
    fn from(point: RistrettoPoint) -> Self {
        Self(point.compress().0)
    }
}

impl fmt::Debug for Point {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Digest(self.0).fmt(f)
    }
}

fn wide_hash(domain: &str, value: &impl BorshSerialize) -> Zeroizing<[u8; 64]> {
    let mut bytes = Zeroizing::new([0; 64]);
    blake3::Hasher::new().update(&Zeroizing::new(encode(&(domain, value)))).finalize_xof().fill(&mut *bytes);
    bytes
}

pub(super) fn hash_to_scalar(domain: &str, value: &impl BorshSerialize) -> Zeroizing<Scalar> {
    Zeroizing::new(Scalar::from_bytes_mod_order_wide(&wide_hash(domain, value)))
}

pub(super) fn hash_to_point(domain: &str, value: &impl BorshSerialize) -> RistrettoPoint {
    RistrettoPoint::from_uniform_bytes(&wide_hash(domain, value))
}

fn short_scalar(bytes: [u8; 16]) -> Scalar {
    u128::from_le_bytes(bytes).into()
}

fn first_half(digest: Digest) -> [u8; 16] {
    std::array::from_fn(|i| digest.0[i])
}

/// 128-bit weights that turn many claims into one. `claims` must cover every point that is weighed.
pub(super) fn batch_weights(claims: &Digest, count: usize) -> Vec<Scalar> {
    (0..count as u32).map(|i| short_scalar(first_half(Digest::of("quillmark batch weight", &(claims, i))))).collect()
}

/// The weighted sum of some public points.
pub(super) fn weigh(weights: &[Scalar], points: impl Iterator<Item = Point>) -> Result<RistrettoPoint, KeyError> {
    let points = points.map(|point| point.decompress()).collect::<Result<Vec<_>, _>>()?;
    Ok(RistrettoPoint::vartime_multiscalar_mul(weights, points))
}

/// A proof of knowing `x` with `public = x * G` (Schnorr), and perhaps also `image = x * base` (Chaum-Pedersen).
///
/// `claim` must be a hash that fixes `public`, `base` and `image`, as well as the proof's purpose.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LogProof {
    challenge: [u8; 16],
    response: [u8; 32],
}

impl LogProof {
    pub fn new(claim: &Digest, secret: &Scalar, base: Option<&RistrettoPoint>) -> Self {
        let nonce = hash_to_scalar("quillmark proof nonce", &(secret.as_bytes(), claim));
        let challenge = challenge(claim, RistrettoPoint::mul_base(&nonce), base.map(|base| base * *nonce));
        Self { challenge, response: (*nonce - short_scalar(challenge) * secret).to_bytes() }
    }

    pub fn verify(
        &self,
        claim: &Digest,
        public: &RistrettoPoint,
        base_and_image: Option<[RistrettoPoint; 2]>,
    ) -> Result<(), KeyError> {
        let response = Scalar::from_canonical_bytes(self.response).into_option().ok_or(KeyError::Proof)?;
        let commitment =
            |points| RistrettoPoint::vartime_multiscalar_mul([response, short_scalar(self.challenge)], points);
        let expected = challenge(claim, commitment([G, *public]), base_and_image.map(commitment));
        if expected == self.challenge { Ok(()) } else { Err(KeyError::Proof) }
    }
}

fn challenge(claim: &Digest, first: RistrettoPoint, second: Option<RistrettoPoint>) -> [u8; 16] {
    first_half(Digest::of("quillmark proof challenge", &(claim, Point::from(first), second.map(Point::from))))
}
