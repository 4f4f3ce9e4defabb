//! The long-lived secrets of a process or an account.

use std::fmt;

use borsh::BorshSerialize;
use qm_mpc::ExchangeSecret;
use qm_primitives::{Digest, SigningKey};
use zeroize::Zeroizing;

use crate::{AccountKeys, Endpoint, Operator};

/// An identity key and an exchange key, from one seed. The seed is all that need be kept.
#[derive(Clone)]
pub struct Secrets {
    /// Signs, and authenticates links.
    pub identity: SigningKey,
    /// Agrees pads and MAC keys.
    pub exchange: ExchangeSecret,
    seed: Zeroizing<[u8; 32]>,
}

impl Secrets {
    /// The keys with this seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self {
            identity: SigningKey::from_seed(&derive(seed, &"identity")),
            exchange: ExchangeSecret::from_seed(&derive(seed, &"exchange")),
            seed: Zeroizing::new(*seed),
        }
    }

    /// The seed, for a key file.
    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// The seed of [`Secrets::identity`], for a library that wants the Ed25519 key in its own form.
    pub fn identity_seed(&self) -> Zeroizing<[u8; 32]> {
        derive(&self.seed, &"identity")
    }

    /// What a trader or maker registers.
    pub fn account_keys(&self) -> AccountKeys {
        let identity = self.identity.public();
        AccountKeys { identity, exchange: self.exchange.public(), possession: self.exchange.possession(&identity) }
    }

    /// What a validator or relay at `address` registers.
    pub fn endpoint(&self, address: impl Into<String>) -> Endpoint {
        Endpoint { key: self.identity.public(), address: address.into() }
    }

    /// What a node at `address` registers.
    pub fn operator(&self, address: impl Into<String>) -> Operator {
        Operator { endpoint: self.endpoint(address), exchange: self.exchange.public() }
    }
}

pub(crate) fn derive(seed: &[u8; 32], purpose: &impl BorshSerialize) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(Digest::of("quillmark secret", &(seed, purpose)).0)
}

impl fmt::Debug for Secrets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secrets(..)")
    }
}
