//! Hashed ElGamal for a message of any length, with BLAKE3's output stream as the pad. It hides the message and does
//! not authenticate it: the sender signs the ciphertext.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::RistrettoPoint;
use qm_primitives::encode;
use zeroize::Zeroizing;

use super::curve::hash_to_scalar;
use super::{ExchangeSecret, KeyError, Point};

/// A message that only the holder of one exchange key can read.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ciphertext {
    ephemeral: Point,
    bytes: Vec<u8>,
}

impl Ciphertext {
    /// Encrypts to `key`. `seed` must be secret, and serve no other message.
    pub fn new(key: &Point, message: &[u8], seed: &[u8; 32]) -> Result<Self, KeyError> {
        let secret = hash_to_scalar("quillmark ciphertext secret", seed);
        let (ephemeral, shared) = (RistrettoPoint::mul_base(&secret).into(), key.decompress()? * *secret);
        Ok(Self { ephemeral, bytes: cipher([*key, ephemeral, shared.into()], message) })
    }

    /// The message, if `secret` is that of the key that it was encrypted to, and noise otherwise.
    pub fn open(&self, secret: &ExchangeSecret) -> Result<Zeroizing<Vec<u8>>, KeyError> {
        let shared = self.ephemeral.decompress()? * *secret.scalar;
        Ok(cipher([secret.public(), self.ephemeral, shared.into()], &self.bytes).into())
    }
}

fn cipher(points: [Point; 3], text: &[u8]) -> Vec<u8> {
    let mut out = vec![0; text.len()];
    blake3::Hasher::new().update(&encode(&("quillmark ciphertext pad", points))).finalize_xof().fill(&mut out);
    out.iter_mut().zip(text).for_each(|(pad, byte)| *pad ^= byte);
    out
}
