//! A lock that opens only if every node has spoken of the same subject.
//!
//! Its owner has given each peer a fresh key of its own. A peer publishes one **token**, which hashes that key and the
//! subject as the peer sees it. The lock's pad hashes the six tokens that the owner's subject would give. So if any honest
//! peer sees another subject than the owner, or says nothing, no other node can open the lock.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{Digest, NODES, NodeId, encode};
use zeroize::Zeroizing;

use super::Reveal;

/// Gives the keys of one lock. It must be fresh, and serve no other.
pub struct Lock {
    owner: NodeId,
    seed: Zeroizing<[u8; 32]>,
}

/// What a lock's owner tells one peer, and nobody else.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockKey([u8; 32]);

/// One peer's part in opening one lock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Token(Digest);

/// A [`Reveal`] under a lock.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Locked(Vec<u8>);

opaque_debug!(Lock, LockKey);

impl Lock {
    /// The lock that `owner` has drawn this seed for.
    pub fn new(owner: NodeId, seed: &[u8; 32]) -> Self {
        Self { owner, seed: Zeroizing::new(*seed) }
    }

    /// The key for one peer.
    pub fn key_for(&self, peer: NodeId) -> LockKey {
        LockKey(Digest::of("quillmark lock key", &(*self.seed, peer)).0)
    }

    /// Locks `reveal` until every peer has given its token for `subject`.
    pub fn close(&self, subject: &Digest, reveal: &Reveal) -> Locked {
        Locked(cipher(self.owner, |peer| self.key_for(peer).token(subject), &encode(reveal)))
    }
}

impl LockKey {
    /// A key must give a token for one subject at most.
    pub fn token(&self, subject: &Digest) -> Token {
        Token(Digest::of("quillmark lock token", &(self.0, subject)))
    }
}

impl Locked {
    /// What `owner` has locked, unchecked, given each of its peers' tokens. A wrong one gives nothing, or noise.
    pub fn open(&self, owner: NodeId, token_of: impl Fn(NodeId) -> Token) -> Option<Reveal> {
        borsh::from_slice(&cipher(owner, token_of, &self.0)).ok()
    }
}

fn cipher(owner: NodeId, token_of: impl Fn(NodeId) -> Token, text: &[u8]) -> Vec<u8> {
    let mut tokens = [Token::default(); NODES];
    NodeId::all().filter(|&peer| peer != owner).for_each(|peer| tokens[peer.index()] = token_of(peer));
    let (key, mut out) = (Digest::of("quillmark lock pad", &(owner, tokens)), vec![0; text.len()]);
    blake3::Hasher::new_keyed(&key.0).finalize_xof().fill(&mut out);
    out.iter_mut().zip(text).for_each(|(pad, byte)| *pad ^= byte);
    out
}
