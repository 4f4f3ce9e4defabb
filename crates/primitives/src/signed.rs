use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::Signer;

use crate::Digest;
use crate::checks::{check_once, note_passed};

/// Something that can be signed.
pub trait Statement: BorshSerialize {
    /// Keeps a signature on this type from passing for one on another.
    const DOMAIN: &'static str;

    /// What a signature covers. `venue` is the hash of the genesis file, so no signature is good at two venues.
    fn signed_digest(&self, venue: &Digest) -> Digest {
        Digest::of(Self::DOMAIN, &(venue, self))
    }
}

/// An Ed25519 signature.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

/// A secret Ed25519 key. It is zeroised when dropped.
#[derive(Clone)]
pub struct SigningKey(ed25519_dalek::SigningKey);

/// A public Ed25519 key. Signatures are checked by the strict rule, everywhere.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct VerifyingKey(pub [u8; 32]);

/// A signature is not that key's, on that statement, at this venue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the signature does not verify")]
pub struct BadSignature;

/// A statement and a signature on it, not yet checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    /// What is said.
    pub body: T,
    /// The signature of whoever the body names as its author.
    pub signature: Signature,
}

impl SigningKey {
    /// The key with this seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(seed))
    }

    /// The public half.
    pub fn public(&self) -> VerifyingKey {
        VerifyingKey(self.0.verifying_key().to_bytes())
    }

    /// This key's signature on `statement`.
    pub fn signature(&self, venue: &Digest, statement: &impl Statement) -> Signature {
        let digest = statement.signed_digest(venue);
        let signature = Signature(self.0.sign(&digest.0).to_bytes());
        note_passed(&("signature", self.public(), digest, signature));
        signature
    }

    /// Signs what TLS asks to have signed. `None` if that could pass for a statement's digest, as no handshake can.
    pub fn sign_handshake(&self, handshake: &[u8]) -> Option<Signature> {
        (handshake.len() > size_of::<Digest>()).then(|| Signature(self.0.sign(handshake).to_bytes()))
    }

    /// What only this key's holder and that of `other` can work out: X25519 on the same keys. It must be hashed before use.
    pub fn secret_shared_with(&self, other: &VerifyingKey) -> Option<[u8; 32]> {
        let other = ed25519_dalek::VerifyingKey::from_bytes(&other.0).ok()?;
        Some(other.to_montgomery().mul_clamped(self.0.to_scalar_bytes()).0)
    }

    /// Signs `body`.
    pub fn sign<T: Statement>(&self, venue: &Digest, body: T) -> Signed<T> {
        Signed { signature: self.signature(venue, &body), body }
    }
}

impl VerifyingKey {
    /// Checks a signature on bare bytes, such as a TLS handshake.
    pub fn verify_bytes(&self, bytes: &[u8], signature: &Signature) -> Result<(), BadSignature> {
        ed25519_dalek::VerifyingKey::from_bytes(&self.0)
            .and_then(|key| key.verify_strict(bytes, &ed25519_dalek::Signature::from_bytes(&signature.0)))
            .map_err(|_| BadSignature)
    }

    /// Checks that `signature` is this key's, on `statement`.
    pub fn verify(
        &self,
        venue: &Digest,
        statement: &impl Statement,
        signature: &Signature,
    ) -> Result<(), BadSignature> {
        let digest = statement.signed_digest(venue);
        check_once(&("signature", self, digest, signature), || self.verify_bytes(&digest.0, signature))
    }
}

impl<T: Statement> Signed<T> {
    /// The body, if `key` signed it.
    pub fn verify(&self, venue: &Digest, key: &VerifyingKey) -> Result<&T, BadSignature> {
        key.verify(venue, &self.body, &self.signature).map(|()| &self.body)
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..6]))
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SigningKey(..)")
    }
}

impl fmt::Debug for VerifyingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..6]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(BorshSerialize)]
    struct Bid(u8);
    #[derive(BorshSerialize)]
    struct Ask(u8);

    impl Statement for Bid {
        const DOMAIN: &'static str = "bid";
    }
    impl Statement for Ask {
        const DOMAIN: &'static str = "ask";
    }

    #[test]
    fn a_signature_is_good_for_one_statement_at_one_venue() {
        let (key, venue) = (SigningKey::from_seed(&[1; 32]), Digest([2; 32]));
        let signed = key.sign(&venue, Bid(3));
        assert!(signed.verify(&venue, &key.public()).is_ok());
        assert!(signed.verify(&Digest([3; 32]), &key.public()).is_err());
        assert!(key.public().verify(&venue, &Bid(4), &signed.signature).is_err());
        assert!(key.public().verify(&venue, &Ask(3), &signed.signature).is_err());
    }
}
