//! A lock that opens only if all its owner's peers have spoken of the same subject.
//!
//! Its owner has given each peer a fresh key of its own. A peer publishes one **token**, which hashes that key and the
//! subject as the peer sees it. The lock's [`Opener`] hashes the tokens that the owner's subject would give. So if any honest
//! peer sees another subject than the owner, or says nothing, no other node can open the lock.
//!
//! Subjects that name their place, such as a job and a round, make as many locks of one set of keys.

use aes::Aes128Enc;
use aes::cipher::{KeyIvInit, StreamCipher};
use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{Digest, NODES, NodeId, NodeSet, encode};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::Reveal;

/// Gives the keys of one lock. It must be fresh, and serve no other.
#[derive(Clone)]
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

/// What all the tokens for a lock come to.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opener([u8; 32]);

opaque_debug!(Lock, LockKey, Opener);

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
        let mut bytes = encode(reveal);
        self.opener(subject, NodeSet::ALL - self.owner.into()).encipher(0, &mut bytes);
        Locked(bytes)
    }

    /// What the tokens of `peers` for `subject` will come to.
    pub fn opener(&self, subject: &Digest, peers: NodeSet) -> Opener {
        Opener::new(self.owner, peers, |peer| self.key_for(peer).token(subject))
    }
}

impl LockKey {
    /// A key must give a token for one subject at most in each place.
    pub fn token(&self, subject: &Digest) -> Token {
        Token(Digest::of("quillmark lock token", &(self.0, subject)))
    }
}

impl Locked {
    /// What `owner` has locked, unchecked, given each of its peers' tokens. A wrong one gives nothing, or noise.
    pub fn open(&self, owner: NodeId, token_of: impl Fn(NodeId) -> Token) -> Option<Reveal> {
        let mut bytes = self.0.clone();
        Opener::new(owner, NodeSet::ALL - owner.into(), token_of).encipher(0, &mut bytes);
        borsh::from_slice(&bytes).ok()
    }
}

impl Opener {
    /// Fewer bytes are not worth a thread.
    pub(crate) const GRAIN_BYTES: usize = 1 << 19;

    /// From the token of each of the `peers` of a lock's owner.
    pub fn new(owner: NodeId, peers: NodeSet, token_of: impl Fn(NodeId) -> Token) -> Self {
        let mut tokens = [Token::default(); NODES];
        peers.iter().for_each(|peer| tokens[peer.index()] = token_of(peer));
        Self(Digest::of("quillmark lock pad", &(owner, tokens)).0)
    }

    /// Tells it from a wrong one, and shows nothing of it.
    pub fn check(&self) -> Digest {
        Digest::of("quillmark lock check", self)
    }

    /// Encrypts or decrypts the text with this number, by AES-128 in counter mode. Each text has a key of its own.
    pub fn encipher(&self, number: u32, text: &mut [u8]) {
        let secret = Zeroizing::new(Digest::of("quillmark lock stream", &(self, number)).0);
        let [key, origin] = [0, 1].map(|half| &secret.as_chunks::<16>().0[half]);
        text.par_chunks_mut(Self::GRAIN_BYTES).enumerate().for_each(|(at, grain)| {
            let blocks_before = (at * Self::GRAIN_BYTES / 16) as u64;
            let mut counter = *origin;
            counter[..8].copy_from_slice(&blocks_before.to_le_bytes());
            ctr::Ctr64LE::<Aes128Enc>::new(key.into(), &counter.into()).apply_keystream(grain);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_block_of_a_stream_comes_twice_in_one_text_or_in_two() {
        let (opener, mut texts) = (Opener([1; 32]), [(); 2].map(|()| vec![0; 3 * Opener::GRAIN_BYTES]));
        (0..).zip(&mut texts).for_each(|(number, text)| opener.encipher(number, text));
        let blocks = BTreeSet::from_iter(texts.iter().flat_map(|text| text.chunks(16)));
        assert_eq!(blocks.len(), 6 * Opener::GRAIN_BYTES / 16);
    }
}
